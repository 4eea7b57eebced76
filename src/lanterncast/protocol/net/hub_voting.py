"""Which hub a shard, a head-end or a controller follows. They are the voters, and `air.election` counts them.

The air's machine has candidate 0, and the first machines with shards each have a deputy in another. A voter
that has not heard its hub for `LOST_BEATS` wishes for the first deputy that it hears. On starved machines
whichever deputy rules looks lost. So that wait doubles each time the air returns to one, until one keeps up.

Invariant: a voter has a line to one hub at a time, and within a run its term never falls.
"""

import asyncio
from collections.abc import Callable
from enum import IntEnum
from typing import Any

from msgspec import Struct

from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel

MAX_HUBS = 5
VOTER = "voter"
BEAT_S, LOST_BEATS = 0.1, 6
"""Longer than a hub takes to be replaced on its own machine, which keeps the record going."""
_MOST_DOUBLINGS, _STEADY_BEATS = 4, 5 * LOST_BEATS


class HubTerm(Struct, frozen=True, array_like=True):
    run_id: str
    term: int = 0
    """0 until the air has begun, since there is nothing to take over."""

    @property
    def hub_index(self) -> int:
        return self.term % MAX_HUBS

    def succeeded_by(self, hub_index: int, rounds: int = 1) -> "HubTerm":
        return HubTerm(self.run_id, (self.term // MAX_HUBS + rounds) * MAX_HUBS + hub_index)

    def is_after(self, other: "HubTerm") -> bool:
        return self.run_id == other.run_id and self.term > other.term


class Reach(IntEnum):
    """How much of the show some voters make up."""

    NO_HEAD_END = 0
    HEAD_END = 1
    MOST = 2
    """Most shards and head-ends, with a head-end among them."""


class Claim(Struct, frozen=True, array_like=True):
    """From every candidate, at every beat."""

    hub_term: HubTerm | None
    serves: Reach


class Vote(Struct, frozen=True, array_like=True):
    """To every candidate, at every beat."""

    follows: HubTerm
    wish: int | None = None
    holds_air: bool = False
    """It is a shard from which a new hub could go on."""
    frame: int = 0
    """The furthest that a head-end or a controller has lived through. A shard says so as it joins."""
    physics: bytes = b""
    """From its last tick."""
    epoch: int = 0
    """The newest in a shard's air."""
    hub_serves: Reach = Reach.NO_HEAD_END
    """By its hub's word, until that is lost."""


def hub_addresses(cluster: Cluster) -> list[Address]:
    hosts = dict.fromkeys([cluster.hub.host, *(group.shard.host for group in cluster.groups)])
    return [Address(host, cluster.hub.port) for host in hosts][:MAX_HUBS]


class HubVoter:
    def __init__(
        self, cluster: Cluster, name: str, host: str = "", holds_air: Callable[[], bool] = lambda: False
    ) -> None:
        self.hub_term, self._holds_air = HubTerm(cluster.run_id), holds_air
        self._secret, self._name, self._host, self._hubs = cluster.secret, name, host, hub_addresses(cluster)
        self._lines: dict[int, Channel[Claim]] = {}
        self.frame = self._beats = self._ruled_at = 0
        self.physics, self._hub_serves = b"", Reach.NO_HEAD_END
        self.running_epoch: Callable[[], int] = lambda: 0
        self._unsteady: list[int] = []
        """The candidates that have taken the air since a hub was last on time for `_STEADY_BEATS`."""
        self._late_at = 0
        self._heard_at: dict[int, int] = {}
        self._hub: Channel[Any] | None = None
        self._moved = asyncio.Event()

    async def run(self) -> None:
        """Never returns."""
        if len(self._hubs) == 1:
            await asyncio.Event().wait()
        await first_of(self._beat(), *map(self._keep_line, range(len(self._hubs))))

    async def open(self, channel: Channel[Any], name: str) -> None:
        """To the hub that it follows. The channel is closed when it turns to another."""

        async def reach() -> None:
            address = self._hubs[self.hub_term.hub_index]
            found.append(await dial(address, self._secret, name, near=address.host == self._host))

        found: list[Any] = []
        while not found:
            self._moved.clear()
            await first_of(reach(), self._moved.wait())
        await channel.open(found[0])
        self._hub = channel
        if self._moved.is_set():
            channel.close()

    def hear(self, hub_index: int, claim: HubTerm | None, serves: Reach = Reach.NO_HEAD_END) -> None:
        """Only the air's own command begins another run."""
        self._heard_at[hub_index] = self._beats
        if claim is None:
            return
        is_new_run = claim.run_id != self.hub_term.run_id and not (hub_index and self.hub_term.run_id)
        if is_new_run or claim.is_after(self.hub_term):
            has_moved, self.hub_term = claim.hub_index != self.hub_term.hub_index, claim
            self._tell(self._vote_for(None))  # So that the last hub stops at once.
            if has_moved:
                self._unsteady, self._late_at = [*self._unsteady, hub_index] if hub_index else [], self._beats
                self._moved.set()
                if self._hub:
                    self._hub.close()
        if claim == self.hub_term:
            self._ruled_at, self._hub_serves = self._beats, serves

    def vote(self) -> Vote:
        """Call at every beat. So time for which this process was held up counts against nobody."""
        self._beats += 1
        heard = (
            hub_index
            for hub_index, at in self._heard_at.items()
            if hub_index and self._beats - at < LOST_BEATS
        )
        if (silent_beats := self._beats - self._ruled_at) > LOST_BEATS:
            self._late_at = self._beats
        elif self._beats - self._late_at > _STEADY_BEATS:
            self._unsteady.clear()
        returns = len(self._unsteady) - len(set(self._unsteady))
        is_lost = silent_beats > LOST_BEATS << min(returns, _MOST_DOUBLINGS)
        if is_lost:
            self._hub_serves = Reach.NO_HEAD_END
        return self._vote_for(min(heard, default=None) if is_lost and self.hub_term.term else None)

    def _vote_for(self, wish: int | None) -> Vote:
        epoch = self.running_epoch()
        return Vote(self.hub_term, wish, self._holds_air(), self.frame, self.physics, epoch, self._hub_serves)

    async def _beat(self) -> None:
        while True:
            self._tell(self.vote())
            await asyncio.sleep(BEAT_S)

    def _tell(self, vote: Vote) -> None:
        for line in self._lines.values():
            line.send(vote)

    async def _keep_line(self, hub_index: int) -> None:
        address, name = self._hubs[hub_index], f"{VOTER} {self._name}"
        while True:
            line = self._lines[hub_index] = FecChannel[Claim](
                Claim, lambda c: self.hear(hub_index, c.hub_term, c.serves)
            )
            await line.open(await dial(address, self._secret, name, near=address.host == self._host))
            await line.until_closed()
            await asyncio.sleep(REDIAL_S)
