"""A plan for EMANE's TDMA radio model: its schedule, who hears whom, and a curve for the links' loss.

A relay's NEM id is its position in the mesh file, from 1. Where that file lists relays which the mesh has
since lost, `places` gives each relay's position there.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby
from typing import Any
from xml.etree import ElementTree

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, Origin
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.tools.maps.exports import places_on_earth

SLOT_MS = 10
"""A slot that an ordinary host keeps to. EMANE drops what misses its slot by the wall clock."""
BANDWIDTH_HZ = 20_000_000
NOISE_DBM = -174 + 4 + 10 * math.log10(BANDWIDTH_HZ)
"""Thermal noise and EMANE's default noise figure. Relays send at 0 dBm."""
CURVE_DB = 20
"""The curve rises in a straight line, from no packet at 0 dB above the noise to all at this many."""
CLEAR_PATH_DB = 60
"""The path loss of a link that loses nothing. It leaves 37 dB, which is past the top of the curve."""
NEIGHBOURS_A_LINE = 10
HEIGHT_M = 10


def default_stretch(mesh: Mesh) -> int:
    return math.ceil(SLOT_MS * mesh.radio.slots / mesh.radio.frame_ms)


def emane_schedule(
    mesh: Mesh,
    plan: Plan,
    *,
    stretch: int | None = None,
    frequency_hz: int = 5_800_000_000,
    places: Sequence[int] = (),
) -> bytes:
    """One control cycle as a multiframe.

    EMANE counts whole microseconds and keeps wall-clock time, so `stretch` makes each slot that many times
    longer, and the data rate as much lower. It leaves a node idle in any frame that does not name it.
    """
    radio, stretch = mesh.radio, stretch or default_stretch(mesh)
    nems = _nems(mesh, places)
    slot_us = math.floor(stretch * radio.frame_ms * 1000 / radio.slots)
    overhead_us = math.ceil(stretch * radio.guard_us)
    if slot_us <= overhead_us:
        raise UserError("a slot is too short for EMANE's whole microseconds; stretch it")
    bits_per_s = math.ceil(radio.slot_bytes * 8e6 / (slot_us - overhead_us)) + 1
    structure = {"frames": plan.cycle_frames, "slots": radio.slots, "slotoverhead": overhead_us}
    root = ElementTree.Element("emane-tdma-schedule")
    ladder = ", ".join(map(str, ladder_of(mesh, plan)))
    root.append(ElementTree.Comment(f" Epoch {plan.epoch}. Slots a frame for each layer: {ladder}. "))
    _add(root, "structure", structure | {"slotduration": slot_us, "bandwidth": BANDWIDTH_HZ})
    defaults = {"frequency": frequency_hz, "power": 0, "class": 0, "datarate": bits_per_s}
    multiframe = _add(root, "multiframe", defaults)
    for phase in range(plan.cycle_frames):
        senders: defaultdict[int, set[int]] = defaultdict(set)
        for node, row in zip(nems, plan.rows, strict=True):
            turns = [slot for turn_phase, slot in row.turns if turn_phase == phase]
            for slots in (*row.slots, turns):
                for slot in slots:
                    senders[slot].add(node)
        frame = _add(multiframe, "frame", {"index": phase})
        for slot, nodes in sorted(senders.items()):
            _add(_add(frame, "slot", {"index": slot, "nodes": _ranges(nodes)}), "tx", {})
        if silent := set(nems).difference(*senders.values()):
            every_slot = _ranges(range(radio.slots))
            _add(_add(frame, "slot", {"index": every_slot, "nodes": _ranges(silent)}), "rx", {})
    return _document(root)


def emane_events(mesh: Mesh, origin: Origin, places: Sequence[int] = ()) -> bytes:
    """An emulation event log. Under the precomputed model, NEMs with no path loss do not hear each other."""
    lines, nems = [], _nems(mesh, places)
    for relay, (lon, lat) in enumerate(places_on_earth(mesh, origin)):
        lines.append(f"0.0 nem:{nems[relay]} location gps {lat:.7f},{lon:.7f},{HEIGHT_M}")
        paths = []
        for other in mesh.neighbours[relay]:
            there_db, back_db = (_path_db(mesh.way_loss.get(way)) for way in ((relay, other), (other, relay)))
            paths.append(f"nem:{nems[other]},{there_db:.2f},{back_db:.2f}")
        for start in range(0, len(paths), NEIGHBOURS_A_LINE):
            lines.append(
                f"0.0 nem:{nems[relay]} pathloss {' '.join(paths[start : start + NEIGHBOURS_A_LINE])}"
            )
    return "".join(f"{line}\n" for line in lines).encode()


def emane_curve() -> bytes:
    """Packet completion by signal. A file's first curve serves every data rate that has none of its own."""
    root = ElementTree.Element("tdmabasemodel-pcr", packetsize="0")
    curve = _add(root, "datarate", {"bps": "1M"})
    for sinr_db, percent in ((0.0, 0.0), (float(CURVE_DB), 100.0)):
        _add(curve, "entry", {"sinr": sinr_db, "por": percent})
    return _document(root)


def _nems(mesh: Mesh, places: Sequence[int]) -> list[int]:
    return [place + 1 for place in places or range(len(mesh.relays))]


def _path_db(loss: float | None) -> float:
    return -NOISE_DBM - CURVE_DB * (1 - loss) if loss else CLEAR_PATH_DB


def _document(root: ElementTree.Element) -> bytes:
    ElementTree.indent(root)
    return bytes(ElementTree.tostring(root, encoding="UTF-8", xml_declaration=True)) + b"\n"


def _add(parent: ElementTree.Element, tag: str, attributes: dict[str, Any]) -> ElementTree.Element:
    return ElementTree.SubElement(parent, tag, {name: str(value) for name, value in attributes.items()})


def _ranges(numbers: Iterable[int]) -> str:
    """In EMANE's notation, such as 1:4,7."""
    runs = (list(run) for _, run in groupby(enumerate(sorted(numbers)), key=lambda pair: pair[1] - pair[0]))
    return ",".join(f"{run[0][1]}:{run[-1][1]}" if run[1:] else str(run[0][1]) for run in runs)
