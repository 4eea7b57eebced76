"""F1023: a busy state machine holds up neither its process's loop nor its heartbeats."""

import asyncio
import threading
from operator import sub

import pytest

from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.leadership import suspicion_frames
from lanterncast.nodes.controller.step_thread import BUSY_S, StepThread
from lanterncast.protocol.messages.cable import Heartbeat

BEAT, BUSY_FRAMES = Heartbeat(controller=0, term=1, epoch=1), Radio().frames(BUSY_S)


def with_a_thread(story):
    async def main():
        running = asyncio.create_task((thread := StepThread(Radio())).run())
        try:
            await story(thread, running)
        finally:
            running.cancel()

    asyncio.run(main())


def test_a_leader_in_a_long_step_is_heard_until_it_counts_as_stopped():
    async def story(thread, _):
        step_ends, stepped, heard_at = threading.Event(), [], [0]
        thread.note_heartbeat(0, BEAT)
        thread.do(step_ends.wait)
        for frame in range(1, BUSY_FRAMES):
            heard_at += [frame] * (thread.overdue_heartbeat(frame) == BEAT)
            await thread.tick(frame, lambda frame=frame: stepped.append(frame))
        gaps = [later - earlier for earlier, later in zip(heard_at, [*heard_at[1:], frame], strict=True)]
        assert max(gaps) < suspicion_frames(Radio()) / 3 and not stepped

        last = asyncio.create_task(thread.tick(BUSY_FRAMES, lambda: stepped.append(BUSY_FRAMES)))
        await asyncio.sleep(0)
        assert thread.is_overrun and not last.done() and not thread.overdue_heartbeat(BUSY_FRAMES + 1)

        step_ends.set()
        await last
        assert await thread.ask(lambda: stepped) == [*range(9, 91, 9), *range(95, BUSY_FRAMES + 1)]

    with_a_thread(story)


def test_t1461_a_leader_that_stays_a_little_behind_is_heard_for_good():
    async def story(thread, _):
        backlog, heard_at = [], [0]
        thread.do = backlog.append
        thread.note_heartbeat(0, BEAT)
        for frame in range(1, 3 * BUSY_FRAMES):
            heard_at += [frame] * (thread.overdue_heartbeat(frame) == BEAT)
            await thread.tick(frame, lambda frame=frame: thread.note_heartbeat(frame, BEAT))
            if len(backlog) > 20:
                backlog.pop(0)()
        assert max(map(sub, [*heard_at[1:], frame], heard_at)) < suspicion_frames(Radio()) / 3

    with_a_thread(story)


@pytest.mark.parametrize("is_deposed", [False, True])
def test_a_leader_that_has_chosen_to_be_silent_stays_so(is_deposed):
    async def story(thread, _):
        thread.note_heartbeat(0, BEAT)
        if is_deposed:
            thread.note_heartbeat(0, None)
        for frame in range(1, 20):
            assert not thread.overdue_heartbeat(frame)
            if not is_deposed:
                await thread.tick(frame, lambda: None)
                await thread.ask(lambda: None)

    with_a_thread(story)


def test_a_fault_in_a_step_ends_the_controller():
    async def story(thread, running):
        thread.do(lambda: 1 / 0)
        with pytest.raises(ZeroDivisionError):
            await running

    with_a_thread(story)
