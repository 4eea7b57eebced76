"""The conductor's end of its lines to the launchers, by which it knows which machines run.

A launcher does nothing but watch its roles and beat, so it is heard even from a machine that is overloaded.
That is what tells a slow machine, which the air waits for, from a paused or lost one, which it leaves behind.
"""

import asyncio
import socket
from collections.abc import Callable
from dataclasses import dataclass

from lanterncast.net.config import Cluster
from lanterncast.net.transport import Channel
from lanterncast.testbed.keeper_messages import BEAT_S, Crashed, FromLauncher, ToLauncher
from lanterncast.testbed.roles import Role, roles_of

SILENT_BEATS = 9


@dataclass(eq=False)
class _Launcher:
    channel: Channel[FromLauncher]
    roles: tuple[str, ...] = ()
    missed_beats: int = 0


class Launchers:
    def __init__(
        self, cluster: Cluster, on_gone: Callable[[Role, str], None], on_crash: Callable[[Role], None]
    ) -> None:
        """`on_gone(role, why)`: nobody should wait for this role."""
        self._roles = {str(role): role for role in roles_of(cluster)}
        self._on_gone, self._on_crash = on_gone, on_crash
        self._launchers: set[_Launcher] = set()

    def send_all(self, message: ToLauncher) -> None:
        for launcher in self._launchers:
            launcher.channel.send(message)

    async def admit(self, connection: socket.socket) -> None:
        launcher = _Launcher(Channel(FromLauncher, lambda message: self._hear(launcher, message)))
        await launcher.channel.open(connection)
        self._launchers.add(launcher)
        await launcher.channel.until_closed()
        self._launchers.discard(launcher)

    async def watch(self) -> None:
        """Counts its own steps, so that time for which the conductor was held up counts against nobody."""
        while True:
            await asyncio.sleep(BEAT_S)
            for launcher in list(self._launchers):
                launcher.missed_beats += 1
                if launcher.missed_beats > SILENT_BEATS:
                    self._launchers.remove(launcher)
                    launcher.channel.close()
                    heard_elsewhere = {role for other in self._launchers for role in other.roles}
                    self._give_up(set(launcher.roles) - heard_elsewhere, "its machine has fallen silent")

    def _hear(self, launcher: _Launcher, message: FromLauncher) -> None:
        if isinstance(message, Crashed):
            if message.role in self._roles:
                self._on_crash(self._roles[message.role])
            return
        self._give_up(set(message.stopped), "its process has been stopped from outside")
        launcher.roles, launcher.missed_beats = message.roles, 0

    def _give_up(self, names: set[str], why: str) -> None:
        for name in sorted(names & self._roles.keys()) if names else ():
            self._on_gone(self._roles[name], why)
