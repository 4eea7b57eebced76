"""Asking the deputies whether one of them keeps a show going."""

import asyncio
from contextlib import closing, suppress

from msgspec import Struct

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import HEAD_END, kind_of
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import dial_once
from lanterncast.protocol.net.hub_voting import BEAT_S, HubTerm, hub_addresses
from lanterncast.protocol.net.transport import receive

INQUIRER = "inquirer"
INQUIRY_S = 2
TAKEOVER_S = 30
"""For a deputy to go on with a show whose hub is lost. It takes about a second on an idle machine."""


class Show(Struct, frozen=True, array_like=True):
    """What a deputy keeps going."""

    hub_term: HubTerm
    agreement: str
    delay_s: float
    voters: frozenset[str]
    """Those that it hears."""
    hung: frozenset[str] = frozenset()
    """The nodes that have stopped answering the air, such as "relay 3" or "head-end 0"."""

    def can_spare(self, voters: set[str]) -> bool:
        """A hub that lacked most of its voters, or all its head-ends, would only be deposed."""
        head_ends = {voter for voter in self.voters if kind_of(voter) == HEAD_END}
        return 2 * len(voters & self.voters) <= len(self.voters) and not (head_ends and head_ends <= voters)


class Outlook(Struct, frozen=True, array_like=True):
    """A candidate's answer to an inquirer."""

    show: Show | None = None
    can_go_on: bool = False
    """Its voters have a show, whichever hub they follow or have yet to miss."""
    hears_air: bool = False
    """One of them has, and the others may be about to connect."""
    is_vacant: bool = False


async def running_show(cluster: Cluster, mesh: Mesh) -> Show | None:
    """One that this cluster could join. A show that is between two hubs still runs, so it is waited for."""
    (own, *deputies), loop = hub_addresses(cluster), asyncio.get_running_loop()
    began_s = loop.time()
    while True:
        outlooks = [
            *filter(None, await asyncio.gather(*(_ask(cluster, hub_index) for hub_index in deputies)))
        ]
        shows = [outlook.show for outlook in outlooks if outlook.show]
        waits_s = (TAKEOVER_S if each.can_go_on else INQUIRY_S * each.hears_air for each in outlooks)
        if shows or loop.time() >= began_s + max(waits_s, default=0):
            break
        if (hub := await _ask(cluster, own)) and not hub.is_vacant:
            break
        await asyncio.sleep(BEAT_S)
    ours = cluster.agreement(mesh), cluster.settings.delay_s
    fitting = (show for show in shows if (show.agreement, show.delay_s) == ours)
    return max(fitting, key=lambda show: show.hub_term.term, default=None)


async def show_after(cluster: Cluster, hub_term: HubTerm | None = None) -> Show | None:
    """That of the first deputy to say that it has gone on from there, or from anywhere."""
    asking = [asyncio.create_task(_ask(cluster, hub_index)) for hub_index in hub_addresses(cluster)[1:]]
    try:
        for answer in asyncio.as_completed(asking):
            show = outlook.show if (outlook := await answer) else None
            if show and (hub_term is None or show.hub_term.is_after(hub_term)):
                return show
        return None
    finally:
        for task in asking:
            task.cancel()


async def _ask(cluster: Cluster, hub_index: Address) -> Outlook | None:
    """None if nobody is there."""
    outlook: Outlook | None = None
    with suppress(OSError):
        async with asyncio.timeout(INQUIRY_S):
            connection = await dial_once(hub_index, cluster.secret, INQUIRER)
            outlook = Outlook()
            reader, writer = await asyncio.open_connection(sock=connection)
            with closing(writer):
                outlook = await receive(reader, Outlook)
    return outlook
