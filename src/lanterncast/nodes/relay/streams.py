"""All the layers in one relay: whom its radio asks for them, how many it passes on, and whether it is dark.

The radio mends losses by itself. The relay only tells it whom to ask: its parent for what it passes on, since
the plan gave that the slots, and otherwise the best-heard neighbour that sends the layer. If that one
cannot help, other senders overhear the requests and do.
"""

from collections.abc import Sequence

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import MAX_LAYERS, USABLE_LOSS, WEAK_LOSS
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.naps import Naps
from lanterncast.nodes.relay.shedding import Shedding
from lanterncast.nodes.relay.steadiness import Steadiness
from lanterncast.protocol.mac.radio import (
    FEEDERS,
    NEED_BITS,
    NOBODY,
    PASSED_ON,
    SPARE,
    STRAINED,
    VIDEO,
    WATCHED,
    item,
)
from lanterncast.protocol.messages.cable import DARK_S
from lanterncast.video.stream.packets import PREFIX_BYTES
from lanterncast.video.stream.reassembly import Reassembler

KEYFRAME_WAIT_S = 1.0
BAD_LOSS, LACKING_S = 1.1 * USABLE_LOSS, 0.2
"""A relay is strained if a feeder's link loses over the first, and a layer's holes add up to the second."""
CROSSING_FRAMES = 6
"""For each hop of a plan. A detour may be twice as long."""
TIMELY_SHARE = 0.7
"""While layers flicker, one rises only if it lacks nothing that is older than this share of the delay."""
PROOF_S, PROOF_SHARE = 3.0, 0.85
"""If it plays sooner than the delay, that layer must also have kept within this share of its lag for so long.
As the lag eases back, one that takes long to mend would otherwise rise and fall at every other keyframe."""
OWED_LOSS = 1.5 * USABLE_LOSS
"""A listener that loses more from its feeder gets upper layers only from slots that would be idle."""
HOPELESS_LOSS = 1.15 * WEAK_LOSS
"""The same for the base layer. Both allow for the error of a measurement."""


class Flow:
    """A layer's `FLOW` in an inbox."""

    def __init__(
        self, waiting: int, waiting_age: int, newest: int, whole_age: int, whole: int, lacking: int
    ) -> None:
        self.waiting, self.waiting_age, self.newest = waiting, waiting_age, newest
        self.whole_age, self.whole, self.lacking = whole_age, whole, lacking


class _Sender:
    def __init__(self, relay: int, layers: int, loss: float) -> None:
        self.relay, self.layers, self.loss = relay, layers, loss


def _first_with(senders: list[_Sender], layer: int) -> _Sender | None:
    for sender in senders:
        if sender.layers >= layer:
            return sender
    return None


