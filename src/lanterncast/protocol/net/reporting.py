"""What a node tells the conductor, for the record and the operator's page.

It goes through the node's keeper, which still holds it if the node is killed a moment later. Only
`Scripted`, `Housed`, `Chosen` and `Ordered` come back this way.
"""

import os
import socket
from typing import TypeVar

import msgspec
from msgspec import Struct

from lanterncast.protocol.messages.store import Awaited
from lanterncast.record.lines import LineChange
from lanterncast.record.shows import Lineup

MAX_NOTE_BYTES = 64 << 10

T = TypeVar("T")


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


class Active(Struct, frozen=True, tag=True, array_like=True):
    """Whether a head-end is the one that feeds the gateways."""

    active: bool
    frame: int = 0
    """From which it has been so."""


class HeadEndWaits(Struct, frozen=True, tag=True, array_like=True):
    why: str | None
    """Whom one of two head-ends needs before it may feed the gateways. None once the wait is over."""


class StoreWaits(Struct, frozen=True, tag=True, array_like=True):
    controller: int
    awaited: Awaited | None
    """As this controller sees it. None once the wait is over."""


class MemberState(Struct, frozen=True, tag=True, array_like=True):
    """How a controller's member of the store stands."""

    trouble: str | None
    """Why it takes no part, or None while it does."""
    is_disks: bool = False
    """Whether the trouble is its disk's."""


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
    board: int = 0
    """The serial of the notices that the server holds."""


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


class Ordered(Struct, frozen=True, tag=True, array_like=True):
    """One part of a copy of the stored orders. The keeper passes it on to the controller."""

    serial: int
    part: int
    parts: int
    packed: bytes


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


class Housed(Struct, frozen=True, tag=True, array_like=True):
    """A relay's access points, once `apply` has changed them. The keeper passes it on to the relay."""

    relay: int
    point_ids: tuple[str | None, ...]
    """Their ids by position, with a gap for each that has left."""
    asks: tuple[int, ...]
    """Of those that are there, while they have no viewers."""
    is_removed: bool = False
    """The roof itself, so that neither a new keeper nor a new conductor starts it."""


Note = (
    Served
    | Misconfigured
    | Serving
    | Leading
    | HeadEndWaits
    | StoreWaits
    | MemberState
    | Recording
    | Cabled
    | Lined
    | Watching
    | Sourced
    | Active
    | Failed
)

_keeper: socket.socket | None = None
_last_notes: dict[object, Note] = {}


def report_through(keeper: socket.socket) -> None:
    global _keeper
    _keeper = keeper
    _last_notes.clear()


def subject_of(note: Note) -> object:
    """A node's later note on the same one replaces it."""
    if isinstance(note, Watching):
        return Watching, note.position
    return note.change.gateway if isinstance(note, Lined) else type(note)


def tell_conductor(note: Note) -> None:
    _last_notes[subject_of(note)] = note
    if _keeper is not None:
        os.write(_keeper.fileno(), msgspec.msgpack.encode(note))


def last_notes() -> list[Note]:
    """This node's on each subject, for its bulletins."""
    return list(_last_notes.values())


def new_choices() -> list[Chosen]:
    """For a head-end."""
    return passed_on(Chosen)


def passed_on(kind: type[T]) -> list[T]:
    """What the keeper has sent this node since it last looked."""
    return [msgspec.msgpack.decode(note, type=kind) for note in read_notes(_keeper)[0]] if _keeper else []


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
