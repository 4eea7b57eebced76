"""Waking a group's relays, in the group's own process or shared out over several others.

Invariant: the thoughts do not depend on where each relay lives, but for their order.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pickle import PickleBuffer
from typing import Any

from lanterncast.emulator.simulation.shared_pipe import SharedPipe
from lanterncast.emulator.simulation.workers import Worker
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.relay import Relay

Inbox = tuple[int, bytes | memoryview]
Call = tuple[Callable[..., None], tuple[Any, ...]]


@dataclass
class Thoughts:
    """What came of waking some relays."""

    orders: list[tuple[int, bytes]] = field(default_factory=list)
    layers: dict[int, int] = field(default_factory=dict)
    """What each now hands its viewers."""
    served: list[tuple[int, ...]] = field(default_factory=list)
    misconfigured: list[int] = field(default_factory=list)

    def add(self, other: "Thoughts") -> None:
        self.orders += other.orders
        self.layers |= other.layers
        self.served += other.served
        self.misconfigured += other.misconfigured


def think(relays: Mapping[int, Relay], inboxes: Iterable[Inbox]) -> Thoughts:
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


class Relays:
    """Relays that live in this process, and in the `helpers` if there are any."""

    def __init__(self, kind: type[Relay], helpers: Sequence[Worker] = ()) -> None:
        """Each helper comes from `start_helper`, and is used by no other `Relays`."""
        self.here: dict[int, Relay] = {}
        self._kind, self._helpers = kind, helpers
        self._calls: list[list[Call]] = [[] for _ in helpers]

    def start(self, index: int, config: RelayConfig) -> None:
        if not self._passed_on(index, Relays.start, config):
            self.here[index] = self._kind(config)

    def call(self, index: int, method: str, *arguments: Any) -> None:
        if not self._passed_on(index, Relays.call, method, *arguments):
            getattr(self.here[index], method)(*arguments)

    def wake(self, inboxes: Iterable[Inbox]) -> Thoughts:
        if not self._helpers:
            return think(self.here, inboxes)
        shares: list[list[Inbox]] = [[] for _ in range(len(self._helpers) + 1)]
        for inbox in inboxes:
            shares[inbox[0] % len(shares)].append(inbox)
        for helper, calls, share in zip(self._helpers, self._calls, shares, strict=False):
            helper.send((calls, [(index, PickleBuffer(inbox)) for index, inbox in share]))
            calls.clear()
        thoughts = think(self.here, shares[-1])
        for helper in self._helpers:
            thoughts.add(helper.answer())
        return thoughts

    def _passed_on(self, index: int, method: Callable[..., None], *arguments: Any) -> bool:
        """A helper is told with its next inboxes."""
        if is_elsewhere := (home := index % (len(self._helpers) + 1)) < len(self._helpers):
            self._calls[home].append((method, (index, *arguments)))
        return is_elsewhere


def start_helper(kind: type[Relay]) -> Worker:
    """A process that holds a share of some group's relays."""
    return Worker(partial(_serve, kind))


def _serve(kind: type[Relay], line: SharedPipe) -> None:
    relays = Relays(kind)
    while True:
        calls, inboxes = line.recv()
        for method, arguments in calls:
            method(relays, *arguments)
        line.send(relays.wake(inboxes))
