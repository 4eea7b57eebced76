"""Compares the search with the two textbook methods, and checks every plan against the rules.

    python benchmarks/planner.py                                  # the cities in benchmarks/cities
    python benchmarks/planner.py MESH... --no-reserve --whole-layers --short-cycle --seconds 20 --seeds 3
    python benchmarks/planner.py --shapes --relays 600 --gateways 2   # freshly drawn cities

`lowest` is floor_mbps, and `wraps` is base_wraps. `exposed` counts the senders whose death alone leaves a
relay that is still joined to a gateway without the base layer, until a repair.
"""

import argparse
import time
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, link
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share, heard_layers, score
from lanterncast.planner.methods import METHODS
from lanterncast.planner.search.first_plan import find_plan, warm_up
from lanterncast.planner.turns import assign_turns
from lanterncast.tools.maps.generate import SHAPES, generate_city

CITIES = Path(__file__).parent / "cities"
MOST_RELAYS_FOR_EXPOSURE = 2000
COLUMNS = "{:<20}{:<17}{:>7}  {:<17}{:>5}  {:<30}{:>6}{:>8}{:>6}{:>6}{:>8}{:>6}{:>8}{:>8}"
HEADINGS = "mesh method lowest ladder floor short mean senders depth wraps exposed cycle control seconds"


def exposed(mesh: Mesh, plan: Plan) -> int:
    count = 0
    for sender in (relay for relay, row in enumerate(plan.rows) if row.slots):
        down = {link(sender, other) for other in mesh.neighbours[sender]}
        heard = heard_layers(mesh, plan, down)
        count += not all(heard[relay] for relay in mesh.hops(down))
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("meshes", nargs="*", type=Path)
    parser.add_argument("--shapes", action="store_true", help="draw one city of each shape instead")
    parser.add_argument("--relays", type=int, default=600)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--seeds", type=int, default=1, help="searches of each mesh")
    parser.add_argument("--no-reserve", action="store_true")
    parser.add_argument("--unordered", action="store_true")
    parser.add_argument("--whole-layers", action="store_true")
    parser.add_argument("--short-cycle", action="store_true", help="let control take its full 7%% of slots")
    args = parser.parse_args()
    if args.shapes:
        meshes = [generate_city(args.relays, 77, shape, args.gateways, name=shape) for shape in SHAPES]
    else:
        meshes = [load_mesh(path) for path in args.meshes or sorted(CITIES.glob("*.json"))]
    warm_up()
    print(COLUMNS.format(*HEADINGS.split()))
    for mesh in meshes:
        for method, seed in [(name, 0) for name in METHODS[1:]] + [
            ("search", seed) for seed in range(args.seeds)
        ]:
            started = time.monotonic()
            try:
                plan = find_plan(
                    mesh,
                    seconds=args.seconds,
                    seed=seed,
                    method=method,
                    reserve=not args.no_reserve,
                    base_for_all=not args.no_reserve,
                    whole_layers=args.whole_layers,
                    turns=assign_turns(mesh) if args.short_cycle else None,
                    ordered=not args.unordered,
                )
            except UserError as error:
                print(f"{mesh.name:<20}{method:<17}{error}")
                continue
            seconds = time.monotonic() - started
            assert not broken_rules(mesh, plan), broken_rules(mesh, plan)
            got = score(mesh, plan)
            weak = exposed(mesh, plan) if len(mesh.relays) <= MOST_RELAYS_FOR_EXPOSURE else "-"
            row = (
                mesh.name,
                method,
                got.floor_mbps,
                str(list(got.ladder)),
                got.floor,
                str(list(got.short)),
                f"{got.mean_mbps:.2f}",
                got.senders,
            )
            shape = (got.depth, got.base_wraps, weak, plan.cycle_frames, f"{control_share(mesh, plan):.1%}")
            print(COLUMNS.format(*row, *shape, f"{seconds:.1f}"), flush=True)


if __name__ == "__main__":
    main()
