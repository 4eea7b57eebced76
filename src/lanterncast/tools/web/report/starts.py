"""The wait of a roof that `apply` has brought, until its first picture.

The audit counts that as darkness, and its last part as an outage, since promise 4 covers it. But nobody lost
a picture, so the report tells of it apart. One that broke the promise, or met a failure, is no mere start.
"""

from collections import Counter, defaultdict

from msgspec.structs import replace

from lanterncast.model.world import Why
from lanterncast.record.blame import NOBODY
from lanterncast.tools.audit import Audit, Report
from lanterncast.tools.audit.darkness import Spell
from lanterncast.tools.audit.outages import MAX_OUTAGE_S


class Starts:
    def __init__(self, audit: Audit) -> None:
        self._audit, history = audit, audit.history
        arrivals = defaultdict[int, set[int]](set)
        standing = set(range(history.growth.at_launch.relays))
        for frame, mesh in history.applied:
            before, standing = standing, set(range(len(mesh.relays))) - mesh.retired
            for relay in standing - before:
                arrivals[relay].add(frame)
        self.spells: set[Spell] = set()
        for relay, frames in arrivals.items():
            own = sorted(spell for spell in audit.darkness.spells if spell.relay == relay)
            for frame in frames:
                self.spells.update(self._wait_from(frame, own))

    def _wait_from(self, frame: int, spells: list[Spell]) -> list[Spell]:
        wait = []
        for spell in spells:
            if (
                spell.start == frame
                and spell.failure == NOBODY
                and spell.why in (Why.MAINTENANCE, Why.OUTAGE)
            ):
                wait.append(spell)
                frame = spell.end
        owed = sum(spell.end - spell.start for spell in wait if spell.why is Why.OUTAGE)
        return wait if owed <= self._audit.mesh.radio.frames(MAX_OUTAGE_S) else []

    def report(self) -> Report:
        """The audit's, where nobody *went* dark in a start."""
        audit, darkness = self._audit, self._audit.darkness
        if not self.spells:
            return audit.report
        rest = [spell for spell in darkness.spells if spell not in self.spells]
        by_reason, dark = darkness.seconds_by_reason(rest), darkness.access_points(rest)
        frames = Counter[int]()
        for spell in self.spells:
            frames[spell.relay] += spell.end - spell.start
        frame_s, sites = audit.mesh.radio.frame_ms / 1000, audit.mesh.relays
        roofs = f"roof {sites[next(iter(frames))].id}" if len(frames) == 1 else f"{len(frames):,} roofs"
        note = (
            f"{roofs} joined the mesh, and had a first picture within {max(frames.values()) * frame_s:.3g} s"
        )
        note += "; that wait is part of the dark time, though nobody lost a picture in it"
        longest = max((s.end - s.start for s in self.spells if s.why is Why.OUTAGE), default=0)
        if longest and round(longest * frame_s, 3) == audit.report.longest_outage_s:
            note += ", and the figure for the longest outage is its last part"
        return replace(
            audit.report, dark=dark, dark_ap_s_by_reason=by_reason, notes=[*audit.report.notes, note]
        )
