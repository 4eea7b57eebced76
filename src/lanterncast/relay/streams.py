"""All the layers in one relay: what it asks its neighbours for, and what it hands on to its viewers."""

from collections.abc import Callable, Sequence

from lanterncast.model.mesh import Layer, Radio
from lanterncast.relay.asking import Asking
from lanterncast.relay.stream import LayerStream
from lanterncast.video.reassembly import Reassembler
from lanterncast.wire.cable import DARK_S
from lanterncast.wire.requests import AT_ONCE, IF_IDLE, SOON, layer_of

PICTURES_EVERY_FRAMES = 3
KEYFRAME_WAIT_S = 1.0


class Streams:
    def __init__(
        self,
        radio: Radio,
        layers: Sequence[Layer],
        outbox: list[bytes],
        senders: Callable[[], dict[int, int]],
        loss_of: Callable[[int], float],
        asks: Sequence[int],
    ) -> None:
        self.pictures = Reassembler(radio, len(layers), asks)
        self.layers = [
            LayerStream(
                radio, number, layer.slots, self.pictures, Asking(number, loss_of, senders, outbox), outbox
            )
            for number, layer in enumerate(layers, 1)
        ]
        self.sent = self.kept = 0
        """How many layers the relay sends, and the most that it soon will."""
        self.hurried = 0
        """A bit for each layer whose repairs may go ahead of video."""
        self._asks, self._senders, self._payload_bytes = asks, senders, radio.payload_bytes
        self._dark_frames, self._keyframe_frames = radio.frames(DARK_S), radio.frames(KEYFRAME_WAIT_S)
        self._emptied = self._pictures_frame = self._flowing_frame = self._served_frame = 0
        self._base_seq = -1
        self._loss_of, self._starved_until = loss_of, 0

    def use(self, slots: Sequence[Sequence[int]], kept: int) -> None:
        """The relay's own `slots`, by layer."""
        self.sent, self.kept = len(slots), kept
        for layer, stream in enumerate(self.layers, 1):
            stream.keeps = layer <= kept
            stream.repairs.slots = len(slots[layer - 1]) if layer <= len(slots) else 0

    def stop_unsent(self, frame: int) -> None:
        """Call at a switch, so that pictures do not wait for a layer that no neighbour sends any more."""
        self.pictures.switched(frame)
        for stream in self.layers[max(self._senders().values(), default=len(self.layers)) :]:
            stream.stop(frame)

    def inject(self, layer: int, seq: int, payload: bytes, frame: int) -> bool:
        """Takes a packet from a gateway's cable, and says whether it is sound."""
        if sound := 1 <= layer <= len(self.layers) and 0 < len(payload) <= self._payload_bytes:
            self.layers[layer - 1].inject(seq, payload, frame)
        return sound

    def hear_request(self, asker: int, note: bytes, frame: int) -> None:
        if 1 <= (layer := layer_of(note)) <= len(self.layers):
            self.layers[layer - 1].hear_request(asker, note, frame)

    def tend(self, frame: int, backlogs: Sequence[int], *, speaking: bool) -> None:
        """Call at every wake, with the inbox's backlogs. `speaking`: a request would go out at once."""
        self.hurried = 0
        if not self.pictures.layers:
            self.layers[0].seek_keyframe(frame)
        for layer, stream in enumerate(self.layers, 1):
            if stream.holes:
                stream.dark = not self.pictures.layers
                stream.mend(frame, self._urgency(layer) if speaking else None)
            if backlogs[2 * layer] and stream.sheds(backlogs[2 * layer]):
                self._emptied |= 1 << layer
            elif stream.repairs.busy and speaking and layer <= self.sent:
                self.hurried |= stream.serve(frame, backlogs[2 * layer], backlogs[2 * layer + 1]) << layer
        if frame - self._pictures_frame >= PICTURES_EVERY_FRAMES:
            self._pictures_frame = frame
            for stream in self.layers:
                stream.hand_on(frame)
            self.pictures.poll(frame)

    def take_emptied(self) -> int:
        emptied, self._emptied = self._emptied, 0
        return emptied

    def excuse(self, frame: int) -> None:
        """Call while out of touch. One that has had no video yet is dark only once it has waited for it."""
        if self._base_seq < 0:
            self._flowing_frame = self._served_frame = frame

    def is_dark(self, frame: int) -> bool:
        """The base layer has stopped or is held up, or has brought no picture though a keyframe was due."""
        if (seq := self.layers[0].newest_seq()) != self._base_seq:
            if frame - self._flowing_frame > self._dark_frames:
                self._served_frame = frame
            self._base_seq, self._flowing_frame = seq, frame
        if self.pictures.layers:
            self._served_frame = frame
        if self._is_starved(frame):
            return True
        waited_frames = max(frame - self._flowing_frame, frame - self._served_frame - self._keyframe_frames)
        return waited_frames > self._dark_frames

    def _is_starved(self, frame: int) -> bool:
        """Whether lossy links have held the base layer up, and it has not yet run for as long since.

        Pictures fall only once they are late, and the planner needs that time to find a cure.
        """
        starved = frame < self._starved_until
        held_up = self.layers[0].held_frames(frame) > self._dark_frames
        if (starved and not self.pictures.layers) or (held_up and any(map(self._loss_of, self._senders()))):
            self._starved_until, starved = frame + self._dark_frames, True
        return starved

    def _urgency(self, layer: int) -> int:
        return AT_ONCE if layer <= self.kept else SOON if layer <= max([1, *self._asks]) else IF_IDLE
