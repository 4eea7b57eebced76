"""The conductor's end of its lines to the launchers, by which it knows which machines run.

A launcher does nothing but watch its roles and beat, so it is heard even from a machine that is overloaded.
That is what tells a slow machine, which the air waits for, from a paused or lost one, which it leaves behind.
A far one must also show that it hears, since a cable can fail in one direction.

The air never waits for the processes that serve viewers, so it cannot notice one that fails. That too is
heard from its launcher.
"""

import asyncio
import socket
from collections.abc import Callable
from dataclasses import dataclass

from lanterncast.emulator.machines.keeper_messages import (
    BEAT_S,
    SILENT_BEATS,
    Call,
    Died,
    FromLauncher,
    Posts,
    Terms,
    ToLauncher,
    Trouble,
)
from lanterncast.model.scenario import Cause
from lanterncast.nodes.hosting.roles import Role, roles_of
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.system.hosts import is_loopback

SILENT_BEATS_HERE = 9
"""A launcher on the conductor's own machine is more likely to be short of CPU than gone."""
SERVERS = ("viewers:", "front", "side-front")
"""How the names of the processes that serve viewers begin."""


@dataclass(eq=False)
class _Launcher:
    channel: FecChannel[FromLauncher]
    is_here: bool
    roles: tuple[str, ...] = ()
    missed_beats: int = 0
    calls: int = 0
    answered: int = 0
    troubles: tuple[Trouble, ...] = ()


class Launchers:
    def __init__(
        self,
        cluster: Cluster,
        on_gone: Callable[[Role, str], None],
        on_death: Callable[[Role | str, Cause], None],
    ) -> None:
        """`on_gone(role, why)`: nobody should wait for it. `on_death` gets a role, or a process's name."""
        self._roles = {str(role): role for role in roles_of(cluster)}
        self._on_gone, self._on_death = on_gone, on_death
        self._launchers: set[_Launcher] = set()
        self._posted: dict[type, Posts | Terms] = {}

    def post(self, message: Posts | Terms) -> None:
        """Tells every launcher, now and when it comes."""
        self._posted[type(message)] = message
        self.send_all(message)

    def send_all(self, message: ToLauncher) -> None:
        for launcher in self._launchers:
            launcher.channel.send(message)

    @property
    def roles(self) -> set[str]:
        return {role for launcher in self._launchers for role in launcher.roles}

    @property
    def troubles(self) -> list[Trouble]:
        return [trouble for launcher in self._launchers for trouble in launcher.troubles]

    async def admit(self, connection: socket.socket) -> None:
        here = connection.family == socket.AF_UNIX or is_loopback(connection.getsockname()[0])
        channel = FecChannel[FromLauncher](FromLauncher, lambda message: self._hear(launcher, message))
        launcher = _Launcher(channel, here)
        await launcher.channel.open(connection)
        self._launchers.add(launcher)
        for message in self._posted.values():
            channel.send(message)
        await launcher.channel.until_closed()
        self._launchers.discard(launcher)

    async def watch(self) -> None:
        """Counts its own steps, so that time for which the conductor was held up counts against nobody."""
        while True:
            await asyncio.sleep(BEAT_S)
            for launcher in list(self._launchers):
                launcher.missed_beats += 1
                if not launcher.is_here:
                    launcher.calls += 1
                    launcher.channel.send(Call(launcher.calls))
                if launcher.missed_beats > (SILENT_BEATS_HERE if launcher.is_here else SILENT_BEATS):
                    self._launchers.remove(launcher)
                    launcher.channel.close()
                    heard_elsewhere = {role for other in self._launchers for role in other.roles}
                    self._give_up(set(launcher.roles) - heard_elsewhere, "its machine has fallen silent")

    def _hear(self, launcher: _Launcher, message: FromLauncher) -> None:
        if isinstance(message, Died):
            # A role's end from outside shows in its nodes, and the recorder's in the record's gap.
            if message.cause == "crash" or message.role.startswith(SERVERS):
                self._on_death(self._roles.get(message.role, message.role), message.cause)
            return
        self._give_up(set(message.stopped), "its process has been stopped from outside")
        if not message.call or message.call > launcher.answered:
            launcher.missed_beats = 0
        launcher.roles, launcher.answered, launcher.troubles = message.roles, message.call, message.troubles

    def _give_up(self, names: set[str], why: str) -> None:
        for name in sorted(names & self._roles.keys()) if names else ():
            self._on_gone(self._roles[name], why)
