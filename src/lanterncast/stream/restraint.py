"""Keeps the layer changes that viewers did not ask for within their limit, however often loss breaks a layer.

Invariant: while loss stands and the base layer holds, no access point has over `MOST_CHANGES` in a minute. A
layer rises only if that leaves room for one more fall, and the fall that uses the last of the room goes down
to the base layer, from where there is no other.

Changes are free around *trouble*: a failure or a change of loss that the leader has announced, a silence of
the base layer, and loss that has just begun. So a failure and its repair hold no layer back. The limit
holds again 5 s after the event itself, so the later a sign of it can come, the less time that sign frees.

Bursts give all of those signs with nothing failing, and a lull between two looks like the end of loss. So
a relay that has bursts on its own links believes that they began, or ended, only if they were *steady*, and
heeds no other sign but the leader's first word of them. If they keep making its base layer nearly late, it
also keeps the changes that one break of that would take.

One more sign holds among bursts: a *stop* of the base layer, after a minute with no *stutter* of it. Bursts
that can stop it make it stutter far more often.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.stream.picture import LATE_S

MOST_CHANGES = 4
WINDOW_S = 60 + LATE_S
"""A minute, and the most by which a change can be misdated."""
SETTLE_S = 5.0
NOTICE_S, NEWS_S = 0.5, 2.5
"""The most by which an event precedes its signs: a hole or a silence, and the leader's word or a return."""
CLEAR_S = 3.0
"""With no hole and no packet lost for this long, loss is over. Rare bursts stand for a whole window."""
STEADY_S, LULL_S = 2.0, 1.2
"""Loss is steady once it has lasted for the first, with no lull as long as the second."""
STEADY_BURSTS, GAPS_UNSEEN = 8, 4
"""Bursts must also number the first. They may have begun the second times their usual gap before."""
BREAK_CHANGES = 2
STUTTER_S, STOP_S = 0.3, 0.75
"""Silences of the base layer. One as long as the second nearly always breaks it."""


@dataclass(slots=True)
class _Ledger:
    """One access point's."""

    frames: list[int] = field(default_factory=list)
    best: int = 0
    """The most layers that it has had since it asked for them. A rise beyond these was asked for."""


class _Free(NamedTuple):
    frames: range
    sure: bool
    """Bursts cannot have given the sign."""


