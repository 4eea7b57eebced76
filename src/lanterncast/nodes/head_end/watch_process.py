"""A large city's `DarknessWatch` in a process of its own, away from the thread that stamps and sends video.

The process answers everything that it is sent. One that has fallen behind takes only the last look that waits
for it, and one that dies or stops answering is replaced. The new one learns the city as a restarted head-end
would, from what the gateways replay (journal/paths-kept-up-to-date.md).

Invariant: the head-end never waits for it.
"""

import asyncio
import logging
import signal
import socket
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Struct

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.head_end.alarm import LocalWatch, Look
from lanterncast.protocol.messages.cable import PROMISE_S, REPORT_EVERY_FRAMES, Alarm, Commit, Report
from lanterncast.protocol.net.processes import fork, is_gone, signal_group
from lanterncast.protocol.net.transport import Channel, Deframer, packed

MANY_RELAYS = 250
"""A smaller city's watch takes the head-end about a hundredth of its time, and stays with it."""
RESTART_S = 0.1

log = logging.getLogger(__name__)


class _Heard(Struct, frozen=True, tag=True):
    frame: int
    report: Report


class _Newest(Struct, frozen=True, tag=True):
    commit: Commit


class _Grown(Struct, frozen=True, tag=True):
    commit: Commit


class _Answer(Struct, frozen=True):
    taken: int
    alarm: Alarm | None


_Word = _Heard | _Newest | _Grown | Look


class WatchProcess:
    def __init__(self, mesh: Mesh) -> None:
        """It forks, so it is best made before any thread."""
        self._mesh, self._told_epoch = mesh, 0
        self._most_unanswered = mesh.radio.frames(PROMISE_S) * (1 + len(mesh.gateways) / REPORT_EVERY_FRAMES)
        """The looks and reports of the promised time. Unlike a timer, it cannot expire in a pause of both."""
        self._grown: _Grown | None = None
        self._alarm: Alarm | None = None
        self._start()

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            if self._child:
                await self._tend(*self._child)
                log.warning("the process that watches for darkness has died or hung; starting another")
            await asyncio.sleep(RESTART_S)
            self._start()

    def hear(self, frame: int, report: Report) -> None:
        self._send(_Heard(frame, report))

    def take_mesh(self, commit: Commit) -> None:
        self._grown = _Grown(commit)

    def look(self, look: Look, newest: Commit) -> Alarm | None:
        if self._line.is_open and newest.plan.epoch != self._told_epoch:
            self._told_epoch = newest.plan.epoch
            self._send(_Newest(newest))
        self._send(look)
        alarm, self._alarm = self._alarm, None
        return alarm

    def _start(self) -> None:
        self._line, self._unanswered, self._told_epoch = Channel[_Answer](_Answer, self._hear_answer), 0, 0
        self._told_grown: _Grown | None = None
        self._unsent: list[_Word] = []
        self._child: tuple[int, socket.socket] | None = None
        try:
            ours, theirs = socket.socketpair()
            with theirs:
                self._child = fork("lc watch", partial(_keep, theirs, self._mesh), theirs), ours
        except OSError as error:
            log.debug("the process that watches for darkness cannot start: %s", error.strerror)

    async def _tend(self, pid: int, connection: socket.socket) -> None:
        try:
            await self._line.open(connection)
            await self._line.until_closed()
        finally:
            signal_group(pid, signal.SIGKILL)
        while not is_gone(pid):
            await asyncio.sleep(RESTART_S / 10)

    def _send(self, word: _Word) -> None:
        if self._line.is_open:
            if self._grown and self._grown is not self._told_grown:
                self._told_grown = self._grown
                self._send(self._grown)
            if not self._unsent:
                asyncio.get_running_loop().call_soon(self._flush)
            self._unsent.append(word)
            self._unanswered += 1
            if self._unanswered > self._most_unanswered:
                self._line.close()

    def _flush(self) -> None:
        """Hundreds of gateways' reports go as one message."""
        words, self._unsent = self._unsent, []
        self._line.send(words)

    def _hear_answer(self, answer: _Answer) -> None:
        self._unanswered -= answer.taken
        self._alarm = answer.alarm or self._alarm


def _keep(line: socket.socket, mesh: Mesh) -> None:
    watch, deframer, newest = LocalWatch(mesh), Deframer(), None
    decode = msgspec.msgpack.Decoder(list[_Word]).decode
    with suppress(ConnectionError):
        while True:
            words, alarm = [word for payload in deframer.read(line) for word in decode(payload)], None
            last_look = next((word for word in reversed(words) if isinstance(word, Look)), None)
            for word in words:
                match word:
                    case _Heard(frame, report):
                        watch.hear(frame, report)
                    case _Grown(commit):
                        watch.take_mesh(commit)
                    case _Newest(commit):
                        newest = commit
                    case Look() if word is last_look and newest:
                        alarm = watch.look(word, newest)
            line.sendall(packed(_Answer(len(words), alarm)))
