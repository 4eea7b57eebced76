"""Where an interrupt ends the count, with a conductor that has no processes and no clock."""

import asyncio

import pytest

from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.reporting import Served
from tests.faults.test_real_cuts import Staged

INTERRUPT, LINGER = 1000, 120


@pytest.mark.parametrize(
    ("changes", "counts_all"),
    [([(660, 0)], True), ([(600, 0), (950, 1)], True), ([(500, 0), (850, 1)], False), ([(800, 0)], False)],
    ids=["goes on", "has just ended", "ended earlier", "is short"],
)
def test_w74_an_interrupt_cuts_no_long_outage_short(ladder, monkeypatch, changes, counts_all):
    monkeypatch.setattr("lanterncast.emulator.cluster.conductor._LINGER_WALL_S", None)
    run = Staged(ladder, monkeypatch)
    run.run_for(INTERRUPT)
    run.live._hear_keeper(Role("relays"), Served(1, [(*change, -1) for change in ((50, 1), *changes)]))
    run.conductor.interrupt(suspend=False)
    asyncio.run(run.conductor._count(100))
    run.live.record.stop_counting.assert_called_once_with(INTERRUPT if counts_all else INTERRUPT - LINGER)


@pytest.mark.parametrize(("counted_s", "counts_all"), [(9, True), (0.5, False)])
def test_w74_nor_that_of_a_latecomer_but_a_launch_is_no_outage(ladder, monkeypatch, counted_s, counts_all):
    monkeypatch.setattr("lanterncast.emulator.cluster.conductor._LINGER_WALL_S", None)
    run = Staged(ladder, monkeypatch)
    run.run_for(INTERRUPT)
    run.live.faults.books.at = counted_s
    run.conductor.interrupt(suspend=False)
    asyncio.run(run.conductor._count(100))
    run.live.record.stop_counting.assert_called_once_with(INTERRUPT if counts_all else INTERRUPT - LINGER)
