"""How many random new roofs fit into a city whose relays stay as they were installed.

    python -m benchmarks.room MESH ... [--seed 0] [--roofs 100] [--rows 10]

A new roof stands within reach of a random relay, where the reach is 1.4 times the median link. It is linked
to every relay within that reach. It prints how many fit alone, how many of those the rescue reaches, and
how many rows of ten fit one after another.
"""

import argparse
import math
import random
import statistics
from contextlib import suppress
from dataclasses import replace

from lanterncast.model.alteration import alteration, altered
from lanterncast.model.mesh import Site
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.rules import broken_rules
from lanterncast.nodes.controller.installation import install
from lanterncast.planner.room import NoRoom


def draw_roof(mesh, chance):
    """Its site, and the relays within its reach."""

    def metres(a, b):
        return math.hypot(a.x - b.x, a.y - b.y)

    sites, joined = mesh.relays, list(mesh.hops())
    reach = 1.4 * statistics.median(metres(sites[a], sites[b]) for a, b in mesh.links)
    host, angle, far = (
        sites[chance.choice(joined)],
        chance.uniform(0, math.tau),
        reach * chance.random() ** 0.5,
    )
    roof = Site(f"new-{len(sites)}", host.x + far * math.cos(angle), host.y + far * math.sin(angle))
    return roof, [other for other in joined if metres(sites[other], roof) <= reach]


def with_a_new_roof(mesh, chance):
    roof, near = draw_roof(mesh, chance)
    links = [(other, len(mesh.relays)) for other in near]
    return admitted(mesh, replace(mesh, relays=(*mesh.relays, roof), links=(*mesh.links, *links)))


def admitted(mesh, wanted):
    return install(mesh).admit(altered(mesh, alteration(mesh, wanted)))


def grown(mesh, chance, roofs):
    """The installation after so many new roofs, or None if one is refused."""
    with suppress(NoRoom):
        for _ in range(roofs):
            installation = install(mesh := with_a_new_roof(mesh, chance))
        assert not broken_rules(mesh, installation.rescue)
        return installation
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("meshes", nargs="+", type=load_mesh)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--roofs", type=int, default=100)
    parser.add_argument("--rows", type=int, default=10)
    given = parser.parse_args()
    for mesh in given.meshes:
        chance = random.Random(given.seed)
        alone = (grown(mesh, chance, 1) for _ in range(given.roofs))
        rescued = [each.rescue.rows[-1].parent is not None for each in alone if each]
        rows = sum(grown(mesh, chance, 10) is not None for _ in range(given.rows))
        print(
            f"{mesh.name}: {len(rescued)} of {given.roofs} fit, and the rescue reaches {sum(rescued)}; "
            f"{rows} of {given.rows} rows of ten fit",
            flush=True,
        )


if __name__ == "__main__":
    main()
