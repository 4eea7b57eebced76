"""Reading, checking and writing a mesh file."""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import chain
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta, Struct

from lanterncast.model.backhaul import (
    BackhaulEntry,
    backhaul_entries,
    backhaul_problems,
    read_backhaul,
)
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import (
    MAX_LAYERS,
    MAX_METRES,
    MAX_RELAYS,
    ROUNDING_MBPS,
    AccessPoint,
    AddedRoofs,
    Layer,
    Link,
    Mbps,
    Mesh,
    Origin,
    Radio,
    Site,
    Way,
    link,
)


class _AccessPointEntry(Struct, omit_defaults=True):
    id: str
    relay: str
    asks: int
    least_mbps: Mbps = 0


_Share = Annotated[float, Meta(ge=0, le=1)]


class _LossEntry(Struct, array_like=True, forbid_unknown_fields=True):
    first: str
    second: str
    loss: _Share
    back: _Share | None = None
    """From the second relay to the first, if that differs."""


class _MeshFile(Struct, kw_only=True, omit_defaults=True):
    name: str = ""
    origin: Origin | None = None
    radio: Radio = msgspec.field(default_factory=Radio)
    layers: Annotated[list[Layer], Meta(min_length=1, max_length=MAX_LAYERS)]
    relays: Annotated[list[Site], Meta(min_length=1, max_length=MAX_RELAYS)]
    links: list[tuple[str, str]]
    link_loss: list[_LossEntry] = []
    slow_links: list[tuple[str, str, Mbps]] = []
    backhaul: list[BackhaulEntry] = []
    access_points: list[_AccessPointEntry]
    added_roofs: AddedRoofs = ()
    follows: str = ""


def load_mesh(path: Path | str, *, recorded: bool = False) -> Mesh:
    return parse_mesh(read_text(path), path, recorded=recorded)


def parse_mesh(text: str, where: Path | str = "mesh", *, recorded: bool = False) -> Mesh:
    """A `recorded` mesh has run already, so it opens whatever rates it claims."""
    file = decode_json(text, _MeshFile, where)
    for problem in chain(_problems(file), () if recorded else _false_rates(file.radio, file.layers)):
        raise UserError(f"{where}: {problem}")
    index = {site.id: relay for relay, site in enumerate(file.relays)}
    losses: dict[Way, float] = {}
    for entry in file.link_loss:
        a, b = index[entry.first], index[entry.second]
        losses[a, b], losses[b, a] = entry.loss, entry.loss if entry.back is None else entry.back
    listed: dict[Link, Way] = {}
    for way in ((index[a], index[b]) for a, b in file.links):
        listed.setdefault(link(*way), way)
    rated = ((link(index.get(a, -1), index.get(b, -1)), mbps) for a, b, mbps in file.slow_links)
    return Mesh(
        name=file.name or Path(where).stem,
        radio=file.radio,
        layers=tuple(file.layers),
        relays=tuple(file.relays),
        links=tuple(listed),
        access_points=tuple(
            AccessPoint(p.id, index[p.relay], p.asks, p.least_mbps or 0) for p in file.access_points
        ),
        origin=file.origin,
        added_roofs=file.added_roofs,
        follows=file.follows,
        slow_links=tuple((ends, mbps) for ends, mbps in rated if ends in listed),
        backhaul=read_backhaul(file.backhaul, index),
        listed_backward=frozenset(ends for ends, way in listed.items() if way != ends),
    ).with_way_loss(losses)


def mesh_json(mesh: Mesh, added_roofs: AddedRoofs = ()) -> bytes:
    ids = [site.id for site in mesh.relays]
    losses: list[Any] = []
    standing = dict.fromkeys(mesh.standing_links)
    for a, b in (ends for ends, _ in mesh.link_loss if ends in standing or not mesh.installed):
        there, back = mesh.way_loss.get((a, b), 0), mesh.way_loss.get((b, a), 0)
        losses.append((ids[a], ids[b], there) if there == back else (ids[a], ids[b], there, back))
    file = _MeshFile(
        name=mesh.name,
        origin=mesh.origin,
        radio=mesh.radio,
        layers=list(mesh.layers),
        relays=[site for relay, site in enumerate(mesh.relays) if relay not in mesh.retired],
        links=[(ids[a], ids[b]) for a, b in map(mesh.as_listed, mesh.standing_links)],
        link_loss=losses,
        slow_links=[(ids[a], ids[b], mbps) for (a, b), mbps in mesh.slow_links if (a, b) in standing],
        backhaul=backhaul_entries(mesh.standing_backhaul, ids),
        added_roofs=added_roofs,
        follows=mesh.follows,
        access_points=[
            _AccessPointEntry(p.id, ids[p.relay], p.asks, p.least_mbps or 0) for p in mesh.access_points
        ],
    )
    return msgspec.json.encode(file) + b"\n"


def _false_rates(radio: Radio, layers: list[Layer]) -> Iterable[str]:
    own_mbps = np.diff([0, *(layer.mbps for layer in layers)]).tolist()
    needed = [math.ceil((mbps - ROUNDING_MBPS) / radio.slot_mbps) for mbps in own_mbps]
    for number, (layer, mbps, slots) in enumerate(zip(layers, own_mbps, needed, strict=True), 1):
        if slots > layer.slots:
            held = [each.slots for each in layers]
            yield (
                f"layer {number} adds {mbps:g} Mbps, but its slots carry "
                f"{layer.slots * radio.slot_mbps:.3g}. A slot carries {radio.slot_mbps:.3g} Mbps and all "
                f"the layers' slots "
                f"{sum(held) * radio.slot_mbps:.3g}, so lower the mbps, or give the layers "
                f"{list(map(max, needed, held))} slots in place of {held}"
            )


def _problems(file: _MeshFile) -> Iterable[str]:
    ids = Counter(site.id for site in file.relays)
    for kind, counts in (("relay", ids), ("access point", Counter(p.id for p in file.access_points))):
        yield from (f"{kind} {name!r} is listed twice" for name, count in counts.items() if count > 1)
    if not any(site.gateway for site in file.relays):
        yield 'no relay has "gateway": true'
    if file.radio.guard_us * file.radio.slots >= file.radio.frame_ms * 1000:
        yield "guard_us is as long as a slot"
    if any(low.mbps >= high.mbps for low, high in zip(file.layers, file.layers[1:], strict=False)):
        yield "each layer's mbps is cumulative, so it must be above the one before"
    for site in file.relays:
        if not (abs(site.x) <= MAX_METRES and abs(site.y) <= MAX_METRES):
            yield f"relay {site.id!r} has no position within {MAX_METRES / 1000:,.0f} km of the origin"
    for a, b in file.links:
        if a == b:
            yield f"a link joins relay {a!r} to itself"
        yield from (f"link {a!r} to {b!r} names unknown relay {end!r}" for end in (a, b) if end not in ids)
    linked = set(file.links)
    for a, b in ((entry.first, entry.second) for entry in file.link_loss):
        if (a, b) not in linked and (b, a) not in linked:
            yield f"link_loss names {a!r} to {b!r}, which is not in links"
    yield from backhaul_problems(file.backhaul, ids)
    for point in file.access_points:
        if point.relay not in ids:
            yield f"access point {point.id!r} names unknown relay {point.relay!r}"
        if not 1 <= point.asks <= len(file.layers):
            yield f"access point {point.id!r} asks for {point.asks} layers, not 1 to {len(file.layers)}"
