"""A keeper: the parent of a group of relays, a controller or the head-end, on the machine where they run.

It has done the slow imports once, so a node starts in the time of a fork. It carries out the conductor's
orders with real signals, and waits until each has taken effect, so that any other change that the system
reports must have come from outside. Its nodes carry on while the conductor is out of reach, and only then
does it restart one unasked, or all of them if its predecessor has died or its machine has rebooted. One that
cannot be started is reported dead, and the others carry on.
"""

import asyncio
import logging
import os
import secrets
import signal
import socket
import time
from collections import deque
from collections.abc import Collection, Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec

from lanterncast.machines import keeper_messages as messages
from lanterncast.machines.briefing import Briefing
from lanterncast.machines.restarts import cause_of_end
from lanterncast.machines.stuck import watch_main_threads
from lanterncast.model.errors import Unavailable, UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Disk
from lanterncast.model.world import State
from lanterncast.net import names
from lanterncast.net.allegiance import Reign
from lanterncast.net.config import Cluster
from lanterncast.net.connections import CONNECT_S, REDIAL_S, dial
from lanterncast.net.inquiries import Show, show_after
from lanterncast.net.passing import Outbox
from lanterncast.net.processes import (
    adopt_orphans,
    end_groups,
    first_of,
    fork,
    is_gone,
    one_signal_for_all_children,
    signal_group,
    stop_groups,
)
from lanterncast.net.reporting import Chosen, Failed, Housed, Note, Ordered, Scripted, read_notes, subject_of
from lanterncast.net.transport import Channel, framed, packed

MAX_KEPT_NOTES = 20_000
GOODBYE_S = 5
ALONE_S = 0.5
"""A node that has died is restarted within so long under a deputy, and within twice that with no hub."""
REMAINS_S = 3
"""For which a keeper waits for a node that is stuck in a disk, before it ends or swaps that disk."""

_LOOK_S = 0.05
_OWN_LIFE = 1 << 32
"""More than a conductor gives out."""
_decode_note = msgspec.msgpack.Decoder(Note).decode
_ANY_CHANGE = os.WEXITED | os.WSTOPPED | os.WCONTINUED

log = logging.getLogger(__name__)


@dataclass
class _Child:
    pid: int
    life: int
    line: socket.socket
    outbox: Outbox
    state: State = State.LIVE
    is_paused_by_order: bool = False
    last_notes: dict[object, bytes] = field(default_factory=dict)


