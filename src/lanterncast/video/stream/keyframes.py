"""Which pictures are keyframes: one on every whole second of air time, and others on request.

An urgent request is met on its very tick, and the keyframes that would fall near it give way. Only another
urgent one can delay it. All others keep `SPACING_TICKS` apart, so that two bursts do not queue up together.
"""

import copy
from typing import NamedTuple

from lanterncast.video.stream.picture import GAP_S, PICTURES_PER_S

SPACING_TICKS = 7


class KeyframeRequest(NamedTuple):
    tick: int
    """The earliest that will do."""
    urgent: bool


class KeyframeSchedule:
    def __init__(self) -> None:
        self.until = PICTURES_PER_S
        """Ticks from the last picture asked about to the next regular keyframe. A keyframe that someone is
        waiting for is given fewer, which makes it small and quick."""
        self._requests: list[KeyframeRequest] = []
        self._tick = self._keyframe_tick = self._urgent_tick = self._regular_tick = -PICTURES_PER_S

    def request(self, request: KeyframeRequest) -> None:
        self._requests.append(request)

    def foresee(self, ticks: int) -> dict[int, int]:
        """The keyframes among so many next ticks, each with its `until`, unless more are asked for."""
        future = copy.copy(self)
        coming = range(self._tick + 1, self._tick + 1 + ticks)
        return {tick: future.until for tick in coming if future.is_keyframe(tick)}

    def is_keyframe(self, tick: int) -> bool:
        """Call once for each picture, in order."""
        resumed, self._tick = tick - self._tick > GAP_S * PICTURES_PER_S, tick
        self.until = PICTURES_PER_S - tick % PICTURES_PER_S
        asked = any(request.tick <= tick for request in self._requests)
        urgent_ticks = [request.tick for request in self._requests if request.urgent]
        urgent_in = min(urgent_ticks, default=tick + SPACING_TICKS) - tick
        if urgent_in <= 0 and tick - self._urgent_tick >= SPACING_TICKS:
            self._urgent_tick = tick
        elif not resumed:
            room = min(urgent_in, tick - self._keyframe_tick, self._regular_tick - tick) >= SPACING_TICKS
            if not ((asked and room) or (tick >= self._regular_tick and urgent_in >= SPACING_TICKS)):
                return False
        self._regular_tick = tick + self.until + PICTURES_PER_S * (self.until < SPACING_TICKS)
        if asked or resumed:
            self.until = min(self.until, PICTURES_PER_S // 2)
        self._keyframe_tick = tick
        self._requests = [request for request in self._requests if request.tick > tick]
        return True
