"""Every interleaving of orders, commits and restarts, on the product's own `Desk`, `Inbox` and `rollout`.

The store is a list that grows by compare-and-swap, which benchmarks/store_model.py shows it to be. A desk
that restarts may read from any commit on, as from a member that has fallen behind. A request may reach a
controller at any later time, and a swap may outlive its controller. A desk may give up on an `apply` at any
moment, and so may a leader.
"""

import copy
from collections import deque
from dataclasses import dataclass, replace

import pytest
from msgspec import structs

from lanterncast.controller import rollout
from lanterncast.controller.inbox import Inbox
from lanterncast.faults.desk import Desk
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.world import World
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document

MESH = sketch("gac", "gbc")
TWO_DRAINS, WITHDRAWN = (("drain", "a"), ("drain", "b")), (("drain", "a"), ("undrain", "a"))
TENT = ("apply", "tent")
NONE = StandingOrders()


@dataclass(frozen=True, eq=False)
class State:
    orders: tuple
    desk: Desk
    inboxes: tuple
    swaps: tuple
    """For each controller, the orders that it is about to commit. Any commit fails the other swaps."""
    store: tuple = (NONE,)
    read: int = 0
    given: int = 0
    waiting: frozenset = frozenset()
    confirmed: frozenset = frozenset()
    is_refused: bool = False
    is_abandoned: bool = False
    left: Request | None = None
    """What the last desk had on the way when it ended."""

    def key(self):
        desk = self.desk
        world, applies = desk._world, tuple(bool(each.epoch) for each in desk.applies)
        own = (
            desk.stored,
            desk._last,
            desk.request,
            desk.is_open,
            desk.term,
            frozenset(world.drained),
            world.mesh,
        )
        heard = ((each.stored, each._next, *each._requests.values()) for each in self.inboxes)
        rest = (value for name, value in vars(self).items() if name not in ("desk", "inboxes"))
        return own, applies, *heard, *rest

    def with_desk(self, change, **fields):
        desk = copy.copy(self.desk)
        desk._world, desk.applies = desk._world.copy(), [copy.copy(each) for each in desk.applies]
        change(desk, desk._world)
        after = replace(self, desk=desk, **fields)
        if desk.is_stored:
            return replace(after, waiting=frozenset(), confirmed=after.confirmed | after.waiting)
        return after

    def with_controller(self, n, **fields):
        return replace(
            self, **{k: (*vars(self)[k][:n], v, *vars(self)[k][n + 1 :]) for k, v in fields.items()}
        )


def new_desk(term):
    desk = Desk(World(MESH), lambda _: None)
    desk.term = term
    return desk


def steps_of_the_desk(now, restarts):
    def read(desk, world):
        desk.hear_stored(now.read + 1, now.store[now.read])
        for action in desk.inherited():
            world.apply(action)

    def order(desk, world):
        verb, name = now.orders[now.given]
        fields = {"mesh": document(MESH, points=[(name, "c")])} if verb == "apply" else {"relays": (name,)}
        world.apply(action := world.resolve(Event(0, verb, **fields)))
        desk.follow_world([(0, action)])

    def give_up(desk, world):
        taken = []
        for action in (action for at in (0, 3) for action in desk.overdue(0, at)):
            world.apply(action)
            taken.append((0, action))
        desk.follow_world(taken)

    if now.read < len(now.store):
        yield now.with_desk(read, read=now.read + 1)
    if now.desk.is_open and now.given < len(now.orders):
        yield now.with_desk(order, given=now.given + 1, waiting=now.waiting | {now.given})
    if any(not applied.epoch for applied in now.desk.applies):
        waiting = frozenset(number for number in now.waiting if now.orders[number] != TENT)
        yield now.with_desk(give_up, is_refused=True, waiting=waiting)
    for first in range(len(now.store)) if now.desk.term < restarts else ():
        desk, left = new_desk(now.desk.term + 1), now.desk.request or now.left
        yield replace(now, desk=desk, read=first, waiting=frozenset(), left=left)


