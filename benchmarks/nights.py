"""Ordinary bad nights: each is drawn from its seed, simulated, audited, and set beside hindsight.

python -m benchmarks.nights [--seed 1] [--nights 12] [--workers 4] [--keep DIR]

`generate festival` has everybody asking for much, and one clean failure at a time. Here the air may be more
crowded, few may ask for the top layers, a crowd gathers in one place, light loss comes and goes, links flap,
and roofs come back in waves. It prints a line of JSON for each night, then one for all, and exits 1 if an
audit failed.
"""

import argparse
import json
import math
import multiprocessing
import random
import statistics
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.hindsight import fresh_mbps

SHAPES = ("town", "river", "grid", "strip", "ring", "hub-and-spoke")
DEMANDS = ((20, 20, 20, 20, 20), (40, 28, 18, 10, 4), (62, 24, 9, 4, 1))
SECONDS = 60
FIGURES = "ok", "worst_served_mbps", "longest_outage_s", "longest_starvation_s", "ask_to_service_p99_s"


def faults(chance, mesh):
    """Four episodes, about 12 s apart, that may overlap."""
    roofs = [r for r in mesh["relays"] if not r.get("gateway")]

    def near(count):
        centre = chance.choice(roofs)
        return [
            r["id"]
            for r in sorted(roofs, key=lambda r: math.dist((r["x"], r["y"]), (centre["x"], centre["y"])))[
                :count
            ]
        ]

    def trunk_cut():
        yield 0, {"do": "cut", "links": ["busiest"]}
        yield chance.uniform(6, 25), {"do": "mend", "links": ["all"]}

    def trunk_dies():
        yield 0, {"do": "kill", "relays": ["busiest"], "controllers": ["leader"] * chance.randint(0, 1)}
        yield 3, {"do": "restart", "controllers": ["all"]}

    def flaps():
        at = 0
        for _ in range(chance.randint(3, 7)):
            yield at, {"do": "cut", "links": ["busiest"]}
            yield (at := at + chance.uniform(0.1, 0.8)), {"do": "mend", "links": ["all"]}
            at += chance.uniform(0.2, 1.2)

    def scattered():
        dead = [r["id"] for r in chance.sample(roofs, len(roofs) // 25)]
        yield 0, {"do": "kill", "relays": dead}
        yield chance.uniform(4, 10), {"do": "restart", "relays": dead}

    def power_cut():
        dead = near(len(roofs) // 8)
        yield 0, {"do": "kill", "relays": dead}
        for wave in range(6):
            yield 5 + 0.7 * wave, {"do": "restart", "relays": dead[wave::6]}

    def shower():
        wet = set(near(len(roofs) // 10))
        links = [link for link in mesh["links"] if wet.issuperset(link)]
        yield 0, {"do": "loss", "links": links, "rate": chance.choice((0.03, 0.06, 0.1))}
        yield chance.uniform(6, 10), {"do": "loss", "links": links, "rate": 0}

    if drizzle := chance.choice((0, 0, 0.005, 0.01, 0.02)):
        yield 1, {"do": "loss", "rate": drizzle}
    for number, episode in enumerate(
        chance.sample((trunk_cut, trunk_dies, flaps, scattered, power_cut, shower), 4)
    ):
        start = 4 + 12 * number + chance.uniform(0, 2)
        yield from ((start + at, event) for at, event in episode())


def viewers(chance, mesh, weights):
    """Each access point changes about every 12 s. From 20 to 40 s large screens gather in one place."""
    places, points = {r["id"]: (r["x"], r["y"]) for r in mesh["relays"]}, mesh["access_points"]

    def change(point, asks):
        size = math.ceil(3 * chance.paretovariate(1.3))
        return {
            "do": "viewers",
            "ap": point["id"],
            "counts": [min(400, -(-size // k)) * (k <= asks) for k in range(1, 6)],
        }

    for _ in range(len(points) * SECONDS // 12):
        yield (
            chance.uniform(0, SECONDS),
            change(chance.choice(points), chance.choices(range(1, 6), weights)[0]),
        )
    stage = places[chance.choice(points)["relay"]]
    for point in sorted(points, key=lambda p: math.dist(places[p["relay"]], stage))[: len(points) // 12]:
        yield chance.uniform(20, 22), change(point, chance.randint(4, 5))
        yield chance.uniform(38, 40), change(point, point["asks"])


def lanterncast(*arguments):
    command = [sys.executable, "-m", "lanterncast", *map(str, arguments)]
    if (done := subprocess.run(command, capture_output=True, text=True, check=False)).returncode > 1:
        raise RuntimeError(done.stderr)


def draw(seed, folder):
    """Writes the night's mesh file and scenario, and returns their paths."""
    chance, mesh_path, scenario_path = (
        random.Random(seed),
        folder / f"{seed}.mesh.json",
        folder / f"{seed}.jsonl",
    )
    relays, gateways = chance.choice((300, 500, 900)), chance.choice((1, 2, 3))
    city = "--seed", seed, "--relays", relays, "--shape", SHAPES[seed % 6], "--gateways", gateways
    lanterncast("generate", *city, "--out", mesh_path)
    mesh, weights = json.loads(mesh_path.read_text()), chance.choice(DEMANDS)
    mesh["radio"]["interference_m"] *= chance.choice((1, 1.25, 1.5))
    for point in mesh["access_points"]:
        point["asks"] = chance.choices(range(1, 6), weights)[0]
    mesh_path.write_text(json.dumps(mesh))
    events = sorted([*faults(chance, mesh), *viewers(chance, mesh, weights)], key=lambda pair: pair[0])
    rows = [{"at": round(at, 2), **event} for at, event in events if at < SECONDS - 0.1]
    scenario_path.write_text(
        "".join(json.dumps(row) + "\n" for row in ({"seconds": SECONDS, "seed": seed}, *rows))
    )
    return mesh_path, scenario_path


def play(folder, seed):
    mesh, scenario = draw(seed, folder)
    lanterncast("simulate", mesh, "--scenario", scenario, "--out", record := folder / str(seed))
    report, fresh = json.loads((record / "report.json").read_text()), fresh_mbps(record)
    return {
        "seed": seed,
        **{key: report[key] for key in FIGURES},
        "fresh_mbps": round(fresh, 2),
        "share": round(report["worst_served_mbps"] / fresh, 3),
        "worst_5s_share": round(report["worst_5s_mbps"] / fresh, 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="of the first night")
    parser.add_argument("--nights", type=int, default=12)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument(
        "--keep", type=Path, metavar="DIR", help="leave the cities, scenarios and records here"
    )
    args = parser.parse_args()
    nights = []
    with tempfile.TemporaryDirectory() as scratch, multiprocessing.Pool(args.workers) as pool:
        (folder := args.keep or Path(scratch)).mkdir(parents=True, exist_ok=True)
        for night in pool.imap(partial(play, folder), range(args.seed, args.seed + args.nights)):
            nights.append(night)
            print(json.dumps(night), flush=True)
    keys = "worst_served_mbps", "fresh_mbps", "share", "worst_5s_share"
    means = {key: round(statistics.geometric_mean(night[key] for night in nights), 3) for key in keys}
    print(json.dumps({"geometric_means": means, "lowest_share": min(night["share"] for night in nights)}))
    return not all(night["ok"] for night in nights)


if __name__ == "__main__":
    raise SystemExit(main())
