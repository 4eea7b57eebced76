"""What loss and lost layers cost, short of darkness.

An access point is *owed* what it had until a fall, for as long as it asks for that and gets less. Each fall
that a plan made is charged to what the leader made that plan for, and any other to the failure that broke its
path, or to `NOBODY`. So the parts add up to the whole.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import link
from lanterncast.model.plan import ladder_of
from lanterncast.model.score import is_across
from lanterncast.record.blame import LEAD_S, NOBODY
from lanterncast.tools.audit import Audit
from lanterncast.tools.audit.ladders import Worth
from lanterncast.tools.audit.quality import rate_mbps
from lanterncast.tools.audit.repairs import blame_of
from lanterncast.tools.audit.spans import intersect, lasting, union, value_at
from lanterncast.tools.audit.stretches import Stretch
from lanterncast.tools.web.report.epochs import Epochs
from lanterncast.tools.web.report.map import tree_order
from lanterncast.tools.web.report.page import counted

MOMENTS = 100
"""At which lossy links are looked at, since each needs a plan to be read."""


@dataclass
class Lost:
    access_points: int = 0
    ap_s: float = 0
    longest_s: float = 0
    mbit: float = 0

    def in_words(self) -> str:
        who = counted(self.access_points, "access point")
        total = f"{self.mbit:,.0f}" if self.mbit >= 10 else f"{self.mbit:.2g}"
        return f"{total} Mbit: {who} lacked {self.mbit / self.ap_s:.2g} Mbps for up to {self.longest_s:g} s"


class _Fall(NamedTuple):
    layers: int
    worth: Worth
    """Both as they were before it."""
    failure: int


def lost_layers(audit: Audit) -> dict[int, Lost]:
    """By the failure's position in `History.faults`, or else `NOBODY`, `PLANNER` or `WINDFALL`."""
    frame_s, lost = audit.mesh.radio.frame_ms / 1000, defaultdict[int, Lost](Lost)
    blame = blame_of(
        audit.history,
        audit.commits,
        audit.running,
        audit.service,
        audit.playout,
        audit.active,
        [audit.counted],
    )
    lead, epochs = audit.mesh.radio.frames(LEAD_S), Epochs(audit)
    thinned_by = cache(epochs.thinned_by)
    for point in range(len(audit.mesh.access_points)):
        stretches, frames = audit.stretches_of(point), Counter[int]()

        def failure_at(at: int, point: int = point, stretches: list[Stretch] = stretches) -> int:
            before, now = stretches[at - 1], stretches[at]
            if now.gets >= min(before.gets, now.asks):
                layers = min(before.gets, now.asks)
                return thinned_by(now.start, layers, now.worth.rates_mbps[layers])
            relay = audit.history.housing.relay_of(point, now.start)
            planned = epochs.planned_away(now.start, relay, now.gets + 1) if now.gets else NOBODY
            if planned != NOBODY:
                return planned
            back = (s.start for s in stretches[at : at + lead] if s.receives > now.receives)
            return blame.for_loss(relay, now.gets + 1, now.start, next(back, now.start + lead + 1))

        for stretch, owed in _owed(stretches, failure_at):
            for failure, mbps in owed.items():
                frames[failure] += stretch.end - stretch.start
                lost[failure].mbit += mbps * (stretch.end - stretch.start) * frame_s
        for failure, count in frames.items():
            lost[failure].access_points += 1
            lost[failure].ap_s += count * frame_s
            lost[failure].longest_s = max(lost[failure].longest_s, round(count * frame_s, 3))
    return dict(lost)


def _owed(
    stretches: list[Stretch], failure_at: Callable[[int], int]
) -> Iterator[tuple[Stretch, dict[int, float]]]:
    """The Mbps that each failure keeps from an access point that has a picture."""
    falls: list[_Fall] = []
    for at, (before, now) in enumerate(pairwise(stretches), start=1):
        mbps = now.worth.rates_mbps[now.gets]
        if before.worth.rates_mbps[min(before.gets, now.asks)] > mbps:
            falls.append(_Fall(before.gets, before.worth, failure_at(at)))
        if now.asks < before.asks:
            falls = [fall._replace(layers=min(fall.layers, now.asks)) for fall in falls]
        falls = [fall for fall in falls if fall.worth.rates_mbps[fall.layers] > mbps]
        if falls and now.gets and not now.is_absent:
            owed = defaultdict[int, float](float)
            for layers, worth, failure in reversed(falls):
                if (had := worth.rates_mbps[layers]) > mbps:
                    owed[failure], mbps = owed[failure] + had - mbps, had
            yield now, owed


class LossyLink(NamedTuple):
    sender: int
    hearer: int
    seconds: float
    loss: float
    """In the worse direction."""
    repair_slots: float
    access_points: float
    mbps: float
    others_mbps: float | None
    """Of the reachable access points that are not behind it."""


def lossy_links(audit: Audit) -> list[LossyLink]:
    """Those of the tree, the worst first."""
    mesh, history = audit.mesh, audit.history
    lossy = union((start, end) for start, end, now in lasting(history.situations) if now.is_lossy)
    if not (spans := intersect(lossy, [audit.counted])) or not mesh.access_points:
        return []
    starts, ends = np.array(spans).T
    passed = (ends - starts).cumsum()
    places = (np.arange(MOMENTS) + 0.5) * passed[-1] // MOMENTS
    frames = (places + (ends - passed)[np.searchsorted(passed, places, "right")]).astype(int).tolist()
    behind = np.zeros((MOMENTS, len(mesh.relays), 4))
    """How many access points, and the sum of their rates; the same of those that are reachable."""
    for point in range(len(mesh.access_points)):
        stretches = audit.stretches_of(point)
        for at, frame in enumerate(frames):
            now = stretches[bisect_right(stretches, frame, key=lambda stretch: stretch.start) - 1]
            if not now.is_absent:
                relay, mbps = history.housing.relay_of(point, frame), rate_mbps(mesh, now)
                behind[at, relay] += 1, mbps, now.reachable, mbps * now.reachable
    seen: dict[tuple[int, int], list[tuple[float, ...]]] = defaultdict(list)
    for frame, sums in zip(frames, behind, strict=True):
        plan = audit.commits.plan(value_at(audit.running, frame))
        everyone = sums[:, 2:].sum(axis=0)
        for relay in reversed(tree_order(mesh, plan)):
            if plan and (parent := plan.rows[relay].parent) is not None:
                sums[parent] += sums[relay]
                is_on_air = not is_across(mesh, plan, parent, relay)
                if (
                    is_on_air
                    and (rate := history.weather.loss_of(link(parent, relay), frame))
                    and sums[relay, 0]
                ):
                    own = zip(plan.rows[parent].slots, ladder_of(mesh, plan), strict=False)
                    spare = sum(len(slots) - needed for slots, needed in own)
                    seen[parent, relay].append((rate, spare, *sums[relay, :2], *everyone - sums[relay, 2:]))
    found, moment_s = [], float(passed[-1]) * mesh.radio.frame_ms / 1000 / MOMENTS
    for (sender, hearer), rows in seen.items():
        rate, spare, points, mbps, others, others_mbps = np.mean(rows, axis=0).tolist()
        rates = mbps / points, others_mbps / others if others else None
        found.append(LossyLink(sender, hearer, len(rows) * moment_s, rate, spare, points, *rates))
    return sorted(found, key=lambda each: -each.loss * each.seconds * each.access_points)
