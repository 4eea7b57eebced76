"""What ten changes of the mesh in a minute cost a festival, against the same festival on the final mesh.

    python -m benchmarks.changes --watched 100                      # lantern-bay, with real viewers
    python -m benchmarks.changes --mesh MESH --scenario FILE --simulate

It adds five roofs with an access point each, two links and an access point, and takes down a link and a roof.
Other options go to festival.py. It exits 1 unless both runs keep every promise and every change is made.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.festival import CITIES
from benchmarks.room import draw_roof
from lanterncast.model.mesh import link
from lanterncast.model.mesh_file import load_mesh, mesh_json, parse_mesh
from lanterncast.tools.audit import examine

EVERY_S = 6


def add_roof(file, mesh, chance):
    roof, near = draw_roof(mesh, chance)
    name = f"roof-{len(file['access_points'])}"
    file["relays"].append({"id": name, "x": roof.x, "y": roof.y})
    file["links"] += [[mesh.relays[other].id, name] for other in near]
    file["access_points"].append({"id": f"at-{name}", "relay": name, "asks": len(mesh.layers)})


def add_link(file, mesh, chance):
    near = mesh.neighbours
    pairs = sorted({(a, b) for both in near for a in both for b in both if a < b and b not in near[a]})
    file["links"].append([mesh.relays[end].id for end in chance.choice(pairs)])


def add_access_point(file, mesh, chance):
    roof = mesh.relays[chance.choice(list(mesh.hops()))].id
    file["access_points"].append({"id": "tent", "relay": roof, "asks": len(mesh.layers)})


def remove_link(file, mesh, chance):
    ends = next(
        e for e in chance.sample(mesh.links, 50) if mesh.hops({link(*e)}).keys() == mesh.hops().keys()
    )
    names = {mesh.relays[end].id for end in ends}
    for key in ("links", "link_loss"):
        file[key] = [each for each in file.get(key, ()) if set(each[:2]) != names]


def remove_roof(file, mesh, chance):
    """One with the fewest access points. They move next door."""
    roofs = [relay for relay in mesh.hops() if relay not in mesh.gateways]
    roofs.sort(key=lambda relay: (len(mesh.access_points_at[relay]), chance.random()))
    roof = next(relay for relay in roofs if len(mesh.hops((), {relay})) == len(mesh.hops()) - 1)
    name = file["relays"].pop(roof)["id"]
    for point in mesh.access_points_at[roof]:
        file["access_points"][point]["relay"] = mesh.relays[mesh.neighbours[roof][0]].id
    for key in ("links", "link_loss"):
        file[key] = [each for each in file.get(key, ()) if name not in each]


CHANGES = [add_roof, add_link, add_roof, remove_roof, add_roof, add_access_point, add_roof, remove_link]
CHANGES += [add_roof, add_link]


def applies(mesh, chance):
    for number, change in enumerate(CHANGES):
        change(file := json.loads(mesh_json(mesh)), mesh, chance)
        mesh = parse_mesh(json.dumps(file))
        yield {"at": EVERY_S * (number + 0.5), "do": "apply", "mesh": file}


def worst_served(record, founders):
    """Of all access points, and of those that were there from the start. A new one's first wait counts."""
    audit = examine(record)
    pairs = zip(audit.mesh.access_points, audit.tallies, strict=True)
    old = (tally.mean_mbps for point, tally in pairs if point.id in founders and tally.mean_mbps is not None)
    return audit.report.worst_served_mbps, min(old)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mesh", type=Path, default=CITIES / "lantern-bay.json")
    parser.add_argument("--scenario", type=Path, default=CITIES / "lantern-bay.festival.jsonl")
    parser.add_argument("--seed", type=int, default=0, help="of the changes")
    parser.add_argument("--simulate", action="store_true")
    parser.add_argument("--out", type=Path, help="keep the inputs and both records here")
    args, options = parser.parse_known_args()
    header, *events = map(json.loads, args.scenario.read_text().splitlines())
    founders = load_mesh(args.mesh).access_point_index
    changes = list(applies(load_mesh(args.mesh), random.Random(args.seed)))
    header["seconds"] = max(header["seconds"], EVERY_S * (len(CHANGES) + 1))

    with tempfile.TemporaryDirectory() as scratch:
        (out := args.out or Path(scratch)).mkdir(parents=True, exist_ok=True)
        (final := out / "final.json").write_text(json.dumps(changes[-1]["mesh"]))
        failed, rates = False, []
        for name, mesh, more in (("changing", args.mesh, changes), ("final", final, [])):
            lines = [header, *sorted(events + more, key=lambda event: event["at"])]
            (scenario := out / f"{name}.jsonl").write_text("\n".join(map(json.dumps, lines)))
            program = ["lanterncast", "simulate"] if args.simulate else ["benchmarks.festival", "--mesh"]
            words = [
                sys.executable,
                "-m",
                *program,
                mesh,
                "--scenario",
                scenario,
                "--out",
                out / name,
                *options,
            ]
            failed |= bool(subprocess.run(words, check=False).returncode)
            rates.append(worst_served(out / name, founders))
        made = len(list((out / "changing" / "meshes").glob("*.json")))
    print(f"\nThe worst-served rate with {made} changes, and on the final mesh")
    for whom, (mbps, calm) in zip(("all", "the founding"), zip(*rates, strict=True), strict=True):
        print(f"of {whom} access points: {mbps:.3f} and {calm:.3f} Mbps, a cost of {1 - mbps / calm:.1%}")
    return int(failed or made < len(CHANGES))


if __name__ == "__main__":
    sys.exit(main())
