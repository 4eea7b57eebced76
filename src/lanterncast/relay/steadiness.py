"""Keeping a relay's layers steady while an operator gives one order after another.

Each order's plan may take a layer, and the search then gives it back. A fall cannot be refused, so a rise is.

Invariant: within a minute of an order, a layer comes back only if that leaves room for two more falls in the
minute's four changes, and a fall that is the fourth goes to the base layer, below which there is no fifth.
What a failure does is not counted, and what is newly asked for or guaranteed is not held back.
"""

from collections import deque

from lanterncast.model.mesh import MAX_LAYERS, Radio
from lanterncast.wire.cable import STEADY_S, Notice


class Steadiness:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.most = MAX_LAYERS
        """The layers to which its viewers may rise."""
        self.notice, self.is_guaranteed = Notice(), False
        self._span_frames = radio.frames(STEADY_S + delay_s)
        self._changes = deque([-self._span_frames] * 3, maxlen=3)
        self._layers = self._best = 0

    def follow(self, frame: int, offered: int, asked: int) -> None:
        """`offered` is how many layers the plan has its neighbours send."""
        if self.notice.is_troubled or not offered:
            return
        had, best, layers = min(self._layers, asked), min(self._best, asked), min(offered, asked)
        is_back = had < min(layers, best)
        changes = 0 if self.is_guaranteed else sum(frame < at + self._span_frames for at in self._changes)
        if is_back and changes >= 2 and (self.notice.is_ordered or self.most < MAX_LAYERS):
            self.most = had
            return
        if is_back or layers < had:
            self._changes.append(frame)
        if layers > had or not changes:  # Until then the delay may hold pictures with what was refused.
            self.most = MAX_LAYERS
        self._layers, self._best = layers, max(best, layers)
        if layers < had and changes >= 3 and self.notice.is_ordered:
            self.most = self._layers = 1
