"""Listening sockets that outlive their server, as in systemd's store of descriptors.

A player that is refused gives up, and one that waits to be accepted does not. So a server leaves copies of
its listeners unread in a pair of sockets that its launcher holds, and its successor takes them from there.

Invariant: a port stays open no longer than the vault. A listener that could not be kept is only made anew.
"""

import socket
from contextlib import suppress


class Vault:
    """Made before the fork."""

    def __init__(self) -> None:
        self.ends = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)

    def keep(self, listener: socket.socket) -> None:
        with suppress(OSError):
            socket.send_fds(self.ends[0], [b"\0"], [listener.fileno()])

    def take_all(self) -> dict[int, socket.socket]:
        """By port."""
        listeners: list[socket.socket] = []
        with suppress(OSError):
            while descriptors := socket.recv_fds(self.ends[1], 1, 1)[1]:
                listeners.append(socket.socket(fileno=descriptors[0]))
        return {listener.getsockname()[1]: listener for listener in listeners}

    def close(self) -> None:
        for end in self.ends:
            end.close()
