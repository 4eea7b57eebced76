"""A sender whose own queue makes video old stops its top layer for a while, and its slots mend the rest.

Invariant: it never stops the base layer, and never for a delay that arose further up.
"""

from collections.abc import Sequence

from lanterncast.model.mesh import MAX_LAYERS, Radio
from lanterncast.video.stream.picture import DELAY_S

OLD_SHARE, QUEUED_SHARE = 0.52, 0.12
"""Of the delay: how old the video that waits must be, and how long it would take to send."""
LATEST_SHARE = 0.85
"""A delay under the usual keeps the usual's limits, up to this share of it, or every catch-up would count."""
CLEAN_LOSS = 0.05
STOP_S, LONGEST_STOP_S, RECURS_S = 3.0, 24.0, 9.0
"""A stop is twice as long as the last if it comes so soon after that has ended."""
AGAIN_S = 1.0
"""After so long it stops another layer, if the rest are still growing older."""


class Shedding:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.most = MAX_LAYERS
        """The layers that may be sent."""
        self._latest_frames = radio.frames(LATEST_SHARE * delay_s)
        self._old_frames = min(radio.frames(OLD_SHARE * max(delay_s, DELAY_S)), self._latest_frames)
        self._queued_frames = radio.frames(QUEUED_SHARE * max(delay_s, DELAY_S))
        self._stop_frames, self._again_frames = radio.frames(STOP_S), radio.frames(AGAIN_S)
        self._longest_frames, self._recurs_frames = radio.frames(LONGEST_STOP_S), radio.frames(RECURS_S)
        self._frame, self._age = -self._stop_frames - self._recurs_frames, 0
        self._hold_frames, self._slots = self._stop_frames, 0

    def bear(
        self, frame: int, waiting: Sequence[int], ages: Sequence[int], slots: int, lossy: bool = True
    ) -> None:
        """Takes each layer's packets that wait to be passed on, and the age of its oldest.

        With no `lossy` link, a queue is probably what a break has left, and drains by itself.
        """
        if slots > self._slots:  # The plan has answered.
            self._frame = frame - self._hold_frames - self._recurs_frames
        self._slots = slots
        since, age = frame - self._frame, max(ages)
        if since >= self._hold_frames:
            self.most, self._age = MAX_LAYERS, 0
        recurs = since < self._hold_frames + self._recurs_frames
        old_frames = self._old_frames if lossy or recurs else self._latest_frames
        late = age > max(old_frames, self._age) and sum(waiting) > self._queued_frames * slots
        if late and since >= self._again_frames:
            if since >= self._hold_frames:
                self._hold_frames = (
                    min(2 * self._hold_frames, self._longest_frames) if recurs else self._stop_frames
                )
            top = max(layer for layer, count in enumerate(waiting, 1) if count)
            self.most, self._frame, self._age = max(1, top - 1), frame, max(ages[: max(1, top - 1)])
