"""What `/status` says of a live run. The page shows the same, so the two cannot disagree."""

from typing import Any, Literal

import numpy as np
from msgspec import Struct

from lanterncast.model.alteration import named
from lanterncast.model.left_out import leaves_out
from lanterncast.model.world import State, Why
from lanterncast.tools.web.operator import lossy_links, orders, releases
from lanterncast.tools.web.operator.darkness import STARTING
from lanterncast.tools.web.operator.down import (
    MISCONFIGURED,
    SOURCE_WORDS,
    Fault,
    ailments_of,
    doubted_cuts,
    grouped,
    in_words,
    is_unfed,
    sentence,
)
from lanterncast.tools.web.operator.log import BEFORE_THE_PAGE, Log
from lanterncast.tools.web.operator.monitor import RESTARTS_WINDOW_S, Monitor
from lanterncast.tools.web.operator.reasons import thinning
from lanterncast.tools.web.operator.sources import backup_on_air, described, is_lossy

SLOW = 0.95
"""Of real time."""
MOST_REPEATS_PER_S = 3
MOST_RESTARTS = 2


class Health(Struct, frozen=True):
    state: Literal["starting", "live", "degraded", "failing", "ended"]
    text: str


def health(monitor: Monitor, log: Log) -> Health:
    """The worst thing that is true. "Live" means that nothing is down, and all who have a path have video."""
    run, world, dark = monitor.run, monitor.run.world, monitor.darkness.count
    planned, starting = (monitor.dark_now()[why] for why in (Why.MAINTENANCE.value, STARTING))
    dark -= planned + starting + (pathless := monitor.without_path)
    if run.ending:
        return Health("ended", "The run has ended")
    if not monitor.follows:
        return Health("failing", "The page has lost track of the run")
    if monitor.is_blind:
        return Health("failing", "No controller answers, so who is dark is not known")
    if run.running_epoch and not (run.commits or run.is_emulated):
        return Health("starting", "The store has not been read, so the orders are not known")
    if run.first_frame is None:
        return Health("starting", "Lighting up" if run.commits else "Planning")
    down = sum(fault.state != "too lossy" for fault in log.down_since_s) + len(monitor.ailments)
    down += len(monitor.source_failed_s)
    unknown, guarantees = int(monitor.darkness.unknown.sum()), orders.guaranteed(monitor)
    source, restarts = monitor.source, monitor.recent_restarts
    awaits_file = monitor.belief.accounts and monitor.belief.accounts.unserved_points
    doubts = ", or only unheard" * bool(monitor.known.presumed(monitor.darkness.why))
    doubts += f", {unknown:,} not known" * bool(unknown)
    failing = (
        (monitor.air_has_stopped, "The air has stopped"),
        (not world.working_head_ends(), "Head-end down"),
        (dark and world.unfed_gateways(), "A gateway gets no video"),
        (not world.reachable(), "No gateway is live"),
        (dark and any(a.unfed_gateway is not None for a in monitor.ailments), "A gateway gets no video"),
        (is_unfed(monitor), "No head-end feeds a gateway"),
        (source.state != "up", f"No source: {SOURCE_WORDS.get(source.state)}"),
        (dark, f"{dark:,} of {len(monitor.homes):,} dark{doubts}"),
        (any(a.state == "full" for a in monitor.ailments), "A server for viewers is full"),
        (any(a.kind == "server" for a in monitor.ailments), "A server for viewers has stopped"),
        (not monitor.majority, "No controller majority"),
        (run.store_waits, "The store waits"),
    )
    degraded = (
        (unknown, f"{down:,} down, " * bool(down) + f"{unknown:,} of {len(monitor.homes):,} not known"),
        (any(promise.state == "broken" for promise in monitor.promises()), "A promise was broken"),
        ((run.real_time_factor or 1) < SLOW, f"{run.real_time_factor or 1:.2f} of real time"),
        (
            refused := releases.refusals(monitor.belief, monitor.mesh),
            f"Refused for its release: {named(refused)}",
        ),
        (monitor.rescue, "A rescue is running"),
        (any(a.kind == "record" for a in monitor.ailments), "The record is not being saved"),
        (any(a.kind == "recording" for a in monitor.ailments), "The show is not being recorded"),
        (backup := backup_on_air(source), f"Backup source {backup} is on the air"),
        (is_lossy(source), "The source is losing picture and sound on its way here"),
        (slow := next((a.state for a in monitor.ailments if a.line), ""), f"A gateway's line is {slow}"),
        (down, f"{down:,} down, nobody {'else ' * bool(pathless)}dark"),
        (any(each.is_known and not each.met for each in guarantees), "A guarantee is not met"),
        (not all(each.is_known for each in guarantees), "Whether a guarantee is met is not known"),
        (monitor.leader is None, "No controller leads"),
        (worse := lossy_links.worsened(monitor), sentence([lossy_links.in_words(monitor, worse)])),
        (source.repeats_per_s > MOST_REPEATS_PER_S, f"Only {source.new_per_s:.0f} new pictures a second"),
        (restarts > MOST_RESTARTS, f"Restarted {restarts} times in {RESTARTS_WINDOW_S // 60} min"),
        (planned, f"{planned:,} dark for maintenance"),
        (
            starting,
            f"{starting:,} " + ("waiting for a new site file" if awaits_file else "starting on a new roof"),
        ),
    )
    found = [Health("failing", text) for holds, text in failing if holds]
    found += [Health("degraded", text) for holds, text in degraded if holds]
    return (
        found[0]
        if found
        else Health("live", "Live" + f", but for {pathless:,} with no path" * bool(pathless))
    )


