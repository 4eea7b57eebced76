"""Drained relays and guarantees, in first plans, repairs and improvements."""

import dataclasses
import json
import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import Radio
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import Conditions, ladder_of, relays_below
from lanterncast.model.rules import left_dark
from lanterncast.model.score import received_layers
from tests.planner.test_search import any_mesh
from tests.simulation.stories import sketch


@pytest.fixture(scope="module")
def town():
    mesh = api.load("benchmarks/cities/old-town.json")
    mesh = dataclasses.replace(mesh, radio=replace(mesh.radio, slots=90))
    return mesh, api.plan(mesh, steps=10, seed=1)


def gets_mbps(mesh, plan, point):
    return mesh.rates_mbps(ladder_of(mesh, plan))[min(point.asks, received_layers(mesh, plan)[point.relay])]


def farthest(mesh):
    hops = mesh.hops()
    return max((point for point in mesh.access_points if point.asks == 5), key=lambda at: hops[at.relay])


def every_way(mesh, plan, now):
    repaired = api.repair(mesh, plan, now)
    assert api.repair(mesh, repaired, now).drained == now.drained
    improved = api.improve(mesh, repaired, now, steps=10, seed=1, earlier=plan)
    for each in (api.plan(mesh, now, steps=10), repaired, improved):
        assert not api.broken_rules(mesh, each)
        yield each


def test_drained_relays_send_nothing_and_everybody_with_another_path_is_served(town):
    mesh, plan = town
    below = relays_below(plan)
    busiest = sorted(set(range(len(below))) - set(mesh.gateways), key=below.__getitem__)[-3:]
    now = api.conditions(mesh, drained=[mesh.relays[relay].id for relay in busiest])
    for each in every_way(mesh, plan, now):
        assert each.drained == set(busiest) and not any(each.rows[relay].slots for relay in busiest)
        assert not left_dark(mesh, each, now)
        assert not api.repair(mesh, each, api.conditions(mesh)).drained


@pytest.mark.parametrize("least_mbps", [4.5, 6, 100])
def test_a_guarantee_is_met_and_costs_nobody_the_base(town, least_mbps):
    mesh, plan = town
    screen = farthest(mesh)
    assert gets_mbps(mesh, plan, screen) < 4.5
    now = api.conditions(mesh, least_mbps={screen.id: least_mbps})
    assert api.unmet_guarantees(mesh, plan, now)
    for each in every_way(mesh, plan, now):
        assert gets_mbps(mesh, each, screen) >= min(least_mbps, 6)
        assert not left_dark(mesh, each, now) and not api.unmet_guarantees(mesh, each, now)


@pytest.mark.parametrize(
    ("slots", "verdict"), [(30, "gets 3.6: met"), (20, "the guarantees cannot all be met")]
)
def test_plan_says_what_a_guarantee_costs_or_that_it_cannot_be_met(tmp_path, capsys, slots, verdict):
    file = json.loads(mesh_json(sketch("gacd", "gef", "ghi", asks=4, radio=Radio(slots=slots))))
    file["access_points"][3]["least_mbps"] = 3.6
    (tmp_path / "mesh.json").write_text(json.dumps(file))
    assert main(["plan", str(tmp_path / "mesh.json"), "--steps", "5", "--out", str(tmp_path / "plan")]) == 0
    said = capsys.readouterr().out
    assert verdict in said
    paying, free = re.search(r"is (\S+) Mbps with the guarantees and (\S+) without", said).groups()
    assert float(paying) < float(free)


@settings(max_examples=30, deadline=None)
@given(any_mesh(slots=(16, 30)), st.data())
def test_any_orders_on_any_mesh_give_valid_plans(mesh, data):
    mesh = dataclasses.replace(mesh, radio=replace(mesh.radio, slot_bytes=1400))
    drained = data.draw(st.frozensets(st.integers(0, len(mesh.relays) - 1), max_size=3))
    least = data.draw(st.lists(st.floats(0.1, 8), max_size=min(3, len(mesh.access_points))))
    now = replace(Conditions.of(mesh), drained=drained, least_mbps=tuple(enumerate(least)))
    for each in every_way(mesh, api.plan(mesh, steps=2), now):
        assert each.drained == drained and not any(each.rows[relay].slots for relay in drained)
