"""The planner for researchers: load, plan, repair and score, with relays named as in the mesh file.

>>> mesh = load("benchmarks/cities/old-town.json")
>>> first = plan(mesh, steps=50, seed=1)
>>> failed = conditions(mesh, dead_relays=["r7"])
>>> score(mesh, repair(mesh, first, failed), failed).floor_mbps > 3.6
True
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh, link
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
    losses: Mapping[tuple[str, str], float] | None = None,
) -> Conditions:
    """What has failed, and any asks, viewers (1 each) and link losses that differ from the mesh file's."""
    usual = Conditions.of(mesh)
    dead = [_position(mesh.relay_index, name, "relay") for name in dead_relays]
    down, lost = mesh.links_at(dead) | {_link(mesh, names) for names in cut_links}, dict(usual.losses)
    for names, share in (losses or {}).items():
        if not 0 <= share <= 1:
            raise UserError(f"the link from {names[0]!r} to {names[1]!r} cannot lose a share of {share}")
        lost[_link(mesh, names)] = share
    asked, watching = list(usual.asks), list(usual.viewers)
    for name, layers in (asks or {}).items():
        if not 1 <= layers <= len(mesh.layers):
            raise UserError(f"access point {name!r} asks for {layers} layers, not 1 to {len(mesh.layers)}")
        asked[_position(mesh.access_point_index, name, "access point")] = layers
    for name, count in (viewers or {}).items():
        if count < 0:
            raise UserError(f"access point {name!r} cannot have {count} viewers")
        watching[_position(mesh.access_point_index, name, "access point")] = count
    return Conditions(tuple(asked), tuple(watching), down, tuple(sorted(i for i in lost.items() if i[1])))


def save_plan(path: Path | str, mesh: Mesh, plan: Plan) -> None:
    Path(path).write_bytes(plan_json(plan, mesh))


def _link(mesh: Mesh, names: tuple[str, str]) -> Link:
    a, b = (_position(mesh.relay_index, name, "relay") for name in names)
    if b not in mesh.neighbours[a]:
        raise UserError(f"no link joins {names[0]!r} and {names[1]!r}")
    return link(a, b)


def _position(index: Mapping[str, int], name: str, kind: str) -> int:
    if name not in index:
        raise UserError(f"the mesh has no {kind} {name!r}")
    return index[name]
