"""Who was without the base layer, reachable or not: for how long, why, and after which failure."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import NamedTuple

from lanterncast.audit.history import History
from lanterncast.audit.report import DarkAccessPoint
from lanterncast.audit.spans import Span, at_least, intersect, lasting, only_changes, subtract
from lanterncast.audit.spool import Service
from lanterncast.model.world import Why
from lanterncast.record.blame import NOBODY, Blame


class Spell(NamedTuple):
    """Frames in which the access points of one relay were dark for one reason."""

    relay: int
    start: int
    end: int
    why: Why
    failure: int
    """The position in `History.faults` of the one to blame, or `NOBODY`."""
    points: tuple[int, ...] = ()


class Darkness:
    def __init__(
        self, history: History, service: Service, blame: Blame, counted: Span, unserved: list[list[Span]]
    ) -> None:
        """What a viewer server costs a reachable relay is no doing of any failure in the mesh."""
        self._mesh = history.mesh
        self.spells: list[Spell] = []
        unreachable = only_changes((frame, now.why_unreachable) for frame, now in history.situations)
        for relay in history.housing.vacant:
            dark = subtract([counted], at_least(service[relay], 1))
            whys = [(f, s.get(relay, Why.OUTAGE)) for f, s in unreachable if dark]
            reasons = list(lasting(only_changes(whys)))
            own = intersect(dark, subtract(unserved[relay], history.unreachable[relay]))
            self.spells += [Spell(relay, start, end, Why.OUTAGE, NOBODY) for start, end in own]
            self.spells += [
                Spell(
                    relay,
                    max(start, since),
                    min(end, until),
                    why,
                    NOBODY if why is Why.MAINTENANCE else failure,
                )
                for span in subtract(dark, own)
                for start, end, failure in blame.for_darkness(relay, *span)
                for since, until, why in reasons
                if since < end and start < until
            ]
        self.spells = [
            spell._replace(start=start, end=end, points=points)
            for spell in self.spells
            for start, end, points in history.housing.divide(spell.relay, (spell.start, spell.end))
        ]

    def seconds_by_reason(self, spells: Iterable[Spell]) -> dict[str, float]:
        """Access-point seconds, the most first."""
        frames: Counter[Why] = Counter()
        for spell in spells:
            frames[spell.why] += (spell.end - spell.start) * len(spell.points)
        return {why.value: self._mesh.radio.frame_ms * count / 1000 for why, count in frames.most_common()}

    def most_at_once(self) -> int:
        changes: Counter[int] = Counter()
        for spell in self.spells:
            changes[spell.start] += len(spell.points)
            changes[spell.end] -= len(spell.points)
        return max(accumulate(changes[frame] for frame in sorted(changes)), default=0)

    def access_points(self, spells: Iterable[Spell]) -> list[DarkAccessPoint]:
        """Those dark for longest first."""
        mesh, frames, found = self._mesh, defaultdict[int, Counter[Why]](Counter), []
        for spell in spells:
            for point in spell.points:
                frames[point][spell.why] += spell.end - spell.start
        for point, own in frames.items():
            why = {
                why.value: round(mesh.radio.frame_ms * count / 1000, 3) for why, count in own.most_common()
            }
            found.append(DarkAccessPoint(mesh.access_points[point].id, round(sum(why.values()), 3), why))
        return sorted(found, key=lambda point: -point.dark_s)
