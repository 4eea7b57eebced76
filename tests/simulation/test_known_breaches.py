"""What still fails the audit. Where `plan` warns of a disaster that breaks promise 4, that must hold."""

import dataclasses

import pytest

from benchmarks.disasters import play
from lanterncast.emulator.simulation.swarm import run_seed
from tests.simulation.stories import running, sketch
from tests.simulation.test_recovery import chain, reboot


class KnownBreachError(Exception):
    pass


def open_bug(bug, *, strict=False):
    """Whether one seed shows a bug can turn on every detail of the plan. Those of promise 4 are strict."""
    return pytest.mark.xfail(strict=strict, raises=KnownBreachError, reason=f"bug {bug} is open")


def raise_if_late(breaches, outage_s, *, at_most_s):
    """A longer outage is a new bug. The ceiling must be less than the run has left after its faults."""
    assert all(breach.startswith("promise 4") for breach in breaches)
    assert outage_s <= at_most_s
    if breaches:
        raise KnownBreachError(breaches[0])


TOO_DEEP = open_bug("F8 (and so F2, F16 and Y3)", strict=True)
TOO_CROWDED = open_bug("F8 (and so F2 and F16)", strict=True)


def test_f8_a_reboot_with_30_hops_and_frames_of_20_ms(tmp_path):
    reboot(chain(30, 20), tmp_path)


@TOO_DEEP
@pytest.mark.parametrize(
    "disaster",
    [
        pytest.param(("reboot", 1000, False), id="a reboot with a path of 81 hops"),
        pytest.param(("reboot", 20074, True), id="a reboot with 40 hops and frames of 20 ms"),
    ],
)
@pytest.mark.long
def test_a_disaster(disaster):
    run = play(disaster)
    assert run["warned"]
    raise_if_late(run["breaches"], max(run["outage_s"], run["starvation_s"]), at_most_s=4.3)


@pytest.mark.long
def test_f8_every_relay_of_a_ring_of_47_hops_reboots():
    run = play(("blip", 9521002, True))
    assert run["warned"]
    assert run["breaches"] == []


@TOO_CROWDED
@pytest.mark.long
def test_a_crowded_city_hangs_on_a_way_with_no_rescue_slots():
    run = play(("mass", 9401010, True, 5))
    assert run["warned"]
    raise_if_late(run["breaches"], max(run["outage_s"], run["starvation_s"]), at_most_s=6.5)


@pytest.mark.long
def test_f8_a_cut_after_loss_in_a_crowded_frame():
    run = play(("loss", 8200452, True, 7))
    assert run["warned"]
    assert run["breaches"] == []


@pytest.mark.long
def test_relays_switch_together_once_a_crowded_city_has_settled():
    """Bug F32."""
    assert play(("loss", 8101009, True))["breaches"] == []


@pytest.mark.parametrize(("kind", "seed"), [("reboot", 850010), ("mass", 850017), ("mass", 4200268)])
@pytest.mark.long
def test_f8_a_disaster_in_a_crowded_frame(kind, seed):
    run = play((kind, seed, True))
    assert run["warned"]
    assert run["breaches"] == []


def test_f62_a_districts_only_link_recovers_from_hopeless_loss(tmp_path):
    mesh = dataclasses.replace(sketch("gabcde", "ce"), link_loss=(((2, 3), 0.812),))
    with running(mesh, tmp_path, clean=False, seed=4) as city:
        city.wait(8)
        city.do("loss", rate=0.1)
        city.wait(12)
    assert not city.report.breaches


@pytest.mark.long
def test_f810_a_failure_as_heavy_loss_ends_in_a_city_of_which_nothing_warns():
    assert play(("loss", 7301007, True))["breaches"] == []


@pytest.mark.long
def test_f810_a_failure_just_after_most_relays_have_rebooted():
    assert play(("blip", 7300012, False))["breaches"] == []


@pytest.mark.long
def test_f1203_a_downpour_whose_first_reports_are_slow():
    assert play(("downpour", 7300012, False))["breaches"] == []


def test_f1170_two_head_ends_and_maintenance():
    assert run_seed(35, 20, maintenance=True, head_ends=2).problems == ()


@pytest.mark.long
def test_f1171_two_head_ends_in_a_lossy_city_that_grows():
    assert run_seed(19, 20, maintenance=True, growth=True, lossy=True, head_ends=2).problems == ()


@pytest.mark.long
def test_f1172_a_drained_roof_sends_no_video():
    assert run_seed(16, 20, maintenance=True, growth=True, lossy=True, head_ends=2).problems == ()


@pytest.mark.long
def test_f1408_a_downpour_that_leaves_no_link_under_a_sixth_of_loss():
    assert play(("downpour", 9400008, False))["breaches"] == []


@pytest.mark.parametrize(("seed", "relays", "lossy"), [(111, 15, False), (404, 40, True)])
def test_y6_two_head_ends_are_lost_in_turn(seed, relays, lossy):
    assert run_seed(seed, relays, lossy=lossy, head_ends=2).problems == ()


@pytest.mark.parametrize("seed", [7423, 7467, 7482, 7500])
def test_y6_two_head_ends_are_lost_in_turn_five_or_six_times(seed):
    assert run_seed(seed, 20, head_ends=2).problems == ()


@open_bug("Y6", strict=True)
def test_y6_a_survivor_waits_once_all_else_has_rebooted_and_the_majority_is_lost_again():
    run = run_seed(31061, 20, head_ends=2)
    raise_if_late(run.problems, run.longest_outage_s, at_most_s=5.2)
