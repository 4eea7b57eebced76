"""One pass over a record: every check, then every figure."""

import weakref
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np

from lanterncast.model.errors import UNJUDGEABLE, UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import MAX_CYCLE_FRAMES
from lanterncast.record.breach_mark import breach_seen_in
from lanterncast.record.shows import Shows
from lanterncast.record.tables import trimmed_before
from lanterncast.system.durable import write_durably
from lanterncast.tools.audit import quality, timing
from lanterncast.tools.audit.aired import Aired
from lanterncast.tools.audit.audience import Crowd
from lanterncast.tools.audit.beyond_the_air import Lines, Servers, takeovers
from lanterncast.tools.audit.bursts import that_matter
from lanterncast.tools.audit.chapters import Chapter, Chapters
from lanterncast.tools.audit.darkness import Darkness
from lanterncast.tools.audit.decoding import Chains
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import PROMISES_PROPER, Clause
from lanterncast.tools.audit.guarantees import Guarantees
from lanterncast.tools.audit.head_end_waits import HeadEndWaits
from lanterncast.tools.audit.history import SETTLE_S, History, clear_of
from lanterncast.tools.audit.kept_report import keep_report, kept_report
from lanterncast.tools.audit.ladders import worth_over_time
from lanterncast.tools.audit.lags import check_lags
from lanterncast.tools.audit.maintenance import Maintenance
from lanterncast.tools.audit.outages import MAX_OUTAGE_S, check_outages, find_outages
from lanterncast.tools.audit.paths import Paths
from lanterncast.tools.audit.pictures import LATE_S
from lanterncast.tools.audit.repairs import Repairs, blame_of, near_failures
from lanterncast.tools.audit.replay import WARM_UP_S, Progress, Replay
from lanterncast.tools.audit.report import Excuse, Repair, Report
from lanterncast.tools.audit.schedule import rows_of
from lanterncast.tools.audit.service import Leeway, verified_service
from lanterncast.tools.audit.shortfalls import Shortfalls
from lanterncast.tools.audit.snapshot import may_be_growing, snapshot
from lanterncast.tools.audit.spans import FOREVER, Span, covers, intersect, subtract, touches, union, value_at
from lanterncast.tools.audit.spool import Service
from lanterncast.tools.audit.starvation import find_starvations, pictures_aired
from lanterncast.tools.audit.steadiness import Steadiness
from lanterncast.tools.audit.stretches import Stretch, Stretches
from lanterncast.tools.audit.video import Video
from lanterncast.tools.audit.viewing import Viewed
from lanterncast.tools.audit.weak_links import check_weak_links

WORTH_KEEPING = 1_000_000
"""Transmissions. Fewer are checked again in about a second."""

_SEEN = {
    "collision": Clause.COLLISION,
    "crash": Clause.CRASH,
    "stall": Clause.HANG,
    "standstill": Clause.STALL,
}
"""By a word in the mark that a real run leaves."""


def run_audit(directory: Path | str, progress: Progress | None = None) -> Report:
    """Examines a record, and leaves the result in it as report.json."""
    report = examine(directory, progress).report
    save_report(Path(directory), report)
    return report


def examine(directory: Path | str, progress: Progress | None = None) -> "Audit":
    """Changes nothing on disk. A record too damaged or too empty to judge is a `UserError`.

    It checks all the air that is on record. For what a size cap has removed, it takes the record's chapters.
    """
    if not ((directory := Path(directory)) / "mesh.json").is_file():
        raise UserError(f"{directory} is not a record: it has no mesh.json")
    with ExitStack() as kept:
        still = kept.enter_context(snapshot(directory)) if may_be_growing(directory) else directory
        evidence = Evidence(still, chapters_needed(still))
        audit = finish(evidence, Replay(evidence), progress, directory)
        weakref.finalize(audit, kept.pop_all().close)  # It reads plans as they are asked for.
        return audit


def recall(directory: Path) -> "Audit | None":
    """Returns the last audit of a record that has not changed since, if that was kept. Nothing is checked."""
    if report := kept_report(directory):
        evidence = Evidence(directory, Chapters(directory, FOREVER), checks_plans=False)
        if evidence.chapters.end >= evidence.extent.sent_end:
            return Audit(evidence, Aired(evidence, evidence.chapters), report)
    return None


