"""The operator's page as a sender of orders, where there is no emulator.

Invariant: it holds no order of its own. Each is made anew from the newest commit that it has read, until a
commit has the leader's receipt for it. So any number of pages may run, and any may end at any time.
"""

import asyncio
import secrets
import time

from lanterncast.model.errors import UserError
from lanterncast.model.intent import intent_of
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import NOT_STORED_YET, STORED_S, Request, StandingOrders
from lanterncast.model.world import Action, World
from lanterncast.protocol.messages.cable import Choice
from lanterncast.protocol.messages.signing import signed, signing_key
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.request_line import RequestLine

VERBS = ("drain", "undrain", "guarantee")


class Ordering:
    def __init__(self, cluster: Cluster, mesh: Mesh) -> None:
        self.to_controllers, self.to_head_ends = RequestLine(), RequestLine()
        self._cluster, self._key = cluster, signing_key(cluster.plan_key, mesh)
        self._sender, self._number = secrets.randbits(62), 0
        self._stored: StandingOrders | None = None
        self._plan: Plan | None = None
        self._changed, self._in_turn = asyncio.Event(), asyncio.Lock()
        self._waiting: set[asyncio.Task[Action]] = set()

    async def run(self) -> None:
        """Until cancelled, which ends the orders that still wait."""
        cluster = self._cluster
        try:
            await first_of(
                self.to_controllers.run(cluster, (place.cable for place in cluster.controllers)),
                self.to_head_ends.run(cluster, cluster.head_ends),
            )
        finally:
            for task in self._waiting:
                task.cancel()

    def hear_commit(self, orders: StandingOrders, plan: Plan) -> None:
        """Call once the world shows these orders."""
        self._stored, self._plan = orders, plan
        self._changed.set()

    def choose_source(self, source: int | None) -> None:
        """It goes straight to the head-ends, so that a failing source can be left with no majority."""
        self.to_head_ends.send(signed(Choice(source, time.time_ns()), self._key))

    async def give(self, event: Event, world: World) -> Action:
        """Returns once it is stored. It goes on waiting after an answer that says so."""
        if event.do == "apply":
            raise UserError("without the emulator, a change of the mesh takes `setup` and a restart")
        if event.do not in VERBS:
            raise UserError(f"only the emulator can carry out `{event.do}`")
        self._waiting.add(storing := asyncio.create_task(self._store(event, world)))
        storing.add_done_callback(self._waiting.discard)
        await asyncio.wait([storing], timeout=STORED_S)
        if not storing.done():
            raise UserError(NOT_STORED_YET)
        if refusal := (action := storing.result()).refusal:
            raise UserError(refusal[1])
        return action

    async def _store(self, event: Event, world: World) -> Action:
        async with self._in_turn:
            stored = await self._other_than(None)
            while not (action := resolve(world, event, self._plan)).refusal:
                (after := world.copy()).apply(action)
                self._number += 1
                wanted, may_darken = intent_of(after, stored), event.may_strand if action.drains else None
                request = Request(self._sender, self._number, stored.serial, wanted, may_darken)
                self.to_controllers.send(signed(request, self._key))
                stored = await self._other_than(stored.serial)
                if receipt := stored.receipt_for(request):
                    return Action("apply", refusal=(event, receipt.refusal)) if receipt.refusal else action
            return action

    async def _other_than(self, serial: int | None) -> StandingOrders:
        while self._stored is None or self._stored.serial == serial:
            self._changed.clear()
            await self._changed.wait()
        return self._stored
