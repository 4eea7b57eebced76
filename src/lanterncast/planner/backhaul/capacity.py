"""How much of the stream a backhaul link can carry, with headers, repairs and control allowed for."""

from bisect import bisect_right

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import WEAK_LOSS, Mesh
from lanterncast.model.plan import rungs
from lanterncast.planner.price import stretch

CONTROL_BASES = 0.25
"""Plans, reports and requests get this share of the base layer's rate."""


def video_mbps(mesh: Mesh, backhaul: Backhaul) -> float:
    """Either way, with repairs priced as on the air. One that is wide enough for the base layer takes it."""
    base, radio = mesh.layers[0].mbps, mesh.radio
    overhead = radio.slot_bytes / radio.payload_bytes * max(1, stretch(min(backhaul.worse_loss, WEAK_LOSS)))
    return max((backhaul.mbps - CONTROL_BASES * base) / overhead, min(base, backhaul.mbps))


def layers_within(rates: list[float], mbps: float) -> int:
    """`rates` are those of 0, 1, 2, ... layers."""
    return bisect_right(rates, mbps) - 1


def slot_rates(mesh: Mesh) -> list[float]:
    """What 0, 1, 2, ... slots of the stream carry, if they are filled from the base layer up."""
    rates = [mesh.rates_mbps(ladder)[layers] for ladder, layers in rungs(mesh, 0, thin=True)]
    return [0.0] * mesh.layers[0].slots + rates
