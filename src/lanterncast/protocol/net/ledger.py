"""What each deputy keeps of a show, so that the show needs nothing that only the air's command knows."""

import asyncio
from collections.abc import Callable

from msgspec import Struct

from lanterncast.model.standing_orders import StandingOrders
from lanterncast.protocol.net.config import Address, Cluster, GroupPlace
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.hub_voting import hub_addresses
from lanterncast.protocol.net.inquiries import Show
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel

LEDGER = "ledger"
"""What its readers dial a deputy as."""


class Works(Struct, frozen=True, array_like=True):
    """What should be running under a deputy."""

    show: Show
    head_ends: tuple[Address, ...]
    groups: tuple[GroupPlace, ...]
    founders: tuple[bytes, ...]
    issued: dict[int, bytes]
    """The site configurations of the founders, and of the added roofs that may start."""
    viewer_ports: dict[int, dict[int, int]]
    """Of the added roofs, by group and relay."""
    off: frozenset[int]
    """The removed roofs that no plan needs any more."""
    is_current: bool
    """The deputy has read the commit that is on the air. If not, others may know of later orders."""
    has_aired: bool
    """A plan for its orders has been on the air."""


class Ledger(Struct, frozen=True, array_like=True):
    hub_index: int
    run_id: str
    orders: StandingOrders
    """The newest that it has read in the store."""
    works: Works | None = None
    """Only while it runs the air."""


async def follow_ledgers(cluster: Cluster, hear: Callable[[Ledger], None]) -> None:
    """Every deputy's, at first and at each change. Never returns."""

    async def follow(hub_index: Address) -> None:
        while True:
            await (line := Channel[Ledger](Ledger, hear)).open(await dial(hub_index, cluster.secret, LEDGER))
            await line.until_closed()
            await asyncio.sleep(REDIAL_S)

    await first_of(asyncio.Event().wait(), *map(follow, hub_addresses(cluster)[1:]))
