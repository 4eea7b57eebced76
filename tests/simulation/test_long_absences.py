"""Relays that come back after minutes or days, when 16 bits of the frame number no longer say when it is."""

import numpy as np
import pytest

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.timekeeping import Timekeeping
from lanterncast.protocol.mac import fields
from lanterncast.protocol.mac.radio import BACKLOG, FLOW
from tests.simulation.stories import parent_of, sketch, unaudited
from tests.simulation.watching import dark, layers_at

WRAP_FRAMES = 1 << 16
LEAVES = "cdefhi"
STAR = sketch("gab", *(f"b{leaf}" for leaf in LEAVES))
SPURS = [["b", leaf] for leaf in LEAVES]


def longest_lease(city):
    """The furthest ahead that any relay believes that its epoch runs."""
    relays = map(city.relay, range(len(city.mesh.relays)))
    return max(end for relay in relays for _, end in relay._leases._spans.values()) - city.frame


def test_d4_a_lease_heard_just_before_a_long_pause_is_not_taken_for_a_later_one(tmp_path):
    with unaudited(STAR, tmp_path) as city:
        city.do("cut", links=SPURS)
        city.wait(1)
        city.do("mend", links=SPURS)
        for leaf in LEAVES:  # Some have heard a lease, and not yet thought.
            city.wait(0.01)
            city.do("pause", relays=[leaf])
        city.skip(WRAP_FRAMES // 2 + 1000)
        city.wait(0.5)
        city.do("resume", relays=["all"])
        city.wait(1)
        assert longest_lease(city) <= city.commits[1].longest_lease_frames


@pytest.mark.parametrize("wraps", [0.6, 1.2])
def test_d5_a_clock_that_has_gained_minutes_does_not_date_a_neighbours_lease(wraps, tmp_path, monkeypatch):
    """The first packets that it hears have no room for a stamp, and so only 16 bits of the frame number."""
    with unaudited(STAR, tmp_path, drift_ppm=1000) as city:
        city.do("cut", links=SPURS)
        city.wait(1)
        rates = city._air._clocks.rate
        fastest = max((city.mesh.relay_index[leaf] for leaf in LEAVES), key=rates.__getitem__)
        city.skip(round(wraps * WRAP_FRAMES / rates[fastest]))
        city.wait(1)
        leaf, stamp = city.relay(fastest), city._air._radios.each[fastest][["stamp", "stamp_rest"]].item()
        with monkeypatch.context() as patch:
            patch.setattr(leaf, "step", lambda inbox, step=leaf.step: step(without_stamps(inbox, stamp)))
            city.do("mend", links=SPURS)
            city.wait(0.3)
        city.wait(2)
        assert longest_lease(city) <= city.commits[1].longest_lease_frames
        assert dark(city) == [] and city._air.collisions == 0


@pytest.mark.parametrize("wraps", [0.3, 0.4, 0.8])
def test_video_that_a_long_pause_left_in_the_head_end_holds_up_none_that_follows(wraps, tmp_path):
    with unaudited(sketch("gab"), tmp_path) as city:
        city.wait(0.3)
        city.do("pause", head_end=True)
        city.wait(3)
        city.skip(round(wraps * WRAP_FRAMES))
        city.do("resume", head_end=True)
        city.wait(2)
        assert dark(city) == []


def without_stamps(inbox, old_stamp):
    head = np.frombuffer(inbox := bytearray(inbox), fields.INBOX, 1)
    head["stamp"], head["stamp_rest"] = old_stamp
    at = fields.INBOX_BYTES + fields.READING_BYTES + BACKLOG.size + len(STAR.layers) * FLOW.size
    np.frombuffer(inbox, fields.HEARD, head["heard"][0], at)["firsts"] = 0
    return inbox


@pytest.mark.parametrize("hours", [2, 24])
def test_f6_after_a_long_cut_fast_and_slow_clocks_alike_have_video_within_three_seconds(hours, tmp_path):
    with unaudited(STAR, tmp_path, drift_ppm=1000) as city:
        assert city._air._clocks.rate.max() > 500e-6 and city._air._clocks.rate.min() < -500e-6
        city.do("cut", links=SPURS)
        city.wait(1.5)
        city.skip(city.mesh.radio.frames(hours * 3600))
        city.wait(2)
        city.do("mend", links=SPURS)
        city.wait(2.9)
        assert all(layers_at(city, leaf) for leaf in LEAVES)


def test_d5_a_relay_whose_clock_outlasts_its_stamp_is_silent():
    """With short frames and a wide guard it can. One that booted beside it would take the wrong high bits."""
    time = Timekeeping(Radio(frame_ms=1, slots=4, guard_us=200), exact=False)
    time.clock.hear(0, 0, 100, 0)
    time.clock.learn_rate(0, 0, 1e-7)
    frame = WRAP_FRAMES // 2
    assert time.may_send(frame, pulse=frame - 100) and not time.may_send(frame, pulse=0)


def test_t25_video_goes_on_when_seqs_pass_32_bits_and_the_radios_addresses_47(tmp_path, monkeypatch):
    monkeypatch.setattr("lanterncast.video.stream.packets.SEQ_GRAIN", 4)
    with unaudited(sketch("gab", asks=4), tmp_path) as city:
        city.do("kill", head_end=True)
        city.skip((1 << 32) // 4 - city.frame - 350)  # The top layer is numbered from four times the frame.
        city.first_frame = city.frame
        city.do("restart", head_end=True)
        city.wait(2.5)
        splice = city._air._radios.splices[4]
        assert splice["top"] < 1 << 32
        city._air._radios.span[:] = (1 << 47) - 500
        city.do("loss", rate=0.01)
        for _ in range(30):
            city.wait(0.1)
            assert layers_at(city, "b") == 4
        assert splice["top"] > 1 << 32 and city._air._radios.span[0] > 1 << 47


@pytest.mark.parametrize("seed", [2, 34])
def test_the_swarm_keeps_a_district_away_for_longer_than_the_frame_number_lasts(seed):
    """Without the fix of F6, the second is dark for 10 s."""
    outcome = run_seed(seed, 12, absences=True)
    assert outcome.seconds > 1000 and not outcome.problems


@pytest.mark.parametrize("wraps", [0.55, 0.9, 1.55])
def test_t115_a_failure_is_repaired_after_a_cut_that_outlasts_the_dates_of_facts(wraps, tmp_path):
    with unaudited(sketch("ga", "abd", "acd"), tmp_path) as city:
        city.do("cut", links=[["g", "a"]])
        city.wait(1)
        city.skip(round(wraps * WRAP_FRAMES))
        city.do("mend", links=["all"])
        city.wait(5)
        city.do("cut", links=[["a", lost := parent_of(city, "d")]])
        city.wait(3)
        assert parent_of(city, "d") != lost and dark(city) == []
        assert all(fact.frame <= city.frame for fact in city.relay(0)._collector._known.values())
