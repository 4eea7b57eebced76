"""A window: part of a draft, cut out as a problem of its own, which costs the same in a city of any size.

Relays *inside* may change their levels. The senders round them keep theirs, but may move their slots, and
those further out only bar slots. Each group of senders that are joined outside is drawn together into a
*hub*, which is a gateway if the group has one.

Invariant: a relay of the window hears a layer there exactly if it would in the whole city, and slots that do
not collide there collide nowhere.
"""

from collections.abc import Iterable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from lanterncast.model.mesh import WEAK_LOSS
from lanterncast.planner import work
from lanterncast.planner.graphs import Dice, Flags, Floats, Graph, Ints
from lanterncast.planner.local.airtime import TURN
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.network import Network
from lanterncast.planner.local.reach import Links
from lanterncast.planner.price import price
from lanterncast.planner.search.annealer import Running
from lanterncast.planner.search.cover import Cover
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.search.routes import Routes
from lanterncast.planner.search.schedule import Schedule
from lanterncast.planner.slots import KEPT, PATIENCE, WORTH, fill_slots
from lanterncast.planner.turns import Turns

T = TypeVar("T", bound=np.generic)

STANDBY_WORTH = 2 * WORTH // 3
"""Of the base slots of a sender that is no longer needed. Other spare slots are worth 1."""
SQUEEZES = 16
"""Where any slot may move, so many recolourings make room for the standbys of large branches."""
LOSSES = np.linspace(0, WEAK_LOSS, 301)
"""So close that no price lies between two of them."""


