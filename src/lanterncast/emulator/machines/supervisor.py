"""The launcher's children: it starts a role again when it ends unasked, and speaks for this machine."""

import asyncio
import logging
import math
import os
import signal
import socket
import time
from collections import deque
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import msgspec
import psutil

from lanterncast.emulator.machines import keeper_messages as messages
from lanterncast.emulator.machines import servers
from lanterncast.emulator.machines.fork_server import ForkServer
from lanterncast.emulator.machines.posts import AddedServers
from lanterncast.emulator.machines.priority import go_back_to
from lanterncast.emulator.machines.stuck import is_asleep, is_busy, watch_main_threads
from lanterncast.nodes.hosting.restarts import LONGEST_WAIT_S, BackOff, cause_of_end, when
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import CONNECT_S, dial
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.inquiries import show_after
from lanterncast.protocol.net.ledger import Ledger, follow_ledgers
from lanterncast.protocol.net.processes import (
    adopt_orphans,
    end_groups,
    first_of,
    fork,
    has_changed_child,
    one_signal_for_all_children,
    run_loop,
    signal_group,
)
from lanterncast.protocol.net.reporting import Failed, read_notes

GRACE_S = 5
FAREWELL_S = 30
"""For the server of a removed roof to send its viewers on."""
HUNG_SHARD_S = 6
"""As long as the air's own hub gives one."""

Main = Callable[[], Coroutine[Any, Any, None]]

log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Part:
    name: str
    main: Main
    pause_s: float
    """It is continued once it has been stopped for so long."""
    back_off: BackOff
    first_started_s: float = field(default_factory=time.monotonic)
    starts: int = 0
    stopped: bool = False
    has_stalled: bool = False
    """It has been killed for a hang that no signal or debugger had caused."""

    @property
    def title(self) -> str:
        return f"lc {self.name}"

    def could_not_start(self, failure: Failed | None) -> bool:
        young = time.monotonic() - self.first_started_s < LONGEST_WAIT_S
        return failure is not None and self.starts == 1 and (young or not failure.may_pass)