def steps_of_a_controller(now, n):
    inbox = now.inboxes[n]
    for request in filter(None, (now.desk.request, now.left)):
        (told := copy.copy(inbox)).hear_request(request)
        yield now.with_controller(n, inboxes=told)
    yield now.with_controller(n, inboxes=Inbox())  # Its last swap may still be on the way.
    (leading := copy.copy(inbox)).hear_store(stored := now.store[-1])
    yield now.with_controller(n, inboxes=copy.copy(leading))
    if request := leading.request:
        leading.propose(rollout.answered(stored, request, MESH, trusted=MESH))
        yield now.with_controller(n, inboxes=leading, swaps=leading.orders)
    elif leading.orders != stored:
        yield now.with_controller(n, inboxes=leading, swaps=leading.orders)
    elif stored.fallback and not now.is_abandoned:
        leading.propose(rollout.adopted(stored, stored.fallback, MESH, MESH))
        yield replace(now.with_controller(n, inboxes=leading, swaps=leading.orders), is_abandoned=True)
    if now.swaps[n]:
        yield replace(now, store=(*now.store, now.swaps[n]), swaps=(None,) * len(now.swaps))


def has_tent(orders):
    return "tent" in orders.goal_in(MESH).access_point_index


def breach(now):
    stored = now.store[-1]
    for number in now.confirmed:
        verb, name = now.orders[number]
        is_last = all(other != name for _, other in now.orders[number + 1 : now.given])
        stands = has_tent(stored) and not stored.fallback if verb == "apply" else name in stored.drained
        if is_last and stands != (verb != "undrain"):
            return f"{verb} {name} was confirmed, and does not stand"
    if now.is_refused and has_tent(stored.fallback or stored):
        return "an apply was refused, and is final"
    world = now.desk._world
    shown = {MESH.relays[relay].id for relay in world.drained}, world.mesh
    if now.desk.is_stored and shown != (set(stored.drained), stored.mesh_in(MESH)):
        return "the desk shows other orders than the store has"
    return None


def explore(controllers, restarts, orders=TWO_DRAINS):
    """The first breach, and whether the last desk ever had an order confirmed."""
    todo = deque([State(orders, new_desk(0), (Inbox(),) * controllers, (None,) * controllers)])
    seen, got_through = set(), False
    while todo:
        now = todo.popleft()
        others = (state for n in range(controllers) for state in steps_of_a_controller(now, n))
        for state in (*steps_of_the_desk(now, restarts), *others):
            if (key := state.key()) not in seen:
                if found := breach(state):
                    return found, got_through
                seen.add(key)
                todo.append(state)
                is_last = state.desk.term == restarts and state.desk.is_stored
                got_through |= is_last and len(state.confirmed) == len(orders)
    return None, got_through


@pytest.mark.parametrize(
    ("controllers", "restarts", "orders"),
    [pytest.param(1, 2, (*TWO_DRAINS, ("undrain", "a")), marks=pytest.mark.long), (2, 1, WITHDRAWN)],
)
def test_d101_d107_d108_a_confirmed_order_stands_until_it_is_withdrawn(controllers, restarts, orders):
    assert explore(controllers, restarts, orders) == (None, True)


def test_w780_a_refused_apply_never_becomes_final_and_a_confirmed_one_stands():
    assert explore(1, 1, (TENT, ("drain", "a"))) == (None, True)


def test_the_model_finds_a_request_that_may_follow_anything(monkeypatch):
    def keep_requests(inbox, orders, hear=Inbox.hear_store):
        requests, is_news = inbox._requests, orders.serial > inbox.stored.serial
        hear(inbox, orders)
        unanswered = (each for each in requests.values() if is_news and not orders.receipt_for(each))
        inbox._requests = inbox._requests | {
            r.sender: structs.replace(r, follows=orders.serial) for r in unanswered
        }

    monkeypatch.setattr(Inbox, "hear_store", keep_requests)
    assert explore(2, 1)[0]


def test_the_model_finds_a_desk_that_opens_with_no_receipt(monkeypatch):
    def open_at_once(desk, inherited=Desk.inherited):
        term, desk.term = desk.term, 0
        yield from inherited(desk)
        desk.term = term

    monkeypatch.setattr(Desk, "inherited", open_at_once)
    assert explore(1, 1)[0]


def test_the_model_finds_an_apply_that_needs_no_confirmation(monkeypatch):
    def final(stored, wanted, *rest, adopted=rollout.adopted):
        return adopted(stored, structs.replace(wanted, fallback=None), *rest)

    monkeypatch.setattr(rollout, "adopted", final)
    assert explore(1, 0, (TENT,))[0] == "an apply was refused, and is final"
