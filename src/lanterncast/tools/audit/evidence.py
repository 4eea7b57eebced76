"""All that a record says apart from the air's tables, which are then checked against it."""

from pathlib import Path

from lanterncast.model.mesh_file import load_mesh
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.events import Events
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.audit.playout import Playout
from lanterncast.tools.audit.report import PROMISES_PROPER, Findings
from lanterncast.tools.audit.spans import Span
from lanterncast.tools.audit.timing import infer_first_frame
from lanterncast.tools.audit.unrecorded import Unrecorded


class Evidence:
    def __init__(self, directory: Path) -> None:
        self.mesh = mesh = load_mesh(directory / "mesh.json", recorded=True)
        self.findings = findings = Findings(mesh)
        """What is wrong with it by itself."""
        self.extent = extent = Extent(directory, mesh.radio)
        for why in extent.doubts:
            findings.doubt(PROMISES_PROPER, why)
        if extent.cut_at.keys() - {"commits.jsonl"} or "events.jsonl" in extent.lost_ends:
            findings.doubt([0, *[-1] * ("events.jsonl" in extent.lost_ends)], extent.doubts[0])
        self.events = events = Events(extent, mesh, findings)
        self.commits = Commits(extent, mesh, findings, events.growth)
        for epoch in (epoch for epoch in events.growth.lacking if epoch in self.commits):
            findings.doubt((*PROMISES_PROPER, 0), f"the record lacks meshes/{epoch}.json")
        self.footage = Footage(extent.tables["pictures"], mesh, findings, extent.delay_frames)
        self.unrecorded = Unrecorded(extent, events, self.footage, findings)
        served = extent.tables["served"]
        self.claims = Claims(served, extent.lacking("served"), events, findings)
        self.playout = Playout(served, self.footage, self.claims, mesh) if extent.delay_frames else None

    def first_frame(self, history: History | None = None) -> int | None:
        """Returns when the count began. If that must be inferred, a `history` adds what bursts blocked."""
        if self.extent.info.first_frame is not None:
            return self.extent.info.first_frame
        return infer_first_frame(history or History(self.events, {}), self.claims, self.extent.end)

    def counted(self, first_frame: int | None) -> Span:
        end = self.extent.end
        return (end if first_frame is None else min(max(first_frame, self.extent.start), end)), end