def _head_end(monitor: Monitor, head_end_index: int) -> str:
    run = monitor.run
    if (state := run.world.head_ends[head_end_index]) is not State.LIVE:
        return str(state.value)
    if head_end_index in run.world.isolated_head_ends:
        return "isolated"
    if head_end_index == run.active_head_end:
        return "active"
    too_far = {ailment.line for ailment in monitor.ailments if ailment.state == "too far"}
    gateways = {(head_end_index, gateway) for gateway in run.world.gateways - monitor.down_relays}
    return "too far" if gateways and gateways <= too_far else "standby"


def _more_of(fault: Fault, monitor: Monitor, log: Log) -> str:
    if monitor.is_blind:
        is_node = fault.kind in ("controller", "head-end")
        return "or this page is cut off" if is_node else "as last known"
    if fault in log.inherited:
        return BEFORE_THE_PAGE
    return MISCONFIGURED * (fault.state == "misconfigured")


def _believed(monitor: Monitor, most_named: int | None) -> dict[str, Any]:
    """A roof or link that has been taken down is no longer missed."""
    belief, mesh, sites = monitor.belief, monitor.mesh, monitor.mesh.relays
    cut = belief.cut - mesh.retired_links - mesh.links_at(mesh.retired)
    return {
        "dead": [sites[relay].id for relay in sorted(belief.dead - mesh.retired)[:most_named]],
        "dark": [sites[relay].id for relay in sorted(belief.dark - mesh.retired)[:most_named]],
        "cut": [(sites[a].id, sites[b].id) for a, b in sorted(cut)[:most_named]],
    }


