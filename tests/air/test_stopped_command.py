"""T100: a hub whose command has been stopped, with no signal really sent."""

import asyncio
import signal
from unittest.mock import Mock, call

import pytest

from lanterncast.air import hub
from lanterncast.air.seat import Seat
from lanterncast.cluster.layout import on_machines
from lanterncast.model.mesh import load_mesh
from lanterncast.net.config import Settings


@pytest.mark.parametrize(("relays_on", "is_continued"), [("air", True), ("roofs", False)])
def test_t100_it_is_continued_if_no_deputy_could_go_on(ladder, monkeypatch, relays_on, is_continued):
    places = {"air": "air", "head_ends": ["air"], "controllers": ["air"], "groups": [relays_on]}
    seat = Seat(on_machines(load_mesh(ladder), Settings(), **places, first_port=9000), 0)
    monkeypatch.setattr(hub, "os", system := Mock(getppid=lambda: 7))
    monkeypatch.setattr(hub, "BEAT_S", 0)
    monkeypatch.setattr(hub, "is_busy", lambda _: False)
    monkeypatch.setattr(hub, "state_of", lambda _: ("S" if system.kill.called else "T", 0), raising=False)

    async def story():
        watching = asyncio.create_task(hub._watch_the_command(Mock(awaits_conductor=True), seat))
        for _ in range(3 * hub.LOST_BEATS):
            await asyncio.sleep(0)
        watching.cancel()

    asyncio.run(story())
    assert system.kill.call_args_list == [call(7, signal.SIGCONT)] * is_continued