def chapters_needed(directory: Path, *, spare: bool = False) -> Chapters:
    """Returns those that the air's tables can no longer stand for. `spare` allows for a cap that moves on."""
    if not (trimmed := trimmed_before(directory)):
        return Chapters(directory, 0)
    until = trimmed + load_mesh(directory / "mesh.json", recorded=True).radio.frames(WARM_UP_S)
    chapters = Chapters(directory, until)
    if not touches(chapters.spans, (0, trimmed)):
        return Chapters(directory, 0)
    return Chapters(directory, chapters.end + 1) if spare else chapters


def finish(
    evidence: Evidence, replay: Replay, progress: Progress | None = None, name: Path | None = None
) -> "Audit":
    """Plays the rest of the air, and judges the whole."""
    replay.play(progress or (lambda _: None))
    last = replay.chapter(with_plans=bool(evidence.chapters.outlines))
    audit = Audit(evidence, Aired(evidence, chain(evidence.chapters, [last]), replay.decoded))
    audit.last_chapter, report = last, audit.report
    if report.ok and not (
        (report.transmissions or report.air_checked_from_frame) and audit.counted[0] < audit.counted[1]
    ):
        raise UserError(
            f"{name or evidence.extent.directory} {UNJUDGEABLE}: it holds no transmissions from a counted run"
        )
    return audit


def save_report(directory: Path, report: Report) -> None:
    write_durably(directory / "report.json", msgspec.json.format(msgspec.json.encode(report)) + b"\n")


