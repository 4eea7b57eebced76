"""What the conductor keeps for the operator's page. The test stands in for the air and the keepers."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.air_messages import Began, Recorded
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.emulator.machines.keeper_messages import Changed, Died, Obeyed, Roster, Trouble
from lanterncast.model.scenario import Event
from lanterncast.model.world import State
from lanterncast.protocol.messages.formats import SPOKEN
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.reporting import Served, Watching
from lanterncast.record.record import RecordWriter
from lanterncast.tools.web.operator.releases import refusals
from lanterncast.tools.web.operator.run import Ailment
from tests.faults.test_faults import KEEPER
from tests.faults.test_orders import city, counting  # noqa: F401


async def recording(city):  # noqa: F811
    live, orders = await counting(city)
    live.faults.books._on_event = live._record_event
    return live, orders


def test_w2860_an_emulated_run_is_in_the_newest_format_and_refuses_none_of_its_own(city):  # noqa: F811
    async def story():
        live, _ = await counting(city)
        own = Stated("controller 0", Release("0.6.0", SPOKEN[-1], SPOKEN[-1]))
        belief = live.belief._replace(releases=(own,))
        assert belief.format == SPOKEN[-1]
        assert not refusals(belief, live.world.mesh)

    asyncio.run(story())


def test_w11_a_killed_relays_last_notes_leave_it_no_viewers_and_no_video(city):  # noqa: F811
    async def story():
        live, orders = await recording(city)
        await live.perform(Event(0, "kill", relays=("b0",)))
        for message in (Watching(1, 0, (30, 0)), Served(1, [(0, 2, 0)])):
            live._hear_keeper(KEEPER, message)
        assert live.served[1]
        live._hear_keeper(KEEPER, Obeyed(orders[-1].number))
        assert (live.watching, live.served[1]) == ({}, 0)
        await live.perform(Event(0, "restart", relays=("b0",)))
        live._notes.recount_watchers(KEEPER)
        assert not live.watching

    asyncio.run(story())


@pytest.mark.parametrize("same_keeper", [True, False])
def test_w72_a_lost_machines_viewers_count_again_only_if_its_relays_lived(city, same_keeper):  # noqa: F811
    async def story():
        live, orders = await recording(city)
        live.attendance.has_begun = True
        live._hear_keeper(KEEPER, Watching(1, 0, (20, 0)))
        before = dict(live.watching)
        live.attendance.lose(KEEPER)
        assert before and not live.watching
        processes = {1: (orders[-1].life, State.LIVE)} if same_keeper else {}
        live._hear_keeper(KEEPER, Roster(processes, {}, 0, orders[-1].number * same_keeper))
        assert live.watching == (before if same_keeper else {})
        recorded = [sum(call.args[2]) for call in live.record.real_viewers.call_args_list]
        assert recorded == [20, 0, 20][: 2 + same_keeper]

    asyncio.run(story())


@pytest.mark.parametrize("cause", ["outside", "crash"])
def test_w71_the_death_of_a_server_for_viewers_is_recorded_and_counted(city, cause):  # noqa: F811
    live = LiveRun(city[1], city[0])
    live.first_frame, live.record = 1, Mock()
    for name in ("relays:1", "recorder"):
        live.launchers._hear(None, Died(name, "outside"))
    live.launchers._hear(None, Died("viewers:0.0", cause))
    assert [(action.do, why) for action, why in live.take_events()] == [("kill", cause)]
    assert live.unasked == {cause: 1} and bool(live.breach_seen) == (cause == "crash")


def test_w9_the_page_gets_each_event_once(city):  # noqa: F811
    async def story():
        live, orders = await recording(city)
        live.faults.healing.hear_keeper(KEEPER, Changed(1, orders[-1].life, State.DEAD, "crash"))
        await asyncio.sleep(0)
        action, cause = live.take_events()[0]
        assert (action.do, action.relays, cause, live.take_events()) == ("kill", (1,), "crash", [])

    asyncio.run(story())


def test_w77_a_server_that_is_stopped_for_a_moment_has_failed_on_record_but_a_starved_one_has_not(city):  # noqa: F811
    live = LiveRun(city[1], city[0])
    live.first_frame, live.record = 1, Mock()
    paused, down = (Trouble("viewers:0.0", "stopped", (1,), 0, is_paused) for is_paused in (True, False))
    for troubles in ([down], [], [paused], [paused], [], [paused], [down], []):
        live._follow_servers(troubles)
    verbs = [(action.do, cause) for action, cause in live.take_events()]
    assert verbs == [("pause", "outside"), ("resume", "outside"), ("pause", "outside")]

    live.launchers, live.ending = SimpleNamespace(troubles=[down]), True
    assert "server" not in [ailment.kind for ailment in live.ailments()]


def test_t32_the_page_hears_of_a_stopped_server(city):  # noqa: F811
    async def story():
        live, _ = await recording(city)
        live.launchers = SimpleNamespace(troubles=[Trouble("viewers:0.0", "stopped", (1,))])
        assert Ailment("server", "viewers:0.0", state="stopped") in live.ailments()

    asyncio.run(story())


def test_w24_the_operators_choice_of_source_is_on_record(city, tmp_path):  # noqa: F811
    async def story():
        live, _ = await recording(city)
        with RecordWriter(tmp_path / "record", city[0], mode="run", controllers=3, seed=1) as live.record:
            live.attendance.has_begun, live.frame = True, 7
            live.choose_source(1)
            live.choose_source(None)

    asyncio.run(story())
    lines = map(json.loads, (tmp_path / "record" / "sources.jsonl").read_text().splitlines())
    assert list(lines) == [{"frame": 7, "source": 1, "chosen": chosen} for chosen in (2, None)]


@pytest.mark.parametrize("back_after", [0, 500])
@pytest.mark.parametrize("cause", ["outside", "crash"])
def test_w69_a_keeper_whose_line_closes_before_its_end_is_known_has_failed_once(city, cause, back_after):  # noqa: F811
    async def story():
        live, _ = await recording(city)
        live.attendance.has_begun, live.keepers.hang_up = True, Mock()
        live.attendance.lose(KEEPER)
        await asyncio.sleep(0)
        assert [(action.do, why) for action, why in live.take_events()] == [("pause", "outside")]
        live.launchers._hear(None, Died(str(KEEPER), cause))
        if back_after:
            live._begin_frame(Began(live.frame + back_after, 0, 0, Recorded(0, 0, 0)))
            assert live.unasked == {cause: 1}
        live._hear_keeper(KEEPER, Roster({}, {}, 0, 0))
        await asyncio.sleep(0)
        assert ("kill", cause) in [(action.do, why) for action, why in live.take_events()]
        assert live.unasked == {cause: 1}

    asyncio.run(story())
