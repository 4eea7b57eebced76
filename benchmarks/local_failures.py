"""Who pays when 1 to 12% of a city's relays die at once: many simulated runs, each audited.

python -m benchmarks.local_failures [--seed 0] [--runs 12] [--links clean fair]

It prints a line of JSON for each run, then one for each kind, and exits 1 if a promise was broken.
`lost_base` counts the relays that stayed up and within reach, and whose viewers missed a base picture.
"""

import argparse
import dataclasses
import json
import math
import multiprocessing
import random
import sys
import tempfile
from itertools import product
from pathlib import Path

import numpy as np

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.scenario import Scenario
from lanterncast.model.score import heard_layers
from lanterncast.nodes.controller.jobs import warm_up
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import examine
from lanterncast.tools.maps.generate import SHAPES, generate_city

KINDS, SHARES = ("scattered", "district"), (0.01, 0.03, 0.06, 0.12)
QUANTILES, FAIR_LOSSES = (0, 0.1, 0.25, 0.5, 0.75, 0.9, 1), (0, 0.003, 0.008, 0.023, 0.052, 0.098, 0.158)
"""A sixth of what the links of seven Freifunk networks lose."""
BLOW_S, AFTERMATH_S, DRAWS = 1.0, 6.0, 50
FIGURES = "bystanders", "lost_base", "outage_s", "starvation_s", "rows"


def draw_city(kind, seed, links):
    chance = random.Random(f"{kind}{seed}")
    relays, gateways = chance.choice((300, 500, 900)), chance.choice((1, 1, 2))
    mesh = generate_city(relays, seed, SHAPES[seed % len(SHAPES)], gateways=gateways)
    rates = np.interp([chance.random() for _ in mesh.links], QUANTILES, FAIR_LOSSES).round(3).tolist()
    losses = sorted((pair, rate) for pair, rate in zip(mesh.links, rates, strict=True) if rate)
    return dataclasses.replace(mesh, link_loss=tuple(losses)) if links == "fair" else mesh


def draw_blow(kind, seed, mesh, plan):
    """The dead, and how many others the plan then leaves dark. It is drawn again while that is none."""
    chance = random.Random(f"blow-{kind}{seed}")
    roofs = [relay for relay, site in enumerate(mesh.relays) if not site.gateway]
    count, places = round(chance.choice(SHARES) * len(mesh.relays)), [(s.x, s.y) for s in mesh.relays]
    for _ in range(DRAWS):
        chance.shuffle(roofs)
        if kind == "district":
            roofs.sort(key=lambda relay, centre=places[roofs[0]]: math.dist(places[relay], centre))
        heard = heard_layers(mesh, plan, down := mesh.links_at(roofs[:count]))
        if darkened := sum(not heard[relay] for relay in mesh.hops(down)):
            break
    return [mesh.relays[relay].id for relay in roofs[:count]], darkened


def strike(city, kind, seed):
    city.warm_up()
    city.wait(BLOW_S)
    (dead, darkened), dark = draw_blow(kind, seed, city.mesh, city.plan), set()
    city.do("kill", relays=dead)
    for _ in range(city.mesh.radio.frames(AFTERMATH_S)):
        city.step()
        dark.update(city.dark())
    city.finish()
    return {"city": city.mesh.name, "dead": len(dead), "darkened": darkened, "lost_base": len(dark)}


def play(job):
    (kind, seed, _), mesh = job, draw_city(*job)
    scenario = Scenario(BLOW_S + AFTERMATH_S, seed)
    with tempfile.TemporaryDirectory() as out:
        with RecordWriter(out, mesh, mode="simulate", controllers=scenario.controllers) as record:
            figures = strike(city := Simulation(mesh, scenario, record), kind, seed)
        report = examine(Path(out)).report
    return {
        **dict(zip(("kind", "seed", "links"), job, strict=True)),
        **figures,
        "bystanders": report.repairs[0].bystanders,
        "outage_s": report.longest_outage_s,
        "starvation_s": report.longest_starvation_s,
        "rows": report.repairs[0].relays_changed,
        "worst_5s_mbps": report.worst_5s_mbps,
        "rescues": len(city.rescues),
        "breaches": [str(breach) for breach in (*report.breaches[:2], report.not_shown) if breach],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=12, help="of each kind, on each kind of links")
    parser.add_argument("--links", nargs="+", choices=("clean", "fair"), default=("clean", "fair"))
    parser.add_argument("--workers", type=int, help="default: one for each core")
    args = parser.parse_args()
    warm_up()
    runs, seeds = [], range(args.seed, args.seed + args.runs)
    with multiprocessing.Pool(args.workers, maxtasksperchild=8) as pool:
        for run in pool.imap_unordered(play, product(KINDS, seeds, args.links)):
            print(json.dumps(run), flush=True)
            runs.append(run)
    for kind, links in product(KINDS, args.links):
        alike = [run for run in runs if (run["kind"], run["links"]) == (kind, links)]
        spread = {key: np.percentile([run[key] for run in alike], (50, 90, 100)) for key in FIGURES}
        figures = {key: values.round(2).tolist() for key, values in spread.items()}
        rescued = sum(run["rescues"] > 0 for run in alike)
        print(json.dumps({f"{kind}, {links}: median, p90, most": figures, "rescued": rescued}))
    sys.exit(any(run["breaches"] for run in runs))


if __name__ == "__main__":
    main()
