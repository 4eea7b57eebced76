"""A sender whose own queue makes video old stops its top layer for a while, and its slots mend the rest.

Late video already goes lowest layer first (`pool`). But the top layer would then stay at the edge of the
delay, where it takes every spare slot and reaches nobody in time. Stopping it drops its queue.

Invariant: it stops only one layer, never the base, and never for a delay that arose further up.
"""

from lanterncast.model.mesh import MAX_LAYERS, Radio
from lanterncast.video.stream.picture import DELAY_S

OLD_SHARE, QUEUED_SHARE = 0.52, 0.12
"""Of the delay: how old the video that waits must be, and how long it would take to send."""
STRAINED_SHARE = 0.4
"""Such a queue is reported from this age on, so that a plan may come before any layer has to stop."""
LAYER_QUEUED_SHARE, LAYER_STRAINED_SHARE = 0.28, 0.16
"""Late video piles up in the top layer alone. So one layer's queue is long enough to stop it, or to be
reported, if its own slots would take so long to send it."""
LATEST_SHARE = 0.85
"""A delay under the usual keeps the usual's limits, up to this share of it, or every catch-up would count."""
CLEAN_LOSS = 0.05
STOP_S, LONGEST_STOP_S, RECURS_S = 2.0, 32.0, 9.0
"""A stop is twice as long as the last if it comes so soon after that has ended. A shorter one would leave a
gap that the children ask to have mended."""


def _total(counts: list[int]) -> int:
    """mypyc would leave `sum` to the interpreter."""
    total = 0
    for count in counts:
        total += count
    return total


class Shedding:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.most, self.is_strained = MAX_LAYERS, False
        """The layers that may be sent, and whether its queue calls for a new plan."""
        self._latest_frames = radio.frames(LATEST_SHARE * delay_s)
        self._old_frames = min(radio.frames(OLD_SHARE * max(delay_s, DELAY_S)), self._latest_frames)
        self._strained_frames = round(self._old_frames * STRAINED_SHARE / OLD_SHARE)
        self._queued_frames = radio.frames(QUEUED_SHARE * max(delay_s, DELAY_S))
        self._layer_queued_frames = radio.frames(LAYER_QUEUED_SHARE * max(delay_s, DELAY_S))
        self._layer_strained_frames = radio.frames(LAYER_STRAINED_SHARE * max(delay_s, DELAY_S))
        self._stop_frames, self._longest_frames = radio.frames(STOP_S), radio.frames(LONGEST_STOP_S)
        self._recurs_frames = radio.frames(RECURS_S)
        self._until, self._hold_frames, self._slots = -self._recurs_frames, self._stop_frames, 0
        self._drained_frame = 0
        """When the base layer's queue was last short. One that stands is skipped before it grows old."""

    def bear(
        self, frame: int, waiting: list[int], ages: list[int], slots: list[int], lossy: bool = True
    ) -> None:
        """Takes each layer's packets that wait to be passed on, the age of its oldest, and its slots.

        With no `lossy` link, a queue is probably what a break has left, and drains by itself.
        """
        slot_count = _total(slots)
        if slot_count > self._slots:  # The plan has answered.
            self._until, self._drained_frame = frame - self._recurs_frames, frame
        self._slots, recurs = slot_count, frame < self._until + self._recurs_frames
        age = strained_age = max(ages) if _total(waiting) > self._queued_frames * self._slots > 0 else 0
        for layer in range(min(len(waiting), len(slots))):
            count, oldest, held = waiting[layer], ages[layer], slots[layer]
            if count > self._layer_strained_frames * held > 0:
                strained_age = max(strained_age, oldest)
                age = max(age, oldest) if count > self._layer_queued_frames * held else age
        if frame >= self._until:
            self.most = MAX_LAYERS
        if frame >= self._until and age > (self._old_frames if lossy or recurs else self._latest_frames):
            doubled = min(2 * self._hold_frames, self._longest_frames)
            self._hold_frames = doubled if recurs else self._stop_frames
            self._until = frame + self._hold_frames
            self.most = max(1, max(layer for layer, count in enumerate(waiting) if count))
        if not waiting[0] > self._queued_frames * self._slots > 0:
            self._drained_frame = frame
        stands = frame - self._drained_frame > self._strained_frames
        self.is_strained = frame < self._until or strained_age > self._strained_frames or stands
