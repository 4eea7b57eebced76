"""Loss on the air, under a plan that does not change. The audit checks every coded packet and every claim."""

from itertools import pairwise

import pytest

from benchmarks.loss_sweep import measure
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.lossy import LAYERS, Line
from tests.simulation.stories import running
from tests.simulation.watching import longest_break_s, play_out


def layers_seen(line, directory, seconds=6, settle_s=0):
    """By relay, the layers that it served at each tenth of a second."""
    with running(line.mesh(), directory, controllers=1, first_plan=line.plan()) as city:
        line.begin(city)
        city.wait(settle_s)
        seen = [[] for _ in range(line.size)]
        for _ in range(round((seconds + DELAY_S) * 10)):
            city.wait(0.1)
            for relay, own in enumerate(seen):
                own.append(city.layers(relay))
    return seen


@pytest.mark.parametrize(
    "line",
    [Line(leaves=80, loss=0.02), Line(hops=12, loss=0.08, extra_slots=1), Line(loss=0.02, burst_ms=50)],
    ids=["a hub with no spare slot", "a long row", "bursts"],
)
def test_nobody_loses_a_picture(line, tmp_path):
    assert all(set(own) == {LAYERS} for own in layers_seen(line, tmp_path))


def test_loss_that_just_fits_the_slots_costs_no_layer(tmp_path):
    seen = layers_seen(Line(hops=3, leaves=2, loss=0.13), tmp_path, settle_s=5)
    assert all(set(own) == {LAYERS} for own in seen)


def test_loss_that_outgrows_the_slots_costs_senders_the_top_layer_and_leaves_the_others_steady(tmp_path):
    seen = layers_seen(Line(hops=3, leaves=2, loss=0.2), tmp_path, seconds=15, settle_s=5)
    assert all(min(own) == LAYERS - 1 for own in seen[1:4])
    assert all(min(own) >= 1 and sum(a != b for a, b in pairwise(own)) <= 4 for own in seen)


def test_a_burst_of_300_ms_costs_the_base_layer_no_picture(tmp_path):
    line = Line()
    with running(line.mesh(), tmp_path, controllers=1, first_plan=line.plan()) as city:
        line.begin(city)
        for _ in range(4):
            city.do("cut", links=[["r1", "r2"]])
            city.wait(0.3)
            city.do("mend", links=["all"])
            city.wait(1.45)
        play_out(city)
    assert city.report.dark_ap_s == 0


def test_heavy_bursts_on_a_short_row_keep_nobody_dark_for_long(tmp_path):
    with running(Line(hops=4, leaves=4).mesh(), tmp_path, clean=False) as city:
        city.do("loss", rate=0.2, burst_ms=100)
        city.wait(30)
    assert longest_break_s(city.report) <= 3


@pytest.mark.parametrize(("extra_slots", "kept"), [(0, LAYERS - 1), (1, LAYERS)])
def test_bad_leaves_cost_the_lossless_ones_only_the_airtime_for_their_base_layer(extra_slots, kept, tmp_path):
    seen = layers_seen(Line(leaves=20, weak_leaves=5, weak_loss=0.4, extra_slots=extra_slots), tmp_path)
    assert all(min(own) >= kept for own in seen[:-5])
    assert all(sum(a != b for a, b in pairwise(own)) <= 4 for own in seen[:-5])  # K12


def test_a_bad_leaf_gets_the_base_layer_if_there_is_room(tmp_path):
    seen = layers_seen(Line(leaves=3, weak_leaves=1, weak_loss=0.35, extra_slots=1), tmp_path, settle_s=2)
    assert sum(map(bool, seen[-1])) >= 0.8 * len(seen[-1])
    assert all(set(own) == {LAYERS} for own in seen[:-1])


@pytest.mark.parametrize(("percent", "seconds"), [(16, 11), (20, 9)])
@pytest.mark.long
def test_heavy_loss_all_along_a_deep_city_breaks_no_rule(percent, seconds):
    assert not measure(("lantern-bay", percent), seconds=seconds, seed=1, real=False)["breach_counts"]
