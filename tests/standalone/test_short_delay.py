"""A delay that leaves a path's top layers no slack."""

from itertools import pairwise

import pytest

from tests.standalone.ip_town import IpTown, ip_mesh


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug F2760 is open")
def test_f2760_layers_that_are_only_just_in_time_change_at_most_four_times_a_minute(tmp_path, monkeypatch):
    town = IpTown(ip_mesh("gabcd"), tmp_path, monkeypatch, delay_s=0.5)
    for ends in pairwise("gabcd"):
        town.wire("".join(ends), ms=30, loss=0.05)
    town.wait(10)
    since_s = town.wait(20)
    shown = [layers for due_s, _, layers in town.pictures["d"] if due_s > since_s]
    assert shown and sum(one != other for one, other in pairwise(shown)) <= 4
