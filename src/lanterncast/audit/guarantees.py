"""An access point with `least_mbps` is served that much before any other gets more than the base layer.

Whether a guarantee can be met is as hard to decide as a plan is to find. So a shortfall is a breach only with
a witness: slots for every guarantee down the running plan's own tree, beside its base layer and its turns.

Loss elsewhere excuses nothing. A sender with a lossy link needs room for repairs in the witness. Behind one,
bad luck can cost a layer under any plan, so a shortfall counts only while the plan itself gives too little.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import islice, pairwise
from typing import NamedTuple

from lanterncast.audit.commits import Commits, path_up
from lanterncast.audit.history import SETTLE_S, History
from lanterncast.audit.outages import MAX_OUTAGE_S
from lanterncast.audit.quality import Stretch
from lanterncast.audit.report import Clause, Findings, Guarantee
from lanterncast.audit.shelf import Running
from lanterncast.audit.spans import Span, intersect, lasting, union, value_at
from lanterncast.model.mesh import link
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.model.score import heard_layers

PATIENCE_S = 2 * MAX_OUTAGE_S
"""For the order or the ask to reach the leader, and for its plan to start. The delay comes on top."""


class _Debt(NamedTuple):
    """A span in which an access point was reachable and had a guarantee."""

    start: int
    end: int
    mbps: float
    layers: int
    """The whole ones that would do."""
    unpaid: bool


class Guarantees:
    def __init__(self, history: History, stretches_of: Callable[[int], list[Stretch]]) -> None:
        self._history, self._mesh = history, history.mesh
        least: dict[int, list[tuple[int, float]]] = defaultdict(list)
        for point, stays in enumerate(history.housing.stays):
            ended = {(end, at.least_mbps) for _, end, at in stays}  # What a file leaves as it was, stands.
            least[point] = [(a, at.least_mbps) for a, _, at in stays if (a, at.least_mbps) not in ended]
        for frame, action in history.faults:
            if action.do == "guarantee":
                least[action.access_point].append((frame, action.least_mbps))
        for changes in least.values():
            changes.sort(key=lambda change: change[0])
        spells = {point: [spell for spell in lasting(least[point]) if spell[2]] for point in sorted(least)}
        self._last_mbps = {point: some[-1][2] for point, some in spells.items() if some}
        self._debts = {p: list(self._owed(spells[p], stretches_of(p))) for p in self._last_mbps}

    def figures(self) -> Iterator[Guarantee]:
        for point, debts in self._debts.items():
            owed, short = (sum(d.end - d.start for d in debts if d.unpaid >= only) for only in (False, True))
            name = self._mesh.access_points[point].id
            yield Guarantee(name, self._last_mbps[point], self._seconds(owed), self._seconds(short))

    def check(self, commits: Commits, running: Running, quiet: list[Span], findings: Findings) -> None:
        """`quiet` is when nothing has lately failed."""
        patience = self._mesh.radio.frames(PATIENCE_S) + self._history.delay_frames
        for point, debts in self._debts.items():
            short = intersect(union((debt.start, debt.end) for debt in debts if debt.unpaid), quiet)
            for start, end in (span for span in short if span[1] - span[0] > patience):
                looks = range(start, end, self._mesh.radio.frames(1))
                plans = ((frame, commits.plan(value_at(running, frame))) for frame in looks)
                able = (frame for frame, plan in plans if plan and self._is_needless(point, plan, frame))
                for since, until in union((frame, min(frame + looks.step, end)) for frame in able):
                    if until - since > patience:
                        name, lasted_s = self._mesh.access_points[point].id, self._seconds(until - since)
                        what = (
                            f"access point {name} lacked its guarantee for {lasted_s:g} s, though it fitted"
                        )
                        findings.add(Clause.UNMET, since + patience, None, what)

    def _is_needless(self, point: int, plan: Plan, frame: int) -> bool:
        """Whether its shortfall in this frame is neither for want of room nor, perhaps, bad luck."""
        history, mesh, owed = self._history, self._mesh, self._owed_at(frame)
        relay, debt = owed[point]
        lately = frame - history.delay_frames - mesh.radio.frames(SETTLE_S), frame
        if any(history.loss_around(sender, lately) for sender in path_up(plan, relay)[1:]):
            planned_mbps = mesh.rates_mbps(ladder_of(mesh, plan))[heard_layers(mesh, plan)[relay]]
            if planned_mbps >= debt.mbps:
                return False
        return has_room(history, plan, [(relay, debt.layers) for relay, debt in owed.values()], lately)

    def _owed(self, spells: list[tuple[int, int, float]], stretches: list[Stretch]) -> Iterator[_Debt]:
        whole = self._mesh.rates_mbps(self._mesh.whole_ladder)
        for start, end, least in spells:
            for each in stretches:
                if each.reachable and (since := max(start, each.start)) < (until := min(end, each.end)):
                    mbps = min(least, whole[each.asks])
                    layers = next(count for count, rate in enumerate(whole) if rate >= mbps)
                    yield _Debt(since, until, mbps, layers, each.worth.rates_mbps[each.gets] < mbps)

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


def has_room(history: History, plan: Plan, owed: list[tuple[int, int]], lately: Span) -> bool:
    """Whether first fit brings each of these relays so many whole layers, over usable links.

    A sender has slots enough if its packets, and the reports of them, are lost twice as often as of late.
    """
    mesh, sent = history.mesh, defaultdict[int, int](int)
    for relay, layers in owed:
        path = path_up(plan, relay)
        for child, parent in pairwise(path):
            is_usable = history.worst_loss(link(child, parent), lately) <= history.usable_loss
            if not (plan.rows[parent].slots and is_usable):
                return False
            sent[parent] = max(sent[parent], layers)
        if not mesh.relays[path[-1]].gateway:
            return False
    held: dict[int, set[int]] = defaultdict(set)
    for relay, row in enumerate(plan.rows):
        held[relay].update(*row.slots[:1], (slot for _, slot in row.turns))
    clash = mesh.interference
    for sender, layers in sent.items():
        near = clash.indices[clash.indptr[sender] : clash.indptr[sender + 1]].tolist()
        taken = held[sender].union(*(held[other] for other in near))
        loss = min(history.loss_around(sender, lately), history.usable_loss)
        count = math.ceil(sum(mesh.whole_ladder[:layers]) / (1 - 2 * loss) ** 2) - mesh.whole_ladder[0]
        free = list(islice((slot for slot in range(mesh.radio.slots) if slot not in taken), count))
        if len(free) < count:
            return False
        held[sender].update(free)
    return True
