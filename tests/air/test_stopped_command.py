"""T100: a hub whose command has been stopped, with no signal really sent."""

import asyncio
import signal
from unittest.mock import Mock, call

import pytest

from lanterncast.emulator.air import hub
from lanterncast.emulator.air.election import HubCandidate
from lanterncast.emulator.cluster.layout import on_machines
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.hosting import watchdog
from lanterncast.protocol.net.config import Settings


def signals_within(beats, ladder, monkeypatch, relays_on, is_deposed=False):
    places = {"air": "air", "head_ends": ["air"], "controllers": ["air"], "groups": [relays_on]}
    hub_index = HubCandidate(on_machines(load_mesh(ladder), Settings(), **places, first_port=9000), 0)
    if is_deposed:
        hub_index.deposed.set()
    monkeypatch.setattr(watchdog, "os", system := Mock(getppid=lambda: 7))
    monkeypatch.setattr(hub, "BEAT_S", 0)
    monkeypatch.setattr(hub, "is_busy", lambda _: False)
    monkeypatch.setattr(watchdog, "state_of", lambda _: ("S" if system.kill.called else "T", 0))

    async def story():
        watching = asyncio.create_task(hub._watch_the_command(Mock(awaits_conductor=True), hub_index))
        for _ in range(beats):
            await asyncio.sleep(0)
        watching.cancel()

    asyncio.run(story())
    return system.kill.call_args_list


@pytest.mark.parametrize(("relays_on", "is_continued"), [("air", True), ("roofs", False)])
def test_t100_it_is_continued_if_no_deputy_could_go_on(ladder, monkeypatch, relays_on, is_continued):
    signals = signals_within(3 * hub.LOST_BEATS, ladder, monkeypatch, relays_on)
    assert signals == [call(7, signal.SIGCONT)] * is_continued


@pytest.mark.parametrize("is_deposed", [False, True])
def test_t725_t1024_it_is_continued_in_time_whether_or_not_a_deputy_goes_on(ladder, monkeypatch, is_deposed):
    signals = signals_within(round(2.5 / hub.BEAT_S), ladder, monkeypatch, "roofs", is_deposed)
    assert signals == [call(7, signal.SIGCONT)]
