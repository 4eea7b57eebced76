"""Keeping the main share of a long record within its half of the size cap.

Invariant: from the frame that the mark names, the record says all that it would have said uncut. Of what
came before, it keeps each failure, each order and the commit that obeyed it, all that it takes to judge a
long outage, and the last word on each relay, access point and choice of source. The mark is made first, so a
crash at any point leaves only more than it promises.
"""

import io
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import UNSET, DecodeError, Struct, UnsetType, json
from numpy.typing import NDArray

from lanterncast.model.world import Action, World
from lanterncast.record.meshes import mesh_files
from lanterncast.record.tables import (
    AUDITS_FILES,
    FOLDED_LOGS,
    FORGOTTEN,
    LOGS,
    SPARED,
    TRIMMED_PLANS,
    Table,
    raise_mark,
    size_of,
    trimmed_before,
    written_files,
)
from lanterncast.record.text_files import TextFiles
from lanterncast.system.durable import FOREVER, write_durably

MOST_SHARE, KEPT_SHARE = 0.5, 0.4
"""Of the cap. Past the first, it is cut back to the second."""
MAX_OUTAGE_S = 3.0
"""By promise 4. Shorter ones are forgotten."""
PLANS_OF_A_COMMIT = 2
MARGIN_FRAMES = 1000
"""Of pictures kept before the oldest transmission, whose packets may be older than it."""


class _Line(Struct):
    frame: int
    do: str | None = None
    ap: str | None = None
    epoch: int | None = None
    drained: list[int] | None = None
    chosen: int | UnsetType | None = UNSET


class HistoryCap:
    """A part for the `Saver`, after those that it cuts."""

    unsaved_rows = 0

    def __init__(self, directory: Path, texts: TextFiles, cap_bytes: int, world: World) -> None:
        self._directory, self._texts, self._cap_bytes, self._world = directory, texts, cap_bytes, world
        self._air_from = 0
        self._faults = defaultdict[int, list[int]](lambda: [0])
        """For each relay, the frames of its launch and of each event that named it."""
        self._last_epochs: deque[int] = deque(maxlen=PLANS_OF_A_COMMIT)
        self._spared: set[int] = set()
        self._to_spare = 0

    def note_event(self, frame: int, action: Action) -> None:
        """Only the plans that ran while there was no majority can tell whether that excuses an outage."""
        for relay in action.relays:
            self._faults[relay].append(frame)
        if action.controllers:
            self._world.apply(Action(action.do, controllers=action.controllers))  # It knows no added roof.
            if not self._world.has_majority():
                self._spare(self._last_epochs)
                self._to_spare = PLANS_OF_A_COMMIT  # The next commit shows that none came between.

    def note_commit(self, epoch: int) -> None:
        self._last_epochs.append(epoch)
        if self._to_spare:
            self._to_spare -= 1
            self._spare([epoch])

    def _spare(self, epochs: Iterable[int]) -> None:
        for epoch in epochs:
            self._spared.add(epoch)
            self._texts.append(f"{SPARED}{epoch}", b"")

    def save(self) -> None:
        """It looks only when the air's share has been cut, since until then the whole record fits."""
        directory = self._directory
        if (air_from := trimmed_before(directory)) == self._air_from:
            return
        tables = written_files(directory, "pictures", "served")
        others = *(directory / name for name in LOGS), *directory.glob(f"{AUDITS_FILES}*")
        size = sum(map(size_of, (*tables, *others)))
        if size > MOST_SHARE * self._cap_bytes:
            start = trimmed_before(directory, FORGOTTEN)
            end = max((name.last_frame for name in tables.values()), default=0)
            frame = end - round((end - start) * KEPT_SHARE * self._cap_bytes / size)
            if (frame := min(frame, air_from - MARGIN_FRAMES)) > start:
                self._forget_before(frame)
        self._air_from = air_from

    def drop_unsaved(self) -> None:
        pass

    def _forget_before(self, frame: int) -> None:
        directory, plans_from = self._directory, trimmed_before(self._directory, TRIMMED_PLANS)
        raise_mark(directory, FORGOTTEN, frame)
        for path in _ended_before(directory, "pictures", frame):
            path.unlink()
        limit = self._world.mesh.radio.frames(MAX_OUTAGE_S)
        _fold_served(_ended_before(directory, "served", frame), self._faults, limit)

        needed = self._spared | mesh_files(directory).keys()

        def subject(line: _Line) -> Hashable | None:
            """An old line gives way to a later one on the same subject. One without a subject stays."""
            if line.epoch is not None:  # The last few say which plan ran in that frame.
                stays = line.epoch >= plans_from or line.epoch in needed or line.drained is not None
                return None if stays else line.epoch % 4
            if line.chosen is not UNSET:
                return ("chosen",)
            return (line.ap or "") if line.do in (None, "viewers") else None

        for name in FOLDED_LOGS:
            if (directory / name).exists():
                self._texts.shorten(name, lambda lines: _folded(lines, frame, subject))


def _ended_before(directory: Path, table: Table, frame: int) -> list[Path]:
    """In the order of writing. The newest file may still grow, so it is never among them."""
    files = sorted(written_files(directory, table).items(), key=lambda file: file[1].number)
    return [path for path, name in files[:-1] if name.last_frame < frame]


def _fold_served(paths: list[Path], faults: Mapping[int, list[int]], limit_frames: int) -> None:
    """Leaves the rows that still matter, in the newest of the files."""
    if len(paths) < 2:
        return
    files = [pq.read_table(path, use_threads=False) for path in paths]
    rows, kept = pa.concat_tables(files), []
    frame, relay, layers = (rows[name].to_numpy() for name in ("frame", "relay", "layers"))
    order = np.lexsort((frame, relay))
    for own in np.split(order, np.flatnonzero(np.diff(relay[order])) + 1):
        # Until the older files have gone, a darkness that began in them must still end in the newest.
        seam = frame[own[own >= len(rows) - len(files[-1])][:1]].tolist()
        kept.append(own[_telling(frame[own], layers[own] > 0, faults[relay[own[0]]] + seam, limit_frames)])
    pq.write_table(rows.take(np.sort(np.concatenate(kept))), folded := io.BytesIO(), compression="zstd")
    write_durably(paths[-1], folded.getvalue())
    for path in paths[:-1]:
        path.unlink()


def _telling(frame: NDArray[Any], lit: NDArray[np.bool_], faults: list[int], limit: int) -> NDArray[np.bool_]:
    """Of one relay's rows in order: the last, and both ends of each darkness that was long or met a fault."""
    kept, rises = np.zeros(len(frame) + 1, np.bool_), np.append(np.flatnonzero(lit), len(frame))
    falls = np.append(0, rises[:-1] + 1)  # Where there was no darkness, this is the rise itself.
    ends = np.append(frame, FOREVER)
    telling = ends[rises] - ends[falls] > limit
    telling[np.searchsorted(ends[rises], faults)] = telling[-1] = True
    kept[rises[telling]] = kept[falls[telling]] = kept[-2] = True
    return kept[:-1]


def _folded(
    lines: Iterable[bytes], frame: int, subject: Callable[[_Line], Hashable | None]
) -> Iterator[bytes]:
    """Reads no further than the first line from `frame` on."""
    kept: dict[Hashable, bytes] = {}
    for number, text in enumerate(lines):
        try:
            line = json.decode(text, type=_Line)
        except DecodeError:  # It is still being written.
            line = _Line(frame)
        key = None if line.frame >= frame else subject(line)
        kept.pop(key, None)
        kept[(number,) if key is None else key] = text
        if line.frame >= frame:
            break
    yield from kept.values()
