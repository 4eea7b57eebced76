"""The relays and their air, shared out among crews. Each crew may have a process, as each shard has in a run.

Invariant: what a crew is told and what it answers do not depend on how many there are, or on when they work.
"""

import gc
import multiprocessing
import signal
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from lanterncast.air.air import Air
from lanterncast.air.air_messages import Played
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import Revisions
from lanterncast.net.processes import die_with_parent
from lanterncast.relay.config import RelayConfig
from lanterncast.relay.relay import Relay
from lanterncast.simulation.hatch import Hatch

Inboxes = list[tuple[int, bytes]]
Call = tuple[Callable[..., None], tuple[Any, ...]]


@dataclass
class Thoughts:
    """What came of waking some relays."""

    orders: list[tuple[int, bytes]] = field(default_factory=list)
    layers: dict[int, int] = field(default_factory=dict)
    """What each now hands its viewers."""
    served: list[tuple[int, ...]] = field(default_factory=list)
    misconfigured: list[int] = field(default_factory=list)


def think(relays: Mapping[int, Relay], inboxes: Iterable[tuple[int, bytes | memoryview]]) -> Thoughts:
    thoughts = Thoughts()
    for index, inbox in inboxes:
        relay = relays[index]
        thoughts.orders.append((index, relay.step(bytes(inbox))))
        thoughts.layers[index] = relay.pictures.layers
        if relay.misconfigured:
            thoughts.misconfigured.append(index)
        if served := relay.pictures.served:
            thoughts.served += [(frame, index, *change) for frame, *change in served]
            served.clear()
    return thoughts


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


class Crew:
    """Gateways think beside their cables, so it only hands their inboxes on."""

    def __init__(self, air: Air, gateways: Sequence[int], kind: type[Relay]) -> None:
        self.air, self._gateways, self._kind = air, set(gateways), kind
        self.relays: dict[int, Relay] = {}

    def tell(self, method: Callable[..., None], *arguments: Any) -> None:
        """Has a method of `Crew` called before the next frame."""
        method(self, *arguments)

    def on_air(self, method: Callable[..., None], *arguments: Any) -> None:
        method(self.air, *arguments)

    def grow(
        self, revisions: Revisions, births: Sequence[int], owned: list[int], gateways: Sequence[int]
    ) -> None:
        self.air.grow(revisions, births, owned)
        self._gateways = set(gateways)

    def start_relay(self, index: int, config: RelayConfig) -> None:
        self.relays[index] = self._kind(config)

    def on_relay(self, index: int, method: str, *arguments: Any) -> None:
        getattr(self.relays[index], method)(*arguments)

    def begin(self, task: Task) -> None:
        self._task = task._replace(batch=task.batch + self.air.compact(task.gateways_orders))
        self._inboxes = list(self.air.wakes())

    def gateways_inboxes(self) -> Inboxes:
        return [(index, bytes(inbox)) for index, inbox in self._inboxes if index in self._gateways]

    def outcome(self) -> Outcome:
        thoughts = think(self.relays, (each for each in self._inboxes if each[0] not in self._gateways))
        batch, thoughts.orders = self.air.compact(thoughts.orders), []
        self.air.step(self._task.batch, self._task.borders)
        return Outcome(self.air.played, batch, thoughts)

    def close(self) -> None:
        pass


class CrewProcess:
    """A `Crew` that goes on from `begin` to its outcome while the caller does something else."""

    def __init__(self, make: Callable[[], Crew], *, has_gateways: bool) -> None:
        self._line, theirs = Hatch.pair()
        self.has_gateways = has_gateways
        self._calls: list[Call] = []
        self._process = multiprocessing.get_context("fork").Process(
            target=_work, args=(make, theirs), daemon=True
        )
        self._process.start()
        theirs.close()

    def tell(self, method: Callable[..., None], *arguments: Any) -> None:
        self._calls.append((method, arguments))

    def begin(self, task: Task) -> None:
        calls, self._calls = self._calls, []
        try:
            self._line.send((calls, task, self.has_gateways))
        except OSError:
            self._answer()

    def gateways_inboxes(self) -> Inboxes:
        return list(self._answer()) if self.has_gateways else []

    def outcome(self) -> Outcome:
        return Outcome(*self._answer())

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._line.close()

    def _answer(self) -> Any:
        try:
            answer = self._line.recv()
        except (EOFError, OSError):
            raise UserError(
                "one of the simulation's processes was killed, perhaps for want of memory"
            ) from None
        if isinstance(answer, str):
            raise RuntimeError(f"one of the simulation's processes has failed:\n{answer}")
        return answer


def _work(make: Callable[[], Crew], line: Hatch) -> None:
    die_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    gc.freeze()  # Or the collector would copy every page that it shares with its parent.
    try:
        crew = make()
        while True:
            calls, task, has_gateways = line.recv()
            for method, arguments in calls:
                method(crew, *arguments)
            crew.begin(task)
            if has_gateways:
                line.send(crew.gateways_inboxes())
            line.send(crew.outcome())
    except Exception:
        with suppress(OSError):
            line.send(traceback.format_exc())
