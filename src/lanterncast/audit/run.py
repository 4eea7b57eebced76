"""One pass over a record: every check, then every figure."""

from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np

from lanterncast.audit import quality, timing
from lanterncast.audit.claims import Claims
from lanterncast.audit.collisions import CollisionCheck
from lanterncast.audit.commits import Commits
from lanterncast.audit.decoding import Decoding
from lanterncast.audit.hearing import Hearing
from lanterncast.audit.history import History
from lanterncast.audit.ladders import worth_over_time
from lanterncast.audit.outages import check_outages, find_outages
from lanterncast.audit.pictures import Pictures
from lanterncast.audit.repairs import Repairs
from lanterncast.audit.report import Clause, Findings, Report
from lanterncast.audit.schedule import ScheduleCheck
from lanterncast.audit.service import Leeway, verified_service
from lanterncast.audit.spans import FOREVER, Span, Steps, intersect, subtract, union
from lanterncast.audit.tables import TableReader
from lanterncast.audit.window import Sent
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import load_mesh
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.model.tables import trimmed_before

SETTLE_S = 5.0
"""How long after the last fault or loss a run counts as one in which nothing fails."""

Progress = Callable[[float], None]
"""Told the share of the air's record that has been checked."""


def run_audit(directory: Path | str, progress: Progress | None = None) -> Report:
    """Examines a record, and leaves the result in it as report.json."""
    report = examine(directory, progress).report
    save_report(Path(directory), report)
    return report


def examine(directory: Path | str, progress: Progress | None = None) -> "Audit":
    """Changes nothing on disk. A record too damaged to judge is a `UserError`."""
    if not (Path(directory) / "mesh.json").is_file():
        raise UserError(f"{directory} is not a record: it has no mesh.json")
    return Audit(Path(directory), progress or (lambda _: None))


def save_report(directory: Path, report: Report) -> None:
    unfinished = directory / ".report.json"
    unfinished.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    unfinished.replace(directory / "report.json")


