"""What `/status` says of a live run. The page shows the same, so the two cannot disagree."""

from typing import Any, Literal

from msgspec import Struct

from lanterncast.model.world import State
from lanterncast.web.operator.down import grouped, in_words, sentence
from lanterncast.web.operator.log import Log
from lanterncast.web.operator.monitor import Monitor
from lanterncast.web.operator.reasons import thinning

SLOW = 0.95
"""Of real time."""
STILL_S = 2


class Health(Struct, frozen=True):
    state: Literal["starting", "live", "degraded", "failing", "ended"]
    text: str


def health(monitor: Monitor, log: Log) -> Health:
    """The worst thing that is true. "Live" means that everyone has video and nothing is out of order."""
    run, world, dark = monitor.run, monitor.run.world, monitor.darkness.count
    if run.ending:
        return Health("ended", "The run has ended")
    if run.first_frame is None:
        return Health("starting", "Lighting up" if run.commits else "Planning")
    down = sum(fault.state != "too lossy" for fault in log.down_since_s)
    failing = (
        (monitor.still_s > STILL_S, "The air has stopped"),
        (world.head_end is not State.LIVE, "Head-end down"),
        (not world.reachable(), "No gateway is live"),
        (dark, f"{dark:,} of {len(monitor.homes):,} dark"),
        (not world.has_majority(), "No controller majority"),
        (run.store_waits, "The store waits"),
    )
    degraded = (
        (any(promise.state == "broken" for promise in monitor.promises()), "A promise was broken"),
        ((run.real_time_factor or 1) < SLOW, f"{run.real_time_factor or 1:.2f} of real time"),
        (monitor.district(monitor.plan), "A district falls back"),
        (down, f"{down:,} down, nobody dark"),
    )
    found = [Health("failing", text) for holds, text in failing if holds]
    found += [Health("degraded", text) for holds, text in degraded if holds]
    return found[0] if found else Health("live", "Live")


def status(monitor: Monitor, log: Log, most_named: int | None = None) -> dict[str, Any]:
    run, mesh, darkness, ladder = monitor.run, monitor.mesh, monitor.darkness, monitor.ladder

    def named(point: int | None) -> str | None:
        return None if point is None else mesh.access_points[point].id

    down = [
        {
            "text": sentence(in_words(some)),
            "kind": kind,
            "state": state,
            "count": len(some),
            "longest_s": round(monitor.now_s - min(log.down_since_s[fault] for fault in some), 1),
            "names": [fault.name for fault in some[:most_named] if fault.name],
        }
        for (kind, state), some in grouped(log.down_since_s).items()
    ]
    layers = zip(monitor.rates_mbps[1:], ladder, mesh.whole_ladder, strict=True)
    return {
        "ready": run.first_frame is not None,
        "health": health(monitor, log),
        "frame": run.frame,
        "first_frame": run.first_frame,
        "epoch": run.commits[-1].epoch if run.commits else 0,
        "running_epoch": run.running_epoch,
        "leader": run.leader,
        "majority": run.world.has_majority(),
        "store_waits_for": run.store_waits,
        "real_time_factor": run.real_time_factor,
        "collisions": run.collisions,
        "access_points": len(monitor.homes),
        "dark_access_points": darkness.count,
        "unreachable_access_points": monitor.unreachable_count,
        "dark_ap_s": round(float(darkness.total_s.sum()), 1),
        "dark": darkness.groups(most_named),
        "down": down,
        "short": monitor.short(),
        "viewers": int(monitor.viewers.sum()),
        "layers": [{"mbps": mbps, "slots": slots, "whole_slots": whole} for mbps, slots, whole in layers],
        "thinned": thinning(mesh, ladder),
        "fallback_relays": len(monitor.district(monitor.plan)),
        "lowest_mbps": monitor.lowest_mbps,
        "lowest_access_point": named(monitor.lowest_access_point),
        "lowest_count": monitor.lowest_count,
        "worst_served_mbps": monitor.worst_served_mbps,
        "worst_served_access_point": named(monitor.worst_access_point),
        "worst_served_leaves_out": monitor.uncounted,
        "longest_outage_s": round(monitor.longest_outage_s, 2),
        "promises": monitor.promises(),
        "failures": log.costs(),
    }
