"""Senders that come over TCP: the listening for them, and those that send a bare container."""

import contextlib
import socket
import threading
import time
from abc import ABC, abstractmethod

from lanterncast.video.sources.ingest.door import Door, Sender


class TcpDoor(Door, ABC):
    def __init__(self, listener: socket.socket) -> None:
        super().__init__()
        self._listener = listener
        threading.Thread(target=self._accept, name="door", daemon=True).start()

    def close(self) -> None:
        super().close()
        shut(self._listener)

    @abstractmethod
    def _serve(self, connection: socket.socket, host: str) -> None:
        """In a thread of its own."""

    def _accept(self) -> None:
        with self._listener:
            while not self._closed:
                try:
                    connection, (host, *_) = self._listener.accept()
                except OSError:
                    time.sleep(0.05)
                    continue
                threading.Thread(target=self._serve, args=(connection, host), daemon=True).start()


class BareDoor(TcpDoor):
    def _serve(self, connection: socket.socket, host: str) -> None:
        if not self.admit(sender := _Bare(connection)):
            sender.hang_up()
            self.warn(f"refused a sender at {host}", "another sender is live")


class _Bare(Sender):
    format = None

    def __init__(self, connection: socket.socket) -> None:
        super().__init__()
        self._socket = connection

    def hang_up(self) -> None:
        shut(self._socket)

    def __del__(self) -> None:
        self._socket.close()  # Not before, since another thread may be reading it.

    def _receive(self) -> bytes:
        return self._socket.recv(1 << 16)


def shut(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
