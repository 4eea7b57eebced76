"""An access point with `least_mbps` is served that much before any other gets more than the base layer.

A shortfall is a breach only with a witness (`room`), in which every other guarantee gets as much as it has.
Behind a lossy link, bad luck can cost a layer under any plan, so there it counts only while the plan itself
gives too little.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from lanterncast.model.plan import ladder_of
from lanterncast.model.score import received_layers
from lanterncast.tools.audit.commits import path_up
from lanterncast.tools.audit.findings import Clause
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.housing import Stay
from lanterncast.tools.audit.outages import MAX_OUTAGE_S
from lanterncast.tools.audit.report import Guarantee, GuaranteeSpell
from lanterncast.tools.audit.room import Room
from lanterncast.tools.audit.shortfalls import NO_ROOM, Shortfalls
from lanterncast.tools.audit.spans import lasting, union
from lanterncast.tools.audit.stretches import Stretch

PATIENCE_S = 2 * MAX_OUTAGE_S
"""For the order or the ask to reach the leader, and for its plan to start. The delay comes on top."""
BAD_LUCK = "its plan gave it enough, and its path was lossy"


class _Debt(NamedTuple):
    """A span in which an access point was reachable and had a guarantee."""

    start: int
    end: int
    mbps: float
    layers: int
    """The whole ones that would do."""
    unpaid: bool
    gets: int


class _Change(NamedTuple):
    frame: int
    side: int
    """0 for a file's. An order's is -1 if an `apply` follows it in the same frame, and otherwise 1."""
    mbps: float


class Guarantees:
    def __init__(
        self, history: History, stretches_of: Callable[[int], list[Stretch]], orders_last: bool
    ) -> None:
        """Unless `orders_last`, a file that changes to a lower rate replaces an order too."""
        self._history, self._mesh = history, history.mesh
        ordered: dict[int, list[_Change]] = defaultdict(list)
        applies = {frame: n for n, (frame, action) in history.besides_loss.items() if action.do == "apply"}
        for number, (frame, action) in history.besides_loss.items():
            if action.do == "guarantee":
                side = -1 if number < applies.get(frame, 0) else 1
                ordered[action.access_point].append(_Change(frame, side, action.least_mbps))
        spells = {
            point: [spell for spell in lasting(_least(stays, ordered[point], orders_last)) if spell[2]]
            for point, stays in enumerate(history.housing.stays)
        }
        self._spells = {point: some for point, some in spells.items() if some}
        self._debts = {p: list(self._owed(spells[p], stretches_of(p))) for p in self._spells}

    def figures(self) -> Iterator[Guarantee]:
        for point, debts in self._debts.items():
            spells = []
            for start, end, least in self._spells[point]:
                own = [debt for debt in debts if start <= debt.start < end]
                asked = max((debt.mbps for debt in own), default=0)
                spells.append(GuaranteeSpell(start, least, asked, *self._owed_and_short_s(own)))
            name = self._mesh.access_points[point].id
            yield Guarantee(name, spells[-1].least_mbps, *self._owed_and_short_s(debts), spells)

    def _owed_and_short_s(self, debts: list[_Debt]) -> tuple[float, float]:
        owed, short = (sum(d.end - d.start for d in debts if d.unpaid >= only) for only in (False, True))
        return self._seconds(owed), self._seconds(short)

    def check(self, shortfalls: Shortfalls) -> None:
        patience = self._mesh.radio.frames(PATIENCE_S) + self._history.delay_frames
        for point, debts in self._debts.items():
            name, doubt = self._mesh.access_points[point].id, partial(self._doubt, point)
            for span in union((debt.start, debt.end) for debt in debts if debt.unpaid):
                for start, end in shortfalls.unexcused_spans(Clause.UNMET, [point], span, patience, doubt):
                    lasted_s = self._seconds(end - start)
                    what = f"access point {name} lacked its guarantee for {lasted_s:g} s, though it fitted"
                    shortfalls.findings.add(Clause.UNMET, start + patience, None, what)

    def _doubt(self, point: int, room: Room, frame: int) -> str | None:
        history, mesh, plan, owed = self._history, self._mesh, room.plan, self._owed_at(frame)
        relay, debt = owed[point]
        if any(history.loss_around(sender, history.lately(frame)) for sender in path_up(plan, relay)[1:]):
            planned_mbps = mesh.rates_mbps(ladder_of(mesh, plan))[received_layers(mesh, plan)[relay]]
            if planned_mbps >= debt.mbps:
                return BAD_LUCK
        layers = {relay: debt.layers}
        for other, each in owed.values():
            if (has := min(each.layers, each.gets)) > layers.get(other, 1):
                layers[other] = has
        return None if room.fits(layers) else NO_ROOM

    def _owed(self, spells: list[tuple[int, int, float]], stretches: list[Stretch]) -> Iterator[_Debt]:
        whole = self._mesh.rates_mbps(self._mesh.whole_ladder)
        for start, end, least in spells:
            for each in stretches:
                if each.reachable and (since := max(start, each.start)) < (until := min(end, each.end)):
                    mbps = min(least, whole[each.asks])
                    layers = next(count for count, rate in enumerate(whole) if rate >= mbps)
                    yield _Debt(
                        since, until, mbps, layers, each.worth.rates_mbps[each.gets] < mbps, each.gets
                    )

    def _owed_at(self, frame: int) -> dict[int, tuple[int, _Debt]]:
        """By access point, its relay and what it is owed."""
        return {
            point: (at.relay, debt)
            for point, debts in self._debts.items()
            for debt in debts
            for start, end, at in self._history.housing.stays[point]
            if max(debt.start, start) <= frame < min(debt.end, end)
        }

    def _seconds(self, frames: int) -> float:
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


def _least(stays: list[Stay], ordered: list[_Change], orders_last: bool) -> Iterator[tuple[int, float]]:
    """An ordered rate stands until the access point goes, or a file changes to a higher one."""
    before = {end: at.least_mbps for _, end, at in stays}
    filed = [_Change(start, 0, at.least_mbps) for start, _, at in stays if before.get(start) != at.least_mbps]
    standing = 0.0
    for frame, side, mbps in sorted(filed + ordered, key=lambda change: change[:2]):
        if side or frame not in before or mbps > standing or not (standing and orders_last):
            standing = mbps if side else 0
            yield frame, mbps