class Keeper:
    """A role gives `main`, and may give its nodes a disk or scripted viewers."""

    def __init__(self, cluster: Cluster, mesh: Mesh, name: str, nodes: Sequence[int]) -> None:
        self.cluster, self.mesh = cluster, mesh
        self.viewer_ports: dict[int, int] = {}
        self.misconfigured: set[int] = set()
        """The nodes whose last start was to be with a wrong site configuration."""
        self.retiring_s = 0.0
        """If not 0, a keeper that is told to end passes SIGTERM on, and gives its nodes so long to go."""
        self._name, self._nodes = name, nodes
        self._welcome: messages.Welcome | None = None
        self._children: dict[int, _Child] = {}
        self._unborn: dict[int, int] = {}
        """The life of each node that waits to be forked, in order."""
        self._remains: dict[int, int] = {}
        """The group of each killed node that is stuck in a disk. Its next life waits for that to end."""
        self._held: set[int] = set()
        """Those that were paused while they waited for that. They are forked when they are resumed."""
        self._next_birth: asyncio.Handle | None = None
        self._unheard_deaths: dict[int, int] = {}
        """The life of each that has died unasked, until a conductor gives an order for it."""
        self._show: Show | None = None
        """The last that it has found under a deputy."""
        self._obeyed = 0
        self._conductor: Channel[messages.ToKeeper] | None = None
        self._welcomed = False
        self._stopping = asyncio.Event()
        self._failure: UserError | None = None
        self._kept: deque[bytes] = deque(maxlen=MAX_KEPT_NOTES)
        """The last notes told, since those on their way are lost with a line."""
        self._told = 0
        self._scripted: dict[int, dict[int, Scripted | Housed | Chosen | Ordered]] = {}
        self._added: list[messages.Added] = []
        """The last, with the site configurations of all. A new conductor issues only its own."""
        self._briefing: Briefing | None = None
        self._saving: asyncio.Handle | None = None

    def main(self, node: int, life: int, welcome: messages.Welcome, line: socket.socket) -> None:
        """One life of one node, in its own process."""
        raise NotImplementedError

    def title(self, node: int) -> str:
        """What `ps` calls the node."""
        raise NotImplementedError

    def in_starting_order(self, nodes: Iterable[int]) -> Iterable[int]:
        return nodes

    def check(self, welcome: messages.Welcome) -> None:
        """Raises a `UserError` if its nodes could be of no use in that run."""

    def add(self, added: messages.Added) -> None:
        """Called with the relays that it has besides those of the cluster file."""

    def check_disk(self, disk: Disk) -> None:
        """Raises `OSError` or `Unavailable` if the nodes cannot start with such a disk yet."""

    def save_disk(self) -> None:
        """Called while the nodes are stopped."""

    def swap_disk(self, disk: Disk) -> None:
        """Called while the nodes are dead."""

    def stopped(self) -> frozenset[int]:
        return frozenset(node for node, child in self._children.items() if child.state is State.PAUSED)

    async def run(self, briefing: Briefing | None = None) -> None:
        """Returns on SIGINT or SIGTERM."""
        self._briefing = briefing
        adopt_orphans(True)
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGCHLD, self._notice_changes)
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, self._stopping.set)
        try:
            stuck = watch_main_threads(
                self._with_a_disk, lambda _, status: self._notice(self._nodes[0], status)
            )
            await first_of(
                self._stay_in_touch(),
                self._succeed_alone(),
                self._restart_alone(),
                self._wind_up(),
                stuck,
                names.keep_learning(self.cluster.hosts),
            )
        finally:
            self._kill(self._nodes)
            self._await_remains(self._nodes)
        if self._failure:
            raise self._failure

    async def _stay_in_touch(self) -> None:
        name = f"{self._name} {secrets.token_hex(8)}"
        while True:
            channel = Channel[messages.ToKeeper](messages.ToKeeper, self._obey)
            self._conductor, self._welcomed = channel, False
            await channel.open(await dial(self.cluster.conductor, self.cluster.secret, name))
            await channel.until_closed()
            self._welcomed = False
            await asyncio.sleep(REDIAL_S)

    async def _succeed_alone(self) -> None:
        """A deputy gives no orders, so this goes by those of the last keeper. Never returns."""
        match self._briefing.load() if self._briefing else None:
            case [messages.Welcome() as welcome, *rest] if welcome.agreement == self.cluster.agreement(
                self.mesh
            ):
                while not self._welcome:
                    self._show = await show_after(self.cluster, Reign(welcome.run_id))
                    if self._show and not self._welcome:
                        self._start_as_told(welcome, rest)
                    await asyncio.sleep(CONNECT_S)
        await asyncio.Event().wait()

    def _start_as_told(self, welcome: messages.Welcome, rest: Iterable[messages.ToKeeper]) -> None:
        founders = self._nodes
        self._begin_run(welcome)
        for message in rest:
            self._obey(message)
        issued = (node for added in self._added for node in added.sites)
        life = time.time_ns() // 1_000_000  # It need only be new.
        removed = {housed.relay for housed in self._housed() if housed.is_removed}
        nodes = tuple(node for node in (*founders, *issued) if node not in removed)
        self._carry_out(messages.Order("restart", nodes, life=life))

    def _save_briefing(self) -> None:
        self._saving = None
        if self._briefing and self._welcome:
            passed = (message for node in self._scripted.values() for message in node.values())
            self._briefing.save(
                [self._welcome, *self._added, *(m for m in passed if not isinstance(m, Ordered))]
            )

    async def _wind_up(self) -> None:
        await self._stopping.wait()
        with suppress(TimeoutError):
            async with asyncio.timeout(self.retiring_s):
                for child in self._children.values() if self.retiring_s else ():
                    signal_group(child.pid, signal.SIGTERM)
                while any(child.state is State.LIVE for child in self._children.values()):
                    await asyncio.sleep(0.01)
        self._kill(self._nodes)
        with suppress(TimeoutError):
            async with asyncio.timeout(GOODBYE_S):
                while self._conductor and self._conductor.unsent_bytes:
                    await asyncio.sleep(0.01)

    def _obey(self, message: messages.ToKeeper) -> None:
        if not (self._saving or isinstance(message, Scripted | messages.Order)):
            self._saving = asyncio.get_running_loop().call_soon(self._save_briefing)
        try:
            match message:
                case Scripted():
                    self._scripted.setdefault(message.relay, {})[message.position] = message
                    self._pass_on(message.relay, [message])
                case Housed():
                    self._scripted.setdefault(message.relay, {})[-1] = message
                    self._pass_on(message.relay, [message])
                case Chosen():
                    for node in self._nodes:
                        self._scripted[node] = {0: message}
                        self._pass_on(node, [message])
                case Ordered():
                    for node in self._nodes:
                        self._scripted.setdefault(node, {})[message.part] = message
                        self._pass_on(node, [message])
                case messages.Welcome():
                    self._join(message)
                case messages.Added():
                    self._nodes = sorted({*self._nodes, *message.viewer_ports})
                    earlier = self._added[0].sites if self._added else {}
                    self._added = [msgspec.structs.replace(message, sites=earlier | message.sites)]
                    self.add(message)
                case messages.Taken():
                    raise UserError("another process already has this role in the run")
                case messages.Order() if not self._is_outranked():
                    with one_signal_for_all_children():
                        self._carry_out(message)
                    self._obeyed = message.number
                    self._tell(packed(messages.Obeyed(message.number)))
                case messages.SaveDisk():
                    self._save_disk_at_rest()
        except UserError as error:
            self._failure = UserError(f"{self._name}: {error}")
            self._stopping.set()

    def _is_outranked(self) -> bool:
        """Its conductor has yet to learn that it is deposed, and would restart nodes that run again."""
        show, welcome = self._show, self._welcome
        return bool(show and welcome and show.reign.is_after(Reign(welcome.run_id, welcome.term)))

    def _carry_out(self, order: messages.Order) -> None:
        nodes = [node for node in order.nodes if node in self._nodes]
        if order.do != "restart":
            {"kill": self._kill, "pause": self._pause, "resume": self._resume}[order.do](nodes)
            return
        self._kill(nodes)
        self.misconfigured.difference_update(nodes)
        self.misconfigured.update(nodes * order.misconfigured)
        try:
            self.check_disk(order.disk)
            if order.disk != "kept":
                self._await_remains(nodes)
            self.swap_disk(order.disk)
        except (OSError, Unavailable) as error:
            if isinstance(error, Unavailable):
                self._tell(packed(Failed(str(error), is_local=True)))
            self._give_up(dict.fromkeys(nodes, order.life), error)
        else:
            self._unborn |= dict.fromkeys(self.in_starting_order(nodes), order.life)
            self._start_in_turn()

    def _save_disk_at_rest(self) -> None:
        running = [node for node, child in self._children.items() if child.state is State.LIVE]
        self._pause(running)
        try:
            self.save_disk()
        except OSError as error:
            log.warning("%s cannot keep a copy of its disk: %s", self._name, error)
        self._resume(running)

    def _join(self, welcome: messages.Welcome) -> None:
        if welcome.agreement != self.cluster.agreement(self.mesh):
            raise UserError(messages.DISAGREEMENT)
        self.check(welcome)
        if welcome.run_id != self.cluster.run_id:
            self._begin_run(welcome)
        elif self._welcome and welcome.term != self._welcome.term:
            self._brief_a_new_conductor(welcome)
        if not self._is_outranked():
            self._unheard_deaths.clear()
        unheard = list(self._kept)[max(len(self._kept) - (self._told - welcome.heard), 0) :]
        processes = {node: (child.life, child.state) for node, child in self._children.items()}
        processes |= {
            node: (life, State.PAUSED if node in self._held else State.LIVE)
            for node, life in self._unborn.items()
        }
        roster = packed(
            messages.Roster(processes, self.viewer_ports, self._told, self._obeyed, self._housed())
        )
        if self._conductor:
            self._conductor.send_packed(b"".join([*unheard, roster]))
        self._welcomed = True

    def _begin_run(self, welcome: messages.Welcome) -> None:
        self._kill(self._nodes)
        self._kept.clear()
        self._scripted.clear()
        self._welcome, self._added, self._told, self._obeyed = welcome, [], 0, 0
        self.cluster = msgspec.structs.replace(self.cluster, run_id=welcome.run_id)

    def _brief_a_new_conductor(self, welcome: messages.Welcome) -> None:
        """It hears each node's last words. The last one's faults end, and its scenario's viewers leave."""
        self._kill(self.misconfigured)
        self._resume([*self._held, *(n for n, child in self._children.items() if child.is_paused_by_order)])
        self._kept.clear()
        self._welcome, self._told, self._obeyed = welcome, 0, 0
        for child in self._children.values():
            for note in child.last_notes.values():
                self._tell(note)
        for node, passed in self._scripted.items():
            crowds = [each for each in passed.values() if isinstance(each, Scripted)]
            gone = {each.position: Scripted(node, each.position, (0,) * len(each.counts)) for each in crowds}
            passed.update(gone)
            self._pass_on(node, gone.values())

    def _tell(self, data: bytes) -> None:
        self._kept.append(data)
        self._told += 1
        if self._conductor and self._welcomed:
            self._conductor.send_packed(data)

    def _start_in_turn(self) -> None:
        """One in each turn of the loop, so that no order or note waits behind hundreds of forks."""
        if self._next_birth:
            self._next_birth.cancel()
        self._remains = {node: group for node, group in self._remains.items() if not is_gone(group)}
        loop = asyncio.get_running_loop()
        ready = (node for node in self._unborn if node not in self._remains and node not in self._held)
        if (node := next(ready, None)) is not None:
            self._start(node)
            self._next_birth = loop.call_soon(self._start_in_turn)
        elif self._remains:
            self._next_birth = loop.call_later(_LOOK_S, self._start_in_turn)

    def _start(self, node: int) -> None:
        life = self._unborn.pop(node)
        if not self._welcome or self._stopping.is_set():
            return
        try:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs, ExitStack() as on_failure:
                on_failure.enter_context(ours)
                pid = fork(self.title(node), partial(self.main, node, life, self._welcome, theirs), theirs)
                on_failure.pop_all()
        except OSError as error:
            self._give_up({node: life}, error)
            return
        ours.setblocking(False)
        child = self._children[node] = _Child(pid, life, ours, Outbox(ours))
        asyncio.get_running_loop().add_reader(ours, self._forward_notes, child)
        self._pass_on(node, self._scripted.get(node, {}).values())

    def _give_up(self, lives: dict[int, int], error: Exception) -> None:
        """The conductor will order them started again, ever more slowly."""
        for node, life in lives.items():
            log.warning("cannot start %s: %s", self.title(node), error)
            self._tell(packed(messages.Changed(node, life, State.DEAD)))

    def _kill(self, nodes: Collection[int]) -> None:
        for node in nodes:
            self._unborn.pop(node, None)
            self._unheard_deaths.pop(node, None)
            self._held.discard(node)
        doomed = {node: self._children.pop(node) for node in nodes if node in self._children}
        with one_signal_for_all_children():
            stuck = end_groups([child.pid for child in doomed.values()])
        for node, child in doomed.items():
            if child.pid in stuck:
                log.warning(
                    "%s is stuck in a disk, and cannot start again until that answers", self.title(node)
                )
                self._remains[node] = child.pid
                asyncio.get_running_loop().call_soon(self._start_in_turn)
            self._forward_notes(child)
            asyncio.get_running_loop().remove_reader(child.line)
            child.outbox.close()
            child.line.close()

    def _await_remains(self, nodes: Collection[int]) -> None:
        if groups := [group for node, group in self._remains.items() if node in nodes]:
            end_groups(groups, REMAINS_S)

    def _pause(self, nodes: Collection[int]) -> None:
        self._held |= self._unborn.keys() & self._remains.keys() & set(nodes)
        for node in (self._unborn.keys() & nodes) - self._held:
            self._start(node)
        children = [self._children[node] for node in nodes if node in self._children]
        stop_groups([child.pid for child in children if child.state is State.LIVE])
        for child in children:
            signal_group(
                child.pid, signal.SIGSTOP
            )  # One that was stopped from outside has its group running.
            child.is_paused_by_order |= child.state is State.LIVE
            child.state = State.PAUSED

    def _resume(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            if node in self._held:
                self._held.remove(node)
                self._start_in_turn()
            elif child := self._children.get(node):
                signal_group(child.pid, signal.SIGCONT)
                child.state, child.is_paused_by_order = State.LIVE, False
                self._pass_on(node, self._scripted.get(node, {}).values())

    def _notice_changes(self) -> None:
        with suppress(ChildProcessError):
            if not os.waitid(os.P_ALL, 0, _ANY_CHANGE | os.WNOHANG | os.WNOWAIT):
                return
            nodes = {child.pid: node for node, child in self._children.items()}
            with one_signal_for_all_children():
                while (change := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                    pid, status = change
                    if pid in nodes:
                        self._notice(nodes[pid], status)

    def _with_a_disk(self) -> list[int]:
        """A controller or a head-end has a keeper to itself. Relays have no disk, and are many."""
        return [child.pid for child in self._children.values()] if len(self._nodes) == 1 else []

    def _notice(self, node: int, status: int) -> None:
        if os.WIFSTOPPED(status) or os.WIFCONTINUED(status):
            child, state = self._children[node], State.PAUSED if os.WIFSTOPPED(status) else State.LIVE
            if child.state is not state:
                child.state, child.is_paused_by_order = state, False
                self._tell(packed(messages.Changed(node, child.life, state)))
                self._pass_on(node, self._scripted.get(node, {}).values())
        else:
            life = self._children[node].life
            self._kill([node])
            if not self._stopping.is_set():  # Or the conductor would order a restart that cannot come.
                self._tell(packed(messages.Changed(node, life, State.DEAD, cause_of_end(status))))
                self._unheard_deaths[node] = life

    async def _restart_alone(self) -> None:
        """Never returns. A line to a conductor that is frozen, or has lost power, may still look open."""
        hung: set[int] = set()
        while True:
            dead, show = dict(self._unheard_deaths), None
            await asyncio.sleep(ALONE_S)
            if self._welcome and (self._unheard_deaths or not self._welcomed):
                show = await show_after(self.cluster, Reign(self._welcome.run_id, self._welcome.term))
                self._show = show or self._show
            if show or not self._welcomed:
                for node, life in (
                    self._unheard_deaths if show else dead
                ).items() & self._unheard_deaths.items():
                    del self._unheard_deaths[node]
                    self._unborn[node] = life + _OWN_LIFE
                self._start_in_turn()
            before, hung = hung, self._running_among(show.hung if show else ())
            for pid in before & hung:
                log.warning("a process of %s hangs, so it is killed", self._name)
                signal_group(pid, signal.SIGKILL)

    def _running_among(self, names: Collection[str]) -> set[int]:
        kind, children = self._name.partition(":")[0].removesuffix("s"), self._children.items()
        return {child.pid for n, child in children if child.state is State.LIVE and f"{kind} {n}" in names}

    def _pass_on(self, node: int, scripted: Iterable[Scripted | Housed | Chosen | Ordered]) -> None:
        """A node that is not running is told the latest when it runs again."""
        child = self._children.get(node)
        if child and child.state is State.LIVE:
            for message in scripted:
                child.outbox.send(message)

    def _housed(self) -> tuple[Housed, ...]:
        passed = (message for node in self._scripted.values() for message in node.values())
        return tuple(message for message in passed if isinstance(message, Housed))

    def _forward_notes(self, child: _Child) -> None:
        notes, ended = read_notes(child.line)
        for note in notes:
            self._tell(data := framed(note))
            child.last_notes[subject_of(_decode_note(note))] = data
        if ended:
            asyncio.get_running_loop().remove_reader(child.line)
