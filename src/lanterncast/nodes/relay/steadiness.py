"""Keeping a relay's layers steady while an operator gives one order after another.

Each order's plan may take a layer, and the search then gives it back. A fall cannot be refused, so a rise is.

Invariant: within a minute of an order, a layer comes back only if that leaves room for two more falls in the
minute's four changes, and a fall that is the fourth goes to the base layer, or to those that are guaranteed,
below which there is no fifth. Those come back whatever the count, but then in one step.
What a failure does is not counted, and what is newly asked for is not held back.

A thin line's layers are held back at the head-end, unless a guarantee needs them. Then other relays do it.
"""

from collections import deque

from lanterncast.model.mesh import MAX_LAYERS, Radio
from lanterncast.protocol.messages.cable import PROMISE_S, STEADY_S, Advisory


class Steadiness:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self.most = MAX_LAYERS
        """The layers to which its viewers may rise."""
        self.allowed = MAX_LAYERS
        """The layers that they may keep."""
        self._advisory, self.guaranteed_layers = Advisory(), 0
        self.has_notices = self._is_advised_troubled = self._is_rationed = False
        """Of the advisory. They are read at every wake, which a message's fields are too slow for."""
        self._span_frames = radio.frames(STEADY_S + delay_s)
        self._changes = deque([-self._span_frames] * 3, maxlen=3)
        self._layers = self._best = self._stepping_until = self._broken_until = 0
        self._repair_frames = radio.frames(PROMISE_S)
        self._step_frames = radio.frames(delay_s + PROMISE_S)
        self._shown, self._shown_changes = 0, deque([-self._span_frames] * 3, maxlen=3)
        self._rise_frame, self._flickers_until = -self._span_frames, 0

    @property
    def advisory(self) -> Advisory:
        return self._advisory

    @advisory.setter
    def advisory(self, advisory: Advisory) -> None:
        if advisory is not self._advisory:
            self._advisory, self.has_notices = advisory, advisory.has_notices
            self._is_advised_troubled, self._is_rationed = advisory.is_troubled, advisory.is_rationed

    def note_break(self, frame: int) -> None:
        """Its best sender has fallen silent. The stamps tell of that late, or never if it is soon over."""
        self._broken_until = frame + self._repair_frames

    def _is_troubled(self, frame: int) -> bool:
        return self._is_advised_troubled or frame < self._broken_until

    def quota(self, frame: int, shown: int) -> int:
        """Call at every wake. As `most`, but a rationed rise must also leave room for the next fall."""
        if shown != self._shown and not self._is_troubled(frame):
            self._shown_changes.append(frame)
        if shown > self._shown > 0:
            self._rise_frame = frame
        elif shown < self._shown and frame < self._rise_frame + self._step_frames:
            self._flickers_until = frame + self._span_frames
        self._shown = shown
        if self._is_rationed and frame < self._shown_changes[0] + self._span_frames:
            return min(self.most, max(1, shown, self.guaranteed_layers))
        return self.most

    def is_flickering(self, frame: int) -> bool:
        """Whether a layer has lately fallen again soon after it rose."""
        return frame < self._flickers_until

    def least_rise(self, frame: int) -> int:
        """Just after a guarantee is met, the delay may hold pictures with only some of its layers."""
        return self._layers if frame <= self._stepping_until else 0

    def follow(self, frame: int, offered: int, asked: int) -> None:
        """`offered` is how many layers the plan has its neighbours send."""
        if self._is_troubled(frame) or not offered:
            return
        had, best, layers = min(self._layers, asked), min(self._best, asked), min(offered, asked)
        is_back = had < min(layers, best)
        changes = sum(frame < at + self._span_frames for at in self._changes)
        owed = min(self.guaranteed_layers, asked)
        if is_back and changes >= 2 and (self.advisory.is_ordered or self.most < MAX_LAYERS):
            if had < owed <= layers:
                self._changes.append(frame)
                self._stepping_until = frame + self._step_frames
                self._layers, self._best, self.allowed = owed, max(best, owed), MAX_LAYERS
            self.most = min(self._layers, asked)
            return
        if is_back or layers < had:
            self._changes.append(frame)
        if layers > had or not changes:  # Until then the delay may hold pictures with what was refused.
            self.most = self.allowed = MAX_LAYERS
        self._layers, self._best = layers, max(best, layers)
        if layers < had and changes >= 3 and self.advisory.is_ordered:
            self.most = self.allowed = self._layers = max(1, min(owed, layers))
