"""Free slots that hubs borrow for resending their upper layers."""

import pytest
from msgspec.structs import replace

from lanterncast.controller.effects import PlanJob
from lanterncast.controller.jobs import PlannerOptions, run_job
from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site, link
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.model.score import received_layers
from lanterncast.planner.search.first_plan import find_plan
from tests.planner.test_headroom import star

OPTIONS = PlannerOptions(first_steps=20)
CITY = generate_city(200, seed=1, shape="hub-and-spoke")


def job(mesh, kind, plan, down_links=frozenset()):
    conditions = replace(Conditions.of(mesh), down_links=down_links)
    return run_job(mesh, PlanJob(kind, plan, conditions, 0), OPTIONS).plan


@pytest.mark.parametrize(("leaves", "slots", "held"), [(3, 120, [1, 2]), (40, 120, [2, 3]), (20, 5, [2, 2])])
def test_a_hub_borrows_for_its_upper_layers_if_slots_are_free(leaves, slots, held):
    plan = job(star(leaves, slots), "first", None)
    assert [len(layer) for layer in plan.rows[0].slots] == held


def test_loans_take_nothing_from_the_plan_and_stay_put_while_nothing_changes():
    plan = job(CITY, "first", None)
    bare = find_plan(CITY, steps=20)
    assert plan != bare
    assert [(row.parent, row.slots[:1], len(row.slots)) for row in plan.rows] == [
        (row.parent, row.slots[:1], len(row.slots)) for row in bare.rows
    ]
    assert job(CITY, "repair", plan) is plan


def test_a_repair_calls_in_a_loan_for_the_floor():
    """Relay 2 must start to send, and the frame has room only with slots that the hub has borrowed."""
    sites = tuple(Site(f"r{k}", k, 0, gateway=k == 0) for k in range(12))
    links = (*((0, k) for k in range(1, 11)), (1, 11), (2, 11))
    points = tuple(AccessPoint(f"ap{k}", k, 2) for k in range(12))
    mesh = Mesh("hub", Radio(slots=9), (Layer(0.4, 1), Layer(1.2, 2)), sites, links, points)
    slots, parents = {0: ((0, 1), (2, 3, 4, 5, 6, 7))}, {0: None, 11: 1}
    rows = tuple(Row(parents.get(k, 0), slots.get(k, ()), ((k, 8),)) for k in range(12))
    repaired = job(mesh, "repair", Plan(1, 12, rows), frozenset({link(1, 11)}))
    assert received_layers(mesh, repaired)[11] == 2
    assert [len(layer) for layer in repaired.rows[0].slots] == [2, 3]
