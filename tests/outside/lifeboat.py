"""The lifeboat, which takes every layer but the base from the whole city: it needs a cause, and must end."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from .airtime import running_epoch
from .record import USABLE_LOSS, Breach, Record, World, stretches, widened

LONGEST_STAY_S, WAY_BACK_S = 8, 3
CAUSE_S = 5
ONE_RELAY_EVERY_S, COMMIT_TO_AIR_S = 30, 3


def afloat(record: Record) -> np.ndarray:
    """By frame, whether the running plan gives nobody a second layer, though the first plan did."""
    layered = [
        epoch
        for epoch, plan in record.plans.items()
        if any(len(row["slots"]) > 1 for row in plan["relays"].values())
    ]
    running = running_epoch(record)
    return (running > 0) & ~np.isin(running, layered) & (min(record.plans) in layered)


def check_lifeboat(record: Record, world: World) -> Iterator[Breach]:
    base_only, calm = afloat(record), world.calm(CAUSE_S)
    for start, _ in stretches(base_only):
        if calm[start]:
            yield Breach("lifeboat has-a-cause", f"launched in frame {start}")
    held = ~world.majority | ~world.head_end_live | (world.loss > np.float32(USABLE_LOSS)).any(0)
    held |= ~world.live[record.gateway].any(0)
    for event in world.faults:
        held[event["frame"] : event["frame"] + 1] = True
    overdue = base_only & ~widened(held, 0, (LONGEST_STAY_S + WAY_BACK_S) * record.second)
    for start, end in stretches(overdue):
        yield Breach("lifeboat is-left", f"still running in frames {start} to {end}")


def check_relaunches(record: Record, world: World, dark: np.ndarray) -> Iterator[Breach]:
    """One relay can cause a launch only once in 30 s. It is to blame if no other had any trouble."""
    for earlier, later in pairwise(stretches(afloat(record))[:, 0].tolist()):
        span = slice(max(record.first, earlier - CAUSE_S * record.second), later)
        too_soon = later - earlier < (ONE_RELAY_EVERY_S - COMMIT_TO_AIR_S) * record.second
        if not too_soon or (world.dead | world.paused | world.isolated)[:, span].any():
            continue
        bad_links = record.links[(world.cut[:, span] | (world.loss[:, span] > 0)).any(1)]
        unlit = np.flatnonzero((dark & world.reachable)[:, span].any(1))
        for relay in np.unique(bad_links[:1]):
            if (bad_links == relay).any(1).all() and (unlit == relay).all():
                detail = f"launched in frames {earlier} and {later}, both for {record.names[relay]}"
                yield Breach("lifeboat once-for-one-relay", detail)
                break


def lifeboat_figures(record: Record) -> dict:
    stays = np.diff(stretches(afloat(record))).ravel() / record.second
    return {"lifeboats": len(stays), "longest_lifeboat_s": stays.max(initial=0)}
