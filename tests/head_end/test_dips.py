"""A gateway's line that changes for a moment, or at a bad one, in the simulator."""

from functools import partial

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.head_end.test_slow_lines import lengthen
from tests.head_end.test_steadiness_on_slow_lines import FIVE_LAYERS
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


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="F684")
def test_f684_a_guaranteed_screen_soon_has_its_layers_after_two_dips(tmp_path):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        assert not city.do("guarantee", ap="at-c", least_mbps=6).refusal
        city.wait(2)
        dip(city, 15)
        dip(city, 15)
        soon = layers_at(city, "c")
        city.wait(60)
        assert soon >= 1 and layers_at(city, "c") == 5
    if soon < 5:
        pytest.fail(f"{soon} layers")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="W685")
def test_w685_a_dip_that_still_carries_the_base_layer_freezes_nobody(tmp_path):
    with running(FIVE_LAYERS, tmp_path, clean=False) as city:
        dip(city, 20)
        assert layers_at(city, "c") == 5
    frozen_s = longest_break_s(city.report)
    assert frozen_s < 1.5
    if frozen_s:
        pytest.fail(f"frozen for {frozen_s} s")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="F281")
def test_f281_all_switch_together_if_the_line_lengthens_during_the_switch(tmp_path, monkeypatch):
    with running(sketch("gacd", "gbec"), tmp_path, clean=False) as city:
        city.do("drain", relays=["a"])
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
