"""Two head-ends on the air. Every story ends with an audit, which finds shared frames and repeated seqs."""

import json

import pytest

from benchmarks.takeovers import PLANNED_S, UNPLANNED_S, Freezes, lose_the_active_one
from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.nodes.head_end.tenure import Tenure
from lanterncast.protocol.messages.tenure import term_frames
from tests.simulation.stories import flap, quick_line, running, sketch
from tests.simulation.watching import dark, layers_at, play_out

TOWN = sketch("gabc", "gdc")
TWO_TOWNS = sketch("gab", "hcd", gateways="gh")


def active_ones(city):
    return [
        head_end_index
        for head_end_index in city.world.working_head_ends()
        if city.head_ends[head_end_index].head_end
    ]


@pytest.mark.parametrize("way", ["kill", "pause", "isolate"])
def test_the_standby_takes_over_without_a_rescue_and_the_other_returns_as_standby(tmp_path, way):
    with running(TOWN, tmp_path, head_ends=2) as city:
        watch = Freezes(city)
        for successor in (1, 0):
            lose_the_active_one(city, way)
            city.wait(2)
            assert active_ones(city) == [successor] and layers_at(city, "c") >= 3
            for verb in ("restart", "resume", "rejoin"):
                city.do(verb, head_end=True)
            city.wait(2)
            assert active_ones(city) == [successor]
        play_out(city)
        assert watch.take_longest_s() <= UNPLANNED_S and not city.rescues


def test_f107_a_takeover_is_on_record_with_its_frame(tmp_path):
    with running(TOWN, tmp_path, head_ends=2) as city:
        city.do("kill", head_end=True)
        while not active_ones(city):
            city.wait(0.01)
        frame = city.head_ends.frame
        play_out(city)
    assert json.loads((tmp_path / "takeovers.jsonl").read_text()) == {"frame": frame, "head_end": 1}


@pytest.mark.parametrize("head_ends", [1, 2])
def test_the_next_head_end_takes_nothing_from_what_viewers_have_still_to_see(tmp_path, head_ends):
    with running(TOWN, tmp_path, head_ends=head_ends) as city:
        for _ in range(3):
            city.do("kill", head_end=True)
            city.do("restart", head_end=True)
            for _ in range(21):
                city.wait(0.1)
                assert city.layers(TOWN.relay_index["c"]) >= 3
            city.wait(4)


@pytest.mark.parametrize("way", ["hand_over", "cut"])
def test_a_planned_hand_over_or_a_cut_from_the_gateways_costs_no_layer(tmp_path, way):
    with running(TOWN, tmp_path, head_ends=2) as city:
        watch = Freezes(city)
        for successor in (1, 0):
            lose_the_active_one(city, way)
            city.wait(2.5)
            assert active_ones(city) == [successor]
            city.do("mend", cables=["all"])
            city.wait(0.5)
        play_out(city)
        assert watch.take_longest_s() <= PLANNED_S
    assert city.report.dark_ap_s == 0 and city.report.unasked_switches_per_min_max == 0


def test_w1589_a_planned_hand_over_waits_for_a_standby_whose_encoder_is_slow_to_wake(tmp_path, monkeypatch):
    monkeypatch.setattr(costs, "ENCODER_WAKE_S", 0.5)
    with running(TOWN, tmp_path, head_ends=2) as city:
        watch = Freezes(city)
        city.do("hand_over")
        city.wait(2.5)
        play_out(city)
    assert active_ones(city) == [1] and watch.take_longest_s() <= PLANNED_S
    assert city.report.dark_ap_s == 0


def test_senders_far_away_resume_together_though_the_takeover_outlasted_their_lease(tmp_path):
    line, quick = quick_line(60)
    with running(line, tmp_path, head_ends=2, first_plan=quick) as city:
        watch = Freezes(city)
        city.wait(1)
        city.do("pause", head_end=True)
        city.wait(2)
        assert city.commits[1].lease_frames < term_frames(line.radio)
        play_out(city)
        assert watch.take_longest_s() <= UNPLANNED_S / 2


def test_a_takeover_needs_no_controller_and_the_stream_outlives_them_and_the_other_head_end(tmp_path):
    with running(TWO_TOWNS, tmp_path, head_ends=2) as city:
        watch = Freezes(city)
        city.do("kill", controllers=["all"])
        city.wait(1)
        city.do("kill", head_end=True)
        city.wait(2)
        city.do("restart", head_end=True)
        city.wait(2)
        city.do("kill", head_end=True)
        city.wait(2)
        assert active_ones(city) == [0]
        play_out(city)
        assert watch.take_longest_s() <= UNPLANNED_S


@pytest.mark.parametrize("mesh", [sketch("ga"), TOWN], ids=["two roofs", "town"])
def test_each_head_end_is_lost_before_its_first_keyframe_is_through(tmp_path, mesh):
    with running(mesh, tmp_path, head_ends=2) as city:
        flap(city, "isolate", lost_s=0.35, back_s=0.1, times=9)
        play_out(city)
    assert city.report.dark_ap_s == 0


