"""What the check of the air has found, in chapters that outlast the air under a size cap.

Each chapter goes on from the one before. It is a file `whole/audit-checked-A-B`, about frames A to B - 1.
A chapter that is damaged counts for nothing, and nor does any later one.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
from msgspec import DecodeError, Struct, msgpack
from numpy.typing import ArrayLike

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan
from lanterncast.record.tables import AUDITS_FILES
from lanterncast.system.durable import make_folder, write_durably
from lanterncast.tools.audit.findings import Found
from lanterncast.tools.audit.spans import Span, union
from lanterncast.tools.audit.tables import Ints

T = TypeVar("T")

CHECKED = AUDITS_FILES + "checked"


def packed(rows: ArrayLike) -> bytes:
    return np.asarray(rows, "<i8").tobytes()


def unpacked(data: bytes, width: int) -> Ints:
    return np.frombuffer(data, "<i8").reshape(-1, width)


class Watched(Struct):
    """What a `Viewing` that began in frame `start` has added by frame `end`. The rows are `packed`."""

    start: int
    end: int
    resumed_at: int
    """Where the chapters ended then. It tells two that began in one frame apart."""
    played: bytes = b""
    meals: bytes = b""
    last_played: bytes = b""
    last_meals: bytes = b""
    """Those that would end if the air did. They count unless a later chapter goes on with it."""
    delay_frames: int | None = None


class Outline(Struct):
    """The part of a chapter that is always held."""

    start: int
    end: int
    spans: list[Span] = []
    """In which the air was checked."""
    first_frames: dict[int, int] = {}
    """Of the epochs that changed the mesh."""
    epochs: Span = (0, 0)
    """The range of its plans."""


class Chapter(Struct):
    outline: Outline
    found: Found
    transmissions: int = 0
    running: list[tuple[int, int]] = []
    watched: list[Watched] = []
    blocks: dict[Link, list[Span]] = {}
    lags: bytes = b""
    rises: bytes = b""
    drained: bytes = b""
    """The rows of `Suspects`."""
    unrecorded: dict[int, bytes] = {}
    """By the frame of a lost head-end's last picture, when each relay last heard a packet that followed."""
    plans: dict[int, bytes] = {}
    """Under a size cap, those that were committed in its frames."""


def write(path: Path, content: Struct) -> None:
    make_folder(path.parent)
    with pa.CompressedOutputStream(stream := pa.BufferOutputStream(), "zstd") as compressing:
        compressing.write(msgpack.encode(content))
    write_durably(path, memoryview(stream.getvalue()))


def read(path: Path, kind: type[T]) -> T | None:
    with suppress(OSError, DecodeError, pa.ArrowException):
        stream = pa.CompressedInputStream(pa.BufferReader(path.read_bytes()), "zstd")
        return msgpack.decode(stream.read(), type=kind)
    return None


def spanned(directory: Path, kind: str) -> list[tuple[int, int, Path]]:
    """Returns the files of this kind with their frames, by their starts and then the longest first."""
    names = ((re.fullmatch(r".*-(\d+)-(\d+)", path.name), path) for path in directory.glob(f"{kind}-*"))
    found = ((int(name[1]), int(name[2]), path) for name, path in names if name)
    return sorted(found, key=lambda file: (file[0], -file[1]))


class Chapters:
    def __init__(self, directory: Path, until: int) -> None:
        """Takes as few as it needs to reach that frame."""
        self._directory, self.outlines = directory, list[Outline]()
        self._plans_in = lru_cache(2)(self._read_plans)
        for start, _, path in spanned(directory, CHECKED):
            if (
                start == self.end < until
                and (head := read(path, Chapter))
                and self._path(head.outline) == path
            ):
                self.outlines.append(head.outline)

    @property
    def end(self) -> int:
        return self.outlines[-1].end if self.outlines else 0

    @property
    def spans(self) -> list[Span]:
        return union(span for outline in self.outlines for span in outline.spans)

    @property
    def first_frames(self) -> dict[int, int]:
        return {epoch: frame for outline in self.outlines for epoch, frame in outline.first_frames.items()}

    def __iter__(self) -> Iterator[Chapter]:
        return map(self._read, self.outlines)

    def plan(self, epoch: int) -> Plan | None:
        holders = (at for at, each in enumerate(self.outlines) if each.epochs[0] <= epoch < each.epochs[1])
        with suppress(DecodeError):
            for plans in (self._plans_in(self.outlines[at].start) for at in holders):
                if epoch in plans:
                    return msgpack.decode(plans[epoch], type=Plan)
        return None

    def add(self, chapter: Chapter) -> None:
        write(self._path(chapter.outline), chapter)
        self.outlines.append(chapter.outline)

    def drop_the_rest(self) -> None:
        """Deletes the files that it has not taken."""
        own = set(map(self._path, self.outlines))
        for _, _, path in spanned(self._directory, CHECKED):
            if path not in own:
                path.unlink(missing_ok=True)

    def fold(self, frame: int) -> None:
        """Of those that end by this frame, it keeps only what bears on a verdict."""
        count = bisect_right(self.outlines, frame, key=lambda outline: outline.end)
        if count < 2:
            return
        old, folded = self.outlines[:count], Chapter(Outline(0, self.outlines[count - 1].end), Found())
        for chapter in map(self._read, old):
            folded.outline.spans = union([*folded.outline.spans, *chapter.outline.spans])
            folded.outline.first_frames |= chapter.outline.first_frames
            folded.found, folded.transmissions = (
                folded.found.then(chapter.found),
                folded.transmissions + chapter.transmissions,
            )
        write(self._path(folded.outline), folded)
        self.outlines[:count] = [folded.outline]
        self._plans_in.cache_clear()
        self.drop_the_rest()

    def _path(self, outline: Outline) -> Path:
        return self._directory / f"{CHECKED}-{outline.start}-{outline.end}"

    def _read(self, outline: Outline) -> Chapter:
        if (chapter := read(path := self._path(outline), Chapter)) is None:
            raise UserError(f"{path} is damaged")
        return chapter

    def _read_plans(self, start: int) -> dict[int, bytes]:
        return self._read(next(outline for outline in self.outlines if outline.start == start)).plans
