"""The operator's page as a sender of orders, where there is no emulator.

Invariant: it holds no order of its own. Each is made anew from the newest commit that it has read, until a
commit has the leader's receipt for it. So any number of pages may run, and any may end at any time.
"""

import asyncio
import secrets
import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.alteration import named
from lanterncast.model.errors import UserError
from lanterncast.model.intent import intent_of
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import (
    NO_ROOM,
    NOT_STORED_YET,
    STORED_S,
    Addresses,
    Phase,
    Request,
    StandingOrders,
)
from lanterncast.model.stranding import Failures, Hindrances
from lanterncast.model.world import Action, World
from lanterncast.nodes.controller.installation import install
from lanterncast.protocol.messages.cable import Choice, Typed
from lanterncast.protocol.messages.formats import FIRST, SPOKEN
from lanterncast.protocol.messages.signing import signed, signing_key
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.tools.web.operator.captions import CaptionLine
from lanterncast.tools.web.operator.issuing import Issuing

VERBS = ("drain", "undrain", "guarantee", "apply", "notice")


class _Wish(NamedTuple):
    """The part of a `Request` that an order decides."""

    orders: StandingOrders
    may_darken: tuple[str, ...] | None = None


def _check_goal(stored: StandingOrders, world: World, drain: Action, may_strand: tuple[str, ...]) -> None:
    """The leader judges a drain by the old paths that still stand. It must do without those as well."""
    at_best = Hindrances(frozenset(world.drained_by_order), Failures())
    stranded = at_best.stranded_by_drain(stored.goal_in(world.mesh), drain.drains)
    if others := [name for name in stranded if name not in may_strand]:
        raise UserError(
            f"{NO_ROOM} {named(others)} dark once the last `apply` is in force, so nothing was changed"
        )


class Ordering:
    def __init__(self, cluster: Cluster, world: World) -> None:
        """The world is its page's, and has yet to be changed."""
        self._world, mesh = world, world.mesh
        world.admit = lambda grown: install(mesh, spares_masts=cluster.spares_masts).admit(grown)
        self.to_controllers, self.to_head_ends = RequestLine(), RequestLine()
        self._captions = CaptionLine()
        self.issuing: Issuing | None = None
        self._cluster, self._key = cluster, signing_key(cluster.plan_key, mesh)
        self._sender, self._number = secrets.randbits(62), 0
        self._stored: StandingOrders | None = None
        self._plan: Plan | None = None
        self._changed, self._in_turn = asyncio.Event(), asyncio.Lock()
        self._waiting: set[asyncio.Task[str]] = set()

    async def run(self) -> None:
        """Until cancelled, which ends the orders that still wait."""
        cluster = self._cluster
        try:
            await first_of(
                self.to_controllers.run(cluster, (place.cable for place in cluster.controllers)),
                self.to_head_ends.run(cluster, cluster.head_ends),
                self._captions.run(cluster, cluster.head_ends),
                *([self.issuing.run()] if self.issuing else []),
            )
        finally:
            for task in self._waiting:
                task.cancel()

    def hear_commit(self, orders: StandingOrders, plan: Plan) -> None:
        """Call once the world shows these orders."""
        self._stored, self._plan = orders, plan
        self._changed.set()

    def choose_source(self, source: int | None) -> None:
        """It goes straight to the head-ends, so that a failing source can be left with no majority.

        It is stored as well, for a head-end that restarts.
        """
        last = self._stored and self._stored.choice  # Another page's clock may have been ahead.
        at_ns = max(time.time_ns(), last[1] + 1 if last else 0)
        self.to_head_ends.send(signed(Choice(source, at_ns), self._key))

        def wish(stored: StandingOrders) -> _Wish:
            is_overtaken = stored.choice is not None and stored.choice[1] > at_ns
            return _Wish(stored.intent if is_overtaken else replace(stored.intent, choice=(source, at_ns)))

        self._begin(wish)

    async def caption(self, line: Typed) -> None:
        is_answered = self._stored is not None and self._stored.format > FIRST
        await self._captions.send_line(signed(line, self._key), is_answered=is_answered)

    async def use_format(self, number: int) -> None:
        """Returns once it is stored. The leader refuses it unless every node speaks that format."""
        if number not in SPOKEN:
            raise UserError(f"this page's release does not speak format {number}")
        await self._answer(lambda stored: _Wish(replace(stored.intent, format=number)))

    async def give(self, event: Event, addresses: str = "") -> Action:
        """Returns once it is stored. `addresses` are the lines of an addresses file, for an `apply`."""
        if event.do not in VERBS:
            raise UserError(f"only the emulator can carry out `{event.do}`")
        world, actions = self._world, list[Action]()

        def wish(stored: StandingOrders) -> _Wish:
            if refusal := (action := resolve(world, event, self._plan)).refusal:
                raise UserError(refusal[1])
            actions.append(action)
            (after := world.copy()).apply(action)
            wanted = intent_of(after, stored)
            if action.mesh:
                wanted = replace(wanted, addresses=self._addresses(action.mesh, stored, addresses))
            else:  # While an `apply` is being proven, the world shows its old paths too.
                wanted = replace(wanted, alteration=stored.intent.alteration)
            if stored.phase is Phase.PROVING and event.do == "drain" and event.may_strand is not None:
                _check_goal(stored, world, action, event.may_strand)
            return _Wish(wanted, event.may_strand if action.drains or action.mesh else None)

        await self._answer(wish)
        return actions[-1]

    def _addresses(self, goal: Mesh, stored: StandingOrders, text: str) -> Addresses:
        """An `apply` has no fallback here: old paths stand until the installer has started the new roofs."""
        if not self.issuing:
            raise UserError("this page has no network's folder to write site files in")
        if not self._world.gateways - self._world.down_relays():
            raise UserError("no gateway is running to put it on the air; that takes `setup` and a restart")
        return self.issuing.folder.addresses_for(goal, stored.addresses, text)

    async def _answer(self, wish: Callable[[StandingOrders], _Wish]) -> None:
        """Raises UserError unless it is stored in time. It goes on waiting after an answer that says so."""
        await asyncio.wait([storing := self._begin(wish)], timeout=STORED_S)
        if refusal := storing.result() if storing.done() else NOT_STORED_YET:
            raise UserError(refusal)

    def _begin(self, wish: Callable[[StandingOrders], _Wish]) -> asyncio.Task[str]:
        self._waiting.add(storing := asyncio.create_task(self._store(wish)))
        storing.add_done_callback(self._waiting.discard)
        return storing

    async def _store(self, wish: Callable[[StandingOrders], _Wish]) -> str:
        """Returns why it was refused, if it was."""
        async with self._in_turn:
            stored = await self._other_than(None)
            while stored.format in SPOKEN:
                self._number += 1
                try:
                    request = Request(self._sender, self._number, stored.serial, *wish(stored))
                except UserError as error:
                    return str(error)
                self.to_controllers.send(signed(request, self._key))
                stored = await self._other_than(stored.serial)
                if receipt := stored.receipt_for(request):
                    return receipt.refusal
            return f"this page's release cannot read format {stored.format}, so it gives no orders"

    async def _other_than(self, serial: int | None) -> StandingOrders:
        while self._stored is None or self._stored.serial == serial:
            self._changed.clear()
            await self._changed.wait()
        return self._stored
