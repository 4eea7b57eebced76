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


class Darkness:
    def __init__(
        self, history: History, service: Service, blame: Blame, counted: Span, unserved: list[list[Span]]
    ) -> None:
        """What a viewer server costs a reachable relay is no doing of any failure in the mesh."""
        self._mesh = mesh = history.mesh
        self.spells: list[Spell] = []
        unreachable = only_changes((frame, now.why_unreachable) for frame, now in history.situations)
        for relay in (relay for relay, points in enumerate(mesh.access_points_at) if points):
            dark = subtract([counted], at_least(service[relay], 1))
            whys = [(f, s.get(relay, Why.OUTAGE)) for f, s in unreachable if dark]
            reasons = list(lasting(only_changes(whys)))
            own = intersect(dark, subtract(unserved[relay], history.unreachable[relay]))
            self.spells += [Spell(relay, start, end, Why.OUTAGE, NOBODY) for start, end in own]
            self.spells += [
                Spell(relay, max(start, since), min(end, until), why, failure)
                for span in subtract(dark, own)
                for start, end, failure in blame.for_darkness(relay, *span)
                for since, until, why in reasons
                if since < end and start < until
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
