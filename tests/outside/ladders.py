"""Thinned layers: what they are worth, that the encoder follows the plan, and that a change costs nothing."""

from collections.abc import Iterator

import numpy as np

from .airtime import first_aired, running_epoch
from .hearing import Hearing
from .record import BACKDATED_S, NEVER, Breach, Record, World, stretches
from .service import OUTAGE_S, Service, head_end_is_new
from .takeover import changing_head_end

FOLLOW_S = 1


def planned_slots(record: Record) -> np.ndarray:
    """[layer - 1, frame]: the most that a plan gave within the last second, running or committed last.

    A rescue's plan is committed beside each ordinary one, and does not take its place.
    """
    running, committed = running_epoch(record), np.full(record.frames, min(record.plans))
    for commit in record.commits:
        if (plan := record.plans.get(commit["epoch"])) and record.layers_sent(plan).max() > 1:
            committed[commit["frame"] :] = commit["epoch"]
    most = np.zeros((record.top, record.frames), int)
    for epoch, plan in record.plans.items():
        if (frames := np.flatnonzero((running == epoch) | (committed == epoch))).size:
            span = most[:, frames[0] : frames[-1] + 1 + FOLLOW_S * record.second]
            np.maximum(span, np.array(record.ladder(plan))[:, None], out=span)
    return most


def worth(record: Record, hearing: Hearing) -> tuple[np.ndarray, np.ndarray]:
    """By [layers, frame], the Mbps of so many layers, and whether they are all whole."""
    slots = planned_slots(record)
    for layer, sizes in enumerate(hearing.slots):
        if (has := sizes > 0).any():
            newest = np.searchsorted(hearing.made[has], np.arange(record.frames), side="right") - 1
            np.minimum(slots[layer], sizes[has][newest.clip(0)], out=slots[layer])
    share = slots / record.whole_slots[:, None]
    mbps = np.cumsum(share * record.own_mbps[:, None], axis=0)
    whole = np.logical_and.accumulate(share == 1, axis=0)
    return np.insert(mbps, 0, 0, axis=0), np.insert(whole, 0, True, axis=0)


def check_ladders(record: Record, world: World, hearing: Hearing, service: Service) -> Iterator[Breach]:
    planned = planned_slots(record)
    new = head_end_is_new(record, world, service.received)
    off_air = new.copy()  # it runs no epoch yet, and nor may a successor
    for change in world.head_end_changes() if record.head_ends > 1 else ():
        off_air[change : first_aired(record, change)] = True
    for born, _ in stretches(new):
        off_air[born : _learns_the_plan(record, world, born)] = True
    planned[:, off_air] = record.whole_slots[:, None]
    planned = planned[:, hearing.made.clip(0, record.frames - 1)]
    wrong = (hearing.bytes >= 0) & ((hearing.slots < 1) | (hearing.slots > planned))
    wrong[0] |= (hearing.bytes[0] >= 0) & (hearing.slots[0] != record.whole_slots[0])
    if (pictures := np.flatnonzero(wrong.any(0))).size:
        detail = f"{len(pictures)} pictures, from frame {hearing.made[pictures[0]]}"
        yield Breach("ladder encoder-follows", f"{detail} with {hearing.slots[:, pictures[0]].tolist()}")
    running, reach = running_epoch(record), FOLLOW_S * record.second
    layers, last = service.by_picture, record.last - record.delay
    for switch in np.flatnonzero(np.diff(running)) + 1:
        old, new = (record.plans.get(epoch) for epoch in running[switch - 1 : switch + 1].tolist())
        if (
            old
            and new
            and record.ladder(old) != record.ladder(new)
            and switch - 2 * reach in range(record.first, last)
        ):
            around = slice(switch - 2 * reach, min(switch + reach, last))
            kept = np.minimum(_undisturbed(record, world, running, around), layers[:, around.start])
            short = layers[:, switch - reach : around.stop] < kept[:, None]
            if (relays := np.flatnonzero(short.any(1))).size:
                names = [record.names[relay] for relay in relays[:3]]
                detail = f"epoch {new['epoch']} in frame {switch}: {len(relays)} relays, such as {names}"
                yield Breach("ladder costs-no-picture", detail)


def _learns_the_plan(record, world, born):
    """With no majority, a new head-end runs a rescue on the gateways' word, which has no ladder in it."""
    if world.majority[born]:
        return born
    running, majority = running_epoch(record), np.flatnonzero(world.majority[born:]).min(initial=NEVER)
    ordinary = np.flatnonzero((running > running[born]) & (running % 2 == 1))
    return ordinary.min(initial=born + majority + OUTAGE_S * record.second)


def _undisturbed(record, world, running, frames):
    """The layers that come to each relay, in all these frames, down one live path that loses nothing."""
    frames = slice(frames.start, frames.stop + round(BACKDATED_S * record.second) + record.delay)
    plans = [record.plans[e] for e in np.unique(running[frames]).tolist() if e in record.plans]
    live = ~world.struck[:, frames].any(1) & world.head_end_live[frames].all()
    live &= ~changing_head_end(record, world)[frames].any()
    clean = ~(world.cut[:, frames] | (world.loss[:, frames] > 0) | world.throttled[:, frames]).any(1)
    (source, sink), steady = (record.links.T, record.links.T[::-1]), clean & live[record.links].all(1)
    carried = np.min([record.layers_by_way(plan) for plan in plans], axis=0) * steady
    for rows in (plan["relays"] for plan in plans):
        parents = np.array([record.index.get(rows.get(name, {}).get("parent"), -1) for name in record.names])
        carried *= parents[sink] == source
    layers = np.where(record.is_gateway[:, frames].all(1) & live, record.top, 0)
    while (more := np.minimum(layers[source], carried) > layers[sink]).any():
        np.maximum.at(layers, sink[more], np.minimum(layers[source], carried)[more])
    return layers
