"""F1023: a head-end's watch for darkness, in a process of its own."""

import asyncio
import os
import signal
from contextlib import asynccontextmanager, suppress

import pytest

from lanterncast.head_end.lookout import LocalVigil
from lanterncast.head_end.vigil_process import VigilProcess
from tests.simulation.stories import parent_of, sketch, unaudited
from tests.simulation.test_growth import add

RING = sketch("gabc", "gdefc")


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """Each call to a vigil, with its result, as a city grows, and then loses its controllers and a sender."""
    calls = []

    def taped(name):
        def call(vigil, *arguments, method=getattr(LocalVigil, name)):  # noqa: B008
            calls.append((name, arguments, result := method(vigil, *arguments)))
            return result

        return call

    with pytest.MonkeyPatch.context() as patch:
        for name in ("hear", "take_mesh", "look"):
            patch.setattr(LocalVigil, name, taped(name))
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
    task = asyncio.create_task((vigil := VigilProcess(RING)).run())
    await until(lambda: vigil._line.is_open)
    try:
        yield vigil
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
    assert os.waitpid(vigil._child[0], 0)[1] == signal.SIGKILL


async def alarms_of(vigil, calls):
    alarms = []
    for name, arguments, _ in calls:
        alarms.append(getattr(vigil, name)(*arguments))
        await until(lambda: not vigil._unanswered)
    return list(filter(None, alarms))


def test_it_raises_the_same_alarms_as_a_vigil_in_the_head_ends_own_process(story):
    async def play():
        async with started() as vigil:
            return await alarms_of(vigil, story)

    assert asyncio.run(play()) == [alarm for *_, alarm in story if alarm]


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_one_that_dies_or_hangs_holds_nobody_up_and_its_successor_calls_for_the_rescue(story, fate):
    grown = next(place for place, (name, *_) in enumerate(story) if name == "take_mesh") + 1

    async def play():
        async with started() as vigil:
            await alarms_of(vigil, story[:grown])
            os.kill(first := vigil._child[0], fate)
            for _ in range(10_000):
                vigil.hear(*story[0][1])
            await until(lambda: vigil._child[0] != first and vigil._line.is_open)
            with pytest.raises(ProcessLookupError):
                os.kill(first, 0)
            return await alarms_of(vigil, story[grown:])

    assert any(alarm.rescue for alarm in asyncio.run(play()))
