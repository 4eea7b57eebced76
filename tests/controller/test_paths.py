"""Hops that are kept up to date, against a plain search of the whole mesh."""

import random
from collections import deque
from dataclasses import replace

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, Layer, Mesh, Radio, Site, link
from lanterncast.nodes.controller.cables import cable, video_hops
from lanterncast.nodes.controller.lifelines import lifelines
from lanterncast.nodes.controller.paths import APART, Barred, Paths
from lanterncast.protocol.messages.cable import LinkState
from tests.controller.facts import CLEAR, DOWN, about
from tests.controller.test_rescue import MESH, A, B, G, Watch, X


def mesh_of(size, links, gateways):
    sites = tuple(Site(f"r{n}", n, 0, gateway=n in gateways) for n in range(size))
    return Mesh("drawn", Radio(), (Layer(0.4, 1),), sites, tuple(links), ())


def drawn_mesh(chance):
    """From a chain with islands to a thicket, with its links in no order."""
    size = chance.randint(2, 60)
    span, share = chance.choice([2, 5, size]), chance.uniform(1, 4)
    starts = chance.choices(range(size), k=int(size * share))
    links = sorted(
        {link(a, b) for a in starts if (b := (a + chance.randint(1, span)) % size) != a} | {(0, 1)}
    )
    chance.shuffle(links)
    return mesh_of(size, links, chance.sample(range(size), chance.randint(1, min(size, 3))))


def drifted(chance, some, everything):
    """Most often the same or nearly so, and sometimes quite another."""
    if (draw := chance.random()) < 0.1:
        return frozenset(chance.sample(everything, int(len(everything) * chance.uniform(0, 0.5))))
    return some if draw < 0.5 else some ^ set(chance.choices(everything, k=chance.randint(1, 3)))


@pytest.mark.parametrize("with_backhaul", [False, True])
def test_after_any_changes_the_hops_and_their_order_are_those_of_a_plain_search(with_backhaul):
    for seed in range(150):
        mesh = drawn_mesh(chance := random.Random(seed))
        relays, links = range(len(mesh.relays)), [*mesh.links, *map(cable, mesh.gateways), (0, 99)]
        if with_backhaul:
            mesh = replace(mesh, backhaul=(Backhaul(tuple(chance.sample(relays, 2)), 100),))
            links.append(mesh.backhaul[0].name)
        paths, parts, leaves = Paths(mesh), [frozenset()] * 3, frozenset()
        for _ in range(40):
            parts, leaves = (
                [drifted(chance, part, links) for part in parts],
                drifted(chance, leaves, [*relays, 99]),
            )
            apart, down = paths.apart, parts[0] | (parts[1] - parts[2])
            paths.follow(Barred(*parts) if chance.random() < 0.8 else set(down), leaves)
            found = video_hops(mesh, down, drained=leaves)
            assert paths.hops == [found.get(relay, APART) for relay in relays], seed
            assert (paths.joined, paths.apart) == (found.keys(), set(relays) - found.keys())
            assert (paths.apart is apart) == (paths.apart == apart)
            some = {relay for relay in found if chance.random() < 0.3}
            assert with_backhaul or paths.nearest_first(some) == [relay for relay in found if relay in some]


def test_a_leaf_that_is_wired_passes_video_on_by_backhaul_alone():
    sites = tuple(Site(f"r{n}", 0, 0, not n) for n in range(4))
    mesh = Mesh("fork", Radio(), DEFAULT_LAYERS, sites, ((0, 1), (1, 2)), (), backhaul=(Backhaul((1, 3), 9),))
    paths, one = Paths(mesh), frozenset({1})
    steps = [(one, one), (one, frozenset()), (frozenset(), frozenset()), (one, one)]
    assert [paths.follow(set(), *step).apart for step in steps] == [{2}, {2, 3}, set(), {2}]


class Watched(list):
    reads = 0

    def __getitem__(self, index):
        self.reads += 1
        return super().__getitem__(index)


def test_a_link_that_moves_few_costs_the_same_in_a_city_of_any_size():
    def reads(side):
        across = [(n, n + 1) for n in range(side * side) if (n + 1) % side]
        mesh = mesh_of(side * side, across + [(n, n + side) for n in range(side * side - side)], [0])
        paths, middle = Paths(mesh).follow(set()), 5 * side + 5
        paths.hops = hops = Watched(paths.hops)
        assert paths.follow(mesh.links_at([middle])).apart == {middle}
        assert not paths.follow(set()).apart
        assert paths.hops is hops
        return hops.reads

    assert reads(10) == reads(50)


def test_f1023_a_watcher_never_searches_the_mesh_as_links_come_and_go(monkeypatch):
    watch, usable = Watch(), []
    monkeypatch.delattr(Mesh, "hops")
    watch.after(500, about(MESH, X, G, watch.frame, LinkState(0.5, 1000)))
    for state in (DOWN, CLEAR, DOWN):
        watch.after(50, about(MESH, B, A, watch.frame, state))
        usable.append(B in watch.reach.usable)
    assert usable == [False, True, False] and B in watch.reach.reachable


def plain_lifelines(mesh, doubtful, down, dead, unreported, flapping):
    """By a search of the whole mesh, which takes the next queue only when those before it are empty."""
    parents, queues = (
        {},
        [deque((g, g) for g in mesh.gateways if cable(g) not in down), *map(deque, [()] * 3)],
    )
    while queue := next(filter(None, queues), None):
        relay, parent = queue.popleft()
        if relay not in parents:
            parents[relay] = parent
            for other in mesh.neighbours[relay]:
                if (pair := link(relay, other)) not in down:
                    rank = 3 if pair in unreported or dead & set(pair) else 2 if pair in flapping else 1
                    queues[rank * (pair in doubtful)].append((other, relay))
    used = set()
    for relay in parents.keys() - dead:
        while parents[relay] != relay:
            used.add(link(relay, parents[relay]))
            relay = parents[relay]
    return used & doubtful


def test_the_lifelines_are_those_that_a_search_of_the_whole_mesh_finds():
    found = 0
    for seed in range(500):
        mesh = drawn_mesh(chance := random.Random(seed))
        down, doubtful, unreported, flapping = (
            {pair for pair in mesh.links if chance.random() < share} for share in (0.15, 0.4, 0.2, 0.3)
        )
        down |= {cable(gateway) for gateway in mesh.gateways if chance.random() < 0.2}
        dead = {relay for relay in range(len(mesh.relays)) if chance.random() < 0.1}
        case = doubtful - down, down, dead, unreported, flapping
        needed = lifelines(mesh, Paths(mesh).follow(down | doubtful), *case)
        assert needed == plain_lifelines(mesh, *case), seed
        found += len(needed) > 1
    assert found > 100


def test_f1423_a_mast_that_may_be_dead_and_is_needed_all_the_same_keeps_the_links_to_all_its_roofs():
    """Otherwise its roofs 2 to 4 would be fed from each other."""
    mesh = mesh_of(5, [(0, 1), (1, 2), (1, 3), (1, 4), (2, 3), (3, 4)], [0])
    doubtful = mesh.links_at([1])
    assert lifelines(mesh, Paths(mesh).follow(doubtful), doubtful, (), set(), (), (), {1}) == doubtful
