"""`lanterncast generate`: a synthetic city, or a scenario for any mesh."""

import argparse
import json
from pathlib import Path

from lanterncast.cli.map_options import in_words, mesh_counts, write_output
from lanterncast.maps.generate import SHAPES, generate_city
from lanterncast.maps.scenarios import KINDS, generate_scenario
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import load_mesh, mesh_json
from lanterncast.model.scenario import scenario_jsonl
from lanterncast.model.stand_ins import air_alone

_CITY_OPTIONS = ("relays", "shape", "gateways", "access_points", "hubs", "leaves", "lossy_share", "max_loss")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "what",
        nargs="?",
        choices=("city", *KINDS),
        default="city",
        help="a city (default), or a scenario: no faults, single failures, or loss and blackouts",
    )
    parser.add_argument("mesh", nargs="?", type=Path, metavar="MESH", help="the mesh that a scenario is for")
    parser.add_argument("--out", "-o", required=True, type=Path, metavar="FILE", help="the file to write")
    parser.add_argument("--seed", type=int, default=0, help="the same seed gives the same file (default: 0)")
    city = parser.add_argument_group("for a city")
    city.add_argument("--relays", type=int, metavar="N", help="default: 900")
    city.add_argument("--shape", choices=SHAPES, help="default: town")
    city.add_argument("--gateways", type=int, metavar="N", help="default: 1")
    city.add_argument("--access-points", type=int, metavar="N", help="default: 8 for every 3 relays")
    city.add_argument("--hubs", type=int, metavar="N", help="relays with many leaves (default: 0)")
    city.add_argument("--leaves", type=int, metavar="N", help="at each hub, out of --relays (default: 20)")
    city.add_argument("--lossy-share", type=float, metavar="SHARE", help="links with loss (default: 0)")
    city.add_argument("--max-loss", type=float, metavar="SHARE", help="on such a link (default: 0.3)")
    parser.add_argument_group("for a scenario").add_argument("--seconds", type=float, help="default: 60")


def run(args: argparse.Namespace) -> int:
    given = {name: value for name in _CITY_OPTIONS if (value := getattr(args, name)) is not None}
    if args.what == "city":
        if args.mesh or args.seconds is not None:
            raise UserError(f"MESH and --seconds are for a scenario; name one of {', '.join(KINDS)} first")
        mesh = generate_city(seed=args.seed, **given)
        write_output(args.out, mesh_json(mesh))
        counts = mesh_counts(mesh)
    else:
        if given or not args.mesh:
            raise UserError(
                f"a scenario is for a mesh file: lanterncast generate {args.what} MESH --out FILE"
            )
        seconds = 60 if args.seconds is None else args.seconds
        scenario = generate_scenario(air_alone(load_mesh(args.mesh)), args.what, seconds, args.seed)
        write_output(args.out, scenario_jsonl(scenario), [args.mesh])
        changes = sum(event.do == "viewers" for event in scenario.events)
        counts = {"viewer_events": changes, "fault_events": len(scenario.events) - changes}
    print(
        json.dumps({"out": str(args.out), **counts})
        if args.json
        else f"Wrote {args.out}: {in_words(counts)}."
    )
    return 0
