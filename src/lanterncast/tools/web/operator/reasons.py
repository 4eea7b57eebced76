"""Why an access point gets what it gets, in a sentence or two."""

from collections import defaultdict
from itertools import islice, pairwise

from msgspec import Struct

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Ladder, Plan, ladder_of
from lanterncast.model.score import feeding_link, heard_layers
from lanterncast.model.world import State, Why
from lanterncast.planner.backhaul.capacity import video_mbps
from lanterncast.tools.web import causes
from lanterncast.tools.web.operator import lossy_links
from lanterncast.tools.web.operator.darkness import NO_SERVER, STARTING, WHYS
from lanterncast.tools.web.operator.down import SOURCE_WORDS
from lanterncast.tools.web.operator.monitor import Monitor

MOST_CAUSES = 3


class Verdict(Struct, frozen=True):
    asks: int
    gets: int
    dark_s: float
    viewers: int
    reason: str
    culprit: int | None
    """The relay to look at, if the reason names one."""
    link: Link | None = None
    """The link that it names, if any."""
    is_known: bool = True


def interferers(mesh: Mesh, relay: int) -> list[int]:
    clash = mesh.interference
    return list(clash.indices[clash.indptr[relay] : clash.indptr[relay + 1]].tolist())


def free_slots(mesh: Mesh, plan: Plan, relay: int) -> int:
    """How many slots neither the relay nor any of its interferers holds."""
    rows = [plan.rows[other] for other in (relay, *interferers(mesh, relay))]
    streams = {slot for row in rows for slots in row.slots for slot in slots}
    return mesh.radio.slots - len(streams | {slot for row in rows for _, slot in row.turns})


def thinning(mesh: Mesh, ladder: Ladder, layers: int | None = None) -> str | None:
    """A clause about every thinned layer among the first `layers`, and what those layers then carry."""
    among = mesh.layers[:layers]
    thin = [(n, layer) for n, layer in enumerate(among, start=1) if ladder[n - 1] < layer.slots]
    if not thin:
        return None
    sizes = [f"{ladder[n - 1]} of its {layer.slots} slots" for n, layer in thin]
    clauses = [f"layer {thin[0][0]} is thinned to {sizes[0]}"]
    clauses += [f"layer {n} to {size}" for (n, _), size in zip(thin[1:], sizes[1:], strict=True)]
    mbps = round(mesh.rates_mbps(ladder)[len(among)], 2)
    return f"{', '.join(clauses)} ({len(among)} layers carry {mbps:g} Mbps, not {among[-1].mbps:g})"


def verdict(monitor: Monitor, access_point: int) -> Verdict:
    relay, asks = monitor.mesh.access_points[access_point].relay, int(monitor.asks[access_point])
    gets, darkness = min(asks, int(monitor.gets()[access_point])), monitor.darkness
    if doubt := monitor.known.in_words(monitor.mesh, access_point):
        return Verdict(asks, gets, 0, int(monitor.viewers[access_point]), doubt, relay, is_known=False)
    owed = monitor.plan_costs.owed_at(access_point) if gets else {}
    reason, culprit = _reason(
        monitor, relay, asks, gets, WHYS[darkness.why[access_point]], is_owed=bool(owed)
    )
    if thinned := thinning(monitor.mesh, monitor.ladder, gets):
        reason += f" Of what it gets, {thinned}."
    is_short = (thinned or gets < asks) and monitor.reachable[relay] and relay not in monitor.run.unserved
    losses = _lossy_on_path(monitor, relay) if is_short and not owed else {}
    worst = max(losses, key=losses.__getitem__, default=None)
    if losses:
        reason += f" On its path, {lossy_links.in_words(monitor, losses)}."
    elif is_short and owed:
        parts = (f"{mbps:g} Mbps to {causes.in_words(cause.change)}" for cause, mbps in owed.items())
        reason += f" It has lost {', and '.join(islice(parts, MOST_CAUSES))}."
        index, named = monitor.mesh.relay_index, (ends for cause in owed for ends in cause.change.links)
        worst = next((link(index[a], index[b]) for a, b in named if a != b), None)
    if gets and monitor.source.state != "up":
        reason += f" The source is down: {SOURCE_WORDS[monitor.source.state]}."
    dark_s = round(float(darkness.spell_s[access_point]), 1)
    return Verdict(asks, gets, dark_s, int(monitor.viewers[access_point]), reason, culprit, worst)


