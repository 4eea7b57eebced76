"""The operator's page as a sender of orders, where there is no emulator: what each order asks of the store.

Invariant: it holds no standing order of its own. Each request is made anew from the newest commit that it has
read. So any number of pages may run, and any may end at any time.
"""

from collections.abc import Callable, Set
from typing import Any

from msgspec.structs import replace

from lanterncast.model.alteration import edition, named
from lanterncast.model.errors import UserError
from lanterncast.model.intent import intent_of
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import texts_of
from lanterncast.model.outbox import OVERTAKEN, Order, Pending
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import check_compared, resolve, would_change
from lanterncast.model.scenario import ORDERS, Event
from lanterncast.model.standing_orders import NO_ROOM, Addresses, Phase, Request, StandingOrders
from lanterncast.model.stranding import Failures, Hindrances
from lanterncast.model.waiting_orders import STORED_S
from lanterncast.model.watches import Watch
from lanterncast.model.world import Action, State, World
from lanterncast.nodes.controller.installation import install
from lanterncast.protocol.messages.cable import Choice, Typed
from lanterncast.protocol.messages.formats import SPOKEN
from lanterncast.protocol.messages.signing import signed, signing_key
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.tools.web.operator.captions import CaptionLine
from lanterncast.tools.web.operator.issuing import Issuing
from lanterncast.tools.web.operator.order_files import OrderFiles
from lanterncast.tools.web.operator.order_line import OrderLine, Wish
from lanterncast.tools.web.operator.take_backs import TAKEN_BACK_ALREADY, opposite, watch_for, watches_after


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
        self.has_mute_head_end: Callable[[], bool] = bool
        self.issuing: Issuing | None = None
        self._cluster, self._key = cluster, signing_key(cluster.plan_key, mesh)
        self.line = OrderLine(self._wish, self._send)
        self._plan: Plan | None = None
        self._actions: dict[int, Action] = {}
        """By the `id` of each order that awaits its answer, what it last stood for."""
        self.dark_relays: Callable[[], Set[int]] = frozenset

    async def run(self) -> None:
        """Until cancelled."""
        cluster = self._cluster
        await first_of(
            self.to_controllers.run(cluster, (place.cable for place in cluster.controllers)),
            self.to_head_ends.run(cluster, cluster.head_ends),
            self._captions.run(cluster, cluster.head_ends),
            *([self.issuing.run()] if self.issuing else []),
        )

    def keep_in(self, files: OrderFiles) -> None:
        """Takes up the orders that an earlier page has left. Call once the world has the network's time."""
        self.line.keep_in(files)
        for choice in filter(None, (order.choice for order in self.line.orders)):
            self.to_head_ends.send(signed(Choice(*choice), self._key))

    def hear_commit(self, orders: StandingOrders, plan: Plan) -> None:
        """Call once the world shows these orders, which are unpacked."""
        self._plan = plan
        self.line.hear(orders)

    def status(self) -> dict[str, Any]:
        """Returns what `/status` has only on real roofs. Any thread may ask."""
        stored = self.line.stored
        return {"drained_by_restart": sorted(stored.drained_by_restart) if stored else []}

    async def choose_source(self, source: int | None) -> None:
        """Returns once it is stored.

        It also goes straight to the head-ends, so that a failing source can be left with no majority.
        """
        known = self.line.stored and self.line.stored.choice, *(order.choice for order in self.line.orders)
        at_ns = max([round(1e9 * self._world.clock()), *(choice[1] + 1 for choice in known if choice)])
        self.to_head_ends.send(signed(Choice(source, at_ns), self._key))
        await self.line.give(Order(choice=(source, at_ns)))

    async def caption(self, line: Typed) -> None:
        await self._captions.send_line(signed(line, self._key), self.has_mute_head_end)

    async def use_format(self, number: int) -> None:
        """Returns once it is stored. The leader refuses it unless every node speaks that format."""
        if number not in SPOKEN:
            raise UserError(f"this page's release does not speak format {number}")
        await self.line.give(Order(format=number))

    async def give(self, event: Event, addresses: str = "", *, is_by_restart: bool = False) -> Action:
        """Returns once it is stored. The rest is as in an `Order`."""
        return await self.give_order(Order(event, addresses, is_by_restart))

    async def give_order(self, order: Order) -> Action:
        event = order.event
        assert event
        if event.do not in ORDERS:
            raise UserError(f"only the emulator can carry out `{event.do}`")
        if event.compared_with and self._cancels_an_apply(event):
            event = replace(event, compared_with=None)
        order = replace(order, event=event, given_s=self._world.clock())
        self._actions[id(order)] = Action(event.do)
        try:
            await self.line.give(order)
            return self._actions[id(order)]
        finally:
            del self._actions[id(order)]

    def _cancels_an_apply(self, event: Event) -> bool:
        """Whether it asks for the mesh as it is, while another waits whose change must not refuse it."""
        if not (self.line.stored and any(each.event and each.event.mesh for each in self.line.told_to_wait)):
            return False
        applied = self.line.stored.goal_in(self._world.mesh)
        return event.compared_with == edition(applied) and not would_change(event, applied)

    def _send(self, request: Request | None) -> None:
        self.to_controllers.send(request and signed(request, self._key))

    def _wish(self, pending: Pending, stored: StandingOrders) -> Wish:
        order, world = pending.order, self._world
        if pending.is_told_to_wait:  # It is for the store to show whether it works.
            world = world.copy()
            for states in (world.controllers, world.head_ends):
                states[:] = [State.LIVE] * len(states)
        if stored.format not in SPOKEN:
            raise UserError(f"this page's release cannot read format {stored.format}, so it gives no orders")
        if order.ends:
            return self._ending(order, order.ends, stored, world), None
        if order.event:
            wanted, may_darken = self._wish_for(order, order.event, stored, world)
            watches = watches_after(stored.watches, order, stored.goal_in(world.mesh))
            if order.takes_back:
                meshes = stored.goal_in(world.mesh), wanted.goal_in(world.mesh)
                watch = watch_for(pending.sender, order.event, world, self._plan, self.dark_relays(), *meshes)
                watches = watches.plus(watch)
            return replace(wanted, watches=watches), may_darken
        if order.choice:
            if stored.choice and stored.choice[1] > order.choice[1]:
                raise UserError(OVERTAKEN)
            return replace(stored.intent, choice=order.choice), None
        return replace(stored.intent, format=order.format), None

    def _ending(self, order: Order, watch: Watch, stored: StandingOrders, world: World) -> StandingOrders:
        if watch not in stored.watches.standing and not (order.is_overdue and _is_last(watch, stored)):
            is_done = any(each.number == watch.number for each in stored.watches.taken_back)
            raise UserError(TAKEN_BACK_ALREADY if is_done else OVERTAKEN)
        wanted = stored.intent
        if order.taken_back:
            event, guarantees = opposite(watch, order.taken_back, stored.goal_in(world.mesh), world)
            wanted, _ = self._wish_for(order, event, stored, world)
            wanted = _with_more_guarantees(wanted, guarantees, wanted.goal_in(world.mesh))
        return replace(wanted, watches=stored.watches.ended(watch, order.taken_back))

    def _wish_for(self, order: Order, event: Event, stored: StandingOrders, world: World) -> Wish:
        is_proving = stored.phase is Phase.PROVING
        if texts_of(event.text or {}) and world.clock() > order.given_s + STORED_S + (event.seconds or 0):
            raise UserError("its time was over before it could be stored")
        check_compared(event, stored.goal_in(world.mesh))
        if order.is_by_restart and event.do == "undrain":
            own = tuple(roof for roof in event.relays or () if roof in stored.drained_by_restart)
            event = replace(event, relays=own)
        if refusal := (action := resolve(world, replace(event, compared_with=None), self._plan)).refusal:
            raise UserError(refusal[1])
        if id(order) in self._actions:
            self._actions[id(order)] = action
        (after := world.copy()).apply(action)
        wanted = intent_of(after, stored)
        if action.mesh or is_proving:
            wanted = _with_guarantees(wanted, stored if is_proving else intent_of(world, stored), action.ap)
        if action.mesh:
            wanted = replace(wanted, addresses=self._addresses(action.mesh, stored, order.addresses))
        else:  # While an `apply` is being proven, the world shows its old paths too.
            wanted = replace(wanted, alteration=stored.intent.alteration)
        if event.do in ("drain", "undrain"):
            wanted = self._with_owners(order.is_by_restart, event, stored, wanted)
        if is_proving and event.do == "drain" and event.may_strand is not None:
            _check_goal(stored, world, action, event.may_strand)
        return wanted, event.may_strand if action.drains or action.mesh else None

    def _with_owners(
        self, is_by_restart: bool, event: Event, stored: StandingOrders, wanted: StandingOrders
    ) -> StandingOrders:
        """A drain that an operator gives as well is the operator's from then on."""
        marked, names = set(stored.drained_by_restart), event.relays or ()
        if is_by_restart:
            marked |= set(wanted.drained).difference(stored.drained)
        elif event.do == "drain":
            is_all = "all" in names and "all" not in self._world.mesh.relay_index
            marked = marked.difference(wanted.drained if is_all else names)
        return wanted.with_restart_drains(marked)

    def _addresses(self, goal: Mesh, stored: StandingOrders, text: str) -> Addresses:
        """An `apply` has no fallback here: old paths stand until the installer has started the new roofs."""
        if not self.issuing:
            raise UserError("this page has no network's folder to write site files in")
        if not self._world.gateways - self._world.down_relays():
            raise UserError("no gateway is running to put it on the air; that takes `setup` and a restart")
        return self.issuing.folder.addresses_for(goal, stored.addresses, text)


