"""How long a search may go on, in seconds or in steps, and on how many threads."""

import os
import time
from collections.abc import Callable, Iterator

MOST_THREADS = 4
"""A quarter of a step holds the interpreter lock, so more would only wait for each other."""
THREADED_RELAYS = 30


class Budget:
    """Whichever limit comes first ends the search.

    Without seconds, nothing depends on the clock or the number of cores, so a seed always gives one plan.
    """

    def __init__(
        self,
        relays: int,
        seconds: float | None,
        steps: int | None,
        on_step: Callable[[float], None],
        patient: bool,
    ) -> None:
        """However many seconds it has, a search of a small mesh ends sooner: much sooner unless `patient`."""
        self.seconds, self.on_step, self.threads = seconds, on_step, 1
        if steps is None and seconds is None:
            steps = min(2 * relays + 20, 400, 40 + 250_000 // relays)
        elif steps is None:
            steps = relays * max(5, relays // 10) * (10 if patient else 1)
            if relays >= THREADED_RELAYS:
                self.threads = min(MOST_THREADS, len(os.sched_getaffinity(0)))
        self.steps = steps
        self.started, self.taken = time.monotonic(), 0

    @staticmethod
    def of(steps: int) -> "Budget":
        return Budget(1, None, steps, lambda _: None, patient=False)

    @property
    def spent(self) -> float:
        """From 0 to 1."""
        if self.steps <= 0 or self.seconds == 0:
            return 1
        by_clock = (time.monotonic() - self.started) / self.seconds if self.seconds else 0
        return min(1, max(by_clock, self.taken / self.steps))

    def after(self, share: float) -> float:
        """What will have been spent after this share of what is left."""
        return 1 - (1 - self.spent) * (1 - share)

    def until(self, end: float, start: float | None = None) -> Iterator[float]:
        """Takes steps until `end` is spent, yielding how far each is along the way from `start` (now)."""
        start = self.spent if start is None else start
        while (spent := self.spent) < end:
            self.taken += 1
            self.on_step(spent)
            yield (spent - start) / (end - start)

    def cancel(self) -> None:
        self.steps = 0