def _path_up(plan: Plan, relay: int) -> list[int]:
    path = [relay]
    while (parent := plan.rows[path[-1]].parent) is not None and parent not in path:
        path.append(parent)
    return path


def _lossy_on_path(monitor: Monitor, relay: int) -> dict[Link, float]:
    if not (plan := monitor.plan):
        return {}
    lossy, hops = lossy_links.lossy(monitor), pairwise(_path_up(plan, relay))
    feeds = (feeding_link(monitor.mesh, plan, above, below) for below, above in hops)
    return {ends: lossy[ends] for ends in feeds if ends in lossy}


def _reason(
    monitor: Monitor, relay: int, asks: int, gets: int, dark_for: str, *, is_owed: bool
) -> tuple[str, int | None]:
    """`is_owed`: the leader has said why its plan gives less than before, so nothing is made of the slots."""
    mesh, plan, world = monitor.mesh, monitor.plan, monitor.run.world
    name = mesh.relays[relay].id
    if monitor.air_has_stopped:
        return "The air has stopped, so nobody has video.", None
    if dark_for == STARTING:
        if relay not in monitor.installing:
            return f"Its roof, {name}, serves it only once it runs with its new site file.", relay
        return f"Its roof, {name}, is new, and is starting.", relay
    if relay in monitor.down_relays:
        return (
            f"Its relay, {name}, is {monitor.life(relay)}{' for maintenance' * (relay in world.drained)}.",
            relay,
        )
    if dark_for == NO_SERVER:
        return f"No viewer server takes pictures from {name}: it has failed, or cannot have its port.", relay
    if (why := Why(dark_for)) is Why.HEAD_END_DOWN:
        state = "isolated" if world.head_end is State.LIVE else world.head_end.value
        who = f"The head-end is {state}" if len(world.head_ends) == 1 else "Both head-ends are out"
        return f"{who}, so there is no video to carry.", None
    if why is Why.GATEWAY_DOWN and world.unfed_gateways():
        return f"Every gateway that {name} has a path to is down, or has lost its cable.", None
    if why is Why.GATEWAY_DOWN:
        down = sorted(monitor.down_relays.intersection(world.gateways))
        return f"Every gateway that {name} has a path to is down.", down[0] if len(down) == 1 else None
    if why is Why.MAINTENANCE:
        return f"Every path to {name} leads through a relay that is drained for maintenance.", None
    if why is Why.LOSSY:
        return (
            f"Every path to {name} has a link that loses over {world.usable_loss:.0%} of its packets.",
            None,
        )
    if why is not Why.OUTAGE:
        if relay in mesh.hops(mesh.retired_links, mesh.retired):
            doubt = "" if monitor.run.is_emulated else ", or it is down"
            return f"Failures have cut every usable path from {name} to a gateway{doubt}.", None
        return f"No link in the mesh file leads from {name} to a gateway.", None
    if gets == asks:
        what = "every layer" if thinning(mesh, monitor.ladder, gets) else "all"
        return f"It gets {what} that it asks for.", None
    if plan is None:
        return "The controllers have not committed a plan yet.", None
    path = _path_up(plan, relay)
    if not gets and any(ailment.unfed_gateway == path[-1] for ailment in monitor.ailments):
        return f"The head-end cannot reach its gateway, {mesh.relays[path[-1]].id}.", path[-1]
    if any(a.state == "thin" and a.line and a.line[1] == path[-1] for a in monitor.ailments) and (
        monitor.run.served[path[-1]] <= gets
    ):
        return f"The line to its gateway, {mesh.relays[path[-1]].id}, is too thin to carry more.", path[-1]
    down_relays, unusable = monitor.down_relays, world.unusable_links()
    down_links = unusable | mesh.links_at(down_relays)
    if (heard := heard_layers(mesh, plan, down_links, unfed=world.unfed_gateways())[relay]) > gets:
        names = (feeding_link(mesh, plan, above, below) for below, above in pairwise(path))
        if throttled := next((name for name in names if name in world.throttled), None):
            ends = " to ".join(mesh.relays[end].id for end in sorted(throttled))
            real_mbps = world.throttled[throttled]
            return f"The backhaul link from {ends}, on its path, carries only {real_mbps:g} Mbps.", None
        if _lossy_on_path(monitor, relay):
            return f"The plan brings it {_layers(heard)}, but loss has broken layer {gets + 1} of late.", None
        return f"The plan brings it {_layers(heard)}. It is waiting for the stream, or for a keyframe.", None
    if heard and monitor.rescue:
        return "The whole city has only the base layer until the rescue is over.", None
    needs = "A repair needs a new epoch" + ("." if monitor.majority else ", and a controller majority.")
    for below, above in pairwise(path):
        if above in down_relays:
            return (
                f"Relay {mesh.relays[above].id}, on its path, is {monitor.life(above)}. {needs}",
                above,
            )
        if (feed := feeding_link(mesh, plan, above, below)) in unusable:
            ends, kind = (
                f"{mesh.relays[above].id} to {mesh.relays[below].id}",
                "backhaul " * is_backhaul(feed),
            )
            return f"The {kind}link from {ends}, on its path, has failed. {needs}", below
    if not mesh.relays[path[-1]].gateway:
        return f"The running plan has no path to {name}. {needs}", None
    if is_owed:
        return f"The plan brings it {_layers(heard)}.", None
    hops = [(above, below) for below, above in pairwise(path)]
    across = [hop for hop in hops if is_backhaul(feeding_link(mesh, plan, *hop))]
    senders = [above for above, below in hops if (above, below) not in across]
    needed_mbps = mesh.rates_mbps(ladder_of(mesh, plan))[gets + 1]
    for a, b in reversed(across):
        if video_mbps(mesh, mesh.backhaul_at[a][b]) < needed_mbps:
            ends = f"{mesh.relays[a].id} to {mesh.relays[b].id}"
            return f"The backhaul link from {ends}, on its path, has no room for layer {gets + 1}.", None
    if all(len(plan.rows[sender].slots) > gets for sender in senders):
        return f"The plan brings it {_layers(heard)}.", None
    return _airtime_reason(monitor, plan, senders, layer=gets + 1)


