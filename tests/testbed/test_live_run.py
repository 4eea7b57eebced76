"""What the conductor keeps for the operator's page. The test stands in for the air and the keepers."""

import asyncio
import json
from types import SimpleNamespace

from lanterncast.model.record import RecordWriter
from lanterncast.model.scenario import Event
from lanterncast.model.world import State
from lanterncast.net.reporting import Served, Watching
from lanterncast.testbed.keeper_messages import Changed, Obeyed
from lanterncast.web.operator.run import Ailment
from tests.testbed.test_faults import KEEPER
from tests.testbed.test_orders import city, counting  # noqa: F401


async def recording(city):  # noqa: F811
    live, orders = await counting(city)
    live.faults._on_event = live._record_event
    return live, orders


def test_w11_a_killed_relays_last_notes_leave_it_no_viewers_and_no_video(city):  # noqa: F811
    async def story():
        live, orders = await recording(city)
        await live.perform(Event(0, "kill", relays=("b0",)))
        for message in (Watching(1, 0, (30, 0)), Served(1, [(0, 2)])):
            live._hear_keeper(KEEPER, message)
        assert live.watching
        live._hear_keeper(KEEPER, Obeyed(orders[-1].number))
        assert (live.watching, live.served[1]) == ({}, 0)

    asyncio.run(story())


def test_w9_the_page_gets_each_event_once(city):  # noqa: F811
    async def story():
        live, orders = await recording(city)
        live.faults.hear_keeper(KEEPER, Changed(1, orders[-1].life, State.DEAD, "crash"))
        await asyncio.sleep(0)
        action, cause = live.take_events()[0]
        assert (action.do, action.relays, cause, live.take_events()) == ("kill", (1,), "crash", [])

    asyncio.run(story())


def test_t32_the_page_hears_of_a_stopped_server(city):  # noqa: F811
    async def story():
        live, _ = await recording(city)
        live.launchers = SimpleNamespace(ailments=lambda: [Ailment("server", "viewers:0.0")])
        assert Ailment("server", "viewers:0.0") in live.ailments()

    asyncio.run(story())


def test_w24_the_operators_choice_of_source_is_on_record(city, tmp_path):  # noqa: F811
    async def story():
        live, _ = await recording(city)
        with RecordWriter(tmp_path / "record", city[0], mode="run", controllers=3, seed=1) as live.record:
            live._begun, live.frame = True, 7
            live.choose_source(1)
            live.choose_source(None)

    asyncio.run(story())
    lines = map(json.loads, (tmp_path / "record" / "sources.jsonl").read_text().splitlines())
    assert list(lines) == [{"frame": 7, "source": 1, "chosen": chosen} for chosen in (2, None)]
