"""The virtual clock, and what is due on it."""

import math
from bisect import insort
from collections import deque
from collections.abc import Callable
from itertools import count
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.model.world import State

Task = Callable[[], object]
BACKLOG = 500
"""What a paused process's sockets hold."""


class Booking(NamedTuple):
    """When a task was asked for. Those that fall due together run in that order."""

    tick: int
    serial: int


class Agenda:
    """Counts ticks of one frame's length. They keep coming while the air is held at frame 0."""

    def __init__(self, radio: Radio) -> None:
        self.now = 0
        self._frame_s = radio.frame_ms / 1000
        self._due: dict[int, list[tuple[int, Task]]] = {}
        self._serials = count()

    def ticks(self, seconds: float) -> int:
        """Rounded up, and at least one: nothing is free."""
        return max(1, math.ceil(seconds / self._frame_s - 1e-9))

    def book(self) -> Booking:
        """For a task whose delay is not known yet."""
        return Booking(self.now, next(self._serials))

    def after(self, seconds: float, task: Task, booking: Booking | None = None) -> None:
        """The seconds count from the `booking`, if there is one."""
        began, serial = booking or (self.now, next(self._serials))
        tick = began + self.ticks(seconds)
        assert tick > self.now, "its time has passed"
        insort(self._due.setdefault(tick, []), (serial, task))

    def advance(self) -> None:
        self.now += 1
        for _, task in self._due.pop(self.now, ()):
            task()


class Process:
    """One life of a node. What reaches it while it is paused waits; what reaches it dead is lost."""

    def __init__(self) -> None:
        self.state = State.LIVE
        self._backlog: deque[Task] = deque()

    @property
    def live(self) -> bool:
        return self.state is State.LIVE

    def run(self, task: Task, *, droppable: bool = False) -> None:
        if self.live:
            task()
        elif self.state is State.PAUSED and not (droppable and len(self._backlog) >= BACKLOG):
            self._backlog.append(task)

    def kill(self) -> None:
        self.state = State.DEAD
        self._backlog.clear()

    def pause(self) -> None:
        self.state = State.PAUSED

    def resume(self) -> None:
        self.state = State.LIVE
        while self._backlog:
            self._backlog.popleft()()
