"""A relay's process: `Relay` between its radio, its viewers and, at a gateway, the cables."""

import asyncio
import os
import select
import socket
import time
from contextlib import suppress
from functools import partial

from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.shell import WOKEN, Shell
from lanterncast.nodes.relay.uplink import EmulatedUplink
from lanterncast.nodes.relay.viewers.line import Poller
from lanterncast.protocol.net.config import Address, Cluster, GroupPlace
from lanterncast.protocol.net.connections import REDIAL_S, connect_near, dial_blocking
from lanterncast.protocol.net.processes import first_of, run_loop

WAKES_A_TURN, IDLE_S = 8, 0.1
"""While its cables are idle, a gateway's event loop turns only after so many wakes, or so long a wait."""


class RelayProcess:
    """It is made before the fork, and opens nothing until it is run.

    Making a relay changes reference counts in a megabyte of pages, of which each would otherwise own a copy.
    """

    def __init__(
        self,
        cluster: Cluster,
        config: RelayConfig,
        life: int,
        place: GroupPlace,
        viewers_at: Address,
        kind: type[Shell] = Shell,
    ) -> None:
        self._cluster, self._place = cluster, place
        self._names = [cluster.caller_name(f"relay {config.index} {life}{end}") for end in ("", WOKEN)]
        dial_viewers = partial(connect_near, viewers_at, cluster.secret)
        # A shell has cycles, so its keeper could never free a compiled one.
        self.relay = kind.new_relay(config)
        self._make_shell = partial(kind, config, cluster.run_id, dial_viewers, relay=self.relay)

    def run(self, line: socket.socket) -> None:
        """Until killed. `line` brings the scripted viewers of its access points."""
        with suppress(OSError):  # Woken by its shard, it lets that finish waking the others.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        self._poller, self._line = select.epoll(), line
        self._shell = self._make_shell(Poller(self._watch, self._poller.unregister))
        self._radio = self._dial_radio()
        self._shell.read_scripted(line)
        self._watch(line)
        self._watch(self._radio)
        while True:
            # Without an event loop, which would cost each of hundreds of relays dear.
            while not self._shell.relay.is_gateway:
                self._serve_one(None)
            run_loop(self._run_with_cables())

    def _serve_one(self, timeout_s: float | None) -> bool:
        """Returns whether the radio has had an answer."""
        for fd, _ in self._poller.poll(timeout_s, 1):
            if fd == self._radio.fileno():
                try:
                    if timeout_s is None:
                        self._shell.answer_while_alone(self._radio, self._poller)
                    else:
                        self._shell.answer(self._radio)
                    return True
                except OSError:
                    self._redial()
            elif fd == self._line.fileno():
                self._shell.read_scripted(self._line)
            else:
                self._shell.viewers.read()
        return False

    async def _run_with_cables(self) -> None:
        """For as long as it is a gateway."""

        def serve() -> None:
            for _ in range(WAKES_A_TURN):
                if self._serve_one(0):
                    uplink.report()
                if not self._shell.relay.is_gateway:
                    is_unplugged.set()
                    return
                if not (uplink.cables.is_idle and self._poller.poll(IDLE_S, 1)):
                    return

        uplink, is_unplugged = EmulatedUplink(self._cluster, self._shell.relay), asyncio.Event()
        asyncio.get_running_loop().add_reader(self._poller, serve)
        self._shell.on_wake = uplink.read
        await first_of(uplink.cables.run(), is_unplugged.wait())
        self._shell.on_wake = None

    def _dial_radio(self) -> socket.socket:
        shard, name = self._place.shard, self._names[self._shell.has_woken]
        return dial_blocking(shard, self._cluster.secret, name, near=self._place.host == shard.host)

    def _redial(self) -> None:
        """Its viewers stay connected meanwhile, as if it were paused."""
        self._poller.unregister(self._radio)
        self._radio.close()
        time.sleep(REDIAL_S)
        self._radio = self._dial_radio()
        self._watch(self._radio)

    def _watch(self, connection: socket.socket) -> None:
        self._poller.register(connection, select.EPOLLIN)
