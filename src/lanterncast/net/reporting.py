"""What a node tells the conductor, for the record and the operator's page. Nothing comes back this way.

It goes through the node's keeper, which still holds it if the node is killed a moment later.
"""

import os
import socket

import msgspec
from msgspec import Struct

from lanterncast.wire.store import Awaited

MAX_NOTE_BYTES = 64 << 10


class Served(Struct, frozen=True, tag=True, array_like=True):
    relay: int
    changes: list[tuple[int, int]]
    """Frame, and layers."""


class Leading(Struct, frozen=True, tag=True, array_like=True):
    controller: int
    term: int
    """0 once it has stopped leading."""


class StoreWaits(Struct, frozen=True, tag=True, array_like=True):
    controller: int
    awaited: Awaited | None
    """As this controller sees it. None once the wait is over."""


class Watching(Struct, frozen=True, tag=True, array_like=True):
    """The real viewers at one of a relay's access points."""

    relay: int
    position: int
    counts: tuple[int, ...]


class Failed(Struct, frozen=True, tag=True, array_like=True):
    """A node's last words, when it cannot go on for a reason that the user can mend."""

    reason: str


class Scripted(Struct, frozen=True, tag=True, array_like=True):
    """The scenario's viewers at one of a relay's access points. The keeper passes it on to the relay."""

    relay: int
    position: int
    counts: tuple[int, ...]


Note = Served | Leading | StoreWaits | Watching | Failed

_keeper_fd: int | None = None


def report_through(keeper: socket.socket) -> None:
    global _keeper_fd
    _keeper_fd = keeper.fileno()


def tell_conductor(note: Note) -> None:
    if _keeper_fd is not None:
        os.write(_keeper_fd, msgspec.msgpack.encode(note))


def read_notes(line: socket.socket) -> tuple[list[bytes], bool]:
    """The encoded notes waiting on a line, and whether its other end has closed."""
    notes: list[bytes] = []
    while True:
        try:
            note = line.recv(MAX_NOTE_BYTES, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return notes, False
        except ConnectionResetError:
            continue  # It died with messages unread. What it wrote before that is still here.
        if not note:
            return notes, True
        notes.append(note)
