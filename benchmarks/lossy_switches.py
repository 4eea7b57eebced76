"""How many large switches of epoch cost an access point a picture while links lose packets.

    python -m benchmarks.lossy_switches [SEED ...] [--losses 1 2] [--burst-ms 30] [--switches 6] [--jobs 2]

Each seed generates a city of 300 relays. Two unrelated plans for that loss take turns, unless they differ in
fewer than 60 rows. Only the layers that an access point asks for, and that both plans give it, are counted.
"""

import argparse
import multiprocessing
import tempfile
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from lanterncast.emulator.simulation import simulation
from lanterncast.model.plan import Conditions, ladder_of
from lanterncast.model.score import heard_layers
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.jobs import vet
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import SHAPES, generate_city
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running

WATCHED_S, LARGE_ROWS = 2 + DELAY_S, 60


def two_plans(mesh, conditions=None):
    return [find_plan(mesh, conditions, steps=5, seed=seed, turns=install(mesh).turns) for seed in (1, 2)]


def relays_that_fall(mesh, plans, ladder, directory, switches, **loss):
    """For each switch, the relays whose access points lacked a layer in the next `WATCHED_S`."""
    plans = [replace(plan, ladder=ladder) for plan in plans]
    kept = [*map(min, *(heard_layers(mesh, plan) for plan in plans))]

    def run_job(mesh, job, options):
        return vet(mesh, job, job.plan if job.plan.rows == plans[0].rows else plans[0])

    def short():
        return {p.relay for p in mesh.access_points if city.layers(p.relay) < min(p.asks, kept[p.relay])}

    with patch.object(simulation, "run_job", run_job), running(mesh, directory, first_plan=plans[0]) as city:
        city.do("loss", **loss)
        city.wait(1.5)
        for _ in range(switches):
            plans.reverse()
            while city.plan.rows != plans[0].rows:
                city.step()
            fallen = set()
            for _ in range(round(10 * WATCHED_S)):
                city.wait(0.1)
                fallen |= short()
            yield fallen


def measure(case, switches, burst_ms):
    seed, percent = case
    mesh = generate_city(300, seed, SHAPES[seed % len(SHAPES)])
    loss = {"rate": percent / 100} | ({"burst_ms": burst_ms} if burst_ms else {})
    believed = percent / 100
    plans = two_plans(
        mesh, replace(Conditions.of(mesh), losses=tuple((ends, believed) for ends in mesh.links))
    )
    if sum(a.slots != b.slots for a, b in zip(*(plan.rows for plan in plans), strict=True)) < LARGE_ROWS:
        return []
    ladder = tuple(map(min, *(ladder_of(mesh, plan) for plan in plans)))
    with tempfile.TemporaryDirectory() as folder:
        return [*map(len, relays_that_fall(mesh, plans, ladder, Path(folder), switches, **loss))]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", nargs="*", type=int, default=range(1, 7))
    parser.add_argument("--losses", nargs="+", type=float, default=(1, 2), help="in percent")
    parser.add_argument("--burst-ms", type=float, default=0)
    parser.add_argument("--switches", type=int, default=6)
    parser.add_argument("--jobs", type=int, default=2)
    given = parser.parse_args()
    cases, every = [(seed, percent) for seed in given.seeds for percent in given.losses], []
    with multiprocessing.Pool(given.jobs) as pool:
        results = pool.imap(partial(measure, switches=given.switches, burst_ms=given.burst_ms), cases)
        for (seed, percent), counts in zip(cases, results, strict=True):
            print(f"seed {seed} at {percent:g}%: relays that fell at each switch: {counts}", flush=True)
            every += counts
    print(f"{sum(map(bool, every))} of {len(every)} switches cost a picture")


if __name__ == "__main__":
    main()
