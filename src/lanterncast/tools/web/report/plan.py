"""The page about a plan, and the tables that its text form shares."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from lanterncast.model.left_out import leaves_out
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder, Plan
from lanterncast.model.score import (
    control_share,
    is_across,
    left_out_words,
    mean_rate_mbps,
    reachable,
    tree_links,
)
from lanterncast.nodes.controller.recovery import delay_warning, longest_recovery_s, recovery_warning
from lanterncast.planner.time_reach import guard_warning
from lanterncast.planner.what_if import (
    Loss,
    Prospect,
    conditions_of,
    layers_under_loss,
    most_cut_off,
    score_under_loss,
)
from lanterncast.tools.web.report.charts import Chart
from lanterncast.tools.web.report.map import draw_map, tree_order
from lanterncast.tools.web.report.page import (
    UNREACHABLE,
    Html,
    counted,
    glossary,
    layer_colour,
    layers_legend,
    legend,
    page,
    section,
    table,
    tag,
    tiles,
)
from lanterncast.video.stream.picture import DELAY_S

MAX_GRID_HEIGHT = 720
NAMED_ROW_HEIGHT = 12
CONTROL = -1
WORDS = ("rate", "thinned", "floor", "short", "dark")


class Answer(NamedTuple):
    title: str
    note: str
    headings: Sequence[str]
    rows: Sequence[Sequence[object]]


def thinning(mesh: Mesh, ladder: Ladder) -> str:
    thinned = [
        f"layer {number} thinned to {slots} of its {whole} slots"
        for number, (slots, whole) in enumerate(zip(ladder, mesh.whole_ladder, strict=True), 1)
        if slots < whole
    ]
    return ", ".join(thinned) or "no layer thinned"


def warnings(mesh: Mesh, plan: Plan) -> list[str]:
    """What every form of `plan` and `explain` must say beside its figures."""
    slow = recovery_warning(mesh, plan) or delay_warning(mesh, plan, DELAY_S)
    found = [guard_warning(mesh, plan), slow, *assumptions(mesh)]
    return list(dict.fromkeys(filter(None, found)))


def assumptions(mesh: Mesh) -> list[str]:
    """The capacities that every figure takes on trust."""
    found = []
    if guessed := sum(each.assumed for each in mesh.backhaul):
        found.append(
            f"The mbps of {counted(guessed, 'backhaul link')} was assumed at import. Put the real figures in "
            'the mesh file, and remove their "assumed".'
        )
    if mesh.slow_links:
        (a, b), mbps = min(mesh.slow_links, key=lambda rated: rated[1])
        found.append(
            f"The map rated {counted(len(mesh.slow_links), 'link')} below the channel, down to {mbps:g} Mbps "
            f"from {mesh.relays[a].id} to {mesh.relays[b].id}. Plans take every link to keep up with the "
            "channel, so the real rate may be lower."
        )
    return found


def backhaul_words(mesh: Mesh, plan: Plan) -> str:
    used = sum(is_across(mesh, plan, *way) for way in tree_links(mesh, plan))
    return f"the tree takes {used:,} of {counted(len(mesh.backhaul), 'link')}"


def plan_figures(mesh: Mesh, plan: Plan) -> list[tuple[str, str]]:
    scored = score_under_loss(mesh, plan)
    standbys, seconds = sum(len(row.slots) == 1 for row in plan.rows), longest_recovery_s(mesh, plan)
    no_path, left_out = len(mesh.access_points) - scored.access_points, left_out_words(mesh, scored)
    return [
        ("Lowest rate", f"{scored.floor_mbps:g} Mbps, which {left_out}"),
        ("Layers", thinning(mesh, scored.ladder)),
        ("Floor", f"{counted(scored.floor, 'whole layer')}, which {left_out}"),
        ("Short of each layer", " / ".join(map(str, scored.short))),
        ("Mean rate", f"{mean_rate_mbps(mesh, scored):g} Mbps"),
        ("Layers sent", f"{scored.mean_mbps:g} Mbps on average; none gets more than it asks for"),
        (
            "Access points",
            f"{scored.access_points:,}" + (f", and {no_path:,} with no usable path" if no_path else ""),
        ),
        (
            "Relays that send",
            f"{scored.senders:,}{' on the air' * bool(mesh.backhaul)}, {standbys:,} of them base only",
        ),
        *([("Backhaul", backhaul_words(mesh, plan))] if mesh.backhaul else []),
        ("Depth", counted(scored.depth, "hop")),
        ("Base layer's delay", f"{counted(scored.base_wraps, 'frame')} on the worst path"),
        *([("Longest outage", f"about {seconds:g} s, if everything reboots")] if seconds else []),
        ("Control turns", f"{control_share(mesh, plan):.1%} of slots, in a {plan.cycle_frames}-frame cycle"),
    ]


def answers(mesh: Mesh, plan: Plan, losses: list[Loss], prospects: list[Prospect]) -> Iterator[Answer]:
    everyone = len(mesh.access_points)
    yield Answer(
        "The relays whose loss would hurt most",
        "Of other relays' access points, those cut off have no path left, and go dark. The unfed hear"
        " nothing until the plan is repaired, but their viewers play on if that comes within the delay."
        " A run then searches on, and often soon has a higher rate than that first repair gives."
        " A run makes and changes its own plans, so to learn about one, explain an epoch of its record."
        if losses
        else "No single loss takes a layer from an access point at another relay.",
        ("Relay", "Cut off", "Unfed", "Fewer layers", "Mbps lost", "Lowest rate once repaired"),
        [
            (
                loss.relay + " (gateway)" * mesh.relays[mesh.relay_index[loss.relay]].gateway,
                *(loss.cut_off, loss.unfed, loss.reduced, loss.lost_mbps),
                f"{loss.mbps_after:g} Mbps, which {leaves_out(loss.left_out_after, everyone)}",
            )
            for loss in losses
        ],
    )
    if prospects:
        named = [
            ("this plan", Prospect(None, score_under_loss(mesh, plan), most_cut_off(mesh, plan.drained)))
        ]
        named += [("planned again" if p.gateway is None else f"gateway at {p.gateway}", p) for p in prospects]
        yield Answer(
            "What one more gateway would gain",
            'Each is a fresh search with the same budget, so compare a gateway with "planned again".'
            " Small differences either way are the search's noise.",
            ("Plan", "Lowest rate", "Mean rate", "Access points", "Depth", "Worst loss cuts off"),
            [
                (
                    name,
                    f"{s.floor_mbps:g} Mbps, which {left_out_words(mesh, s)}",
                    f"{mean_rate_mbps(mesh, s):g} Mbps",
                    s.access_points,
                    s.depth,
                    cut_off,
                )
                for name, s, cut_off in ((name, p.score, p.most_cut_off) for name, p in named)
            ],
        )


def plan_page(mesh: Mesh, plan: Plan, losses: list[Loss], prospects: list[Prospect]) -> str:
    joined, received = reachable(mesh, conditions_of(mesh, plan)), layers_under_loss(mesh, plan)
    hints = [
        f"{site.id}: layers in {layers}, out {row.most_layers}; {counted(len(points), 'access point')}"
        for site, layers, row, points in zip(
            mesh.relays, received, plan.rows, mesh.access_points_at, strict=True
        )
    ]
    labels = {
        mesh.relay_index[p.gateway]: f"gateway at {p.gateway}?" for p in prospects if p.gateway is not None
    }
    labels |= {relay: loss.relay for loss in losses if (relay := mesh.relay_index[loss.relay]) not in labels}
    sections = [
        section("What it gives", " ".join(warnings(mesh, plan)), tiles(plan_figures(mesh, plan))),
        section(
            "The tree",
            "Relays by the layers that they receive, and links by the layers that they pass on. Diamonds are"
            " gateways; rings mark the relays named below."
            + " Dashed lines are backhaul."
            * bool(mesh.backhaul),
            draw_map(mesh, plan, [k if r in joined else -1 for r, k in enumerate(received)], hints, labels),
            layers_legend(len(mesh.layers), "nothing", "no usable path"),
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
        section("What the words mean", "", glossary(*WORDS)),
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
