"""The best quality that one player's line is trusted with.

FFmpeg and mpv never leave the best rendition, and VLC seldom does. So a player that falls further and further
behind is given a lower quality's segments in place of those that it asks for. Nothing here reads a clock.
"""

import math

from lanterncast.nodes.relay.viewers.audience import LONGEST_WAIT_S, TRY_HIGHER_AFTER_S

RISING = ("low", "medium", "live")
SLIP_SEGMENTS = 3
"""A player that keeps up varies by less, with when it reads the playlist."""


class Ceiling:
    def __init__(self) -> None:
        self._step, self._least_behind = len(RISING) - 1, math.inf
        self._stepped_s, self._wait_s, self._is_trying = 0.0, TRY_HIGHER_AFTER_S, False

    def quality_for(self, asked: str, behind: int, now_s: float) -> str:
        """The player asks for a segment that is so many before the newest."""
        self._least_behind = min(self._least_behind, behind)
        if asked not in RISING:
            return asked
        step = min(self._step, RISING.index(asked))
        if step and behind >= self._least_behind + SLIP_SEGMENTS:
            has_failed = self._is_trying and now_s < self._stepped_s + self._wait_s
            self._wait_s = min(4 * self._wait_s, LONGEST_WAIT_S) if has_failed else self._wait_s
            self._move(step - 1, behind, now_s)
        elif step < RISING.index(asked) and now_s >= self._stepped_s + self._wait_s:
            self._move(step + 1, behind, now_s)
        return RISING[min(self._step, RISING.index(asked))]

    def _move(self, step: int, behind: int, now_s: float) -> None:
        self._is_trying, self._step = step > self._step, step
        self._least_behind, self._stepped_s = behind, now_s
