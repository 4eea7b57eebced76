"""Cuts of the head-ends' cables that came from outside, for the record.

A cut excuses an outage, so only what the cluster cannot have done to itself counts as one: a connection
between two machines that ended, and stayed away, while the same two processes ran on.
At a start there is none to end, so one that is not made counts.
"""

from collections.abc import Callable
from functools import partial

from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.faults.nodes import Node
from lanterncast.model.world import Action, Cable, State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.cable import GATEWAY, HEAD_END
from lanterncast.protocol.net.config import Cluster
from lanterncast.system.hosts import is_loopback

REDIAL_S = 0.3
"""For a node to dial again, or for news of its death to arrive."""
FIRST_DIAL_S = 3
"""For a node that may only just have started."""


class CableWatch:
    def __init__(
        self, cluster: Cluster, faults: Faults, later: Callable[[float, Callable[[], None]], object]
    ) -> None:
        self._cluster, self._faults, self._later = cluster, faults, later
        self._peers: dict[int, frozenset[str]] = {}
        """By head-end. They may name gateways of which the store has yet to tell."""

    def hear(self, head_end_index: int, peers: frozenset[str]) -> None:
        """Whom a head-end is connected to now."""
        faults, before, self._peers[head_end_index] = self._faults, self._peers.get(head_end_index, ()), peers
        for cable, name in self._cables(head_end_index).items():
            if name in peers:
                if faults.severed.pop(cable, False):
                    faults.books.record_from_outside(Action("mend", cables=(cable,)), "it is connected again")
            elif name in before:
                self._judge_later(REDIAL_S, cable, "its connection was lost")

    def doubt_the_unconnected(self) -> None:
        """For a start that lacks video. A cable may have been cut before it."""
        for head_end_index in range(len(self._faults.world.head_ends)):
            for cable in self._cables(head_end_index):
                if not self._is_connected(cable):
                    self._judge_later(FIRST_DIAL_S, cable, "it does not connect")

    def is_networked(self, cable: Cable) -> bool:
        hosts = {node.keeper.host(self._cluster) for node in self._ends(cable)}
        return len(hosts) > 1 and not all(map(is_loopback, hosts))

    def _is_connected(self, cable: Cable) -> bool:
        head_end_index, _ = cable
        return self._cables(head_end_index)[cable] in self._peers.get(head_end_index, ())

    def _cables(self, head_end_index: int) -> dict[Cable, str]:
        """Each with the name of its far end."""
        world = self._faults.world
        gateways = sorted(
            self._faults.installer.recabling.plugged_in(world.mesh).intersection(world.gateways)
        )
        cables = {Cable(head_end_index, relay): f"{GATEWAY} {relay}" for relay in gateways}
        if head_end_index == 0 and len(world.head_ends) > 1:
            cables[Cable(0, None)] = f"{HEAD_END} 1"
        return cables

    def _judge_later(self, seconds: float, cable: Cable, why: str) -> None:
        self._later(seconds, partial(self._judge, cable, self._lives(cable), why))

    def _judge(self, cable: Cable, lives: list[int] | None, why: str) -> None:
        faults = self._faults
        news = (
            cable in self._cables(cable[0]) and not self._is_connected(cable) and cable not in faults.severed
        )
        if news and self.is_networked(cable) and lives and lives == self._lives(cable):
            faults.severed[cable] = cable not in faults.world.cut_cables
            if faults.severed[cable]:
                faults.books.record_from_outside(Action("cut", cables=(cable,)), why)

    def _lives(self, cable: Cable) -> list[int] | None:
        """None unless both ends are live."""
        ends = self._ends(cable)
        live = all(node.state_on_record(self._faults.world) is State.LIVE for node in ends)
        return [node.life for node in ends] if live else None

    def _ends(self, cable: Cable) -> list[Node]:
        kept, (head_end_index, gateway) = self._faults.books.kept, cable
        far = kept[Role("head-end", 1)][1] if gateway is None else self._faults.books.relays[gateway]
        return [kept[Role("head-end", head_end_index)][head_end_index], far]
