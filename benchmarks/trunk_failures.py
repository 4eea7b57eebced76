"""Senders of the highest layer die, each alone, and the leader's jobs follow with no air in between.

python -m benchmarks.trunk_failures MESH [--plan PLAN] [--failures 40] [--seed 1] [--in-turn]

After the repair, searches run until the lowest rate is back, once in each style at most. One improvement then
mends the reserve. Rows are counted as the audit counts them. A repair's time is by the wall clock, and
includes checking it and passing it to and from a planner process's form, but not the store's write.
"""

import argparse
import random
import time

import msgspec
from msgspec.structs import replace

from benchmarks.repair import Figures, changed
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions, load_plan
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.effects import PlanJob
from lanterncast.planner.local.climb import STYLES
from lanterncast.planner.local.draft import Draft
from lanterncast.system.garbage import collect_rarely


def passed(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def run(mesh, job):
    return passed(jobs.run_job(mesh, passed(job), jobs.PlannerOptions()))


def settled(mesh, plan):
    while (done := run(mesh, PlanJob("improve", plan, Conditions.of(mesh), 0))).plan != plan:
        plan = done.plan
    return done


def fail(mesh, before, conditions, figures):
    began = time.monotonic()
    done = run(mesh, PlanJob("repair", before.plan, conditions, 0))
    figures["repair, ms"].append(1000 * (time.monotonic() - began))
    plans = [before.plan, done.plan]
    figures["Mbps, repaired"].append(done.floor_mbps)
    figures["rows, repaired"].append(changed(mesh, *plans))
    job = PlanJob("search", done.plan, conditions, 0, lossless=True, enough_mbps=before.floor_mbps)
    for style in range(len(STYLES)):
        if done.floor_mbps < before.floor_mbps:
            done = run(mesh, replace(job, plan=done.plan, seed=style, style=style, lead=done.lead))
            plans.append(done.plan)
    figures["Mbps, won back"].append(done.floor_mbps)
    figures["rows, won back"].append(changed(mesh, *plans))
    done = run(mesh, PlanJob("improve", done.plan, conditions, 0, earlier=before.plan, lossless=True))
    figures["rows, with the reserve"].append(changed(mesh, *plans, done.plan))
    draft = Draft(mesh, done.plan, conditions)
    figures["gaps in the standbys"].append(draft.gaps())
    figures["depth"].append(draft.depth.max())
    return done


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh")
    parser.add_argument("--plan", help="by default, a cluster's first")
    parser.add_argument("--failures", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--in-turn", action="store_true", help="the dead stay dead")
    args = parser.parse_args()
    mesh, chance, figures = load_mesh(args.mesh), random.Random(args.seed), Figures()
    jobs.warm_up()
    collect_rarely()  # As a controller does.
    first = PlanJob("first", None, Conditions.of(mesh), 0)
    before = settled(mesh, load_plan(args.plan, mesh) if args.plan else run(mesh, first).plan)
    title = f"{mesh.name}, from {before.floor_mbps} Mbps: median / 99th percentile / most"
    for _ in range(args.failures):
        draft, now = Draft(mesh, before.plan, before.job.conditions), before.job.conditions
        trunks = (draft.live & (draft.level == draft.level.max()) & (draft.parent >= 0)).nonzero()[0].tolist()
        dead = now.down_links | mesh.links_at([chance.choice(trunks)])
        after = fail(mesh, before, replace(now, down_links=dead), figures)
        before = after if args.in_turn else before
    figures.show(title)


if __name__ == "__main__":
    main()
