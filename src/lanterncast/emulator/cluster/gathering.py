"""Waiting for a run's machines, before it launches a show or joins the one that is on.

Invariant: it launches no show while it can find one that is running.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from itertools import count

from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import CONNECT_S
from lanterncast.protocol.net.inquiries import running_show
from lanterncast.protocol.net.ledger import Ledger, follow_ledgers
from lanterncast.protocol.net.processes import first_of

LATECOMERS_S = 30
"""After which a run with no scenario starts without machines that it can do without."""
REJOIN_S = 30
"""For machines that run to find the air's, once that is back."""
REMIND_S = 10
"""How often the log says whom a run is waiting for."""

log = logging.getLogger(__name__)


class Gathering:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        job: Job,
        live: LiveRun,
        wait_wall: Callable[[Callable[[], bool], float], Awaitable[bool]],
        begin_again: Callable[[], None],
    ) -> None:
        """`begin_again` is called if a show turns out to be on, or to be over, against the job's belief."""
        self._cluster, self._mesh, self._job, self._live = cluster, mesh, job, live
        self._wait_wall, self._begin_again = wait_wall, begin_again
        self._latecomers: set[Role] = set()

    async def run(self) -> None:
        if self._job.term:
            await first_of(self._meet_the_show(), follow_ledgers(self._cluster, self._hear_ledger))
        else:
            await first_of(self._await_roles(), self._claim_the_air())

    async def _await_roles(self) -> None:
        attendance = self._live.attendance
        for waited_s in count(REMIND_S, REMIND_S):
            if await self._wait_wall(lambda: self._latecomers.issuperset(attendance.absent), REMIND_S):
                return
            absent = ", ".join(map(str, awaited := attendance.awaited))
            if self._job.open_ended and waited_s >= LATECOMERS_S and self.can_do_without(awaited):
                log.warning("starting without %s, which can join later", absent)
                self._latecomers = set(awaited)
            else:
                log.info("waiting for %s", absent)

    async def _claim_the_air(self) -> None:
        """That would end any show, and silence does not prove that there is none. So it asks again once it
        reaches the machines that it would launch. Returns only if there is one after all."""
        if self._job.looks_for_a_show(self._cluster):
            is_last_look = False
            while not is_last_look:
                is_last_look = self._latecomers.issuperset(self._live.attendance.awaited)
                if await running_show(self._cluster, self._mesh):
                    self._begin_again()
                    return
                await asyncio.sleep(0 if is_last_look else CONNECT_S)
        await self._live.hub.open()
        await asyncio.Event().wait()

    async def _meet_the_show(self) -> None:
        """Any node whose keeper has not come would be paused."""
        patient_until_s = time.monotonic() + REJOIN_S
        while True:
            show = await running_show(self._cluster, self._mesh)
            absent = {f"{kind.replace('relays', 'shard')} {n}" for kind, n in self._live.keepers.absent}
            await asyncio.sleep(CONNECT_S)  # Their shards dial as often.
            if not show:
                self._begin_again()
                return
            is_late = time.monotonic() > patient_until_s
            if absent.isdisjoint(show.voters) or (is_late and show.can_spare(absent)):
                return

    def _hear_ledger(self, ledger: Ledger) -> None:
        """Each controller is told the standing orders as it starts, since the whole store may be lost."""
        faults = self._live.faults
        if ledger.run_id == self._job.run_id and ledger.orders.serial > faults.stored_orders.serial:
            faults.stored_orders = ledger.orders

    def can_do_without(self, absent: Sequence[Role]) -> bool:
        """The broadcast needs a majority, a head-end and a gateway. Only the store knows the gateways."""
        cluster, kinds = self._cluster, [role.kind for role in absent]
        lost_groups = {role.number for role in absent if role.kind in ("shard", "relays")}
        return (
            kinds.count("head-end") < len(cluster.head_ends)
            and 2 * kinds.count("controller") < len(cluster.controllers)
            and len(lost_groups) < len(cluster.groups)
        )
