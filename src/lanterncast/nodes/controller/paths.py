"""Each relay's hops from the gateways, kept up to date as links come and go.

In a large city some poor link fails or returns in nearly every frame, and seldom moves anybody. So a change
is followed only as far as it moves hops, as in Ramalingam and Reps's algorithm for shortest paths: first
those that have lost their last shortest path are taken out, nearest first, and then everybody who was touched
takes the best that its neighbours offer (journal/paths-kept-up-to-date.md).

Invariant: after `follow` the hops are those that `Mesh.hops` would find, whatever was followed before.
"""

from collections.abc import Iterable, Set
from dataclasses import dataclass
from heapq import heapify, heappop, heappush
from weakref import WeakKeyDictionary

from lanterncast.model.mesh import Link, Mesh
from lanterncast.nodes.controller.cables import cable

APART = 1 << 29
"""The hops of a relay that no path reaches."""
AFRESH_SHARE = 0.5
"""If a change touches so many of the relays, a search from the gateways is quicker."""
ON_AIR, EVERYWHERE = 1, 2
"""Where a leaf passes nothing on."""


@dataclass(frozen=True, slots=True)
class Barred:
    """Links that no path may use, in parts, so that two are compared without going through the largest."""

    down: frozenset[Link] = frozenset()
    lossy: frozenset[Link] = frozenset()
    """These too, unless they are `spared`. They may be half of a city's, so pass the same object."""
    spared: frozenset[Link] = frozenset()

    def __contains__(self, pair: object) -> bool:
        return pair in self.down or (pair in self.lossy and pair not in self.spared)

    def changes_since(self, before: "Barred") -> list[Link]:
        parts = (self.down, before.down), (self.lossy, before.lossy), (self.spared, before.spared)
        moved = set[Link]().union(*(now ^ then for now, then in parts if now is not then))
        return [pair for pair in moved if (pair in self) != (pair in before)]


class _Graph:
    """A mesh's links by number. A gateway's cable has one too, and backhaul links come last."""

    def __init__(self, mesh: Mesh) -> None:
        names = *mesh.links, *map(cable, mesh.gateways), *(each.name for each in mesh.backhaul)
        self.numbers = {pair: n for n, pair in enumerate(names)}
        self.stopped_by = bytes(
            [ON_AIR] * (len(names) - len(mesh.backhaul)) + [EVERYWHERE] * len(mesh.backhaul)
        )
        """By link: the least kind of leaf that sends nothing on it."""
        self.cables = {gateway: self.numbers[cable(gateway)] for gateway in mesh.gateways}
        self.ways = [[(near, self.numbers[pair]) for near, pair in links] for links in mesh.links_from]
        self.relays = frozenset(range(len(mesh.relays)))


_graphs = WeakKeyDictionary[Mesh, _Graph]()


