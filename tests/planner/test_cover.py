"""The search for a backbone: what it may not lead to, and what single moves could not find."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions, load_plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score
from lanterncast.planner.graphs import new_dice
from lanterncast.planner.search.cover import Cover
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.search.ordering import to_plan
from lanterncast.planner.search.schedule import Schedule
from lanterncast.tools.maps.nights.nights import generate_night
from tests.planner.test_annealing import problem_of
from tests.planner.test_search import CITIES, drawn


def depth_found_on_a_ring(relays, loss):
    """The search starts from senders that go all the way round in one direction, and they fit."""
    links = [(relay, relay + 1) for relay in range(relays - 1)] + [(0, relays - 1)]
    mesh = drawn(links, dict.fromkeys(range(relays), 1), slots=40, layers=(1,), interference_m=0.5)
    mesh = replace(mesh, link_loss=tuple((pair, loss) for pair in sorted(mesh.links) if loss))
    problem, level = problem_of(mesh), (np.arange(relays) < relays - 2).astype(np.int64)
    start = Schedule(problem, level, np.zeros_like(problem.barred))
    found = Cover(start, np.ones(relays, np.int64), problem.barred, new_dice(0)).search([0.0] * 5)
    return score(mesh, to_plan(found)).depth


@pytest.mark.parametrize("loss", [0, 0.15])
@pytest.mark.parametrize(("relays", "is_cut_short"), [(30, False), (90, True)])
def test_a_way_that_is_too_long_is_cut_short(relays, loss, is_cut_short):
    assert (depth_found_on_a_ring(relays, loss) <= 0.75 * relays) == is_cut_short


def test_lantern_bay_has_room_for_a_fourteenth_slot():
    mesh = load_mesh(CITIES / "lantern-bay.json")
    plan = load_plan(Path(__file__).with_name("lantern-bay.fourteen-slots.json"), mesh)
    assert broken_rules(mesh, plan) == []
    assert (sum(plan.ladder), score(mesh, plan).floor_mbps) == (14, pytest.approx(5.6))


def test_a_first_plan_on_lossy_links_finds_a_rung_that_only_just_fits():
    mesh = generate_night("rough", 6020, seconds=1).mesh
    assert score(mesh, find_plan(mesh), Conditions.of(mesh)).floor_mbps == 6.0
