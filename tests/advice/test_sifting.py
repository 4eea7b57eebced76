"""The quick sums on the graph, against changing the mesh and killing each relay in turn."""

import random
from dataclasses import replace
from itertools import combinations

import pytest

from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.score import unusable_links
from lanterncast.tools.advice import shopping, shortlist
from lanterncast.tools.advice.changes import KINDS, Change, changed, length_m
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import sketch

RANGE_M = 400


def worn(seed):
    mesh, chance = generate_city(16, seed=seed, gateways=1 + seed % 2), random.Random(seed)
    return replace(mesh, link_loss=tuple((pair, 0.5) for pair in sorted(mesh.links) if chance.random() < 0.6))


def by_trying_it(mesh):
    unusable = unusable_links(Conditions.of(mesh))

    def lit(*dead):
        joined = mesh.hops(unusable, dead)
        return {point for point in mesh.access_points if point.relay in joined}

    lost = ({p for p in lit() - lit(relay) if p.relay != relay} for relay in range(len(mesh.relays)))
    return len(lit()), max(map(len, lost))


def every_change(mesh):
    yield from (Change("gateway", (relay,)) for relay, site in enumerate(mesh.relays) if not site.gateway)
    yield from (Change("mend", pair) for pair, _ in mesh.link_loss)
    for pair in combinations(range(len(mesh.relays)), 2):
        if pair not in mesh.links and length_m(mesh, pair) <= 2 * RANGE_M:
            yield Change("link" if length_m(mesh, pair) <= RANGE_M else "roof", pair)


@pytest.mark.parametrize("seed", range(4))
def test_a_change_gives_the_paths_that_its_mesh_file_has(seed):
    mesh = worn(seed)
    for change in every_change(mesh):
        again = parse_mesh(mesh_json(changed(mesh, [change])).decode())
        assert Paths.of(mesh).after([change]).reach[:2] == by_trying_it(again), change


@pytest.mark.parametrize("kind", ["mend", "gateway"])
@pytest.mark.parametrize("seed", range(6))
def test_the_shortlist_begins_with_the_best_change_of_all(seed, kind):
    mesh = worn(seed)
    paths = Paths.of(mesh)
    best = max(paths.after([change]).reach.worth for change in every_change(mesh) if change.kind == kind)
    assert (
        paths.after(shortlist.for_paths(Market(mesh, {kind: 1}, RANGE_M), paths, 3)[:1]).reach.worth == best
    )


def bought(mesh, bad, prices, budget):
    pairs = [tuple(sorted(mesh.relay_index[name] for name in names)) for names in bad]
    mesh = replace(mesh, link_loss=tuple((pair, 0.5) for pair in sorted(pairs)))
    paths = Paths.of(mesh)
    basket = shopping.fill(Market(mesh, prices, 0, budget), paths, thrifty=True)
    names = {"".join(mesh.relays[relay].id for relay in change.relays) for change in basket}
    return names, paths.after(basket).reach


def test_a_mend_that_gains_nothing_is_bought_for_the_one_beyond_it():
    mesh = sketch("gabcdef", "gx")
    mesh = replace(mesh, access_points=tuple(point for point in mesh.access_points if point.id != "at-a"))
    assert bought(mesh, ["ga", "ab", "gx"], {"mend": 1}, 2)[0] == {"ga", "ab"}
    assert bought(mesh, ["ga", "ab", "gx"], {"mend": 1}, 1.99)[0] == {"gx"}


def test_two_equally_weak_relays_are_both_cured_and_one_alone_is_not_paid_for():
    mesh = sketch("gabch", "hxyzg", gateways="gh")
    names, reach = bought(mesh, ["ch", "zg"], {"mend": 1}, 5)
    assert (names, reach.cut_off) == ({"ch", "gz"}, 0)
    assert bought(mesh, ["ch", "zg"], {"mend": 1}, 1)[0] == set()


def test_each_kind_and_each_figure_has_its_best_in_a_short_list():
    ranked = [("link", 1), ("link", 2), ("link", 9), ("link", 3), ("roof", 1), ("roof", 2)]
    kept = shortlist.best_and_varied(ranked, 3, lambda each: each[0], [lambda each: each[1]])
    assert kept == [("link", 1), ("link", 9), ("roof", 1)]
    assert shortlist.best_and_varied([], 3, lambda each: KINDS[0], [len]) == []
