"""The cables between the head-ends, the controllers and the gateways.

Each node dials those that come before it in that order, and by number, except that gateways have no cables
to each other. A message for a peer that is away, or too far behind, is dropped: the protocol sends it again.

Reports, statuses, commits, alarms, heartbeats and the witness's rises go round a broken cable (`routes`).
Video does not, and nor do claims and grants, by which a head-end judges its own cables.
"""

import asyncio
import socket
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import takewhile
from typing import Protocol
from zlib import crc32

from lanterncast.model.standing_orders import Request
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    DRAINING,
    GATEWAY,
    HEAD_END,
    LEAN,
    Alarm,
    Choice,
    Claim,
    Committed,
    Feed,
    HeadEndStatus,
    Heartbeat,
    Message,
    Report,
    Rise,
    Typed,
    is_among,
    kind_of,
)
from lanterncast.protocol.net.bulletins import OBSERVER, Bulletin, Survey, publish
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial, listen, release_at, serve
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.polling import Poller
from lanterncast.protocol.net.releases import STATED_EVERY_S, Release, Statement, WrongRelease, own_release
from lanterncast.protocol.net.reporting import Cabled, last_notes, tell_conductor
from lanterncast.protocol.net.request_line import OPERATOR, Fate, FromOperator, listen_to_operator
from lanterncast.protocol.net.routes import (
    BEAT_S,
    MISSED_BEATS,
    SLOW_MISSED_BEATS,
    Beat,
    Route,
    Routed,
    Routes,
)
from lanterncast.protocol.net.transport import Channel, packed
from lanterncast.protocol.net.way_up import WayUp

MAX_BACKLOG_BYTES = 256 << 10
ROUTED = (Report, HeadEndStatus, Committed, Alarm, Heartbeat, Rise)
KEPT_S, SLOW_KEPT_S = (BEAT_S * (missed + 2 * MISSED_BEATS) for missed in (MISSED_BEATS, SLOW_MISSED_BEATS))
"""What was sent before a cut was noticed, and news of it had spread, goes again by the new route."""
PATIENCE_S, REDIAL_ROUND_S = 1.0, 3.0
"""One of many gateways, with nothing to stir it, beats and redials so often."""

Carried = Message | Beat | Routed | Statement


def places_of(cluster: Cluster) -> dict[str, Address]:
    """Returns the cable port of each head-end and controller, by its name."""
    places = {f"{HEAD_END} {index}": address for index, address in enumerate(cluster.head_ends)}
    return places | {f"{CONTROLLER} {index}": place.cable for index, place in enumerate(cluster.controllers)}


class BulkSender(Protocol):
    def add(self, channel: Channel[Carried], data: bytes) -> bool:
        """Whether it will send this."""

    def start(self) -> None: ...