class Supervisor:
    def __init__(self) -> None:
        self._running: dict[int, tuple[_Part, socket.socket]] = {}
        """By process id, with the line that carries its last words."""
        self._parts: list[_Part] = []
        self._ended: set[int] = set()
        self._due: deque[_Part] = deque()
        self._strangers = {child.pid for child in psutil.Process().children()}
        self._conductor = FecChannel[messages.ToLauncher](messages.ToLauncher, self._obey)
        self._over, self._call = False, 0
        self._niceness = os.nice(0)
        """Each part starts with it, whatever this process has taken since."""
        self._troubles: tuple[messages.Trouble, ...] = ()
        self.agreement: str | None = None
        """Of a machine that has its own copy of the cluster's folder."""
        self.servers_for: AddedServers | None = None
        self._posts: messages.Posts | None = None
        self._fork_server: ForkServer | None = None
        self._on_failure: Callable[[str], bool] = lambda reason: False

    def start(
        self, name: str, main: Main, *, pause_s: float = math.inf, wait_s: float = LONGEST_WAIT_S
    ) -> None:
        back_off = BackOff(servers.LONGEST_WAIT_S if isinstance(main, servers.Server) else wait_s)
        self._parts.append(_Part(name, main, pause_s, back_off))
        self._fork(self._parts[-1])

    def keep_small(self, names: Collection[str]) -> None:
        """These parts will start again from this process as it is now, however it grows (`fork_server`)."""
        mains = {part.title: partial(self._run, part) for part in self._parts if part.name in names}
        self._fork_server = ForkServer(mains)
        self._strangers.add(self._fork_server.pid)

    async def run(self, cluster: Cluster, on_failure: Callable[[str], bool], *, near: bool) -> None:
        """Until the conductor has ended the run, and every role has ended.

        `on_failure` hears of a part that cannot be started again, or could not be started in the first place.
        It returns whether that is the end of this launcher. If it is not, a role is tried again.
        """
        self._on_failure, self._over = on_failure, False
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._notice_changes)
        adopt_orphans(True)
        self._due.clear()
        for part in set(self._parts).difference(part for part, _ in self._running.values()):
            self._restart(part)  # It was due as the last run ended.
        self._notice_changes()
        try:
            await first_of(
                self._stay_in_touch(cluster, near=near),
                self._watch_servers(),
                self._watch_shards_alone(cluster),
                self._serve_alone(cluster),
                follow_ledgers(cluster, self._hear_ledger),
            )
        finally:
            self._over = True
            adopt_orphans(False)
            asyncio.get_running_loop().remove_signal_handler(signal.SIGCHLD)

    def close(self, patience_s: float = GRACE_S, *, sparing: str = "", only: Collection[str] = ()) -> None:
        """Asks first, so that each keeper sees its own nodes gone. One that is spared is only asked."""
        self._parts = [part for part in self._parts if only and part.name not in only]
        asked = {pid: part.name for pid, (part, _) in self._running.items() if part.name in only or not only}
        _ask_to_end(asked)
        deadline_s = time.monotonic() + patience_s
        doomed = [pid for pid, name in asked.items() if name != sparing]
        for pid in doomed:
            while (
                not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
                and time.monotonic() < deadline_s
            ):
                time.sleep(0.01)
            self._running.pop(pid)[1].close()
        end_groups(doomed, GRACE_S)
        if self._fork_server and not only:
            self._fork_server.close()
            self._fork_server = None

    async def _stay_in_touch(self, cluster: Cluster, *, near: bool) -> None:
        while not self._over:
            connection = await dial(cluster.conductor, cluster.secret, messages.LAUNCHER, near=near)
            self._conductor = FecChannel[messages.ToLauncher](messages.ToLauncher, self._obey)
            self._call = 0
            await self._conductor.open(connection)
            stuck = watch_main_threads(self._unnoticed, self._notice_alone)
            await first_of(self._conductor.until_closed(), self._beat(), stuck)

    async def _beat(self) -> None:
        while not self._over or self._role_pids():
            roles = tuple(part.name for part in self._parts)
            stopped = tuple(part.name for part in self._parts if part.stopped)
            self._conductor.send(messages.Beat(roles, stopped, self._call, self._troubles))
            await asyncio.sleep(messages.BEAT_S)

    async def _serve_alone(self, cluster: Cluster) -> None:
        """Starts the added roofs' servers after a reboot under a deputy. Never returns."""
        posts = self.servers_for.recall() if self.servers_for else None
        while posts and self._posts is None:
            if await show_after(cluster) and self._posts is None:
                self._obey(posts)
            await asyncio.sleep(CONNECT_S)
        await asyncio.Event().wait()

    def _hear_ledger(self, ledger: Ledger) -> None:
        if self.servers_for and (posts := self.servers_for.with_a_deputys(ledger, self._posts)):
            self._obey(posts)

    async def _watch_shards_alone(self, cluster: Cluster) -> None:
        """Under a deputy. One that this machine reaches would hear its shards, unless they hang."""
        unheard_s: dict[int, int] = {}
        while True:
            await asyncio.sleep(1)
            shards = {pid: p for pid, (p, _) in self._running.items() if p.name.startswith("shard:")}
            show = await show_after(cluster) if shards and not self._conductor.is_open else None
            unheard_s = {
                pid: unheard_s.get(pid, 0) + 1
                for pid, part in shards.items()
                if show and not part.stopped and part.name.replace(":", " ") not in show.voters
            }
            for pid in unheard_s.keys() & self._running.keys():
                if unheard_s[pid] >= HUNG_SHARD_S:
                    _kill_as_hung(pid, shards[pid].name)

    async def _watch_servers(self) -> None:
        while True:
            await asyncio.sleep(messages.BEAT_S)
            watched = [(part, part.main) for part in self._parts if isinstance(part.main, servers.Server)]
            looks = (server.look(part.name, is_stopped=part.stopped) for part, server in watched)
            self._troubles = tuple(filter(None, looks))
            for pid, (part, _) in self._running.items() if self._troubles and not self._over else ():
                if isinstance(part.main, servers.Server) and part.main.hangs(pid):
                    part.has_stalled = is_asleep(pid)
                    _kill_as_hung(pid, part.name)
                    part.main.has_ended()

    def _obey(self, message: messages.ToLauncher) -> None:
        if isinstance(message, messages.Call):
            self._call = message.number
            return
        if isinstance(message, messages.Terms):
            if self.agreement not in (None, message.agreement):
                self._on_failure(messages.DISAGREEMENT)
            return
        if isinstance(message, messages.Posts):
            self._posts = message
            for name, main in self.servers_for(message) if self.servers_for else ():
                self._parts.append(_Part(name, main, True, BackOff(servers.LONGEST_WAIT_S), starts=1))
                self._restart(self._parts[-1])  # So its failure ends nothing else.
            asyncio.get_running_loop().call_later(FAREWELL_S, self._end_spent_servers, message)
            return
        if isinstance(message, messages.Stop):
            self._over = True
            for part in self._parts:
                if message.has_ended and isinstance(part.main, servers.Server):
                    part.main.end_show()
            _ask_to_end(self._role_pids())
            return
        for pid in self._role_pids():
            if self._running[pid][0].name == message.role and not (message.unless_busy and is_busy(pid)):
                _kill_as_hung(pid, message.role)

    def _end_spent_servers(self, posts: messages.Posts) -> None:
        if posts is self._posts and self.servers_for and (names := list(self.servers_for.take_spent(posts))):
            self.close(0, only=names)

    def _role_pids(self) -> list[int]:
        return list(self._running)

    def _fork(self, part: _Part) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        kept = part.main.kept if isinstance(part.main, servers.Server) else ()
        with theirs:
            if self._fork_server and part.title in self._fork_server.names:
                pid = self._fork_server.fork(part.title, ours, theirs)
            else:
                pid = fork(part.title, partial(self._run, part), theirs, kept)
        if pid is None:
            log.warning("the fork server has died or hung, so relays will be slower to start again")
            ours.close()
            self._fork_server = None
            return self._fork(part)
        self._running[pid] = part, ours
        part.starts, part.has_stalled = part.starts + 1, False

    def _run(self, part: _Part) -> None:
        go_back_to(self._niceness)
        run_loop(part.main())

    def _restart(self, part: _Part) -> None:
        try:
            if not self._over and part in self._parts:
                self._fork(part)
        except OSError as error:
            self._restart_later(part, f"cannot start {part.name}: {error}")

    def _restart_later(self, part: _Part, why: str) -> None:
        wait_s = part.back_off.next_wait_s()
        log.warning("%s; starting it again %s", why, when(wait_s))
        asyncio.get_running_loop().call_later(wait_s, self._restart_in_turn, part)

    def _restart_in_turn(self, part: _Part) -> None:
        """One in each turn of the loop, since the air waits for that."""
        self._due.append(part)
        if len(self._due) == 1:
            self._restart_next()

    def _restart_next(self) -> None:
        self._restart(self._due[0])
        asyncio.get_running_loop().call_soon(self._end_turn)

    def _end_turn(self) -> None:
        self._due.popleft()
        if self._due:
            self._restart_next()

    def _notice_changes(self) -> None:
        if not has_changed_child():
            return
        for pid in list(self._running):
            changed, status = os.waitpid(pid, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            if changed:
                self._notice(pid, status)
        self._end_remains()

    def _unnoticed(self) -> Collection[int]:
        self._notice_changes()
        return self._running

    def _notice_alone(self, pid: int, status: int) -> None:
        self._notice(pid, status)
        self._end_remains()

    def _notice(self, pid: int, status: int) -> None:
        part, _ = self._running[pid]
        part.stopped = os.WIFSTOPPED(status) and part.pause_s == math.inf
        if os.WIFSTOPPED(status):
            if not part.stopped:
                asyncio.get_running_loop().call_later(part.pause_s, self._continue, pid)
        elif not os.WIFCONTINUED(status):
            self._notice_end(pid, status)

    def _continue(self, pid: int) -> None:
        if pid in self._running:
            signal_group(pid, signal.SIGCONT)

    def _notice_end(self, pid: int, status: int) -> None:
        part, line = self._running.pop(pid)
        if isinstance(part.main, servers.Server):
            part.main.has_ended()
        with line:
            notes, _ = read_notes(line)
        failure = msgspec.msgpack.decode(notes[0], type=Failed) if notes else None
        why = failure.reason if failure else f"{part.name} has ended"
        if not (part.could_not_start(failure) and self._on_failure(why)) and not self._over:
            # Some end in good order on SIGTERM.
            cause = cause_of_end(status) if status else "outside"
            self._conductor.send(messages.Died(part.name, "stall" if part.has_stalled else cause))
            self._restart_later(part, why)
            self._ended.add(pid)

    def _end_remains(self) -> None:
        """The nodes of an ended part have been sent SIGKILL, but hold their ports and disks until they go.

        Looking for them reads every process of the machine, so it is done once for all that ended together.
        """
        ended, self._ended = self._ended, set()
        if ended:
            with one_signal_for_all_children(), suppress(OSError):
                children = {child.pid for child in psutil.Process().children()}
                end_groups(ended | (children - self._strangers - self._running.keys()))


def _kill_as_hung(pid: int, name: str) -> None:
    log.warning("%s hangs, so it is killed", name)
    signal_group(pid, signal.SIGKILL)


def _ask_to_end(pids: Collection[int]) -> None:
    for pid in pids:
        signal_group(pid, signal.SIGTERM)
        signal_group(pid, signal.SIGCONT)
