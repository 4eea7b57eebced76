"""Evening out the pictures of one relay, which it hands over several at a time.

Invariant: a picture is kept past a write only while it is early, by the measure of the latest of those before
it. So a write finds nothing to send only if a picture is later still by a whole write's time, and the worst
delay, which a player must allow for anyway, does not grow.
"""

from collections import deque

from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.video.stream.picture import PICTURES_PER_S

REMEMBER_S = 2.5
"""How long the latest picture sets the measure: more than two keyframes."""
LONGEST_KEPT_S = 0.5


class Pacer:
    def __init__(self) -> None:
        self._kept: deque[tuple[Picture, float]] = deque()
        """Each with the time of its coming."""
        self._lags: deque[tuple[float, float]] = deque()
        """When a picture came, and that less its own time. Each lag is above all later ones."""
        self._latest = -1
        """The last that was added."""

    def __bool__(self) -> bool:
        return bool(self._kept)

    def add(self, picture: Picture, now_s: float) -> None:
        self._kept.append((picture, now_s))
        if picture.number - self._latest > LONGEST_KEPT_S * PICTURES_PER_S:
            self._lags.clear()  # Those before an outage may have sat through it.
        self._latest = picture.number
        lag_s = now_s - picture.number / PICTURES_PER_S
        while self._lags and self._lags[-1][1] <= lag_s:
            self._lags.pop()
        self._lags.append((now_s, lag_s))
        while self._lags[0][0] < now_s - REMEMBER_S:
            self._lags.popleft()

    def take(self, now_s: float) -> list[Picture]:
        """All that are due, and at least one."""
        taken: list[Picture] = []
        while self._kept:
            picture, came_s = self._kept[0]
            is_early = picture.number > (now_s - self._lags[0][1]) * PICTURES_PER_S
            if taken and is_early and now_s - came_s < LONGEST_KEPT_S:
                break
            taken.append(self._kept.popleft()[0])
        return taken
