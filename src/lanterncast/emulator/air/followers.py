"""The hub's lines to those who only follow air time: the head-ends and the controllers.

The air waits for the head-end that makes the pictures, so a slow encoder starves nobody. It waits for no
controller or standby, since a slow one is a fault that the protocol must bear. Nor does it wait long for a
head-end that has a standby.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import FollowerNews
from lanterncast.protocol.messages.cable import HEAD_END
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.ticks import Pictures, Tick
from lanterncast.protocol.net.transport import Channel, packed

HEAD_END_LAG_FRAMES = 4
"""As long as a far shard has for its round trip. Leases allow the cable a frame more."""
WORK_FRAMES, LONGEST_ROUND_TRIP_S = 2, 0.5
"""One that is further away has its cable's round trip and so much for its work. Waiting would not help it."""
LEFT_BEHIND_S = 0.25
"""For a head-end that is silent while the other answers."""
STALL_S = 6
MAX_UNSENT_TICK_BYTES = 4096

_WATCH_STEP_S = 0.05


@dataclass
class _Follower:
    channel: Channel[int | Pictures]
    done_frame: int | None = None
    """None unless the air may wait for it."""
    owes_answer: bool = False
    silent_s: float = 0
    stalled: bool = False


class Followers:
    def __init__(
        self, to_conductor: Callable[[object], None], on_change: Callable[[], None], head_ends: int
    ) -> None:
        self.news, self.physics = Tick(0), b""
        """What every tick says besides its frame."""
        self.pictures: dict[int, int] = {}
        """By a head-end's process, the number of the last that the conductor has been sent."""
        self._head_ends = [f"{HEAD_END} {head_end_index}" for head_end_index in range(head_ends)]
        self._to_conductor, self._on_change = to_conductor, on_change
        self._followers: dict[str, _Follower] = {}
        self._resting: set[str] = set()
        self._frame, self._active = 0, ""
        """The head-end that made the newest picture."""

    @property
    def may_start(self) -> bool:
        return self._following().keys() | self._resting >= set(self._head_ends)

    @property
    def stalled(self) -> set[str]:
        return {name for name, follower in self._followers.items() if follower.stalled}

    def keep_up_with(self, frame: int, frame_s: float) -> bool:
        def keeps_up(follower: _Follower) -> bool:
            on_the_way = int(min(follower.channel.round_trip_s, LONGEST_ROUND_TRIP_S) / frame_s)
            return frame - (follower.done_frame or 0) < max(HEAD_END_LAG_FRAMES, on_the_way + WORK_FRAMES)

        following = self._following()
        answering = {name: each for name, each in following.items() if each.silent_s < LEFT_BEHIND_S}
        if self._active in answering:
            return keeps_up(answering[self._active])
        return all(map(keeps_up, (answering or following).values()))

    def rest(self, names: Collection[str], *, and_no_others: bool) -> None:
        """Nothing is expected of these."""
        self._resting = set(names) if and_no_others else self._resting.union(names)
        for name in self._followers.keys() & names:
            follower = self._followers[name]
            follower.done_frame, follower.owes_answer, follower.silent_s = None, False, 0

    def tick(self, frame: int) -> None:
        self._frame, tick = (
            frame,
            packed(replace(self.news, frame=frame, physics=self.physics, unix_s=time.time())),
        )
        for name, follower in self._followers.items():
            resting = name in self._resting
            follower.owes_answer = not resting
            left_out = resting and name in self._head_ends and not follower.stalled
            if not left_out and follower.channel.unsent_bytes < MAX_UNSENT_TICK_BYTES:
                follower.channel.send_packed(tick)

    async def watch(self) -> None:
        """Counts short steps, so that time for which the hub itself was stopped counts against nobody."""
        while True:
            await asyncio.sleep(_WATCH_STEP_S)
            for name, follower in self._followers.items():
                if follower.done_frame is None:
                    continue
                follower.silent_s += _WATCH_STEP_S * follower.owes_answer
                if follower.silent_s >= STALL_S:
                    follower.done_frame, follower.stalled = None, True
                    self._to_conductor(FollowerNews(name, stalled=True))
                if follower.silent_s >= LEFT_BEHIND_S:
                    self._on_change()

    async def serve(self, name: str, connection: socket.socket) -> None:
        follower = _Follower(FecChannel(int | Pictures, lambda message: self._hear(name, follower, message)))
        await follower.channel.open(connection)
        if name in self._followers:
            self._followers[name].channel.close()
        self._followers[name] = follower
        await follower.channel.until_closed()
        if self._followers.get(name) is follower:
            del self._followers[name]

    def _following(self) -> dict[str, _Follower]:
        """The head-ends that the air may wait for."""
        present = ((name, self._followers.get(name)) for name in self._head_ends)
        return {name: each for name, each in present if each and each.done_frame is not None}

    def _hear(self, name: str, follower: _Follower, message: int | Pictures) -> None:
        if isinstance(message, Pictures):
            if name in self._head_ends and message.number > self.pictures.get(message.process, -1):
                self.pictures[message.process], self._active = message.number, name
                self._to_conductor(message)
            return
        if follower.stalled:
            follower.stalled = False
            self._to_conductor(FollowerNews(name, stalled=False))
        follower.done_frame = None if name in self._resting else message
        follower.owes_answer, follower.silent_s = message < self._frame, 0
        if name in self._head_ends:
            self._on_change()
