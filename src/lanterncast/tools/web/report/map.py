"""A mesh and its plan as an SVG map."""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan, children_of
from lanterncast.model.score import is_across, layers_passed, tree_links
from lanterncast.tools.web.report.charts import WIDTH, round_step
from lanterncast.tools.web.report.page import Html, layer_colour, tag

MAX_HEIGHT, MARGIN = 760, 34
INK = "#e9edf7"
SMALL = (340, 240)
MAX_LINKS_DRAWN = 20_000
CLOSE_UP_RELAYS, CLOSE_UP_GAIN = 100, 1.8
LABEL_ROOM = (40, 14)


def tree_order(mesh: Mesh, plan: Plan | None) -> list[int]:
    """Every relay, each subtree together and after its root."""
    children = children_of(plan) if plan else [[] for _ in mesh.relays]
    order: dict[int, None] = {}
    todo = [*reversed(range(len(mesh.relays))), *reversed(mesh.gateways)]
    while todo:
        if (relay := todo.pop()) not in order:
            order[relay] = None
            todo += reversed(children[relay])
    return list(order)


def draw_map(
    mesh: Mesh, plan: Plan | None, layers: Sequence[int], hints: Sequence[str], labels: Mapping[int, str]
) -> Html:
    """Each relay is coloured by its `layers` (-1 if out of reach). Those with `labels` are ringed.

    Where a few far roofs squeeze the rest together, a close-up follows.
    """
    places = np.array([(site.x, -site.y) for site in mesh.relays])
    whole, middle = np.percentile(places, (0, 100), axis=0), np.percentile(places, (6, 94), axis=0)
    markup = _draw(mesh, plan, layers, hints, labels, places, whole)
    if len(places) >= CLOSE_UP_RELAYS and _scale(middle) > CLOSE_UP_GAIN * _scale(whole):
        return Html(markup + tag("h3", "Close-up") + _draw(mesh, plan, layers, hints, labels, places, middle))
    return markup


def draw_works(
    mesh: Mesh,
    colours: Sequence[str],
    works: Sequence[Sequence[int]],
    helped: Sequence[int],
    ink: str,
    name: str,
) -> Html:
    """A small map that fits a phone. Each of `works` is a relay or two, and most of `helped` are in view."""
    places = np.array([(site.x, -site.y) for site in mesh.relays])
    ends = list(dict.fromkeys(relay for work in works for relay in work))
    bulk = np.percentile(places[list(helped) or ends], (10, 90), axis=0)
    corners = np.percentile(np.concatenate((places[ends], bulk)), (0, 100), axis=0)
    scale = _scale(corners, SMALL)
    points = ((places - corners.mean(axis=0)) * scale + np.divide(SMALL, 2)).round(1)
    seen, at = ((points >= 0) & (points <= SMALL)).all(axis=1), points.tolist()
    shown = np.flatnonzero(seen).tolist()
    links = [(a, b) for a, b in mesh.links if seen[a] or seen[b]]
    parts = [_lines(at, links if len(links) <= MAX_LINKS_DRAWN else (), stroke="#2b3657", stroke_width=0.8)]
    parts += _backhaul(at, [each.pair for each in mesh.backhaul], stroke="#2b3657", stroke_width=0.8)
    width = min(7, max(2, 60 / math.sqrt(len(shown))))
    for colour in sorted(set(colours), key=lambda each: any(colours[relay] == each for relay in helped)):
        dots = [(relay, relay) for relay in shown if colours[relay] == colour]
        parts.append(_lines(at, dots, stroke=colour, stroke_width=width))
    parts += [_diamond(at[relay], mesh.relays[relay].id) for relay in mesh.gateways if seen[relay]]
    parts.append(_lines(at, ((work[0], work[-1]) for work in works), stroke=ink, stroke_width=3))
    parts += _rings([(at[relay][0], at[relay][1], mesh.relays[relay].id) for relay in ends], SMALL[0], ink)
    parts += _scale_bar(scale, *SMALL)
    style = "background:#090d18;border-radius:8px;max-width:560px"
    return tag("svg", *parts, viewBox="0 0 {} {}".format(*SMALL), role="img", aria_label=name, style=style)


def _scale(corners: NDArray[np.float64], size: tuple[int, int] = (WIDTH, MAX_HEIGHT)) -> float:
    """Pixels a metre, to fit the box with these corners."""
    return float(np.min((np.array(size) - 2 * MARGIN) / np.ptp(corners, axis=0).clip(100)))


