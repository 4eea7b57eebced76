"""The processes of a keeper's nodes: it forks and signals them, and notices what befalls them.

Invariant: each signal has taken effect when the call returns, so any other change that the system reports
must have come from outside. A node that cannot be started is reported dead, and the others carry on.
"""

import asyncio
import logging
import os
import signal
import socket
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

import msgspec

from lanterncast.emulator.machines import keeper_messages as messages
from lanterncast.model.scenario import Cause
from lanterncast.model.world import State
from lanterncast.nodes.hosting.restarts import cause_of_end
from lanterncast.protocol.net.passing import Outbox
from lanterncast.protocol.net.processes import (
    end_groups,
    fork,
    has_changed_child,
    is_gone,
    one_signal_for_all_children,
    signal_group,
    stop_groups,
)
from lanterncast.protocol.net.reporting import Chosen, Housed, Note, Ordered, Scripted, read_notes, subject_of
from lanterncast.protocol.net.transport import framed, packed

REMAINS_S = 3
"""For which a keeper waits for a node that is stuck in a disk, before it ends or swaps that disk."""
FORKS_AT_A_TIME = 8

_LOOK_S = 0.05
_decode_note = msgspec.msgpack.Decoder(Note).decode

Passed = Scripted | Housed | Chosen | Ordered
"""What a node is told, and told again whenever it starts or is continued."""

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


