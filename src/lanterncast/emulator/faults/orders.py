"""The conductor's orders to the keepers, kept until each is known to have been obeyed.

Invariant: a keeper is given every order, in turn. None is sent between the loss of its line and its next
roster, which says where to go on from.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from itertools import count

from msgspec.structs import replace

from lanterncast.emulator.machines.keeper_messages import Order, Roster, ToKeeper
from lanterncast.model.scenario import Disk
from lanterncast.model.world import State
from lanterncast.nodes.hosting.roles import Role


class Orders:
    def __init__(self, to_keeper: Callable[[Role, ToKeeper], None], away: Container[Role]) -> None:
        self._to_keeper, self._away = to_keeper, away
        self._unconfirmed: dict[Role, list[Order]] = defaultdict(list)
        self._numbers = count(1)

    def give(self, role: Role, message: ToKeeper) -> None:
        if isinstance(message, Order):
            self._unconfirmed[role].append(message := replace(message, number=next(self._numbers)))
        if role not in self._away:
            self._to_keeper(role, message)

    def confirm(self, role: Role, number: int) -> list[Order]:
        """Returns those that had not been confirmed before."""
        before = self._unconfirmed[role]
        self._unconfirmed[role] = [order for order in before if order.number > number]
        return [order for order in before if order.number <= number]

    def give_again(self, role: Role, roster: Roster, first: Iterable[ToKeeper]) -> list[Order]:
        """Those that the keeper has missed, after what it must know `first` to obey them."""
        self.confirm(role, roster.obeyed)
        for message in (*first, *self._unconfirmed[role]):
            self._to_keeper(role, message)
        return list(self._unconfirmed[role])

    def disks_awaited(self, role: Role) -> dict[int, Disk]:
        """By life, each old or empty one that the keeper has yet to confirm."""
        return {order.life: order.disk for order in self._unconfirmed[role] if order.disk != "kept"}

    def withdraw(self, role: Role) -> list[Order]:
        return self._unconfirmed.pop(role, [])


def processes_after(roster: Roster, orders: Iterable[Order]) -> dict[int, tuple[int, State]]:
    """What the roster would say once they have been obeyed."""
    processes = dict(roster.processes)
    for order in orders:
        for node in order.nodes:
            if order.do == "restart":
                processes[node] = order.life, State.LIVE
            elif order.do == "kill":
                processes.pop(node, None)
            elif node in processes:
                processes[node] = processes[node][0], State.PAUSED if order.do == "pause" else State.LIVE
    return processes
