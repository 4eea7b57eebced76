"""The page about what to buy or mend, and the sentences that its text form shares."""

import math
from collections.abc import Iterator

from lanterncast.model.score import left_out_words
from lanterncast.planner.what_if import layers_under_loss
from lanterncast.tools.advice.advice import RATE_WEIGHT, Advice, Option
from lanterncast.tools.advice.changes import KINDS, ONE_ROOF_M, in_words
from lanterncast.tools.advice.paths import FAILURE_WEIGHT, Paths
from lanterncast.tools.advice.shopping import MOST_CHANGES
from lanterncast.tools.web.report.map import draw_map, draw_works
from lanterncast.tools.web.report.page import (
    UNREACHABLE,
    Html,
    counted,
    glossary,
    layers_legend,
    legend,
    page,
    section,
    tag,
    tiles,
)
from lanterncast.tools.web.report.plan import assumptions

WORK, JOINED, SAFER, AS_BEFORE = "#ffb547", "#4cd9a4", "#7f9cff", "#c3cbdf"
CARDS = "display:grid;grid-template-columns:repeat(auto-fill,minmax(min(300px,100%),1fr));gap:28px 24px"
NOTHING = "No change that was weighed gains anything."


def what(advice: Advice, option: Option) -> str:
    return "; ".join(in_words(advice.market.mesh, change) for change in option.changes) or "Change nothing"


def advice_lines(advice: Advice) -> Iterator[str]:
    def figures(option: Option) -> Iterator[str]:
        return (f"      {name:<15}{value}" for name, value in _figures(advice, option))

    yield from ("Today", *figures(advice.today))
    if advice.market.budget < math.inf:
        yield f"\n{_purchase_title(advice)}"
        if advice.purchase:
            yield from (f"   -  {in_words(advice.market.mesh, each)}" for each in advice.purchase.changes)
            yield from figures(advice.purchase)
    yield "\nOne change at a time, best first" if advice.options else f"\n{NOTHING}"
    for place, option in enumerate(advice.options, 1):
        yield from (f"{place:>4}. {what(advice, option)}", *figures(option))
    yield from ("", *_assumptions(advice))


def advice_page(advice: Advice) -> str:
    mesh, plan, _ = advice.today.trial
    part = Paths.of(mesh).parts()
    layers = [-1 if part[relay] else count for relay, count in enumerate(layers_under_loss(mesh, plan))]
    hints = [
        f"{site.id}: {counted(len(points), 'access point')}"
        for site, points in zip(mesh.relays, mesh.access_points_at, strict=True)
    ]
    labels: dict[int, str] = {}
    for place, option in enumerate(advice.options, 1):
        labels.setdefault(option.changes[0].relays[0], str(place))
    key = legend(
        [
            (WORK, "the work"),
            (JOINED, "becomes reachable"),
            (SAFER, "outlives today's worst failure"),
            (AS_BEFORE, "as before"),
            (UNREACHABLE, "no usable path"),
        ]
    )
    sections = [section("Today", "", tiles(_figures(advice, advice.today)))]
    if advice.market.budget < math.inf:
        sections.append(section(_purchase_title(advice), "", *_purchase(advice, key)))
    cards = (_card(advice, place, option) for place, option in enumerate(advice.options, 1))
    sections += [
        section("One change at a time, best first", "", key, tag("div", *cards, style=CARDS))
        if advice.options
        else section(NOTHING, ""),
        section(
            "The whole mesh",
            "Relays by the layers that they receive today. Diamonds are gateways; rings mark the options.",
            draw_map(mesh, plan, layers, hints, labels),
            layers_legend(len(mesh.layers), "nothing", "no usable path"),
        ),
        section("What this assumes", " ".join(_assumptions(advice)), glossary("reachable", "rate")),
    ]
    return page(mesh.name, "what to buy or mend", sections)


def _purchase(advice: Advice, key: Html) -> Iterator[Html]:
    if option := advice.purchase:
        steps = tag("ul", *(tag("li", in_words(advice.market.mesh, each)) for each in option.changes))
        words = tag("div", steps, *_lines(advice, option), style="overflow-wrap:anywhere")
        yield tag("div", words, _map(advice, option), style=CARDS.replace("auto-fill", "auto-fit"))
        yield key


