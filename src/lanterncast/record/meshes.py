"""The mesh that was in force in an epoch of a record.

A record's mesh.json has all that ever was, and its plans keep a row for each relay that has been removed.
"""

import dataclasses
from pathlib import Path

from msgspec import Struct, structs

from lanterncast.model.alteration import differences
from lanterncast.model.backhaul import BackhaulEntry, read_backhaul
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Plan, load_plan
from lanterncast.model.row import Row


class _AtLaunch(Struct):
    """Of run.json."""

    relays: int | None = None
    links: int | None = None
    access_points: int | None = None
    gateways: frozenset[int] | None = None
    backhaul: list[BackhaulEntry] | None = None


def mesh_files(record: Path) -> dict[int, Path]:
    """By the epoch from which each was in force."""
    return {int(path.stem): path for path in record.glob("meshes/*.json") if path.stem.isdecimal()}


def load_mesh_and_plan(mesh_path: Path, plan_path: Path) -> tuple[Mesh, Plan]:
    """An epoch of a record whose mesh was changed comes with the mesh then in force, and has only its rows.

    That holds if the mesh that is named is any of the record's.
    """
    mesh, folder = load_mesh(mesh_path), plan_path.resolve().parent
    if folder.name == "epochs" and (files := mesh_files(folder.parent)):
        ever = load_mesh(folder.parent / "mesh.json")
        meshes = {0: _at_launch(folder.parent, ever)} | {n: load_mesh(path) for n, path in files.items()}
        if any(_is_same(mesh, each) for each in (ever, *meshes.values())):
            plan = load_plan(plan_path, ever)
            then = meshes[max((n for n in meshes if n <= plan.epoch), default=0)]
            return then, _within(then, ever, plan)
    return mesh, load_plan(plan_path, mesh)


def numbering(mesh_path: Path, plan_path: Path, mesh: Mesh) -> tuple[Path, list[int]]:
    """A file that lists every relay of `mesh`, which came from `load_mesh_and_plan`, and their places in it.

    It is the file that was named, unless that is from before some of them were added.
    """
    index = load_mesh(mesh_path).relay_index
    if not mesh.relay_index.keys() <= index.keys():
        index = load_mesh(mesh_path := plan_path.resolve().parent.parent / "mesh.json").relay_index
    return mesh_path, [index[site.id] for site in mesh.relays]


def _is_same(mesh: Mesh, other: Mesh) -> bool:
    """An edited copy asks what the plan would do there."""

    def physics(each: Mesh) -> tuple[object, ...]:
        losses = {(each.relays[a].id, each.relays[b].id, loss) for (a, b), loss in each.way_loss.items()}
        return each.radio, each.layers, set(each.relays), losses

    return physics(mesh) == physics(other) and not differences(mesh, other)


def _at_launch(record: Path, ever: Mesh) -> Mesh:
    count = decode_json(read_text(record / "run.json"), _AtLaunch, record / "run.json")
    first = dataclasses.replace(
        ever,
        relays=ever.relays[: count.relays],
        links=ever.links[: count.links],
        access_points=ever.access_points[: count.access_points],
        backhaul=ever.backhaul if count.backhaul is None else read_backhaul(count.backhaul, ever.relay_index),
    )
    first = first.with_gateways(count.gateways.intersection(first.gateways)) if count.gateways else first
    links = set(first.links)
    return first.with_way_loss({way: q for way, q in ever.way_loss.items() if (min(way), max(way)) in links})


def _within(mesh: Mesh, ever: Mesh, plan: Plan) -> Plan:
    """A rescue's tree may lead through what has been removed. It floods, so it is hung anew by its flood."""
    rows, has_orphans = list[Row](), False
    for relay, site in enumerate(mesh.relays):
        row = plan.rows[was := ever.relay_index[site.id]]
        parent = None if row.parent is None else mesh.relay_index.get(ever.relays[row.parent].id)
        if row.parent in ever.joined_to[was] and parent not in mesh.joined_to[relay]:
            parent, has_orphans = None, True
        has_orphans |= ever.relays[was].gateway and not site.gateway and parent is None
        sent = ((mesh.relay_index.get(ever.relays[far].id, -1), layers) for far, layers in row.backhaul)
        backhaul = tuple(sorted(each for each in sent if each[0] in mesh.backhaul_at.get(relay, ())))
        has_orphans |= len(backhaul) < len(row.backhaul)
        rows.append(structs.replace(row, parent=parent, backhaul=backhaul))
    if has_orphans and plan.epoch % 2 == 0:
        parents: dict[int, int | None] = dict.fromkeys(mesh.gateways)
        for sender in (reached := list(parents)):
            hearers = *mesh.neighbours[sender] * bool(rows[sender].slots), *dict(rows[sender].backhaul)
            for relay in (relay for relay in hearers if relay not in parents):
                parents[relay] = sender
                reached.append(relay)
        rows = [
            structs.replace(row, parent=parents[r]) if r in parents else Row(None, (), row.turns, row.drained)
            for r, row in enumerate(rows)
        ]
    return structs.replace(plan, rows=tuple(rows))
