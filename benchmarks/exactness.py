"""How often the search equals the exact solver's optimum on small random meshes.

    python -m benchmarks.exactness [--meshes 200] [--first-seed 0] [--seconds 1]

Frames are short, so that layers compete for slots; a mesh on which everybody can have everything, or on
which not even the base layer fits, would prove nothing and is drawn again.
"""

import argparse
import math
import random
from itertools import combinations, count

from benchmarks.exact import exact_plan
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import score
from lanterncast.planner.search.first_plan import find_plan

RANGE_M = 400


def small_mesh(seed: int) -> Mesh:
    draw = random.Random(seed)
    size, top = draw.randint(5, 15), draw.randint(2, 5)
    sites = [Site("r0", 0, 0, gateway=True)]
    for relay in range(1, size):
        beside, angle, reach_m = (
            draw.choice(sites[-4:]),
            draw.uniform(0, math.tau),
            draw.uniform(250, RANGE_M),
        )
        x, y = beside.x + reach_m * math.cos(angle), beside.y + reach_m * math.sin(angle)
        sites.append(Site(f"r{relay}", x, y, gateway=draw.random() < 0.05))
    links = [
        (a, b)
        for a, b in combinations(range(size), 2)
        if math.dist((sites[a].x, sites[a].y), (sites[b].x, sites[b].y)) <= RANGE_M
    ]
    return Mesh(
        name=f"small-{seed}",
        radio=Radio(slots=draw.randint(8, 28), interference_m=draw.choice([400, 800, 1200])),
        layers=tuple(Layer(number + 1, draw.randint(1, number + 1)) for number in range(top)),
        relays=tuple(sites),
        links=tuple(links),
        access_points=tuple(
            AccessPoint(f"ap{point}", draw.randrange(size), draw.randint(1, top)) for point in range(2 * size)
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--meshes", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=1, help="the search's limit on each mesh")
    args = parser.parse_args()
    compared = equal = greedy_equal = unsettled = 0
    for seed in count(args.first_seed):
        if compared == args.meshes:
            break
        mesh = small_mesh(seed)
        try:
            best = score(mesh, exact_plan(mesh, seconds=20)).short
        except TimeoutError:
            unsettled += 1
            continue
        if best[0] or not any(best):
            continue
        found = {}
        for method in ("search", "greedy-backbone"):
            try:
                plan = find_plan(
                    mesh,
                    seconds=args.seconds,
                    reserve=False,
                    base_for_all=False,
                    method=method,
                    whole_layers=True,
                )
            except UserError:
                continue
            assert not broken_rules(mesh, plan)
            found[method] = score(mesh, plan).short
            assert found[method] >= best, f"mesh {seed}: {method} beats the exact solver"
        compared += 1
        equal += found.get("search") == best
        greedy_equal += found.get("greedy-backbone") == best
        if found.get("search") != best:
            print(f"mesh {seed}: search {found.get('search')}, optimum {best}", flush=True)
    print(f"optimal on {equal} of {compared} meshes (greedy backbone: {greedy_equal}); {unsettled} unsettled")


if __name__ == "__main__":
    main()