def _card(advice: Advice, place: int, option: Option) -> Html:
    title = tag("h2", f"{place}. {what(advice, option)}", style="font-size:15px;margin:10px 0 4px")
    style = "display:grid;grid-row:span 3;grid-template-rows:subgrid;gap:4px;overflow-wrap:anywhere"
    return tag("article", title, tag("div", *_lines(advice, option)), _map(advice, option), style=style)


def _lines(advice: Advice, option: Option) -> Iterator[Html]:
    for name, value in _figures(advice, option):
        yield tag("p", tag("span", f"{name}: ", class_="note"), value, style="font-size:14px")


def _map(advice: Advice, option: Option) -> Html:
    mesh, weakest = option.trial.mesh, advice.today.reach.weakest
    before, after = Paths.of(advice.market.mesh), Paths.of(mesh)
    colours = [UNREACHABLE if part else AS_BEFORE for part in after.parts()[:-1]]
    states = before.parts()[:-1], before.parts(without=weakest), after.parts(without=weakest)
    for relay, (was_adrift, was_exposed, is_exposed) in enumerate(zip(*states, strict=False)):
        if was_adrift and colours[relay] != UNREACHABLE:
            colours[relay] = JOINED
        elif was_exposed and not is_exposed:
            colours[relay] = SAFER
    helped = [relay for relay, colour in enumerate(colours) if colour in (JOINED, SAFER)]
    works = [change.relays for change in option.changes]
    return draw_works(mesh, colours, works, helped, WORK, what(advice, option))


def _figures(advice: Advice, option: Option) -> list[tuple[str, str]]:
    (mesh, _, score), reach = option.trial, option.reach
    then, reach_then = advice.today.trial.score, advice.today.reach

    def against(now: float, before: float) -> str:
        return f"{now:,g}" + (f" (was {before:,g})" if now != before else "")

    cut_off = against(reach.cut_off, reach_then.cut_off)
    failure = f"losing {mesh.relays[reach.weakest].id}" if reach.cut_off else "losing any one relay"
    figures = [
        ("Reachable", f"{against(score.access_points, then.access_points)} access points"),
        (
            "Lowest rate",
            f"{against(score.floor_mbps, then.floor_mbps)} Mbps, which {left_out_words(mesh, score)}",
        ),
        ("Worst failure", f"{failure} cuts off {cut_off} at other relays"),
    ]
    if option.changes:
        figures.append(("Gain", f"{_number(option.gain)} for a price of {_number(option.price)}"))
    return figures


def _purchase_title(advice: Advice) -> str:
    budget = _number(advice.market.budget)
    return f"What to buy for {budget}" if advice.purchase else f"Nothing that was weighed gains for {budget}"


def _assumptions(advice: Advice) -> Iterator[str]:
    market = advice.market
    yield f"Each figure is from a plan of the changed mesh; {advice.planned} plans were made."
    yield "A lowest rate may be a slot off the best, since a search is not exact."
    yield (
        f"Gain counts 1 for each access point that becomes reachable, {FAILURE_WEIGHT:g} for each more that "
        f"outlives the worst failure, and {RATE_WEIGHT / market.mesh.layers[-1].mbps:.2g} for each of "
        "today's and each Mbps of the lowest rate."
    )
    yield f"Prices: {', '.join(f'{kind} {_number(price)}' for kind, price in market.prices.items())}."
    if unpriced := [kind for kind in KINDS if kind not in market.prices]:
        yield f"Not weighed, for want of a price: {', '.join(unpriced)}."
    if advice.purchase and market.budget - advice.purchase.price >= min(market.prices.values()):
        yield f"A purchase holds at most {MOST_CHANGES} changes, one of them for the rate alone."
        yield "To spend the rest of the budget, advise on its mesh."
    yield (
        f"New and mended links lose nothing. New ones span at most {market.range_m:,g} m, and the mesh file "
        "does not say which roofs can see each other, so survey them first."
        if market.range_m
        else "No link on the air shows how far one can reach, so no new one is weighed. "
        "Give --range-m for those, or a price for a dish."
    )
    yield f"Relays within {ONE_ROOF_M} m of each other need a cable, so no link between them is weighed."
    if "dish" in market.prices:
        yield f"Dishes span at most {market.dish_range_m:,g} m, and need a survey too."
    yield from assumptions(market.mesh)


def _number(value: float) -> str:
    return f"{value:,.2f}".removesuffix(".00")
