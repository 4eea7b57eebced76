"""The built-in mesh of `lanterncast trial`, with slots that software can keep."""

from dataclasses import replace
from itertools import product

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Layer, Mesh, Radio, Site
from lanterncast.tools.maps.importing.backhaul import IP_RADIO

COLUMNS, ROWS, APART_M = 4, 3, 300
LOSS, IP_MBPS = 0.05, 20
RADIO = Radio(frame_ms=40, slots=40, slot_bytes=1290, guard_us=820, interference_m=2 * APART_M)
"""What the guard leaves of a slot carries its bytes at 57 Mbps, as in the standard frame."""


def village(radio: Radio = RADIO, layers: int = 5) -> Mesh:
    """Three streets of four roofs, with the gateway at the start of the middle one."""
    places = list(product(range(COLUMNS), range(ROWS)))
    sites = (Site(f"r{n}", x * APART_M, y * APART_M, (x, y) == (0, 1)) for n, (x, y) in enumerate(places))
    pairs = product(enumerate(places), repeat=2)
    links = tuple((a, b) for (a, (x, y)), (b, other) in pairs if other in ((x + 1, y), (x, y + 1)))
    return Mesh(
        name="village",
        radio=radio,
        layers=tuple(Layer(layer * radio.slot_mbps, 1) for layer in range(1, layers + 1)),
        relays=tuple(sites),
        links=links,
        access_points=tuple(AccessPoint(f"ap{n}", n, layers) for n in range(len(places))),
        link_loss=tuple((ends, LOSS) for ends in links),
    )


def village_over_ip() -> Mesh:
    """The same roofs with no radio, and the standard layers."""
    mesh = village(IP_RADIO, len(DEFAULT_LAYERS))
    backhaul = tuple(Backhaul(ends, IP_MBPS, LOSS, LOSS) for ends in mesh.links)
    return replace(mesh, layers=DEFAULT_LAYERS, links=(), link_loss=(), backhaul=backhaul)
