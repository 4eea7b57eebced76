"""A relay's process: `protocol.relay.Relay` between its radio, its viewers and, at a gateway, the cables."""

import asyncio
import select
import socket
from collections.abc import Sequence
from itertools import zip_longest

import msgspec

from lanterncast.net.cables import Cables
from lanterncast.net.config import Address, Cluster, GroupPlace
from lanterncast.net.connections import dial_blocking, listen
from lanterncast.net.processes import first_of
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
    """Returns when the radio goes away. `line` brings the scripted viewers of its access points."""
    listener = listen(viewers_at)
    radio = dial_blocking(
        place.shard, cluster.secret, f"relay {config.index} {life}", near=place.host == place.shard.host
    )
    shell = _Shell(cluster, config, radio, access_points, line)
    try:
        if config.gateway:
            asyncio.run(shell.run_with_cables(listener))
        else:
            shell.run(listener)
    except _RadioGone:
        pass


class _RadioGone(Exception):
    pass


class _Shell:
    def __init__(
        self,
        cluster: Cluster,
        config: RelayConfig,
        radio: socket.socket,
        access_points: Sequence[str],
        line: socket.socket,
    ) -> None:
        self._config, self._access_points = config, access_points
        self._relay = Relay(config)
        self._radio, self._line = radio, line
        self._deframer = Deframer()
        self._cables = Cables(cluster, "gateway", config.index, self._hear_cable) if config.gateway else None
        self._viewers: ViewerServer | None = None
        self._scripted: dict[int, Sequence[int]] = {}
        self._real: dict[int, Sequence[int]] = {}

    def run(self, listener: socket.socket) -> None:
        """Without an event loop, which would cost each of hundreds of relays dear."""
        handlers = {self._radio.fileno(): self._answer_radio, self._line.fileno(): self._read_scripted}
        with select.epoll() as poller:
            for fd in (*handlers, listener.fileno()):
                poller.register(fd, select.EPOLLIN)
            while True:
                for fd, _ in poller.poll(None, 3):
                    if fd in handlers:
                        handlers[fd]()
                    else:  # the first viewer: most relays never have one
                        poller.unregister(listener)
                        self._serve_viewers(listener)

    async def run_with_cables(self, listener: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        ended: asyncio.Future[None] = loop.create_future()

        def answer_radio() -> None:
            try:
                self._answer_radio()
            except Exception as error:
                loop.remove_reader(self._radio)
                ended.set_exception(error)

        async def until_ended() -> None:
            await ended

        loop.add_reader(self._radio, answer_radio)
        loop.add_reader(self._line, self._read_scripted)
        self._serve_viewers(listener)
        await first_of(until_ended(), *([self._cables.run()] if self._cables else []))

    def _serve_viewers(self, listener: socket.socket) -> None:
        self._viewers = ViewerServer(self._relay, self._access_points, self._count_real, self._config.layers)
        self._viewers.start(listener)

    def _answer_radio(self) -> None:
        relay = self._relay
        try:
            inboxes = self._deframer.read(self._radio)
        except OSError as error:
            raise _RadioGone from error
        for inbox in inboxes:
            order = relay.step(inbox)
            if served := relay.pictures.served:
                tell_conductor(Served(self._config.index, served))
                served.clear()
            try:
                self._radio.sendall(framed(order))
            except OSError as error:
                raise _RadioGone from error
            if self._cables and (report := relay.take_report()):
                self._cables.send("controller", report)
        if self._viewers:
            self._viewers.tend()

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
