"""D100: no plan of a new set-up is committed while the one before it may be on the air."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from lanterncast.model.alteration import alteration
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.turnover import FADING_S, Turnover
from lanterncast.nodes.head_end.airing import Airing
from lanterncast.protocol.messages.cable import HeadEndStatus
from tests.simulation.stories import sketch
from tests.viewers.rooftop import eventually

EVERYBODY = {"head-end 0", "head-end 1", "gateway 0"}
MESH = sketch("gab")
OLD, NEW = (SimpleNamespace(run_id=name, orders=StandingOrders()) for name in ("old", "new"))


@pytest.mark.parametrize("newest", [OLD, None], ids=["the store stayed", "the controllers moved"])
@pytest.mark.parametrize(
    ("reached", "strangers", "awaited"),
    [
        (EVERYBODY - {"head-end 0"}, set(), "head-end 0"),
        (EVERYBODY - {"gateway 0"}, set(), "gateway g"),
        (EVERYBODY, {"gateway 7", "controller 2"}, "the former gateway 7"),
    ],
)
def test_d100_it_waits_for_each_who_may_keep_the_old_air_going(newest, reached, strangers, awaited):
    turnover = Turnover("new", 2, MESH, ["g"], has_moved=newest is None)
    assert all(turnover.holds(newest, reached, strangers, now_s) for now_s in (0, 100))
    assert turnover.awaited == [awaited] and turnover.holds(newest, EVERYBODY, set(), 110)
    assert not turnover.holds(newest, EVERYBODY, {"controller 2"}, 100 + FADING_S)


def test_neither_a_first_start_nor_a_later_restart_waits():
    assert not Turnover("new", 2, MESH, []).holds(None, set(), set(), 0)
    assert not Turnover("new", 2, MESH, ["g"]).holds(NEW, set(), {"gateway 0"}, 0)


def test_t484_a_lost_store_waits_for_no_dead_gateway_but_only_for_old_nodes_that_dial():
    turnover = Turnover("new", 2, MESH, ["g"])
    assert not turnover.holds(None, {"head-end 0"}, set(), 0)
    assert turnover.holds(None, set(), {"gateway 0"}, 1) and turnover.holds(None, set(), set(), FADING_S)
    assert not turnover.holds(None, set(), set(), 1 + FADING_S)


@pytest.mark.parametrize(("set_up", "waits"), [("new 1", False), ("new 3", True)])
def test_t484_nor_does_it_after_the_controllers_moved_if_a_head_end_has_aired_this_set_up(
    tmp_path, set_up, waits
):
    Airing(path := tmp_path / "aired", "new 1").noted_in(HeadEndStatus(1, epoch=7, start=0))
    eventually(path.exists)
    turnover = Turnover("new", 1, MESH, ["g"], has_moved=True)
    turnover.hear(Airing(path, set_up).noted_in(HeadEndStatus(2, epoch=0, start=0)))
    assert [turnover.holds(None, {"head-end 0"}, set(), now_s) for now_s in (0, FADING_S)] == [True, waits]


@pytest.mark.parametrize(
    ("founders", "now", "awaited"),
    [
        ({0, 2}, replace(MESH, retired=frozenset({2})), "g"),
        ({0, 2}, MESH, "g"),
        ({0}, MESH.with_gateways({2}), "b"),
        ({0}, MESH.with_gateways({0, 2}), "g"),
    ],
    ids=["removed", "uncabled", "moved", "added"],
)
def test_t2047_it_waits_only_for_gateways_of_the_stored_mesh(founders, now, awaited):
    mesh = MESH.with_gateways(founders)
    stored = SimpleNamespace(run_id="old", orders=StandingOrders(alteration=alteration(mesh, now)))
    turnover = Turnover("new", 1, mesh, ["g", "b"])
    assert turnover.holds(stored, {"head-end 0"}, set(), 0) and turnover.awaited == [f"gateway {awaited}"]
    assert not turnover.holds(stored, {"head-end 0", f"gateway {mesh.relay_index[awaited]}"}, set(), FADING_S)
