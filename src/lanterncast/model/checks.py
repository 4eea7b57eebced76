"""The checks that files get as they are read, for meshes, plans and conditions that a program has made."""

from collections.abc import Iterable
from numbers import Integral, Real
from typing import Any
from weakref import WeakSet

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import mesh_json, parse_mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.rules import broken_rules

_sound: WeakSet[Mesh] = WeakSet()


def check_mesh(mesh: Mesh) -> None:
    """It must be what its own file would give."""
    if not isinstance(mesh, Mesh):
        raise UserError(f"a mesh is needed, not {mesh!r:.60}; load() reads a mesh file")
    if mesh in _sound:
        return
    where = f"mesh {mesh.name!r}"
    try:
        again = parse_mesh(mesh_json(mesh).decode(), where)
        same = list(mesh.links) == list(again.links) and list(mesh.access_points) == list(again.access_points)
        same = same and list(mesh.backhaul) == list(again.backhaul)
        same = same and {pair: loss for pair, loss in mesh.link_loss if loss} == dict(again.link_loss)
        hash((mesh.link_loss, mesh.lesser_loss))
    except (AttributeError, IndexError, TypeError, ValueError) as error:
        raise UserError(
            f"{where} names a relay that it lacks, or has a part of the wrong type: {error}"
        ) from error
    if not same:
        raise UserError(f"{where} must name relays by position, and each link once, the lower relay first")
    _sound.add(mesh)


def check_shape(plan: Plan) -> None:
    if not isinstance(plan, Plan):
        raise UserError(f"a plan is needed, not {plan!r:.60}; load_plan() reads a plan file")
    try:
        msgspec.convert(msgspec.to_builtins(plan, enc_hook=_number), Plan)
    except (msgspec.ValidationError, TypeError) as error:
        raise UserError(f"the plan has a part of the wrong type: {error}") from error


def check_plan(mesh: Mesh, plan: Plan) -> None:
    check_shape(plan)
    if broken := broken_rules(mesh, plan):
        raise UserError(f"not a valid plan for mesh {mesh.name!r}: {broken[0]}; broken_rules() lists all")


def check_conditions(mesh: Mesh, conditions: Conditions) -> None:
    if not isinstance(conditions, Conditions):
        raise UserError(f"conditions are needed, not {conditions!r:.60}; conditions() makes them")
    for what, counts in (("asks", conditions.asks), ("viewers", conditions.viewers)):
        if len(counts) != len(mesh.access_points):
            raise UserError(
                f"the conditions have {what} for {len(counts)} access points, and mesh {mesh.name!r} has "
                f"{len(mesh.access_points)}"
            )
        for count in counts:
            check_whole(count, f"each of the conditions' {what}")
    backhaul = (each.name for each in mesh.backhaul)
    for pair in {*conditions.down_links, *dict(conditions.losses)}.difference(mesh.links, backhaul):
        raise UserError(f"the conditions name a link {pair}, which mesh {mesh.name!r} lacks")
    for pair, share in conditions.losses:
        check_number(share, f"the loss of link {pair}", most=1)
    check_relays(mesh, conditions.dead_relays, "each dead relay")
    check_relays(mesh, conditions.drained, "each drained relay")
    for point, mbps in conditions.least_mbps:
        check_whole(point, "each access point with a guarantee", most=len(mesh.access_points) - 1)
        check_number(mbps, "each least_mbps", most=float("inf"))


def check_relays(mesh: Mesh, relays: Iterable[int], what: str) -> None:
    for relay in relays:
        check_whole(relay, f"{what}, as a position from mesh.relay_index,", most=len(mesh.relays) - 1)


def check_whole(value: object, what: str, *, least: int = 0, most: int = 1 << 40) -> None:
    if not (isinstance(value, Integral) and least <= int(value) <= most):
        raise UserError(f"{what} must be a whole number from {least:,} to {most:,}, not {value!r:.60}")


def check_number(value: object, what: str, *, most: float) -> None:
    if not (isinstance(value, Real) and 0 <= float(value) <= most):
        raise UserError(f"{what} must be a number from 0 to {most:g}, not {value!r:.60}")


def _number(value: Any) -> int:
    if not isinstance(value, Integral):
        raise TypeError(f"{value!r:.60}")
    return int(value)
