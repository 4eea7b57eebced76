"""All that a record says apart from the air's tables, which are then checked against it."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from lanterncast.model.files import read_text
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.tools.audit.chapters import Chapters
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.events import Events
from lanterncast.tools.audit.extent import Extent, Outdated
from lanterncast.tools.audit.findings import PROMISES_PROPER, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.audit.playout import Playout
from lanterncast.tools.audit.seals import Seals
from lanterncast.tools.audit.spans import Span, union
from lanterncast.tools.audit.timing import infer_first_frame
from lanterncast.tools.audit.unrecorded import Unrecorded


class Evidence:
    def __init__(
        self,
        directory: Path,
        chapters: Chapters,
        earlier: "Evidence | None" = None,
        played: Sequence[Span] = (),
        *,
        sealing: Span | None = None,
        checks_plans: bool = True,
    ) -> None:
        """It uses up what is `earlier`, from when the record was shorter, and reads only what is new.

        The air has been checked in the `chapters` and in the spans that are `played`. With `sealing`, only
        breaches in those frames count.
        """
        self.mesh: Mesh
        self.extent: Extent
        self.footage: Footage
        self.mesh_text = read_text(directory / "mesh.json")
        earlier = earlier if earlier and earlier.mesh_text == self.mesh_text else None
        self.mesh = mesh = earlier.mesh if earlier else load_mesh(directory / "mesh.json", recorded=True)
        self.chapters, checked = chapters, union([*chapters.spans, *played])
        self.extent = extent = Extent(directory, mesh.radio, checked, earlier.extent if earlier else None)
        if earlier and (earlier.extent.start, earlier.extent.settings) != (extent.start, extent.settings):
            earlier = None
        self.seals = Seals(directory, extent.start)
        self.findings = findings = Findings(mesh, sealing or self.seals.unsealed)
        """What is wrong with it by itself."""
        for why in extent.doubts:
            findings.doubt(PROMISES_PROPER, why)
        if extent.cut_at.keys() - {"commits.jsonl"} or "events.jsonl" in extent.lost_ends:
            findings.doubt([0, *[-1] * ("events.jsonl" in extent.lost_ends)], extent.doubts[0])
        self.events, self.commits = events, commits = self._read_logs(earlier, checks_plans)
        for clause, frame, what in events.crashes():
            findings.add(clause, frame, None, what)
        findings.take(commits.findings.found())
        if extent.plans_from and chapters.outlines and not commits.has_lost_plans:
            extent.notes.remove(extent.plans_note)
        for epoch in (epoch for epoch in events.growth.lacking if epoch in commits):
            findings.doubt((*PROMISES_PROPER, 0), f"the record lacks meshes/{epoch}.json")
        self.footage = Footage(
            extent.tables["pictures"],
            mesh,
            findings,
            extent.delay_frames,
            earlier.footage if earlier else None,
        )
        self.unrecorded = Unrecorded(extent, events, self.footage)
        served = extent.tables["served"]
        self.claims = Claims(served, extent.lacking("served"), events, findings)
        self.playout = Playout(served, self.footage, self.claims, mesh) if extent.delay_frames else None

    def _read_logs(self, earlier: "Evidence | None", checks_plans: bool) -> tuple[Events, Commits]:
        extent, frames, first_frames = self.extent, self.findings.frames, self.chapters.first_frames
        events = commits = None
        if earlier:
            first_frames |= earlier.events.growth.first_frames(earlier.extent.end)
            with suppress(Outdated):
                earlier.events.read_on(extent, first_frames)
                events = earlier.events
        events = events or Events(extent, self.mesh, first_frames)
        if earlier and earlier.findings.frames == frames:
            with suppress(Outdated):
                earlier.commits.read_on(extent, events.growth, self.chapters)
                commits = earlier.commits
        if commits is None:
            findings = Findings(self.mesh, frames)
            commits = Commits(
                extent, self.mesh, findings, events.growth, self.chapters, checks_rules=checks_plans
            )
        return events, commits

    def first_frame(self, history: History | None = None) -> int | None:
        """Returns when the count began. If that must be inferred, a `history` adds what bursts blocked."""
        if self.extent.info.first_frame is not None:
            return self.extent.info.first_frame
        return infer_first_frame(history or History(self.events, {}), self.claims, self.extent.end)

    def counted(self, first_frame: int | None) -> Span:
        end = self.extent.end
        return (end if first_frame is None else min(max(first_frame, self.extent.start), end)), end
