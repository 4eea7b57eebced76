"""Q4: every way into the API makes the checks that files get."""

import json
from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.model.mesh import AccessPoint, Layer, Radio
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from tests.planner.test_true_answers import street

MESH = street(9, losses=[((relay, relay + 1), 0.02) for relay in range(8)])
CALM = api.conditions(MESH)
TAKE_A_PLAN = {
    "repair": api.repair,
    "improve": lambda mesh, plan, now: api.improve(mesh, plan, now, steps=0, seed=0),
    "score": api.score,
}
TAKE_A_MESH = TAKE_A_PLAN | {
    "plan": lambda mesh, plan, now: api.plan(mesh, now, steps=0),
    "floor_bound": lambda mesh, plan, now: api.floor_bound(mesh, now, seconds=0),
}


@pytest.fixture(scope="module")
def plan():
    return api.plan(MESH, steps=0)


def with_row(plan, relay, **changes):
    row = structs.replace(plan.rows[relay], **changes)
    return structs.replace(plan, rows=(*plan.rows[:relay], row, *plan.rows[relay + 1 :]))


@pytest.mark.parametrize("call", TAKE_A_PLAN.values(), ids=TAKE_A_PLAN)
def test_a_plan_that_does_not_fit_its_mesh_is_refused(call, plan):
    for mesh, unfit, cause in [
        (replace(MESH, radio=Radio(interference_m=5000)), plan, "interfere and share a slot"),
        (replace(MESH, radio=Radio(slots=60)), plan, "outside the frame"),
        (MESH, with_row(plan, 5, parent=6), "but receives 0"),
        (MESH, with_row(plan, 5, parent="r4"), "wrong type"),
        (MESH, structs.replace(plan, rows=plan.rows[:3]), "3 rows for 9 relays"),
    ]:
        with pytest.raises(api.UserError, match=cause):
            call(mesh, unfit, CALM)


@pytest.mark.parametrize("call", TAKE_A_MESH.values(), ids=TAKE_A_MESH)
def test_a_mesh_that_no_file_could_hold_is_refused(call, plan):
    for changes, cause in [
        ({"layers": (*MESH.layers[:4], Layer(60, 6))}, "its slots carry"),
        ({"radio": Radio(slots=0)}, "slots"),
        ({"radio": Radio(guard_us=100)}, "as long as a slot"),
        ({"links": (*MESH.links, (3, 99))}, "names a relay that it lacks"),
        ({"links": (*MESH.links, (3, 1))}, "the lower relay first"),
        ({"access_points": (AccessPoint("ap", -1, 1),)}, "by position"),
        ({"link_loss": (((0, 1), 7),)}, "link_loss"),
        ({"relays": MESH.relays[1:] * 2}, "listed twice"),
    ]:
        with pytest.raises(api.UserError, match=cause):
            call(replace(MESH, **changes), plan, CALM)


@pytest.mark.parametrize("call", TAKE_A_MESH.values(), ids=TAKE_A_MESH)
def test_another_meshs_conditions_are_refused(call, plan):
    ring = street(9, ring=True)
    for foreign in (api.conditions(street(4)), api.conditions(ring, cut_links=[("r0", "r8")])):
        with pytest.raises(api.UserError, match="the conditions"):
            call(MESH, plan, foreign)


@pytest.mark.parametrize(
    "wrong",
    [
        {"asks": {"ap1": 2.5}},
        {"asks": {"ap1": "2"}},
        {"viewers": {"ap1": None}},
        {"losses": {("r0", "r1"): "0.1"}},
        {"cut_links": ("r0", "r1")},
        {"dead_relays": "r1"},
    ],
)
def test_conditions_of_the_wrong_type_are_refused(wrong):
    with pytest.raises(api.UserError):
        api.conditions(MESH, **wrong)


def test_options_of_the_wrong_type_are_refused(plan):
    for wrong in (
        {"spared": {"r1"}},
        {"spared": {9}},
        {"earlier": with_row(plan, 5, parent=6)},
        {"steps": "9"},
    ):
        with pytest.raises(api.UserError):
            api.improve(MESH, plan, CALM, **{"steps": 0, "seed": 0} | wrong)


def test_a_mesh_file_may_leave_its_radio_out_and_is_always_written_with_one():
    """E10: docs/formats.md gives the radio defaults."""
    file = json.loads(mesh_json(MESH))
    del file["radio"]
    assert json.loads(mesh_json(parse_mesh(json.dumps(file)))) == json.loads(mesh_json(MESH))
