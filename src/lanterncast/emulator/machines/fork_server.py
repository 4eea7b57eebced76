"""A copy of the launcher from while it was small, which starts the successor of a keeper of relays.

Later the launcher holds the compiler, the conductor and the record. A keeper that was forked from it then
would take three times as long over each relay's fork, and a group of them would miss promise 4.

Invariant: what it starts is the launcher's own child, and does nothing until the launcher knows of it.
"""

import os
import socket
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from lanterncast.protocol.net.processes import end_groups, fork, live_as_child

PATIENCE_S = 1.0
_MOST_BYTES = 256

Mains = Mapping[str, Callable[[], object]]


class ForkServer:
    def __init__(self, mains: Mains) -> None:
        """`mains` is by the name that each process is to have."""
        self.names = frozenset(mains)
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._line.settimeout(PATIENCE_S)
        with theirs:
            self.pid = fork("lc fork server", partial(_serve, theirs, mains), theirs)

    def fork(self, name: str, ours: socket.socket, theirs: socket.socket) -> int | None:
        """As `processes.fork` with `theirs` as the notes. Call it while this process adopts orphans.

        None if the server has ended or does not answer. It is then closed, and neither socket is of any use.
        """
        with suppress(OSError, ValueError):
            socket.send_fds(self._line, [name.encode()], [theirs.fileno()], socket.MSG_NOSIGNAL)
            child = int(self._line.recv(_MOST_BYTES))
            os.setpgid(child, child)
            ours.send(b"go", socket.MSG_NOSIGNAL)
            return child
        self.close()
        return None

    def close(self) -> None:
        self._line.close()
        end_groups([self.pid])


def _serve(line: socket.socket, mains: Mains) -> None:
    launcher = os.getppid()
    while True:
        words, descriptors, *_ = socket.recv_fds(line, _MOST_BYTES, 1)
        if not descriptors:
            return
        name = words.decode()
        with socket.socket(fileno=descriptors[0]) as notes:
            child = _fork_an_orphan()
            if not child:
                _live_if_told(name, mains[name], notes, launcher)
        line.send(b"%d" % child)


def _fork_an_orphan() -> int:
    """As `os.fork`, but by way of a process that has ended when this returns the orphan's id."""
    reading, writing = os.pipe()
    if not (between := os.fork()):
        orphan = -1
        try:
            if orphan := os.fork():
                os.write(writing, b"%d" % orphan)
        finally:
            if orphan:
                os._exit(0)
        return 0
    os.close(writing)
    os.waitpid(between, 0)
    with open(reading, "rb", buffering=0) as pipe:
        return int(pipe.read(_MOST_BYTES))


def _live_if_told(name: str, main: Callable[[], object], notes: socket.socket, launcher: int) -> None:
    try:
        if notes.recv(_MOST_BYTES):
            live_as_child(launcher, name, main, notes)
    finally:
        os._exit(1)
