"""F1023: a head-end's watch for darkness, in a process of its own."""

import asyncio
import os
import signal
from contextlib import asynccontextmanager, suppress

import pytest

from lanterncast.nodes.head_end.alarm import LocalWatch
from lanterncast.nodes.head_end.watch_process import WatchProcess
from tests.simulation.stories import parent_of, sketch, unaudited
from tests.simulation.test_growth import add

RING = sketch("gabc", "gdefc")


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """Each call to a watch, with its result, as a city grows, and then loses its controllers and a sender."""
    calls = []

    def taped(name):
        def call(watch, *arguments, method=getattr(LocalWatch, name)):  # noqa: B008
            calls.append((name, arguments, result := method(watch, *arguments)))
            return result

        return call

    with pytest.MonkeyPatch.context() as patch:
        for name in ("hear", "take_mesh", "look"):
            patch.setattr(LocalWatch, name, taped(name))
        with unaudited(RING, tmp_path_factory.mktemp("record"), reserve=False) as city:
            add(city, "cn")
            city.wait(3)
            city.do("kill", controllers=["all"])
            city.wait(0.5)
            city.do("kill", relays=[parent_of(city, "c")])
            city.wait(3)
    assert city.rescues and "take_mesh" in (name for name, *_ in calls)
    return calls


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.0005)


@asynccontextmanager
async def started():
    task = asyncio.create_task((watch := WatchProcess(RING)).run())
    await until(lambda: watch._line.is_open)
    try:
        yield watch
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
    assert os.waitpid(watch._child[0], 0)[1] == signal.SIGKILL


async def alarms_of(watch, calls):
    alarms = []
    for name, arguments, _ in calls:
        alarms.append(getattr(watch, name)(*arguments))
        await until(lambda: not watch._unanswered)
    return list(filter(None, alarms))


def test_it_raises_the_same_alarms_as_a_vigil_in_the_head_ends_own_process(story):
    async def play():
        async with started() as watch:
            return await alarms_of(watch, story)

    assert asyncio.run(play()) == [alarm for *_, alarm in story if alarm]


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_one_that_dies_or_hangs_holds_nobody_up_and_its_successor_calls_for_the_rescue(story, fate):
    grown = next(place for place, (name, *_) in enumerate(story) if name == "take_mesh") + 1

    async def play():
        async with started() as watch:
            await alarms_of(watch, story[:grown])
            os.kill(first := watch._child[0], fate)
            for _ in range(10_000):
                watch.hear(*story[0][1])
            await until(lambda: watch._child[0] != first and watch._line.is_open)
            with pytest.raises(ProcessLookupError):
                os.kill(first, 0)
            return await alarms_of(watch, story[grown:])

    assert any(alarm.rescue for alarm in asyncio.run(play()))