def status(
    monitor: Monitor, log: Log, most_named: int | None = None, applying: object = None
) -> dict[str, Any]:
    """`applying` is how an `apply` on real roofs stands."""
    run, mesh, darkness, ladder = monitor.run, monitor.mesh, monitor.darkness, monitor.ladder

    def id_of(point: int | None) -> str | None:
        return None if point is None else mesh.access_points[point].id

    faults = ailments_of(monitor) | {
        f: (monitor.now_s - since_s, _more_of(f, monitor, log)) for f, since_s in log.down_since_s.items()
    }
    doubts = doubted_cuts(monitor)
    down = [
        {
            "text": sentence(in_words(some, doubts)),
            "kind": kind,
            "state": state,
            "count": len(some),
            "longest_s": round(max(faults[fault][0] for fault in some), 1),
            "why": "; ".join(sorted({faults[fault][1] for fault in some} - {""})),
            "names": [fault.name for fault in some[:most_named] if fault.name],
        }
        for (kind, state), some in grouped(faults).items()
    ]
    unrated = int((~monitor.rated_now()).sum())
    layers = zip(monitor.rates_mbps[1:], ladder, mesh.whole_ladder, strict=True)
    return {
        "ready": run.first_frame is not None,
        "health": health(monitor, log),
        "emulated": run.is_emulated,
        "believed": _believed(monitor, most_named),
        "frame": run.frame,
        "delay_s": run.delay_s,
        "first_frame": run.first_frame,
        "epoch": run.commits[-1].epoch if run.commits else 0,
        "running_epoch": run.running_epoch,
        "leader": monitor.leader,
        "head_ends": [
            _head_end(monitor, head_end_index) for head_end_index in range(len(run.world.head_ends))
        ],
        "active_head_end": run.active_head_end,
        "majority": monitor.majority,
        "source": monitor.source.state,
        "sources": described(monitor.source.lineup),
        "standby_sources": described(monitor.source.standby_lineup),
        "new_pictures_per_s": round(monitor.source.new_per_s, 1),
        "recent_restarts": monitor.recent_restarts,
        "store_waits_for": run.store_waits,
        "real_time_factor": monitor.real_time_factor,
        "collisions": run.collisions,
        "access_points": len(monitor.homes),
        "dark_access_points": sum(monitor.dark_now().values()),
        "unreachable_access_points": monitor.unreachable_count,
        "access_points_without_path": monitor.without_path,
        "dark_ap_s": round(float(darkness.total_s.sum()), 1),
        "dark": monitor.dark_groups(most_named),
        "presumed_dark_access_points": monitor.known.presumed(darkness.why),
        "unknown_access_points": int(darkness.unknown.sum()),
        "unknown_ap_s": round(monitor.known.unknown_ap_s, 1),
        "unknown": monitor.known.unknown_group(mesh, most_named),
        "unsure": np.flatnonzero(monitor.known.is_unsure).tolist(),
        "down": down,
        "drained": orders.drained(monitor),
        "stranded_by_drains": orders.stranded_by(run.world, run.world.drained),
        "left_out": orders.left_out(monitor),
        "removal": orders.removal(monitor),
        "applying": applying,
        "guarantees": orders.guaranteed(monitor),
        "notices": monitor.notices.spreads(run),
        "lossy_links": list(lossy_links.costed(monitor, most_named).values()),
        "short": monitor.short(),
        "viewers": int(monitor.viewers.sum()),
        "layers": [{"mbps": mbps, "slots": slots, "whole_slots": whole} for mbps, slots, whole in layers],
        "thinned": thinning(mesh, ladder),
        "rescue": monitor.rescue is not None,
        "fallback_relays": monitor.rescued_relays,
        "lowest_mbps": monitor.lowest_mbps,
        "lowest_access_point": id_of(monitor.lowest_access_point),
        "lowest_count": monitor.lowest_count,
        "lowest_note": leaves_out(unrated, len(monitor.homes)),
        "worst_served_mbps": monitor.worst_served_mbps,
        "worst_served_access_point": id_of(monitor.worst_access_point),
        "worst_served_leaves_out": monitor.uncounted,
        "worst_served_note": leaves_out(monitor.uncounted, len(monitor.homes)),
        "longest_outage_s": round(monitor.longest_outage_s, 2),
        "base_only_share": monitor.shares.base_only,
        "frozen_share_p99": monitor.shares.frozen_p99,
        "promises": monitor.promises(),
        "failures": log.costs(),
    } | releases.described(monitor.belief, mesh, run.frame, most_named)
