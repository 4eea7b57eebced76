"""Judges a run on several machines from its viewers' own logs, which viewers.py writes with `--log`.

    python benchmarks/viewer_logs.py CLUSTER LOG... [--fault NAME GROUP FROM UNTIL]...

Every machine's copy of a picture must have the same digest. Each `--fault` names a span of Unix time, and the
group of relays that was hit in it (-1 for none). Viewers who were left no path are told apart.
The air's pace is judged by when each picture first reached any viewer, so the machines' clocks must agree.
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
from lanterncast.video.stream.picture import PICTURES_PER_S

LIMITS_S = (0.25, 0.5, 1, 2, 3, 5, 8, 15)
WINDOW_S = 5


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


def waits_in_words(waits):
    """One who never had a picture waited for ever."""
    if not (waits_s := np.array([wait_s for _, _, wait_s in waits])).size:
        return "nobody came"
    shares = np.percentile(waits_s, [50, 99, 100], method="higher")
    return f"{len(waits_s):,} came, {(waits_s > 1).sum():,} waited over 1 s; median, 99% and all by {shares}"


def factors(logs):
    """Pairs of a Unix time and the real-time factor over the window that ends then.

    Newcomers are given the pictures since the last keyframe, so the first window's worth is left out.
    """
    arrivals = sorted((pair for log in logs for pair in log["arrivals"]), reverse=True)
    ticks, times_s = np.array(sorted(dict(arrivals).items())).T
    since = np.searchsorted(ticks, ticks - WINDOW_S * PICTURES_PER_S, "right") - 1
    return [
        (times_s[end], (ticks[end] - ticks[start]) / PICTURES_PER_S / (times_s[end] - times_s[start]))
        for end, start in enumerate(since)
        if start >= WINDOW_S * PICTURES_PER_S
    ]


def pace_in_words(pace):
    return f"the worst {WINDOW_S} s ran at {min((factor for _, factor in pace), default=np.nan):.3f}"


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
    waits, pace = [wait for log in logs for wait in log["waits"]], factors(logs)
    print(f"first pictures: {waits_in_words(waits)}")
    print(f"pace: {pace_in_words(pace)}")
    print("faults:", dict(faults) or "none")

    freezes = [freeze for log in logs for freeze in log["freezes"]]
    for name, group, *span in args.fault:
        from_s, until_s = map(float, span)
        during = [freeze for freeze in freezes if from_s <= freeze[1] < until_s]
        freezes = [freeze for freeze in freezes if not from_s <= freeze[1] < until_s]
        world = World(mesh)
        world.apply(Action("kill", relays=tuple(cluster.relays_of(int(group), len(mesh.relays)))))
        reachable = {point.id for point in mesh.access_points if point.relay in world.reachable()}
        if int(group) >= 0:
            print(f"{name}, left with no path:", in_words([f for f in during if f[0] not in reachable]))
        print(f"{name}, with a path:", in_words([f for f in during if f[0] in reachable]))
        newcomers = [wait for wait in waits if from_s <= wait[1] < until_s and wait[0] in reachable]
        print(f"{name}, newcomers with a path:", waits_in_words(newcomers))
        print(f"{name}, pace:", pace_in_words([pair for pair in pace if from_s <= pair[0] < until_s]))
    print("at other times:" if args.fault else "freezes:", in_words(freezes))
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
