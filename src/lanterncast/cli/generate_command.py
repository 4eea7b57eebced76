"""`lanterncast generate`: a synthetic city, a scenario for any mesh, or a night that has both."""

import argparse
import json
from pathlib import Path

from lanterncast.cli.map_options import in_words, mesh_counts, write_output
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.scenario import Scenario, scenario_jsonl
from lanterncast.tools.maps.generate import SHAPES, generate_city
from lanterncast.tools.maps.nights.nights import NIGHTS, generate_night
from lanterncast.tools.maps.scenarios import KINDS, generate_scenario

_CITY_OPTIONS = ("relays", "shape", "gateways", "access_points", "hubs", "leaves", "lossy_share", "max_loss")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "what",
        nargs="?",
        choices=("city", *KINDS, *NIGHTS),
        default="city",
        help="a city (default); a scenario of no faults, single failures, or loss and blackouts; "
        "or a night, which is a city with its scenario",
    )
    parser.add_argument("mesh", nargs="?", type=Path, metavar="MESH", help="the mesh that a scenario is for")
    parser.add_argument(
        "--out", "-o", required=True, type=Path, metavar="FILE", help="the file to write, or a night's folder"
    )
    parser.add_argument("--seed", type=int, default=0, help="the same seed gives the same file (default: 0)")
    city = parser.add_argument_group("for a city")
    city.add_argument("--relays", type=int, metavar="N", help="default: 900. A night takes this too")
    city.add_argument("--shape", choices=SHAPES, help="default: town")
    city.add_argument("--gateways", type=int, metavar="N", help="default: 1")
    city.add_argument("--access-points", type=int, metavar="N", help="default: 8 for every 3 relays")
    city.add_argument("--hubs", type=int, metavar="N", help="relays with many leaves (default: 0)")
    city.add_argument("--leaves", type=int, metavar="N", help="at each hub, out of --relays (default: 20)")
    city.add_argument("--lossy-share", type=float, metavar="SHARE", help="links with loss (default: 0)")
    city.add_argument("--max-loss", type=float, metavar="SHARE", help="on such a link (default: 0.3)")
    parser.add_argument_group("for a scenario or a night").add_argument(
        "--seconds", type=float, help="default: 60"
    )


def run(args: argparse.Namespace) -> int:
    given = {name: value for name in _CITY_OPTIONS if (value := getattr(args, name)) is not None}
    seconds, files = 60 if args.seconds is None else args.seconds, {}
    if args.what == "city":
        if args.mesh or args.seconds is not None:
            raise UserError(f"MESH and --seconds are for a scenario; name one of {', '.join(KINDS)} first")
        mesh = generate_city(seed=args.seed, **given)
        write_output(args.out, mesh_json(mesh))
        counts = mesh_counts(mesh)
    elif args.what in NIGHTS:
        if args.mesh or given.keys() - {"relays"}:
            raise UserError(
                "a night's seed draws its city, so it takes no MESH, and of a city's options only --relays"
            )
        mesh, scenario = generate_night(args.what, args.seed, args.relays, seconds)
        files = {"mesh": f"{args.out / mesh.name}.mesh.json", "scenario": f"{args.out / mesh.name}.jsonl"}
        write_output(Path(files["mesh"]), mesh_json(mesh))
        write_output(Path(files["scenario"]), scenario_jsonl(scenario))
        counts = mesh_counts(mesh) | _event_counts(scenario)
    else:
        if given or not args.mesh:
            raise UserError(
                f"a scenario is for a mesh file: lanterncast generate {args.what} MESH --out FILE"
            )
        scenario = generate_scenario(load_mesh(args.mesh), args.what, seconds, args.seed)
        write_output(args.out, scenario_jsonl(scenario), [args.mesh])
        counts = _event_counts(scenario)
    print(
        json.dumps({"out": str(args.out), **files, **counts})
        if args.json
        else f"Wrote {' and '.join(files.values()) or args.out}: {in_words(counts)}."
    )
    return 0


def _event_counts(scenario: Scenario) -> dict[str, int]:
    changes = sum(event.do == "viewers" for event in scenario.events)
    return {"viewer_events": changes, "fault_events": len(scenario.events) - changes}
