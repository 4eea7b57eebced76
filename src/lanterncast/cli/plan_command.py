"""`lanterncast plan`: the fairest plan found for a mesh, and how far from the best it can be."""

import argparse
import json
import math
from pathlib import Path

from msgspec import structs, to_builtins

from lanterncast.cli import guarantee_costs
from lanterncast.cli.arguments import add_planning
from lanterncast.cli.progress import progress_bar
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import USABLE_LOSS, Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions, Plan, plan_json
from lanterncast.model.score import (
    Score,
    control_share,
    left_out_words,
    mean_rate_mbps,
    reachable,
    score_figures,
)
from lanterncast.nodes.controller.recovery import longest_recovery_s
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.bound.floor import Bound, floor_bound
from lanterncast.planner.methods import METHODS
from lanterncast.planner.own_scheduler import own_plan
from lanterncast.planner.search.first_plan import PlannerBug, warm_up
from lanterncast.planner.what_if import score_under_loss
from lanterncast.tools.web.report.plan import assumptions, backhaul_words, thinning, warnings

DEFAULT_SECONDS = 10
BOUND_SHARE, MOST_BOUND_SECONDS = 0.25, 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("mesh", type=Path, help="the mesh file")
    parser.add_argument("--out", type=Path, required=True, metavar="PLAN", help="where to write the plan")
    parser.add_argument(
        "--seconds", type=float, metavar="S", help=f"how long to search at most (default: {DEFAULT_SECONDS})"
    )
    parser.add_argument(
        "--steps", type=int, metavar="N", help="search for N steps instead: a seed then always gives one plan"
    )
    parser.add_argument("--seed", type=int, default=0, help="for the search's random choices (default: 0)")
    add_planning(parser)
    parser.add_argument("--unordered", action="store_true", help="do not order slots, to see the delay")
    parser.add_argument(
        "--bound-seconds",
        type=float,
        metavar="S",
        help=f"for ruling out a higher rate (default: a quarter of --seconds, up to {MOST_BOUND_SECONDS})",
    )


def run(args: argparse.Namespace) -> int:
    for option in ("seconds", "steps", "bound_seconds"):
        if (value := getattr(args, option)) is not None and not 0 <= value < math.inf:
            raise UserError(f"--{option.replace('_', '-')} must be a number, 0 or more")
    mesh = load_mesh(args.mesh)
    if args.out.is_dir() or not args.out.parent.is_dir():
        raise UserError(f"{args.out}: not a file in an existing folder")
    if args.out.exists() and args.out.samefile(args.mesh):
        raise UserError(f"{args.out}: that is the mesh file; choose another name for the plan")
    seconds = DEFAULT_SECONDS if args.seconds is None and args.steps is None else args.seconds
    bound_seconds = args.bound_seconds
    if bound_seconds is None:
        bound_seconds = min(
            MOST_BOUND_SECONDS, BOUND_SHARE * (DEFAULT_SECONDS if seconds is None else seconds)
        )

    with progress_bar() as bar:
        task = bar.add_task("loading the search (the first time, compiling it)", total=None)
        warm_up()

        def planned(now: Conditions, words: str) -> Plan:
            if args.method not in METHODS:
                return own_plan(args.method, mesh, now, whole_layers=args.whole_layers)
            return best_plan(
                mesh,
                now,
                seconds=seconds,
                steps=args.steps,
                seed=args.seed,
                reserve=not args.no_reserve,
                method=args.method,
                whole_layers=args.whole_layers,
                ordered=not args.unordered,
                progress=lambda spent, mbps: bar.update(
                    task, description=f"{words}: {mbps:g} Mbps", completed=spent, total=1
                ),
            )

        try:
            plan, free = planned(now := Conditions.of(mesh), "searching"), None
            if 0 < len(mesh.least_mbps) < len(mesh.access_points):
                free = planned(structs.replace(now, least_mbps=()), "searching without the guarantees")
        except PlannerBug as fault:
            bar.console.print(f"lanterncast: no plan written, because of a bug: {fault}", markup=False)
            return 1
        args.out.write_bytes(plan_json(plan, mesh))
        bar.remove_task(task)
        bar.add_task("looking for a bound on the rate", total=None)
        result = score_under_loss(mesh, plan)
        bound = floor_bound(
            mesh, reached_mbps=result.floor_mbps, seconds=bound_seconds, whole_layers=args.whole_layers
        )
        found = guarantee_costs.outcomes(mesh, plan, bound_seconds, whole_layers=args.whole_layers)
        paying, unpaid = (
            guarantee_costs.others(mesh, each) if free and each else None for each in (plan, free)
        )
    if args.json:
        costs = {"guarantees": found, "others": paying, "others_without_guarantees": unpaid} if found else {}
        print(json.dumps(_figures(mesh, plan, result, bound) | to_builtins(costs)))
    else:
        lines = _lines(mesh, plan, result, bound) + guarantee_costs.in_words(found, paying, unpaid)
        print(*lines, f"wrote {args.out}", sep="\n")
    return 0


