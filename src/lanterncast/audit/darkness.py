"""Who was without the base layer, reachable or not: for how long, why, and after which failure."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

from lanterncast.audit.history import History
from lanterncast.audit.report import DarkAccessPoint
from lanterncast.audit.service import DATING_SLACK_S
from lanterncast.audit.spans import Span, Steps, at_least, intersect, lasting, subtract
from lanterncast.model.world import Why


class Spell(NamedTuple):
    """Frames in which the access points of one relay were dark for one reason."""

    relay: int
    start: int
    end: int
    why: Why
    onset: int
    """When the relay became unreachable, if that is the cause or the spell follows on; otherwise `start`."""


class Darkness:
    def __init__(self, history: History, service: list[Steps], counted: Span) -> None:
        self._mesh = mesh = history.mesh
        self.spells: list[Spell] = []
        for relay in (relay for relay, points in enumerate(mesh.access_points_at) if points):
            dark, unreachable = subtract([counted], at_least(service[relay], 1)), history.unreachable[relay]
            began = {end: start for start, end in unreachable}
            outages = subtract(dark, unreachable)
            self.spells += [Spell(relay, a, b, Why.OUTAGE, began.get(a, a)) for a, b in outages]
            for start, end, situation in lasting(history.situations) if dark and unreachable else ():
                if why := situation.why_unreachable.get(relay):
                    onset = max(since for since, _ in unreachable if since <= start)
                    self.spells += [
                        Spell(relay, a, b, why, onset) for a, b in intersect(dark, [(start, end)])
                    ]

    def seconds_by_reason(self, spells: Iterable[Spell]) -> dict[str, float]:
        """Access-point seconds, the most first."""
        frames: Counter[Why] = Counter()
        for spell in spells:
            frames[spell.why] += (spell.end - spell.start) * len(self._mesh.access_points_at[spell.relay])
        return {why.value: self._mesh.radio.frame_ms * count / 1000 for why, count in frames.most_common()}

    def most_at_once(self) -> int:
        changes: Counter[int] = Counter()
        for spell in self.spells:
            changes[spell.start] += len(self._mesh.access_points_at[spell.relay])
            changes[spell.end] -= len(self._mesh.access_points_at[spell.relay])
        return max(accumulate(changes[frame] for frame in sorted(changes)), default=0)

    def access_points(self, spells: Iterable[Spell]) -> list[DarkAccessPoint]:
        """Those dark for longest first."""
        mesh, by_relay, found = self._mesh, defaultdict(list), []
        for spell in spells:
            by_relay[spell.relay].append(spell)
        for relay, own in by_relay.items():
            points = mesh.access_points_at[relay]
            why = {reason: round(s / len(points), 3) for reason, s in self.seconds_by_reason(own).items()}
            dark_s = round(sum(why.values()), 3)
            found += [DarkAccessPoint(mesh.access_points[point].id, dark_s, why) for point in points]
        return sorted(found, key=lambda point: -point.dark_s)

    def after(self, failures: Sequence[int], window_frames: int) -> dict[int, list[Spell]]:
        """By the frame of the last failure before each spell's onset, if that was recent enough."""
        charged: dict[int, list[Spell]] = {frame: [] for frame in failures}
        for spell in self.spells:
            # A break is dated from when a picture was due, which can be just before the failure.
            is_break = spell.why is Why.OUTAGE and spell.onset == spell.start
            early = self._mesh.radio.frames(DATING_SLACK_S) if is_break else 0
            before = bisect_right(failures, spell.onset + early)
            if before and spell.onset < failures[before - 1] + window_frames:
                charged[failures[before - 1]].append(spell)
        return charged