class ChildProcesses:
    def __init__(
        self,
        *,
        title: Callable[[int], str],
        main_of: Callable[[int, int], Callable[[socket.socket], None] | None],
        passed: Callable[[int], Iterable[Passed]],
        tell: Callable[[bytes], None],
        on_death: Callable[[int, int, Cause], None],
        how_to_fork: Callable[[], int] | None = None,
    ) -> None:
        """`main_of` and `on_death` get a node and its life. With no main, it is not started after all."""
        self._title, self._main_of, self._passed = title, main_of, passed
        self._tell, self._on_death, self._how_to_fork = tell, on_death, how_to_fork
        self.children: dict[int, _Child] = {}
        self._unborn: dict[int, int] = {}
        """The life of each node that waits to be forked, in order."""
        self._remains: dict[int, int] = {}
        """The group of each killed node that is stuck in a disk. Its next life waits for that to end."""
        self._held: set[int] = set()
        """Those that were paused while they waited for that. They are forked when they are resumed."""
        self._next_birth: asyncio.Handle | None = None

    @property
    def processes(self) -> dict[int, tuple[int, State]]:
        """The life and state of each node that has one, or is about to."""
        return {node: (child.life, child.state) for node, child in self.children.items()} | {
            node: (life, State.PAUSED if node in self._held else State.LIVE)
            for node, life in self._unborn.items()
        }

    @property
    def paused_by_order(self) -> list[int]:
        return [*self._held, *(node for node, child in self.children.items() if child.is_paused_by_order)]

    def pids(self, state: State) -> dict[int, int]:
        """By node."""
        return {node: child.pid for node, child in self.children.items() if child.state is state}

    def start(self, lives: dict[int, int]) -> None:
        self._unborn |= lives
        self._start_in_turn()

    def _start_in_turn(self) -> None:
        """A few in each turn of the loop, so that no order or note waits behind hundreds of forks."""
        if self._next_birth:
            self._next_birth.cancel()
        self._remains = {node: group for node, group in self._remains.items() if not is_gone(group)}
        loop = asyncio.get_running_loop()
        ready = (node for node in self._unborn if node not in self._remains and node not in self._held)
        if nodes := list(islice(ready, FORKS_AT_A_TIME)):
            self._start(nodes)
            self._next_birth = loop.call_soon(self._start_in_turn)
        elif self._remains:
            self._next_birth = loop.call_later(_LOOK_S, self._start_in_turn)

    def _start(self, nodes: Iterable[int]) -> None:
        """Nothing else is done between the forks, since the pages that it changed would be shared no more."""
        lives = {node: self._unborn.pop(node) for node in list(nodes)}
        births, pids = {}, {}
        for node, life in lives.items():
            try:
                if main := self._main_of(node, life):
                    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
                    births[node] = self._title(node), partial(main, theirs), ours, theirs
            except OSError as error:
                self.give_up({node: life}, error)
        for node, (title, run, ours, theirs) in births.items():
            try:
                pids[node] = fork(title, run, theirs, (), self._how_to_fork)
            except OSError as error:
                ours.close()
                self.give_up({node: lives[node]}, error)
        for node, (_, _, ours, theirs) in births.items():
            theirs.close()
            if node in pids:
                ours.setblocking(False)
                child = self.children[node] = _Child(pids[node], lives[node], ours, Outbox(ours))
                asyncio.get_running_loop().add_reader(ours, self._forward_notes, child)
                self.pass_on(node, self._passed(node))

    def give_up(self, lives: dict[int, int], error: Exception) -> None:
        for node, life in lives.items():
            log.warning("cannot start %s: %s", self._title(node), error)
            self._on_death(node, life, "outside")

    def kill(self, nodes: Collection[int]) -> None:
        for node in nodes:
            self._unborn.pop(node, None)
            self._held.discard(node)
        doomed = {node: self.children.pop(node) for node in nodes if node in self.children}
        with one_signal_for_all_children():
            stuck = end_groups([child.pid for child in doomed.values()])
        for node, child in doomed.items():
            if child.pid in stuck:
                log.warning(
                    "%s is stuck in a disk, and cannot start again until that answers", self._title(node)
                )
                self._remains[node] = child.pid
                asyncio.get_running_loop().call_soon(self._start_in_turn)
            self._forward_notes(child)
            asyncio.get_running_loop().remove_reader(child.line)
            child.outbox.close()
            child.line.close()

    def await_remains(self, nodes: Collection[int]) -> None:
        if groups := [group for node, group in self._remains.items() if node in nodes]:
            end_groups(groups, REMAINS_S)

    def pause(self, nodes: Collection[int]) -> None:
        self._held |= self._unborn.keys() & self._remains.keys() & set(nodes)
        for node in (self._unborn.keys() & nodes) - self._held:
            self._start([node])
        children = [self.children[node] for node in nodes if node in self.children]
        stop_groups([child.pid for child in children if child.state is State.LIVE])
        for child in children:
            signal_group(
                child.pid, signal.SIGSTOP
            )  # One that was stopped from outside has its group running.
            child.is_paused_by_order |= child.state is State.LIVE
            child.state = State.PAUSED

    def resume(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            if node in self._held:
                self._held.remove(node)
                self._start_in_turn()
            elif child := self.children.get(node):
                signal_group(child.pid, signal.SIGCONT)
                child.state, child.is_paused_by_order = State.LIVE, False
                self.pass_on(node, self._passed(node))

    def notice_changes(self) -> None:
        if not has_changed_child():
            return
        with suppress(ChildProcessError):
            nodes = {child.pid: node for node, child in self.children.items()}
            with one_signal_for_all_children():
                while (change := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                    pid, status = change
                    if pid in nodes:
                        self.notice(nodes[pid], status)

    def notice(self, node: int, status: int) -> None:
        if os.WIFSTOPPED(status) or os.WIFCONTINUED(status):
            child, state = self.children[node], State.PAUSED if os.WIFSTOPPED(status) else State.LIVE
            if child.state is not state:
                child.state, child.is_paused_by_order = state, False
                self._tell(packed(messages.Changed(node, child.life, state)))
                self.pass_on(node, self._passed(node))
        else:
            life = self.children[node].life
            self.kill([node])
            self._on_death(node, life, cause_of_end(status))

    def pass_on(self, node: int, scripted: Iterable[Passed]) -> None:
        """A node that is not running is told the latest when it runs again."""
        child = self.children.get(node)
        if child and child.state is State.LIVE:
            for message in scripted:
                child.outbox.send(message)

    def _forward_notes(self, child: _Child) -> None:
        notes, ended = read_notes(child.line)
        for note in notes:
            self._tell(data := framed(note))
            child.last_notes[subject_of(_decode_note(note))] = data
        if ended:
            asyncio.get_running_loop().remove_reader(child.line)
