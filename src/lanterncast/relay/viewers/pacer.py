"""Evening out the pictures of one relay, which reach it in bursts with a lull at each keyframe.

Invariant: a picture is kept past a write only while it is early, by the measure of the latest of those before
it. So a write finds nothing to send only if a picture is later still by a whole write's time, and the worst
delay, which a player must allow for anyway, does not grow.
"""

from collections import deque

from lanterncast.relay.viewers.line import Picture
from lanterncast.stream.picture import PICTURES_PER_S

REMEMBER_S = 2.5
"""How long the latest picture sets the measure: more than two keyframes."""
LONGEST_KEPT_S = 0.5


class Pacer:
    def __init__(self) -> None:
        self._kept: dict[int, tuple[Picture, float]] = {}
        """By number, with the time of its coming. A picture takes the place of its early copies."""
        self._lags: deque[tuple[float, float]] = deque()
        """When a picture came, and that less its own time. Each lag is above all later ones."""
        self._newest = -1
        """Of those that have been taken, even as early copies."""
        self._latest = -1
        """The last that was added."""

    def __bool__(self) -> bool:
        return bool(self._kept)

    def add(self, picture: Picture, now_s: float) -> None:
        self._kept[picture.number] = picture, now_s
        if picture.number - self._latest > LONGEST_KEPT_S * PICTURES_PER_S:
            self._lags.clear()  # Those before an outage may have sat through it.
        self._latest = picture.number
        if not picture.early:
            lag_s = now_s - picture.number / PICTURES_PER_S
            while self._lags and self._lags[-1][1] <= lag_s:
                self._lags.pop()
            self._lags.append((now_s, lag_s))
            while self._lags[0][0] < now_s - REMEMBER_S:
                self._lags.popleft()

    def take(self, now_s: float) -> list[Picture]:
        """All that are due, and at least one that no viewer has had."""
        due = (now_s - self._lags[0][1]) * PICTURES_PER_S if self._lags else float("inf")
        taken: list[Picture] = []
        for number, (picture, came_s) in sorted(self._kept.items()):
            has_news = taken and taken[-1].number > self._newest
            if has_news and number > due and now_s - came_s < LONGEST_KEPT_S:
                break
            taken.append(picture)
            del self._kept[number]
        self._newest = max([self._newest, *(picture.number for picture in taken)])
        return taken
