"""How much of the possible rate did a run get?

python -m benchmarks.hindsight RECORD

For each stretch of a second or more between two radio faults, it plans afresh, knowing all that has failed.
`fresh_mbps` is the mean over time of that plan's lowest rate, or of the committed plan's if that is higher.
`share` is the run's worst-served rate over it. A fresh plan keeps no reserve and switches in no time, so a
share of 1 is not to be expected, though it can be passed where nobody asks for much all night.
"""

import json
import sys
from itertools import pairwise
from pathlib import Path

from lanterncast import api
from lanterncast.model.world import asks_of


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.strip()]


def conditions_after(mesh, events):
    dead, cut, losses, asks = set(), set(), {}, {}
    every_link = [tuple(sorted(mesh.relays[end].id for end in pair)) for pair in mesh.links]
    for event in events:
        verb, relays = event["do"], set(event.get("relays") or ())
        links = {tuple(sorted(pair)) for pair in event.get("links") or ()}
        dead = dead | relays if verb in ("kill", "pause") else dead - relays
        if verb in ("cut", "mend"):
            cut = cut | links if verb == "cut" else cut - links
        elif verb == "loss":
            losses |= dict.fromkeys(links or every_link, event["rate"])
        elif verb == "viewers":
            usual = mesh.access_points[mesh.access_point_index[event["ap"]]].asks
            asks[event["ap"]] = asks_of(event["counts"], usual)
    return api.conditions(mesh, dead_relays=dead, cut_links=cut, losses=losses, asks=asks)


def stretches(record):
    """The seconds at which each begins and ends, and the lowest rates of the last plan and of a fresh one."""
    mesh, report = api.load(record / "mesh.json"), json.loads((record / "report.json").read_text())
    events, commits = lines(record / "events.jsonl"), lines(record / "commits.jsonl")
    first, last, second = report["first_frame"], report["last_frame"], mesh.radio.frames(1)
    faults = {e["frame"] for e in events if e.get("relays") or e.get("links") or e["do"] == "loss"}
    for start, end in pairwise(sorted({first, last} | {f for f in faults if first < f < last})):
        if end - start >= second:
            conditions = conditions_after(mesh, [event for event in events if event["frame"] < end])
            # An even epoch is a rescue, which is committed only to stand by.
            epoch = max(c["epoch"] for c in commits if c["frame"] < end and c["epoch"] % 2)
            plans = (
                api.load_plan(record / f"epochs/{epoch}.json", mesh),
                api.plan(mesh, conditions, reserve=False),
            )
            ran, fresh = (api.score(mesh, plan, conditions).floor_mbps for plan in plans)
            yield (start - first) / second, (end - first) / second, ran, fresh


def fresh_mbps(record, tell=lambda line: None):
    total = seconds = 0
    for start, end, ran, fresh in stretches(record):
        tell(f"{start:5.1f} to {end:5.1f} s: ran {ran:.1f}, fresh {fresh:.1f} Mbps")
        total, seconds = total + max(ran, fresh) * (end - start), seconds + end - start
    return total / seconds


def main(record):
    fresh = fresh_mbps(record, print)
    worst = json.loads((record / "report.json").read_text())["worst_served_mbps"]
    print(
        json.dumps(
            {"worst_served_mbps": worst, "fresh_mbps": round(fresh, 2), "share": round(worst / fresh, 3)}
        )
    )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
