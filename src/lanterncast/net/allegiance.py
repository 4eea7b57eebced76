"""Which hub a shard, a head-end or a controller follows. They are the voters, and `air.seat` counts them.

The air's machine has seat 0, and the first machines with shards each have a deputy in another. A voter that
has not heard its hub for `LOST_BEATS` wishes for the first deputy that it hears.

Invariant: a voter has a line to one hub at a time, and within a run its term never falls.
"""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any

from msgspec import Struct

from lanterncast.model.mesh import Mesh
from lanterncast.net.braid import Braid
from lanterncast.net.config import Address, Cluster
from lanterncast.net.connections import REDIAL_S, dial, dial_once
from lanterncast.net.processes import first_of
from lanterncast.net.transport import Channel, receive

SEATS = 5
VOTER, INQUIRER = "voter", "inquirer"
INQUIRY_S = 2
TAKEOVER_S = 30
"""For a deputy to go on with a show whose hub is lost. It takes about a second on an idle machine."""
BEAT_S, LOST_BEATS = 0.1, 6
"""Longer than a hub takes to be replaced on its own machine, which keeps the record going."""


class Reign(Struct, frozen=True, array_like=True):
    run_id: str
    term: int = 0
    """0 until the air has begun, since there is nothing to take over."""

    @property
    def seat(self) -> int:
        return self.term % SEATS

    def succeeded_by(self, seat: int, rounds: int = 1) -> "Reign":
        return Reign(self.run_id, (self.term // SEATS + rounds) * SEATS + seat)

    def is_after(self, other: "Reign") -> bool:
        return self.run_id == other.run_id and self.term > other.term


class Vote(Struct, frozen=True, array_like=True):
    """To every seat, at every beat. Each sends the `Reign` that it claims, or None."""

    follows: Reign
    wish: int | None = None
    holds_air: bool = False
    """It is a shard from which a new hub could go on."""


class Show(Struct, frozen=True, array_like=True):
    """What a deputy keeps going."""

    reign: Reign
    agreement: str
    delay_s: float
    voters: frozenset[str]
    """Those that it hears."""


class Outlook(Struct, frozen=True, array_like=True):
    """A deputy's answer to an inquirer."""

    show: Show | None = None
    can_go_on: bool = False
    """Its voters have a show, whichever hub they follow or have yet to miss."""


async def running_show(cluster: Cluster, mesh: Mesh) -> Show | None:
    """One that this cluster could join. A show that is between two hubs still runs, so it is waited for."""
    own, *deputies = hub_seats(cluster)

    async def ask(address: Address) -> Outlook | None:
        """None if nobody is there."""
        outlook: Outlook | None = None
        with suppress(OSError):
            async with asyncio.timeout(INQUIRY_S):
                connection = await dial_once(address, cluster.secret, INQUIRER)
                outlook = Outlook()
                reader, writer = await asyncio.open_connection(sock=connection)
                with closing(writer):
                    outlook = await receive(reader, Outlook)
        return outlook

    give_up_s = asyncio.get_running_loop().time() + TAKEOVER_S
    while True:
        outlooks = [*filter(None, await asyncio.gather(*map(ask, deputies)))]
        shows = [outlook.show for outlook in outlooks if outlook.show]
        is_due = not shows and any(outlook.can_go_on for outlook in outlooks) and not await ask(own)
        if not is_due or asyncio.get_running_loop().time() > give_up_s:
            break
        await asyncio.sleep(BEAT_S)
    ours = cluster.agreement(mesh), cluster.settings.delay_s
    fitting = (show for show in shows if (show.agreement, show.delay_s) == ours)
    return max(fitting, key=lambda show: show.reign.term, default=None)


def hub_seats(cluster: Cluster) -> list[Address]:
    hosts = dict.fromkeys([cluster.hub.host, *(group.shard.host for group in cluster.groups)])
    return [Address(host, cluster.hub.port) for host in hosts][:SEATS]


class Allegiance:
    def __init__(
        self, cluster: Cluster, name: str, host: str = "", holds_air: Callable[[], bool] = lambda: False
    ) -> None:
        self.reign, self._holds_air = Reign(cluster.run_id), holds_air
        self._secret, self._name, self._host, self._seats = cluster.secret, name, host, hub_seats(cluster)
        self._lines: dict[int, Channel[Reign | None]] = {}
        self._beats = self._ruled_at = 0
        self._heard_at: dict[int, int] = {}
        self._hub: Channel[Any] | None = None
        self._moved = asyncio.Event()

    async def run(self) -> None:
        """Never returns."""
        if len(self._seats) == 1:
            await asyncio.Event().wait()
        await first_of(self._beat(), *map(self._keep_line, range(len(self._seats))))

    async def open(self, channel: Channel[Any], name: str) -> None:
        """To the hub that it follows. The channel is closed when it turns to another."""

        async def reach() -> None:
            address = self._seats[self.reign.seat]
            found.append(await dial(address, self._secret, name, near=address.host == self._host))

        found: list[Any] = []
        while not found:
            self._moved.clear()
            await first_of(reach(), self._moved.wait())
        await channel.open(found[0])
        self._hub = channel
        if self._moved.is_set():
            channel.close()

    def hear(self, seat: int, claim: Reign | None) -> None:
        """Only the air's own command begins another run."""
        self._heard_at[seat] = self._beats
        if claim is None:
            return
        is_new_run = claim.run_id != self.reign.run_id and not (seat and self.reign.run_id)
        if is_new_run or claim.is_after(self.reign):
            if claim.seat != self.reign.seat:
                self._moved.set()
                if self._hub:
                    self._hub.close()
            self.reign = claim
        if claim == self.reign:
            self._ruled_at = self._beats

    def vote(self) -> Vote:
        """Call at every beat. So time for which this process was held up counts against nobody."""
        self._beats += 1
        heard = (seat for seat, at in self._heard_at.items() if seat and self._beats - at < LOST_BEATS)
        is_lost = self.reign.term and self._beats - self._ruled_at > LOST_BEATS
        return Vote(self.reign, min(heard, default=None) if is_lost else None, self._holds_air())

    async def _beat(self) -> None:
        while vote := self.vote():
            for line in self._lines.values():
                line.send(vote)
            await asyncio.sleep(BEAT_S)

    async def _keep_line(self, seat: int) -> None:
        address, name = self._seats[seat], f"{VOTER} {self._name}"
        while True:
            line = self._lines[seat] = Braid[Reign | None](Reign | None, partial(self.hear, seat))
            await line.open(await dial(address, self._secret, name, near=address.host == self._host))
            await line.until_closed()
            await asyncio.sleep(REDIAL_S)
