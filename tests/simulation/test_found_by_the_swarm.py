"""Faults that once broke a promise, or would with the guard against them taken away."""

import pytest

from benchmarks.disasters import play
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.nodes.relay.table_sync import TableSync
from lanterncast.protocol.mac.radio import OFFER
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import parent_of, running, sketch
from tests.simulation.watching import dark, layers_at, play_out


def test_queues_left_by_heavy_loss_do_not_keep_the_far_end_dark(tmp_path):
    with running(generate_city(50, seed=0, shape="strip"), tmp_path) as city:
        city.do("loss", rate=0.4)
        city.wait(4)
        city.do("loss", rate=0)
        city.wait(3.1)
        assert dark(city) == []


def test_a_relay_killed_before_it_notices_a_break_is_not_called_a_liar(tmp_path):
    with running(sketch("gab"), tmp_path) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(0.15)
        play_out(city)
        assert city.layers(city.mesh.relay_index["b"]) > 0
        city.do("kill", relays=["b"])
        city.wait(1)


def test_layers_that_trail_a_dead_gateways_last_picture_are_not_overclaimed(tmp_path):
    with running(sketch("gabcd", asks=4), tmp_path) as city:
        city.wait(0.62)
        city.do("kill", relays=["g"])
        city.wait(0.5)
        play_out(city)
        assert city.layers(city.mesh.relay_index["d"]) == 0


def test_a_live_relay_that_two_neighbours_lose_is_not_given_up_for_dead(tmp_path):
    with running(sketch("gaxb", "gb", "ay", "bz", "gcdx"), tmp_path, reserve=False) as city:
        city.wait(1.5)  # Long before the next roster, which would also put it right.
        city.do("cut", links=[["a", "x"], ["b", "x"]])
        city.wait(3)
        assert layers_at(city, "x") > 0


@pytest.mark.parametrize("rebooted", [["b"], ["a", "b"]])
def test_a_newcomer_is_heard_and_served_even_while_the_slot_table_never_reaches_it(
    rebooted, tmp_path, monkeypatch
):
    with running(sketch("gab"), tmp_path) as city:
        city.do("kill", relays=rebooted)
        city.wait(1)
        a, b = (city.mesh.relay_index[name] for name in "ab")
        hear_chunk = TableSync.hear_chunk

        def only_its_own_row_at_b(sync, route, chunk):
            if route == OFFER or city.relay(b) is None or sync is not city.relay(b)._sync:
                hear_chunk(sync, route, chunk)

        monkeypatch.setattr(TableSync, "hear_chunk", only_its_own_row_at_b)
        city.do("restart", relays=["all"])
        city.wait(2.9)
        assert city.relay(b)._table.whole_epoch == 0
        assert b in city.relay(a)._neighbours.heard()
        assert layers_at(city, "b") > 0


def test_a_relay_that_holds_a_keyframe_under_heavy_loss_dates_its_break_truly(tmp_path):
    with running(generate_city(20, seed=0, shape="strip"), tmp_path) as city:
        city.do("loss", rate=0.4)
        city.wait(6)


def test_a_district_that_was_nearly_cut_off_while_everything_was_down_is_lit_in_time():
    assert run_seed(52099).problems == ()


def test_a_long_branch_that_returns_while_there_is_no_majority_is_within_the_lease(tmp_path):
    chain = "".join(chr(0x100 + hop) for hop in range(35))
    with running(sketch("ga" + chain, "gbx", "gcx", asks=1), tmp_path, reserve=False) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(1.5)
        city.do("cut", links=[[parent_of(city, "x"), "x"]])
        city.wait(2)
        city.do("kill", controllers=[0, 1])
        city.do("mend", links=["all"])
        city.wait(3)
        assert dark(city) == []


def test_no_improvement_lays_a_branch_to_a_dead_relay():
    assert run_seed(231568).problems == ()


def test_a_backlog_of_alerts_at_a_one_slot_sender_does_not_keep_new_tables_from_those_beyond():
    assert play(("reboot", 850022, True))["breaches"] == []


@pytest.mark.long
def test_a_launch_with_58_hops_and_frames_of_20_ms():
    assert run_seed(700107, 900).problems == ()


def test_y3_a_cut_after_heavy_loss_with_few_rescue_slots():
    assert play(("loss", 895020, True))["breaches"] == []


@pytest.mark.long
def test_f2370_a_sender_whose_layer_loses_its_only_slot_to_a_new_turn_gives_the_layer_up():
    assert run_seed(7114, 14, lossy=True, backhaul=True, growth=True, maintenance=True).problems == ()
