"""Every interleaving of orders, commits and restarts, on the real `OrderClient`, `Inbox` and `rollout`.

The store is a list that grows by compare-and-swap, which benchmarks/store_model.py shows it to be. A order
client that restarts may read from any commit on, as from a member that has fallen behind. A request may reach
a controller at any later time, and a swap may outlive its controller. A order client may give up on an
`apply` at any moment, and so may a leader.
"""

import copy
from collections import deque
from dataclasses import dataclass, replace

import pytest
from msgspec import structs

from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.world import World
from lanterncast.nodes.controller import rollout
from lanterncast.nodes.controller.inbox import Inbox
from tests.simulation.stories import sketch
from tests.simulation.test_maintenance import document

MESH = sketch("gac", "gbc")
TWO_DRAINS, WITHDRAWN = (("drain", "a"), ("drain", "b")), (("drain", "a"), ("undrain", "a"))
TENT = ("apply", "tent")
NONE = StandingOrders()


@dataclass(frozen=True, eq=False)
class State:
    orders: tuple
    order_client: OrderClient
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
    """What the last order client had on the way when it ended."""

    def key(self):
        order_client = self.order_client
        world, applies = order_client._world, tuple(bool(each.epoch) for each in order_client.applies)
        own = (
            order_client.stored,
            order_client._last,
            order_client.request,
            order_client.is_open,
            order_client.term,
            frozenset(world.drained),
            world.mesh,
        )
        heard = ((each.stored, each._next, *each._requests.values()) for each in self.inboxes)
        rest = (value for name, value in vars(self).items() if name not in ("order_client", "inboxes"))
        return own, applies, *heard, *rest

    def with_order_client(self, change, **fields):
        order_client = copy.copy(self.order_client)
        order_client._world, order_client.applies = (
            order_client._world.copy(),
            [copy.copy(each) for each in order_client.applies],
        )
        change(order_client, order_client._world)
        after = replace(self, order_client=order_client, **fields)
        if order_client.is_stored:
            return replace(after, waiting=frozenset(), confirmed=after.confirmed | after.waiting)
        return after

    def with_controller(self, n, **fields):
        return replace(
            self, **{k: (*vars(self)[k][:n], v, *vars(self)[k][n + 1 :]) for k, v in fields.items()}
        )


def new_order_client(term):
    order_client = OrderClient(World(MESH), lambda _: None)
    order_client.term = term
    return order_client


def steps_of_the_order_client(now, restarts):
    def read(order_client, world):
        order_client.hear_stored(now.read + 1, now.store[now.read])
        for action in order_client.inherited():
            world.apply(action)

    def order(order_client, world):
        verb, name = now.orders[now.given]
        fields = {"mesh": document(MESH, points=[(name, "c")])} if verb == "apply" else {"relays": (name,)}
        world.apply(action := resolve(world, Event(0, verb, **fields)))
        order_client.follow_world([(0, action)])

    def give_up(order_client, world):
        taken = []
        for action in (action for at in (0, 3) for action in order_client.overdue(0, at)):
            world.apply(action)
            taken.append((0, action))
        order_client.follow_world(taken)

    if now.read < len(now.store):
        yield now.with_order_client(read, read=now.read + 1)
    if now.order_client.is_open and now.given < len(now.orders):
        yield now.with_order_client(order, given=now.given + 1, waiting=now.waiting | {now.given})
    if any(not applied.epoch for applied in now.order_client.applies):
        waiting = frozenset(number for number in now.waiting if now.orders[number] != TENT)
        yield now.with_order_client(give_up, is_refused=True, waiting=waiting)
    for first in range(len(now.store)) if now.order_client.term < restarts else ():
        order_client, left = new_order_client(now.order_client.term + 1), now.order_client.request or now.left
        yield replace(now, order_client=order_client, read=first, waiting=frozenset(), left=left)


def steps_of_a_controller(now, n):
    inbox = now.inboxes[n]
    for request in filter(None, (now.order_client.request, now.left)):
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
    world = now.order_client._world
    shown = {MESH.relays[relay].id for relay in world.drained}, world.mesh
    if now.order_client.is_stored and shown != (set(stored.drained), stored.mesh_in(MESH)):
        return "the desk shows other orders than the store has"
    return None


def explore(controllers, restarts, orders=TWO_DRAINS):
    """The first breach, and whether the last order client ever had an order confirmed."""
    todo = deque([State(orders, new_order_client(0), (Inbox(),) * controllers, (None,) * controllers)])
    seen, got_through = set(), False
    while todo:
        now = todo.popleft()
        others = (state for n in range(controllers) for state in steps_of_a_controller(now, n))
        for state in (*steps_of_the_order_client(now, restarts), *others):
            if (key := state.key()) not in seen:
                if found := breach(state):
                    return found, got_through
                seen.add(key)
                todo.append(state)
                is_last = state.order_client.term == restarts and state.order_client.is_stored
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
    def open_at_once(order_client, inherited=OrderClient.inherited):
        term, order_client.term = order_client.term, 0
        yield from inherited(order_client)
        order_client.term = term

    monkeypatch.setattr(OrderClient, "inherited", open_at_once)
    assert explore(1, 1)[0]


def test_the_model_finds_an_apply_that_needs_no_confirmation(monkeypatch):
    def final(stored, wanted, *rest, adopted=rollout.adopted):
        return adopted(stored, structs.replace(wanted, fallback=None), *rest)

    monkeypatch.setattr(rollout, "adopted", final)
    assert explore(1, 0, (TENT,))[0] == "an apply was refused, and is final"