class Restraint:
    def __init__(self, radio: Radio, layer_count: int, asks: Sequence[int]) -> None:
        """`asks` has each access point's, and is read as it changes."""
        self.in_bursts = False
        """The relay's links have lately had one. The caller keeps this up to date."""
        self._top, self._asks = layer_count, asks
        self._ledgers = [_Ledger() for _ in asks]
        self._window_frames = radio.frames(WINDOW_S)
        self._notice_frames, self._news_frames = radio.frames(NOTICE_S), radio.frames(NEWS_S)
        self._settle_frames, self._clear_frames = radio.frames(SETTLE_S), radio.frames(CLEAR_S)
        self._steady_frames, self._lull_frames = radio.frames(STEADY_S), radio.frames(LULL_S)
        self._stop_frames, self._late_frames = radio.frames(STOP_S), radio.frames(LATE_S)
        self._free: list[_Free] = []
        self._over_frame = self._patchy_until = self._close_call_until = self._failure_until = -1
        self._loss_frame = self._onset_frame = -self._window_frames
        """The last sign of loss, and the first since it was clear."""
        self._close_call_frame = self._switch_frame = self._stutter_frame = -self._window_frames
        self._signs = self._trouble_frame = 0
        self._onset_judged = False

    def loss_stands(self, frame: int) -> bool:
        return frame <= self._over_frame

    def hole(self, frame: int) -> None:
        """Among bursts it shows no new one, since mending takes seconds, and after a switch no loss."""
        if not self.in_bursts:
            self.loss(frame)
        elif frame > self._switch_frame + self._notice_frames:
            self._over_frame = max(self._over_frame, frame + self._clear_frames)

    def switch(self, frame: int) -> None:
        """An epoch starts. Its changes of path leave holes, and the end of loss brings many epochs."""
        self._switch_frame = frame

    def loss(self, frame: int) -> None:
        lull, self._loss_frame = frame - self._loss_frame, frame
        if lull > self._clear_frames and not (self.in_bursts and self.loss_stands(frame)):
            self._onset_frame, self._onset_judged, self._patchy_until, self._signs = frame, False, -1, 0
            self._excuse(frame, self._notice_frames)
        elif lull > self._lull_frames:
            self._onset_judged, self._patchy_until = True, frame + self._window_frames
        self._signs += lull > 0 and self.in_bursts
        steady = frame >= max(self._onset_frame + self._steady_frames, self._patchy_until)
        steady &= self._signs >= STEADY_BURSTS * self.in_bursts
        if steady and not self._onset_judged:
            self._onset_judged = True
            unseen_frames = GAPS_UNSEEN * (frame - self._onset_frame) // self._signs if self.in_bursts else 0
            self._excuse(self._onset_frame, max(self._notice_frames, unseen_frames), sure=True)
        rare = self.in_bursts and not steady
        self._over_frame = frame + (self._window_frames if rare else self._clear_frames)

    def close_call(self, frame: int) -> None:
        """A picture's base layer was nearly late. Even light bursts do that once in a while."""
        if self.in_bursts and frame > self._failure_until:
            if self._lull_frames < frame - self._close_call_frame < self._window_frames:
                self._close_call_until = frame + self._window_frames
            self._close_call_frame = frame

    def silence(self, start: int, end: int) -> None:
        """The base layer gave no sign of life between these frames, for longer than a stutter."""
        if end - start > self._late_frames:
            self._excuse(start, self._notice_frames)
            self._excuse(end, self._news_frames)
        if end - start >= self._stop_frames and start - self._stutter_frame > self._window_frames:
            self._failure_until = end + self._news_frames
            for sign in (start, end):  # Briefly, since it may also be how heavy bursts began.
                self._excuse(sign, self._news_frames, sure=True)
        elif end > self._failure_until:
            self._stutter_frame = end

    def trouble(self, frame: int) -> None:
        """The leader found some in this frame. It sees the whole city, so its first word is prompt."""
        if frame > self._trouble_frame:
            first = not self._trouble_frame or frame > self._trouble_frame + self._window_frames
            timely = not self.in_bursts or frame <= self._onset_frame + self._lull_frames
            self._trouble_frame = frame
            self._excuse(frame, self._news_frames, sure=first and timely)

    def floor(self, before: int, after: int, frame: int) -> int:
        """Where a fall to `after` layers is to end."""
        if self.loss_stands(frame) and self._counts(frame):
            for ask, ledger in zip(self._asks, self._ledgers, strict=True):
                room = self._room(ledger, frame)
                if after < min(ask, before) and (room == 1 or (not room and self.in_bursts)):
                    return min(after, 1)
        return after

    def ceiling(self, layers: int, frame: int) -> int:
        """The most layers to which a keyframe may rise from these.

        One that has most of its layers keeps room for two falls, since the last would cost it all of them.
        """
        if self.loss_stands(frame):
            for ask, ledger in zip(self._asks, self._ledgers, strict=True):
                counts = layers < ledger.best and self._counts(frame)
                needed, room = 1 + counts * (1 + (2 * layers > max(self._asks))), self._room(ledger, frame)
                if layers < ask and room < needed and (layers or room or self.in_bursts):
                    return max(layers, 1)
        return self._top

    def change(self, before: int, after: int, frame: int) -> None:
        for ask, ledger in zip(self._asks, self._ledgers, strict=True):
            had, gets, best = min(ask, before), min(ask, after), min(ask, ledger.best)
            if had != gets <= max(best, had):
                ledger.frames = [*(at for at in ledger.frames if frame - at < self._window_frames), frame]
            ledger.best = max(best, had, gets)

    def _excuse(self, sign_frame: int, lag_frames: int, *, sure: bool = False) -> None:
        frames = range(sign_frame - self._notice_frames, sign_frame - lag_frames + self._settle_frames)
        if self.in_bursts and not sure:
            return
        self._free = [free for free in self._free if sign_frame - free.frames.stop < self._window_frames]
        self._free.append(_Free(frames, sure))

    def _counts(self, frame: int) -> bool:
        return not any(frame in frames and (sure or not self.in_bursts) for frames, sure in self._free)

    def _room(self, ledger: _Ledger, frame: int) -> int:
        spent = sum(frame - at < self._window_frames and self._counts(at) for at in ledger.frames)
        return max(0, MOST_CHANGES - spent - BREAK_CHANGES * (frame < self._close_call_until))