class Audit:
    """The report, and the timelines from which it was worked out."""

    def __init__(self, evidence: Evidence, aired: Aired, report: Report | None = None) -> None:
        """Given its `report`, it only works the timelines out again."""
        self._evidence, self._spans = evidence, aired.spans
        self.last_chapter: Chapter | None = None
        self.mesh = mesh = evidence.mesh
        self.commits, self.playout = evidence.commits, evidence.playout
        self._extent, self._findings = extent, findings = evidence.extent, evidence.findings
        self._footage, self._unrecorded, self._claims = evidence.footage, evidence.unrecorded, evidence.claims
        findings.take(aired.found)
        self._transmissions, self._delay_frames, chains = (
            aired.transmissions,
            aired.delay_frames,
            aired.chains,
        )
        self.running = aired.running
        """The newest epoch on the air, from each frame on."""

        self.history = history = History(evidence.events, that_matter(aired.blocks, evidence.events.weather))
        self._first_frame = evidence.first_frame(history)
        self.counted = evidence.counted(self._first_frame)
        self._lines = Lines(extent, history)
        troubled = history.unsettled(by_weather=False) + extent.lacking("events.jsonl", "lost")
        check_lags(aired.suspects, history, self._claims, self._clear_of(troubled), findings)
        self._maintenance = Maintenance(extent, history, self.commits, findings)
        self._maintenance.check_silence(rows_of(aired.suspects.drained, 3), extent.lacking("events.jsonl"))
        self._received, servers = self._verify_service(chains), Servers(extent, mesh)
        self.service = servers.pass_on(self._received)
        """For each relay, the layers that its viewers could have from each frame on."""
        self._unserved_ap_s = servers.cost_ap_s(self._received, self.counted, self.history.housing)
        outages = find_outages(self.history, self.service, extent.seen_until)
        self._outages = self._judged_from(
            extent.info.joined_at if extent.info.keeps_outages else extent.start, outages
        )
        self._excused: list[Excuse] = []
        viewed = [each for each in chains if isinstance(each, Viewed)]
        self._aired = pictures_aired(mesh, viewed)
        self._check_outages(Clause.OUTAGE, self._outages)
        self._doubt_the_edges()
        self._starved_frames = self._check_starvation(viewed)
        self._check_maintenance(servers)
        self.active = takeovers(extent)
        """The head-end that fed the gateways from each frame on."""
        self._blame = blame_of(history, self.commits, self.running, self.service, self.playout, self.active)
        self.darkness = Darkness(self.history, self.service, self._blame, self.counted, servers.down)
        self.worth = worth_over_time(mesh, self._footage, self.commits, self.running)
        unsettled = self.history.unsettled() + extent.lacking("events.jsonl")  # More is maintenance now.
        steady = self._clear_of(unsettled, extent.delay_frames)
        self._failing = subtract([self.counted], steady)
        if not extent.steady_under_loss:
            steady = self._clear_of(unsettled + self._lossy() + extent.lacking("lost"))
        steady = subtract(steady, extent.lacking("served"))
        self.tallies: list[quality.Tally] = []
        self._waits: Counter[int] = Counter()
        """How many raises waited for each number of frames, or for ever."""
        self.stretches = Stretches(history, self.service, self.worth, self.playout, self.counted)
        near, self.crowd = np.array(near_failures(history), np.int64).reshape(-1, 2), Crowd(self.counted)
        steadiness = Steadiness(self.history, self.commits, self.running, steady, self.counted)
        for point, table in enumerate(map(self.stretches.table_of, range(len(mesh.access_points)))):
            steadiness.check(point, switches := quality.unasked_switches(table).tolist(), findings)
            self.tallies.append(quality.Tally.of(mesh, self.stretches, table, switches, near))
            self.crowd.add(table)
            self._waits.update(quality.raise_waits(table).tolist())
        guarantees = Guarantees(self.history, self.stretches_of, orders_last=extent.info.version >= 4)
        quiet = subtract(self._quiet(servers), self._maintenance.no_disks)
        shortfalls = Shortfalls(self.history, self.commits, self.running, quiet, findings)
        guarantees.check(shortfalls)
        if self.playout:  # Earlier releases owed nothing there.
            check_weak_links(self.history, self._received, self.counted, shortfalls)
        self._guarantees = list(guarantees.figures())
        self._pacing = timing.Pacing(extent, mesh.radio, self.counted, findings)
        self.clock = self._pacing.clock
        seen = breach_seen_in(extent.directory) or ""
        if evidence.findings.frames == evidence.seals.unsealed:
            findings.take(evidence.seals.found)
        for word, clause in _SEEN.items():
            if word in seen.split() and not findings.counts[clause]:
                findings.add(clause, None, None, f"the run saw {seen}, which the rest of its record lacks")
        if extent.unchecked_before > extent.info.joined_at:
            why = f"a size cap removed transmissions before frame {extent.unchecked_before} unchecked"
            findings.doubt([*PROMISES_PROPER, 0], why)
        elif extent.unchecked_before and not self._transmissions:
            findings.doubt([1, 2, 3], "no transmission lies in the frames that are judged")
        self.report = report or self._report()

    def keep(self) -> None:
        """Leaves enough in a large or capped record to `recall` this audit."""
        chapters, last, directory = self._evidence.chapters, self.last_chapter, self._extent.directory
        is_worth_it = (
            kept_report(directory) != self.report
            if chapters.outlines
            else self._transmissions >= WORTH_KEEPING
        )
        if last and is_worth_it and self._extent.finished and self.playout:
            chapters.drop_the_rest()
            if last.outline.start < last.outline.end:
                chapters.add(last)
            keep_report(directory, self.report)

    def stretches_of(self, point: int) -> list[Stretch]:
        return self.stretches.of(point)

    def _check_outages(self, clause: Clause, spans: dict[int, list[Span]]) -> int:
        extent, history, running, commits = self._extent, self.history, self.running, self.commits
        first = extent.end if self._first_frame is None else min(self._first_frame, extent.end)
        waits = HeadEndWaits(extent, history, self._received, self._aired)
        excused, longest = check_outages(
            clause, spans, waits, self._received, first, extent, history, running, commits, self._findings
        )
        self._excused += excused
        return longest

    def _doubt_the_edges(self) -> None:
        """An outage may run on into the part of the show that a deputy carried, which no record has."""
        info = self._extent.info
        if info.left_at < FOREVER:
            self._findings.doubt([4], "no record says how long the air stood still until a deputy went on")
        if info.joined_at and any(covers(spans, info.joined_at) for spans in self._outages.values()):
            self._findings.doubt([4], "no record says when the outage began with which this one opens")

    def _check_maintenance(self, servers: Servers) -> None:
        history, extent, maintenance = self.history, self._extent, self._maintenance
        history.note_idle(lambda frame: self.commits.drained(value_at(self.running, frame)))
        if history.maintenance:
            paths = Paths(history, self.commits, self.running)
            maintenance.check_harm(self._outages, paths, self._aired, self._quiet(servers), self.counted)
            judged = max(extent.start, extent.unchecked_before), extent.end
            maintenance.check_applied(extent.info.access_points, self.running, judged)
            maintenance.check_taken_back(self._quiet(servers))
            maintenance.check_switched_off()

    def _quiet(self, servers: Servers) -> list[Span]:
        """When nothing has lately failed. Links may lose packets, and change their loss."""
        troubled = self.history.unsettled(by_weather=False)
        troubled += chain(*servers.down, *map(self._extent.lacking, ("events.jsonl", "served")))
        return intersect(self._clear_of(troubled, self._extent.delay_frames), [self.counted])

    def _check_starvation(self, viewed: list[Viewed]) -> int | None:
        if not self.playout:
            return None
        checkable = union(part for span in self._spans for part in self._checkable(span, 0))
        found = find_starvations(self.history, self._footage, self._unrecorded, viewed, checkable)
        return self._check_outages(Clause.STARVATION, self._judged_from(0, found))

    def _judged_from(self, start: int, breaks: dict[int, list[Span]]) -> dict[int, list[Span]]:
        """One that the count's end cuts short is followed beyond it, if it then proves too long."""
        end, limit = self._extent.end, self.mesh.radio.frames(MAX_OUTAGE_S)
        seen = [(start, self._extent.seen_until)]
        return {
            relay: [
                (a, b if b - a > limit >= end - a else min(b, end))
                for a, b in intersect(own, seen)
                if a < end
            ]
            for relay, own in breaks.items()
        }

    def _lossy(self) -> list[Span]:
        """From one loss to the last that follows with no time to settle in between."""
        settle, spans = self.mesh.radio.frames(SETTLE_S), []
        for frames, _ in self._extent.tables["lost"].frames():
            runs = np.split(frames, np.flatnonzero(np.diff(frames) > settle) + 1)
            spans += [(int(run[0]), int(run[-1]) + 1) for run in runs]
        return spans

    def _clear_of(self, troubled: list[Span], delay_frames: int = 0) -> list[Span]:
        return clear_of(self.mesh.radio, troubled, delay_frames)

    def _checkable(self, span: Span, short_s: float = LATE_S) -> list[Span]:
        """Claims can be checked from the first keyframe whose packets were followed, until near the end."""
        (start, end), footage = span, self._footage
        first = footage.first_keyframe(start + 1, end) + footage.late_frames if start else 0
        return subtract(
            union([(first, end - 1 - self.mesh.radio.frames(short_s))]), self._extent.lacking("pictures")
        )

    def _verify_service(self, chains: list[Chains | Viewed]) -> Service:
        extent, footage, each = self._extent, self._footage, list(map(self._checkable, self._spans))
        checkable = union(chain(*each))
        leeway = Leeway.of(self.mesh.radio, footage, min(self.commits.cycle_frames, MAX_CYCLE_FRAMES))
        false_rows = list(self.playout.false_rows) if self.playout else []
        if self.playout and not self._extent.lacking("events.jsonl"):
            why = "picture {}, sooner than due with no break".format
            false_rows += [(frame, relay, why(picture)) for frame, relay, picture in self.playout.skips]
        for frame, relay, why_false in false_rows:
            if covers(checkable, frame) and not self._unrecorded.may_support(
                relay, [(frame, frame + 1)], 2, leeway.lasting_frames
            ):
                self._findings.add(Clause.OVERCLAIM, frame, relay, f"says that it served {why_false}")
        skipped = (
            self.playout.skipped(self.history) if self.playout and not extent.lacking("events.jsonl") else {}
        )
        return verified_service(
            self.mesh,
            extent,
            self._claims,
            list(zip(chains, each, strict=True)),
            self._unrecorded,
            leeway,
            skipped,
            self._findings,
        )

    def _report(self) -> Report:
        mesh, counts, frame_s = self.mesh, self._findings.counts, self.mesh.radio.frame_ms / 1000
        extent, darkness, tallies = self._extent, self.darkness, self.tallies
        rates = [tally.mean_mbps for tally in tallies]
        worst = _lowest(rates)
        total_mbps, viewer_frames = np.sum([(0, 0), *(tally.viewer_totals for tally in tallies)], 0)
        raises = self._waits.total()
        granted = {wait: count for wait, count in self._waits.items() if wait != quality.NEVER} or {0: 1}
        p99_frames = np.percentile(list(granted), 99, weights=list(granted.values()), method="inverted_cdf")
        outages = [
            b - a
            for spans in self._outages.values()
            for a, b in intersect(spans, [(self.counted[0], FOREVER)])
        ]
        repairs = Repairs(
            self.history,
            self.commits,
            self.running,
            self.service,
            tallies,
            self._outages,
            darkness,
            self._blame,
            self.counted,
        )
        dark_by_reason = darkness.seconds_by_reason(darkness.spells)
        video = Video(self._footage, self.history, self.counted)
        weak = quality.base_shares_behind_weak_links(self.history, self.service, self.counted)
        never = "the run never began to count: some reachable access point never had the base layer"
        return Report(
            ok=not counts,
            verdicts=self._findings.verdicts(),
            not_shown=self._findings.not_shown,
            excused=self._excused,
            not_judged=self._findings.not_judged(),
            failing_s=round(sum(end - start for start, end in self._failing) * frame_s, 3),
            whole=extent.finished
            and not (extent.gaps or extent.unchecked_before or extent.start or extent.cut_at),
            first_frame=None if self._first_frame is None else max(self._first_frame, extent.start),
            last_frame=self.counted[1] - 1,
            cold_start_s=None
            if self._first_frame is None or extent.info.joined_at
            else round(self._first_frame * frame_s, 3),
            access_points=len(rates),
            worst_served_mbps=_rounded(worst),
            worst_served_ap=None if worst is None else mesh.access_points[rates.index(worst)].id,
            worst_served_video_mbps=None
            if worst is None
            else video.mbps_at(self.stretches_of(rates.index(worst))),
            video_mbps=video.mbps(),
            new_pictures_per_s=video.per_s(Shows.NEW),
            repeats_per_s=video.per_s(Shows.REPEAT),
            source_outages=video.source_outages(extent),
            backup_source_s=video.backup_source_s(extent),
            slow_lines=self._lines.slow(self.counted),
            unserved_ap_s=self._unserved_ap_s,
            worst_served_leaves_out=rates.count(None),
            unreachable_aps=sum(tally.ever_unreachable for tally in tallies),
            worst_5s_mbps=_rounded(_lowest(tally.worst_window_mbps for tally in tallies)),
            base_only_share=quality.base_only_share(tallies),
            frozen_share_p99=quality.frozen_share_p99(tallies),
            viewer_mean_mbps=_rounded(total_mbps / viewer_frames if viewer_frames else None),
            began_at=began.isoformat(timespec="milliseconds") if (began := self.clock.began_at) else None,
            viewers_peak=self.crowd.peak()[0],
            viewer_hours=round(self.crowd.viewer_frames * frame_s / 3600, 6),
            longest_outage_s=round(max(outages, default=0) * frame_s, 3),
            delay_s=extent.info.delay_s or LATE_S,
            longest_starvation_s=None
            if self._starved_frames is None
            else round(self._starved_frames * frame_s, 3),
            weak_aps=len(weak),
            weak_base_share_min=_rounded(_lowest(weak)),
            dark_ap_s=round(sum(dark_by_reason.values()), 3),
            dark_aps_max=darkness.most_at_once(),
            dark_ap_s_by_reason=dark_by_reason,
            collisions=counts[Clause.COLLISION],
            epochs=len(self.commits),
            epochs_run=len(self.running),
            delay_ms_max=None if self._delay_frames is None else self._delay_frames * mesh.radio.frame_ms,
            raises=raises,
            ask_to_service_p99_s=round(float(p99_frames) * frame_s, 3),
            asks_unmet_share=round(1 - (raises - self._waits[quality.NEVER]) / raises, 4) if raises else 0.0,
            unasked_switches_per_min_max=max((tally.most_switches for tally in tallies), default=0),
            control_share=round(self.commits.control_share, 4),
            real_time_factor=self._pacing.real_time_factor,
            longest_stall_s=self._pacing.longest_stall_s,
            transmissions=self._transmissions,
            air_checked_from_frame=extent.unchecked_before,
            air_gaps=extent.gaps,
            repairs=self._judged(repairs.of_relays_and_links),
            head_end_failures=self._judged(repairs.of_the_head_end),
            other_failures=self._judged(repairs.others),
            dark_ap_s_without_failure=repairs.dark_ap_s_without_failure,
            dark=darkness.access_points(darkness.spells),
            maintenance=self._maintenance.drains(self.running, self.counted),
            guarantees=self._guarantees,
            breach_counts={clause.value[1]: counts[clause] for clause in Clause if counts[clause]},
            breaches=self._findings.breaches(),
            notes=extent.notes + [never] * (self._first_frame is None),
        )

    def _judged(self, failures: list[Repair]) -> list[Repair]:
        """One from before a size cap's start is listed only if someone was still dark for it."""
        return [failure for failure in failures if failure.frame >= self._extent.start or failure.dark_aps]


def _lowest(values: Iterable[float | None]) -> float | None:
    return min((value for value in values if value is not None), default=None)


def _rounded(mbps: float | None) -> float | None:
    return None if mbps is None else round(float(mbps), 4)
