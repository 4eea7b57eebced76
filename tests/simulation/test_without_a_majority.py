"""A failure that the running plan cannot bear, while no new plan can be committed."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.links import Links
from lanterncast.nodes.head_end.fallback_rescue import FallbackRescue
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.test_growth import add
from tests.simulation.watching import dark, longest_break_s, play_out


def longest_starvation_s(directory, disk=None):
    """All controllers die, and one may come back with this `disk`. Then the only feeder of a branch dies."""
    with running(sketch("gacd", "gbec"), directory, reserve=False) as city:
        city.do("kill", controllers=["all"])
        if disk:
            city.do("restart", controllers=[0], disk=disk)
        city.wait(1)
        city.do("kill", relays=["a"])
        city.wait(4)
    return longest_break_s(city.report)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_f15_a_controller_that_started_alone_and_knows_no_commit_calls_the_rescue(disk, tmp_path):
    """Bug F18."""
    assert 0 < longest_starvation_s(tmp_path, disk) < 3


def test_f15_the_base_layer_returns_with_no_controller_at_all(tmp_path):
    assert 0 < longest_starvation_s(tmp_path) < 3


@pytest.mark.parametrize("head_ends", [1, 2])
@pytest.mark.parametrize("way", ["kill", "pause", "isolate"])
def test_f15_so_it_does_if_the_controllers_are_lost_in_the_same_failure(way, head_ends, tmp_path):
    with running(sketch("gacd", "gbec"), tmp_path, reserve=False, head_ends=head_ends) as city:
        city.do(way, controllers=["all"])
        city.do("kill", relays=["a"])
        city.wait(2)
        assert (dark(city), city.rescuing) == ([], True)
        city.do({"kill": "restart", "pause": "resume", "isolate": "rejoin"}[way], controllers=["all"])
        city.wait(4)
        assert (dark(city), city.rescuing) == ([], False)


def test_f15_a_standby_that_has_taken_over_with_no_controller_calls_the_rescue(tmp_path):
    with running(sketch("gacd", "gbec"), tmp_path, reserve=False, head_ends=2) as city:
        city.do("kill", controllers=["all"], head_end=True, relays=["a"])
        city.wait(2.9)
        assert dark(city) == []


def test_f15_with_no_controller_a_relay_that_restarts_costs_nobody_a_layer(tmp_path):
    with running(sketch("gacd", "gbec"), tmp_path, reserve=False) as city:
        city.do("kill", controllers=["all"])
        for _ in range(4):
            city.wait(0.7)
            city.do("kill", relays=["d"])
            city.do("restart", relays=["d"])
            city.wait(2)
        assert (dark(city), city.rescues) == ([], [])


@pytest.mark.parametrize("dead", [[0, 1], [0, 1, 2]])
def test_f15_the_only_head_end_restarts_with_no_majority(tmp_path, dead):
    with running(sketch("ga"), tmp_path) as city:
        city.do("kill", controllers=dead, head_end=True)
        for _ in range(2):
            city.do("restart", head_end=True)
            city.wait(4)
            assert (dark(city), city.rescuing) == ([], True)
            city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(2)
        city.do("restart", controllers=["all"])
        city.wait(5)
        assert (dark(city), city.rescuing) == ([], False)
    assert not city.report.excused and longest_break_s(city.report) < 3


@pytest.mark.parametrize("dead", [[0], [0, 1]])
def test_f15_a_relay_that_the_rescue_has_no_slot_for_is_lit_again(dead, tmp_path):
    mesh = sketch("gacd", "gbec", asks=1, radio=Radio(slots=5))
    crowd = tuple(structs.replace(site, x=0) for site in mesh.relays)
    with running(replace(mesh, layers=mesh.layers[:1], relays=crowd), tmp_path, reserve=False) as city:
        city.do("kill", controllers=dead)
        city.wait(1)
        city.do("kill", relays=[parent_of(city, "c")])
        city.wait(4)
        if len(dead) > 1:  # It takes a new plan, and none may run that a majority has not committed.
            assert dark(city)
            city.do("restart", controllers=dead)
            city.wait(3)
        assert not dark(city)
    assert len(dead) > 1 or longest_break_s(city.report) < 3


def test_f15_both_head_ends_restart_with_no_majority(tmp_path):
    with running(sketch("ga"), tmp_path, head_ends=2) as city:
        city.do("kill", controllers=[0, 1], head_ends=["all"])
        city.do("restart", head_ends=["all"])
        city.wait(4)
    assert longest_break_s(city.report) < 3


def test_f15_their_stopgap_outlasts_a_takeover_and_ends_with_the_majority(tmp_path):
    with running(sketch("gah", gateways="gh"), tmp_path, head_ends=2) as city:
        city.do("kill", controllers=["all"], head_ends=["all"])
        city.do("restart", head_ends=["all"])
        for fault, remedy in (("kill", "restart"), ("pause", "resume")):
            city.wait(4)
            assert (dark(city), city.rescuing) == ([], True)
            city.do(fault, head_end=True)
            city.wait(0.5)
            city.do(remedy, head_ends=["all"])
        city.wait(4)
        city.do("restart", controllers=["all"])
        city.wait(5)
        assert (dark(city), city.rescuing) == ([], False)
    assert not city.report.excused and longest_break_s(city.report) < 3


@pytest.mark.parametrize(("fault", "remedy"), [("kill", "restart"), ("pause", "resume")])
def test_t661_their_stopgap_outlasts_the_standby(fault, remedy, tmp_path):
    with running(sketch("gah", gateways="gh"), tmp_path, head_ends=2) as city:
        city.do("kill", controllers=[0, 1], head_ends=["all"])
        city.do("restart", head_ends=["all"])
        city.wait(4)
        city.do(fault, head_ends=["standby"])
        city.wait(4)
        assert (dark(city), city.rescuing) == ([], True)
        city.do(remedy, head_ends=["all"])
        city.wait(2)
        city.do("restart", controllers=[0, 1])
        city.wait(5)
        assert (dark(city), city.rescuing) == ([], False)
    assert not city.report.excused and longest_break_s(city.report) < 3


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="T661")
def test_t661_so_it_does_once_a_gateway_has_been_removed(tmp_path):
    with running(sketch("gah", gateways="gh"), tmp_path, head_ends=2, clean=False) as city:
        add(city, without="h")
        city.wait(3)
        city.do("kill", controllers=[0, 1], head_ends=["all"])
        city.do("restart", head_ends=["all"])
        city.wait(4)
        assert not city.dark()
        city.do("kill", head_ends=["standby"])
        city.wait(4)
        waited = city.dark()
        city.do("restart", head_ends=["all"])
        city.wait(3)
        assert not city.dark()
    assert {breach.promise for breach in city.report.breaches} <= {4}
    if waited:
        pytest.fail("dark until the standby returned")


def test_f15_no_stopgap_overtakes_a_head_end_that_is_away_and_remembers(tmp_path):
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        city.do("pause", head_ends=["standby"])
        city.do("kill", controllers=["all"], head_ends=[0])
        city.do("restart", head_ends=[0])
        city.wait(3)
        city.do("kill", head_ends=[0])
        city.do("resume", head_ends=["all"])
        city.wait(4)
        assert (dark(city), city.rescues) == ([], [])
    assert {breach.promise for breach in city.report.breaches} <= {4}


def test_w63_the_audit_sees_a_stopgap_that_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(FallbackRescue, "hear", lambda *_: None)
    mesh = sketch("ga")
    with running(replace(mesh, access_points=mesh.access_points[1:]), tmp_path, clean=False) as city:
        city.do("kill", controllers=[0, 1], head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
        play_out(city)
    assert {breach.clause for breach in city.report.breaches} == {"outage", "starvation"}


def test_f22_a_follower_that_missed_the_end_of_one_rescue_calls_the_next(tmp_path):
    with running(sketch("gacd", "gbec"), tmp_path, reserve=False) as city:
        (follower,) = city.do("isolate", controllers=["follower"]).controllers
        city.do("kill", head_end=True)
        city.do("restart", head_end=True)
        city.wait(4)
        assert (len(city.rescues), city.rescuing) == (1, False)
        city.do("kill", controllers=[other for other in range(3) if other != follower])
        city.do("rejoin", controllers=["all"])
        city.wait(1)
        city.do("kill", relays=["a"])
        city.wait(3)
        assert dark(city) == []


def test_f1201_a_leader_that_learns_only_from_its_patch_that_it_has_no_majority(tmp_path, monkeypatch):
    """No report explains the darkness, so nothing is proposed until the relay is overdue."""
    monkeypatch.setattr(Links, "hear", lambda links, fact: None)
    streets = ("g" + chr(0x100 + street) + chr(0x200 + street) for street in range(15))
    with running(sketch("gad", "gbd", *streets), tmp_path, reserve=False, clean=False) as city:
        city.do("kill", controllers=["follower", "follower"], relays=[parent_of(city, "d")])
        city.wait(5)
    assert 1 < longest_break_s(city.report) < 2.6
