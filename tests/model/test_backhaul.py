"""Backhaul links in mesh, plan and scenario files."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.model.plan import Conditions, Plan, load_plan, plan_json
from lanterncast.model.resolving import resolve
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.scenario import parse_action, parse_event, parse_scenario
from lanterncast.model.score import score
from lanterncast.model.world import World

DISH = {"ends": ["c", "b"], "mbps": 100}


def document(*backhaul):
    """a - b and c - d on the air, with an access point on d."""
    return {
        "name": "two halves",
        "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}, {"mbps": 2.0, "slots": 2}],
        "relays": [{"id": name, "x": 5000 * n, "y": 0, "gateway": not n} for n, name in enumerate("abcd")],
        "links": [["a", "b"], ["c", "d"]],
        "backhaul": backhaul,
        "access_points": [{"id": "ap", "relay": "d", "asks": 3}],
    }


def mesh_with(*backhaul):
    return parse_mesh(json.dumps(document(*backhaul)))


@pytest.mark.parametrize(
    ("given", "meant"),
    [
        ({}, Backhaul((2, 1), 100)),
        ({"loss": 0.1}, Backhaul((2, 1), 100, 0.1, 0.1)),
        ({"loss": 0.1, "loss_back": 0}, Backhaul((2, 1), 100, 0.1, 0)),
        ({"loss_back": 0.2, "delay_ms": 7, "assumed": True}, Backhaul((2, 1), 100, 0, 0.2, 7, assumed=True)),
    ],
)
def test_a_backhaul_link_is_saved_as_it_was_read(given, meant):
    mesh = mesh_with(DISH | given)
    assert mesh.backhaul == (meant,)
    assert json.loads(mesh_json(mesh))["backhaul"] == [DISH | given]


@pytest.mark.parametrize(
    ("backhaul", "cause"),
    [
        ([DISH | {"ends": ["b", "b"]}], "joins relay 'b' to itself"),
        ([DISH | {"ends": ["b", "z"]}], "unknown relay 'z'"),
        ([DISH, DISH | {"ends": ["b", "c"]}], "'b' to 'c' is listed twice"),
        ([{"ends": ["b", "c"]}], "missing required field `mbps`"),
        ([DISH | {"mbps": 0}], r"backhaul\[0\].mbps"),
        ([DISH | {"mbps": "nan"}], r"backhaul\[0\].mbps"),
        ([DISH | {"loss": 5}], r"backhaul\[0\].loss"),
        ([DISH | {"delay_ms": -1}], r"backhaul\[0\].delay_ms"),
    ],
)
def test_a_bad_backhaul_link_is_refused_with_its_cause(backhaul, cause):
    with pytest.raises(UserError, match=cause):
        mesh_with(*backhaul)


def test_backhaul_joins_relays_and_adds_no_interference():
    mesh, without = mesh_with(DISH), mesh_with()
    assert mesh.hops() == {0: 0, 1: 1, 2: 2, 3: 3}
    assert mesh.hops({(2, 1)}) == mesh.hops(drained={1}) == without.hops() == {0: 0, 1: 1}
    assert (mesh.interference != without.interference).nnz == 0


def test_only_what_a_plan_must_fit_is_in_the_fingerprint():
    mesh, lossy = mesh_with(DISH), mesh_with(DISH | {"loss": 0.1})
    assert len({mesh.fingerprint, mesh_with().fingerprint, mesh_with(DISH | {"mbps": 2}).fingerprint}) == 3
    assert lossy.fingerprint == mesh.fingerprint
    assert lossy.digest != mesh.digest == mesh_with(DISH | {"ends": ["b", "c"]}).digest


def test_a_mesh_with_no_backhaul_is_known_as_it_was_in_release_0_4():
    mesh = mesh_with()
    assert (mesh.fingerprint, mesh.digest) == ("01534411a2102c56", "2f39baa4812ed2a1")
    assert b"backhaul" not in mesh_json(mesh)


ALL = ((0,), (1, 2), (3, 4))
ACROSS = Plan(
    1,
    4,
    (
        Row(None, ALL, ((0, 9),)),
        Row(0, (), ((1, 9),), backhaul=((2, 3),)),
        Row(1, ALL, ((0, 9),)),
        Row(2, (), ((1, 9),)),
    ),
)


def with_row(relay, **changes):
    rows = list(ACROSS.rows)
    rows[relay] = replace(rows[relay], **changes)
    return replace(ACROSS, rows=tuple(rows))


def test_a_plan_may_have_a_parent_across_backhaul(tmp_path):
    mesh = mesh_with(DISH)
    (tmp_path / "plan.json").write_bytes(plan_json(ACROSS, mesh))
    rows = json.loads(plan_json(ACROSS, mesh))["relays"]
    assert rows["b"]["backhaul"] == {"c": 3}
    assert "backhaul" not in rows["a"]
    assert load_plan(tmp_path / "plan.json", mesh) == ACROSS
    assert broken_rules(mesh, ACROSS) == []
    assert (score(mesh, ACROSS).floor_mbps, score(mesh, ACROSS).depth) == (2, 3)


@pytest.mark.parametrize(
    ("plan", "breach"),
    [
        (with_row(1, backhaul=((2, 2),)), "'c' sends 3 layers but receives 2"),
        (with_row(1, backhaul=()), "'c' sends 3 layers but receives 0"),
        (with_row(0, slots=ALL[:2]), "'b' sends 3 layers but receives 2"),
        (with_row(1, backhaul=((2, 3), (3, 1))), "'b' has no backhaul link to 'd'"),
        (with_row(1, backhaul=((2, 4),)), "'b' sends 4 layers to 'c', of 3"),
        (with_row(1, drained=True), "'b' is drained, yet sends on backhaul"),
        (with_row(3, turns=()), "'d' has no control turn"),
    ],
)
def test_backhaul_has_rules_of_its_own(plan, breach):
    for since in (None, ACROSS):
        assert f"relay {breach}" in broken_rules(mesh_with(DISH), plan, since)


def test_a_backhaul_link_carries_no_more_than_its_mbps():
    mesh, thinned = mesh_with(DISH | {"mbps": 1.6}), replace(ACROSS, ladder=(1, 2, 1))
    assert broken_rules(mesh, thinned) == []
    for since in (None, thinned):
        assert broken_rules(mesh, ACROSS, since) == [
            "relay 'b' sends 2 Mbps to 'c', on a backhaul link of 1.6"
        ]


@pytest.mark.parametrize(
    ("dish", "now", "reachable"),
    [
        ({"mbps": 0.8, "loss": 0.2}, {}, 1),
        ({"mbps": 0.79}, {}, 0),
        ({"loss_back": 0.21}, {}, 0),
        ({}, {"losses": (((2, 1), 0.3),)}, 0),
        ({}, {"down_links": frozenset({(2, 1)})}, 0),
        ({}, {"dead_relays": frozenset({2})}, 0),
        ({}, {"drained": frozenset({1})}, 0),
    ],
)
def test_only_usable_backhaul_makes_an_access_point_reachable(dish, now, reachable):
    mesh = mesh_with(DISH | dish)
    assert score(mesh, ACROSS, replace(Conditions.of(mesh), **now)).access_points == reachable


def test_an_event_may_name_only_backhaul_that_the_mesh_has():
    with pytest.raises(UserError, match="no backhaul link from 'a' to 'b'"):
        parse_scenario('{"seconds": 9}\n{"at": 1, "do": "cut", "backhaul": [["a", "b"]]}', mesh_with(DISH))
    with pytest.raises(UserError, match="throttle needs 'backhaul'"):
        parse_action({"do": "throttle", "mbps": 1}, mesh_with(DISH), 3, 1)
    lossy = parse_action({"do": "loss", "rate": 0.5, "backhaul": ["all"]}, mesh_with(), 3, 1)
    assert resolve(World(mesh_with()), lossy).links == ()


def test_an_event_acts_on_the_kind_of_link_that_it_names():
    mesh = mesh_with(DISH, {"ends": ["a", "b"], "mbps": 50, "loss": 0.05})
    world = World(mesh)

    def do(verb, **fields):
        action = resolve(world, parse_event({"at": 0, "do": verb} | fields, mesh, 3, "event"))
        recorded = msgspec.to_builtins(action.named(mesh))
        assert resolve(world, parse_event(recorded, mesh, 3, "record")) == action
        world.apply(action)
        return sorted(world.reachable())

    assert do("cut", links=[["a", "b"]]) == [0, 1, 2, 3]
    assert do("cut", backhaul=[["a", "b"]]) == [0]
    assert do("mend", links=["all"]) == [0, 1, 2, 3]
    assert world.cut == {(1, 0)}
    assert do("loss", rate=0.3, backhaul=[["c", "b"]], one_way=True) == [0, 1]
    assert (world.way_loss, world.backhaul_loss) == ({}, {(0, 1): 0.05, (1, 0): 0.05, (2, 1): 0.3})
    assert do("loss", rate=0) == [0, 1]
    assert do("loss", rate=0, backhaul=["all"]) == [0, 1, 2, 3]
    assert do("throttle", backhaul=[["b", "c"]], mbps=0.7) == [0, 1]
    assert do("throttle", backhaul=[["b", "c"]]) == [0, 1, 2, 3]
