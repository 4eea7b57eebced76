"""An access point with `least_mbps` is served that much before any other gets more than the base layer.

Whether a guarantee can be met is as hard to decide as a plan is to find. So a shortfall is a breach only with
a witness: slots for every guarantee down the running plan's own tree, beside its base layer and its turns.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import islice

from lanterncast.audit.commits import Commits
from lanterncast.audit.history import History
from lanterncast.audit.outages import MAX_OUTAGE_S
from lanterncast.audit.quality import Stretch
from lanterncast.audit.report import Clause, Findings, Guarantee
from lanterncast.audit.shelf import Running
from lanterncast.audit.spans import Span, intersect, lasting, union, value_at
from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import Plan

PATIENCE_S = 2 * MAX_OUTAGE_S
"""For the order or the ask to reach the leader, and for its plan to start. The delay comes on top."""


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
            owed, short = (sum(b - a for a, b, _, lacks in debts if lacks >= only) for only in (False, True))
            name = self._mesh.access_points[point].id
            yield Guarantee(name, self._last_mbps[point], self._seconds(owed), self._seconds(short))

    def check(self, commits: Commits, running: Running, calm: list[Span], findings: Findings) -> None:
        """`calm` is when nothing has lately failed or been lost."""
        patience = self._mesh.radio.frames(PATIENCE_S) + self._history.delay_frames
        for point, debts in self._debts.items():
            for start, end in intersect(union((a, b) for a, b, _, lacks in debts if lacks), calm):
                looks = range(start, end, self._mesh.radio.frames(1))
                plans = ((frame, commits.plan(value_at(running, frame))) for frame in looks)
                able = (f for f, plan in plans if plan and has_room(self._mesh, plan, self._layers_at(f)))
                for since, until in union((frame, min(frame + looks.step, end)) for frame in able):
                    if until - since > patience:
                        name, lasted_s = self._mesh.access_points[point].id, self._seconds(until - since)
                        what = (
                            f"access point {name} lacked its guarantee for {lasted_s:g} s, though it fitted"
                        )
                        findings.add(Clause.UNMET, since + patience, None, what)

    def _owed(
        self, spells: list[tuple[int, int, float]], stretches: list[Stretch]
    ) -> Iterator[tuple[int, int, int, bool]]:
        """Each span in which it was reachable, the whole layers that would do, and whether it had less."""
        whole = self._mesh.rates_mbps(self._mesh.whole_ladder)
        for start, end, least in spells:
            for each in stretches:
                if each.reachable and (since := max(start, each.start)) < (until := min(end, each.end)):
                    mbps = min(least, whole[each.asks])
                    layers = next(count for count, rate in enumerate(whole) if rate >= mbps)
                    yield since, until, layers, each.worth.rates_mbps[each.gets] < mbps

    def _layers_at(self, frame: int) -> list[tuple[int, int]]:
        return [
            (at.relay, layers)
            for point, debts in self._debts.items()
            for since, until, layers, _ in debts
            for start, end, at in self._history.housing.stays[point]
            if max(since, start) <= frame < min(until, end)
        ]

    def _seconds(self, frames: int) -> float:
        return round(frames * self._mesh.radio.frame_ms / 1000, 3)


def has_room(mesh: Mesh, plan: Plan, owed: list[tuple[int, int]]) -> bool:
    """Whether first fit brings each of these relays so many whole layers, over links that lose nothing."""
    sent: dict[int, int] = defaultdict(int)
    lossy = dict(mesh.link_loss)
    for relay, layers in owed:
        for _ in plan.rows if relay < len(plan.rows) else ():  # An invalid plan may have a cycle.
            if (parent := plan.rows[relay].parent) is None:
                break
            if not plan.rows[parent].slots or link(relay, parent) in lossy:
                return False
            relay, sent[parent] = parent, max(sent[parent], layers)
        if not mesh.relays[relay].gateway:
            return False
    held: dict[int, set[int]] = defaultdict(set)
    for relay, row in enumerate(plan.rows):
        held[relay].update(*row.slots[:1], (slot for _, slot in row.turns))
    clash = mesh.interference
    for sender, layers in sent.items():
        near = clash.indices[clash.indptr[sender] : clash.indptr[sender + 1]].tolist()
        taken, count = held[sender].union(*(held[other] for other in near)), sum(mesh.whole_ladder[1:layers])
        free = list(islice((slot for slot in range(mesh.radio.slots) if slot not in taken), count))
        if len(free) < count:
            return False
        held[sender].update(free)
    return True
