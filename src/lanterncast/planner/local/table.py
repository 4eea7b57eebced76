"""A plan as arrays. The last conversion is kept, so that the next costs only the rows that differ."""

from dataclasses import dataclass
from functools import lru_cache
from weakref import WeakKeyDictionary

import numpy as np

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.row import Row
from lanterncast.planner.backhaul.ports import throttles
from lanterncast.planner.graphs import Ints
from lanterncast.planner.local.airtime import TURN, Airtime, write
from lanterncast.planner.local.reach import Links
from lanterncast.system.native import native


@dataclass(frozen=True)
class Table:
    """Never changed once built, so threads may share it."""

    rows: tuple[Row, ...]
    parent: Ints
    level: Ints
    air: Airtime


_latest: WeakKeyDictionary[Mesh, Table] = WeakKeyDictionary()


def table_of(mesh: Mesh, rows: tuple[Row, ...]) -> Table:
    known = _latest.get(mesh) or _turns_only(mesh, rows)
    if known.rows is rows:
        return known
    changed = _differences(known.rows, rows)
    if any(known.rows[relay].turns != rows[relay].turns for relay in changed):
        known = _turns_only(mesh, rows)
        changed = _differences(known.rows, rows)
    table = Table(rows, known.parent.copy(), known.level.copy(), copy_of(known.air))
    fresh = [rows[relay] for relay in changed]
    table.parent[changed] = [-1 if row.parent is None else row.parent for row in fresh]
    table.level[changed] = [len(row.slots) for row in fresh]
    layers = np.zeros((len(changed), mesh.radio.slots), np.uint8)
    for position, row in enumerate(fresh):
        for layer, slots in enumerate(row.slots, 1):
            for slot in slots:
                layers[position, slot] = layer
    write(table.air, np.array(changed, np.int64), layers)
    _latest[mesh] = table
    return table


def copy_of(air: Airtime) -> Airtime:
    return Airtime._make([air.start, air.to, *(array.copy() for array in air[2:])])


@lru_cache(maxsize=4)
def links_of(mesh: Mesh) -> Links:
    start, to = mesh.adjacency.indptr, mesh.adjacency.indices
    return Links(start.astype(np.int64), to.astype(np.int64), np.array(mesh.gateways, np.int64))


def without(links: Links, down: frozenset[Link]) -> Links:
    if not down:
        return links
    return Links(*_without(links.start, links.to, np.array(list(down), np.int64)), links.gateways)


@native
def _without(start: Ints, to: Ints, down: Ints) -> tuple[Ints, Ints]:
    up, lost = np.ones(len(to), np.bool_), np.zeros_like(start)
    for pair in down:
        for near, far in ((pair[0], pair[1]), (pair[1], pair[0])):
            for edge in range(start[near], start[near + 1]):
                if to[edge] == far and up[edge]:
                    up[edge] = False
                    lost[near + 1] += 1
    return start - np.cumsum(lost), to[up]


def _differences(old: tuple[Row, ...], new: tuple[Row, ...]) -> list[int]:
    return [relay for relay, (a, b) in enumerate(zip(old, new, strict=True)) if a is not b and a != b]


def _turns_only(mesh: Mesh, rows: tuple[Row, ...]) -> Table:
    assert not mesh.backhaul, "it must come through planner.backhaul.planning"
    size, slots = len(rows), mesh.radio.slots
    start, to = mesh.interference.indptr.astype(np.int64), mesh.interference.indices.astype(np.int64)
    turns = np.array([(relay, slot) for relay, row in enumerate(rows) for _, slot in row.turns], np.int64)
    blocked = np.zeros((size, slots), np.int16)
    for slot in np.unique(turns[:, 1]):
        own = np.isin(np.arange(size), turns[turns[:, 1] == slot, 0])
        blocked[own | mesh.interference @ own, slot] = TURN
    for throttle, most in throttles(mesh).items():
        blocked[throttle, most:] = TURN
    free, nothing = (blocked == 0).sum(axis=1), np.zeros(size, np.int64)
    layer, by_layer = np.zeros((size, slots), np.uint8), np.zeros((size, len(mesh.layers) + 1), np.int64)
    air = Airtime(start, to, layer, blocked, free, nothing, by_layer, by_layer, np.zeros(size, np.bool_))
    return Table(tuple(Row(turns=row.turns) for row in rows), nothing - 1, nothing, air)