def _draw(
    mesh: Mesh,
    plan: Plan | None,
    layers: Sequence[int],
    hints: Sequence[str],
    labels: Mapping[int, str],
    places: NDArray[np.float64],
    corners: NDArray[np.float64],
) -> Html:
    scale = _scale(corners)
    height = round(np.ptp(corners[:, 1]) * scale + 2 * MARGIN)
    points = ((places - corners.mean(axis=0)) * scale + (WIDTH / 2, height / 2)).round(1).tolist()
    radius = round(min(6.0, max(1.1, 95 / math.sqrt(len(points)))), 1)
    top = len(mesh.layers)
    parts = [
        _lines(
            points,
            mesh.standing_links if len(mesh.links) <= MAX_LINKS_DRAWN else (),
            stroke="#1d263f",
            stroke_width=0.8,
        ),
        *_backhaul(
            points, [each.pair for each in mesh.standing_backhaul], stroke="#2b3657", stroke_width=0.8
        ),
    ]
    if plan is not None:
        branches: dict[tuple[int, bool], list[Link]] = {}
        across: dict[int, list[Link]] = {}
        for parent, child in tree_links(mesh, plan, mesh.retired_links | mesh.links_at(mesh.retired)):
            if is_across(mesh, plan, parent, child):
                across.setdefault(layers_passed(mesh, plan, parent, child), []).append((parent, child))
                continue
            sends = len(plan.rows[child].slots)
            branches.setdefault((sends or len(plan.rows[parent].slots), sends > 0), []).append(
                (parent, child)
            )
        for (carried, trunk), links in sorted(branches.items(), key=lambda entry: entry[0][::-1]):
            width = radius * (0.2 if not trunk else 0.3 if carried == 1 else 0.6)
            parts.append(
                _lines(
                    points,
                    links,
                    stroke=layer_colour(carried, top),
                    stroke_width=width,
                    opacity=0.4 + trunk / 2,
                )
            )
        for carried, links in sorted(across.items()):
            parts += _backhaul(points, links, stroke=layer_colour(carried, top), stroke_width=radius * 0.4)
    for relay, (x, y) in enumerate(points):
        if relay in mesh.retired:
            continue
        hint, fill = tag("title", hints[relay]), layer_colour(layers[relay], top)
        sends = plan is None or bool(plan.rows[relay].most_layers)
        parts.append(tag("circle", hint, cx=x, cy=y, r=radius if sends else radius * 0.7, fill=fill))
    parts += [
        *(_diamond(points[relay], hints[relay]) for relay in mesh.gateways if relay not in mesh.retired),
        *_rings([(points[relay][0], points[relay][1], text) for relay, text in labels.items()], WIDTH, INK),
        *_scale_bar(scale, WIDTH, height),
    ]
    svg = tag("svg", *parts, viewBox=f"0 0 {WIDTH} {height}", role="img", aria_label=f"Map of {mesh.name}")
    return tag("div", svg, class_="scrolls")


def _lines(points: Sequence[Sequence[float]], links: Iterable[Link], **style: object) -> Html:
    moves = ("M{} {}L{} {}".format(*points[a], *points[b]) for a, b in links)
    return tag("path", d="".join(moves), fill="none", stroke_linecap="round", **style)


def _backhaul(points: Sequence[Sequence[float]], links: Sequence[Link], **style: object) -> list[Html]:
    drawn = 0 < len(links) <= MAX_LINKS_DRAWN
    return [_lines(points, links, stroke_dasharray="5 5", **style)] if drawn else []


def _diamond(point: Sequence[float], hint: str) -> Html:
    shape = "M{} {}m0-8l8 8-8 8-8-8z".format(*point)
    return tag("path", tag("title", hint), fill=INK, d=shape, stroke="#090d18", stroke_width=2)


def _rings(labels: list[tuple[float, float, str]], width: int, ink: str) -> Iterable[Html]:
    """A label that would cover an earlier one is left out."""
    written: list[tuple[float, float]] = []
    yield from (tag("circle", cx=x, cy=y, r=10, fill="none", stroke=ink) for x, y, _ in labels)
    for x, y, text in labels:
        if all(abs(x - u) > LABEL_ROOM[0] or abs(y - v) > LABEL_ROOM[1] for u, v in written):
            written.append((x, y))
            side = {"x": x + 13} if x < width * 0.8 else {"x": x - 13, "text_anchor": "end"}
            yield tag("text", text, y=y + 4, class_="label", **side)


def _scale_bar(scale: float, width: int, height: int) -> Iterable[Html]:
    metres = round_step(width / scale, max(6, 16 * width // WIDTH))
    yield tag("path", d=f"M4 {height - 10}v4h{metres * scale:.1f}v-4", fill="none", stroke="#98a4c0")
    yield tag("text", f"{metres:g} m" if metres < 1000 else f"{metres / 1000:g} km", x=4, y=height - 14)
