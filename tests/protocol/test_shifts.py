from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
from msgspec import structs

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import Radio
from lanterncast.model.score import received_layers, score
from lanterncast.planner.search import find_plan
from lanterncast.protocol.beliefs import Beliefs
from lanterncast.protocol.cable import AllGoodFact, AskFact, LinkFact, Report
from lanterncast.protocol.ledger import Ledger
from lanterncast.protocol.policy import HOLD_DOWN_S
from lanterncast.protocol.shifts import MAKESHIFT_S, SHIFT_S
from tests.protocol.control_room import ControlRoom

SECOND = 100


def greedy(mesh):
    """Every access point asks for everything, all night."""
    return replace(mesh, access_points=tuple(structs.replace(point, asks=5) for point in mesh.access_points))


TOWN = greedy(generate_city(80, seed=5))


def watch(room, seconds):
    """By second and access point, the layers that the newest commit brings."""
    homes, seen = [point.relay for point in room.mesh.access_points], []
    for _ in range(seconds):
        room.wait(SECOND)
        seen.append(np.array(received_layers(room.mesh, room.newest.plan))[homes])
    return np.array(seen)


def most_changes_in_a_minute(seen):
    changes = np.diff(seen, axis=0) != 0
    return max(changes[start : start + 60].sum(axis=0).max() for start in range(len(changes)))


def shift_jobs(room):
    return [frame for frame, job in room.jobs if job.claims]


@pytest.fixture(scope="module")
def night():
    return watch(ControlRoom(TOWN), 200)


def test_everyone_has_the_floor_always_and_the_next_layer_for_a_fair_share_of_the_night(night):
    assert night.min() == 4
    assert (night == 4).any(axis=1).all()
    assert (night == 5).mean(axis=0).min() >= 0.25


def test_after_its_first_rise_nobody_changes_layer_over_three_times_a_minute(night):
    assert most_changes_in_a_minute(night[20:]) == 3


def test_a_new_leader_goes_on_with_those_who_have_waited():
    room = ControlRoom(TOWN)
    waited = watch(room, 14)[-1] == 4
    room.do("kill", "leader")
    then = watch(room, 5)[-1]
    assert (then[waited] == 5).mean() > 0.7 > (then[~waited] == 5).mean()


def test_controllers_that_have_lost_their_ledgers_wait_out_a_shift():
    room = ControlRoom(TOWN)
    room.wait(5 * SECOND)
    room.do("kill", 0, 1, 2)
    room.do("restart", "all")
    room.wait(25 * SECOND)
    first, second = shift_jobs(room)
    assert first < 5 * SECOND and second > 20 * SECOND


def test_a_repair_does_not_wait_for_the_search_for_a_shift():
    room = ControlRoom(TOWN)
    while not shift_jobs(room):
        room.wait(1)
    child, parent = room.cut_a_tree_link()
    room.wait(20)
    assert room.newest.plan.rows[child].parent != parent


def test_a_shift_that_a_failure_overtakes_is_mended_and_not_searched_for_again():
    room = ControlRoom(TOWN)
    while not shift_jobs(room):
        room.wait(1)
    child, parent = room.cut_a_tree_link()
    layers = watch(room, round(HOLD_DOWN_S) + 2)[-1]
    assert [job.draft is not None for _, job in room.jobs if job.claims] == [False, True]
    assert layers.min() == 4 and (layers == 5).mean() > 0.4
    assert room.newest.plan.rows[child].parent != parent


def test_a_city_with_room_for_everyone_has_no_rota():
    room = ControlRoom(greedy(generate_city(80, seed=5, radio=Radio(slots=240))))
    assert watch(room, 20).min() == 5
    assert shift_jobs(room) == []


def test_a_city_too_tight_for_wide_shifts_keeps_its_plan_and_seldom_looks_again():
    room = ControlRoom(greedy(generate_city(200, seed=7, shape="ring", radio=Radio(slots=80))))
    assert most_changes_in_a_minute(watch(room, 45)[2:]) == 0
    gaps = [later - earlier for earlier, later in pairwise(shift_jobs(room))]
    assert len(gaps) >= 2 and all(later > 2 * earlier for earlier, later in pairwise(gaps))


def test_shifts_that_serve_under_half_of_a_city_begin_at_once():
    seen = watch(ControlRoom(greedy(generate_city(120, seed=2, radio=Radio(slots=100)))), 60)
    served = (seen == 5).mean(axis=1)
    assert seen.min() == 4
    assert 0.25 <= served[3] <= served.max() < 0.5
    assert (seen == 5).any(axis=0).mean() > 0.7


@pytest.mark.parametrize("mended", [False, True])
def test_a_shift_that_was_planned_round_a_failure_ends_early_once_that_is_over(mended):
    room = ControlRoom(TOWN)
    leaf = next(relay for relay, row in enumerate(room.newest.plan.rows) if not row.slots)
    room.facts += [LinkFact(near, room.frame, leaf, leaf, (), ()) for near in TOWN.neighbours[leaf]]
    room.wait(6 * SECOND)
    [begun] = shift_jobs(room)
    if mended:
        room.facts.append(AllGoodFact(leaf, room.frame))
    room.wait(16 * SECOND)
    lasted_s = (shift_jobs(room)[1] - begun) / SECOND
    assert lasted_s == pytest.approx(MAKESHIFT_S if mended else SHIFT_S, abs=1)


def test_one_access_point_that_is_always_short_outweighs_several_that_take_turns_at_it():
    newest, beliefs = ControlRoom(TOWN).newest, Beliefs(TOWN)
    received, ledger = received_layers(TOWN, newest.plan), Ledger(TOWN, beliefs)
    steady, busy, *_ = (r for r, at in enumerate(TOWN.access_points_at) if len(at) == 2 and received[r] == 4)
    for frame in range(0, 40 * SECOND, 25):
        # Half way, one of the busy relay's two goes from 5 layers to 1, and then the other from 2 to 5.
        turn = [(0, 1, 0, 0, 1), (1, 1, 0, 0, 0), (1, 0, 0, 0, 1)][1 + np.sign(frame - 20 * SECOND)]
        facts = [AskFact(steady, frame, (0, 1, 0, 0, 1), 2), AskFact(busy, frame, turn, 2)]
        beliefs.hear(frame, Report(TOWN.gateways[0], frame, facts))
        ledger.enter(frame, newest)
    claims = ledger.claims()
    assert claims[steady] > 100 * claims[busy] > 0


def test_a_worn_plan_is_renewed_once_and_nobody_loses_a_layer_by_it():
    mesh = greedy(generate_city(120, seed=5, shape="strip", radio=Radio(slots=240)))
    stored = ControlRoom(mesh).store.contents
    worn = structs.replace(stored.commit, plan=find_plan(mesh, ordered=False))
    room = ControlRoom(mesh, stored=structs.replace(stored, commit=worn), run_id="the next run")
    before = score(mesh, room.newest.plan).base_wraps
    assert watch(room, 200).min() == 5
    assert 2 * score(mesh, room.newest.plan).base_wraps <= before > 0
    assert (sum(job.renew for _, job in room.jobs), len(room.commits)) == (2, 1)


@pytest.mark.parametrize(("frame_ms", "shifts"), [(20, True), (25, False)])
def test_there_is_no_rota_where_frames_are_too_long_to_bridge_a_switch(frame_ms, shifts):
    room = ControlRoom(replace(TOWN, radio=Radio(frame_ms=frame_ms)))
    room.wait(10 * SECOND)
    assert bool(shift_jobs(room)) == shifts
