"""How much of a record is whole. Nothing outside that is judged, and the report says what was left out.

A run that was cut short leaves files that end at different frames. The judged part ends before the earliest
of them, by as long as a relay may take to report a break, so that a missing row is never read as a breach.
"""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec import DecodeError, Struct, json, structs

from lanterncast.model.errors import UNJUDGEABLE, UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import USABLE_LOSS, Radio
from lanterncast.record.record import LINGER_S, RUN_MARK, VERSION, RunInfo
from lanterncast.record.tables import FORGOTTEN, SCHEMAS, TRIMMED_PLANS, Table, trimmed_before
from lanterncast.system.durable import End, unsaved_from, whole_spans
from lanterncast.tools.audit.inventory import (
    has_lost_its_times,
    is_older_than_its_end,
    missing_files,
    oldest_file,
    stated_ends,
)
from lanterncast.tools.audit.pictures import LATE_S
from lanterncast.tools.audit.spans import FOREVER, Span, intersect, subtract, union
from lanterncast.tools.audit.tables import TableReader

AIR_TABLES = ("sent", "lost", "backhaul")
OPTIONAL_LOGS = ("viewers.jsonl", "pacing.jsonl", "sources.jsonl")
TAIL_BYTES = 4096
_NEWS = ("first_frame", "last_frame", "wall_zero", "mesh_epochs", "mesh_sizes", "backhaul_sizes", "method")
_OBJECT = dict[str, Any]
SLACK_S = 2 * LATE_S
"""How far from its own frame a row can bear on a verdict, since a break is noticed late and dated back."""
ROWS_LATE_S = 0.05
"""A row that ends a break may still be on its way so long after its frame."""


class EarlierReport(Struct):
    first_frame: int | None = None
    last_frame: int | None = None
    real_time_factor: float | None = None
    longest_stall_s: float | None = None


class _Framed(Struct):
    frame: int


@dataclass
class Place:
    """In a log that grows."""

    offset: int = 0
    number: int = 1
    before: bytes = b""
    """The line that ends there."""


class Outdated(Exception):
    """The record has changed by more than growing, so what has been read of it must be read anew."""


