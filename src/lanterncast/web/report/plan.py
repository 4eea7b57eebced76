"""The page about a plan, and the tables that its text form shares."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.score import Score, control_share, received_layers, score
from lanterncast.planner.what_if import Loss, Prospect, most_cut_off
from lanterncast.web.report.charts import Chart
from lanterncast.web.report.map import draw_map, tree_order
from lanterncast.web.report.page import (
    UNREACHABLE,
    Html,
    counted,
    layer_colour,
    layers_legend,
    legend,
    page,
    section,
    table,
    tag,
    tiles,
)

MAX_GRID_HEIGHT = 720
NAMED_ROW_HEIGHT = 12
CONTROL = -1


class Answer(NamedTuple):
    title: str
    note: str
    headings: Sequence[str]
    rows: Sequence[Sequence[object]]


def plan_figures(mesh: Mesh, plan: Plan) -> list[tuple[str, str]]:
    scored = score(mesh, plan)
    standbys = sum(len(row.slots) == 1 for row in plan.rows)
    no_path = len(mesh.access_points) - scored.access_points
    return [
        ("Floor", _floor(scored)),
        ("Short of each layer", _short(scored)),
        ("Mean rate", f"{scored.mean_mbps:g} Mbps"),
        (
            "Access points",
            f"{scored.access_points:,}" + (f", and {no_path:,} with no path" if no_path else ""),
        ),
        ("Senders", f"{scored.senders:,}, {standbys:,} of them base only"),
        ("Depth", counted(scored.depth, "hop")),
        ("Base layer's delay", f"{counted(scored.base_wraps, 'frame')} on the worst path"),
        ("Control share", f"{control_share(mesh, plan):.1%}, in a {plan.cycle_frames}-frame cycle"),
    ]


def answers(mesh: Mesh, plan: Plan, losses: list[Loss], prospects: list[Prospect]) -> Iterator[Answer]:
    yield Answer(
        "The relays whose loss would hurt most",
        "Other relays' access points: cut off for good, or dark or on fewer layers until the repair."
        " Those that take the base layer from the most come first, then those that take the most video."
        if losses
        else "No single loss takes a layer from an access point at another relay.",
        ("Relay", "Cut off", "Dark", "Fewer layers", "Mbps lost", "Repair changes", "Floor after it"),
        [
            (
                loss.relay + " (gateway)" * mesh.relays[mesh.relay_index[loss.relay]].gateway,
                *(loss.cut_off, loss.dark, loss.reduced, loss.lost_mbps),
                *(counted(loss.rows_changed, "row"), loss.floor_after),
            )
            for loss in losses
        ],
    )
    if prospects:
        named = [("this plan", Prospect(None, score(mesh, plan), most_cut_off(mesh)))]
        named += [("planned again" if p.gateway is None else f"gateway at {p.gateway}", p) for p in prospects]
        yield Answer(
            "What one more gateway would gain",
            'Each is a fresh search with the same budget, so compare a gateway with "planned again".'
            " Small differences either way are the search's noise.",
            ("", "Floor", "Short", "Mean Mbps", "Reachable", "Depth", "Worst loss cuts off"),
            [
                (name, _floor(s), _short(s), s.mean_mbps, s.access_points, s.depth, cut_off)
                for name, s, cut_off in ((name, p.score, p.most_cut_off) for name, p in named)
            ],
        )


def plan_page(mesh: Mesh, plan: Plan, losses: list[Loss], prospects: list[Prospect]) -> str:
    joined, received = mesh.hops(), received_layers(mesh, plan)
    hints = [
        f"{site.id}: layers in {layers}, out {len(row.slots)}; {counted(len(points), 'access point')}"
        for site, layers, row, points in zip(
            mesh.relays, received, plan.rows, mesh.access_points_at, strict=True
        )
    ]
    labels = {
        mesh.relay_index[p.gateway]: f"gateway at {p.gateway}?" for p in prospects if p.gateway is not None
    }
    labels |= {relay: loss.relay for loss in losses if (relay := mesh.relay_index[loss.relay]) not in labels}
    sections = [
        section("What it gives", "", tiles(plan_figures(mesh, plan))),
        section(
            "The tree",
            "Relays by the layers that they receive, and links by the layers that they pass on. Diamonds are"
            " gateways; rings mark the relays named below.",
            draw_map(mesh, plan, [k if r in joined else -1 for r, k in enumerate(received)], hints, labels),
            layers_legend(len(mesh.layers), "nothing", "no path"),
        ),
        *(
            section(answer.title, answer.note, *[table(answer.headings, answer.rows)] * bool(answer.rows))
            for answer in answers(mesh, plan, losses, prospects)
        ),
        section(
            "The slots of a frame",
            "Relays that are far enough apart send in the same slot.",
            tag("div", *_slot_charts(mesh, plan), class_="scrolls"),
        ),
    ]
    return page(mesh.name, f"epoch {plan.epoch} of a plan for {len(mesh.relays):,} relays", sections)


def _slot_charts(mesh: Mesh, plan: Plan) -> Iterator[Html]:
    top, slots = len(mesh.layers), mesh.radio.slots
    grid = np.zeros((len(plan.rows), slots), np.int8)
    for relay, row in enumerate(plan.rows):
        grid[relay, [slot for _, slot in row.turns]] = CONTROL
        for layer, own in enumerate(row.slots, start=1):
            grid[relay, list(own)] = layer
    bands = [((grid == layer).sum(axis=0), layer_colour(layer, top)) for layer in range(1, top + 1)]
    bands.append(((grid == CONTROL).sum(axis=0) / plan.cycle_frames, UNREACHABLE))
    reuse = Chart(110, slots, max(1.0, float(np.sum([counts for counts, _ in bands], axis=0).max())))
    reuse.y_axis(whole=True)
    reuse.stack(bands)
    reuse.x_axis(whole=True)
    yield reuse.svg("Relays sending in each slot")

    senders = [relay for relay in tree_order(mesh, plan) if plan.rows[relay].slots]
    table_height = min(MAX_GRID_HEIGHT, NAMED_ROW_HEIGHT * len(senders))
    by_sender = Chart(table_height, slots)
    by_sender.cells(grid[senders], lambda layer: layer_colour(layer, top) if layer else None)
    if table_height == NAMED_ROW_HEIGHT * len(senders):
        by_sender.row_names([mesh.relays[relay].id for relay in senders])
    by_sender.x_axis(whole=True)
    yield by_sender.svg("Each sender's slots, subtree by subtree")
    layers = [(layer_colour(layer, top), f"layer {layer}") for layer in range(1, top + 1)]
    yield legend([*layers, (UNREACHABLE, "control turns")])


def _floor(scored: Score) -> str:
    return f"{scored.floor} ({scored.floor_mbps:g} Mbps)"


def _short(scored: Score) -> str:
    return " / ".join(map(str, scored.short))
