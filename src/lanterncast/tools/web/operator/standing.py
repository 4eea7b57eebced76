"""Who leads, which head-end is active and whom the store waits for, by those nodes' own notes."""

from lanterncast.model.world import State, World
from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited
from lanterncast.protocol.net.reporting import Active, Leading, Note, StoreWaits


class Standing:
    def __init__(self, world: World) -> None:
        self.last_leader: int | None = None
        self.last_active, self._is_active = 0, False
        """The head-end that last said that it is active, and whether it may still be."""
        self._world = world
        self._terms: dict[int, int] = {}
        self._awaited: dict[int, Awaited | None] = {}

    @property
    def leader(self) -> int | None:
        return max(filter(self._is_present, self._terms), key=self._terms.__getitem__, default=None)

    @property
    def active_head_end(self) -> int | None:
        working = self._is_active and self.last_active in self._world.working_head_ends()
        return self.last_active if working else None

    @property
    def store_waits(self) -> Awaited | None:
        """For whom, unless a majority finds the store working. `str` makes a clause of it."""
        everyone = range(len(self._world.controllers))
        present = list(filter(self._is_present, everyone))
        views = [awaited for c in present if (awaited := self._awaited.get(c))]
        if present and (not views or 2 * (len(present) - len(views)) > len(everyone)):
            return None
        nobody = Awaited(tuple(everyone), False, NO_MAJORITY)
        return min(views, key=lambda awaited: len(awaited.controllers), default=nobody)

    def _is_present(self, controller: int) -> bool:
        return self._world.controllers[controller] is State.LIVE and controller not in self._world.isolated

    def hear(self, node: tuple[str, int], note: Note) -> None:
        """`node` is a kind and a number. Any other kind of note is passed over."""
        kind, number = node
        match note:
            case Leading(controller, term) if node == (CONTROLLER, controller):
                self._terms.pop(controller, None)
                if term:
                    self._terms[controller], self.last_leader = term, controller
            case StoreWaits(controller, awaited) if node == (CONTROLLER, controller):
                self._awaited[controller] = awaited
            case Active(active) if kind == HEAD_END and (active or number == self.last_active):
                self.last_active, self._is_active = number, active

    def forget(self, node: tuple[str, int]) -> None:
        self._is_active &= node != (HEAD_END, self.last_active)
        if node[0] == CONTROLLER:
            self._terms.pop(node[1], None)
            self._awaited.pop(node[1], None)
