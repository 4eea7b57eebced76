"""How much longer to wait for a store that works, but slowly, as on busy disks or cores.

A controller whose swap fails retakes the lead by another. If each outlasted its deadline, none would lead.

Invariant: the wait grows only once the store has moved on past a swap that was given up.
"""

from lanterncast.nodes.controller.effects import StoreFailed, StoreRead, StoreSwapped, SwapStore

MOST_FACTOR = 64


class Patience:
    def __init__(self) -> None:
        self.factor = 1.0
        self._given_up: SwapStore | None = None

    def give_up(self, swap: SwapStore) -> None:
        self._given_up = swap

    def hear(self, answer: StoreRead | StoreSwapped | StoreFailed, share: float) -> None:
        """It took that share of the time allowed."""
        if isinstance(answer, StoreSwapped):
            self.factor, self._given_up = max(1, self.factor * min(1, 2 * share)), None
        elif isinstance(answer, StoreRead) and self._given_up and answer.revision > self._given_up.revision:
            self.factor, self._given_up = min(2 * self.factor, MOST_FACTOR), None
