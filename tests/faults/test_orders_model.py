"""Every interleaving of orders, commits and restarts, on the product's own `Desk` and `Inbox`.

The store is a list that grows by compare-and-swap, which benchmarks/store_model.py shows it to be. A desk
that restarts may read from any commit on, as from a member that has fallen behind. Keepers outlive desks.
"""

import copy
from collections import deque
from dataclasses import dataclass, replace

import pytest

from lanterncast.controller.obeying import Inbox
from lanterncast.faults.desk import Desk
from lanterncast.model import standing_orders
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import World
from tests.simulation.stories import sketch

MESH = sketch("gac", "gbc")
TWO_DRAINS, WITHDRAWN = (("drain", "a"), ("drain", "b")), (("drain", "a"), ("undrain", "a"))
NONE = StandingOrders()


@dataclass(frozen=True, eq=False)
class State:
    orders: tuple
    desk: Desk
    inboxes: tuple
    kept: tuple
    swaps: tuple
    """For each controller, the orders that it is about to commit. Any commit fails the other swaps."""
    store: tuple = (NONE,)
    read: int = 0
    given: int = 0
    waiting: frozenset = frozenset()
    confirmed: frozenset = frozenset()

    def key(self):
        desk = self.desk
        own = desk.orders, desk._stored, desk.is_open, desk.term, frozenset(desk._world.drained)
        rest = (value for name, value in vars(self).items() if name not in ("desk", "inboxes"))
        return own, *(tuple(vars(inbox).values()) for inbox in self.inboxes), *rest

    def with_desk(self, change, **fields):
        desk = copy.copy(self.desk)
        desk._world = desk._world.copy()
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


def steps(now, restarts):
    def read(desk, world):
        desk.hear_stored(now.read + 1, now.store[now.read])
        for action in desk.inherited():
            world.apply(action)

    def order(desk, world):
        verb, roof = now.orders[now.given]
        world.apply(world.resolve(Event(0, verb, relays=(roof,))))
        desk.follow_world()

    if now.read < len(now.store):
        yield now.with_desk(read, read=now.read + 1)
    if now.desk.is_open and now.given < len(now.orders):
        yield now.with_desk(order, given=now.given + 1, waiting=now.waiting | {now.given})
    for first in range(len(now.store)) if now.desk.term < restarts else ():
        yield replace(now, desk=new_desk(now.desk.term + 1), read=first, waiting=frozenset())
    for n, inbox in enumerate(now.inboxes):
        if now.desk.orders.serial:
            (told := copy.copy(inbox)).hear_desk(now.desk.orders)
            yield now.with_controller(n, inboxes=told, kept=now.desk.orders)
        (reborn := Inbox()).hear_desk(now.kept[n])
        yield now.with_controller(n, inboxes=reborn)  # Its last swap may still be on the way.
        (leading := copy.copy(inbox)).hear_store(now.store[-1])
        if leading.orders != now.store[-1]:
            yield now.with_controller(n, inboxes=leading, swaps=leading.orders)
        if now.swaps[n]:
            yield replace(now, store=(*now.store, now.swaps[n]), swaps=(None,) * len(now.swaps))


def breach(now):
    for number in now.confirmed:
        verb, roof = now.orders[number]
        is_last = all(other != roof for _, other in now.orders[number + 1 : now.given])
        if is_last and (roof in now.store[-1].drained) != (verb == "drain"):
            return f"{verb} {roof} was confirmed, and does not stand"
    shown = {MESH.relays[relay].id for relay in now.desk._world.drained}
    if now.desk.is_stored and shown != set(now.store[-1].drained):
        return "the desk shows other orders than the store has"
    return None


def explore(controllers, restarts, orders=TWO_DRAINS):
    """The first breach, and whether the last desk ever had an order confirmed."""
    todo = deque([State(orders, new_desk(0), *((each,) * controllers for each in (Inbox(), NONE, None)))])
    seen, got_through = set(), False
    while todo:
        for state in steps(todo.popleft(), restarts):
            if (key := state.key()) not in seen:
                if found := breach(state):
                    return found, got_through
                seen.add(key)
                todo.append(state)
                got_through |= state.store[-1].serial > restarts << 32 and len(state.confirmed) == len(orders)
    return None, got_through


@pytest.mark.parametrize(
    ("controllers", "restarts", "orders"), [(1, 2, (*TWO_DRAINS, ("undrain", "a"))), (2, 1, WITHDRAWN)]
)
def test_d101_d107_d108_a_confirmed_order_stands_until_it_is_withdrawn(controllers, restarts, orders):
    assert explore(controllers, restarts, orders) == (None, True)


def test_the_model_finds_a_claim_that_may_follow_anything(monkeypatch):
    monkeypatch.setattr(StandingOrders, "may_follow", lambda self, stored: self.serial > stored.serial)
    assert explore(1, 1)[0]


def test_the_model_finds_a_claim_that_leaves_the_last_desks_serials_open(monkeypatch):
    monkeypatch.setattr(standing_orders, "SERIALS_PER_DESK", 0)
    assert explore(2, 1)[0]
