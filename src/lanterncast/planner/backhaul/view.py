"""Carries conditions and plans from a mesh with backhaul to its `ports`, and plans back.

Invariant: a plan that comes back keeps the rules, whatever the searches have done with ports and taps. Only
its slots are taken on trust. What each backhaul link carries is worked out afresh from those.
"""

import heapq
import math
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import accumulate, pairwise
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.backhaul import backhaul_link, is_backhaul
from lanterncast.model.mesh import USABLE_LOSS, Link, Mesh, Way, link
from lanterncast.model.plan import Conditions, Plan, ladder_of
from lanterncast.model.row import Row
from lanterncast.model.score import (
    all_unusable,
    is_across,
    is_usable,
    received_layers,
)
from lanterncast.planner import work
from lanterncast.planner.backhaul.capacity import backhaul_as_found, layers_within, video_mbps
from lanterncast.planner.backhaul.ports import ported
from lanterncast.planner.drains import as_leaves
from lanterncast.planner.turns import Turns

BARELY_UNUSABLE = USABLE_LOSS + 0.01
"""The loss that stands for being too thin, so that such a link is taken only where no other leads."""
AMPLE = 2
"""Of two ways with the same layers the wider is better, up to so many times the stream's rate. One with no
room to spare cannot catch up after a failure, and loses a layer."""
CLEAR, WEAK, UNPAID, LATE, DOWN = range(5)
"""The worst link on a way from a gateway. An unpaid one is lossy, and has no slots for repairs. A late way
takes longer than the delay, so its pictures are never played."""


class _Way(NamedTuple):
    """From a gateway to a relay, or one step of that. Smaller is better."""

    grade: int
    layers_negated: int
    mbps_negated: float
    """Of its thinnest backhaul link, which would stand in the way of a wider ladder."""
    is_new: bool
    """Whether the search has chosen another last step."""
    hops: int
    is_across: bool
    frames: int = 0
    """That it spends on backhaul."""

    def then(self, step: "_Way", delay_frames: int) -> "_Way":
        frames = self.frames + step.frames
        return step._replace(
            grade=max(self.grade, step.grade, LATE * (0 < delay_frames <= frames)),
            layers_negated=max(self.layers_negated, step.layers_negated),
            mbps_negated=max(self.mbps_negated, step.mbps_negated),
            hops=self.hops + 1,
            frames=frames,
        )


