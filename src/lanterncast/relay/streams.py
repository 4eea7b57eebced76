"""All the layers in one relay: what it asks its neighbours for, and what it hands on to its viewers."""

from collections.abc import Callable, Sequence

from lanterncast.mac.radio import CALL, REQUEST, item
from lanterncast.model.mesh import Layer, Radio
from lanterncast.relay.stream import WANTED, LayerStream
from lanterncast.video.reassembly import Reassembler
from lanterncast.wire.cable import DARK_S
from lanterncast.wire.notes import WANT_PACKETS

PICTURES_EVERY_FRAMES = 3
ASKS_OF_ONE_NEIGHBOUR = 3
YIELD_FRAMES = 16
KEYFRAME_WAIT_S = 1.0


class Streams:
    def __init__(
        self,
        radio: Radio,
        layers: Sequence[Layer],
        outbox: list[bytes],
        senders: Callable[[], dict[int, int]],
    ) -> None:
        self.pictures = Reassembler(radio, len(layers))
        self.layers = [
            LayerStream(radio, number, layer.slots, self.pictures, outbox)
            for number, layer in enumerate(layers, 1)
        ]
        self.sent = self.kept = 0
        """How many layers the relay sends, and the most that it soon will."""
        self.yield_frames = YIELD_FRAMES
        self._outbox, self._senders, self._payload_bytes = outbox, senders, radio.payload_bytes
        self._dark_frames, self._keyframe_frames = radio.frames(DARK_S), radio.frames(KEYFRAME_WAIT_S)
        self._emptied = self._pictures_frame = self._flowing_frame = self._served_frame = 0
        self._base_seq = -1

    def use(self, sent: int, kept: int) -> None:
        self.sent, self.kept = sent, kept
        for layer, stream in enumerate(self.layers, 1):
            stream.keeps = layer <= kept

    def stop_unsent(self, frame: int) -> None:
        """Call at a switch, so that pictures do not wait for a layer that no neighbour sends any more."""
        for stream in self.layers[max(self._senders().values(), default=len(self.layers)) :]:
            stream.stop(frame)

    def inject(self, layer: int, seq: int, payload: bytes, frame: int) -> bool:
        """Takes a packet from a gateway's cable, and says whether it is sound."""
        if sound := 1 <= layer <= len(self.layers) and 0 < len(payload) <= self._payload_bytes:
            self.layers[layer - 1].inject(seq, payload, frame)
        return sound

    def hear_request(self, body: bytes, frame: int) -> None:
        if len(body) == WANTED.size and 1 <= body[0] <= len(self.layers):
            layer, low_bits, wanted = WANTED.unpack(body)
            self.layers[layer - 1].hear_request(low_bits, wanted, frame)

    def tend(self, frame: int, backlogs: Sequence[int], *, speaking: bool) -> None:
        """Call at every wake, with the inbox's backlogs. `speaking`: a request would go out at once."""
        for layer, stream in enumerate(self.layers, 1):
            if stream.holes and stream.review_holes(frame) and speaking:
                neighbour, route = stream.source, CALL if stream.bridging else REQUEST
                if stream.asks >= ASKS_OF_ONE_NEIGHBOUR:
                    able = [other for other, layers in self._senders().items() if layers >= layer]
                    neighbour = able[stream.asks % len(able)] if able else neighbour
                self._outbox += [
                    item(route, WANT_PACKETS, neighbour, body) for body in stream.requests(frame)
                ]
            if backlogs[2 * layer] and stream.sheds(backlogs[2 * layer]):
                self._emptied |= 1 << layer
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
        """The base layer has stopped, or has brought no picture though a keyframe was due."""
        if (seq := self.layers[0].newest_seq()) != self._base_seq:
            if frame - self._flowing_frame > self._dark_frames:
                self._served_frame = frame
            self._base_seq, self._flowing_frame = seq, frame
        if self.pictures.layers:
            self._served_frame = frame
        waited_frames = max(frame - self._flowing_frame, frame - self._served_frame - self._keyframe_frames)
        return waited_frames > self._dark_frames
