"""report.json's figures, worked out again from the definitions in docs/audit.md."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from .airtime import overlaps, slot_tables
from .hearing import Hearing
from .ladders import worth
from .record import NEVER, Breach, Record, World
from .repairs import check_repairs
from .service import Service

# At a gateway, whose cable the record does not show, the checker and `audit` may date a break differently.
TOLERANCE = {
    "worst_served_mbps": 0.01,
    "worst_5s_mbps": 0.05,
    "viewer_mean_mbps": 0.003,
    "base_only_share": 0.002,
    "longest_outage_s": 0.1,
    "delay_ms_max": 10,
    "ask_to_service_p99_s": 0.1,
    "asks_unmet_share": 0.01,
    "unasked_switches_per_min_max": 1,
    "control_share": 0.001,
    "cold_start_s": 0.001,
    "longest_stall_s": 0.02,
}
STALL_S = 3
LAUNCH_S = 10
SHOWN_FACTOR = 0.9


def recompute(record: Record, world: World, hearing: Hearing, service: Service) -> dict:
    counted, window = slice(record.first, record.last + 1), 5 * record.second
    mbps, whole = worth(record, hearing)
    best_mbps = record.mesh["layers"][-1]["mbps"]
    means, worst_5s, switches, viewer_mbps, viewer_frames = [], [], {}, 0.0, 0
    rates = {spot["id"]: [np.zeros(0)] for spot in record.mesh["access_points"]}
    lives = {name: np.zeros((3, record.last + 1), np.int8) for name in rates}
    wanted_more = had_no_more = 0
    for spot in record.stays:
        relay = record.index[spot["relay"]]
        stay = slice(max(record.first, spot["start"]), min(record.last + 1, spot["end"]))
        asks, serves, reachable = service.asks(spot), service.layers[relay], world.reachable[relay]
        gets, frames = np.minimum(asks, serves), service.made[relay]
        rate = np.where((gets == asks) & whole[gets, frames], best_mbps, mbps[gets, frames])
        rates[spot["id"]].append(rate[stay][reachable[stay]])
        wanted_more += np.count_nonzero(wants := (reachable & (asks >= 2))[stay])
        had_no_more += np.count_nonzero(gets[stay][wants] < 2)
        viewers = service.viewers(spot["id"]).sum(0)[:, stay]
        viewer_mbps += (viewers * np.minimum(mbps[1:, frames], mbps[serves, frames])[:, stay]).sum()
        viewer_frames += int(viewers.sum())
        raised = (np.diff(asks, prepend=asks[0]) > 0) & reachable & (serves < asks)
        raised[spot["start"]] = False  # An `apply` did that, and no viewer.
        lives[spot["id"]][:, stay] = asks[stay], serves[stay], raised[stay]
        switches.setdefault(spot["id"], []).extend(service.unasked_switches(spot))
    for rate in map(np.concatenate, rates.values()):
        if len(rate) >= 10 * record.second:
            means.append(rate.mean())
        if len(rate) >= window:
            total = np.cumsum(np.append(0, rate))
            worst_5s.append((total[window:] - total[:-window]).min() / window)
    waits = [wait for life in lives.values() for wait in _waits(*life)]
    granted = [wait / record.second for wait in waits if wait is not None]
    dark = dark_access_points(record, service.dark)[counted]
    since_0_4_0 = {
        "delay_s": record.delay / record.second,
        "worst_served_leaves_out": len(rates) - len(means),
        "base_only_share": had_no_more / wanted_more if wanted_more else 0,
        "frozen_share_p99": _frozen_share_p99(record, world, service, np.zeros(len(record.names))),
    }
    return (since_0_4_0 if record.delay else {}) | {
        "dark_ap_s": dark.sum() / record.second,
        "dark_aps_max": dark.max(),
        "longest_stall_s": _longest_stall_s(record),
        "cold_start_s": record.first / record.second,
        "worst_served_mbps": min(means, default=None),
        "worst_5s_mbps": min(worst_5s, default=None),
        "viewer_mean_mbps": viewer_mbps / viewer_frames if viewer_frames else None,
        "longest_outage_s": service.longest_outage_s(world.reachable & record.has_viewers),
        "collisions": len(overlaps(record)),
        "epochs": len(record.commits),
        "delay_ms_max": _slowest_picture(record, hearing, service) * record.radio["frame_ms"],
        "ask_to_service_p99_s": np.percentile(granted, 99, method="inverted_cdf") if granted else 0,
        "asks_unmet_share": 1 - len(granted) / len(waits) if waits else 0,
        "unasked_switches_per_min_max": max(
            service.most_in_a_minute(np.array(own, int)) for own in switches.values()
        ),
        "control_share": max(_control_share(record, plan) for plan in record.plans.values()),
    }


def _frozen_share_p99(record, world, service, more_dark):
    """With so many more dark frames at each relay."""
    frames = {name: np.zeros(2) for name in record.home}
    for spot in record.stays:
        relay = record.index[spot["relay"]]
        stay = slice(max(record.first, spot["start"]), min(record.last + 1, spot["end"]))
        if len(dark := service.dark[relay, stay][world.reachable[relay, stay]]):
            frames[spot["id"]] += dark.sum() + more_dark[relay], len(dark)
    shares = sorted(dark / reachable for dark, reachable in frames.values() if reachable)
    return shares[-1 - len(shares) // 100] if shares else None


def dark_access_points(record: Record, dark: np.ndarray) -> np.ndarray:
    """By frame, how many access points are at relays that are `dark[relay, frame]`."""
    return record.housed[:, -dark.shape[1] :].sum(0, where=dark)


def check_figures(record: Record, world: World, service: Service, figures: dict) -> Iterator[Breach]:
    at_gateways = service.dark & record.gateway[:, None]
    breaks, slack_s = at_gateways[:, 1:] & ~at_gateways[:, :-1], TOLERANCE["longest_outage_s"]
    unsure = record.second * (0.011 + slack_s * breaks[:, record.first :].sum(1))
    low, high = (_frozen_share_p99(record, world, service, sign * unsure) or 0 for sign in (-1, 1))
    tolerance = TOLERANCE | {
        "dark_ap_s": 0.011 + slack_s * dark_access_points(record, breaks)[record.first :].sum(),
        "frozen_share_p99": 1,  # It has bounds of its own.
    }
    if record.delay and not low <= (theirs := record.report.get("frozen_share_p99") or 0) <= high:
        yield Breach("report frozen_share_p99", f"it says {theirs}, the checker finds {low} to {high}")
    if figures["longest_stall_s"] > STALL_S:
        yield Breach("4 air-moves", f"it stood still for {figures['longest_stall_s']} s")
    for key, mine in figures.items():
        theirs = record.report.get(key, "missing")
        if theirs == "missing" or abs((theirs or 0) - (mine or 0)) > tolerance.get(key, 0) + 1e-9:
            yield Breach(f"report {key}", f"it says {theirs}, the checker finds {mine}")
    if record.delay:  # The two judges differ a little in what they excuse.
        least, most = (
            service.longest_starvation_s(during & record.has_viewers)
            for during in (service.owed, world.reachable)
        )
        theirs = record.report.get("longest_starvation_s")
        if theirs is None or not least - slack_s <= theirs <= most + slack_s:
            yield Breach("report longest_starvation_s", f"it says {theirs}, the checker finds {least}")
    yield from check_repairs(record, world, service.dark, TOLERANCE["longest_outage_s"], service.made)


def check_verdict(record: Record) -> Iterator[Breach]:
    """Promise 4 is not shown exactly where it is unbroken, and real air ran too slowly."""
    verdict, factor = record.report.get("verdicts", {}).get("4"), record.report["real_time_factor"]
    broken = any(breach["promise"] == 4 for breach in record.report["breaches"])
    launch = [row["wall_s"] for row in record.pacing if row["frame"] <= record.first] or [0]
    late = max(launch) - min(launch) > max(LAUNCH_S, record.first / record.second / SHOWN_FACTOR)
    slow = late or (factor is not None and factor < SHOWN_FACTOR)
    if verdict != ("broken" if broken else "not shown" if slow else "kept"):
        yield Breach("report verdict", f"promise 4 is {verdict} at a factor of {factor}")


def _longest_stall_s(record):
    """The most wall time that frames do not account for, from launch until the run was stopped."""
    firsts = {row["frame"]: row for row in reversed(record.pacing)}
    counted = [firsts[frame] for frame in sorted(firsts)] + record.pacing[-1:]
    gaps = [
        b["wall_s"] - a["wall_s"] - (b["frame"] - a["frame"]) / record.second for a, b in pairwise(counted)
    ]
    return max([0, *gaps])


def _waits(asks, serves, raised):
    """For each raise above what the relay had, the frames until it was met at any relay, or None."""
    for frame in np.flatnonzero(raised):
        met, lowered = (
            np.flatnonzero(serves[frame:] >= asks[frame]),
            np.flatnonzero(asks[frame:] < asks[frame]),
        )
        yield int(met[0]) if len(met) and met[0] < lowered.min(initial=NEVER) else None


def _slowest_picture(record, hearing, service):
    slowest, layer = 0, np.arange(1, record.top + 1)[:, None]
    for ready, lives, due, serves in zip(
        hearing.ready, hearing.lives, service.due, service.claimed, strict=True
    ):
        for born, own in lives[1:] if record.delay else ():  # What it had before a restart must come again.
            ready = np.where(due >= born, own, ready)
        when = due if record.delay else ready
        served = (when >= record.first) & (when <= record.last) & (serves[when.clip(0, record.last)] >= layer)
        served &= ready <= when
        slowest = max(slowest, int((ready - hearing.made)[served].max(initial=0)))
    return slowest


def _control_share(record, plan):
    has_turn = slot_tables(record, plan)[1].any(2).astype(np.float32)
    return float((record.interferes.astype(np.float32) @ has_turn + has_turn > 0).mean(1).max())
