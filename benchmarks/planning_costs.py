"""Checks the simulator's cost model: the wall time of each planning job against what it is charged.

python benchmarks/planning_costs.py [MESH SCENARIO]     (with no files: 40 of the swarm's cities)
python benchmarks/planning_costs.py --backhaul          (the same cities, with backhaul)

Jobs run in planner processes, as a controller's do. The simulator's own would add its garbage collection.
Run it while the machine is busy. It exits 1 if a job took longer than it was charged.
"""

import asyncio
import functools
import gc
import json
import statistics
import sys
import tempfile
import time

from lanterncast.emulator.simulation import costs, simulation
from lanterncast.emulator.simulation.backhaul import with_backhaul
from lanterncast.emulator.simulation.random_runs import draw_run
from lanterncast.emulator.simulation.swarm import MOST_RELAYS
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import load_scenario
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.planner_worker import PlannerWorker
from lanterncast.nodes.controller.process import NICENESS
from lanterncast.record.record import RecordWriter
from lanterncast.system.garbage import collect_rarely

timings = {kind: [] for kind in ("first", *costs.JOB_S)}


def time_jobs(mesh, scenario, planner):
    answers, plan = asyncio.Queue(), functools.partial(jobs.run_job, mesh, options=planner)
    workers = {kind: PlannerWorker(plan, answers.put_nowait, nice) for kind, nice in NICENESS.items()}

    async def start():
        tasks = [asyncio.create_task(worker.run()) for worker in workers.values()]
        await asyncio.sleep(0.1)
        return tasks

    def timed_job(_, job, __):
        gc.disable()
        began = time.monotonic()
        workers[job.kind].submit(job)
        done = runner.run(answers.get())
        timings[job.kind].append((time.monotonic() - began, costs.planning_s(mesh, done)))
        gc.enable()
        return done

    install(mesh)
    gc.freeze()  # As in a controller, which is forked.
    with asyncio.Runner() as runner, tempfile.TemporaryDirectory() as out:
        _running, simulation.run_job = runner.run(start()), timed_job
        with RecordWriter(out, mesh, mode="simulate") as record:
            simulation.Simulation(mesh, scenario, record, simulation.Options(planner=planner)).play()
    gc.unfreeze()


def main():
    if len(sys.argv) == 3:
        mesh = load_mesh(sys.argv[1])
        runs = [(mesh, load_scenario(sys.argv[2], mesh), jobs.PlannerOptions())]
    else:
        runs = [draw_run(seed, MOST_RELAYS, lossy=seed % 2 == 1) for seed in range(40)]
        if "--backhaul" in sys.argv:
            runs = [(*with_backhaul(mesh, scenario, lossy=True), planner) for mesh, scenario, planner in runs]
    collect_rarely()
    jobs.warm_up()
    for run in runs:
        time_jobs(*run)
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