class Audit:
    """The report, and the timelines from which it was worked out."""

    def __init__(self, directory: Path, progress: Progress) -> None:
        self._directory = directory
        self.mesh = mesh = load_mesh(directory / "mesh.json")
        self._findings = findings = Findings(mesh)
        self._pictures = Pictures(TableReader(directory, "pictures").read(), mesh, findings)
        self._info = info = timing.read_run_info(directory, self._pictures)
        self._from_frame = trimmed_before(directory)
        self.history = History(directory, mesh, info)
        self.commits = Commits(directory, mesh, findings)
        self._sent, self._lost = TableReader(directory, "sent"), TableReader(directory, "lost")
        self._claims = Claims(TableReader(directory, "served").read(), self.history, findings)

        last_sent = int(self._sent.frames.max(initial=0))
        end = 1 + (last_sent if info.last_frame is None else info.last_frame)
        self._first_frame = info.first_frame
        if self._first_frame is None:
            self._first_frame = timing.infer_first_frame(self.history, self._claims, end)
        self.counted: Span = (end if self._first_frame is None else min(self._first_frame, end), end)
        calm = self._calm()

        self.running, decoding = self._replay_air(calm, progress)
        """The newest epoch on the air, from each frame on."""
        self.service = self._verify_service(decoding, max(last_sent, end - 1))
        """For each relay, the layers that it served from each frame on."""
        self._outages = find_outages(self.history, self.service, end)
        check_outages(self._outages, self.counted[0], self.history, self.running, self.commits.plan, findings)
        self.worth = worth_over_time(mesh, self._pictures, self.commits, self.running)
        self.stretches = [
            quality.stretches_of(point, self.history, self.service, self.worth, self.counted)
            for point in range(len(mesh.access_points))
        ]
        switches = [quality.unasked_switches(stretches) for stretches in self.stretches]
        quality.check_steadiness(mesh, switches, calm, findings)
        self.report = self._report(decoding.delay_frames, switches)

    def _calm(self) -> list[Span]:
        """When nothing fails or is lost."""
        settle = self.mesh.radio.frames(SETTLE_S)
        lead = self.mesh.radio.frames(0.5)  # a break is dated from the last good picture before a fault
        troubled = self.history.troubled() + union((frame, frame + 1) for frame in self._lost.frames.tolist())
        return subtract([(0, FOREVER)], union((start - lead, end + settle) for start, end in troubled))

    def _replay_air(self, calm: list[Span], progress: Progress) -> tuple[Steps, Decoding]:
        mesh, findings = self.mesh, self._findings
        schedule, collisions = (
            ScheduleCheck(mesh, self.commits, calm, findings),
            CollisionCheck(mesh, findings),
        )
        hearing = Hearing(mesh, self.history, self._pictures, self._from_frame, findings)
        decoding = Decoding(self._pictures, hearing, self._claims, self.counted, self._from_frame)
        for start, end in self._sent.windows(self._from_frame):
            sent = Sent.of(self._sent.read(start, end), mesh, findings)
            if len(sent.frame):
                decoding.advance(sent.frame[0])
                schedule.check(sent)
                collisions.check(sent)
                hearing.check(sent, self._lost.read(start, end))
                decoding.advance(end)
            progress(np.searchsorted(self._sent.frames, end) / len(self._sent.frames))
        decoding.finish()
        trimmed = [
            (commit.frame, commit.epoch) for commit in self.commits.log if commit.frame < self._from_frame
        ]
        return sorted(trimmed) + schedule.running, decoding

    def _verify_service(self, decoding: Decoding, last_frame: int) -> list[Steps]:
        """Claims can be checked from the first keyframe whose packets were kept, until 1 s from the end."""
        pictures, start = self._pictures, 0
        if self._from_frame:
            keyframes = pictures.frame[pictures.keyframe[:, 0] & (pictures.frame > self._from_frame)]
            start = int(keyframes.min(initial=last_frame)) + pictures.late_frames
        leeway = Leeway.of(self.mesh.radio, pictures, min(self.commits.cycle_frames, MAX_CYCLE_FRAMES))
        checkable = (start, last_frame - pictures.late_frames)
        return verified_service(self.mesh, self._claims, decoding.chains, checkable, leeway, self._findings)

    def _report(self, delay_frames: int | None, switches: list[list[int]]) -> Report:
        mesh, counts, frame_s = self.mesh, self._findings.counts, self.mesh.radio.frame_ms / 1000
        rates = [quality.mean_rate_mbps(mesh, stretches) for stretches in self.stretches]
        worst = _lowest(rates)
        total_mbps, viewer_frames = np.sum([(0, 0), *(quality.viewer_totals(s) for s in self.stretches)], 0)
        waits = [wait for stretches in self.stretches for wait in quality.raise_waits(stretches)]
        granted = [wait for wait in waits if wait is not None]
        outages = [b - a for spans in self._outages.values() for a, b in intersect(spans, [self.counted])]
        repairs = Repairs(
            self.history,
            self.commits,
            self.running,
            self.service,
            self.stretches,
            self._outages,
            self.counted,
        )
        return Report(
            ok=not counts,
            first_frame=self._first_frame,
            last_frame=self.counted[1] - 1,
            cold_start_s=None if self._first_frame is None else round(self._first_frame * frame_s, 3),
            worst_served_mbps=_rounded(worst),
            worst_served_ap=None if worst is None else mesh.access_points[rates.index(worst)].id,
            worst_5s_mbps=_rounded(_lowest(quality.worst_window_mbps(mesh, s) for s in self.stretches)),
            viewer_mean_mbps=_rounded(total_mbps / viewer_frames if viewer_frames else None),
            longest_outage_s=round(max(outages, default=0) * frame_s, 3),
            collisions=counts[Clause.COLLISION],
            epochs=len(self.commits.frames),
            delay_ms_max=None if delay_frames is None else delay_frames * mesh.radio.frame_ms,
            raises=len(waits),
            ask_to_service_p99_s=round(
                float(np.percentile(granted or 0, 99, method="inverted_cdf")) * frame_s, 3
            ),
            asks_unmet_share=round(1 - len(granted) / len(waits), 4) if waits else 0.0,
            unasked_switches_per_min_max=max(
                (quality.busiest_minute(mesh, s)[0] for s in switches), default=0
            ),
            control_share=round(self.commits.control_share, 4),
            real_time_factor=timing.real_time_factor(self._directory, mesh.radio, self.counted),
            transmissions=self._sent.row_count,
            air_checked_from_frame=self._from_frame,
            repairs=list(repairs),
            breach_counts={clause.value[1]: counts[clause] for clause in Clause if counts[clause]},
            breaches=self._findings.breaches(),
            notes=list(self._notes()),
        )

    def _notes(self) -> Iterable[str]:
        if self._from_frame:
            yield (
                f"a size cap removed transmissions before frame {self._from_frame}: until then only commits"
                " and outages were checked, and what relays served is their own account"
            )
        if self._first_frame is None:
            yield "the run never began to count: some reachable access point never had the base layer"
        if self._info.mode and self._info.last_frame is None:
            yield "the run did not end in good order, so its last rows may be missing"


def _lowest(values: Iterable[float | None]) -> float | None:
    return min((value for value in values if value is not None), default=None)


def _rounded(mbps: float | None) -> float | None:
    return None if mbps is None else round(float(mbps), 4)
