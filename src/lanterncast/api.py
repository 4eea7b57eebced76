"""The planner for researchers: load, plan, repair and score, with relays named as in the mesh file.

>>> mesh = load("benchmarks/cities/old-town.json")
>>> first = plan(mesh, steps=50, seed=1)
>>> failed = conditions(mesh, dead_relays=["r7"])
>>> score(mesh, repair(mesh, first, failed), failed).short[0]
0
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, link
from lanterncast.model.mesh import load_mesh as load
from lanterncast.model.plan import Conditions, Plan, Row, load_plan, plan_json
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import Score, score
from lanterncast.planner.bound.floor import Bound, floor_bound
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.repair import repair
from lanterncast.planner.search.first_plan import find_plan as plan

__all__ = [
    "Bound", "Conditions", "Mesh", "Plan", "Row", "Score", "UserError",
    "broken_rules", "conditions", "floor_bound", "improve", "load", "load_plan", "plan", "repair",
    "save_plan", "score",
]  # fmt: skip


def conditions(
    mesh: Mesh,
    *,
    dead_relays: Iterable[str] = (),
    cut_links: Iterable[tuple[str, str]] = (),
    asks: Mapping[str, int] | None = None,
    viewers: Mapping[str, int] | None = None,
) -> Conditions:
    """What has failed, and, by access point, any asks and viewers that differ from the file's and from 1."""
    usual = Conditions.of(mesh)
    dead = [_position(mesh.relay_index, name, "relay") for name in dead_relays]
    down = set(mesh.links_at(dead))
    for names in cut_links:
        a, b = (_position(mesh.relay_index, name, "relay") for name in names)
        if b not in mesh.neighbours[a]:
            raise UserError(f"no link joins {names[0]!r} and {names[1]!r}")
        down.add(link(a, b))
    asked, watching = list(usual.asks), list(usual.viewers)
    for name, layers in (asks or {}).items():
        if not 1 <= layers <= len(mesh.layers):
            raise UserError(f"access point {name!r} asks for {layers} layers, not 1 to {len(mesh.layers)}")
        asked[_position(mesh.access_point_index, name, "access point")] = layers
    for name, count in (viewers or {}).items():
        if count < 0:
            raise UserError(f"access point {name!r} cannot have {count} viewers")
        watching[_position(mesh.access_point_index, name, "access point")] = count
    return Conditions(tuple(asked), tuple(watching), frozenset(down))


def save_plan(path: Path | str, mesh: Mesh, plan: Plan) -> None:
    Path(path).write_bytes(plan_json(plan, mesh))


def _position(index: Mapping[str, int], name: str, kind: str) -> int:
    if name not in index:
        raise UserError(f"the mesh has no {kind} {name!r}")
    return index[name]
