"""Those whom every frame waits for go first in a crowded city, where they may."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from lanterncast.emulator.machines import priority
from lanterncast.emulator.machines.supervisor import Supervisor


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


def in_a_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()


def in_a_crowded_city(monkeypatch, call):
    """On a thread of its own, which starts with the usual priority."""

    def from_the_usual():
        try:
            os.setpriority(os.PRIO_PROCESS, 0, -1)
        except PermissionError:
            pytest.skip("this user may not raise a priority")
        os.setpriority(os.PRIO_PROCESS, 0, 0)
        return call()

    monkeypatch.setattr(priority, "district_count", lambda _: 8)
    return in_a_thread(from_the_usual)


def test_t2701_the_pages_thread_has_the_conductors_priority(monkeypatch):
    """Behind thousands of relays it took seconds over an answer, and held the conductor's interpreter."""

    def conduct():
        with priority.going_second(Mock()):
            meanwhile = os.nice(0), in_a_thread(lambda: os.nice(0))
        return *meanwhile, os.nice(0)

    assert in_a_crowded_city(monkeypatch, conduct) == (priority.SECOND_NICENESS, priority.SECOND_NICENESS, 0)


def test_f1023_the_conductors_children_do_not_inherit_its_priority(monkeypatch):
    """Restarted relays would otherwise go before the rest."""
    found = []

    async def main():
        found.append(os.nice(0))

    def fork(name, run, *sockets):
        in_a_thread(run)
        return os.getpid()

    def conduct():
        supervisor = Supervisor()
        with priority.going_second(Mock()):
            supervisor.start("relays:0", main)
        supervisor._running.popitem()[1][1].close()

    monkeypatch.setattr(signal, "set_wakeup_fd", Mock())
    monkeypatch.setattr("lanterncast.emulator.machines.supervisor.fork", fork)
    in_a_crowded_city(monkeypatch, conduct)
    assert found == [0]


def test_f1023_the_air_goes_as_far_forward_as_a_limit_allows(monkeypatch):
    monkeypatch.setattr(priority, "district_count", lambda _: 8)
    monkeypatch.setattr("os.nice", nice := Mock(side_effect=[None, PermissionError]))
    priority.go_foremost(Mock())
    assert [call.args for call in nice.call_args_list] == [(-15,), (-5,)]
