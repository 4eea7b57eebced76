"""What real viewers get in a scenario, by their own bytes and clocks. `festival.py --watched N` starts it.

One viewer at each of N access points asks for every layer on /watch, and stays to the end. Every copy of a
picture is compared with every other, and a sample is decoded and compared with the source. Once its standard
input closes, it reads the run's events, prints the figures, and exits 1 if a byte was wrong.

A viewer's layers are read from each picture's VP9 header. Its rate counts the video's bytes alone, of which
the encoder makes about 0.84 of the Mbps that the audit gives.
"""

import argparse
import json
import multiprocessing
import random
import resource
import sys
import time
from bisect import bisect_left
from collections import Counter
from pathlib import Path
from urllib.parse import quote

import numpy as np

from benchmarks.viewer_crowd import FREEZE_S, watch_all
from benchmarks.viewers import compare_with_source, status
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import load_scenario, parse_action
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install

RAMP_S, LEAVE_EARLY_S = 3, 1
VIEWERS_PER_PROCESS = 1200
DECODE_EVERY = 8
"""Of the groups of pictures between keyframes."""


def most_in_a_minute(times_s):
    return max((bisect_left(times_s, at_s + 60) - first for first, at_s in enumerate(times_s)), default=0)


def always_reachable(mesh, scenario, record):
    world = World(mesh, scenario.controllers, head_ends=scenario.head_ends)
    world.admit = lambda grown: install(mesh).admit(grown)
    relays = set(world.reachable())
    for line in (record / "events.jsonl").read_text().splitlines():
        fields = {key: value for key, value in json.loads(line).items() if key not in ("frame", "cause")}
        if (
            fields["do"] != "viewers"
            and "refused" not in fields
            and any(value for key, value in fields.items() if key not in ("at", "do"))
        ):
            world.apply(
                resolve(world, parse_action(fields, world.mesh, scenario.controllers, scenario.head_ends))
            )
            relays &= world.reachable()
    return {point.id for point in mesh.access_points if point.relay in relays}


def describe(viewers):
    def spread(name, values, digits=2):
        cuts = zip(
            ("least", "median", "99%", "most"), np.percentile([*values], [0, 50, 99, 100]), strict=True
        )
        return name, ", ".join(f"{cut} {value:.{digits}f}" for cut, value in cuts)

    frozen = [viewer for viewer in viewers if viewer.freezes]
    return [
        spread("Mbps of video", (viewer.mbps for viewer in viewers)),
        spread("Mean layers", (viewer.mean_layers for viewer in viewers)),
        spread("First picture, s", (viewer.first_s - viewer.asked_s for viewer in viewers)),
        spread("Layer changes a minute", (most_in_a_minute(v.unasked_changes_s) for v in viewers), 0),
        spread("Pictures missing", (viewer.missing for viewer in viewers), 0),
        (
            f"Freezes over {FREEZE_S} s",
            f"{sum(viewer.freezes for viewer in frozen):,} at {len(frozen):,} viewers; the longest "
            f"{max((viewer.longest_freeze_s for viewer in frozen), default=0):.2f} s",
        ),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("mesh", "scenario", "record"):
        parser.add_argument(name, type=Path)
    parser.add_argument("url")
    parser.add_argument("places", type=int)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mesh, chance = load_mesh(args.mesh), random.Random(1)
    scenario, joined = load_scenario(args.scenario, mesh), mesh.hops()
    points = [point.id for point in mesh.access_points if point.relay in joined]
    crowd = [
        ([f"{args.url}/watch/{quote(place, safe='')}"], len(mesh.layers), chance.uniform(0, RAMP_S))
        for place in chance.sample(points, min(args.places, len(points)))
    ]
    processes = -(-len(crowd) // VIEWERS_PER_PROCESS)
    with multiprocessing.Pool(processes) as pool:
        while not status(args.url).get("ready"):
            time.sleep(0.1)
        shares = [(crowd[at::processes], scenario.seconds - LEAVE_EARLY_S, True) for at in range(processes)]
        tallies = pool.starmap(watch_all, shares, chunksize=1)
    sys.stdin.read()

    viewers = [viewer for tally in tallies for viewer in tally.viewers if viewer.first_s]
    faults = sum((tally.faults for tally in tallies), Counter())
    counts = sum((tally.counts for tally in tallies), Counter())
    decoded = compare_with_source(mesh, tallies, faults, DECODE_EVERY)
    kept = always_reachable(mesh, scenario, args.record)
    for title, some in (
        ("that were always reachable", [viewer for viewer in viewers if viewer.place in kept]),
        ("that were not", [viewer for viewer in viewers if viewer.place not in kept]),
    ):
        if some:
            print(f"\nReal viewers at {len(some):,} access points {title}")
            print("\n".join(f"{name:<28}{text}" for name, text in describe(some)))
    print(f"\n{'Compared':<28}{counts['bytes'] / 1e9:.2f} GB, and {decoded:,} distinct pictures decoded")
    print(f"{'Cores of the viewers':<28}{counts['cpu_s'] / scenario.seconds:.2f}")
    print(f"{'Faults':<28}{dict(faults) or 'none'}")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
