"""How much of the possible rate did a real run get? For simulations, `compare --hindsight` says the same.

python -m benchmarks.hindsight RECORD

The record's mesh must not have been changed by `apply`. journal/comparing.md defines the figures.
"""

import json
import sys
from pathlib import Path

import msgspec

from lanterncast.emulator.comparison.hindsight import hindsight_mbps, moments_s
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import MAX_CONTROLLERS, MAX_HEAD_ENDS, Event
from lanterncast.model.world import World


def worlds(record, first_frame, last_frame):
    mesh = load_mesh(record / "mesh.json")
    world = World(mesh, MAX_CONTROLLERS, head_ends=MAX_HEAD_ENDS)
    due = [json.loads(line) for line in (record / "events.jsonl").read_text().splitlines()][::-1]
    for seconds in moments_s((last_frame + 1 - first_frame) / mesh.radio.frames(1)):
        while due and due[-1]["frame"] <= first_frame + mesh.radio.frames(seconds):
            world.apply(resolve(world, msgspec.convert(due.pop(), Event)))
        yield world.copy()


def main(record):
    report = json.loads((record / "report.json").read_text())
    worst, best = (
        report["worst_served_mbps"],
        hindsight_mbps(worlds(record, report["first_frame"], report["last_frame"])),
    )
    print(json.dumps({"worst_served_mbps": worst, "hindsight_mbps": best, "share": round(worst / best, 3)}))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
