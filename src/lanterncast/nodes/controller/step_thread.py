"""The thread on which a controller's state machine runs, so that its cables and its store never wait for it.

In a large city one step can take longer than the followers' patience. They would then depose a leader whose
successor has just as much to do, and etcd's traffic, which passes through this process, would stand still.

Invariant: the state machine is touched only on this thread, in the order in which its events came.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import TypeVar

from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.leadership import heartbeat_frames
from lanterncast.protocol.messages.cable import Heartbeat

BUSY_S = 1
"""A controller that is further behind than this is treated as one that has stopped."""

T = TypeVar("T")


class StepThread:
    def __init__(self, radio: Radio) -> None:
        """Make it on the event loop."""
        self._loop = asyncio.get_running_loop()
        self._calls = SimpleQueue[Callable[[], object] | None]()
        self._failed: asyncio.Future[None] = self._loop.create_future()
        self._frame_s, self._busy_ticks = radio.frame_ms / 1000, radio.frames(BUSY_S)
        self._heartbeat_frames = heartbeat_frames(radio)
        self._ticks_given = self._ticks_done = self._done_frame = 0
        self._heartbeat: Heartbeat | None = None
        self._made_at = self._sent_at = 0
        """The frames in which that was made, and last sent."""

    async def run(self) -> None:
        """Runs until it is cancelled, or raises what a call has raised."""
        threading.Thread(target=self._serve, name="steps", daemon=True).start()
        try:
            await self._failed
        finally:
            self._calls.put(None)

    @property
    def is_overrun(self) -> bool:
        """Messages are then to be dropped, as a cable drops those for a peer that is too far behind."""
        return self._ticks_given - self._ticks_done >= self._busy_ticks

    def do(self, call: Callable[[], object]) -> None:
        self._calls.put(call)

    async def ask(self, call: Callable[[], T]) -> T:
        (answer := Future[T]()).set_running_or_notify_cancel()
        self.do(lambda: answer.set_result(call()))
        return await asyncio.wrap_future(answer)

    def on_loop(self, call: Callable[[], object]) -> None:
        """Hands a call back from this thread."""
        with suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(call)

    async def tick(self, frame: int, call: Callable[[], object]) -> None:
        """Waits while the thread is overrun, so that one which hangs is seen not to answer its ticks.

        The thread catches up by leaving out most of the ticks that are long past. If it left out all, a
        leader that stayed a little behind would never make another heartbeat.
        """

        def take() -> None:
            self._ticks_done += 1
            is_recent = self._ticks_given - self._ticks_done < 2 * self._heartbeat_frames
            if is_recent or frame >= self._done_frame + 3 * self._heartbeat_frames:
                call()
                self._done_frame = frame

        self._ticks_given += 1
        self.do(take)
        while self.is_overrun:
            await asyncio.sleep(self._frame_s)

    def note_heartbeat(self, frame: int, heartbeat: Heartbeat | None) -> None:
        """Takes the one that a step of this frame has given, or None once the controller does not lead."""
        self._heartbeat, self._made_at, self._sent_at = heartbeat, frame, max(frame, self._sent_at)

    def overdue_heartbeat(self, frame: int) -> Heartbeat | None:
        """Returns the last one again, if the next is late only because the thread has yet to come to it."""
        is_behind = self._done_frame < self._made_at + self._heartbeat_frames
        if is_behind and self._sent_at + self._heartbeat_frames < frame <= self._made_at + self._busy_ticks:
            self._sent_at = frame
            return self._heartbeat
        return None

    def _serve(self) -> None:
        try:
            while call := self._calls.get():
                call()
        except BaseException as error:
            self.on_loop(partial(self._fail, error))

    def _fail(self, error: BaseException) -> None:
        if not self._failed.done():
            self._failed.set_exception(error)
