"""A shard of the air: a replica that hands one group of relays their inboxes, and collects their orders.

Each inbox is answered by one order, so an order counts only if it answers the last inbox sent. The shard
plays the next frame while its relays think. It waits for a relay that is merely slow, but not for one that
is known to be stopped, nor past `STALL_S`. Being woken costs it more than reading many answers, so it sleeps
until the next frame if the hub has no use for them sooner.

Its relays stay attached while it is out of touch with the hub. When it has joined again it names them all,
and the conductor switches their radios on. One that has a machine of its own takes part only while it reaches
theirs, so a cut between the two holds nobody up, and is on record as the shard's absence.
"""

import asyncio
import logging
import select
import socket
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Batch, RadioNews, Remains, Switch
from lanterncast.emulator.air.relay_history import RelayHistory
from lanterncast.emulator.air.replica import Replica
from lanterncast.emulator.machines.heartbeat import HEARTBEAT, Heartbeat
from lanterncast.emulator.machines.priority import go_foremost, keep_apart
from lanterncast.model.mesh import MAX_RELAYS, Mesh
from lanterncast.nodes.relay.shell import POWER_CUT, WOKEN
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S, listen, serve
from lanterncast.protocol.net.hub_voting import MAX_HUBS, HubVoter
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import LENGTH, Deframer, framed

STALL_S = 2
MAX_ORDER_BYTES = 4 << 20

_WATCH_STEP_S = 0.25
_FEW_ANSWERS, _NAP_S = 3, 0.001
_LONG_NAP_S = 0.02
"""The next frame ends it, unless the air stands still."""

log = logging.getLogger(__name__)


async def run_shard(cluster: Cluster, mesh: Mesh, group: int, past: RelayHistory | None = None) -> None:
    """Serves one run after another, until it is ended."""
    go_foremost(mesh)
    keep_apart(cluster, mesh, group)
    address, relays_host = cluster.groups[group].shard, cluster.groups[group].host
    shard = Shard(cluster, mesh, cluster.relays_of(group, len(mesh.relays)), past or RelayHistory())
    hub_voter: HubVoter = HubVoter(
        cluster, f"shard {group}", address.host, lambda: shard.knows_run(hub_voter.hub_term.run_id)
    )
    hub_voter.running_epoch = lambda: shard.air.epoch if shard.reached else 0

    async def stay_in_step() -> None:
        while True:
            await shard.follow(cluster, f"shard {group}", address.host, hub_voter)
            await asyncio.sleep(REDIAL_S)

    async def stay_in_step_with_heartbeat() -> None:
        while True:
            await shard.heartbeat.until_whole()
            await first_of(stay_in_step(), shard.heartbeat.until_cut())
            log.warning("shard:%d leaves the air until it reaches its relays on %s", group, relays_host)
            shard.fall_out()
            shard.detach_all()  # Or it would wait, once it is back, for TCP to try their lines again.

    in_step = stay_in_step if relays_host == address.host else stay_in_step_with_heartbeat
    await first_of(
        serve(listen(address), cluster.secret, shard.attach), in_step(), shard.watch(), hub_voter.run()
    )


class _Radio:
    """The connection to one relay's process."""

    __slots__ = ("connection", "deframer", "life", "on", "owed", "relay", "stalled", "unsent")

    def __init__(self, relay: int, life: int, connection: socket.socket) -> None:
        self.relay, self.life, self.connection = relay, life, connection
        self.deframer = Deframer(MAX_ORDER_BYTES)
        self.unsent = b""
        self.owed = 0
        self.on = self.stalled = False