def _is_last(watch: Watch, stored: StandingOrders) -> bool:
    """Whether nothing has been ordered on the same things since the order that it watched."""
    rivals = [last for last in stored.last_orders if any(map(last.subject.overlaps, watch.subjects))]
    return bool(rivals) and rivals[-1].sender == watch.number


def _with_more_guarantees(wanted: StandingOrders, more: dict[str, float], mesh: Mesh) -> StandingOrders:
    filed = {point.id: point.least_mbps for point in mesh.access_points if point.id in more}
    least, withdrawn = dict(wanted.least_mbps) | more, dict(wanted.withdrawn_mbps) | filed
    return replace(wanted, least_mbps=(*least.items(),), withdrawn_mbps=(*withdrawn.items(),)).intent


def _with_guarantees(wanted: StandingOrders, kept: StandingOrders, but_for: str) -> StandingOrders:
    """An `apply` may yet be given up, so the guarantees that it ends are kept until it is in force."""
    least, withdrawn = (
        (*(each for each in old if each[0] != but_for), *(each for each in new if each[0] == but_for))
        for old, new in ((kept.least_mbps, wanted.least_mbps), (kept.withdrawn_mbps, wanted.withdrawn_mbps))
    )
    return replace(wanted, least_mbps=least, withdrawn_mbps=withdrawn).intent
