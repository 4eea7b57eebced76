"""Sets of changes that fit a budget, chosen by the paths that they give together."""

from collections.abc import Iterator

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import dijkstra

from lanterncast.tools.advice.changes import Change, effort
from lanterncast.tools.advice.market import Market
from lanterncast.tools.advice.paths import Paths

MOST_CHANGES = 20

Basket = tuple[Change, ...]


def fill(market: Market, paths: Paths, basket: Basket = (), *, thrifty: bool) -> Basket:
    """Keeps adding what gains most, or most for its price if `thrifty`.

    Where two relays are equally weak, no one change gains. So it goes on while anybody is made safer, and
    then puts back whatever has come to nothing.
    """
    given = len(basket)
    while step := _next_step(market, paths.after(basket), basket, thrifty):
        basket += step
    worth = paths.after(basket).reach.worth
    for change in basket[given:][::-1]:
        rest = tuple(each for each in basket if each != change)
        if paths.after(rest).reach.worth >= worth:
            basket = rest
    return basket


def _next_step(market: Market, paths: Paths, basket: Basket, thrifty: bool) -> Basket:
    def fits(step: Basket) -> bool:
        return len(basket + step) <= MOST_CHANGES and market.price(*basket, *step) <= market.budget

    def merit(step: Basket) -> tuple[float, ...]:
        reach, price = paths.after(step).reach, market.price(*step)
        gains = reach.worth - paths.reach.worth, paths.reach.exposure - reach.exposure
        gain, safer = (each / price if thrifty else each for each in gains)
        return (
            gain,
            -price * (gain > 0),
            safer * (gain <= 0),
            *(-each for each in effort(market.mesh, step[0])),
        )

    offers, part = [each for each in market.offers(paths) if fits((each,))], paths.parts()
    singles = [(each,) for each in offers if not all(part[end] for end in paths.ends(each))]
    merits = {step: merit(step) for step in (*singles, *filter(fits, _chains(market, paths, offers)))}
    best = max(merits, key=merits.__getitem__, default=())
    return best if best and merits[best][:3] > (0, 0, 0) else ()


def _chains(market: Market, paths: Paths, offers: list[Change]) -> Iterator[Basket]:
    """The cheapest way to each island, where that leads over others. Its first link may gain nothing."""
    part, cheapest = paths.parts(), dict[tuple[int, int], Change]()
    for offer in sorted(offers, key=lambda each: (market.price(each), effort(market.mesh, each))):
        low, high = sorted(int(part[end]) for end in paths.ends(offer))
        if low != high and offer.kind != "gateway":
            cheapest.setdefault((low, high), offer)
    ends, prices = np.array(list(cheapest), int).reshape(-1, 2), list(map(market.price, cheapest.values()))
    islands = sparse.csr_array((prices, tuple(ends.T)), shape=(part.max() + 1,) * 2)
    _, before = dijkstra(islands, directed=False, indices=0, return_predecessors=True)
    for island in np.flatnonzero(before > 0).tolist():
        chain: Basket = ()
        while island:
            nearer = int(before[island])
            chain, island = (cheapest[min(island, nearer), max(island, nearer)], *chain), nearer
        yield chain
