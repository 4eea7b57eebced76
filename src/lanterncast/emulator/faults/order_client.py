"""The emulator as a sender of orders. The controllers decide (`controller.deciding`), and it asks and waits.

The world shows an order from the moment at which it is given, since the record dates every promise from then.
So the order client keeps asking for all that the world shows, until the store has it. An `apply` that is not
in force in time is taken back and refused instead.

Invariant: it is *open* only while the store holds nothing of another sender's that it has not read. At a
launch the first commit shows that. After a join it takes a receipt, which also voids what the predecessor
left on the way. While it is closed it takes no order, and the world follows the store.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from msgspec import structs

from lanterncast.model.alteration import adds_a_way, alteration, altered, bridged
from lanterncast.model.intent import intent_of, steps_to
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Phase, Request, StandingOrders
from lanterncast.model.world import Action, World
from lanterncast.protocol.messages.cable import PROMISE_S
from lanterncast.protocol.messages.formats import SPOKEN

DUE_S = PROMISE_S - 0.1
"""It leaves time to put the refusal on record."""
LATE = f"it was not in force within {PROMISE_S:g} s, and has been taken back"


@dataclass(eq=False)
class Applied:
    """An `apply` that is neither in force nor refused yet."""

    action: Action
    mesh: Mesh
    frame: int
    before: Mesh
    least_before: dict[str, tuple[float, float]]
    """By access point, the ordered and the filed guarantee that stand if this is taken back."""
    since: float | None = None
    """From when the controllers have had a majority."""
    able_since: float | None = None
    """From when it could also have been aired."""
    epoch: int = 0
    """The first that had its mesh, or a later one, in force."""

    def note(self, at: float, *, has_majority: bool, is_able: bool) -> None:
        self.since = (at if self.since is None else self.since) if has_majority else None
        self.able_since = (at if self.able_since is None else self.able_since) if is_able else None

    def is_late(self, at: float) -> bool:
        """It must be stored in time, and must also be on the air in time if it can be."""
        since = self.able_since if self.epoch else self.since
        return since is not None and at >= since + DUE_S


class OrderClient:
    def __init__(self, world: World, send: Callable[[Request], object]) -> None:
        self.term = 0
        """This conductor's election number, under which it sends. It is 0 if it launched the run."""
        self.stored = self._wanted = StandingOrders(format=SPOKEN[-1])
        self.request: Request | None = None
        """The one that has yet to be answered."""
        self.is_open = False
        self.closings = 0
        """How often the store has shown another's orders since it first opened. Its own may then be lost."""
        self.applies: list[Applied] = []
        self._unconfirmed: list[Applied] = []
        """Those that the store has had in force, until it has answered a request that knows so."""
        self.on_refusal: Callable[[Applied, str], None] = lambda applied, why: None
        self._world, self._send, self._number = world, send, 0
        self._goal: Mesh | None = None
        """The mesh that it asks for. None while the world is ahead of what it has been told."""
        self._last: Request | None = None
        self._question: tuple[Event, Request] | None = None

    @property
    def is_answered(self) -> bool:
        """Whether the store holds all that the world shows, but for a mesh that waits for an earlier one."""
        return self.is_open and self._goal is not None and (not self.request or self.request.is_dry_run)

    @property
    def is_stored(self) -> bool:
        """Whether the store holds all that the world shows, for good."""
        return self.is_answered and not self.stored.fallback

    @property
    def mesh_is_stored(self) -> bool:
        """Whether the world's is surely the store's newest, and is all but certain not to be taken back."""
        mesh = self._world.mesh
        return self.is_open and self.stored.settled_in(mesh) is mesh and not any(map(self._off, self.applies))

    def is_pending(self, order: Action) -> bool:
        """Whether this `apply` could still be taken back, by the order client or by the leader."""
        return any(applied.action is order for applied in (*self.applies, *self._unconfirmed))

    def judged(self, event: Event, resolve: Callable[[Event], Action]) -> Action | None:
        """What is to be done for an order, or None if that is not known yet, and it must be asked again.

        The leader first plans one that says whom it may strand, so that a refusal leaves no other trace.
        """
        if not self.is_open:
            return None
        if event.may_strand is None:
            return resolve(event)
        question = self._question[1] if self._question and self._question[0] is event else None
        if receipt := question and self.stored.receipt_for(question):
            refused = Action("apply", event.at, refusal=(event, receipt.refusal))
            return refused if receipt.refusal else resolve(event)
        if self.request or not self.is_stored:
            return None
        if (action := resolve(event)).refusal or not (action.drains or action.mesh):
            return action
        (world := self._world.copy()).apply(action)
        self._question = event, self._ask(intent_of(world, self.stored), event.may_strand)
        return None

    def follow_world(self, taken: Iterable[tuple[int, Action]] = ()) -> None:
        """Call with the orders that the world has taken, and their frames, once all are on record."""
        if not self.is_open:
            return
        mesh, least = self._wanted.mesh_in(self._world.mesh), _guarantees(self._wanted)
        for frame, action in taken:
            if action.mesh and not action.is_works:
                self.applies.append(Applied(action, action.mesh, frame, mesh, dict(least)))
            elif action.ap in mesh.access_point_index:
                filed = mesh.access_points[mesh.access_point_index[action.ap]].least_mbps
                for each in (least, *(applied.least_before for applied in self.applies)):
                    each[action.ap] = action.least_mbps, filed
            mesh = action.mesh or mesh
        self._wanted, self._goal = intent_of(self._world, self.stored), self._goal or self._world.mesh
        self._keep_asking()

    def hear_stored(self, epoch: int, orders: StandingOrders) -> None:
        """Call with each commit of this run, and then `inherited`."""
        before, self.stored = self.stored, orders if orders.serial != self.stored.serial else self.stored
        if self.request and orders.receipt_for(self.request) and not self.request.is_dry_run:
            self._unconfirmed = []
        if self.request and self.request.follows != orders.serial:
            self.request = None
        is_anothers = orders.receipts != before.receipts and orders.serial > before.serial
        if self.is_open and is_anothers and orders.receipts[-1].sender != self.term:
            self.is_open, self.closings, self.applies, self._last = False, self.closings + 1, [], None
            self._unconfirmed = []
        if self.is_open and self.stored is not before:
            self._note_in_force(epoch)
            self._keep_asking()
            self._unconfirmed = [] if self.is_stored else self._unconfirmed

    def inherited(self) -> Iterator[Action]:
        """What brings the world into line with the store. It must take each before the next is drawn."""
        if self.is_open:
            return
        stored, last = self.stored, self._last
        yield from steps_to(stored, self._world)
        has_receipt = bool(last and stored.receipts and stored.receipt_for(last) == stored.receipts[-1])
        if (has_receipt or not (self.term or self.closings)) and not stored.fallback:
            self.is_open, self._goal = True, None
            self.follow_world()
        elif not (has_receipt or self.request):
            self._ask(None)

    def overdue(self, running_epoch: int, at: float, awaits_a_gateway: bool = False) -> Iterator[Action]:
        """What takes back and refuses any `apply` that is late. Call in every frame, as `inherited`.

        If the stored mesh `awaits_a_gateway`, the leader has found the old ones useless, so it stands.
        """
        for applied in list(self.applies) if self._goal else ():
            is_able = not awaits_a_gateway and self._can_air(applied.before)
            applied.note(at, has_majority=self._world.has_majority(), is_able=is_able)
            is_in_force = running_epoch >= applied.epoch and not self._off(applied)
            if applied.epoch and (is_in_force or not is_able):
                self.applies.remove(applied)
            elif applied.is_late(at):
                yield from self._take_back(applied, at)
                return

    def _off(self, applied: Applied) -> list[str]:
        """Its new roofs that have yet to be started, unless a later mesh has removed them again."""
        world, sites = self._world, applied.mesh.relays
        off = world.unstarted - applied.mesh.retired - world.mesh.retired
        return [sites[relay].id for relay in sorted(off) if relay < len(sites)]

    def _take_back(self, first: Applied, at: float) -> Iterator[Action]:
        """With every later one, which was judged against it."""
        why = f"{self._why_late(first)}, so {LATE}"
        place, fallback = self.applies.index(first), self._fallback(first, self._world.mesh)
        self.applies, refused, self._goal = self.applies[:place], self.applies[place:], None
        yield from steps_to(fallback, self._world, at)
        for applied in refused:
            self.on_refusal(applied, why)
            event = applied.action.named(applied.mesh)
            yield Action("apply", event.at, refusal=(event, why), taken_back=applied.frame)

    def _why_late(self, applied: Applied) -> str:
        if not applied.epoch and self.stored.phase is Phase.PROVING:
            return "its new paths were not seen to carry the base layer to everybody"
        if not applied.epoch:
            return "the controllers could not store it"
        off = self._off(applied)
        return f"{', '.join(off)} did not start" if off else "its plan did not come on the air"

    def _can_air(self, mesh: Mesh) -> bool:
        world = self._world
        useless = world.down_relays() | world.unfed_gateways() | world.drained | mesh.retired
        return world.has_majority() and not useless.issuperset(mesh.gateways)

    def _note_in_force(self, epoch: int) -> None:
        if self.stored.phase is not Phase.PROVING:
            mesh = self.stored.mesh_in(self._world.mesh)
            asked = [n for n, applied in enumerate(self.applies) if applied.mesh is mesh]
            for applied in self.applies[: max(asked, default=-1) + 1]:
                self._unconfirmed = self._unconfirmed + [applied] * (not applied.epoch)
                applied.epoch = applied.epoch or epoch

    def _keep_asking(self) -> None:
        if self._goal is None:
            return
        newest = self._wanted.mesh_in(self._goal)
        first = next((applied for applied in self.applies if not applied.epoch), None)
        if not (first and self._must_finish(first.before, self._goal, newest)):
            self._goal = newest
        fallback = first and self._fallback(first, self._goal)
        change = self._wanted.alteration if self._goal is newest else alteration(self._goal, self._goal)
        wanted = structs.replace(self._wanted, alteration=change, fallback=fallback).intent
        request = self.request
        if wanted != (request.orders if request and not request.is_dry_run else self.stored.intent):
            self._ask(wanted)

    @staticmethod
    def _must_finish(before: Mesh, goal: Mesh, newest: Mesh) -> bool:
        """A mesh that needs proof too would begin the proof again, and a chain of them would never end."""
        if goal is newest or goal is before:
            return False
        return adds_a_way(before, goal) and bridged(goal, before) is not goal and adds_a_way(before, newest)

    def _fallback(self, applied: Applied, goal: Mesh) -> StandingOrders:
        """It keeps what `goal` has added as removed, since no mesh in the store may shrink."""
        mesh = altered(goal, alteration(goal, applied.before))
        least = {name: each for name, each in applied.least_before.items() if name in mesh.access_point_index}
        least = {name: (mbps, filed) for name, (mbps, filed) in least.items() if mbps or filed}
        return StandingOrders(
            format=self._wanted.format,
            drained=self._wanted.drained,
            notices=self._wanted.notices,
            least_mbps=tuple((name, mbps) for name, (mbps, _) in least.items()),
            alteration=alteration(mesh, mesh) if mesh.installed else None,
            withdrawn_mbps=tuple((name, filed) for name, (_, filed) in least.items()),
        )

    def _ask(self, orders: StandingOrders | None, may_darken: tuple[str, ...] | None = None) -> Request:
        self._number += 1
        is_dry_run = may_darken is not None
        request = Request(self.term, self._number, self.stored.serial, orders, may_darken, is_dry_run)
        self.request = self._last = request
        self._send(request)
        return request


def _guarantees(orders: StandingOrders) -> dict[str, tuple[float, float]]:
    filed = dict(orders.withdrawn_mbps)
    return {name: (mbps, filed[name]) for name, mbps in orders.least_mbps}
