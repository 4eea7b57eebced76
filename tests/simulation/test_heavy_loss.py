"""Promise 4 and the four changes a minute, at the heaviest loss that they cover."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.emulator.simulation.random_runs import draw_run
from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.nodes.controller.recovery import recovery_warning
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.lossy import Line
from tests.simulation.stories import quick_line, running, sketch, unaudited
from tests.simulation.test_known_breaches import open_bug, raise_if_late
from tests.simulation.watching import held_at, layers_at, layers_of, play_out


@open_bug("F5", strict=True)
@pytest.mark.parametrize(
    ("seed", "relays", "lossy"),
    [
        pytest.param(5100014, 60, True, id="a reboot under 15% loss in a crowded frame"),
    ],
)
def test_a_run_of_the_swarm(seed, relays, lossy):
    """The starvation lasts as long as the loss, which outlasts the run. The ceiling bounds only its start."""
    mesh, _, _ = draw_run(seed, relays, lossy=lossy)
    assert "heavy loss" in recovery_warning(mesh, find_plan(mesh, steps=5))
    run = run_seed(seed, relays, lossy=lossy)
    raise_if_late(run.problems, run.longest_outage_s, at_most_s=7.3 + DELAY_S)


@pytest.mark.parametrize("rate", [0.16, 0.2])
def test_f5_senders_with_no_slot_for_repairs_skip_pictures_and_keep_the_rest_in_time(rate, tmp_path):
    line, plan = quick_line(20, slots=1)
    with running(line, tmp_path, clean=False, first_plan=plan, keep_plan=True) as city:
        city.do("loss", rate=rate)
        city.wait(30)
    assert not city.report.breaches


def under_bursts(line, directory, rate, seconds, seed=1, **options):
    with running(line.mesh(), directory, clean=False, seed=seed, **options) as city:
        city.do("loss", rate=rate, burst_ms=100)
        city.wait(seconds)
        play_out(city)
    return city.report


def test_y4_heavy_bursts_on_every_link_of_8_hops_break_no_rule(tmp_path):
    assert not under_bursts(Line(hops=8, leaves=4), tmp_path, 0.2, 30).breaches


def test_y4_relays_20_hops_deep_that_heavy_bursts_darken_are_soon_lit_again(tmp_path):
    report = under_bursts(Line(hops=20, leaves=4), tmp_path, 0.2, 12)
    assert report.longest_outage_s <= 3 and report.longest_starvation_s <= 3


@pytest.mark.parametrize(("hops", "delay_s"), [(1, 0.5), (3, 0.5), (12, 0.9)])
def test_f54_a_short_delay_keeps_promise_4_where_the_bursts_leave_time(hops, delay_s, tmp_path):
    report = under_bursts(Line(hops=hops, leaves=2), tmp_path, 0.2, 30, delay_s=delay_s)
    assert not report.breaches


@open_bug("F54", strict=True)
def test_a_short_delay_keeps_promise_4_under_heavy_bursts(tmp_path):
    """The starvation can last as long as the loss, but must end with it."""
    with running(Line(hops=12, leaves=2).mesh(), tmp_path, clean=False, delay_s=0.5) as city:
        city.do("loss", rate=0.2, burst_ms=100)
        city.wait(10)
        play_out(city)
        city.do("loss", rate=0)
        city.wait(5)
    report = city.report
    assert report.breach_counts.keys() <= {"starvation", "outage"} and report.longest_outage_s <= 9
    raise_if_late([*map(str, report.breaches)], report.longest_starvation_s, at_most_s=13)


def test_f9_rare_bursts_at_a_hub_make_at_most_four_changes_a_minute(tmp_path):
    report = under_bursts(Line(hops=2, leaves=40), tmp_path, 0.03, 20, seed=4)
    assert not report.breaches and report.unasked_switches_per_min_max <= 4


@pytest.mark.parametrize("seed", [23, 2])
def test_heavy_bursts_20_hops_deep_break_no_rule(seed, tmp_path):
    assert not under_bursts(Line(hops=20, leaves=4), tmp_path, 0.2, 30, seed=seed).breaches


@pytest.mark.parametrize("seed", [4, 6, 8, 10])
def test_f64_the_lease_grows_before_those_whom_bursts_darken_have_reported_their_loss(seed, tmp_path):
    assert not under_bursts(Line(hops=20, leaves=4), tmp_path, 0.2, 4, seed=seed).breaches


def test_f28_nobody_is_held_on_the_base_layer_long_after_heavy_loss(tmp_path):
    town = generate_city(120, seed=3)
    with unaudited(town, tmp_path, seed=35) as city:
        for rate, seconds in ((0.3, 5), (0, 10)):
            city.do("loss", rate=rate)
            city.wait(seconds)
        assert not [at.id for at in town.access_points if layers_of(city, at.relay) < min(2, at.asks)]


def layers_beyond(directory, *faults):
    """In a row under light bursts, once these have befallen its third relay."""
    with unaudited(replace(sketch("gabcde", asks=5), layers=DEFAULT_LAYERS), directory, seed=2) as city:
        city.do("loss", rate=0.02, burst_ms=50)
        city.wait(5)
        for verb, seconds in faults:
            city.do(verb, relays=("b",))
            city.wait(seconds)
        now = held_at(city, "d")
        play_out(city)
        return min(now, layers_at(city, "d"))


def test_f46_two_short_failures_among_light_bursts_hold_nobody_on_the_base_layer(tmp_path):
    assert layers_beyond(tmp_path, ("pause", 0.8), ("resume", 2.2), ("kill", 0.6), ("restart", 6)) == 5


def test_f46_two_failures_that_the_base_layer_outlasts_hold_nobody_on_it_among_light_bursts(tmp_path):
    assert layers_beyond(tmp_path, ("pause", 0.65), ("resume", 3), ("pause", 0.65), ("resume", 6)) == 5


@pytest.mark.parametrize("cuts_s", [[0.28], [0.6, 0.6]])
def test_f47_short_cuts_soon_after_other_failures_hold_nobody_on_the_base_layer(cuts_s, tmp_path):
    with unaudited(sketch("gabcd", asks=4), tmp_path) as city:
        for verb, seconds in (("kill", 1), ("restart", 3)) * 2:
            city.do(verb, relays=["a"])
            city.wait(seconds)
        for seconds in cuts_s:
            city.do("cut", links=[["b", "c"]])
            city.wait(seconds)
            city.do("mend", links=["all"])
            city.wait(2)
        city.wait(4)
        play_out(city)
        assert layers_at(city, "d") == 4


def test_f49_an_unusable_side_link_holds_no_layer_back_after_failures(tmp_path):
    mesh = replace(sketch("gabcd", "gb", "ac", asks=4), link_loss=(((0, 2), 0.85), ((1, 3), 0.85)))
    with unaudited(mesh, tmp_path) as city:
        city.wait(4)
        for verb, seconds in (("kill", 0.3), ("restart", 4)) * 3:
            city.do(verb, relays=["a"])
            city.wait(seconds)
        city.wait(3)
        assert min(layers_at(city, name) for name in "gabcd") > 1


@pytest.mark.parametrize("seed", [1, 2])
def test_f1404_a_sender_of_the_base_alone_gets_a_slot_for_loss_that_has_drifted_up(seed, tmp_path):
    mesh = sketch("gab", "gxy", asks=4, radio=Radio(slots=20))
    points = structs.replace(mesh.access_points[2], asks=1), mesh.access_points[4]
    mesh = replace(mesh, access_points=points).with_way_loss({(1, 2): 0.05})
    with running(mesh, tmp_path, seed=seed) as city:
        assert sum(map(len, city.plan.rows[1].slots)) == 1
        city.do("loss", rate=0.2, links=[["a", "b"]])
        city.wait(14)
        assert sum(map(len, city.plan.rows[1].slots)) == 2
    assert city.report.longest_outage_s == 0
