"""Hubs whose listeners hear no other sender."""

import random

import pytest
from msgspec.structs import replace

from lanterncast.controller.effects import PlanJob
from lanterncast.controller.jobs import PlannerOptions, run_job
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Layer, Mesh, Radio, Site, link
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score
from lanterncast.planner.local.headroom import with_headroom
from lanterncast.planner.search.first_plan import find_plan


def star(leaves, slots=120):
    sites = (Site("hub", 0, 0, gateway=True), *(Site(f"leaf{k}", 100, k) for k in range(leaves)))
    links = tuple((0, k) for k in range(1, len(sites)))
    points = tuple(AccessPoint(f"ap{k}", k, 2) for k in range(1, len(sites)))
    return Mesh("star", Radio(slots=slots), (Layer(0.4, 1), Layer(1.2, 2)), sites, links, points)


def test_only_a_hub_with_many_listeners_gets_a_second_base_slot():
    for leaves, slots in (3, 1), (40, 2):
        mesh = star(leaves)
        plan = find_plan(mesh, steps=5)
        assert [len(layer) for layer in plan.rows[0].slots] == [slots, 2]
        assert not list(broken_rules(mesh, plan))
        assert with_headroom(mesh, plan, Conditions.of(mesh)) is plan


@pytest.mark.parametrize(("leaves", "floor", "slots"), [(8, 2, 1), (20, 1, 2)])
def test_the_floor_is_given_up_for_it_only_where_resending_cannot_keep_up_at_all(leaves, floor, slots):
    mesh = star(leaves, slots=4)
    plan = find_plan(mesh, steps=5)
    assert score(mesh, plan).floor == floor
    assert len(plan.rows[0].slots[0]) == slots
    for seed in range(3):
        assert (
            run_job(mesh, PlanJob("improve", plan, Conditions.of(mesh), seed), PlannerOptions()).plan is plan
        )


def by_hand(links, senders, slots):
    """One layer, and every relay interferes with every other. `senders` gives each sender's slots."""
    size = 1 + max(map(max, links))
    sites = tuple(Site(f"r{k}", k, 0, gateway=k == 0) for k in range(size))
    points = tuple(AccessPoint(f"ap{k}", k, 1) for k in range(size))
    mesh = Mesh("by hand", Radio(slots=slots), (Layer(0.4, 1),), sites, tuple(sorted(links)), points)
    rows = tuple(
        Row(
            min(mesh.neighbours[k]) if k else None,
            (senders[k],) if k in senders else (),
            ((k, slots - 1),),
        )
        for k in range(size)
    )
    plan = Plan(1, size, rows)
    assert not broken_rules(mesh, plan)
    return mesh, plan


def base_slots(plan):
    return {relay: len(row.slots[0]) for relay, row in enumerate(plan.rows) if row.slots}


def test_a_hub_that_is_left_alone_when_a_standby_gives_way_gets_its_slot_in_the_same_call():
    links = {(0, 1), (0, 2), (0, 3), (0, 4)}
    links |= {(1, leaf) for leaf in range(5, 11)}
    links |= {(sender, leaf) for sender in (2, 3) for leaf in range(11, 17)} | {(2, 17)}
    mesh, plan = by_hand(links, {k: (k,) for k in range(5)}, 6)
    assert base_slots(with_headroom(mesh, plan, Conditions.of(mesh))) == {0: 1, 1: 2, 2: 2}


def test_a_repair_gives_a_slot_to_the_hub_that_it_makes_and_leaves_older_wants_to_an_improvement():
    links = {(0, 1), (0, 2), (0, 3)}
    links |= {(1, leaf) for leaf in range(4, 10)}
    links |= {(sender, leaf) for sender in (2, 3) for leaf in range(10, 16)}
    mesh, plan = by_hand(links, {k: (k,) for k in range(4)}, 20)
    failed = replace(Conditions.of(mesh), down_links=frozenset(link(2, n) for n in mesh.neighbours[2]))

    repaired = run_job(mesh, PlanJob("repair", plan, failed, 0), PlannerOptions()).plan
    assert (base_slots(repaired)[1], base_slots(repaired)[3]) == (1, 2)
    improved = run_job(mesh, PlanJob("improve", repaired, failed, 0), PlannerOptions()).plan
    assert (base_slots(improved)[1], base_slots(improved)[3]) == (2, 2)


def test_a_hub_whose_leaves_return_gets_its_slot_in_the_same_repair():
    mesh, plan = by_hand({(0, 1), *((1, leaf) for leaf in range(2, 20))}, {0: (0,), 1: (1,)}, 20)
    job = PlanJob("repair", plan, Conditions.of(mesh), 0, planned_round=mesh.links_at(range(2, 20)))
    assert base_slots(run_job(mesh, job, PlannerOptions()).plan)[1] == 2


def town_with_hubs(seed):
    """A few linked roofs, up to three of them with a crowd of leaves, in a frame that is seldom enough."""
    chance = random.Random(seed)
    roofs = chance.randint(2, 14)
    places = [(chance.uniform(0, 2500), chance.uniform(0, 800)) for _ in range(roofs)]
    links = {link(roof, chance.randrange(roof)) for roof in range(1, roofs)}
    links |= {link(*chance.sample(range(roofs), 2)) for _ in range(roofs // 2)}
    for hub in chance.sample(range(roofs), min(3, roofs)):
        for _ in range(chance.randint(6, 40)):
            links.add(link(hub, len(places)))
            places.append(tuple(at + chance.uniform(-900, 900) for at in places[hub]))
    sites = tuple(Site(f"r{k}", *place, gateway=k == 0) for k, place in enumerate(places))
    points = tuple(AccessPoint(f"ap{k}", k, chance.randint(1, 5)) for k in range(len(sites)))
    return Mesh(
        "hubs", Radio(slots=chance.randint(20, 50)), DEFAULT_LAYERS, sites, tuple(sorted(links)), points
    )


@pytest.mark.parametrize("seed", [50, 143, 209, 211, 236, 254, 264])
def test_improvements_settle_although_a_hubs_slot_costs_the_floor(seed):
    mesh = town_with_hubs(seed)
    conditions, options = Conditions.of(mesh), PlannerOptions(first_steps=5)
    plans = [run_job(mesh, PlanJob("first", None, conditions, 0), options).plan]
    for step in range(12):
        plans.append(run_job(mesh, PlanJob("improve", plans[-1], conditions, step), options).plan)
    assert plans[-1] is plans[-5]
