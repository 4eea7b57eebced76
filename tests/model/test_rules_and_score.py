from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.model.plan import Conditions, Plan, ladder_within
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share, heard_layers, received_layers, score

# a - b - c - d in a line, with a detour a - e - c; f has no link. Only a and d do not interfere.
MESH = Mesh(
    name="line",
    radio=Radio(slots=10, interference_m=1),
    layers=(Layer(1, 1), Layer(3, 2)),
    relays=tuple(Site(name, 100 * x, 0, gateway=name == "a") for x, name in enumerate("abcdef")),
    links=((0, 1), (1, 2), (2, 3), (0, 4), (2, 4)),
    access_points=(AccessPoint("near", 1, 2), AccessPoint("far", 3, 2), AccessPoint("lost", 5, 1)),
)
PLAN = Plan(
    epoch=1,
    cycle_frames=4,
    rows=(
        Row(None, ((3,), (4, 5)), ((0, 9),)),
        Row(0, ((1,),), ((1, 9),)),
        Row(1, ((2,),), ((2, 9),)),
        Row(2, (), ((0, 9),)),
        Row(0, ((6,),), ((3, 9),)),
        Row(),
    ),
)


def changed(relay, **fields):
    rows = list(PLAN.rows)
    rows[relay] = structs.replace(rows[relay], **fields)
    return structs.replace(PLAN, rows=tuple(rows))


def test_relays_three_links_apart_may_share_slots_and_turns():
    assert broken_rules(MESH, changed(3, slots=((3,),))) == []


@pytest.mark.parametrize(
    ("plan", "breach"),
    [
        (changed(2, slots=((4,),)), "relays 'a' and 'c' interfere and share a slot"),
        (changed(2, turns=((0, 9),)), "relays 'a' and 'c' interfere and share a slot"),
        (changed(2, turns=((2, 5),)), "relays 'a' and 'c' interfere and share a slot"),
        (changed(0, turns=((0, 2),)), "relays 'a' and 'c' interfere and share a slot"),
        (changed(2, slots=((2,), (7, 8))), "relay 'c' sends 2 layers but receives 1"),
        (changed(1, parent=2), "relay 'b' sends 1 layers but receives 0"),
        (changed(0, slots=((3,), (4,))), "relay 'a' has 1 slots for layer 2, which needs 2"),
        (changed(0, slots=((3,), (3, 4))), "relay 'a' uses a slot twice"),
        (changed(0, slots=((3,), (4, 5), (7,))), "relay 'a' has slots for 3 layers, of 2"),
        (changed(1, slots=((10,),)), "relay 'b' has a slot outside the frame"),
        (changed(1, slots=((-1,),)), "relay 'b' has a slot outside the frame"),
        (changed(1, turns=((4, 9),)), "relay 'b' has a turn outside the cycle"),
        (changed(3, turns=()), "relay 'd' has no control turn"),
        (changed(3, parent=0), "relay 'd' has no link to its parent"),
        (changed(0, parent=1), "relay 'a' is a gateway, yet has a parent"),
        (structs.replace(PLAN, cycle_frames=33), "cycle_frames is 33, not 1 to 32"),
        (structs.replace(PLAN, rows=PLAN.rows[:2]), "the plan has 2 rows for 6 relays"),
    ],
)
def test_each_breach_is_named(plan, breach):
    assert breach in broken_rules(MESH, plan)


def test_distance_alone_makes_relays_interfere():
    wide = replace(MESH, radio=Radio(slots=10, interference_m=300))
    assert broken_rules(wide, PLAN) == ["relays 'a' and 'd' interfere and share a slot"]


def test_the_score_counts_only_reachable_access_points():
    got = score(MESH, PLAN)
    assert (got.short, got.floor, got.access_points, got.mean_mbps) == ((0, 1), 1, 2, 2.0)
    assert (got.senders, got.depth, got.base_wraps) == (4, 3, 2)  # Slot 2 is too soon after slot 1.
    assert score(MESH, changed(2, slots=((7,),))).base_wraps == 1
    assert control_share(MESH, PLAN) == 0.1


def test_viewers_only_break_ties():
    few, many = (score(MESH, PLAN, Conditions((2, 2, 1), (1, viewers, 1))) for viewers in (1, 50))
    worse = score(MESH, changed(2, slots=()), Conditions((2, 2, 1), (0, 0, 0)))
    assert few.rank < many.rank < worse.rank


def test_a_cut_ends_a_branch_of_the_tree_but_a_standby_is_still_heard():
    cut = {(0, 1)}
    assert received_layers(MESH, PLAN, cut) == [2, 0, 0, 0, 2, 0]
    assert heard_layers(MESH, PLAN, cut) == [2, 1, 1, 1, 2, 0]


def test_a_thinned_layer_is_worth_its_share_and_leaves_its_askers_short():
    rows = (
        Row(None, ((3,), (4,)), ((0, 9),)),
        Row(0, ((1,), (5,)), ((1, 9),)),
        Row(1, ((2,), (7,)), ((2, 9),)),
    )
    thin = Plan(1, 4, (*rows, *PLAN.rows[3:]), ladder=(1, 1))
    got = score(MESH, thin)
    assert broken_rules(MESH, thin) == []
    assert (got.floor, got.floor_mbps, got.short, got.missing, got.mean_mbps) == (1, 2, (0, 2), (0, 0), 2)
    assert got.rank < score(MESH, PLAN).rank
    assert score(MESH, thin, Conditions((1, 1, 1), (1, 1, 1))).floor_mbps == 3


def test_one_slot_more_never_shrinks_a_layer():
    mesh = replace(MESH, layers=(Layer(1, 2), Layer(3, 2), Layer(4, 3)))
    assert [ladder_within(mesh, slots) for slots in range(1, 9)] == [
        ((2, 1, 1), 1), ((2, 1, 1), 1), ((2, 1, 1), 2), ((2, 2, 1), 2),
        ((2, 2, 1), 3), ((2, 2, 2), 3), ((2, 2, 3), 3), ((2, 2, 3), 3),
    ]  # fmt: skip