class Shard(Replica):
    def __init__(self, cluster: Cluster, mesh: Mesh, relays: Sequence[int], past: RelayHistory) -> None:
        """It takes any added roof that dials it, since only the conductor knows whose each is."""
        relays = [*relays, *range(len(mesh.relays), MAX_RELAYS)]
        super().__init__(mesh, relays)
        self.heartbeat = Heartbeat()
        self._cluster, self._past, self._agreement = cluster, past, cluster.agreement(mesh)
        past.recall()
        self._relays = frozenset(relays)
        self._radios: dict[int, _Radio] = {}
        self._by_fd: dict[int, _Radio] = {}
        self._poller = select.epoll()
        self._in_step = False
        self._asked_frame = 0
        """The newest for which the relays have been asked."""
        self._gathering = False
        self._awaited: set[int] = set()
        self._blocked: set[int] = set()
        """The relays whose lines have had no room for all of an inbox."""
        self._stopped = frozenset[int]()
        self._orders: dict[int, bytes] = {}
        self._loop = asyncio.get_running_loop()
        self._nap: asyncio.TimerHandle | None = None
        self._bell = select.epoll()
        """Rings for `_poller`, except in a nap. Handing that to the loop anew would walk all its sockets."""
        self._bell.register(self._poller, select.EPOLLIN)
        self._loop.add_reader(self._bell, self._take_answers)

    async def attach(self, name: str, connection: socket.socket) -> None:
        if name == HEARTBEAT:
            await self.heartbeat.admit(connection, self._hear_keeper)
            return
        caller = self._cluster.name_in_run(name) or ""
        name, _, life = caller.removesuffix(WOKEN).rpartition(" ")
        number = name.removeprefix("relay ")
        relay = int(number) if number != name and number.isdecimal() and self._has(int(number)) else None
        before = None if relay is None else self._radios.get(relay)
        if relay is None or not life.isdecimal() or (before and before.life > int(life)):
            connection.close()
            return
        if caller.endswith(WOKEN) and not self._past.knows(relay, int(life)):
            with connection, suppress(OSError):
                connection.send(framed(POWER_CUT))
            return
        if before:
            self._detach(before)
        radio = self._radios[relay] = self._by_fd[connection.fileno()] = _Radio(relay, int(life), connection)
        self._poller.register(connection, select.EPOLLIN)
        self._tell(radio, "attached")
        self._move_on()

    def _has(self, relay: int) -> bool:
        """An air that has begun again on an empty machine may have yet to hear of an added roof."""
        return relay in self._relays and relay < (
            self.air.relay_count if self._in_step else len(self._mesh.relays)
        )

    async def watch(self) -> None:
        """Gives up on relays once none has answered for `STALL_S`."""
        progress, idle_s = None, 0.0
        while True:
            await asyncio.sleep(_WATCH_STEP_S)
            before, progress = progress, (self._asked_frame, len(self._awaited))
            idle_s = idle_s + _WATCH_STEP_S if progress == before and self._awaited else 0
            if idle_s >= STALL_S:
                self._give_up_on(self._awaited)
                self._move_on()

    def _hear_keeper(self, stopped: frozenset[int]) -> None:
        self._stopped = stopped
        self._move_on()

    def _give_up_on(self, relays: set[int]) -> None:
        for radio in [self._radios[relay] for relay in relays]:
            radio.on, radio.stalled = False, True
            self._awaited.remove(radio.relay)
            self._tell(radio, "stalled")

    def _awaits_any(self) -> bool:
        """A conductor excuses those that are stopped. A deputy does not hear of them."""
        if self._stopped and self.reached and self.reached.term % MAX_HUBS:
            self._give_up_on(self._awaited & self._stopped)
        return bool(self._awaited)

    def remains(self) -> Remains | None:
        remains = self._past.remains
        return remains if remains and remains.physics.agreement == self._agreement else None

    def knows_run(self, run_id: str) -> bool:
        return (remains := self.remains()) is not None and remains.physics.run_id == run_id

    def made(self, run_id: str) -> None:
        self.fall_out()
        if run_id != self._cluster.run_id:
            self._cluster = replace(self._cluster, run_id=run_id)
            self.detach_all()
        self.hub.send(self._past.enter(self._physics))

    def restored(self) -> None:
        self._let_radios_off()
        self._in_step, self._asked_frame = True, self.air.frame + 1
        self.tell(Batch(self._asked_frame, b""))
        self.name_radios()

    def name_radios(self) -> None:
        for radio in self._radios.values():
            self._tell(radio, "attached")

    def fall_out(self) -> None:
        self._in_step, self.lead_frames, self.reached = False, 0, None
        self._let_radios_off()

    def _let_radios_off(self) -> None:
        self._gathering = False
        self._awaited.clear()
        self._orders.clear()
        for radio in self._radios.values():
            radio.on = radio.stalled = False

    def detach_all(self) -> None:
        for radio in list(self._radios.values()):
            self._detach(radio)

    def switched(self, switch: Switch) -> None:
        if radio := self._radios.get(switch.relay):
            was_on, radio.on = radio.on, switch.do != "silence" and switch.life == radio.life
            if was_on and radio.on:
                return
            if radio.on:
                self._past.note_life(radio.relay, radio.life)
        self._awaited.discard(switch.relay)
        self._orders.pop(switch.relay, None)

    def about_to_play(self) -> None:
        if self._nap:
            self._read_answers()

    def gather(self) -> None:
        """The relays have answered meanwhile, and the next frame may be waiting to be played."""
        if self._in_step and self.reached:
            self._past.note_frame(self.air, self.reached.term)
        self._take_answers()

    def excuse(self, relays: Sequence[int]) -> None:
        for relay in self._radios.keys() & relays:
            self._radios[relay].on = False
            self._awaited.discard(relay)
        self._move_on()

    def _move_on(self) -> None:
        """Sends the batch once it is whole, and then wakes the relays if the next is due."""
        while self._in_step and not self._awaits_any():
            if self._gathering:
                self.tell(Batch(self._asked_frame, self.air.compact(list(self._orders.items()))))
                self._gathering = False
                self._orders.clear()
            if self._asked_frame > self.air.frame + self.lead_frames:
                return
            self._asked_frame, self._gathering = self._asked_frame + 1, True
            for relay, inbox in self.air.wakes(self._asked_frame - self.air.frame - 1):
                if (radio := self._radios.get(relay)) and radio.on:
                    radio.owed += 1
                    self._awaited.add(relay)
                    self._send(radio, LENGTH.pack(len(inbox)), inbox)

    def _read_answers(self) -> None:
        for fd, events in self._poller.poll(0, len(self._radios) + 1):
            if events == select.EPOLLOUT:
                self._send(self._by_fd[fd])
            else:
                self._receive(self._by_fd[fd])
        self._move_on()

    def _nap_s(self) -> float:
        """Returns for how long the answers may lie unread."""
        if self._awaited and self._next_frame_comes_first():
            return _LONG_NAP_S
        return _NAP_S * (len(self._awaited) > _FEW_ANSWERS)

    def _next_frame_comes_first(self) -> bool:
        """Whether no relay is to be woken before it, and the hub needs the batch only with its borders."""
        is_ahead = self._asked_frame > self.air.frame + self.lead_frames and not self._blocked
        return is_ahead and self.district_count > 1 and not self._physics.far

    def _take_answers(self) -> None:
        self._read_answers()
        if self._nap:
            self._nap.cancel()
        if nap_s := self._nap_s():
            if not self._nap:
                self._bell.modify(self._poller, 0)
            self._nap = self._loop.call_later(nap_s, self._take_answers)
        elif self._nap:
            self._nap = None
            self._bell.modify(self._poller, select.EPOLLIN)

    def _send(self, radio: _Radio, *pieces: bytes | memoryview) -> None:
        was_blocked, connection, pieces = bool(radio.unsent), radio.connection, (radio.unsent, *pieces)
        try:
            is_plain = type(connection) is socket.socket  # TLS takes only one piece.
            sent = connection.sendmsg(pieces) if is_plain else connection.send(b"".join(pieces))
        except BlockingIOError:
            sent = 0
        except OSError:
            self._detach(radio)
            return
        radio.unsent = b"" if sent == sum(map(len, pieces)) else b"".join(pieces)[sent:]
        if was_blocked != bool(radio.unsent):
            self._blocked ^= {radio.relay}
            self._poller.modify(radio.connection, select.EPOLLIN | (select.EPOLLOUT if radio.unsent else 0))

    def _receive(self, radio: _Radio) -> None:
        try:
            orders = radio.deframer.read(radio.connection)
        except OSError:
            self._detach(radio)
            return
        self.heartbeat.heard = True
        radio.owed = max(radio.owed - len(orders), 0)
        if radio.owed or not orders:
            return
        if radio.relay in self._awaited:
            self._awaited.remove(radio.relay)
            self._orders[radio.relay] = orders[-1]
        elif radio.stalled:
            radio.stalled = False
            self._tell(radio, "answering")

    def _detach(self, radio: _Radio) -> None:
        self._poller.unregister(radio.connection)
        del self._radios[radio.relay], self._by_fd[radio.connection.fileno()]
        radio.connection.close()
        self._awaited.discard(radio.relay)
        self._blocked.discard(radio.relay)
        self._tell(radio, "detached")

    def _tell(self, radio: _Radio, news: Literal["attached", "detached", "stalled", "answering"]) -> None:
        if self._in_step:
            self.tell(RadioNews(radio.relay, radio.life, news))
