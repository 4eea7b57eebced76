"""Those whom every frame waits for go first in a crowded city, where they may."""

import os
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from lanterncast.emulator.machines import priority


@pytest.mark.parametrize("refusal", [None, PermissionError])
@pytest.mark.parametrize(("districts", "tries"), [(4, 0), (8, 1)])
def test_only_a_crowded_city_asks_and_a_refusal_stops_nothing(monkeypatch, districts, tries, refusal):
    monkeypatch.setattr(priority, "district_count", lambda _: districts)
    monkeypatch.setattr("os.nice", nice := Mock(side_effect=refusal))
    priority.go_first(Mock())
    assert nice.call_count == tries


@pytest.mark.parametrize("refusal", [None, PermissionError])
@pytest.mark.parametrize(
    ("districts", "cores", "shares"),
    [(8, 3, [[10], [11], [12]]), (8, 5, [[10, 13], [11, 14], [12]]), (8, 2, []), (4, 8, [])],
)
def test_f1023_a_crowded_citys_shards_share_no_core(monkeypatch, districts, cores, shares, refusal):
    monkeypatch.setattr(priority, "district_count", lambda _: districts)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(10, 10 + cores)))
    monkeypatch.setattr("os.sched_setaffinity", pin := Mock(side_effect=refusal))
    cluster = Mock(groups=[Mock(shard=Mock(host=host)) for host in ("there", "here", "here", "here")])
    for shard in (1, 2, 3):
        priority.keep_apart(cluster, Mock(), shard)
    assert [call.args[1] for call in pin.call_args_list] == shares


def test_f1023_the_conductors_children_do_not_inherit_its_priority(monkeypatch):
    """Restarted relays would otherwise go before the rest."""
    monkeypatch.setattr(priority, "district_count", lambda _: 8)

    def in_a_thread(call):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(call).result()

    def conduct():
        try:
            os.setpriority(os.PRIO_PROCESS, 0, -1)
        except PermissionError:
            pytest.skip("this user may not raise a priority")
        os.setpriority(os.PRIO_PROCESS, 0, 0)
        priority.go_second_alone(Mock())
        return os.nice(0), in_a_thread(lambda: os.nice(0))

    assert in_a_thread(conduct) == (priority.SECOND_NICENESS, 0)


def test_f1023_the_air_goes_as_far_forward_as_a_limit_allows(monkeypatch):
    monkeypatch.setattr(priority, "district_count", lambda _: 8)
    monkeypatch.setattr("os.nice", nice := Mock(side_effect=[None, PermissionError]))
    priority.go_foremost(Mock())
    assert [call.args for call in nice.call_args_list] == [(-15,), (-5,)]
