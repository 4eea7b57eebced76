"""Who was without the base layer, reachable or not: for how long, why, and after which failure."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import NamedTuple

from lanterncast.model.world import Why
from lanterncast.record.blame import LEAD_S, NOBODY, Blame
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.report import DarkAccessPoint
from lanterncast.tools.audit.spans import Span, at_least, intersect, lasting, subtract
from lanterncast.tools.audit.spool import Service


class Spell(NamedTuple):
    """Frames in which the access points of one relay were dark for one reason."""

    relay: int
    start: int
    end: int
    why: Why
    failure: int
    """The position in `History.faults` of the one to blame, or `NOBODY`."""
    points: tuple[int, ...] = ()
    order: int = NOBODY
    """If no failure is to blame, the position of the maintenance that is."""


class Darkness:
    def __init__(
        self, history: History, service: Service, blame: Blame, counted: Span, unserved: list[list[Span]]
    ) -> None:
        """What a viewer server costs a reachable relay is no doing of any failure in the mesh."""
        self._mesh, self._history = history.mesh, history
        self._lead = history.mesh.radio.frames(LEAD_S)
        self.spells: list[Spell] = []
        for relay in history.housing.vacant:
            dark = subtract([counted], at_least(service[relay], 1))
            reasons = list(lasting(history.reasons.get(relay, [(0, Why.OUTAGE)]))) if dark else []
            own = intersect(dark, subtract(unserved[relay], history.unreachable[relay]))
            for down in unserved[relay]:
                failure = self._server_fault(down)
                self.spells += [Spell(relay, *span, Why.OUTAGE, failure) for span in intersect(own, [down])]
            for span in subtract(dark, own):
                for start, end, failure in blame.for_darkness(relay, *span):
                    self.spells += [
                        self._less_orders(
                            Spell(relay, max(start, a), min(end, b), why, failure), span, reasons
                        )
                        for a, b, why in _during(reasons, start, end)
                    ]
        self.spells = [
            spell._replace(start=start, end=end, points=points)
            for spell in self.spells
            for start, end, points in history.housing.divide(spell.relay, (spell.start, spell.end))
        ]

    def _server_fault(self, down: Span) -> int:
        faults = self._history.faults
        numbers = faults.numbers_in(down[0] - self._lead, down[1])
        return next((n for n in numbers if self._history.is_server_fault(*faults[n])), NOBODY)

    def _less_orders(self, spell: Spell, dark: Span, reasons: list[tuple[int, int, Why]]) -> Spell:
        """Maintenance is no failure, and nor is the wait for a picture once it is over."""
        history = self._history
        if spell.failure in history.maintenance:
            return spell._replace(failure=NOBODY, order=spell.failure)
        if spell.why is not Why.MAINTENANCE and spell.failure != NOBODY:
            return spell
        lately = dark[0] - history.delay_frames - self._lead
        begun = [a for a, _, why in _during(reasons, lately, spell.end) if why is Why.MAINTENANCE]
        housed = [end for _, end in history.housing.vacant[spell.relay] if end < spell.end]
        order = history.last_order(0, max(begun + housed)) if begun else NOBODY
        return spell._replace(failure=NOBODY, order=order)

    def seconds_by_order(self) -> dict[int, float]:
        """The access-point seconds for which no failure is to blame. `NOBODY` has those of no order."""
        frames: Counter[int] = Counter()
        for spell in self.spells:
            if spell.failure == NOBODY:
                frames[spell.order] += (spell.end - spell.start) * len(spell.points)
        return {order: round(self._mesh.radio.frame_ms * count / 1000, 3) for order, count in frames.items()}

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


def _during(reasons: list[tuple[int, int, Why]], start: int, end: int) -> list[tuple[int, int, Why]]:
    first = bisect_right(reasons, start, key=lambda reason: reason[1])
    return reasons[first : bisect_left(reasons, end, key=lambda reason: reason[0])]
