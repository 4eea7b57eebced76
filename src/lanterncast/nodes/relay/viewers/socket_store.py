"""Listening sockets that outlive their server, as in systemd's store of descriptors.

A player that is refused gives up, and one that waits to be accepted does not. So a server leaves copies of
its listeners unread in a pair of sockets that its launcher holds, and its successor takes them from there.
Each port may have a file in memory too, which is handed on in the same way.

Invariant: a port stays open no longer than the socket store. A listener that could not be kept is only made
anew.
"""

import mmap
import socket
from contextlib import suppress

from lanterncast.model.errors import UserError
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import claim, listen
from lanterncast.system.hosts import EVERY_HOST
from lanterncast.system.memory_file import memory_file


def claim_port(address: Address) -> socket.socket:
    """Against every cluster. Waiting for another's port would take it at that one's next restart."""
    return claim(address, "", f"a viewer server on {address.host}")


def listen_for_viewers(address: Address) -> socket.socket:
    """All of a machine's addresses include those of IPv6."""
    is_everywhere = address.host in EVERY_HOST and socket.has_dualstack_ipv6()
    return listen(Address("::", address.port) if is_everywhere else address)


class SocketStore:
    """Made before the fork."""

    def __init__(self) -> None:
        self.ends = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.files: dict[int, int] = {}
        """The descriptors of the ports' files, in the server's process."""
        self._has_ended = mmap.mmap(-1, 1)

    @property
    def show_has_ended(self) -> bool:
        """Only this tells a server's last SIGTERM from one that a restart follows."""
        return bool(self._has_ended[0])

    def end_show(self) -> None:
        self._has_ended[0] = True

    def open(self, address: Address) -> None:
        """Opens a port before its server has loaded. If that fails, the server tries again and says why."""
        with suppress(UserError, OSError), claim_port(address), listen_for_viewers(address) as listener:
            self.keep(listener)

    def keep(self, listener: socket.socket) -> None:
        with suppress(OSError):
            socket.send_fds(self.ends[0], [b"\0"], [listener.fileno()])

    def keep_file(self, port: int, file: int) -> None:
        self.files[port] = file
        with suppress(OSError):
            socket.send_fds(self.ends[0], [port.to_bytes(2)], [file])

    def take_all(self) -> dict[int, socket.socket]:
        """The listeners, by port."""
        listeners: list[socket.socket] = []
        with suppress(OSError):
            while (left := socket.recv_fds(self.ends[1], 2, 1))[1]:
                if port := int.from_bytes(left[0]):
                    self.files[port] = left[1][0]
                else:
                    listeners.append(socket.socket(fileno=left[1][0]))
        for port, file in self.files.items():
            self.keep_file(port, file)
        return {listener.getsockname()[1]: listener for listener in listeners}

    def close(self) -> None:
        for end in self.ends:
            end.close()


class Memory:
    """One port's file in a socket store."""

    def __init__(self, socket_store: SocketStore, port: int) -> None:
        self._socket_store, self._port = socket_store, port

    @property
    def exists(self) -> bool:
        return self._port in self._socket_store.files

    def open(self) -> int:
        """Its descriptor, which stays open."""
        if not self.exists:
            self._socket_store.keep_file(self._port, memory_file())
        return self._socket_store.files[self._port]