def _lines(mesh: Mesh, plan: Plan, result: Score, bound: Bound) -> list[str]:
    verdict = "proven best" if bound.mbps <= result.floor_mbps else f"at most {bound.mbps:g}"
    verdict = "on assumed capacities" if assumptions(mesh) else verdict
    seconds = longest_recovery_s(mesh, plan)
    recovery = [f"worst recovery of the base layer: {seconds:g} s, if everything reboots"]
    left_out = left_out_words(mesh, result)
    lines = [
        f"{result.floor_mbps:g} Mbps, {verdict}, which {left_out}: "
        f"each of {result.access_points} access points gets that, or all that it asks for"
        if result.access_points
        else f"0 Mbps: no access point has a usable path to a gateway, so that {left_out}",
        *([bound.reason] if bound.relays else []),
        f"ladder {list(result.ladder)}: {thinning(mesh, result.ladder)}",
        f"floor {result.floor} in whole layers, which {left_out}; short by layer {list(result.short)}; "
        f"mean rate {mean_rate_mbps(mesh, result):g} Mbps",
        f"{result.senders} of {len(mesh.relays)} relays send{' on the air' * bool(mesh.backhaul)}; "
        f"tree depth {result.depth}; "
        f"base wraps {result.base_wraps}",
        *([f"backhaul: {backhaul_words(mesh, plan)}"] if mesh.backhaul else []),
        f"control: cycle of {plan.cycle_frames} frames, {control_share(mesh, plan):.1%} of the slots",
        *(warnings(mesh, plan) or recovery),
    ]
    reasons = (
        "left out, with no path to a gateway",
        f"not counted, behind links that lose over {USABLE_LOSS:.0%}"
        + " or are too thin" * bool(mesh.backhaul),
    )
    for why, (relays, points) in zip(reasons, _uncounted(mesh), strict=True):
        if relays:
            lines.append(f"{why}: {relays} relays and {points} access points")
    return lines


def _uncounted(mesh: Mesh) -> list[tuple[int, int]]:
    """How many relays and access points have no path, and how many have no usable one."""
    joined = set(mesh.hops())
    groups = set(range(len(mesh.relays))) - joined, joined - set(reachable(mesh, Conditions.of(mesh)))
    return [(len(group), sum(len(mesh.access_points_at[relay]) for relay in group)) for group in groups]


def _figures(mesh: Mesh, plan: Plan, result: Score, bound: Bound) -> dict[str, object]:
    no_path, unusable = _uncounted(mesh)
    return {name: value for name, value in score_figures(mesh, result).items() if name != "rank"} | {
        "access_points_left_out": len(mesh.access_points) - result.access_points,
        "cycle_frames": plan.cycle_frames,
        "control_share": control_share(mesh, plan),
        "relays_without_path": no_path[0],
        "access_points_without_path": no_path[1],
        "relays_behind_unusable_links": unusable[0],
        "access_points_behind_unusable_links": unusable[1],
        "warnings": warnings(mesh, plan),
        "worst_recovery_s": longest_recovery_s(mesh, plan),
        "floor_bound": bound.floor,
        "floor_mbps_bound": bound.mbps,
        "capacities_assumed": bool(assumptions(mesh)),
        "bound_reason": bound.reason,
        "bottleneck": [mesh.relays[relay].id for relay in bound.relays],
        "missing_slots": bound.missing_slots,
    }