class Cables:
    def __init__(
        self, cluster: Cluster, kind: str, index: int, on_message: Callable[[Message], None]
    ) -> None:
        self.isolated = False
        """While set, nothing goes in or out."""
        self.cut: frozenset[str] = frozenset()
        """The same for these kinds of peer, and for the cables to these peers."""
        self.survey: Callable[[], Awaitable[Survey | None]] | None = None
        """For a controller's bulletins."""
        self.hear_operator: Callable[[Request | Choice], None] = lambda _: None
        self.hear_captioner: Callable[[Typed, Callable[[Fate], None]], None] = lambda line, answer: None
        self.hear_release: Callable[[str, Release], None] = lambda name, release: None
        """Takes what a peer has stated, or has greeted with before it was refused."""
        self.hear_greeting: Callable[[str, Release], None] = lambda name, release: None
        self.bulk: BulkSender | None = None
        """For a feed or claim that many gateways get. Whoever sends one must `start` it."""
        self.on_plug: Callable[[], None] = lambda: None
        self.poller: Poller | None = None
        """If it is set, gateways' cables are read only when it is, and at each beat."""
        self.way_up = WayUp()
        """Only a gateway's is ever lean."""
        self._cluster = cluster
        self._name = f"{kind} {index}"
        self._on_message = on_message
        self._peers: dict[str, Channel[Carried]] = {}
        self._by_kind: defaultdict[str, set[str]] = defaultdict(set)
        self._stirred = asyncio.Event()
        """Something has happened that the next beat must deal with."""
        self._lean: set[str] = set()
        """The gateways whose lines, by their last reports, have no room for a copy of anything."""
        self._strangers: set[str] = set()
        self._routes = Routes(self._name)
        self._detours: Mapping[str, Route] = {}
        self._kept: deque[tuple[float, str, Message]] = deque()
        self._last_packed: tuple[Message | None, bytes] = None, b""
        self._routes_changed = asyncio.Event()
        self._turn_s = REDIAL_ROUND_S * crc32(self._name.encode()) / (1 << 32)
        self._is_resting = self._is_slow = False
        self._busy_dials: set[str] = set()

    async def run(self) -> None:
        """Keeps every cable of this node connected, until cancelled."""
        cluster = self._cluster
        self._note_peers()
        places = places_of(cluster)
        dialled = dict(takewhile(lambda place: place[0] != self._name, places.items()))
        listener = listen(places[self._name]) if self._name in places else None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_beating())
            if listener:
                tasks.create_task(serve(listener, cluster.secret, self._admit, self._note_refusal))
                tasks.create_task(self._keep_stating())
            for name, address in dialled.items():
                tasks.create_task(self._keep_dialling(name, address))

    @property
    def reached(self) -> frozenset[str]:
        """As `Routes.reached`."""
        return self._routes.reached

    @property
    def is_idle(self) -> bool:
        """Whether a gateway whose cables are polled may keep the event loop waiting for a while."""
        return (
            self._is_resting and self.poller is not None and not (self._stirred.is_set() or self._busy_dials)
        )

    def poll_from_now_on(self) -> None:
        """For a gateway that is one of many, and wakes every few frames anyway."""
        self.poller = Poller()
        for channel in self._peers.values():
            self.poller.adopt(channel)

    def stop_counting_gateways(self) -> None:
        """As `Routes.stop_counting_gateways`."""
        self._routes.stop_counting_gateways()
        self._stirred.set()

    def set_slow(self, is_slow: bool) -> None:
        """As `Routes.set_slow`."""
        if is_slow != self._is_slow:
            self._is_slow = is_slow
            self._routes.set_slow(is_slow)
            self._stirred.set()

    def take_strangers(self) -> set[str]:
        """The nodes of other runs that have dialled since the last call."""
        strangers, self._strangers = self._strangers, set()
        return strangers

    @property
    def kin(self) -> int:
        """As `Routes.kin`."""
        return self._routes.kin

    def send(self, to: str, message: Message) -> None:
        """To the peer of that name, or to every peer of that kind."""
        if self.isolated:
            return
        detours: Mapping[str, Route] = {}
        is_spare = self._is_spare(message)
        if isinstance(message, ROUTED):
            detours = self._detours
            if not is_spare:
                self._lately_sent().append((time.monotonic(), to, message))
            self._send_round(detours, to, message)
        if message is not self._last_packed[0]:
            self._last_packed = message, packed(message)
        data, cap = self._last_packed[1], message.cap if isinstance(message, Feed) else None
        is_feed = isinstance(message, Feed)
        is_bulk = isinstance(message, Claim) or (isinstance(message, Feed) and message.every_frames > 1)
        for name in (to,) if to in self._peers else self._by_kind.get(to, ()):
            if name not in detours and not (is_spare and self._peers[name].is_backed_up):
                if cap == DRAINING:
                    self._peers[name].give_up_lost()
                once = cap == LEAN if is_feed else self._is_lean(name)
                self._put(name, data, once=once, is_bulk=is_bulk)

    def _is_lean(self, name: str) -> bool:
        return name in self._lean or self.way_up.is_lean

    def _is_spare(self, message: Message) -> bool:
        """Whether the next report will say all that this does, on a line that has no room for both."""
        return isinstance(message, Report) and self.way_up.is_lean and not (message.facts or message.wants)

    def _lately_sent(self) -> deque[tuple[float, str, Message]]:
        """The routed messages of the last `KEPT_S`, each with its time."""
        oldest_s = time.monotonic() - (SLOW_KEPT_S if self._is_slow else KEPT_S)
        while self._kept and self._kept[0][0] < oldest_s:
            self._kept.popleft()
        return self._kept

    def _send_round(self, detours: Mapping[str, Route], to: str, message: Message) -> None:
        for name, route in detours.items():
            if not is_among(name, (to,)) or self._is_blocked(name) or route[0] not in self._peers:
                continue
            if not (self._is_spare(message) and self._peers[route[0]].is_backed_up):
                data = packed(Routed(self._name, route[1:], message))
                self._put(route[0], data, once=self._is_lean(route[0]))

    def _put(self, name: str, data: bytes, *, once: bool = False, is_bulk: bool = False) -> None:
        channel = self._peers.get(name)
        if channel and not self._is_blocked(name) and channel.unsent_bytes < MAX_BACKLOG_BYTES:
            if not (is_bulk and self.bulk and self.bulk.add(channel, data)):
                (channel.send_once if once else channel.send_packed)(data)
            self._routes.note_sent(name)

    def _is_blocked(self, name: str) -> bool:
        return self.isolated or (bool(self.cut) and is_among(name, self.cut))

    async def _keep_stating(self) -> None:
        """A gateway states its release as every relay does, among its facts."""
        statement = packed(Statement(own_release()))
        while True:
            self.hear_release(self._name, own_release())
            for name in self._by_kind[CONTROLLER]:
                self._put(name, statement)
            await asyncio.sleep(STATED_EVERY_S)

    def _note_refusal(self, refusal: WrongRelease, name: str = "") -> None:
        if kind_of(name := name or refusal.peer) in (HEAD_END, CONTROLLER, GATEWAY):
            self.hear_release(name, refusal.release)

    async def _keep_beating(self) -> None:
        """Nobody blocks a gateway's end of a cable, so one whose peers are all near need not wake."""
        while True:
            self._stirred.clear()
            self.beat()
            await asyncio.sleep(BEAT_S)
            if self._name.startswith(GATEWAY) and self._routes.is_at_rest:
                self._is_resting = True
                with suppress(TimeoutError):
                    async with asyncio.timeout(PATIENCE_S):
                        await self._stirred.wait()
                self._is_resting = False

    def beat(self) -> None:
        """`run` calls this every `BEAT_S`."""
        if self.poller:
            self.poller.read()
        if self._name.startswith(GATEWAY):
            self._measure_way_up()
        beats = self._routes.beat(self._is_blocked if self.isolated or self.cut else None)
        data = {key: packed(beat) for key, beat in {id(beat): beat for beat in beats.values()}.items()}
        for name, beat in beats.items():
            channel = self._peers[name]
            (channel.send_once if self._is_lean(name) else channel.send_packed)(data[id(beat)])
        before, self._detours = self._detours, self._routes.detours
        if self._detours is not before:
            self._routes_changed.set()
        if opened := {name: route for name, route in self._detours.items() if route != before.get(name)}:
            for _, to, message in self._lately_sent():
                self._send_round(opened, to, message)

    def _measure_way_up(self) -> None:
        channels = self._peers.values()
        if trips_s := [trip_s for channel in channels if (trip_s := channel.round_trip_s)]:
            is_backed_up = all(channel.is_backed_up for channel in channels)
            self.way_up.note(time.monotonic(), min(trips_s), is_backed_up=is_backed_up)

    async def _keep_dialling(self, name: str, address: Address) -> None:
        own_name, refused = self._cluster.caller_name(self._name), partial(self._note_refusal, name=name)
        secret, pause = self._cluster.secret, partial(self._wait_to_redial, name)
        while True:
            self._busy_dials.add(name)
            connection = await dial(address, secret, own_name, on_wrong_release=refused, pause=pause)
            self._busy_dials.discard(name)
            await self._carry(name, connection)
            await asyncio.sleep(REDIAL_S)  # A dying peer's port can outlast its connections.

    async def _wait_to_redial(self, name: str) -> None:
        """Many gateways take turns. They learn of the node's return from whoever has found it first."""
        await asyncio.sleep(REDIAL_S)
        if self.poller and self._name.startswith(GATEWAY):
            self._busy_dials.discard(name)
            with suppress(TimeoutError):
                async with asyncio.timeout((self._turn_s - time.monotonic()) % REDIAL_ROUND_S):
                    while self._peers and name not in self._detours:
                        self._routes_changed.clear()
                        await self._routes_changed.wait()
            self._busy_dials.add(name)

    async def _admit(self, caller_name: str, connection: socket.socket) -> None:
        if (name := self._cluster.name_in_run(caller_name)) == OPERATOR:
            await listen_to_operator(connection, self._hand_on)
        elif name:
            await self._carry(name, connection)
        elif caller_name == OBSERVER:
            await publish(connection, self._bulletin)
        else:
            self._strangers |= {caller_name.partition("@")[0]} - {OPERATOR}
            connection.close()

    def _hand_on(self, message: FromOperator, answer: Callable[[Fate], None]) -> None:
        if isinstance(message, Typed):
            self.hear_captioner(message, answer)
        else:
            self.hear_operator(message)

    async def _bulletin(self) -> Bulletin | None:
        survey = await self.survey() if self.survey else None
        is_cut_off = self.isolated or CONTROLLER in self.cut
        return None if is_cut_off else Bulletin(self._cluster.run_id, last_notes(), survey)

    async def _carry(self, name: str, connection: socket.socket) -> None:
        if release := release_at(connection):
            self.hear_greeting(name, release)
        channel = FecChannel[Carried](Carried, partial(self.receive, name))
        near = connection.family == socket.AF_UNIX
        await channel.open(connection)
        self.plug(name, channel, near=near)
        if self.poller and GATEWAY in (kind_of(name), kind_of(self._name)):
            self.poller.adopt(channel)
        await channel.until_closed()
        if self._peers.get(name) is channel:
            del self._peers[name]
            self._by_kind[kind_of(name)].discard(name)
            self._routes.disconnect(name)
            self._note_peers()

    def plug(self, name: str, channel: Channel[Carried], *, near: bool) -> None:
        """Whatever comes on the channel must be given to `receive`."""
        if name in self._peers:
            self._peers[name].close()
        self._peers[name] = channel
        self._by_kind[kind_of(name)].add(name)
        self._routes.connect(name, near=near)
        self.on_plug()
        self._note_peers()

    def _note_peers(self) -> None:
        self._stirred.set()
        if not self._name.startswith(GATEWAY):
            tell_conductor(Cabled(frozenset(self._peers)))

    def receive(self, name: str, message: Carried) -> None:
        self._routes.note_heard(name)
        if isinstance(message, Beat):
            self._routes.hear(name, message)
            self._stirred.set()
        elif self._is_blocked(name):
            return
        elif isinstance(message, Statement):
            self.hear_release(name, message.release)
        elif not isinstance(message, Routed):
            if isinstance(message, Report):
                (self._lean.add if message.feed_cap in (DRAINING, LEAN) else self._lean.discard)(name)
            self._on_message(message)
        elif ahead := message.ahead:
            self._put(ahead[0], packed(Routed(message.sender, ahead[1:], message.message)))
        elif kind_of(message.sender) not in self.cut:
            self._on_message(message.message)