class Streams:
    def __init__(self, config: RelayConfig, outbox: list[bytes], asks: Sequence[int]) -> None:
        radio, self._layer_count = config.radio, len(config.layers)
        self.naps = Naps.of(radio)
        # It hands pictures over so early that none reaches its last moment within a whole nap.
        self.pictures = Reassembler(
            radio, self._layer_count, config.delay_s, self.naps.longest + self.naps.prompt, self.naps.prompt
        )
        self.kept = 0
        """The most layers that the relay sends now, or soon will."""
        self.across = 0
        """The most that it sends on any backhaul link."""
        self.feeders, self.needs = FEEDERS.pack(*[NOBODY] * MAX_LAYERS), 0
        """As in an `Order`."""
        self._feeders = [NOBODY] * MAX_LAYERS
        self._shedding = Shedding(radio, config.delay_s)
        self.steadiness = Steadiness(radio, config.delay_s)
        self._outbox, self._asks, self._payload_bytes = outbox, asks, radio.payload_bytes
        self._dark_frames, self._keyframe_frames = radio.frames(DARK_S), radio.frames(KEYFRAME_WAIT_S)
        self._timely_frames = radio.frames(TIMELY_SHARE * config.delay_s)
        self._late_frames, self._delay_frames = self._timely_frames, radio.frames(config.delay_s)
        """An older base layer is held up. It is the whole delay on backhaul, where no rescue would help."""
        self._lacking_frames = radio.frames(LACKING_S)
        self._bad_feeders: list[tuple[int, int]] = []
        """The layers that are asked for or passed on and come over a bad link, each with its feeder."""
        self.base_age = 0
        """Of the newest picture up to which the base layer is whole."""
        self.failing_feeder = NOBODY
        """One of those, while it leaves many holes."""
        self._slots: list[int] = []
        self._layers = self._newest = self._whole = 0
        self._flowing_frame = self._whole_frame = self._served_frame = 0
        self._tips, self._grown_frames = [0] * self._layer_count, [0] * self._layer_count
        self._unproven_until, self._proof_frames = [0] * self._layer_count, radio.frames(PROOF_S)
        self._has_flowed = self._is_replanned = False

    @property
    def sent(self) -> int:
        """How many layers the relay passes on."""
        return min(self._layers, self._shedding.most)

    @property
    def is_strained(self) -> bool:
        """Whether video piles up at this relay's own hop, as holes or in its queue."""
        return self.failing_feeder != NOBODY or self._shedding.is_strained

    def use(self, slots: Sequence[Sequence[int]], kept: int) -> None:
        """The relay's own `slots`, by layer."""
        self._layers, self._slots, self.kept = len(slots), [len(held) for held in slots], kept
        self._is_replanned = self._has_flowed

    def choose_feeders(
        self, senders: dict[int, tuple[int, float]], upstream: Sequence[int], choppy: Sequence[int] = ()
    ) -> None:
        """`senders` has the layers and the loss of each that is heard. `upstream` is nearer a gateway.

        A listener's upper layers from a `choppy` sender take only slots that would be idle.
        """
        by_loss = [_Sender(other, layers, loss) for other, (layers, loss) in senders.items() if layers]
        by_loss.sort(key=lambda sender: sender.loss)
        above = [sender for other in upstream for sender in by_loss if sender.relay == other] + by_loss
        feeders, asked, self.needs = [NOBODY] * MAX_LAYERS, max([1, *self._asks]), 0
        offered, self.pictures.expected, self._bad_feeders = self.pictures.expected, 0, []
        for layer in range(1, self._layer_count + 1):
            passed_on = layer <= max(self._layers, self.across)
            best = _first_with(above if passed_on else by_loss, layer)
            if best is not None:
                is_owed = best.loss <= OWED_LOSS and best.relay not in choppy
                own = WATCHED if is_owed else STRAINED if best.loss <= HOPELESS_LOSS else SPARE
                # One that asks only in its turns needs a listener's retries, whoever waits beyond it.
                asks_often, is_due = self._layers > 0 or best.relay >= ACROSS, passed_on or layer <= asked
                need = PASSED_ON if passed_on and asks_often else own if is_due else SPARE
                if need == PASSED_ON and layer == 1 and best.loss > OWED_LOSS and best.relay < ACROSS:
                    need = STRAINED  # Its feeder's other neighbours come first.
                if is_due and best.loss > BAD_LOSS:
                    self._bad_feeders.append((layer, best.relay))
                feeders[layer - 1], self.pictures.expected = best.relay, layer
                self.needs |= need << NEED_BITS * (layer - 1)
        former = self._feeders[offered - 1] if self.pictures.expected < offered else NOBODY
        if former != NOBODY and former not in senders:
            self.steadiness.note_break(self._flowing_frame)
        if feeders != self._feeders:
            self._feeders, self.feeders = feeders, FEEDERS.pack(*feeders)
        self._late_frames = self._delay_frames if ACROSS <= feeders[0] < NOBODY else self._timely_frames
        if (
            self._is_replanned
            and 0 < self.pictures.expected < offered
            and not self.steadiness.advisory.is_troubled
        ):
            self.pictures.note_cut(self._flowing_frame, self.pictures.expected)
        self._is_replanned = False
        self.steadiness.follow(self._flowing_frame, self.pictures.expected, asked)

    def inject(self, layer: int, seq: int, payload: bytes) -> bool:
        """Takes a packet from a gateway's cable, and says whether it is sound."""
        if sound := 1 <= layer <= self._layer_count and PREFIX_BYTES <= len(payload) <= self._payload_bytes:
            self._outbox.append(item(VIDEO, layer, seq, payload))
        return sound

    def tend(self, frame: int, flows: list[Flow], lossy: bool = True) -> None:
        """Call at every wake."""
        pictures, base = self.pictures, flows[0]
        pictures.timely = min(
            self._timely_layers(frame, flows), self.steadiness.quota(frame, pictures.layers)
        )
        pictures.allowed = 1 if self.steadiness.most == 1 else self.steadiness.allowed
        pictures.least_rise = self.steadiness.least_rise(frame)
        pictures.flowing = self._flowing_layers(frame, flows, lossy)
        pictures.playout.upper_age = 0
        if pictures.is_seeking:
            for flow in flows[1 : min(pictures.expected, max([1, *self._asks]))]:
                pictures.playout.upper_age = max(pictures.playout.upper_age, flow.whole_age)
        pictures.poll(frame)
        self.base_age = base.whole_age
        if base.newest != self._newest:
            if frame - self._flowing_frame > self._dark_frames:
                self._served_frame = self._whole_frame = frame
            self._newest, self._flowing_frame, self._has_flowed = base.newest, frame, True
        if base.whole != self._whole and base.whole_age < max(self._late_frames, self._keyframe_frames):
            self._whole, self._whole_frame = base.whole, frame
        if not self.pictures.is_seeking:
            self._served_frame = frame
        self.failing_feeder = NOBODY
        for layer, feeder in self._bad_feeders:
            if flows[layer - 1].lacking > self._lacking_frames:
                self.failing_feeder = feeder
        if self._layers or self._shedding.is_strained:
            self._shedding.bear(
                frame,
                [flow.waiting for flow in flows],
                [flow.waiting_age for flow in flows],
                self._slots,
                lossy,
            )

    def _timely_layers(self, frame: int, flows: list[Flow]) -> int:
        """Those that may rise."""
        unproven_until = self._unproven_until
        if (lag_frames := self.pictures.lag_frames) < self._delay_frames:
            for at, flow in enumerate(flows):
                grows = flow.newest != self._tips[at] and frame - self._grown_frames[at] < self._dark_frames
                if grows and flow.whole_age > PROOF_SHARE * lag_frames:
                    unproven_until[at] = frame + self._proof_frames
        if not self.steadiness.is_flickering(frame):
            return len(flows)
        for at in range(1, len(flows)):
            if flows[at].whole_age >= self._timely_frames or frame < unproven_until[at]:
                return at
        return len(flows)

    def _flowing_layers(self, frame: int, flows: list[Flow], lossy: bool) -> int:
        """Those below the first that has stopped coming, while the base layer goes on.

        The last of one may come late, from behind a queue. With no loss to mend, its age gives it away.
        """
        flowing, grown = len(flows), self._grown_frames
        for at, flow in enumerate(flows):
            is_behind = flow.whole_age > max(self._timely_frames, flows[0].whole_age + self._dark_frames)
            if flow.newest != self._tips[at]:
                self._tips[at], grown[at] = flow.newest, frame
            if at < flowing and (grown[0] - grown[at] > self._keyframe_frames or (is_behind and not lossy)):
                flowing = at
        return flowing

    def longest_nap_frames(self, frame: int) -> int:
        """A relay wakes in time for a picture that waits for repairs until the last moment."""
        return min(self.naps.longest, max(self.naps.shortest, self.pictures.next_frame - frame))

    def excuse(self, frame: int, hops: int) -> None:
        """Call while out of touch. One that has had no video yet is dark only once it has waited for it.

        It may have a path again for as long as the time takes to cross the city's `hops`.
        """
        self.pictures.playout.note_cut_off(frame - CROSSING_FRAMES * hops)
        if not self._has_flowed:
            self._flowing_frame = self._whole_frame = self._served_frame = frame

    def is_dark(self, frame: int) -> bool:
        """The base layer has stopped or is held up, or has brought no picture though a keyframe was due.

        Its viewers may not know that yet.
        """
        return (
            frame - self._flowing_frame > self._dark_frames
            or frame - self._whole_frame > self._keyframe_frames
            or frame - self._served_frame > self._keyframe_frames + self._dark_frames
        )
