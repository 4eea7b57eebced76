"""The relays and their air, in groups. Each group may have a process, as each shard has in a run.

Invariant: what a group is told and what it answers do not depend on how many there are, or on when they work.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.air_messages import Played
from lanterncast.emulator.simulation.shared_pipe import SharedPipe
from lanterncast.emulator.simulation.thinking import Call, Relays, Thoughts
from lanterncast.emulator.simulation.workers import Worker
from lanterncast.model.mesh import Revisions
from lanterncast.nodes.relay.config import RelayConfig

Inboxes = list[tuple[int, bytes]]


class Task(NamedTuple):
    """A frame to play."""

    batch: bytes
    gateways_orders: list[tuple[int, bytes]]
    borders: dict[int, bytes]


class Outcome(NamedTuple):
    played: list[Played]
    batch: bytes
    """For the next frame."""
    thoughts: Thoughts


class RelayGroup:
    """Gateways think beside their cables, so it only hands their inboxes on."""

    def __init__(self, air: Air, gateways: Sequence[int], relays: Relays) -> None:
        self.air, self._gateways, self.relays = air, set(gateways), relays

    def tell(self, method: Callable[..., None], *arguments: Any) -> None:
        """Has a method of `RelayGroup` called before the next frame."""
        method(self, *arguments)

    def on_air(self, method: Callable[..., None], *arguments: Any) -> None:
        method(self.air, *arguments)

    def grow(
        self, revisions: Revisions, births: Sequence[int], owned: list[int], gateways: Sequence[int]
    ) -> None:
        self.air.grow(revisions, births, owned)
        self._gateways = set(gateways)

    def start_relay(self, index: int, config: RelayConfig) -> None:
        self.relays.start(index, config)

    def on_relay(self, index: int, method: str, *arguments: Any) -> None:
        self.relays.call(index, method, *arguments)

    def begin(self, task: Task) -> None:
        self._task = task._replace(batch=task.batch + self.air.compact(task.gateways_orders))
        self._inboxes = list(self.air.wakes())

    def gateways_inboxes(self) -> Inboxes:
        return [(index, bytes(inbox)) for index, inbox in self._inboxes if index in self._gateways]

    def outcome(self) -> Outcome:
        thoughts = self.relays.wake(each for each in self._inboxes if each[0] not in self._gateways)
        batch, thoughts.orders = self.air.compact(thoughts.orders), []
        self.air.step(self._task.batch, self._task.borders)
        return Outcome(self.air.played, batch, thoughts)

    def close(self) -> None:
        pass


class GroupProcess:
    """A `RelayGroup` that goes on from `begin` to its outcome while the caller does something else."""

    def __init__(self, make: Callable[[], RelayGroup], *, has_gateways: bool) -> None:
        self._worker = Worker(partial(_serve, make))
        self.has_gateways = has_gateways
        self._calls: list[Call] = []

    def tell(self, method: Callable[..., None], *arguments: Any) -> None:
        self._calls.append((method, arguments))

    def send_calls(self) -> None:
        """Without waiting for the next frame."""
        self.begin(None)

    def begin(self, task: Task | None) -> None:
        calls, self._calls = self._calls, []
        self._worker.send((calls, task, self.has_gateways))

    def gateways_inboxes(self) -> Inboxes:
        return list(self._worker.answer()) if self.has_gateways else []

    def outcome(self) -> Outcome:
        return Outcome(*self._worker.answer())

    def close(self) -> None:
        self._worker.close()


def _serve(make: Callable[[], RelayGroup], line: SharedPipe) -> None:
    group = make()
    while True:
        calls, task, has_gateways = line.recv()
        for method, arguments in calls:
            method(group, *arguments)
        if task is None:
            group.relays.wake([])  # Its helpers are told too.
            continue
        group.begin(task)
        if has_gateways:
            line.send(group.gateways_inboxes())
        line.send(group.outcome())