class Window:
    """With `rows`, it moves the slots of about so many senders at most. Without, any may move."""

    def __init__(self, draft: Draft, place: Flags, needs: Ints, rows: int | None, dice: Dice) -> None:
        work.count("windows")
        mesh, air, level = draft.mesh, draft.air, draft.level * draft.live
        inside = place & (draft.pinned == 0)
        inside[draft.parent[draft.faint & (draft.heard() > 0)]] = False  # It does not see the weak links.
        self._draft, self._inside, self._rows, self._dice = draft, inside, rows, dice
        near = place | (mesh.interference @ place & (air.held + level > 0))
        settled = air.held > 0
        settled[draft.lacking()] = False
        part = near | (mesh.interference @ near & settled) | mesh.adjacency @ inside
        self._relays = relays = np.flatnonzero(part)
        self._edges, limit = self._links_inside(), self._limits()
        network, hubs = self._network(limit)
        self._size = size = len(relays) + len(hubs)

        rivals = mesh.interference[relays]
        clash, border = rivals[:, relays], np.flatnonzero(~part & (air.held > 0))
        clash.resize((size, size))
        self._turns, self._layer = self._padded(air.blocked[relays] >= TURN), self._padded(air.layer[relays])
        nobody = np.zeros((size, draft.top + 1), np.int64)
        self._problem = Problem(
            mesh=mesh,
            turns=Turns(draft.plan.cycle_frames, ()),
            routes=Routes(network, np.ones(len(network.loss), bool)),
            clash=Graph.of(clash),
            gateway=np.isin(np.arange(size), network.links.gateways),
            joined=self._padded(inside[relays]),
            in_touch=network.live,
            barred=self._turns | self._padded(rivals[:, border] @ (air.layer[border] > 0)),
            ladder=tuple(draft.ladder[1:].tolist()),
            asking=nobody,
            viewers=nobody,
            burden=self._padded(limit[relays]),
        )
        self._level = np.append(level[relays], hubs)
        self._needs = self._padded(self._left_to_it(needs)[relays])
        self._running = self._padded((draft.old.level * draft.live)[relays])
        self._untouched = self._padded(~air.touched[relays]) & bool(rows)
        self._surplus = np.take_along_axis(
            self._padded(air.holds[relays] > draft.ladder), self._layer, axis=1
        )

    def search(self, steps: Iterable[float]) -> Schedule | None:
        start = Schedule(self._problem, self._level, self._layer > 0)
        running = Running(self._running if self._rows else None, self._fit)
        found = Cover(start, self._needs, self._turns, self._dice, running=running).search(steps)
        if found and not self._rows and found.refit(found.level, found.problem.barred, self._dice):
            found.add_standbys(1, self._dice, trunks_only=True, squeezes=SQUEEZES)
        return found

    def put_back(self, found: Schedule) -> None:
        """Makes the draft send as the window now does, over the links that it has paid for."""
        draft, relays, problem = self._draft, self._relays, found.problem
        if draft.is_lossy:
            kept, own = draft.open_links.copy(), problem.routes.usable
            kept[self._edges] = problem.routes.is_open[np.maximum(own.near, own.links.to) < len(relays)]
            draft.route_over(kept)
        real = slice(len(relays))
        draft.adopt(relays, found.level[real], problem.load(found.level)[real], found.held[real])

    def _fit(self, level: Ints, need: Ints, held: Flags) -> Ints:
        """With `rows`, each try starts from the draft's slots, since one that fails scatters them."""
        problem, rows, layer = self._problem, self._rows, self._layer
        if rows:
            held[:] = layer > 0
        have = np.count_nonzero(held, axis=1)
        spare = (have > need)[:, None] & (self._surplus | (layer > level[:, None]) | (not rows))
        kept = self._untouched & (level == self._running) & (have >= need)
        unneeded = np.where((layer == 1) & (level == 0)[:, None] & bool(rows), STANDBY_WORTH, 1)
        worth = np.where(spare, unneeded, np.where(kept, KEPT, WORTH)[:, None])
        return fill_slots(
            problem.clash, problem.barred, need, held, self._dice, rows and rows * PATIENCE, worth
        )

    def _padded(self, by_relay: NDArray[T]) -> NDArray[T]:
        """With nothing for the hubs."""
        padded = np.zeros((self._size, *by_relay.shape[1:]), by_relay.dtype)
        padded[: len(by_relay)] = by_relay
        return padded

    def _links_inside(self) -> Ints:
        """The entries of the draft's network that have an end inside."""
        near, to, counted = self._draft.network.near, self._draft.network.links.to, self._draft.counted
        return np.flatnonzero((self._inside[near] | self._inside[to]) & counted[near] & counted[to])

    def _limits(self) -> Floats:
        """The worst loss that each sender's need pays for."""
        draft = self._draft
        limit, need = np.zeros(len(draft.level)), np.cumsum(draft.air.need, axis=1)
        need[draft.faint] = np.minimum(need, draft.air.held[:, None])[draft.faint]
        for level, prices in enumerate(price(np.cumsum(draft.ladder)[:, None], LOSSES) * draft.is_lossy):
            if prices.any():
                senders = draft.level == level
                limit[senders] = LOSSES[(np.searchsorted(prices, need[senders, level], "right") - 1).clip(0)]
        return limit

    def _left_to_it(self, needs: Ints) -> Ints:
        """What it must bring to each relay. A listener outside may have that from a sender outside."""
        draft, fed = self._draft, np.zeros_like(needs)
        outside = draft.level * (draft.live & ~self._inside)
        np.maximum.at(fed, draft.links.to, np.repeat(outside, np.diff(draft.links.start)))
        return np.where(self._inside, needs, np.maximum(outside, needs * (fed < needs)))

    def _network(self, limit: Floats) -> tuple[Network, Ints]:
        """With each hub's level. A link of the tree is paid for as it is now crossed, so it is open."""
        draft, relays, edges, network = self._draft, self._relays, self._edges, self._draft.network
        near, to = network.near[edges], network.links.to[edges]
        most = np.where(draft.level > 0, limit, 1)
        loss, back = (
            np.where(network.in_tree(draft.parent)[edges], np.minimum(way[edges], most[end]), way[edges])
            for way, end in ((network.loss, near), (network.back, to))
        )
        member, hub, level, fed = self._hubs()
        hub, paid, free = hub + len(relays), limit[relays[member]], np.zeros(len(member))
        near = np.concatenate([np.searchsorted(relays, near), member, hub])
        to = np.concatenate([np.searchsorted(relays, to), hub, member])
        order, size = np.lexsort((to, near)), len(relays) + len(level)
        gateways = np.flatnonzero(np.append(np.isin(relays, network.links.gateways), fed))
        links = Links(np.searchsorted(near[order], np.arange(size + 1)), to[order], gateways)
        loss, back = np.concatenate([loss, paid, free])[order], np.concatenate([back, free, paid])[order]
        return Network(links, loss, back, np.ones(size, bool), np.zeros(size, bool)), level

    def _hubs(self) -> tuple[Ints, Ints, Ints, Flags]:
        """Pairs of a sender and one of its hubs; and for each hub, its layer and whether it is a gateway."""
        draft, size = self._draft, len(self._inside)
        outside, (start, to, gateways) = draft.level * (draft.live & ~self._inside), draft.links
        carried = np.minimum(np.repeat(outside, np.diff(start)), outside[to])
        members, groups, fed = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)], []
        for layer in set(outside[self._relays].tolist()) - {0}:
            edges = np.flatnonzero(carried >= layer)
            graph = sparse.csr_array(
                (np.ones(len(edges)), to[edges], edges.searchsorted(start)), (size, size)
            )
            group = layer * size + connected_components(graph, connection="strong")[1]
            members.append(np.flatnonzero(outside[self._relays] >= layer))
            groups.append(group[self._relays[members[-1]]])
            fed += group[gateways].tolist()
        names, hub = np.unique(np.concatenate(groups), return_inverse=True)
        return np.concatenate(members), hub, names // size, np.isin(names, fed)