def _airtime_reason(monitor: Monitor, plan: Plan, senders: list[int], layer: int) -> tuple[str, int | None]:
    mesh = monitor.mesh
    lacking = [sender for sender in senders if len(plan.rows[sender].slots) < layer]
    free, tightest = min((free_slots(mesh, plan, sender), sender) for sender in lacking)
    needed, name = ladder_of(mesh, plan)[layer - 1], mesh.relays[tightest].id
    reason = f"Layer {layer} is missing on {len(lacking)} of its path's {len(senders)} hops. "
    held: dict[int, int] = defaultdict(int)
    for (sender, _), slots in lossy_links.repair_slots(mesh, plan, lossy_links.lossy(monitor)).items():
        held[sender] = max(held[sender], slots)
    if repairs := sum(held[other] for other in (tightest, *interferers(mesh, tightest))):
        cause = f"Loss has taken room: relay {name} and its interferers hold {repairs} slots for repairs."
        return reason + cause, tightest
    if free < needed:
        return reason + f"It takes {needed} of a frame's slots, and relay {name} has {free} free.", tightest
    room = f"Each sender has at least {free} free slots for the {needed} that it takes"
    return reason + f"{room}, but they share them with each other and with repairs.", tightest


def _layers(count: int) -> str:
    return "1 layer" if count == 1 else f"{count} layers"
