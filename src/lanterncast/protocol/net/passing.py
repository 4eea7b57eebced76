"""What a keeper passes on to a node, over their line of whole notes.

Invariant: every message arrives whole and in order for as long as the node lives, however long it is and
however late the node reads. The keeper never waits.
"""

import asyncio
import socket
from collections import deque

import msgspec
from msgspec import Struct

from lanterncast.protocol.net.reporting import MAX_NOTE_BYTES

PIECE_BYTES = MAX_NOTE_BYTES // 2


class Piece(Struct, frozen=True, tag=True, array_like=True):
    """Of a message that is too long for one note."""

    packed: bytes
    is_last: bool


class Outbox:
    def __init__(self, line: socket.socket) -> None:
        """`line` does not block."""
        self._line, self._waiting = line, deque[bytes]()
        self._is_backed_up = False

    def send(self, message: object) -> None:
        if len(whole := msgspec.msgpack.encode(message)) <= MAX_NOTE_BYTES:
            self._waiting.append(whole)
        else:
            for at in range(0, len(whole), PIECE_BYTES):
                piece = Piece(whole[at : at + PIECE_BYTES], at + PIECE_BYTES >= len(whole))
                self._waiting.append(msgspec.msgpack.encode(piece))
        self._flush()

    def close(self) -> None:
        """Call before the line is closed."""
        self._waiting.clear()
        self._flush()

    def _flush(self) -> None:
        try:
            while self._waiting:
                self._line.send(self._waiting[0])
                self._waiting.popleft()
        except BlockingIOError:
            pass
        except OSError:  # The node has died, and its next life is told all again.
            self._waiting.clear()
        if self._waiting and not self._is_backed_up:
            asyncio.get_running_loop().add_writer(self._line, self._flush)
        elif self._is_backed_up and not self._waiting:
            asyncio.get_running_loop().remove_writer(self._line)
        self._is_backed_up = bool(self._waiting)