class View:
    def __init__(self, real: Mesh, conditions: Conditions, taps: Iterable[Way] = ()) -> None:
        self.real, self.now = real, conditions
        self._backhaul = {each.pair: each for each in backhaul_as_found(real, conditions)}
        self._slower_ms = dict(conditions.slower_ms)
        self._down = conditions.down_links | real.retired_links | real.links_at(conditions.dead_relays)
        drained = conditions.drained.intersection(real.backhaul_at)
        self.taps = frozenset(tap for tap in taps if drained.isdisjoint(tap))
        self.mesh = ported(real, tuple(self._backhaul.values()), drained, self.taps)

    @staticmethod
    def of(real: Mesh, plan: Plan, conditions: Conditions) -> "View":
        """With a tap for each relay that this plan feeds by air."""
        fed = ((plan.rows[relay].parent, relay) for relay in real.backhaul_at)
        taps = ((p, r) for p, r in fed if p is not None and not is_across(real, plan, p, r))
        return View(real, conditions, taps)

    def conditions(self, plan: Plan | None = None, closed: Iterable[Way] = ()) -> Conditions:
        """The `closed` taps are down. A `plan` for the ports says which links its drained relays keep."""
        mesh, now, port = self.mesh, self.now, self.mesh.port
        dead = now.dead_relays.union(port[relay] for relay in now.dead_relays if relay in port)
        down = {*(pair for pair in self._down if not is_backhaul(pair)), *mesh.links_at(dead)}
        down.update((feeder, port[relay]) for feeder, relay in closed)
        losses = {pair: loss for pair, loss in now.losses if not is_backhaul(pair)}
        lesser = dict(now.lesser_losses)
        for feeder, relay in self.taps:
            pair, tap = link(feeder, relay), (feeder, port[relay])
            down.update([tap] * (pair in down))
            if pair in losses:
                losses[tap] = losses[pair]
                lesser |= {tap: lesser[feeder, relay]} if (feeder, relay) in lesser else {}
        for pair, each in self._backhaul.items():
            if each.name in self._down or each.mbps < mesh.layers[0].mbps:
                down.update(mesh.links_for(pair))
            elif not is_usable(mesh, each):
                losses |= dict.fromkeys(mesh.links_for(pair), max(each.worse_loss, BARELY_UNUSABLE))
        seen = replace(
            now,
            down_links=frozenset(down),
            losses=tuple(sorted(losses.items())),
            lesser_losses=tuple(lesser.items()),
            dead_relays=dead,
        )
        return as_leaves(mesh, seen, plan)

    def ported_plan(self, plan: Plan) -> Plan:
        """Each port sends all that its relay receives. A throttle outside the tree sends the base layer."""
        work.count("redrawings")
        real, mesh, port = self.real, self.mesh, self.mesh.port
        received, turns = received_layers(real, plan), mesh.turns(Turns.of(plan)).of_relay
        ends = [0, *accumulate(ladder_of(real, plan))]
        rows = [*plan.rows, *[Row()] * (len(mesh.relays) - len(plan.rows))]

        def send(node: int, parent: int | None, layers: int) -> None:
            room = min(mesh.most_slots.get(node, ends[-1]), real.radio.slots - 1)
            layers *= not rows[node].drained
            slots = tuple(tuple(range(*cut)) for cut in pairwise(ends[: layers + 1]) if cut[1] <= room)
            rows[node] = Row(parent, slots, turns[node], rows[node].drained)

        for pair, middle in mesh.throttle.items():
            nearer = max(pair, key=received.__getitem__)
            send(middle, port[nearer], min(1, received[nearer]))
        for relay, own in port.items():
            parent = above = plan.rows[relay].parent
            if parent is not None and is_across(real, plan, parent, relay):
                above = mesh.throttle.get(link(parent, relay), port[parent])
                if above != port[parent]:
                    send(above, port[parent], received[relay])
                parent = above if own == relay else own
            elif own != relay and (parent, relay) not in self.taps:
                above = None if parent is None else relay
            rows[relay] = replace(rows[relay], parent=parent, backhaul=())
            if not mesh.on_air[own]:
                send(own, above, received[relay])
        # A throttle may now be thinner than the plan has it, and a port that has lost its tap hears less.
        fed = zip(rows, received_layers(mesh, replace(plan, rows=tuple(rows))), strict=True)
        return replace(plan, rows=tuple(replace(r, slots=r.slots[:n]) if r.slots[n:] else r for r, n in fed))

    def reversed_taps(self, found: Plan) -> set[Way]:
        """Those from whose ports a plan would feed the feeders, which no radio can do."""
        return {(feeder, r) for feeder, r in self.taps if found.rows[feeder].parent == self.mesh.port[r]}

    def real_plan(self, found: Plan, most: int = 0) -> Plan:
        """A backhaul link of the tree carries all that it can, up to `most` layers. Others carry the base.

        So a failure that backhaul can bridge, even of a cable, needs no new plan for the base layer.
        """
        work.count("redrawings")
        real, rates = self.real, self.real.rates_mbps(ladder_of(self.real, found))
        silent = self.now.drained | found.drained  # A plan may still mark a relay whose drain has ended.
        tree, rows = self._widest_tree(found, rates, most or len(real.layers), silent), []
        for relay, row in enumerate(found.rows[: len(real.relays)]):
            parent, layers, _ = tree.get(relay, (None, 0, False))
            sent = []
            for far in sorted(real.backhaul_at.get(relay, ())):
                above, gets, across = tree.get(far, (None, 0, False))
                if above == relay and across:
                    sent.append((far, gets))
                elif layers and gets and relay not in silent:
                    stands = backhaul_link(relay, far) not in real.retired_links and far not in real.retired
                    sent += [(far, 1)] * (stands and self._video_mbps[link(relay, far)] >= rates[1])
            slots, turns = (row.slots[:layers], row.turns) if self.mesh.on_air[relay] else ((), ())
            rows.append(Row(parent, slots, turns, row.drained, tuple(sent)))
        return replace(found, rows=tuple(rows))

    def _widest_tree(
        self, found: Plan, rates: list[float], top: int, silent: frozenset[int]
    ) -> dict[int, tuple[int | None, int, bool]]:
        """For each relay that anything reaches: its parent, its layers, and whether they come by backhaul."""
        tree: dict[int, tuple[int | None, int, bool]] = dict.fromkeys(self.real.gateways, (None, top, False))
        start = _Way(CLEAR, -top, -AMPLE * self.real.layers[-1].mbps, is_new=False, hops=0, is_across=False)
        queue = sorted((start._replace(grade=DOWN * (g in self.now.dead_relays)), g, -1) for g in tree)
        while queue:
            way, relay, parent = heapq.heappop(queue)
            if parent >= 0 and relay in tree:
                continue
            tree.setdefault(relay, (parent, -way.layers_negated, way.is_across))
            for child, step in () if relay in silent else self._steps(found, rates, relay):
                if step.layers_negated and child not in tree:
                    heapq.heappush(queue, (way.then(step, self.now.delay_frames), child, relay))
        return tree

    def _steps(self, found: Plan, rates: list[float], sender: int) -> Iterator[tuple[int, _Way]]:
        """To each relay that the sender could feed."""
        rows, port, layers = found.rows, self.mesh.port, len(found.rows[sender].slots)
        for relay in self.real.neighbours[sender] if layers else ():
            pair = link(sender, relay)
            is_new = sender not in (rows[relay].parent, rows[port.get(relay, relay)].parent)
            grade = max(self._grades.get(pair, CLEAR), UNPAID * (is_new and pair in self._lossy))
            yield relay, _Way(grade, -layers, -math.inf, is_new, 1, False)
        for relay in self.real.backhaul_at.get(sender, ()):
            pair, mbps = link(sender, relay), self._video_mbps[link(sender, relay)]
            is_new = rows[port[relay]].parent != self.mesh.throttle.get(pair, port[sender])
            grade = self._grades.get(backhaul_link(*pair), CLEAR)
            delay_ms = self._slower_ms.get((sender, relay), self._backhaul[pair].delay_ms)
            frames = 1 + math.ceil(delay_ms / self.real.radio.frame_ms)
            yield relay, _Way(grade, -layers_within(rates, mbps), -mbps, is_new, 1, True, frames)

    @cached_property
    def _video_mbps(self) -> dict[Link, float]:
        return {pair: video_mbps(self.real, each) for pair, each in self._backhaul.items()}

    @cached_property
    def _lossy(self) -> set[Link]:
        return {pair for pair, loss in self.now.losses if loss}

    @cached_property
    def _grades(self) -> dict[Link, int]:
        return dict.fromkeys(all_unusable(self.real, self.now), WEAK) | dict.fromkeys(self._down, DOWN)
