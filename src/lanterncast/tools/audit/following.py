"""Auditing a record while it is written, so that the verdict comes soon after its end.

Each round reads what the logs have gained, and plays the air a little way behind them. That is a guess that
nothing will yet be said about the frames played. So each round first checks the guess, and begins anew if it
was wrong. The result is then the same as that of one audit of the finished record.

Under a size cap, what it has found goes into the record as `chapters`, ahead of the cap.
"""

import gc
import hashlib
from bisect import bisect_left
from contextlib import suppress
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.record.tables import SCHEMAS
from lanterncast.system.durable import whole_spans
from lanterncast.system.garbage import release_free_memory
from lanterncast.tools.audit.aired import Aired
from lanterncast.tools.audit.chapters import Chapters
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Found
from lanterncast.tools.audit.replay import Replay
from lanterncast.tools.audit.run import Audit, chapters_needed, finish
from lanterncast.tools.audit.spans import intersect, subtract, union
from lanterncast.tools.audit.unrecorded import NOTICE_S

AHEAD_S = 0.5
"""The check of a frame depends on the evidence for so long after it."""
CHAPTERS_A_CAP = 8
"""So many are written while the cap replaces all of the air."""
SEAL_BEHIND_S = 60
"""A breach may come to light so long after its frame."""
COLLECT_EVERY_S = 30
"""Of the show. What earlier rounds have read is held in cycles, along with their temporary files."""
_PARTS = (*SCHEMAS, "events.jsonl", "commits.jsonl")


class Following:
    def __init__(self, directory: Path, *, is_capped: bool) -> None:
        self._directory, self._is_capped = directory, is_capped
        self._evidence: Evidence | None = None
        self._replay: Replay | None = None
        self._chapters: Chapters | None = None
        self._guess: object = None
        self._marks: object = None
        self._collected_frame = 0
        self.beginnings = 0
        """How often it has had to begin."""

    @property
    def position(self) -> int:
        return self._replay.position if self._replay else 0

    def read(self) -> None:
        """Reads what the record has gained, apart from the air."""
        marks = [whole_spans(self._directory, share) for share in ("air", "main")]
        if self._evidence and marks == self._marks:
            return
        try:
            self._marks = marks
            self._collect_if_due(self._read())
        except (UserError, OSError):  # It has not begun, or a file has just been replaced or removed.
            self._evidence = None

    def play(self) -> None:
        """Checks the air as far as what has been read allows."""
        evidence = self._evidence
        if (
            not (evidence and self._chapters)
            or evidence.extent.finished
            or evidence.extent.info.first_frame is None
        ):
            return
        if not evidence.playout or (until := _safe_until(evidence)) <= self.position:
            return
        try:
            if replay := self._resume(evidence):
                self._replay = None
                replay.play(until=until)
                self._guess = _assumed(evidence, replay)
                if self._is_capped:
                    self._keep(evidence, replay)
                self._replay = replay
        except (UserError, OSError):
            self._begin_anew()

    def finish(self) -> Audit:
        """Call when the record's writers have ended."""
        while not (replay := self._resume(evidence := self._read())):
            pass
        return finish(evidence, replay)

    def _read(self) -> Evidence:
        if self._chapters is None:
            self._chapters = chapters_needed(self._directory, spare=True)
            self._chapters.drop_the_rest()
        earlier, self._evidence = self._evidence, None
        self._evidence = Evidence(
            self._directory, self._chapters, earlier, self._replay.spans if self._replay else ()
        )
        return self._evidence

    def _collect_if_due(self, evidence: Evidence) -> None:
        if (frame := evidence.extent.sent_end) >= self._collected_frame + evidence.mesh.radio.frames(
            COLLECT_EVERY_S
        ):
            self._collected_frame = frame
            gc.collect()
            release_free_memory()

    def _resume(self, evidence: Evidence) -> Replay | None:
        """Returns None if the guess was wrong, so that the record must be read again."""
        if self._replay is None:
            self.beginnings += 1
            return Replay(evidence, is_capping=not evidence.extent.finished)
        extent, played = evidence.extent, union([*evidence.chapters.spans, *self._replay.spans])
        has_skipped = extent.finished and subtract(intersect(extent.air, [(0, self.position)]), played)
        if not has_skipped and self._guess == _assumed(evidence, self._replay):
            self._replay.take(evidence)
            return self._replay
        self._begin_anew()
        return None

    def _begin_anew(self) -> None:
        self._replay = self._chapters = self._marks = None

    def _keep(self, evidence: Evidence, replay: Replay) -> None:
        extent, chapters, radio = evidence.extent, evidence.chapters, evidence.mesh.radio
        if CHAPTERS_A_CAP * (replay.position - chapters.end) < max(
            extent.sent_end - extent.trimmed_before, 1
        ):
            return
        chapters.add(replay.chapter(with_plans=True))
        sealed, until = evidence.seals.end, chapters.end - radio.frames(SEAL_BEHIND_S)
        if extent.trimmed_before and 2 * (until - sealed) > chapters.end - extent.start:
            with suppress(UserError, OSError):  # The next chapter brings another try.
                sealing = Evidence(self._directory, chapters, sealing=(sealed, until))
                aired = Aired(sealing, chapters)
                aired.found = Found()
                Audit(sealing, aired)
                evidence.seals.add(until, sealing.findings.found())
        chapters.fold(min(extent.start, evidence.seals.end))


def _safe_until(evidence: Evidence) -> int:
    """A break in the pictures may yet turn out to be the loss of a head-end."""
    extent, radio, late = evidence.extent, evidence.mesh.radio, evidence.footage.late_frames
    undecided = extent.sent_end - radio.frames(NOTICE_S)
    breaks = (
        tail.picture_frame - late for tail in evidence.unrecorded.tails if tail.picture_frame >= undecided
    )
    return min([extent.end, *breaks]) - radio.frames(AHEAD_S)


def _assumed(evidence: Evidence, replay: Replay) -> object:
    """Returns all that the air so far has been checked against. Logs and tables only grow, so counts do."""
    extent, events, commits, footage = evidence.extent, evidence.events, evidence.commits, evidence.footage
    end, claims = replay.position + evidence.mesh.radio.frames(AHEAD_S), hashlib.sha256()
    for steps in evidence.claims.steps:
        claims.update(repr(steps[: bisect_left(steps, (end,))]).encode())
    counted = evidence.counted(extent.info.first_frame)
    return (
        (evidence.mesh.fingerprint, evidence.mesh.backhaul, evidence.mesh.link_loss),
        (extent.settings, [min(frame, end) for frame in counted]),
        [intersect(spans, [(0, end)]) for spans in (extent.gaps, *map(extent.lacking, _PARTS))],
        [stage for stage in events.growth.stages if stage.frame < end],
        bisect_left(events.faults.frames, end),
        [(commits.frame(epoch), commits.plan(epoch) is None) for epoch in sorted(replay.unknown_epochs)],
        (
            extent.tables["pictures"].count(end),
            footage.interval_frames,
            evidence.findings.counts[Clause.SEQ_REPEATS],
        ),
        [
            tail
            for tail in evidence.unrecorded.tails
            if tail.picture_frame - footage.late_frames < replay.position
        ],
        evidence.playout and evidence.playout.before(end),
        claims.digest(),
    )
