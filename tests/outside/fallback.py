"""The fallback: trouble takes the upper layers only from its own district, and only while it lasts."""

from collections.abc import Iterator

import numpy as np

from .airtime import running_epoch
from .record import USABLE_LOSS, Breach, Record, World, stretches, widened

LONGEST_STAY_S, WAY_BACK_S = 9, 3


def base_only(record: Record) -> np.ndarray:
    """By frame, whether the running plan gives nobody a second layer, though the first plan did."""
    layered = [
        epoch
        for epoch, plan in record.plans.items()
        if any(len(row["slots"]) > 1 for row in plan["relays"].values())
    ]
    running = running_epoch(record)
    return (running > 0) & ~np.isin(running, layered) & (min(record.plans) in layered)


def check_fallback(record: Record, world: World, dark: np.ndarray) -> Iterator[Breach]:
    stripped, memory = base_only(record), (LONGEST_STAY_S + WAY_BACK_S) * record.second
    for start, _ in stretches(stripped):
        if gateways := _far_from_trouble(record, world, dark, slice(max(0, start - memory), start + 1)):
            detail = f"nobody has a second layer from frame {start}, though all is well around {gateways}"
            yield Breach("fallback stays-in-its-district", detail)
    held = ~world.majority | ~world.head_end_live | ~world.live[record.gateway].any(0)
    for start, end in world.spans():
        uncut = ~world.cut[:, start]
        joined = record.flood(world.live[:, start], uncut)
        well_joined = record.flood(world.live[:, start], uncut & (world.loss[:, start] <= USABLE_LOSS))
        held[start:end] |= 2 * well_joined.sum() < joined.sum() or well_joined.sum() <= record.gateway.sum()
    for event in world.faults:
        held[event["frame"] : event["frame"] + 1] = True
    for start, end in stretches(stripped & ~widened(held, 0, memory)):
        yield Breach("fallback is-lifted", f"nobody has a second layer in frames {start} to {end}")


def _far_from_trouble(record, world, dark, frames):
    """The gateways that fed a second layer, and interfere with no troubled relay nor with its neighbours."""
    joined = record.flood(np.ones(len(dark), bool), np.ones(len(record.links), bool))
    troubled = joined & (~world.live[:, frames] | dark[:, frames]).any(1)
    worse = world.cut[:, frames] | (world.loss[:, frames] > record.launch_loss[:, None])
    troubled[record.links[worse.any(1)]] = True
    district = troubled | (record.link_number[troubled] >= 0).any(0)
    far = record.gateway & ~district & ~record.interferes[district].any(0)
    first_rows = record.plans[min(record.plans)]["relays"]
    names = [record.names[relay] for relay in np.flatnonzero(far)]
    return [name for name in names if len(first_rows[name]["slots"]) > 1]


def fallback_figures(record: Record) -> dict:
    return {"base_only_s": base_only(record).sum() / record.second}
