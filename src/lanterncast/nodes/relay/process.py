"""A relay's process: `Relay` between its radio, its viewers and, at a gateway, the cables."""

import asyncio
import os
import select
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.shell import WOKEN, Shell
from lanterncast.nodes.relay.uplink import EmulatedUplink
from lanterncast.nodes.relay.viewers.line import Poller
from lanterncast.protocol.net.config import Address, Cluster, GroupPlace
from lanterncast.protocol.net.connections import REDIAL_S, connect_near, dial_blocking
from lanterncast.protocol.net.processes import first_of, run_loop


def run_relay(
    cluster: Cluster,
    config: RelayConfig,
    life: int,
    place: GroupPlace,
    viewers_at: Address,
    line: socket.socket,
    kind: type[Shell] = Shell,
) -> None:
    """Until killed. `line` brings the scripted viewers of its access points."""
    with suppress(OSError):  # Woken by its shard, it lets that finish waking the others.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))

    def dial_radio(shell: Shell) -> socket.socket:
        name = cluster.caller_name(f"relay {config.index} {life}{WOKEN * shell.has_woken}")
        return dial_blocking(place.shard, cluster.secret, name, near=place.host == place.shard.host)

    make_shell = partial(kind, config, cluster.run_id, partial(connect_near, viewers_at, cluster.secret))
    with select.epoll() as poller:
        sockets = _Sockets(poller, make_shell, dial_radio, line)
        while True:
            # Without an event loop, which would cost each of hundreds of relays dear.
            while not sockets.relay.is_gateway:
                sockets.serve_one(None)
            run_loop(_run_with_cables(cluster, sockets))


class _Sockets:
    """Those to its radio, its keeper and its viewers' server."""

    def __init__(
        self,
        poller: select.epoll,
        make_shell: Callable[[Poller], Shell],
        dial_radio: Callable[[Shell], socket.socket],
        line: socket.socket,
    ) -> None:
        self.poller, self._line, self._watch = (
            poller,
            line,
            partial(poller.register, eventmask=select.EPOLLIN),
        )
        self._shell = shell = make_shell(Poller(self._watch, poller.unregister))
        self.relay, self._dial_radio = shell.relay, partial(dial_radio, shell)
        self._radio = self._dial_radio()
        shell.read_scripted(line)
        self._watch(line)
        self._watch(self._radio)

    def serve_one(self, timeout_s: float | None) -> bool:
        """Returns whether the radio has had an answer."""
        for fd, _ in self.poller.poll(timeout_s, 1):
            if fd == self._radio.fileno():
                try:
                    if timeout_s is None:
                        self._shell.answer_while_alone(self._radio, self.poller)
                    else:
                        self._shell.answer(self._radio)
                    return True
                except OSError:
                    self.poller.unregister(self._radio)
                    self._radio = _redial(self._radio, self._dial_radio)
                    self._watch(self._radio)
            elif fd == self._line.fileno():
                self._shell.read_scripted(self._line)
            else:
                self._shell.viewers.read()
        return False


async def _run_with_cables(cluster: Cluster, sockets: _Sockets) -> None:
    """For as long as it is a gateway."""

    def serve() -> None:
        if sockets.serve_one(0):
            uplink.report()
        if not sockets.relay.is_gateway:
            is_unplugged.set()

    uplink, is_unplugged = EmulatedUplink(cluster, sockets.relay), asyncio.Event()
    asyncio.get_running_loop().add_reader(sockets.poller, serve)
    await first_of(uplink.cables.run(), is_unplugged.wait())


def _redial(radio: socket.socket, dial_radio: Callable[[], socket.socket]) -> socket.socket:
    """Its viewers stay connected meanwhile, as if it were paused."""
    radio.close()
    time.sleep(REDIAL_S)
    return dial_radio()
