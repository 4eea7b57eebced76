"""Sudden fades of the tree's links, in a simulated town whose links lose what real ones do.

    python -m benchmarks.fades [--seed 0] [--runs 5] [--relays 100] [--keep DIR]

Each run fades six links in turn by 60 to 99%, one way or both. With every other fade a sender is killed too.
It prints a line of JSON for each run, and exits 1 if a promise was broken.
"""

import argparse
import json
import multiprocessing
import random
import shutil
import sys
import tempfile
from functools import partial
from pathlib import Path

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.scenario import Scenario
from lanterncast.nodes.controller.jobs import warm_up
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.nights.weather import REAL, with_weather

FADES, FADE_S = 6, 4.5
RATES = 0.6, 0.7, 0.8, 0.85, 0.9, 0.94, 0.97, 0.99


def fade(city, chance, with_a_death):
    """The link leads to a relay that sends upper layers, so that others depend on it."""
    rows, names = city.plan.rows, [site.id for site in city.mesh.relays]
    trunk = [relay for relay, row in enumerate(rows) if row.parent is not None and len(row.slots) > 1]
    child, other = chance.sample(trunk, 2)
    way, rate = (rows[child].parent, child), chance.choice(RATES)
    links, one_way = [[names[end] for end in way]], chance.random() < 0.5
    if with_a_death:
        city.do("kill", relays=[names[other]])
        city.wait(chance.uniform(0, 0.8))
    drawn = city.frame, *links[0], rate, one_way
    city.do("loss", links=links, rate=rate, one_way=one_way)
    city.wait(FADE_S)
    city.do("loss", links=links, rate=min(0.1, city.mesh.way_loss.get(way, 0)))
    if with_a_death:
        city.do("restart", relays=[names[other]])
    return drawn


def play(seed, relays=100, keep=None):
    chance = random.Random(f"fades{seed}")
    mesh, _ = with_weather(chance, generate_city(relays, seed), 1, REAL)
    with tempfile.TemporaryDirectory() as out:
        with RecordWriter(out, mesh, mode="simulate", controllers=3, seed=seed) as record:
            city = Simulation(mesh, Scenario(60, seed), record)
            city.warm_up()
            city.wait(3)
            fades = [fade(city, chance, nth % 2) for nth in range(FADES)]
            city.finish()
        report = examine(Path(out)).report
        if keep:
            shutil.copytree(out, keep / str(seed))
    return {
        "seed": seed,
        "outage_s": report.longest_outage_s,
        "starvation_s": report.longest_starvation_s,
        "mbps": report.worst_served_mbps,
        "breaches": [str(breach) for breach in report.breaches[:2]],
        "fades": fades,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--relays", type=int, default=100)
    parser.add_argument("--workers", type=int, help="default: one for each core")
    parser.add_argument("--keep", type=Path, help="a folder for the records")
    args = parser.parse_args()
    warm_up()
    seeds, is_broken = range(args.seed, args.seed + args.runs), False
    with multiprocessing.Pool(args.workers) as pool:
        for run in pool.imap_unordered(partial(play, relays=args.relays, keep=args.keep), seeds):
            print(json.dumps(run), flush=True)
            is_broken |= bool(run["breaches"])
    sys.exit(is_broken)


if __name__ == "__main__":
    main()
