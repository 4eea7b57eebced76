"""A slow line is no failure, so the rules that hold while nothing fails still bind behind it."""

from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.head_end.offering import Offering
from lanterncast.protocol.messages.leases import Lessor
from tests.head_end.test_slow_lines import MESH, lengthen, throttle
from tests.simulation.stories import running, sketch

FIVE_LAYERS = replace(sketch("gabc", asks=5), layers=DEFAULT_LAYERS)


@pytest.mark.parametrize(
    ("mesh", "mbps", "seconds", "layers"),
    [(MESH, 2.4, 75, [4, 1, 3]), (MESH, 0.48, 12, [4, 1]), (FIVE_LAYERS, 4.5, 15, [5, 1, 4])],
    ids=["the next minute's trial is not seen", "no trial breaks the base layer", "layers fall together"],
)
def test_f280_a_line_that_turns_thin_costs_at_most_four_layer_changes(
    mesh, mbps, seconds, layers, tmp_path, monkeypatch
):
    with running(mesh, tmp_path, clean=False) as city:
        throttle(city, monkeypatch, mbps)
        city.wait(seconds)
    assert city.report.unasked_switches_per_min_max <= 4
    assert pq.read_table(tmp_path / "served", filters=[("relay", "=", 3)])["layers"].to_pylist() == layers


def test_f280_a_line_that_turns_thin_again_and_again_costs_no_more():
    offering, changes = Offering(MESH), []
    for frame in range(0, 30_000, 100):
        before = offering.layers
        if frame % 1000:
            offering.rise(frame, 4)
        else:
            offering.fall(frame)
        changes += [frame] * (offering.layers != before)
    assert len(changes) > 12
    assert min(fifth - first for first, fifth in zip(changes, changes[4:], strict=False)) >= 6000


@pytest.mark.parametrize(("delay_s", "head_ends"), [(0.3, 1), (0.6, 1), (0.2, 2)])
def test_f281_all_switch_together_behind_a_line_that_has_grown_longer(
    delay_s, head_ends, tmp_path, monkeypatch
):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        lengthen(city, monkeypatch, delay_s)
        city.wait(5)
    sent = pq.read_table(tmp_path / "sent").sort_by([("frame", "ascending"), ("epoch", "descending")])
    frames, epochs = sent["frame"].to_numpy(), sent["epoch"].to_numpy()
    assert epochs[-1] > epochs[0]
    assert not set(frames[epochs < np.maximum.accumulate(epochs)])


def test_f281_no_lag_puts_a_start_beyond_what_a_successor_waits_out():
    lessor = Lessor(1, 0, 20, 20)
    lessor.renew(100)
    lessor.switch(3, 100, 40, late_frames=500, longest_lease_frames=50)
    assert lessor.stamp.horizon == 150
