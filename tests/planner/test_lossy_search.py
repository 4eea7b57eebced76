"""First plans and scores where links lose packets from the start."""

import json
from dataclasses import replace
from pathlib import Path

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import received_layers, score
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.planner.what_if import score_under_loss
from tests.planner.test_headroom import price
from tests.planner.test_search import drawn
from tests.simulation.stories import sketch

WEAK = [
    str(Path(__file__).parents[1] / "maps" / "faults" / f"weak.{part}.csv") for part in ("sites", "links")
]
TRIANGLE = [(0, 1), (1, 2), (0, 2)]


def lossy(mesh, losses):
    return replace(mesh, link_loss=tuple(sorted(losses.items())))


def test_an_imported_weak_link_is_not_the_way_to_the_barn(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert main(["import", *WEAK, "--out", "mesh.json"]) == 0
    assert main(["plan", "mesh.json", "--out", "plan.json"]) == 0
    assert json.loads(Path("plan.json").read_text())["relays"]["barn"]["parent"] == "mill"


def test_a_lossy_link_is_taken_where_it_is_cheaper_than_another_sender():
    mesh = lossy(drawn(TRIANGLE, {2: 2}, slots=1 + price(10, 0.2), layers=(1, 9)), {(0, 2): 0.2})
    plan = find_plan(mesh, reserve=False)
    assert (plan.rows[2].parent, score_under_loss(mesh, plan).floor) == (0, 2)


def test_the_search_gives_each_listener_to_the_sender_that_reaches_it_cheaply():
    """Relays 1 and 2 must both send, and each has a lossy link to the other's listener."""
    links = [(0, 1), (0, 2), (1, 3), (2, 4), (1, 5), (1, 6), (2, 5), (2, 6)]
    mesh = drawn(links, dict.fromkeys(range(3, 7), 2), slots=31, layers=(1, 9))
    plan = find_plan(mesh := lossy(mesh, {(1, 6): 0.2, (2, 5): 0.2}), steps=20)
    assert [row.parent for row in plan.rows[5:]] == [1, 2]
    assert score_under_loss(mesh, plan).floor == 2


def test_a_listener_takes_the_better_of_two_senders():
    square = drawn([(0, 1), (0, 2), (1, 3), (2, 3), (1, 4), (2, 5)], {3: 2, 4: 2, 5: 2}, slots=40)
    for bad, good in ((1, 2), (2, 1)):
        assert find_plan(lossy(square, {(bad, 3): 0.05})).rows[3].parent == good


def test_a_sender_has_slots_for_its_losses_and_the_ladder_pays():
    dry = drawn([(0, 1), (1, 2)], {2: 2}, slots=21, layers=(1, 9))
    wet = lossy(dry, {(0, 1): 0.2, (1, 2): 0.2})
    plan = find_plan(wet)
    assert broken_rules(wet, plan) == []
    assert sum(map(len, plan.rows[0].slots)) > sum(plan.ladder)
    assert price(sum(plan.ladder), 0.2) <= 10 < price(sum(plan.ladder) + 1, 0.2)
    assert 1.4 < score_under_loss(wet, plan).floor_mbps == score(wet, plan).floor_mbps < 2
    assert (score(dry, find_plan(dry)).floor_mbps, score_under_loss(wet, find_plan(dry)).floor_mbps) == (2, 1)


def test_a_hopeless_link_gets_the_base_only_from_slots_left_over():
    for slots, beyond in ((5, 0), (6, 1)):
        mesh = lossy(drawn([(0, 1), (1, 2), (2, 3)], {2: 2, 3: 2}, slots=slots), {(2, 3): 0.7})
        plan = find_plan(mesh)
        assert received_layers(mesh, plan)[2:] == [2, beyond]
        assert (score(mesh, plan).access_points, score(mesh, plan).floor_mbps) == (1, 2)


def test_a_tree_that_hangs_on_an_unusable_link_scores_only_the_base_there():
    mesh = lossy(drawn(TRIANGLE, {2: 2}, slots=9), {(0, 2): 0.7})
    mesh = replace(mesh, radio=Radio(slots=9, slot_bytes=1290))  # The API refuses rates that no slot carries.
    plan = Plan(1, 3, (Row(None, ((0,), (1,)), ((0, 8),)), Row(0, (), ((1, 8),)), Row(0, (), ((2, 8),))))
    assert score(mesh, plan).floor_mbps == score(mesh, plan, api.conditions(mesh)).floor_mbps == 1
    mended = api.conditions(mesh, losses={("r2", "r0"): 0})
    assert score(mesh, plan, mended).floor_mbps == 2


def test_the_base_is_planned_even_where_its_losses_find_no_room():
    mesh = lossy(drawn([(0, 1), (1, 2)], {2: 1}, slots=3), {(0, 1): 0.2, (1, 2): 0.2})
    assert score(mesh, find_plan(mesh)).floor_mbps == 2


def test_w441_conditions_keep_the_better_direction_of_each_link_that_they_do_not_override():
    mesh = sketch("gab").with_way_loss({(0, 1): 0.02, (1, 0): 0.15, (1, 2): 0.15, (2, 1): 0.03})
    assert api.conditions(mesh) == Conditions.of(mesh)
    assert api.conditions(mesh, losses={("a", "b"): 0.1}).lesser_losses == (((0, 1), 0.02),)
