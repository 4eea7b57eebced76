"""Air time, as the head-end and the controllers learn it from the hub."""

import asyncio
import secrets
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable

from msgspec import Struct

from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.hub_voting import HubVoter
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.protocol.net.transport import Channel

MAX_BACKLOG_TICKS = 32
KEPT_FRAMES = 256
"""Of those with pictures. The hub gives no ticks for so long to a head-end that it does not hear."""

Row = tuple[int, int, int, int, int, int, bool, int, int]


class Tick(Struct, frozen=True, array_like=True):
    frame: int
    isolated: tuple[int, ...] = ()
    """The controllers that the scenario has cut off."""
    cut: tuple[frozenset[str], ...] = ()
    """For each head-end, the names on the cables that it is cut off from."""
    hand_overs: int = 0
    """How many have been asked for in this run."""
    physics: bytes = b""
    """Followers only hand it on, to a deputy that finds the air lost from every shard's machine."""
    unix_s: float = 0
    """When it was sent, by the hub's clock."""


class Pictures(Struct, frozen=True, tag=True, array_like=True):
    """Head-end to conductor, through the hub, before any of their packets goes to a gateway."""

    rows: list[Row]
    """As in the record's `pictures` table."""
    process: int = 0
    number: int = 0
    """It counts from 1 in each process, so that the hub passes each on once."""


class LastTick(RestartMemory[tuple[str, int]]):
    """A node's run and frame, so that its next process begins in no earlier one."""

    def __init__(self) -> None:
        super().__init__(tuple[str, int])


class PictureLine:
    """A head-end's line to the hub. Rows that were lost with one connection go again on the next."""

    def __init__(self) -> None:
        self._line = Channel[Tick](Tick, lambda tick: None)
        self._process, self._number = secrets.randbits(62), 0
        self._sent: deque[Pictures] = deque(maxlen=KEPT_FRAMES)

    @property
    def is_open(self) -> bool:
        return self._line.is_open

    def use(self, line: Channel[Tick]) -> None:
        self._line = line
        for pictures in self._sent:
            line.send(pictures)

    def send(self, rows: Iterable[Row]) -> None:
        self._number += 1
        self._sent.append(Pictures(list(rows), self._process, self._number))
        self._line.send(self._sent[-1])


async def ticks(
    cluster: Cluster,
    name: str,
    on_line: Callable[[Channel[Tick]], None] = lambda line: None,
    last_tick: LastTick | None = None,
    on_arrival: Callable[[Tick], None] = lambda tick: None,
) -> AsyncIterator[Tick]:
    """Every frame in turn, except those missed while this process was stopped, cut off or far behind.

    Frame 0 repeats, at the pace of frames, while the air is held. Asking for the next tick tells the hub
    that the last one is done: the air waits for a running head-end, and for no controller. `on_line` is
    given each new line to the hub, before the first tick that comes on it. `on_arrival` is given each
    tick at once, however many are waiting their turn.

    Time never goes back. A new hub may be behind the last, and learns from the votes how far.
    """
    hub_voter = HubVoter(cluster, name)
    if last_tick and (last := last_tick.load()) and last[0] == cluster.run_id:
        hub_voter.frame = last[1]
    voting = asyncio.create_task(hub_voter.run())
    try:
        async for tick in _from_each_hub(hub_voter, cluster.caller_name(name), on_line, on_arrival):
            if tick.frame > hub_voter.frame or not hub_voter.frame:
                hub_voter.frame, hub_voter.physics = tick.frame, tick.physics
                if last_tick:
                    last_tick.save((cluster.run_id, tick.frame))
                yield tick
    finally:
        voting.cancel()


async def _from_each_hub(
    hub_voter: HubVoter,
    name: str,
    on_line: Callable[[Channel[Tick]], None],
    on_arrival: Callable[[Tick], None],
) -> AsyncIterator[Tick]:
    while True:
        backlog: deque[Tick] = deque()
        arrived = asyncio.Event()

        def take(tick: Tick, backlog: deque[Tick] = backlog, arrived: asyncio.Event = arrived) -> None:
            if len(backlog) >= MAX_BACKLOG_TICKS:
                backlog.clear()
            backlog.append(tick)
            on_arrival(tick)
            arrived.set()

        channel = FecChannel[Tick](Tick, take)
        await hub_voter.open(channel, name)
        on_line(channel)
        closed = asyncio.create_task(channel.until_closed())
        closed.add_done_callback(lambda _, arrived=arrived: arrived.set())  # type: ignore[misc]
        try:
            while not closed.done():
                await arrived.wait()
                arrived.clear()
                while backlog:
                    tick = backlog.popleft()
                    yield tick
                    channel.send(tick.frame)
        finally:
            closed.cancel()
        await asyncio.sleep(REDIAL_S)
