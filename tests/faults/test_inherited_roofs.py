"""A roof that an earlier run added is like any other when its machine is away."""

import asyncio

import pytest

from lanterncast.emulator.machines.keeper_messages import Roster
from lanterncast.model.world import State, Why
from tests.faults.test_order_client import KEEPER, Show, no_wall_clock, story, with_roof  # noqa: F401
from tests.simulation.test_maintenance import DIAMOND, document

FILE, NEW = with_roof(document(DIAMOND), "n", "d"), len(DIAMOND.relays)


def events_of_the_new_roof(show):
    events = []
    show.faults.books._on_event = lambda _, action, cause: events.extend(
        [(action.do, cause)] * (NEW in action.relays)
    )
    return events


@pytest.mark.parametrize("term", [0, 1], ids=["launch", "join"])
@story
async def test_w1154_an_added_roof_whose_machine_is_away_at_the_start_is_paused_until_it_is_back(term):
    show = Show()
    await show.order("apply", mesh=FILE)
    await show.play()
    show.processes, show.term = {}, term - 1
    show.restart(first=len(show.store) - 1)
    events = events_of_the_new_roof(show)
    show.faults.healing.lose(KEEPER, "it has not answered")
    await show.play()
    assert not show.world.unstarted and show.world.why_unreachable()[NEW] is Why.RELAY_DOWN
    assert events == [("restart", "outside"), ("pause", "outside")]

    show.faults.take_roster(KEEPER, Roster({}, {}, 0))
    await show.play()
    assert show.world.relays[NEW] is State.LIVE and NEW in show.processes


@story
async def test_w1154_a_roof_that_this_run_adds_stays_unstarted_while_its_machine_is_away():
    show = Show()
    events = events_of_the_new_roof(show)
    asked = await show.ask("apply", mesh=FILE)
    show.faults.healing.lose(KEEPER, "it has not answered")
    await show.play(1)
    assert NEW in show.world.unstarted and not events
    asked.cancel()
    await asyncio.gather(asked, return_exceptions=True)
