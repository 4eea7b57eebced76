"""Checks the simulator's cost model: the wall time of each planning job against what it is charged.

python benchmarks/planning_costs.py [MESH SCENARIO]     (with no files: 40 of the swarm's cities)

Run it while the machine is busy. It exits 1 if a job took longer than it was charged.
"""

import json
import statistics
import sys
import tempfile
import time

from lanterncast.controller import jobs
from lanterncast.model.mesh import load_mesh
from lanterncast.model.record import RecordWriter
from lanterncast.model.scenario import load_scenario
from lanterncast.testbed.simulation import costs, simulation
from lanterncast.testbed.simulation.random_runs import draw_run
from lanterncast.testbed.simulation.swarm import MOST_RELAYS

timings = {kind: [] for kind in ("first", *costs.JOB_S)}


def timed_job(mesh, job, options):
    began = time.monotonic()
    done = jobs.run_job(mesh, job, options)
    timings[job.kind].append((time.monotonic() - began, costs.planning_s(mesh, done)))
    return done


def main():
    if len(sys.argv) == 3:
        mesh = load_mesh(sys.argv[1])
        runs = [(mesh, load_scenario(sys.argv[2], mesh), jobs.PlannerOptions())]
    else:
        runs = [draw_run(seed, MOST_RELAYS, lossy=seed % 2 == 1) for seed in range(40)]
    jobs.warm_up()
    simulation.run_job = timed_job
    for mesh, scenario, planner in runs:
        with tempfile.TemporaryDirectory() as out, RecordWriter(out, mesh, mode="simulate") as record:
            simulation.Simulation(mesh, scenario, record, simulation.Options(planner=planner)).play()
    for kind in filter(timings.get, costs.JOB_S):
        took, charged = zip(*timings[kind], strict=True)
        figures = {
            "jobs": len(took),
            "took_ms": {"median": round(1000 * statistics.median(took)), "max": round(1000 * max(took))},
            "charged_ms": {
                "median": round(1000 * statistics.median(charged)),
                "max": round(1000 * max(charged)),
            },
            "undercharged_ms": [[round(1000 * t), round(1000 * c)] for t, c in timings[kind] if t > c],
        }
        print(json.dumps({kind: figures}))
    sys.exit(any(took > charged for kind in costs.JOB_S for took, charged in timings[kind]))


if __name__ == "__main__":
    main()