@pytest.mark.parametrize(
    ("way", "lost_s", "back_s"),
    [
        ("isolate", 0.35, 0.1),
        ("pause", 0.6, 0.3),
        pytest.param("isolate", 0.28, 0.3, id="it returns just as the other wins"),
        pytest.param("isolate", 0.22, 0.02, id="one claim in eight gets through"),
        pytest.param("pause", 0.28, 0.3, id="too short for a takeover, too long for a picture"),
        pytest.param("pause", 0.31, 0.3, id="no tenure lasts long"),
    ],
)
def test_y6_takeovers_that_follow_each_other_within_a_second_starve_nobody(tmp_path, way, lost_s, back_s):
    with running(sketch("gab"), tmp_path, head_ends=2) as city:
        flap(city, way, lost_s=lost_s, back_s=back_s, times=9)
        play_out(city)
    assert city.report.dark_ap_s == 0


@pytest.mark.parametrize("way", ["isolate", "pause"])
def test_losses_too_short_for_a_takeover_cost_no_picture(tmp_path, way):
    with running(TOWN, tmp_path, head_ends=2) as city:
        flap(city, way, lost_s=0.2, back_s=0.05, times=16)
        assert active_ones(city) == [0]
        play_out(city)
    assert city.report.dark_ap_s == 0


def test_one_that_has_just_restarted_gives_way_to_one_that_needs_no_controller(tmp_path):
    with running(TOWN, tmp_path, head_ends=2) as city:
        city.do("kill", head_ends=["standby"], controllers=["all"])
        city.do("isolate", head_end=True)
        city.do("restart", head_end=True)
        city.wait(1.5)
        assert active_ones(city) == [1]
        city.do("rejoin", head_end=True)
        city.wait(4)
        assert active_ones(city) == [0] and not dark(city)


def test_the_other_head_ends_memory_stands_in_for_a_rebooted_gateways(tmp_path):
    with running(TOWN, tmp_path, head_ends=2) as city:
        city.do("pause", head_ends=["standby"])
        city.do("kill", controllers=["all"], relays=["g"])
        city.wait(0.5)
        city.do("restart", relays=["g"])
        city.wait(1)
        city.do("resume", head_end=True)
        city.wait(4)
        assert not dark(city)


@pytest.mark.parametrize("trusts_itself", [False, True])
def test_a_survivor_that_trusted_its_own_memory_would_take_a_rebooted_gateway_backward(
    tmp_path, monkeypatch, trusts_itself
):
    """To head-end 0 this is just as if the others had died at once, and only the gateway had come back."""
    if trusts_itself:
        monkeypatch.setattr(Tenure, "_legacy", lambda tenure: tenure.arbiter.legacy)
    with running(TOWN, tmp_path, head_ends=2, reserve=False, clean=False) as city:
        city.do("isolate", head_end=True)
        city.do("kill", relays=["busiest"])
        city.wait(2)
        city.do("kill", head_end=True, controllers=["all"], relays=["all"])
        city.wait(0.5)
        city.do("restart", relays=["all"])
        city.do("rejoin", head_end=True)
        city.wait(2)
    assert any(breach.promise == 2 for breach in city.report.breaches) == trusts_itself


def test_a_takeover_goes_on_without_one_gateway(tmp_path):
    with running(TWO_TOWNS, tmp_path, head_ends=2) as city:
        city.do("kill", relays=["h"], head_end=True)
        city.wait(3)
        assert active_ones(city) == [1] and layers_at(city, "b")


@pytest.mark.parametrize("between", [[], [[0, 1]]], ids=["directly", "by way of a controller"])
def test_the_standby_feeds_a_gateway_that_only_it_can_reach(tmp_path, between):
    with running(TWO_TOWNS, tmp_path, head_ends=2) as city:
        city.do("cut", cables=[[0, "h"], [1, "g"], *between])
        city.wait(4)
        assert min(layers_at(city, "b"), layers_at(city, "d")) >= 3
        play_out(city)
    assert city.report.dark_ap_s == 0


def test_a_gateway_without_a_cable_is_out_of_reach_and_no_outage(tmp_path):
    with running(TWO_TOWNS, tmp_path) as city:
        city.do("cut", cables=[[0, "h"]])
        city.wait(5)
        assert layers_at(city, "b") and not city.layers(TWO_TOWNS.relay_index["d"]) and not dark(city)


def test_commits_go_on_without_a_head_end_and_a_controller(tmp_path):
    with running(TOWN, tmp_path, head_ends=2, reserve=False) as city:
        city.do("kill", controllers=["leader"], head_end=True)
        city.wait(2)
        newest = max(city.commits)
        city.do("kill", relays=["busiest"])
        city.wait(3)
        assert max(city.commits) > newest and layers_at(city, "c") >= 3


def test_a_hand_over_that_no_standby_can_meet_changes_nothing(tmp_path):
    with running(TOWN, tmp_path, head_ends=2) as city:
        city.do("kill", head_ends=["standby"])
        city.wait(0.5)
        city.do("hand_over")
        city.wait(2.5)
        city.do("restart", head_end=True)
        city.wait(2)
        assert active_ones(city) == [0]
        play_out(city)
    assert city.report.dark_ap_s == 0


@pytest.mark.parametrize("seed", range(2))
def test_the_swarm_finds_nothing(seed):
    assert run_seed(seed, 12, head_ends=2).problems == ()


@pytest.mark.parametrize(
    ("seed", "lossy"),
    [
        pytest.param(6035, False, id="quick takeovers leave no gap that relays wait to have repaired"),
        pytest.param(7031, False, id="nor do short cuts between them"),
        pytest.param(8018, True, id="a takeover neither ends a rescue nor puts one off"),
    ],
)
def test_what_the_swarm_found(seed, lossy):
    assert run_seed(seed, lossy=lossy, head_ends=2).problems == ()
