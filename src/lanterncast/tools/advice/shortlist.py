"""Which single changes are worth a plan each."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import chain, islice, zip_longest
from typing import TypeVar

from lanterncast.model.mesh import link
from lanterncast.model.plan import Conditions, Plan, relays_below
from lanterncast.model.score import is_across, tree_links
from lanterncast.planner.bound.backhaul import narrowest
from lanterncast.tools.advice.changes import KINDS, Change, Kind, can_be_applied, effort
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths

T = TypeVar("T")

ROOFS_WEIGHED = 300


def best_and_varied(
    ranked: Sequence[T], count: int, kind: Callable[[T], Kind], figures: Iterable[Callable[[T], float]]
) -> list[T]:
    """The first `count`, but with room made for the best by each figure and the best of each kind."""
    places = range(len(ranked))
    by_figure = [max(places, key=lambda at: figure(ranked[at])) for figure in figures if ranked]
    by_kind = sorted({kind(ranked[at]): at for at in reversed(places)}.values())
    kept = islice(dict.fromkeys(chain(places[:1], by_figure, by_kind, places)), count)
    return [ranked[at] for at in sorted(kept)]


def for_paths(market: Market, paths: Paths, count: int) -> list[Change]:
    """Those that gain most for their price in paths. Of several that do the same job, one is taken."""
    part = paths.parts()
    gains = {offer: paths.after([offer]).reach for offer in market.offers(paths)}
    alike = defaultdict(list)
    for offer, reach in gains.items():
        if reach.worth > paths.reach.worth:
            island = max(part[end] for end in paths.ends(offer))
            alike[offer.kind, island, 0 if island else reach.weakest].append(offer)

    def best_of(offers: list[Change]) -> list[Change]:
        most = max(gains[offer].worth for offer in offers)
        return [offer for offer in offers if gains[offer].worth == most]

    def easiest(offers: list[Change]) -> Change:
        if offers[0].kind == "gateway":
            return _by_shorter_ways(paths, offers)[0]
        offers = sorted(offers, key=lambda offer: effort(market.mesh, offer))
        return next((offer for offer in offers if can_be_applied(market.mesh, offer)), offers[0])

    def place(offers: list[Change]) -> tuple[float, int]:
        return (paths.reach.worth - gains[offers[0]].worth) / market.price(offers[0]), KINDS.index(
            offers[0].kind
        )

    jobs = best_and_varied(
        sorted(map(best_of, alike.values()), key=place),
        count,
        lambda offers: offers[0].kind,
        (lambda offers: gains[offers[0]].reachable, lambda offers: -gains[offers[0]].cut_off),
    )
    return list(map(easiest, jobs))


def for_rate(market: Market, paths: Paths, plan: Plan, count: int) -> list[Change]:
    """Those that may leave more airtime, which only a plan can tell.

    They are, in turn, gateways that shorten the ways most, dishes from a gateway to the same roofs, and lossy
    links that the tree leans on most. A roof beyond a backhaul link that limits the rate comes first.
    """
    mesh, part, below = market.mesh, paths.parts(), relays_below(plan)
    gateways, covered = [], set[int]()
    roofs = (Change("gateway", (r,)) for r, site in enumerate(mesh.relays) if not (site.gateway or part[r]))
    offers = [offer for offer in roofs if market.sells(offer) or market.dish_to(offer.relays[0])]
    thinnest, _ = narrowest(mesh, Conditions.of(mesh)) or (None, None)
    beyond = [
        o for o in offers if thinnest and {o.relays[0], plan.rows[o.relays[0]].parent} == {*thinnest.ends}
    ]
    for offer in beyond + _by_shorter_ways(paths, offers):
        if (relay := offer.relays[0]) not in covered:
            gateways.append(offer)
            covered.update((relay,), mesh.neighbours[relay])
    losses = dict(mesh.link_loss)
    burdens = {
        Change("mend", link(parent, child)): loss * (1 + below[child]) ** 0.5
        for parent, child in tree_links(mesh, plan)
        if (loss := losses.get(link(parent, child)))
        and not (part[child] or is_across(mesh, plan, parent, child))
    }
    mends = sorted(filter(market.sells, burdens), key=lambda mend: -burdens[mend])
    dishes = filter(None, (market.dish_to(offer.relays[0]) for offer in gateways))
    hopes = zip_longest(filter(market.sells, gateways), dishes, mends)
    return list(islice(filter(None, chain.from_iterable(hopes)), count))


def _by_shorter_ways(paths: Paths, gateways: list[Change]) -> list[Change]:
    """Of very many, only a sample."""
    sample = gateways[:: 1 + len(gateways) // ROOFS_WEIGHED]
    ways = paths.ways_with_gateway([each.relays[0] for each in sample])
    return [sample[at] for at in ways.argsort(kind="stable")]
