"""The bytes that one layer may spend on each picture, to fill its slots and keep its queue short.

A keyframe takes a fixed share of the bytes until the next one, and those after it pay that back evenly.
`until` counts the ticks in which a picture's bytes must be paid for (`KeyframeSchedule.until`).
"""

from lanterncast.model.mesh import Layer, Radio
from lanterncast.video.stream.packets import BUSY_SLOTS, OF_SLOTS, PREFIX_BYTES, RECORD
from lanterncast.video.stream.picture import PICTURES_PER_S, TARGET_SHARE, budget_bytes_per_s

MAX_QUEUE_S = 0.3
SIDE_SHARE = 0.02
MOST_OF_DRAIN = 0.98
"""Under 60 kbps the records' headers leave less than `TARGET_SHARE`, yet its queue must drain."""
BASE_KEYFRAME_SHARE, KEYFRAME_SHARE = 0.2, 0.27
"""Large keyframes give the best picture for the bytes, but the base must leave time for repairs."""
KEYFRAME_SLACK = 1.15
"""A keyframe may be this much larger than its aim."""
LEAST_KEYFRAME_PICTURES = 4
LEAST_PAYBACK_TICKS = 8
LEAST_PICTURES, MOST_PICTURES = 0.5, 1.5
"""What an ordinary picture aims for, in average ones. It may take the most even in a full queue."""
MAX_OWED_PICTURES = 8
"""A still picture leaves bytes unspent, and no more than these are made up for later."""


def side_bytes_per_s(radio: Radio, base: Layer) -> float:
    """Returns what notices may add to the base layer, and captions too. Its queue must drain with both."""
    (budget := Budget(radio, 0)).resize(base.slots)
    return min(SIDE_SHARE * budget_bytes_per_s(radio, base), 0.4 * budget.spare_bytes * PICTURES_PER_S)


class Budget:
    def __init__(self, radio: Radio, index: int, other_bytes: float = 0) -> None:
        """`other_bytes` travel in this layer with every picture."""
        self.slots = 0
        self._keyframe_share = KEYFRAME_SHARE if index else BASE_KEYFRAME_SHARE
        self._slot_bytes = budget_bytes_per_s(radio, Layer(1, 1)) / PICTURES_PER_S
        self._usable_share = (1 - PREFIX_BYTES / radio.payload_bytes) * BUSY_SLOTS / OF_SLOTS
        self._other_bytes = other_bytes
        self._even = self._drain = 0.0
        """Bytes a tick: those aimed for, and those that leave a queue."""
        self._queue = self._debt = 0.0

    @property
    def spare_bytes(self) -> float:
        """So many more a tick could leave its queue."""
        return self._drain - RECORD.size - self._even

    def resize(self, slots: int) -> None:
        if slots != self.slots:
            starting, self.slots, carried = not self.slots, slots, slots * self._slot_bytes
            self._drain = carried * self._usable_share
            self._even = min(carried * TARGET_SHARE, (self._drain - RECORD.size) * MOST_OF_DRAIN)
            # The slots shrink a little later than the budget, so they take away some of the queue first.
            self._queue = self._debt = min(self._queue, MAX_QUEUE_S * PICTURES_PER_S * self._drain)
            if starting:  # a head-end holds its first keyframe back for as long as it takes to send
                self._queue = LEAST_KEYFRAME_PICTURES * self._drain

    def keyframe_bytes(self, until: int) -> float:
        """A keyframe's aim, if the queue has room for it."""
        return max(self._keyframe_share * until, LEAST_KEYFRAME_PICTURES) * self._even

    def aim(self, keyframe: bool, until: int) -> float:
        even = self._even
        if keyframe:
            return max(min(self.keyframe_bytes(until), self._room() / KEYFRAME_SLACK), 2 * even)
        due = even - self._debt / max(until, LEAST_PAYBACK_TICKS) - self._other_bytes
        return min(max(due, LEAST_PICTURES * even), MOST_PICTURES * even)

    def limit(self, keyframe: bool, until: int) -> float:
        if keyframe:
            return KEYFRAME_SLACK * self.aim(keyframe, until)
        return max(self._room(), MOST_PICTURES * self._even)

    def limit_before_keyframe(self, until: int) -> float:
        """A lower limit for an ordinary picture, which leaves the next regular keyframe its whole share."""
        freed = until * (self._drain - self._even * (1 + LEAST_PICTURES) / 2)
        spare = self._room() + min(freed - KEYFRAME_SLACK * self.keyframe_bytes(PICTURES_PER_S), 0)
        return max(spare, MOST_PICTURES * self._even)

    def spend(self, size: int) -> None:
        """Call once a tick."""
        spent = size + self._other_bytes
        self._queue = max(self._queue + spent + RECORD.size - self._drain, 0)
        self._debt = max(self._debt + spent - self._even, -MAX_OWED_PICTURES * self._even)

    def _room(self) -> float:
        return MAX_QUEUE_S * PICTURES_PER_S * self._drain - self._queue - self._other_bytes
