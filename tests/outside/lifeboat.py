"""The lifeboat, which takes every layer but the base from the whole city: it needs a cause, and must end."""

from collections.abc import Iterator

import numpy as np

from .airtime import running_epoch
from .record import USABLE_LOSS, Breach, Record, World, stretches, widened

LONGEST_STAY_S, WAY_BACK_S = 8, 3
CAUSE_S = 5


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


def lifeboat_figures(record: Record) -> dict:
    stays = np.diff(stretches(afloat(record))).ravel() / record.second
    return {"lifeboats": len(stays), "longest_lifeboat_s": stays.max(initial=0)}
