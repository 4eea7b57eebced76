"""A gateway's line that changes for a moment, or at a bad one, in the simulator."""

from functools import partial

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from lanterncast.nodes.relay.collector import KEPT_GAPS, Collector
from tests.head_end.test_slow_lines import feed_of, lengthen
from tests.head_end.test_steadiness_on_slow_lines import FIVE_LAYERS
from tests.head_end.wires import Wires
from tests.simulation.stories import running, sketch
from tests.simulation.watching import dark, layers_at, longest_break_s


def dip(city, then_s):
    """The line carries 1 Mbps for 0.6 s, and then 100."""
    deliver, frame_s, free_s = city.head_ends._to_gateway, city.mesh.radio.frame_ms / 1000, 0
    end_s = city.frame * frame_s + 0.6

    def queue(gateway, message):
        nonlocal free_s
        now_s, megabits = city.frame * frame_s, len(msgspec.msgpack.encode(message)) * 8 / 1e6
        free_s = max(free_s, now_s)
        slowly = min(megabits, max(0, end_s - free_s))
        free_s += slowly + (megabits - slowly) / 100
        city._agenda.after(free_s - now_s, partial(deliver, gateway, message))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(city.head_ends, "_to_gateway", queue)
        city.wait(0.6 + then_s)


def layers_shown(record, relay=3):
    return pq.read_table(record / "served", filters=[("relay", "=", relay)])["layers"].to_pylist()


def test_f684_a_guaranteed_screen_soon_has_its_layers_after_two_dips(tmp_path):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        assert not city.do("guarantee", ap="at-c", least_mbps=6).refusal
        city.wait(2)
        dip(city, 15)
        dip(city, 15)
        assert layers_at(city, "c") == 5
    assert not city.report.breach_counts


def test_f684_so_it_has_after_longer_ones_and_other_viewers_see_no_fifth_change(tmp_path, monkeypatch):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        assert not city.do("guarantee", ap="at-c", least_mbps=6).refusal
        Wires(city, monkeypatch).play((100, 1), *[(1, 2.5), (100, 13)] * 2, (1, 4))
    assert layers_shown(tmp_path) == [5, 1, 5, 1, 5, 1]
    assert [layers_shown(tmp_path, relay) for relay in range(3)] == [[5, 1, 5, 1]] * 3


def test_f684_nor_does_it_wait_a_minute_because_a_trial_failed_during_the_dip(tmp_path, monkeypatch):
    """The audit also counts the time in which the line could not have carried the guarantee."""
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        assert not city.do("guarantee", ap="at-c", least_mbps=6).refusal
        Wires(city, monkeypatch).play((100, 1), (1, 6), (100, 16))
        assert layers_at(city, "c") == 5
    assert city.report.breach_counts.keys() <= {"guarantee-not-met"}


def test_w685_a_dip_that_still_carries_the_base_layer_freezes_nobody(tmp_path):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        dip(city, 20)
        assert layers_at(city, "c") == 5
    assert (city.report.dark_ap_s, layers_shown(tmp_path)) == (0, [5])
    assert longest_break_s(city.report) < 0.6  # The delay hides this, as it would a cut.


def test_w685_a_line_is_not_called_thin_once_it_carries_everything(tmp_path, monkeypatch):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        Wires(city, monkeypatch).play((1, 2), (100, 16))
        assert layers_at(city, "c") == 5
    assert sum(line.seconds for line in city.report.slow_lines if line.state == "thin") < 13


@pytest.mark.parametrize(("head_ends", "mbps"), [(1, 0.55), (1, 0.6), (2, 0.7), (1, 3)])
def test_t686_a_line_that_still_carries_the_base_layer_loses_none_of_it(
    head_ends, mbps, tmp_path, monkeypatch
):
    with running(FIVE_LAYERS, tmp_path, head_ends=head_ends, clean=False) as city:
        Wires(city, monkeypatch).play((mbps, 8))
    assert not city.report.breach_counts
    assert (city.report.dark_ap_s, layers_shown(tmp_path)[:2]) == (0, [5, 1])


def test_w770_a_burst_of_lean_feeds_does_not_hide_that_one_before_them_was_lost():
    collector = Collector(0, 5, 250)
    for frame in (100, *range(102, 102 + 6 * KEPT_GAPS, 3)):
        collector.note_feed(feed_of(frame), 160, 0)
    assert any(after < 101 < before for after, before in collector.report(160, 160).intake.gaps)


@pytest.mark.parametrize("seconds", [9.1, 9.2])
def test_w771_a_hand_over_on_a_thin_line_loses_no_picture(seconds, tmp_path, monkeypatch):
    with running(sketch("ga"), tmp_path, head_ends=2, clean=False) as city:
        Wires(city, monkeypatch).play((0.9, seconds))
        before = city.head_ends.active
        city.do("hand_over")
        city.wait(5)
        assert city.head_ends.active != before
    assert city.report.dark_ap_s == 0


@pytest.mark.parametrize("after_s", [0.15, 1, 2.5])
def test_t686_no_switch_is_stamped_behind_a_queue(after_s, tmp_path, monkeypatch):
    with running(sketch("gacd", "gbec"), tmp_path, clean=False) as city:
        Wires(city, monkeypatch).play((0.6, after_s))
        city.do("drain", relays=["a"])
        city.wait(3)
        assert city.plan.drained and not dark(city)
    assert not city.report.breach_counts


def test_f280_two_floods_in_a_minute_cost_at_most_four_layer_changes(tmp_path, monkeypatch):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        Wires(city, monkeypatch).play((0.7, 2), (100, 14), (0.7, 2), (100, 4))
    assert layers_shown(tmp_path) == [5, 1, 5, 1]


ALREADY_SENT = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="F281")


@pytest.mark.parametrize("after_s", [0, pytest.param(0.1, marks=ALREADY_SENT)])
def test_f281_all_switch_together_if_the_line_lengthens_during_the_switch(after_s, tmp_path, monkeypatch):
    with running(sketch("gacd", "gbec"), tmp_path, clean=False) as city:
        city.do("drain", relays=["a"])
        city.wait(after_s)
        lengthen(city, monkeypatch, 0.3)
        city.wait(5)
        assert not dark(city)
    sent = pq.read_table(tmp_path / "sent").sort_by([("frame", "ascending"), ("epoch", "descending")])
    frames, epochs = sent["frame"].to_numpy(), sent["epoch"].to_numpy()
    late = set(frames[epochs < np.maximum.accumulate(epochs)])
    assert set(city.report.breach_counts) <= {"ragged-switch"}
    assert len(late) <= 6 and longest_break_s(city.report) < 3
    if late:
        pytest.fail(f"{len(late)} frames late")
