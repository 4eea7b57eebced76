"""Hubs whose listeners hear no other sender."""

from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score
from lanterncast.planner.headroom import with_headroom
from lanterncast.planner.search import find_plan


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


def test_the_floor_is_not_given_up_for_it():
    mesh = star(20, slots=4)
    plan = find_plan(mesh, steps=5)
    assert score(mesh, plan).floor == 2
    assert len(plan.rows[0].slots[0]) == 1
