"""A plan on a map, as GeoJSON (RFC 7946)."""

import math
from typing import Any

import msgspec
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, Origin
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.model.score import is_across
from lanterncast.planner.what_if import layers_under_loss
from lanterncast.tools.maps.earth import to_degrees
from lanterncast.tools.maps.roles import roles


def places_on_earth(mesh: Mesh, origin: Origin) -> list[list[float]]:
    """Each relay's longitude and latitude."""
    degrees = to_degrees(np.array([(site.x, site.y) for site in mesh.relays], dtype=float), origin)
    if not np.isfinite(degrees).all():
        raise UserError(f"mesh {mesh.name!r} is wider than the Earth")
    return list(degrees.round(7).tolist())


def geojson(mesh: Mesh, plan: Plan, origin: Origin) -> bytes:
    """A point for each relay and a line for each link or backhaul link, from the parent if there is one."""
    places, received = places_on_earth(mesh, origin), layers_under_loss(mesh, plan)
    ladder, losses = ladder_of(mesh, plan), mesh.way_loss
    rates_mbps = mesh.rates_mbps(ladder)
    features = []
    for relay, (site, row, role) in enumerate(zip(mesh.relays, plan.rows, roles(mesh, plan), strict=True)):
        properties = {
            "id": site.id,
            "gateway": site.gateway,
            "role": role,
            "parent": None if row.parent is None else mesh.relays[row.parent].id,
            "receives": received[relay],
            "sends": len(row.slots),
            "mbps": rates_mbps[received[relay]],
            "access_points": len(mesh.access_points_at[relay]),
            "slots": row.slots,
            "turns": row.turns,
        }
        features.append(_feature({"type": "Point", "coordinates": places[relay]}, properties))
    for a, b in mesh.links:
        source, target = (b, a) if plan.rows[a].parent == b else (a, b)
        in_tree = plan.rows[target].parent == source and not is_across(mesh, plan, source, target)
        properties = {
            "source": mesh.relays[source].id,
            "target": mesh.relays[target].id,
            "in_tree": in_tree,
            "layers": received[target] if in_tree else 0,
            "loss": losses.get((source, target), 0),
            "loss_back": losses.get((target, source), 0),
        }
        features.append(_feature(_line(places[source], places[target]), properties))
    for each in mesh.backhaul:
        source, target = each.ends[::-1] if plan.rows[each.ends[0]].parent == each.ends[1] else each.ends
        properties = {
            "source": mesh.relays[source].id,
            "target": mesh.relays[target].id,
            "in_tree": plan.rows[target].parent == source and is_across(mesh, plan, source, target),
            "layers": plan.rows[source].layers_to(target),
            "loss": each.loss_from(source),
            "loss_back": each.loss_from(target),
            "backhaul": True,
            **({} if each.assumed else {"mbps": each.mbps}),
            "delay_ms": each.delay_ms,
        }
        features.append(_feature(_line(places[source], places[target]), properties))
    collection = {"type": "FeatureCollection", "name": mesh.name, "epoch": plan.epoch, "ladder": ladder}
    return msgspec.json.encode(collection | {"features": features}) + b"\n"


def _feature(geometry: dict[str, Any], properties: dict[str, Any]) -> dict[str, Any]:
    return {"type": "Feature", "geometry": geometry, "properties": properties}


def _line(start: list[float], end: list[float]) -> dict[str, Any]:
    """Cut in two where it crosses the 180th meridian, or maps would draw it round the world."""
    if abs(start[0] - end[0]) <= 180:
        return {"type": "LineString", "coordinates": [start, end]}
    edge = math.copysign(180, start[0])
    share = (edge - start[0]) / (end[0] + 2 * edge - start[0] or 1)
    lat = round(start[1] + share * (end[1] - start[1]), 7)
    return {"type": "MultiLineString", "coordinates": [[start, [edge, lat]], [[-edge, lat], end]]}
