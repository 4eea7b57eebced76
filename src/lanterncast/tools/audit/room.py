"""Whether some plan could have brought given relays given layers, and taken nobody's base layer.

That is as hard to decide as a plan is to find. So the audit accuses only with a *witness*: slots for them
all, found here by first fit, beside every turn and the base layer of everybody who has it.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from functools import cache, cached_property, partial
from itertools import chain, pairwise, takewhile

import numpy as np
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.model.backhaul import USABLE_BASES, backhaul_link, is_backhaul
from lanterncast.model.mesh import WEAK_LOSS, Link, link
from lanterncast.model.plan import Plan
from lanterncast.tools.audit.commits import path_up
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.spans import held_at

TRIES = 40
"""Of first fit. Each begins with the sender for which the last had no room."""
TREES = 12
"""Of cheap paths. Each after the first has its links' costs shaken, since the shortest may be too crowded."""
FILL = 0.9
"""Of a layer's slots, by video. The encoder aims at less, and the rest is for repairs."""
CONTROL_MBPS = 0.1
"""A witness leaves so much of a backhaul link to other packets than video."""


class Room:
    def __init__(self, history: History, plan: Plan, frame: int, is_thorough: bool) -> None:
        self._tries, self._tree_count = (TRIES, TREES) if is_thorough else (1, 0)
        self._fitted: dict[frozenset[tuple[int, int]], bool] = {}
        self._history, self._mesh, self.plan = history, history.growth.mesh_in(frame), plan
        self._trees = cache(self._grow)
        self._now, self._lately = history.situation_at(frame), history.lately(frame)
        self._ratings = history.growth.ratings_in(frame)
        self._throttled = held_at(history.events.states, frame).throttled

    def fits(self, owed: Mapping[int, int]) -> bool:
        """`owed` has whole layers by relay. They go down the plan's own tree, or the cheapest paths."""
        ways = chain(
            [partial(path_up, self.plan)], (partial(self.cheap_path, tree=n) for n in range(self._tree_count))
        )
        routes = (tuple((tuple(way(relay)), layers) for relay, layers in owed.items()) for way in ways)
        if (key := frozenset(owed.items())) not in self._fitted:
            self._fitted[key] = any(map(cache(self._carries), routes))
        return self._fitted[key]

    def cheap_path(self, relay: int, tree: int = 0) -> list[int]:
        """Up to a gateway, if there is a way. It has as few weak links as can be."""
        path = [relay]
        while (above := self._trees(tree)[path[-1]]) >= 0:
            path.append(above)
        return path

    def cheap_links(self, relay: int) -> list[Link]:
        return [self._way(parent, child, 1) for child, parent in pairwise(self.cheap_path(relay))]

    def _way(self, sender: int, hearer: int, layers: int) -> Link:
        """Returns the backhaul link between them if that surely has room, and otherwise the air's."""
        if hearer not in self._mesh.backhaul_at.get(sender, ()):
            return link(sender, hearer)
        name, history = backhaul_link(sender, hearer), self._history
        loss, most = self._loss_on(name, sender), history.usable_loss if layers > 1 else WEAK_LOSS
        mbps = min(self._throttled.get(name, math.inf), self._ratings[name].mbps)
        is_thin = mbps < USABLE_BASES * self._mesh.layers[0].mbps
        if (
            loss > most
            or is_thin
            or self._mesh.layers[layers - 1].mbps * _slots_each(loss) / FILL + CONTROL_MBPS > mbps
        ):
            return link(sender, hearer)
        return name

    def _grow(self, tree: int) -> list[int]:
        """Each relay's parent, or a negative number."""
        if not (fed := [gateway for gateway in self._mesh.gateways if gateway not in self._now.unfed]):
            return [-1] * len(self._mesh.relays)
        costs = self._costs.copy()
        costs.data *= np.random.default_rng(tree).uniform(1, 3 if tree else 1, costs.nnz)
        return list(map(int, dijkstra(costs, indices=fed, min_only=True, return_predecessors=True)[1]))

    @cached_property
    def _costs(self) -> sparse.csr_array:
        costs = sparse.dok_array((size := len(self._mesh.relays), size))
        pairs = (*self._mesh.links, *(each.ends for each in self._mesh.backhaul))
        for sender, hearer in (way for ends in pairs for way in (ends, ends[::-1])):
            if (loss := self._loss(sender, hearer)) <= WEAK_LOSS:
                costs[sender, hearer] = _slots_each(loss) * (size if loss > self._history.usable_loss else 1)
        return costs.tocsr()

    def _loss(self, sender: int, hearer: int, layers: int = 1) -> float:
        ends = self._way(sender, hearer, layers)
        return (
            self._loss_on(ends, sender) if is_backhaul(ends) or hearer in self._mesh.neighbours[sender] else 1
        )

    def _loss_on(self, ends: Link, sender: int) -> float:
        now = self._now
        if ends in now.cut or sender in now.drained or not now.down.isdisjoint(ends):
            return 1
        return self._history.weather.worst_loss(ends, self._lately)

    def _carries(self, paths: tuple[tuple[tuple[int, ...], int], ...]) -> bool:
        """Each leads up from a relay, with its layers."""
        sent: dict[int, list[tuple[int, float]]] = defaultdict(list)
        for path, layers in paths:
            if path[-1] not in self._mesh.gateways or path[-1] in self._now.unfed:
                return False
            most = self._history.usable_loss if layers > 1 else WEAK_LOSS
            for child, parent in pairwise(path):
                if (loss := self._loss(parent, child, layers)) > most:
                    return False
                if not is_backhaul(self._way(parent, child, layers)):
                    sent[parent].append((layers, loss))
        need, base = self._base_beside(set(sent)), self._mesh.whole_ladder[0]
        for sender, own in sent.items():
            slots = sum(self._mesh.whole_ladder[: max(own)[0]])
            mended = math.ceil(slots * _slots_each(max(loss for _, loss in own)))
            need[sender] = max(mended, slots - base + need.get(sender, base))
        return self._packs(need)

    def _base_beside(self, senders: set[int]) -> dict[int, int]:
        """The running plan's slots for the base layer, at these and wherever an access point needs them."""
        rows, mesh = self.plan.rows, self._mesh

        def is_unfed(relay: int) -> bool:
            parent, near = rows[relay].parent, senders.intersection(mesh.neighbours[relay])
            price = _slots_each(min(self._loss(parent, relay), WEAK_LOSS)) if parent is not None else 0
            losses = (self._loss_on(link(sender, relay), sender) for sender in near)
            return bool(price) and not any(loss < 1 and _slots_each(loss) <= price for loss in losses)

        paths = [path_up(self.plan, relay) for relay in self._history.housing.vacant]
        for path in sorted(paths, key=len):
            senders.update(path[1 : 1 + len(list(takewhile(is_unfed, path)))])
        return {sender: len(rows[sender].slots[0]) for sender in sorted(senders) if rows[sender].slots}

    def _packs(self, need: dict[int, int]) -> bool:
        """With the base layer where the plan has it, which first fit may never match, or else anew."""
        order, kept = sorted(need, key=lambda sender: -need[sender]), self._turns.copy()
        bases = {sender: list(chain(*self.plan.rows[sender].slots[:1])) for sender in need}
        for sender, slots in bases.items():
            kept[sender, [slot for slot in slots if 0 <= slot < kept.shape[1]]] = True
        if self._first_fit(order, {s: need[s] - len(bases[s]) for s in need}, kept) is None:
            return True
        for _ in range(self._tries):
            if (stuck := self._first_fit(order, need, self._turns.copy())) is None:
                return True
            order.insert(0, order.pop(order.index(stuck)))
        return False

    def _first_fit(self, order: list[int], need: dict[int, int], held: NDArray[np.bool_]) -> int | None:
        """The first sender for which there is no room."""
        clash = self._mesh.interference
        for sender in filter(need.get, order):
            near = clash.indices[clash.indptr[sender] : clash.indptr[sender + 1]]
            free = np.flatnonzero(~(held[near].any(axis=0) | held[sender]))
            if len(free) < need[sender]:
                return sender
            held[sender, free[: need[sender]]] = True
        return None

    @cached_property
    def _turns(self) -> NDArray[np.bool_]:
        held = np.zeros((len(self._mesh.relays), self._mesh.radio.slots), np.bool_)
        for relay, row in enumerate(self.plan.rows):
            held[relay, [slot for _, slot in row.turns if 0 <= slot < held.shape[1]]] = True
        return held


def _slots_each(loss: float) -> float:
    """For each of a layer's slots, if both a packet and the request for it again may be lost."""
    return max(1, FILL / (1 - loss) ** 2)