class Paths:
    """Keep one for each question, since its cost is that of the difference from the last."""

    def __init__(self, mesh: Mesh) -> None:
        graph = self._graph = _graphs.get(mesh) or _graphs.setdefault(mesh, _Graph(mesh))
        self.hops = [APART] * len(mesh.relays)
        self.apart = graph.relays
        """Those that no path reaches. The same object until they change, as is `joined`."""
        self._joined: frozenset[int] | None = None
        self._barred, self._leaves, self._wired = Barred(), frozenset[int](), frozenset[int]()
        self._is_cut, self._is_leaf = bytearray(len(graph.numbers)), bytearray(len(mesh.relays))
        self._is_new = True

    @property
    def joined(self) -> frozenset[int]:
        if self._joined is None:
            self._joined = self._graph.relays - self.apart
        return self._joined

    def follow(
        self, barred: Barred | Set[Link], leaves: Set[int] = frozenset(), wired: frozenset[int] = frozenset()
    ) -> "Paths":
        """No path leads on from the `leaves`, except by backhaul from those that are `wired`.

        A gateway whose cable is barred is an ordinary relay.
        """
        barred = barred if isinstance(barred, Barred) else Barred(frozenset(barred))
        graph, leaves, touched = self._graph, frozenset(leaves), set[int]()
        for pair in barred.changes_since(self._barred):
            if (number := graph.numbers.get(pair)) is not None:
                self._is_cut[number] ^= 1
                touched.update(pair)
        turned = frozenset() if leaves is self._leaves else leaves ^ self._leaves
        for relay in (turned if wired is self._wired else turned | wired ^ self._wired) & graph.relays:
            self._is_leaf[relay] = (relay in leaves) * (ON_AIR if relay in wired else EVERYWHERE)
            touched.update(near for near, _ in graph.ways[relay])
        self._barred, self._leaves, self._wired = barred, leaves, wired
        if self._is_new or len(touched) > AFRESH_SHARE * len(self.hops):
            self.hops, self._is_new = [APART] * len(self.hops), False
            self._spread(graph.cables)
            self._note_apart(graph.relays)
        elif touched:
            lost = self._take_out(touched)
            self._note_apart(lost + self._spread(touched.union(lost)))
        return self

    def nearest_first(self, relays: Set[int]) -> list[int]:
        """These joined relays, in the order in which a search from the gateways would come to them."""
        if len(relays) < 2:
            return list(relays)
        hops, feeds, todo = self.hops, {relay: list[int]() for relay in relays}, list(relays)
        for relay in todo:
            for near, number in self._graph.ways[relay]:
                is_open = not self._is_cut[number] and self._is_leaf[near] < self._graph.stopped_by[number]
                if hops[near] + 1 == hops[relay] and is_open:
                    if near not in feeds:
                        todo.append(near)
                    feeds.setdefault(near, []).append(relay)
        order = sorted(relay for relay in feeds if not hops[relay])
        seen = set(order)
        for relay in order:
            order += sorted(set(feeds[relay]) - seen)
            seen.update(feeds[relay])
        return [relay for relay in order if relay in relays]

    def _best_offer(self, relay: int) -> int:
        hops, is_cut, is_leaf, best = self.hops, self._is_cut, self._is_leaf, APART - 1
        if (number := self._graph.cables.get(relay)) is not None and not is_cut[number]:
            return 0
        for near, number in self._graph.ways[relay]:
            if hops[near] < best and not is_cut[number] and is_leaf[near] < self._graph.stopped_by[number]:
                best = hops[near]
        return best + 1

    def _take_out(self, touched: Set[int]) -> list[int]:
        """Sets apart, and returns, those for whom no path is as short as it was."""
        hops, ways, lost = self.hops, self._graph.ways, list[int]()
        doubted, seen = [(hops[relay], relay) for relay in touched], set(touched)
        heapify(doubted)
        while doubted:
            had, relay = heappop(doubted)
            if self._best_offer(relay) > had:
                hops[relay] = APART
                lost.append(relay)
                for near, _ in ways[relay]:
                    if hops[near] == had + 1 and near not in seen:
                        seen.add(near)
                        heappush(doubted, (had + 1, near))
        return lost

    def _spread(self, touched: Iterable[int]) -> list[int]:
        """Gives them the best offers, and passes those on. Returns all whose hops have fallen."""
        hops, ways, is_cut, moved = self.hops, self._graph.ways, self._is_cut, list[int]()
        offers = [(offer, relay) for relay in touched if (offer := self._best_offer(relay)) < hops[relay]]
        for offer, relay in offers:
            hops[relay] = offer
        heapify(offers)
        while offers:
            offer, relay = heappop(offers)
            if offer == hops[relay]:
                moved.append(relay)
                offer, leaf = offer + 1, self._is_leaf[relay]
                for near, number in () if leaf == EVERYWHERE else ways[relay]:
                    if offer < hops[near] and not is_cut[number] and leaf < self._graph.stopped_by[number]:
                        hops[near] = offer
                        heappush(offers, (offer, near))
        return moved

    def _note_apart(self, moved: Iterable[int]) -> None:
        hops, apart = self.hops, self.apart
        if changed := {relay for relay in moved if (hops[relay] == APART) != (relay in apart)}:
            self.apart, self._joined = apart ^ changed, None
