"""Judges a run on several machines from its viewers' own logs, which viewers.py writes with `--log`.

    python benchmarks/viewer_logs.py CLUSTER LOG... [--fault NAME GROUP FROM UNTIL]...

Every machine's copy of a picture must have the same digest. Each `--fault` names a span of Unix time, and the
group of relays that was hit in it (-1 for none). Viewers who were left no path are told apart.
"""

import argparse
import json
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path

import numpy as np

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.world import Action, World
from lanterncast.protocol.net.config import MESH_FILE, load_cluster

LIMITS_S = (0.25, 0.5, 1, 2, 3, 5, 8, 15)


def differing_copies(logs):
    digests = {}
    copies = (copy for log in logs for copy in log["digests"].items())
    return sum(digests.setdefault(picture, digest) != digest for picture, digest in copies)


def in_words(freezes):
    if not freezes:
        return "no freeze"
    over = (f"{sum(n for _, _, s, n in freezes if s > limit):,} over {limit} s" for limit in LIMITS_S)
    longest_s, end_s = max(s for _, _, s, _ in freezes), max(at + s for _, at, s, _ in freezes)
    return f"longest {longest_s} s, last over at {datetime.fromtimestamp(end_s):%T.%f}; {', '.join(over)}"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster", type=Path)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--fault", nargs=4, action="append", default=[])
    args = parser.parse_args()
    mesh = load_mesh(args.cluster / MESH_FILE)
    cluster = load_cluster(args.cluster).placed(mesh)
    logs = [json.loads(path.read_text()) for path in args.logs]

    faults = sum((Counter(log["faults"]) for log in logs), Counter())
    faults += Counter({"copies differ between machines": differing_copies(logs)})
    for key in ("viewers", "gigabytes_checked", "distinct_pictures_decoded", "breaks", "reconnections"):
        print(f"{key}: {sum(log[key] for log in logs):,.0f}")
    print(
        "pictures by layers:",
        [sum(n) for n in zip(*(log["pictures_by_layers"] for log in logs), strict=True)],
    )
    waits_s = [wait_s for log in logs for wait_s in log["waits_s"]]
    print(
        f"first picture, for {len(waits_s):,}: median, 99% and all by", np.percentile(waits_s, [50, 99, 100])
    )
    print("faults:", dict(faults) or "none")

    freezes = [freeze for log in logs for freeze in log["freezes"]]
    for name, group, from_s, until_s in args.fault:
        during = [freeze for freeze in freezes if float(from_s) <= freeze[1] < float(until_s)]
        freezes = [freeze for freeze in freezes if not float(from_s) <= freeze[1] < float(until_s)]
        world = World(mesh)
        world.apply(Action("kill", relays=tuple(cluster.relays_of(int(group), len(mesh.relays)))))
        reachable = {point.id for point in mesh.access_points if point.relay in world.reachable()}
        if int(group) >= 0:
            print(f"{name}, left with no path:", in_words([f for f in during if f[0] not in reachable]))
        print(f"{name}, with a path:", in_words([f for f in during if f[0] in reachable]))
    print("at other times:" if args.fault else "freezes:", in_words(freezes))
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
