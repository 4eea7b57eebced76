"""Whether a roof's viewer server takes what its relay hands it.

The server gives way to every node, so on a busy machine it may run too seldom to serve anybody. Its line
stays open all the while, and opens even before the server has accepted it.
"""

import fcntl
import math
import socket
import sys
import termios

STALLED_S = 1


class ServerWatch:
    def __init__(self) -> None:
        self._line: socket.socket | None = None
        self._unread, self._read_s = 0, -math.inf

    def is_stalled(self, line: socket.socket | None, now_s: float) -> bool:
        """A server that has yet to read anything of this line is, and so is one that has stopped reading."""
        if line is not self._line:
            self._line, self._unread, self._read_s = line, 0, -math.inf
        if line:
            before, self._unread = self._unread, _unread_bytes(line)
            self._read_s = now_s if self._unread < before or not self._unread else self._read_s
        return now_s > self._read_s + STALLED_S


def _unread_bytes(line: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(line, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
