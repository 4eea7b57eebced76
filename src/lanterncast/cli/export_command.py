"""`lanterncast export`: a plan for a map, or for EMANE's TDMA radio model."""

import argparse
import json
from pathlib import Path

from lanterncast.cli.arguments import between
from lanterncast.cli.map_options import write_output
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Origin
from lanterncast.model.rules import broken_rules
from lanterncast.record.meshes import load_mesh_and_plan, numbering
from lanterncast.tools.maps.emane import SLOT_MS, emane_curve, emane_events, emane_schedule
from lanterncast.tools.maps.exports import geojson

_FORMAT_OF_SUFFIX = {".geojson": "geojson", ".json": "geojson", ".xml": "emane"}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.description = (
        "Writes a plan as GeoJSON, or as three files for EMANE's TDMA model. Give FILE.xml to "
        "emaneevent-tdmaschedule, FILE.events.eel to emaneeventservice with the pathloss and location "
        "loaders, and FILE.pcr.xml to pcrcurveuri. Set propagationmodel to precomputed and bandwidth to 20M, "
        "and keep the default noise figure and gain. A NEM id is the relay's position in MESH, from 1. "
        "Backhaul is left out."
    )
    add = parser.add_argument
    add("mesh", type=Path, metavar="MESH", help="the mesh file")
    add("plan", type=Path, metavar="PLAN", help="a plan for it, from `plan` or from a record's epochs/")
    add("--out", "-o", required=True, type=Path, metavar="FILE", help="the file to write")
    add("--format", choices=("geojson", "emane"), help="default: by FILE's ending, .geojson or .xml")
    add(
        "--origin",
        nargs=2,
        type=between(float, -180, 180),
        metavar=("LAT", "LON"),
        help="where x = 0, y = 0 is (default: as the mesh was imported)",
    )
    add(
        "--stretch",
        type=between(int, 1, 100_000),
        metavar="N",
        help=f"emane: make each slot N times longer (default: to {SLOT_MS} ms, which most hosts can keep)",
    )
    add(
        "--mhz", type=between(int, 1, 300_000), default=5800, help="emane: the channel (default: %(default)s)"
    )


def run(args: argparse.Namespace) -> int:
    kind = args.format or _FORMAT_OF_SUFFIX.get(args.out.suffix.lower())
    if kind is None:
        raise UserError(f"{args.out}: end the name in .geojson or .xml, or give --format")
    if args.origin and abs(args.origin[0]) > 90:
        raise UserError(f"--origin: {args.origin[0]:g} is no latitude")
    mesh, plan = load_mesh_and_plan(args.mesh, args.plan)
    if broken := broken_rules(mesh, plan):
        raise UserError(f"{args.plan}: not a valid plan for {args.mesh}: {broken[0]}")
    origin = Origin(*args.origin) if args.origin else mesh.origin
    notes = [] if origin else ["The mesh has no place on Earth, so it lies at 0, 0; --origin moves it."]
    if kind == "emane":
        listing, places = numbering(args.mesh, args.plan, mesh)
        files = {
            args.out: emane_schedule(
                mesh, plan, stretch=args.stretch, frequency_hz=args.mhz * 1_000_000, places=places
            ),
            args.out.parent / f"{args.out.stem}.events.eel": emane_events(
                mesh, origin or Origin(0, 0), places
            ),
            args.out.parent / f"{args.out.stem}.pcr.xml": emane_curve(),
        }
        notes.insert(0, f"A relay's NEM id is its position in {listing}, from 1.")
        if mesh.backhaul:
            notes.append(
                f"The schedule is for the air, so join the backhaul links ({len(mesh.backhaul):,}) apart."
            )
    else:
        files = {args.out: geojson(mesh, plan, origin or Origin(0, 0))}
    for path, content in files.items():
        write_output(path, content, [args.mesh, args.plan])
    names, note = list(map(str, files)), " ".join(notes)
    result = {"out": str(args.out), "files": names, "format": kind, "epoch": plan.epoch, "note": note}
    print(json.dumps(result) if args.json else f"Wrote {', '.join(names)}. {note}".rstrip())
    return 0
