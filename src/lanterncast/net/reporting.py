"""What a node tells the conductor, for the record and the operator's page.

It goes through the node's keeper, which still holds it if the node is killed a moment later. Only
`Scripted` and `Chosen` come back this way.
"""

import os
import socket

import msgspec
from msgspec import Struct

from lanterncast.model.mesh import Losses
from lanterncast.record.lines import LineChange
from lanterncast.record.shows import Lineup
from lanterncast.wire.store import Awaited

MAX_NOTE_BYTES = 64 << 10


class Served(Struct, frozen=True, tag=True, array_like=True):
    relay: int
    changes: list[tuple[int, int, int]]
    """As in the record: the frame, the layers, and the first picture or -1."""


class Misconfigured(Struct, frozen=True, tag=True, array_like=True):
    """This relay's site configuration is not the running city's, so it stays silent."""

    relay: int


class Leading(Struct, frozen=True, tag=True, array_like=True):
    controller: int
    term: int
    """0 once it has stopped leading."""


class Believed(Struct, frozen=True, tag=True, array_like=True):
    """The directions of links whose loss the leader now believes to be another."""

    changes: Losses
    afresh: bool
    """Every other loses nothing."""


class Active(Struct, frozen=True, tag=True, array_like=True):
    """Whether a head-end is the one that feeds the gateways."""

    active: bool


class HeadEndWaits(Struct, frozen=True, tag=True, array_like=True):
    why: str | None
    """Whom one of two head-ends needs before it may feed the gateways. None once the wait is over."""


class StoreWaits(Struct, frozen=True, tag=True, array_like=True):
    controller: int
    awaited: Awaited | None
    """As this controller sees it. None once the wait is over."""


class Seated(Struct, frozen=True, tag=True, array_like=True):
    """How a controller's member of the store stands."""

    trouble: str | None
    """Why it takes no part, or None while it does."""


class Cabled(Struct, frozen=True, tag=True, array_like=True):
    """Whom the head-end or a controller is connected to now, such as "gateway 17"."""

    peers: frozenset[str]


class Lined(Struct, frozen=True, tag=True, array_like=True):
    """One of a head-end's lines has become thin or far, or is so no longer."""

    change: LineChange


class Watching(Struct, frozen=True, tag=True, array_like=True):
    """The real viewers at one of a relay's access points."""

    relay: int
    position: int
    counts: tuple[int, ...]


class Serving(Struct, frozen=True, tag=True, array_like=True):
    """Whether a relay has a line to its viewer server."""

    relay: int
    works: bool


class Sourced(Struct, frozen=True, tag=True, array_like=True):
    """How a head-end's sources stand. It is sent at each change, and every second."""

    lineup: Lineup
    standing_by: bool


class Recording(Struct, frozen=True, tag=True, array_like=True):
    """How a head-end's recording of the show stands."""

    trouble: str | None
    """Why it is not being saved, or None while it is."""


class Chosen(Struct, frozen=True, tag=True, array_like=True):
    """The source that the operator wants on the air, if any. The keeper passes it on to the head-end."""

    source: int | None
    frozen: tuple[int, ...] = ()
    """Those that the active head-end has seen freeze. One that starts later would take them for stills."""


class Failed(Struct, frozen=True, tag=True, array_like=True):
    """A node's last words, when it cannot go on for a reason that the user can mend."""

    reason: str
    may_pass: bool = False
    """The system was short of something, such as files or memory."""
    is_local: bool = False
    """The trouble is that of the node's own machine."""


class Scripted(Struct, frozen=True, tag=True, array_like=True):
    """The scenario's viewers at one of a relay's access points. The keeper passes it on to the relay."""

    relay: int
    position: int
    counts: tuple[int, ...]


Note = (
    Served
    | Misconfigured
    | Serving
    | Leading
    | Believed
    | HeadEndWaits
    | StoreWaits
    | Seated
    | Recording
    | Cabled
    | Lined
    | Watching
    | Sourced
    | Active
    | Failed
)

_keeper: socket.socket | None = None


def report_through(keeper: socket.socket) -> None:
    global _keeper
    _keeper = keeper


def tell_conductor(note: Note) -> None:
    if _keeper is not None:
        os.write(_keeper.fileno(), msgspec.msgpack.encode(note))


def new_choices() -> list[Chosen]:
    """For a head-end."""
    return [msgspec.msgpack.decode(note, type=Chosen) for note in read_notes(_keeper)[0]] if _keeper else []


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
