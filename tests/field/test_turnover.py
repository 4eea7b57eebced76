"""D100: no plan of a new set-up is committed while the one before it may be on the air."""

from types import SimpleNamespace

import pytest

from lanterncast.controller.turnover import FADING_S, Turnover

EVERYBODY = {"head-end 0", "head-end 1", "gateway 0"}
OLD, NEW = (SimpleNamespace(run_id=name) for name in ("old", "new"))


@pytest.mark.parametrize("newest", [OLD, None], ids=["the store stayed", "the controllers moved"])
@pytest.mark.parametrize(
    ("reached", "strangers", "awaited"),
    [
        (EVERYBODY - {"head-end 0"}, set(), "head-end 0"),
        (EVERYBODY - {"gateway 0"}, set(), "gateway r0"),
        (EVERYBODY, {"gateway 7", "controller 2"}, "the former gateway 7"),
    ],
)
def test_d100_it_waits_for_each_who_may_keep_the_old_air_going(newest, reached, strangers, awaited):
    turnover = Turnover("new", 2, {"gateway 0": "r0"}, has_moved=newest is None)
    assert all(turnover.holds(newest, reached, strangers, now_s) for now_s in (0, 100))
    assert turnover.awaited == [awaited] and turnover.holds(newest, EVERYBODY, set(), 110)
    assert not turnover.holds(newest, EVERYBODY, {"controller 2"}, 100 + FADING_S)


def test_neither_a_first_start_nor_a_later_restart_waits():
    assert not Turnover("new", 2, {}).holds(None, set(), set(), 0)
    assert not Turnover("new", 2, {"gateway 0": "r0"}).holds(NEW, set(), {"gateway 0"}, 0)


def test_t484_a_lost_store_waits_for_no_dead_gateway_but_only_for_old_nodes_that_dial():
    turnover = Turnover("new", 2, {"gateway 0": "r0"})
    assert not turnover.holds(None, {"head-end 0"}, set(), 0)
    assert turnover.holds(None, set(), {"gateway 0"}, 1) and turnover.holds(None, set(), set(), FADING_S)
    assert not turnover.holds(None, set(), set(), 1 + FADING_S)
