"""What a slow line does that the audit calls "not shown" (K4), counted here without its excuse."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.head_end.test_slow_lines import MESH, lengthen, throttle
from tests.simulation.stories import running


@pytest.mark.xfail(raises=AssertionError, reason="F280")
def test_f280_a_line_that_turns_thin_costs_at_most_four_layer_changes(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        throttle(city, monkeypatch, 2.4)
        city.wait(12)
    if (changes := city.report.unasked_switches_per_min_max) > 6:
        pytest.fail(f"{changes} changes are worse than F280")
    assert changes <= 4


@pytest.mark.xfail(raises=AssertionError, reason="F281")
def test_f281_all_switch_together_behind_a_line_that_has_grown_longer(tmp_path, monkeypatch):
    with running(MESH, tmp_path, clean=False) as city:
        lengthen(city, monkeypatch, 0.3)
        city.wait(3)
    sent = pq.read_table(tmp_path / "sent").sort_by([("frame", "ascending"), ("epoch", "descending")])
    frames, epochs = sent["frame"].to_numpy(), sent["epoch"].to_numpy()
    if (late := len(set(frames[epochs < np.maximum.accumulate(epochs)]))) > 30:
        pytest.fail(f"{late} ragged frames are worse than F281")
    assert not late
