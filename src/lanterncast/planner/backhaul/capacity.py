"""How much of the stream a backhaul link can carry, with headers, repairs and control allowed for."""

from bisect import bisect_right

from msgspec.structs import replace

from lanterncast.model.backhaul import USABLE_BASES, Backhaul
from lanterncast.model.mesh import WEAK_LOSS, Mesh
from lanterncast.model.plan import Conditions, rungs
from lanterncast.model.score import backhaul_under
from lanterncast.planner.price import stretch

CONTROL_BASES = 0.25
"""Plans, reports and requests get this share of the base layer's rate."""
ROUNDING = 1e-6


def video_mbps(mesh: Mesh, backhaul: Backhaul) -> float:
    """Either way, with repairs priced as on the air. One that is wide enough for the base layer takes it."""
    base = mesh.layers[0].mbps
    return max((backhaul.mbps - CONTROL_BASES * base) / _overhead(mesh, backhaul), min(base, backhaul.mbps))


def _overhead(mesh: Mesh, backhaul: Backhaul) -> float:
    radio = mesh.radio
    return radio.slot_bytes / radio.payload_bytes * max(1, stretch(min(backhaul.worse_loss, WEAK_LOSS)))


def backhaul_as_found(mesh: Mesh, conditions: Conditions) -> list[Backhaul]:
    """Returns the links with their present losses, each rated no higher than it has been found to carry.

    A finding only ever costs upper layers, so it makes no link unusable.
    """
    found, base, links = dict(conditions.capacities), mesh.layers[0].mbps, []
    for each in backhaul_under(mesh, conditions):
        if each.name in found:
            video = mesh.layers[found[each.name] - 1].mbps * (1 + ROUNDING)
            mbps = max(video * _overhead(mesh, each) + CONTROL_BASES * base, USABLE_BASES * base)
            each = replace(each, mbps=min(each.mbps, mbps))
        links.append(each)
    return links


def layers_within(rates: list[float], mbps: float) -> int:
    """`rates` are those of 0, 1, 2, ... layers."""
    return bisect_right(rates, mbps) - 1


def slot_rates(mesh: Mesh) -> list[float]:
    """What 0, 1, 2, ... slots of the stream carry, if they are filled from the base layer up."""
    rates = [mesh.rates_mbps(ladder)[layers] for ladder, layers in rungs(mesh, 0, thin=True)]
    return [0.0] * mesh.layers[0].slots + rates
