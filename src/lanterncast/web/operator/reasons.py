"""Why an access point gets what it gets, in a sentence or two."""

from itertools import pairwise

from msgspec import Struct

from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import Ladder, Plan, ladder_of, whole_layers
from lanterncast.model.score import heard_layers
from lanterncast.model.world import State, Why
from lanterncast.web.operator.darkness import WHYS
from lanterncast.web.operator.monitor import Monitor


class Verdict(Struct, frozen=True):
    asks: int
    gets: int
    dark_s: float
    viewers: int
    reason: str
    culprit: int | None
    """The relay to look at, if the reason names one."""


def interferers(mesh: Mesh, relay: int) -> list[int]:
    clash = mesh.interference
    return list(clash.indices[clash.indptr[relay] : clash.indptr[relay + 1]].tolist())


def free_slots(mesh: Mesh, plan: Plan, relay: int) -> int:
    """How many slots neither the relay nor any of its interferers holds."""
    rows = [plan.rows[other] for other in (relay, *interferers(mesh, relay))]
    streams = {slot for row in rows for slots in row.slots for slot in slots}
    return mesh.radio.slots - len(streams | {slot for row in rows for _, slot in row.turns})


def thinning(mesh: Mesh, ladder: Ladder) -> str | None:
    """A clause about the lowest layer that is thinned, if any is."""
    if (whole := whole_layers(mesh, ladder)) == len(ladder):
        return None
    layer, mbps = mesh.layers[whole], round(mesh.rates_mbps(ladder)[whole + 1], 2)
    size = f"{ladder[whole]} of its {layer.slots} slots ({mbps:g} Mbps, not {layer.mbps:g})"
    return f"layer {whole + 1} is thinned to {size}"


def verdict(monitor: Monitor, access_point: int) -> Verdict:
    relay, asks = monitor.mesh.access_points[access_point].relay, int(monitor.asks[access_point])
    gets, darkness = min(asks, int(monitor.served[relay])), monitor.darkness
    reason, culprit = _reason(monitor, relay, asks, gets, WHYS[darkness.why[access_point]])
    dark_s = round(float(darkness.spell_s[access_point]), 1)
    return Verdict(asks, gets, dark_s, int(monitor.viewers[access_point]), reason, culprit)


def _reason(monitor: Monitor, relay: int, asks: int, gets: int, why: Why) -> tuple[str, int | None]:
    mesh, plan, world = monitor.mesh, monitor.plan, monitor.run.world
    name = mesh.relays[relay].id
    if world.relays[relay] is not State.LIVE:
        return f"Its relay, {name}, is {world.relays[relay].value}.", relay
    if why is Why.HEAD_END_DOWN:
        return f"The head-end is {world.head_end.value}, so there is no video to carry.", None
    if why is Why.GATEWAY_DOWN:
        down = [gateway for gateway in mesh.gateways if world.relays[gateway] is not State.LIVE]
        return f"Every gateway that {name} has a path to is down.", down[0] if len(down) == 1 else None
    if why is Why.LOSSY:
        return (
            f"Every path to {name} has a link that loses over {world.usable_loss:.0%} of its packets.",
            None,
        )
    if why is not Why.OUTAGE:
        if relay in mesh.hops():
            return f"Failures have cut every usable path from {name} to a gateway.", None
        return f"No link in the mesh file leads from {name} to a gateway.", None
    if gets == asks:
        if asks > whole_layers(mesh, monitor.ladder):
            return f"It gets every layer that it asks for, but {thinning(mesh, monitor.ladder)}.", None
        return "It gets all that it asks for.", None
    if plan is None:
        return "The controllers have not committed a plan yet.", None
    path = [relay]
    while (parent := plan.rows[path[-1]].parent) is not None and parent not in path:
        path.append(parent)
    down_relays, unusable = world.down_relays(), world.unusable_links()
    down_links = unusable | mesh.links_at(down_relays)
    if (heard := heard_layers(mesh, plan, down_links)[relay]) > gets:
        return f"The plan brings it {_layers(heard)}. It is waiting for the stream, or for a keyframe.", None
    if heard and monitor.district(plan).intersection(path):
        return "It is in or below a district that has fallen back to the base layer until it is steady.", None
    needs = "A repair needs a new epoch" + ("." if world.has_majority() else ", and a controller majority.")
    for below, above in pairwise(path):
        if above in down_relays:
            return (
                f"Relay {mesh.relays[above].id}, on its path, is {world.relays[above].value}. {needs}",
                above,
            )
        if link(below, above) in unusable:
            ends = f"{mesh.relays[above].id} to {mesh.relays[below].id}"
            return f"The link from {ends}, on its path, has failed. {needs}", below
    if not mesh.relays[path[-1]].gateway:
        return f"The running plan has no path to {name}. {needs}", None
    return _airtime_reason(mesh, plan, path[1:], layer=gets + 1)


def _airtime_reason(mesh: Mesh, plan: Plan, senders: list[int], layer: int) -> tuple[str, int | None]:
    lacking = [sender for sender in senders if len(plan.rows[sender].slots) < layer]
    free, tightest = min((free_slots(mesh, plan, sender), sender) for sender in lacking)
    needed, name = ladder_of(mesh, plan)[layer - 1], mesh.relays[tightest].id
    reason = f"Layer {layer} is missing on {len(lacking)} of its path's {len(senders)} hops. "
    if free < needed:
        return reason + f"It takes {needed} of a frame's slots, and relay {name} has {free} free.", tightest
    room = f"Each sender has at least {free} free slots for the {needed} that it takes"
    return reason + f"{room}, but they share them with each other and with repairs.", tightest


def _layers(count: int) -> str:
    return "1 layer" if count == 1 else f"{count} layers"
