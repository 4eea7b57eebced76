"""What comes in on a backhaul link, and what its sender has to be told of that (`outlets`).

A link that is sent more than it carries is *overrun*. If it has no queue, repairs turn that into heavy loss,
which no usable link has otherwise. If it has one, that grows. Either way, what gets through is what it can
carry. A queue that only stands may be somebody else's, and is borne.

A link that carries only the base layer may be too thin for it and yet lose few packets, since small ones get
through. So any loss there, or behind a queue, makes it *doubtful*, and its sender tests it.
"""

from struct import Struct

from lanterncast.model.mesh import USABLE_LOSS
from lanterncast.nodes.relay.config import RelayConfig

CARRIED_BODY, DOUBT_BODY = Struct("<H?III"), Struct("<H")
"""Each opens with its sender's number. The first then says whether it answers a probe, and how many packets
were heard and missed in how many frames. They count as packets of full size."""
LOOK_S, LEAST_PACKETS = 0.4, 100
"""A link is judged so often, and its loss only by so many packets."""
PROBE_LOOKS = 4
"""A probe lasts for at most so many."""
OVERRUN_LOSS, DOUBTFUL_LOSS = 2 * USABLE_LOSS, 0.02
GROWTH_SHARE = 0.1
"""Of the delay. A queue that has grown by so much is an overrun."""
BURST_FRAMES = 2
"""An overrun link carries something in nearly every frame. A longer gap is a burst or a cut."""


def look_frames(config: RelayConfig) -> int:
    return max(1, config.radio.frames(LOOK_S))


def growth_frames(config: RelayConfig) -> int:
    """Returns by how much a queue must grow. Jitter explains less than half a look."""
    return max(config.radio.frames(GROWTH_SHARE * config.delay_s), look_frames(config) // 2)


class Inflow:
    def __init__(self, config: RelayConfig) -> None:
        self.excused_until = 0
        """Until then a probe for more layers may be causing loss."""
        self._number, self._slot_bytes = config.index, config.radio.slot_bytes
        self._base_packets = config.layers[0].slots
        self._look_frames, self._growth_frames = look_frames(config), growth_frames(config)
        self._heard_bytes = self._queue_frames = 0
        self._looked_frame = self._looked_bytes = self._looked_queue_frames = 0
        """At the last look."""
        self._packets = self._missed = 0
        """Since then."""
        self._had_burst = self._owes_answer = False
        self._probed_until = self._borne_frames = 0
        self._suspect_sent = self._suspect_missed = 0
        """In the latest looks, if each had a queue or less than the base layer's rate."""

    def count(self, packets: int, missed: int, run_frames: int) -> None:
        self._packets, self._missed = self._packets + packets, self._missed + missed
        self._had_burst |= run_frames > BURST_FRAMES

    def measure(self, heard_bytes: int, queue_frames: int) -> None:
        self._heard_bytes, self._queue_frames = heard_bytes, queue_frames

    def hear_probe(self, frame: int, *, is_test: bool) -> None:
        """A test's loss is not excused, since a link that is only lossy is tested again and again."""
        if not self._owes_answer:
            self._count_afresh(frame)
        self._owes_answer, self._probed_until = True, frame + PROBE_LOOKS * self._look_frames
        self.excused_until = self.excused_until if is_test else self._probed_until

    def judge(self, frame: int, *, may_doubt: bool) -> bytes:
        """Returns the body of a note for the sender, if one is due."""
        if (frames := frame - self._looked_frame) < self._look_frames:
            return b""
        sent, body = self._packets + self._missed, b""
        carried = (self._heard_bytes - self._looked_bytes & 0xFFFFFFFF) / self._slot_bytes
        grown = max(0, min(self._queue_frames - self._looked_queue_frames, frames - 1))
        is_meagre = carried < frames * self._base_packets
        is_heavy = sent >= LEAST_PACKETS and self._missed > OVERRUN_LOSS * sent
        is_overrun = (self._is_queueing(grown) or is_heavy) and not self._had_burst
        if self._owes_answer or (is_overrun and frame >= self._probed_until):
            # What has only joined the queue did not get through either.
            offered = carried * sent / max(1, self._packets) * frames / (frames - grown)
            counts = round(carried), max(0, round(offered - carried)), frames
            body = CARRIED_BODY.pack(self._number, self._owes_answer, *counts)
        elif self._is_doubtful(is_meagre or self._queue_frames > self._growth_frames) and may_doubt:
            body = DOUBT_BODY.pack(self._number)
        self._owes_answer = False
        self._count_afresh(frame)
        return body

    def _is_queueing(self, grown_frames: int) -> bool:
        """A queue that has stopped growing is borne until it has drained."""
        is_long = self._queue_frames > self._borne_frames + self._growth_frames
        if 2 * self._queue_frames < self._growth_frames:
            self._borne_frames = 0
        elif is_long and not grown_frames:
            self._borne_frames = self._queue_frames
        return is_long and grown_frames > 0

    def _is_doubtful(self, is_suspect: bool) -> bool:
        self._suspect_sent = (self._suspect_sent + self._packets + self._missed) * is_suspect
        self._suspect_missed = (self._suspect_missed + self._missed) * is_suspect
        if self._suspect_sent < LEAST_PACKETS:
            return False
        is_lossy = self._suspect_missed > DOUBTFUL_LOSS * self._suspect_sent
        self._suspect_sent = self._suspect_missed = 0
        return is_lossy

    def _count_afresh(self, frame: int) -> None:
        self._looked_frame, self._packets, self._missed, self._had_burst = frame, 0, 0, False
        self._looked_bytes, self._looked_queue_frames = self._heard_bytes, self._queue_frames
