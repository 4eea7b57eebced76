"""A relay's process: `Relay` between its radio, its viewers and, at a gateway, the cables."""

import asyncio
import os
import select
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import zip_longest

import msgspec

from lanterncast.net.cables import Cables
from lanterncast.net.config import Address, Cluster, GroupPlace
from lanterncast.net.connections import REDIAL_S, dial_blocking, listen
from lanterncast.net.processes import run_loop
from lanterncast.net.reporting import Scripted, Served, Watching, read_notes, tell_conductor
from lanterncast.net.transport import Deframer, framed
from lanterncast.relay.relay import Relay, RelayConfig
from lanterncast.relay.viewers.server import ViewerServer
from lanterncast.wire.cable import Feed, Message

_decode_scripted = msgspec.msgpack.Decoder(Scripted).decode


def run_relay(
    cluster: Cluster,
    config: RelayConfig,
    life: int,
    place: GroupPlace,
    viewers_at: Address,
    access_points: Sequence[str],
    line: socket.socket,
) -> None:
    """Until killed. `line` brings the scripted viewers of its access points."""
    with suppress(OSError):  # Woken by its shard, it lets that finish waking the others.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    listener = listen(viewers_at)
    name = cluster.caller_name(f"relay {config.index} {life}")
    dial_radio = partial(
        dial_blocking, place.shard, cluster.secret, name, near=place.host == place.shard.host
    )
    shell = _Shell(cluster, config, dial_radio, access_points, line)
    if config.gateway:
        run_loop(shell.run_with_cables(listener))
    else:
        shell.run(listener)


class _Shell:
    def __init__(
        self,
        cluster: Cluster,
        config: RelayConfig,
        dial_radio: Callable[[], socket.socket],
        access_points: Sequence[str],
        line: socket.socket,
    ) -> None:
        self._config, self._access_points = config, access_points
        self._relay = Relay(config)
        self._dial_radio, self._radio, self._line = dial_radio, dial_radio(), line
        self._deframer = Deframer()
        self._cables = Cables(cluster, "gateway", config.index, self._hear_cable) if config.gateway else None
        self._viewers: ViewerServer | None = None
        self._scripted: dict[int, Sequence[int]] = {}
        self._real: dict[int, Sequence[int]] = {}

    def run(self, listener: socket.socket) -> None:
        """Without an event loop, which would cost each of hundreds of relays dear."""
        with select.epoll() as poller:
            for connection in (self._radio, self._line, listener):
                poller.register(connection, select.EPOLLIN)
            while True:
                for fd, _ in poller.poll(None, 3):
                    if fd == self._line.fileno():
                        self._read_scripted()
                    elif fd == listener.fileno():  # the first viewer: most relays never have one
                        poller.unregister(listener)
                        self._serve_viewers(listener)
                    elif not self._answer_radio():
                        poller.unregister(self._radio)
                        poller.register(self._redial(), select.EPOLLIN)

    async def run_with_cables(self, listener: socket.socket) -> None:
        loop = asyncio.get_running_loop()

        def answer_radio() -> None:
            if not self._answer_radio():
                loop.remove_reader(self._radio)
                loop.add_reader(self._redial(), answer_radio)

        loop.add_reader(self._radio, answer_radio)
        loop.add_reader(self._line, self._read_scripted)
        self._serve_viewers(listener)
        if self._cables:
            await self._cables.run()

    def _redial(self) -> socket.socket:
        """Its viewers stay connected meanwhile, as if it were paused."""
        self._radio.close()
        time.sleep(REDIAL_S)
        self._radio, self._deframer = self._dial_radio(), Deframer()
        return self._radio

    def _serve_viewers(self, listener: socket.socket) -> None:
        self._viewers = ViewerServer(self._relay, self._access_points, self._count_real, self._config.layers)
        self._viewers.start(listener)

    def _answer_radio(self) -> bool:
        """False if the radio has gone."""
        relay = self._relay
        try:
            inboxes = self._deframer.read(self._radio)
        except OSError:
            return False
        for inbox in inboxes:
            order = relay.step(inbox)
            if served := relay.pictures.served:
                tell_conductor(Served(self._config.index, served))
                served.clear()
            try:
                self._radio.sendall(framed(order))
            except OSError:
                return False
            if self._cables and (report := relay.take_report()):
                self._cables.send("controller", report)
        if self._viewers:
            self._viewers.tend()
        return True

    def _hear_cable(self, message: Message) -> None:
        if isinstance(message, Feed):
            self._relay.feed(message)

    def _read_scripted(self) -> None:
        for scripted in map(_decode_scripted, read_notes(self._line)[0]):
            if 0 <= scripted.position < len(self._access_points):
                self._scripted[scripted.position] = scripted.counts
                self._add_up_viewers(scripted.position)

    def _count_real(self, position: int, counts: Sequence[int]) -> None:
        self._real[position] = tuple(counts)
        self._add_up_viewers(position)
        tell_conductor(Watching(self._config.index, position, tuple(counts)))

    def _add_up_viewers(self, position: int) -> None:
        both = zip_longest(self._scripted.get(position, ()), self._real.get(position, ()), fillvalue=0)
        self._relay.set_viewers(position, [scripted + real for scripted, real in both])
