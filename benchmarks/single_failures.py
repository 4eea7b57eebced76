"""Random single failures of a sender or a tree link, each from the same running city, each audited.

    python benchmarks/single_failures.py [MESH] [--failures 200] [--no-reserve] [--settle 3]

The simulation is warmed up once and forked for each failure.
"""

import argparse
import json
import multiprocessing
import os
import random
import statistics
import tempfile
from pathlib import Path

from rich.console import Console
from rich.progress import track

from lanterncast.emulator.simulation.simulation import Options, Simulation
from lanterncast.model.mesh import link
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions
from lanterncast.model.scenario import Scenario
from lanterncast.model.score import score
from lanterncast.nodes.controller.jobs import PlannerOptions
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.tools.audit.repairs import REBUILD_S
from lanterncast.video.stream.picture import DELAY_S

WATCH_S = REBUILD_S + 0.2
"""Long enough that the rows of the rebuilt reserve count."""
FIGURES = (
    "outage_s",
    "starvation_s",
    "bystanders",
    "relays_changed",
    "relays_changed_by_repairs",
    "floor_back_s",
)
warmed: Simulation


class Tape:
    """Stands in for a record and keeps the calls, for each fork to begin its own record with."""

    def __init__(self, calls=None, path=()):
        self._calls, self._path = [] if calls is None else calls, path

    def __getattr__(self, name):
        return Tape(self._calls, (*self._path, name))

    def __call__(self, *arguments):
        self._calls.append((self._path, arguments))

    def play_into(self, record):
        for path, arguments in self._calls:
            target = record
            for name in path:
                target = getattr(target, name)
            target(*arguments)


def draw_failures(simulation, count, seed):
    """Half kill a sender; half cut the link above one. Each comes at a random point between two keyframes."""
    chance, mesh, rows = random.Random(seed), simulation.mesh, simulation.plan.rows
    senders = [relay for relay, row in enumerate(rows) if row.slots and row.parent is not None]
    for number in range(count):
        relay = chance.choice(senders)
        name, above = mesh.relays[relay].id, mesh.relays[rows[relay].parent].id
        failure = ("cut", {"links": [[above, name]]}) if number % 2 else ("kill", {"relays": [name]})
        yield chance.uniform(0.5, 1.5), *failure


def try_failure(failure):
    delay_s, verb, fields = failure
    simulation, mesh = warmed, warmed.mesh
    floor = score(mesh, simulation.plan).floor
    with tempfile.TemporaryDirectory() as directory:
        with RecordWriter(directory, mesh, mode="simulate") as record:
            record.info.delay_s = DELAY_S
            simulation.record.play_into(record)
            simulation.record = record
            simulation.wait(delay_s)
            action = simulation.do(verb, **fields)
            simulation.wait(WATCH_S)
            simulation.finish()
        report = run_audit(Path(directory))
    (repair,) = report.repairs
    in_time = repair.floor_back_s is not None and repair.floor_back_s <= 3 + DELAY_S
    return {
        "failure": repair.failure,
        "promises_kept": report.all_kept,
        "outage_s": repair.outage_s,
        "starvation_s": report.longest_starvation_s,
        "bystanders": repair.bystanders,
        "relays_changed": repair.relays_changed,
        "relays_changed_by_repairs": repair.relays_changed_by_repairs,
        "floor_back_s": repair.floor_back_s,
        "worst_5s_mbps": report.worst_5s_mbps,
        "floor_missed": not in_time and best_floor_after(mesh, action) >= floor,
    }


def best_floor_after(mesh, action):
    """What a search from nothing, with no reserve, still finds."""
    down = {*action.links, *(link(dead, other) for dead in action.relays for other in mesh.neighbours[dead])}
    asked = Conditions.of(mesh)
    conditions = Conditions(asked.asks, asked.viewers, frozenset(down))
    return score(mesh, find_plan(mesh, conditions, reserve=False), conditions).floor


def summarise(results):
    def spread(key):
        values = [result[key] for result in results if result[key] is not None]
        return (
            {"min": min(values), "median": statistics.median(values), "max": max(values)} if values else None
        )

    return {
        "failures": len(results),
        "promises_broken": sum(not result["promises_kept"] for result in results),
        "share_with_no_base_picture_lost": statistics.fmean(result["outage_s"] == 0 for result in results),
        **{key: spread(key) for key in FIGURES},
        "worst_5s_mbps": spread("worst_5s_mbps"),
        "floor_possible_but_not_back_in_3_s": [r["failure"] for r in results if r["floor_missed"]],
    }


def main():
    global warmed
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", nargs="?", default=Path(__file__).parent / "cities" / "lantern-bay.json")
    parser.add_argument("--failures", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--settle", type=float, default=3, help="seconds from the warm-up to the failures")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--no-reserve", action="store_true", help="no standby senders: the controller alone")
    parser.add_argument("--each", action="store_true", help="also print a line for each failure")
    args = parser.parse_args()

    options = Options(planner=PlannerOptions(reserve=not args.no_reserve))
    warmed = Simulation(load_mesh(args.mesh), Scenario(seconds=60, seed=args.seed), Tape(), options)
    warmed.warm_up()
    warmed.wait(args.settle)
    start = score(warmed.mesh, warmed.plan)
    failures = list(draw_failures(warmed, args.failures, args.seed))
    results = []
    with multiprocessing.get_context("fork").Pool(args.workers, maxtasksperchild=1) as pool:
        tried = pool.imap(try_failure, failures)
        for result in track(
            tried, "failing", len(failures), console=Console(stderr=True), auto_refresh=False
        ):
            results.append(result)
            if args.each:
                print(json.dumps(result), flush=True)
    print(json.dumps({"senders": start.senders, "short": start.short, **summarise(results)}))
    return any(not result["promises_kept"] for result in results)


if __name__ == "__main__":
    raise SystemExit(main())
