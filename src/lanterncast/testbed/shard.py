"""A shard of the air: a replica that hands one group of relays their inboxes, and collects their orders.

Each inbox is answered by one order, so an order counts only if it answers the last inbox sent. The frame
waits for a relay that is merely slow, but not for one that is known to be stopped, nor past `STALL_S`.

Dozing relays are woken a frame early, just after the batch has gone, so that they work while the hub and
the physics would leave most cores idle, and the next frame finds their orders ready.
"""

import asyncio
import select
import socket
from collections.abc import Iterable, Sequence

from lanterncast.model.mesh import Mesh
from lanterncast.net.config import Cluster
from lanterncast.net.connections import listen, serve
from lanterncast.net.processes import first_of
from lanterncast.net.transport import Deframer, framed
from lanterncast.testbed.air_messages import Batch, RadioNews, Switch
from lanterncast.testbed.replica import Replica

STALL_S = 2
MAX_ORDER_BYTES = 4 << 20

_WATCH_STEP_S = 0.25
_BLOCK_S = 0.003
"""How long the event loop may be kept waiting for one more answer."""


async def run_shard(cluster: Cluster, mesh: Mesh, group: int) -> None:
    address = cluster.groups[group].shard
    shard = Shard(mesh, cluster.relays_of(group, len(mesh.relays)))

    async def serve_relays() -> None:
        await shard.started.wait()
        await serve(listen(address), cluster.secret, shard.attach)

    await first_of(shard.follow(cluster, f"shard {group}", address.host), serve_relays(), shard.watch())


class _Radio:
    """The connection to one relay's process."""

    __slots__ = ("connection", "deframer", "owed", "relay", "stalled", "unsent")

    def __init__(self, relay: int, connection: socket.socket) -> None:
        self.relay, self.connection = relay, connection
        self.deframer = Deframer(MAX_ORDER_BYTES)
        self.unsent = b""
        self.owed = 0
        self.stalled = False


class Shard(Replica):
    def __init__(self, mesh: Mesh, relays: range) -> None:
        super().__init__(mesh, relays)
        self._names = {f"relay {relay}": relay for relay in relays}
        self._arriving: dict[int, socket.socket] = {}
        """Attached, and waiting for the frame in which their radio boots."""
        self._radios: dict[int, _Radio] = {}
        self._by_fd: dict[int, _Radio] = {}
        self._poller = select.epoll()
        self._gathering = False
        self._awaited: set[int] = set()
        self._orders: dict[int, bytes] = {}

    async def attach(self, name: str, connection: socket.socket) -> None:
        name, _, life = name.rpartition(" ")
        if name not in self._names or not life.isdecimal():
            connection.close()
            return
        relay = self._names[name]
        if relay in self._arriving:
            self._arriving[relay].close()
        if relay in self._radios:
            self._detach(self._radios[relay])
            self._answer_if_complete()
        self._arriving[relay] = connection
        self.hub.send(RadioNews((relay,), "attached", int(life)))

    async def watch(self) -> None:
        """Gives up on relays once none has answered for `STALL_S`."""
        await self.started.wait()
        progress, idle_s = (0, 0), 0.0
        while True:
            await asyncio.sleep(_WATCH_STEP_S)
            before, progress = progress, (self.air.frame, len(self._awaited))
            idle_s = idle_s + _WATCH_STEP_S if progress == before and self._gathering else 0
            if idle_s >= STALL_S:
                stalled = tuple(self._awaited)
                for relay in stalled:
                    self._radios[relay].stalled = True
                self.hub.send(RadioNews(stalled, "stalled"))
                self.excuse(stalled)

    def switched(self, switch: Switch) -> None:
        relay = switch.relay
        self._awaited.discard(relay)
        self._orders.pop(relay, None)
        if switch.do == "boot" and relay in self._arriving:
            radio = self._radios[relay] = _Radio(relay, self._arriving.pop(relay))
            self._by_fd[radio.connection.fileno()] = radio
            self._poller.register(radio.connection, select.EPOLLIN)
        elif switch.do == "resume" and relay in self._radios:
            self._radios[relay].stalled = False

    def gather(self) -> None:
        self._gathering = True
        self._poll(0)
        while self._awaited and self._poll(_BLOCK_S):
            pass
        if self._awaited:
            asyncio.get_running_loop().add_reader(self._poller.fileno(), self._take_stragglers)
        self._answer_if_complete()

    def excuse(self, relays: Sequence[int]) -> None:
        self._awaited.difference_update(relays)
        self._answer_if_complete()

    def _hand_out(self, inboxes: Iterable[tuple[int, memoryview]]) -> None:
        for relay, inbox in inboxes:
            if radio := self._radios.get(relay):
                radio.owed += 1
                if not radio.stalled:
                    self._awaited.add(relay)
                self._send(radio, framed(inbox))

    def _take_stragglers(self) -> None:
        self._poll(0)
        self._answer_if_complete()

    def _poll(self, seconds: float) -> bool:
        """Says whether any radio was ready."""
        ready = self._poller.poll(seconds, len(self._names))
        for fd, events in ready:
            radio = self._by_fd[fd]
            if events == select.EPOLLOUT:
                self._send(radio, b"")
            else:
                self._receive(radio)
        return bool(ready)

    def _send(self, radio: _Radio, data: bytes) -> None:
        was_blocked = bool(radio.unsent)
        data = radio.unsent + data
        try:
            radio.unsent = data[radio.connection.send(data) :]
        except BlockingIOError:
            radio.unsent = data
        except OSError:
            self._detach(radio)
            return
        if was_blocked != bool(radio.unsent):
            self._poller.modify(radio.connection, select.EPOLLIN | (select.EPOLLOUT if radio.unsent else 0))

    def _receive(self, radio: _Radio) -> None:
        try:
            orders = radio.deframer.read(radio.connection)
        except OSError:
            self._detach(radio)
            return
        radio.owed = max(radio.owed - len(orders), 0)
        if radio.owed or not orders:
            return
        if radio.relay in self._awaited:
            self._awaited.remove(radio.relay)
            self._orders[radio.relay] = orders[-1]
        elif radio.stalled:
            radio.stalled = False
            self.hub.send(RadioNews((radio.relay,), "answering"))

    def _detach(self, radio: _Radio) -> None:
        self._poller.unregister(radio.connection)
        del self._radios[radio.relay], self._by_fd[radio.connection.fileno()]
        radio.connection.close()
        self._awaited.discard(radio.relay)
        self.hub.send(RadioNews((radio.relay,), "detached"))

    def _answer_if_complete(self) -> None:
        if self._gathering and not self._awaited:
            self._gathering = False
            asyncio.get_running_loop().remove_reader(self._poller.fileno())
            self.hub.send(Batch(self.air.frame, self.air.compact(list(self._orders.items()))))
            self._orders.clear()
            self._hand_out(self.air.wakes())
