"""T2056: a controller whose loop has stood still does not take its gateways for silent as it catches up."""

import asyncio
from unittest.mock import Mock

from lanterncast.nodes.controller import process
from lanterncast.protocol.messages.cable import CONTROLLER, Report
from lanterncast.protocol.net.clocks import CableFilter, HubTime
from lanterncast.protocol.net.config import LOOPBACK, Address, Cluster, ControllerPlace, GroupPlace
from lanterncast.protocol.net.ticks import Tick
from tests.simulation.stories import sketch

NOWHERE = Address(LOOPBACK, 0)
CLUSTER = Cluster(
    *[NOWHERE] * 4, (ControllerPlace(LOOPBACK, 0, 0),), (GroupPlace(NOWHERE, LOOPBACK, LOOPBACK),)
)


def test_t2056_reports_that_waited_beside_the_ticks_go_on_together_and_are_not_aged_by_them():
    async def story():
        clock, store = HubTime(CLUSTER, CONTROLLER, 0), Mock(stretch=1, has_slow_disk=False)
        shell, calls = process._Shell(CLUSTER, sketch("gab"), 0, store, clock, CableFilter()), []
        shell._thread.do, shell._thread.on_loop = calls.append, lambda _: None
        await shell._tick(100)
        for frame in range(101, 141):
            clock._arrive(Tick(frame))
            shell._hear(Report(0, frame, [], fed_frame=frame))
        for frame in range(101, 141):
            await shell._tick(frame)
        assert len(calls) == 41 + 1
        for call in calls:
            call()
        assert shell._controller.beliefs.cabled(140)

    asyncio.run(story())
