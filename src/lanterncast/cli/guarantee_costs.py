"""What `plan` says of a mesh's guarantees: whether each is met, and what they cost the others."""

import dataclasses

from msgspec import Struct, structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, ladder_of
from lanterncast.model.score import guaranteed_mbps, left_out_words, mean_rate_mbps, reachable
from lanterncast.planner.bound.floor import floor_bound
from lanterncast.planner.what_if import layers_under_loss, score_under_loss

MOST_NAMED = 10


class Outcome(Struct, frozen=True):
    ap: str
    least_mbps: float
    mbps: float
    met: bool
    why_not: str


class Others(Struct, frozen=True):
    """The access points that have no guarantee."""

    floor_mbps: float
    mean_mbps: float
    note: str


def outcomes(mesh: Mesh, plan: Plan, bound_seconds: float, *, whole_layers: bool) -> list[Outcome]:
    """Those that are not met come first."""
    now, points = Conditions.of(mesh), mesh.access_points
    owed, joined = guaranteed_mbps(mesh, now), reachable(mesh, now)
    rates, layers = mesh.rates_mbps(ladder_of(mesh, plan)), layers_under_loss(mesh, plan)
    gets = {point: rates[min(points[point].asks, layers[points[point].relay])] for point in owed}
    why = "no plan was found that meets it beside the base layer and any other guarantees"
    if least := min((owed[p] for p in owed if gets[p] < owed[p] and points[p].relay in joined), default=0):
        asks = tuple(asks if owed.get(point, 0) >= least else 1 for point, asks in enumerate(now.asks))
        alone = structs.replace(now, asks=asks)
        if floor_bound(mesh, alone, seconds=bound_seconds, whole_layers=whole_layers).mbps < least:
            why = "the guarantees cannot all be met, even if everybody else gets only the base layer"

    def outcome(point: int) -> Outcome:
        at, met = points[point], gets[point] >= owed[point]
        why_not = why if at.relay in joined else "it cannot be met, with no usable path to a gateway"
        return Outcome(at.id, at.least_mbps, gets[point], met, why_not * (not met))

    return sorted(map(outcome, owed), key=lambda each: each.met)


def others(mesh: Mesh, plan: Plan) -> Others:
    rest = dataclasses.replace(mesh, access_points=tuple(p for p in mesh.access_points if not p.least_mbps))
    scored = score_under_loss(rest, plan)
    return Others(scored.floor_mbps, mean_rate_mbps(rest, scored), left_out_words(rest, scored))


def in_words(found: list[Outcome], paying: Others | None, free: Others | None) -> list[str]:
    lines = [
        f"{each.ap} is guaranteed {each.least_mbps:g} Mbps and gets {each.mbps:g}: {each.why_not or 'met'}"
        for each in found[:MOST_NAMED]
    ]
    if rest := found[MOST_NAMED:]:
        lines.append(
            f"and {len(rest):,} more guarantees, of which {sum(each.met for each in rest):,} are met"
        )
    if paying and free:
        lines.append(
            f"the others' lowest rate is {paying.floor_mbps:g} Mbps with the guarantees and "
            f"{free.floor_mbps:g} without, which {paying.note}; "
            f"their mean is {paying.mean_mbps:g} and {free.mean_mbps:g}"
        )
    return lines
