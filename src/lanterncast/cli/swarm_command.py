"""`lanterncast swarm`: random cities under random faults, each run audited."""

import argparse
import os
from functools import partial
from pathlib import Path

import msgspec

from lanterncast.cli.progress import progress_bar
from lanterncast.emulator.simulation.swarm import MOST_RELAYS, Outcome, run_seed, run_seeds
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import MAX_RELAYS
from lanterncast.nodes.controller.recovery import AIM_S
from lanterncast.record.record import check_unused

MOST_RUNS = 100_000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=0, help="the first run's seed (default: 0)")
    how_many = parser.add_mutually_exclusive_group()
    how_many.add_argument("--runs", type=int, default=100, help="how many seeds to run (default: 100)")
    how_many.add_argument("--out", type=Path, metavar="DIR", help="replay that one seed, and keep its record")
    parser.add_argument(
        "--relays",
        type=int,
        default=MOST_RELAYS,
        help=f"the size of the largest city (default: {MOST_RELAYS})",
    )
    parser.add_argument(
        "--lossy", action="store_true", help="also draw hubs, mixed link qualities and bursts"
    )
    parser.add_argument(
        "--head-ends", type=int, choices=(1, 2), default=1, help="2 adds a standby, and faults of both"
    )
    parser.add_argument(
        "--absences", action="store_true", help="also keep a district away for minutes or hours"
    )
    parser.add_argument("--maintenance", action="store_true", help="also drain, guarantee and apply")
    parser.add_argument("--growth", action="store_true", help="also add roofs, links and gateways")
    parser.add_argument("--backhaul", action="store_true", help="also draw backhaul links, and their faults")
    parser.add_argument("--notices", action="store_true", help="also give notices, and check who has them")
    parser.add_argument("--long-naps", action="store_true", help="let relays nap as in a very large city")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--workers", type=int, default=cores, help="default: one for each core")


def run(args: argparse.Namespace) -> int:
    limits = {"seed": (0, 2**62), "runs": (1, MOST_RUNS), "relays": (1, MAX_RELAYS - 1), "workers": (1, 1024)}
    for option, (least, most) in limits.items():
        if not least <= getattr(args, option) <= most:
            raise UserError(f"--{option} must be from {least} to {most}")
    kind = {
        "lossy": args.lossy,
        "head_ends": args.head_ends,
        "absences": args.absences,
        "maintenance": args.maintenance,
        "growth": args.growth,
        "backhaul": args.backhaul,
        "notices": args.notices,
        "long_naps": args.long_naps,
    }
    if args.out:
        check_unused(args.out)
        runs, total = iter([run_seed(args.seed, args.relays, args.out, **kind)]), 1
    else:
        seeds = range(args.seed, args.seed + args.runs)
        play = partial(run_seed, most_relays=args.relays, **kind)
        runs, total = run_seeds(play, seeds, min(args.workers, args.runs)), args.runs
    outcomes = []
    with progress_bar() as bar:
        for outcome in bar.track(runs, total, description="simulating"):
            outcomes.append(outcome)
            if outcome.problems and not args.json:
                more = f" (and {len(outcome.problems) - 1} more)" if outcome.problems[1:] else ""
                print(f"seed {outcome.seed}: {outcome.problems[0]}{more}", flush=True)
    return _summarise(outcomes, args)


def _summarise(outcomes: list[Outcome], args: argparse.Namespace) -> int:
    ran = [outcome for outcome in outcomes if not outcome.unplannable]
    failed = [outcome for outcome in ran if outcome.problems]
    unjudged = {each.seed: each.unjudged_ap_s for each in ran if each.unjudged_ap_s and not each.problems}
    clean, refused = len(ran) - len(failed) - len(unjudged), len(outcomes) - len(ran)
    air_s = round(sum(outcome.seconds for outcome in ran))
    outage_s = max((outcome.longest_outage_s for outcome in ran), default=0)
    slow = sum(outcome.longest_outage_s > AIM_S for outcome in ran)
    dark_ap_s = round(sum(outcome.dark_ap_s for outcome in ran))
    if args.json:
        summary: dict[str, object] = {
            "runs": len(ran),
            "air_s": air_s,
            "clean": clean,
            "unplannable": refused,
        }
        summary |= {"longest_outage_s": outage_s, "over_2_s": slow, "dark_ap_s": dark_ap_s}
        print(msgspec.json.encode(summary | {"not_judged": unjudged, "failed": failed}).decode())
        return int(bool(failed))
    print(f"{len(ran)} runs, {air_s} s of air time: {clean} clean, {len(failed)} failed")
    if unjudged:
        amount = f"{sum(unjudged.values()):.10g} access-point seconds that were not judged"
        print(f"the other {len(unjudged)} had no breach, but {amount}, first with seed {min(unjudged)}")
    print(f"the longest outage or starvation was {outage_s:g} s, and {slow} runs had one of over {AIM_S:g} s")
    print(f"access points were dark for {dark_ap_s} s in all, counting those that were out of reach")
    if refused:
        print(f"{refused} more cities were drawn in which no plan fits")
    if failed and not args.out:
        same = f"--relays {args.relays}{' --lossy' * args.lossy}{' --head-ends 2' * (args.head_ends > 1)}"
        same += " --absences" * args.absences + " --maintenance" * args.maintenance
        same += " --growth" * args.growth + " --backhaul" * args.backhaul + " --notices" * args.notices
        same += " --long-naps" * args.long_naps
        print(f"replay one with: lanterncast swarm --seed {failed[0].seed} {same} --out DIR")
    return int(bool(failed))
