"""Gateways that stand in for backhaul, which carries no video yet. This goes when it does."""

from collections import defaultdict
from dataclasses import replace

import msgspec
from scipy.sparse.csgraph import connected_components

from lanterncast.model.mesh import Mesh
from lanterncast.model.score import USABLE_BASES, is_usable
from lanterncast.tools.maps.importing.survey import Survey


def with_stand_ins(survey: Survey, mesh: Mesh) -> Mesh:
    """Each part that only backhaul feeds gets one, where the best such link lands."""
    if not mesh.backhaul:
        return mesh
    base_mbps, whole_mbps = mesh.layers[0].mbps, mesh.layers[-1].mbps
    part_of: list[int] = connected_components(mesh.adjacency, directed=False)[1].tolist()
    ways_out = defaultdict[int, list[tuple[int, float]]](list)
    for each in (each for each in mesh.backhaul if is_usable(mesh, each)):
        for near, far in (each.ends, each.ends[::-1]):
            ways_out[part_of[near]].append((far, each.mbps * (1 - each.loss_from(near))))
    sites = list(mesh.relays)
    newest = {part_of[gateway]: whole_mbps for gateway in mesh.gateways}
    fed = set(newest)
    while newest:
        ways = [(far, min(mbps, newest[part])) for part in newest for far, mbps in ways_out[part]]
        ways.sort(key=lambda way: (way[1], len(mesh.neighbours[way[0]]), -way[0]))
        landings = {part_of[far]: (far, mbps) for far, mbps in ways if part_of[far] not in fed}
        for relay, mbps in sorted(landings.values()):
            sites[relay] = msgspec.structs.replace(sites[relay], gateway=True, stand_in=True)
            text = "Stand-in gateways, one in each part that only backhaul feeds, where it lands"
            survey.note("assumed", f"{text} (--no-stand-ins)", sites[relay].id)
            if mbps < whole_mbps:
                text = f"Stand-ins get all {whole_mbps:g} Mbps, though backhaul would bring them less"
                survey.note("assumed", text, f"{sites[relay].id} ({mbps:.3g} Mbps)")
        newest = {part: mbps for part, (_, mbps) in landings.items()}
        fed.update(newest)
    if starved := [sites[relay].id for relay in sorted(mesh.hops()) if part_of[relay] not in fed]:
        text = f"Sites get no video over backhaul that is lossy, or under {USABLE_BASES * base_mbps:g} Mbps"
        survey.note("assumed", text, *starved)
    return replace(mesh, relays=tuple(sites))
