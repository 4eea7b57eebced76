"""The hub's waits for whoever is late.

They count short steps, so that time for which the hub itself was stopped counts against nobody.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable

STEP_S = 0.25
_LOG_EVERY_FRAMES = 100

log = logging.getLogger(__name__)


class Waits:
    def __init__(self) -> None:
        self._changed = asyncio.Event()
        self._waited_s: dict[str, float] = defaultdict(float)

    def look_again(self) -> None:
        self._changed.set()

    async def wait_for(self, who_is_late: Callable[[], str | None], seconds: float = math.inf) -> bool:
        """False if the time runs out first."""
        while who := who_is_late():
            if seconds <= 0:
                return False
            self._changed.clear()
            began_s = time.monotonic()
            try:
                async with asyncio.timeout(STEP_S):
                    await self._changed.wait()
            except TimeoutError:
                seconds -= STEP_S
            self._note(who, time.monotonic() - began_s)
        return True

    def _note(self, who: str, waited_s: float) -> None:
        self._waited_s[who] += waited_s

    def log_if_due(self, frame: int) -> None:
        if frame % _LOG_EVERY_FRAMES == 0 and self._waited_s:
            longest = sorted(self._waited_s.items(), key=lambda wait: -wait[1])[:4]
            waits = ", ".join(f"{s * 1000:.0f} ms for {who}" for who, s in longest)
            log.debug("frame %d: the air has waited %s", frame, waits)
            self._waited_s.clear()
