"""The two files that hold a controller's part of the store, and the checks on what is read from them.

Invariant: no changed bit in a plan, an epoch or a revision is taken for what was written. Each file has a
checksum. What 0.1.0 and 0.2.0 wrote has none, but says every number twice, and zlib checks each plan.
"""

import contextlib
import zlib
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import UNSET, Struct, UnsetType, structs

from lanterncast.model.errors import UserError
from lanterncast.nodes.controller.store import keys
from lanterncast.nodes.controller.store.keys import (
    REVISIONS_PER_GENERATION,
    Contents,
    Entry,
    Version,
    revision_of,
)
from lanterncast.protocol.messages.store import Level

SALVAGE, MARK = "salvage", "mark"
CHECKSUM = b"checksum"
"""A key of the salvage file, which covers the others."""

_Shape = TypeVar("_Shape")


class Damage(Exception):
    """Says what is wrong."""


class Mark(Struct, frozen=True, forbid_unknown_fields=True):
    """Release 0.2.0 wrote only the first two fields."""

    revision: int
    generation: int
    member_count: int = msgspec.field(default=0, name="seats")
    """Of the cluster of that generation."""
    checksum: bytes = b""
    head_ends: int | UnsetType = UNSET
    """Of that cluster too. Left out if it is one."""

    @property
    def level(self) -> Level:
        return Level(self.revision, self.generation)


def packed_salvage(contents: Contents) -> bytes:
    return msgspec.msgpack.encode(contents | {CHECKSUM: _checksum(contents)})


def packed_mark(level: Level, member_count: int, head_ends: int = 1) -> bytes:
    mark = Mark(
        level.revision, level.generation, member_count, head_ends=head_ends if head_ends > 1 else UNSET
    )
    return msgspec.msgpack.encode(structs.replace(mark, checksum=_checksum(mark)))


def read_salvage(folder: Path, *, is_released: bool = False) -> Contents | None:
    """None if there is no file. Raises `Damage`. `is_released`: an older release may have written it."""
    contents = _read(folder / SALVAGE, Contents)
    if contents is None:
        return None
    checksum = contents.pop(CHECKSUM, None)
    if checksum == _checksum(contents):
        return contents
    if checksum is None or is_released:
        return as_released(contents, SALVAGE)
    raise Damage(f"{SALVAGE} has a wrong checksum")


def read_mark(folder: Path) -> Mark | None:
    """None if there is no such file. Raises `Damage`."""
    mark = _read(folder / MARK, Mark)
    if mark and (mark.member_count or mark.checksum):
        if mark.checksum != _checksum(structs.replace(mark, checksum=b"")):
            raise Damage(f"{MARK} has a wrong checksum")
    elif mark and not 0 <= keys.generation_of(mark.revision) <= mark.generation:
        raise Damage(f"{MARK} contradicts itself")
    return mark


def as_released(contents: Contents, source: str) -> Contents:
    """Raises `Damage` unless the parts of what an earlier release has written bear each other out.

    One that is run on a newer folder carries that folder's own keys along, and they go stale.
    """
    newer = CHECKSUM, keys.MEMBER_COUNT, keys.ANCESTRY, keys.WRITER
    contents = {key: value for key, value in contents.items() if key not in newer}
    with contextlib.suppress(KeyError, ValueError, OverflowError, zlib.error, msgspec.DecodeError):
        if _agrees(dict(contents)):
            return contents
    raise Damage(f"{source} contradicts itself")


def _agrees(rest: Contents) -> bool:
    revision, base = int(rest.pop(keys.REVISION)), int(rest.pop(keys.BASE_REVISION))
    if not rest:
        return revision == 0
    version = msgspec.msgpack.decode(rest.pop(keys.HEAD), type=Version)
    entries = {key: msgspec.msgpack.decode(value, type=Entry) for key, value in rest.items()}
    return (
        revision == version.revision
        and base == revision - revision % REVISIONS_PER_GENERATION
        and version.head.epoch == max((entry.epoch for entry in entries.values()), default=0)
        and all(key == keys.epoch_key(entry.epoch) for key, entry in entries.items())
        and all(entry.epoch == entry.commit().plan.epoch for entry in entries.values())
    )


def newest_of(copies: Iterable[Contents]) -> Contents:
    """The highest revision. Copies of it that differ in their last plan are put to a vote."""

    def last_plan(contents: Contents) -> bytes:
        epochs = [key for key in contents if key.startswith(keys.EPOCHS)]
        return msgspec.msgpack.decode(contents[max(epochs)], type=Entry).packed_commit if epochs else b""

    ranked = sorted(copies, key=revision_of)
    newest = [contents for contents in ranked if revision_of(contents) == revision_of(ranked[-1])]
    [(plan, votes)] = Counter(map(last_plan, newest)).most_common(1)
    if 2 * votes <= len(newest):
        raise UserError(
            "the controllers' folders hold different plans under one revision, so they are not all of one "
            "store; nothing has been changed, and the store goes on once the strangers are moved aside"
        )
    return next(contents for contents in newest if last_plan(contents) == plan)


def _read(path: Path, shape: type[_Shape]) -> _Shape | None:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=shape)
    except FileNotFoundError:
        return None
    except OSError as error:
        raise Damage(f"{path.name} cannot be read: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damage(f"{path.name} is garbled") from error


def _checksum(value: Contents | Mark) -> bytes:
    return zlib.crc32(msgspec.msgpack.encode(value)).to_bytes(4)