class Extent:
    def __init__(
        self, directory: Path, radio: Radio, checked: Sequence[Span] = (), earlier: "Extent | None" = None
    ) -> None:
        """The air has been `checked` already in some spans. `earlier` is from when the record was shorter."""
        self.directory = directory
        if (runs := len(list(directory.glob(f"{RUN_MARK}*")))) > 1:
            cause = "as a copy does that is brought up to date without deleting"
            raise UserError(f"{directory} {UNJUDGEABLE}: it holds the files of {runs} runs, {cause}")
        self.notes: list[str] = []
        self.earlier = EarlierReport()
        """Stands in for run.json, if that is missing or damaged."""
        stated = self._read_info()
        self.info = stated or RunInfo(
            first_frame=self.earlier.first_frame, last_frame=self.earlier.last_frame
        )
        if not all(0 <= (frame or 0) < FOREVER for frame in (self.info.first_frame, self.info.last_frame)):
            raise UserError(f"{directory}: the counted span is not within frames 0 to {FOREVER - 1}")
        main, air = whole_spans(directory, "main"), whole_spans(directory, "air")
        self.finished = main[:1] in ([], [(0, FOREVER)]) and not (
            self.info.last_frame is None and (self.info.mode or (self.notes and not main))
        )
        self.finished &= self.info.left_at == FOREVER
        ends, known = stated_ends(directory), earlier.tables if earlier else {}
        self.tables: dict[Table, TableReader] = {
            name: TableReader(directory, name, not self.finished, known.get(name)) for name in SCHEMAS
        }
        self.packets = [self.tables["sent"], self.tables["backhaul"]]
        self.sent_end = sent_end = max(table.end for table in self.packets)
        pictures = self.tables["pictures"]
        if stated is None and any(
            (pictures.read(*w)["slots"] > 0).any() for w in pictures.windows(0, FOREVER)
        ):
            self.info.usable_loss = USABLE_LOSS
        self.steady_under_loss = (stated.version if stated else VERSION) >= 3
        """Earlier releases did not promise that."""

        self.trimmed_before = trimmed_before(directory)
        self.plans_from = trimmed_before(directory, TRIMMED_PLANS) if self.trimmed_before else 0
        """The epoch below which a size cap has removed the plans."""
        self.start = trimmed_before(directory, FORGOTTEN) if self.trimmed_before else 0
        """The first frame that is judged."""
        self._follow_the_cap()
        self._capped = self.trimmed_before, self.start
        self.trimmed_before, self.start = (max(frame, self.info.joined_at) for frame in self._capped)
        missing: dict[str, list[Span]] = {name: self._missing(name, ends) for name in SCHEMAS}
        short = dict(self._short_parts(ends))
        self.doubts = list(self._unsaved())
        """Why it cannot show that any promise was kept."""
        self.lost_ends: set[str] = set()
        """The parts of a finished record that have less than their writers had saved."""
        self.cut_at: dict[str, int] = {}
        """Where each part stops that may have been copied too early, or cut on purpose."""
        if self.finished:
            ran_s = (self.info.last_frame or 0) * radio.frame_ms / 1000
            if short and self.info.mode == "run" and has_lost_its_times(directory, ran_s):
                # Nothing tells an early copy from an edit, so it may neither blame nor clear the run.
                self.cut_at = {name: frame for name, frame in short.items() if not missing.get(name)}
                self.lost_ends = set(self.cut_at)
            else:
                early = {name for name in short if is_older_than_its_end(directory / name, directory)}
                self.lost_ends = short.keys() - early - SCHEMAS.keys()
                self.finished = not early - {name for name in SCHEMAS if missing[name]}
            self.doubts += (f"{name} has lost its end" for name in sorted(self.lost_ends))
        self.delay_frames = radio.frames(self.info.delay_s or 0)
        """0 in a record from before there was a playout delay."""
        self._slack = radio.frames(SLACK_S) + self.delay_frames
        self._lacks = {name: [(frame - 1, FOREVER)] for name, frame in self.cut_at.items()}
        if "lost" in self.cut_at:  # Unlike an event, a loss has no bearing on much later frames.
            last = max(end.frame for part, end in ends.items() if part.startswith("lost/"))
            self._lacks["lost"] = [(self.cut_at["lost"] - 1, last + 1)]
        for name in AIR_TABLES:
            self._lacks[name] = union(self._lacks.get(name, []) + missing[name])
        self._lacks["sent"] = union(self._lacks["sent"] + self._lacks["backhaul"])

        air = union(air) if air else [(0, sent_end if main else FOREVER)]
        self.whole_end = FOREVER
        """All but `sent` and `lost` is whole before this frame."""
        self.end = sent_end if self.info.last_frame is None else self.info.last_frame + 1
        """The frame after the last that is judged."""
        horizon = max(sent_end, self.end)
        if not self.finished:
            holes = (start for start, _ in missing["pictures"] + missing["served"])
            self.whole_end = min([self.info.left_at, self._common_end(main, air), *short.values(), *holes])
            horizon = max(self.whole_end - radio.frames(LATE_S), 0)
            self.end = max(horizon - radio.frames(LATE_S), 0)
            if self.info.last_frame is not None:
                self.end = min(self.end, self.info.last_frame + 1)
            self.notes.append(
                f"the run or its record was cut short, so only frames before {self.end} are judged"
            )
        is_whole = self.finished and self.info.mode == "run" and not (short or self.doubts)
        self.seen_until = (
            min(horizon, self.end + radio.frames(LINGER_S - ROWS_LATE_S)) if is_whole else self.end
        )
        """An interrupt leaves the last frames that viewers had uncounted, but they are on record."""
        air = subtract(air, self._lacks["sent"])
        self.air = intersect(air, [(self.trimmed_before, horizon)])
        """The spans in which `sent` is whole."""
        removed = subtract(intersect(air, [(self.info.joined_at, self.trimmed_before)]), checked)
        self.unchecked_before = (
            max([self.info.joined_at, *(end for _, end in removed)]) if checked else self.trimmed_before
        )
        """The end of what a size cap took before it had been checked."""
        judged = [(self.unchecked_before, self.end)]
        self._unsent = subtract(judged, air)
        self.gaps = union(self._unsent + intersect(judged, self._lacks["lost"]))
        """Where `sent` or `lost` is not whole, apart from what a size cap took."""
        self.doubts += [self._gap_words] if self.gaps else []
        self.notes += self._air_notes()

    @property
    def _gap_words(self) -> str:
        spans = ", ".join(f"{start} to {end - 1}" for start, end in self.gaps)
        return f"the record lacks the transmissions or losses of frames {spans}"

    @property
    def settings(self) -> dict[str, Any]:
        """What run.json says, less what it adds as a run goes on."""
        return {name: value for name, value in structs.asdict(self.info).items() if name not in _NEWS}

    @property
    def plans_note(self) -> str:
        were = "they were not checked, and " * bool(self.unchecked_before)
        costs = "what failures cost while they ran is less exact"
        return f"it also removed the plans before epoch {self.plans_from}: {were}{costs}"

    def lacking(self, *names: str) -> list[Span]:
        """The frames on which rows that these parts have lost could bear.

        There each check assumes the rows that would be kindest to the run, so what it finds is a breach.
        """
        return self._widened(span for name in names for span in self._lacks.get(name, ()))

    @property
    def without_losses(self) -> list[Span]:
        """Where the record cannot show that bursts had blocked a link."""
        return self._widened([(0, max(self.unchecked_before, self.start)), *self.gaps])

    def _widened(self, spans: Iterable[Span]) -> list[Span]:
        return union((max(a - self._slack, 0), min(b + self._slack, FOREVER)) for a, b in spans if a < b)

    def lines(self, name: str, place: Place | None = None) -> Iterator[tuple[str, dict[str, Any]]]:
        """The objects in a JSON Lines file, up to where it is torn if it may be.

        It begins at `place`, and moves that past each line when the next is asked for.
        """
        path, place = self.directory / name, place or Place()
        if name != "commits.jsonl" and not path.exists():
            return
        prefix = f"{path}, line "
        for line in _lines_of(path, place):
            if text := line.decode(errors="replace").removeprefix("\ufeff").strip():
                where = f"{prefix}{place.number}"
                try:
                    yield where, decode_json(text, _OBJECT, where)
                except UserError:
                    if name in OPTIONAL_LOGS:
                        self.notes.append(
                            f"{name} is damaged at line {place.number}, and was read only that far"
                        )
                    elif self.finished or (line.endswith(b"\n") and b"\0" not in line):
                        raise
                    return
            place.offset, place.before = place.offset + len(line), line
            place.number += line.endswith(b"\n")

    def _read_info(self) -> RunInfo | None:
        path = self.directory / "run.json"
        if path.exists():
            with suppress(UserError):
                return decode_json(read_text(path), RunInfo, path)
            self.notes.append("run.json is damaged, so the counted span was inferred")
        with suppress(UserError):
            self.earlier = decode_json(read_text(self.directory / "report.json"), EarlierReport, "")
        return None

    def _missing(self, name: Table, ends: dict[str, End]) -> list[Span]:
        """Only in the air's tables may a finished record have gaps, since the rest is then judged alone."""
        folder, of_the_air = self.directory / name, name in AIR_TABLES
        capped = bool(self._capped[0 if of_the_air else 1])
        spans = missing_files(folder, self.tables[name], ends, capped=capped)
        # A writer that states no ends leaves at least one file.
        owes_files = self.finished and self.info.mode and not capped and (spans or not ends)
        written = {part.partition("/")[0] for part in ends}
        if name == "backhaul" and name not in written:  # It has no files until it has rows.
            return spans
        has_begun = "commits.jsonl" in written and not written.isdisjoint(("sent", "backhaul"))
        has_no_rows = not self.finished and has_begun and name not in written
        if not (folder.is_dir() or has_no_rows) or (owes_files and not any(folder.rglob("*.parquet"))):
            raise UserError(f"{self.directory} {UNJUDGEABLE}: the files of {name}/ are missing")
        if spans and self.finished and not of_the_air:
            where = f"frames {spans[0][0]} to {spans[0][1] - 1}"
            raise UserError(f"{self.directory} {UNJUDGEABLE}: the file of {name}/ for {where} is missing")
        return spans

    def _follow_the_cap(self) -> None:
        """In a copy, the cap may have gone further than its marks say."""
        sent, across, pictures = (
            oldest_file(self.directory / name) for name in ("sent", "backhaul", "pictures")
        )
        firsts = [name.first_frame for name in (sent, across) if name and name.number]
        if self.trimmed_before:
            self.trimmed_before = max([self.trimmed_before, *firsts])
        if self.start and pictures and pictures.first_frame > self.start:
            self.start = pictures.last_frame + 1

    def _unsaved(self) -> Iterator[str]:
        frames = [unsaved_from(self.directory, share) for share in ("air", "main")]
        if failed := [frame for frame in frames if frame is not None]:
            yield f"the run could not save its record from frame {min(failed)} on"

    def _short_parts(self, ends: dict[str, End]) -> Iterator[tuple[str, int]]:
        """Each table or log that has less than its writer had saved, and where it stops."""
        for part, saved in ends.items():
            name = part.partition("/")[0]
            if name in self.tables:
                table = self.tables[name]
                newest = table.end - 1 if table.damaged_from == FOREVER else table.damaged_from - 1
            else:
                if _last_frame(self.directory / name) >= saved.frame:
                    continue
                frames = (fields.get("frame") for _, fields in self.lines(name))
                newest = max((frame for frame in frames if isinstance(frame, int)), default=-1)
            if newest < saved.frame and saved.frame >= (
                self.trimmed_before if name in AIR_TABLES else self.start
            ):
                yield name, newest + 1

    def _common_end(self, main: list[Span], air: list[Span]) -> int:
        ends = [table.damaged_from for table in self.tables.values()]
        ends.append(self.sent_end if not air or air[-1][1] == FOREVER else air[-1][1])
        if main:
            ends.append(main[0][1] if main[0][0] == 0 else 0)
        else:
            ends += [self.tables["pictures"].end, self.tables["served"].end]
        return min(ends)

    def _air_notes(self) -> Iterator[str]:
        unchecked = "only commits and outages were checked, and what relays served is their own account"
        if joined_at := self.info.joined_at:
            yield f"the show was running already, and this record has nothing before frame {joined_at}"
        if self.info.left_at < FOREVER:
            yield f"the air's machine was lost in frame {self.info.left_at}, and the show went on without it"
        if self.trimmed_before > self.unchecked_before:
            yield f"a size cap removed checked transmissions before frame {self.trimmed_before}"
        if self.unchecked_before > joined_at:
            before = f"before frame {self.unchecked_before}"
            yield f"a size cap removed transmissions {before}: until then {unchecked}"
        if self.plans_from:
            yield self.plans_note
        if self.start > joined_at:
            left = "failures" + " and long outages" * self.info.keeps_outages
            yield f"and it removed all but the {left} before frame {self.start}, so the figures begin there"
        if self.gaps:
            yield self._gap_words + f": without transmissions, {unchecked}" * bool(self._unsent)


def _last_frame(path: Path) -> int:
    """Returns that of a log's last line, or -1 if it cannot easily be had."""
    with suppress(OSError, DecodeError), path.open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - TAIL_BYTES))
        return json.decode(file.read().rstrip().rpartition(b"\n")[2], type=_Framed).frame
    return -1


def _lines_of(path: Path, place: Place) -> Iterator[bytes]:
    try:
        with path.open("rb") as file:
            file.seek(place.offset - len(place.before))
            if file.read(len(place.before)) != place.before:
                raise Outdated(f"{path} has been shortened")
            yield from file
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error
