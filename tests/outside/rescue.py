"""The rescue takes every layer but the base from the whole city. It needs a grave cause, and must end."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from .airtime import running_epoch
from .record import Breach, Record, World, longest, stretches, widened
from .service import head_end_is_new

MANY_RELAYS, LONG_DARK_S, CAUSE_S = 20, 1, 3
SMALL_SHARE = 0.1  # While a leader can plan, trouble in less of the city never calls it.
WAY_BACK_S, LONGEST_STAY_S = 2, 12
ONE_RELAY_EVERY_S, COMMIT_TO_AIR_S = 30, 3
LEASE_S = 0.25  # A rescue is on the air one lease after it was called.


def base_only(record: Record) -> np.ndarray:
    """By frame, whether the running plan gives nobody a second layer, though some plan does."""
    layered = [epoch for epoch, plan in record.plans.items() if record.layers_sent(plan).max() > 1]
    drained = [epoch for epoch in record.plans if record.marked(epoch).any()]  # Nobody may be left to send.
    running, meshes = running_epoch(record), sorted(record.meshes)
    mesh_now, with_layers = (np.searchsorted(meshes, epochs, side="right") for epochs in (running, layered))
    could_do_better = np.isin(mesh_now, with_layers) | (running % 2 == 0)  # Another mesh may need more.
    return (running > 0) & ~np.isin(running, layered + drained) & could_do_better & bool(layered)


def check_rescue(record: Record, world: World, dark: np.ndarray, received: np.ndarray) -> Iterator[Breach]:
    stripped, owed = base_only(record), dark & _reachable_as_committed(record, world)
    new, running = head_end_is_new(record, world, received), running_epoch(record)
    starts, stormy = stretches(stripped)[:, 0].tolist(), _mostly_behind_loss(record, world)
    for start in starts:
        frames = slice(max(0, start - CAUSE_S * record.second), start + 1)
        unlit = (dark[:, frames] & world.live[:, frames] & world.head_end_live[frames])[
            owed[:, frames].any(1)
        ]
        long_dark = any(longest(row)[0] >= LONG_DARK_S * record.second for row in unlit)
        struck = {running[e["frame"]] for e in world.faults if frames.start <= e["frame"] < start}
        plans = (record.plans[epoch] for epoch in struck if epoch in record.plans)
        disaster = any(_is_a_disaster(record, world, dark, plan, frames) for plan in plans)
        called = slice(max(0, start - round(LEASE_S * record.second)), start + 1)
        storm = stormy[called].any() and (dark & world.live)[:, frames].any()
        restarts = [frame for node in world.head_ends for frame in world.frames_of("restart", node)]
        too_new_to_take_over = len(unlit) and any(frames.start <= frame <= start for frame in restarts)
        is_grave = _may_lack_a_leader(record, world, frames) or stormy[frames].any()
        is_grave |= _troubled_share(record, world, dark, running, frames) >= SMALL_SHARE
        if not (new[frames].any() or too_new_to_take_over or storm or (is_grave and (long_dark or disaster))):
            yield Breach("rescue has-a-cause", f"nobody has a second layer from frame {start}")
    for earlier, later in pairwise(starts):
        frames = slice(max(record.first, earlier - CAUSE_S * record.second), later)
        too_soon = later - earlier < (ONE_RELAY_EVERY_S - COMMIT_TO_AIR_S) * record.second
        if too_soon and (name := _only_troubled_relay(record, world, owed, frames)):
            yield Breach("rescue once-for-one-relay", f"in frames {earlier} and {later}, both for {name}")
    held = _held(record, world)
    overdue = ~widened(held | owed.any(0), 0, WAY_BACK_S * record.second)
    overdue |= ~widened(held, 0, LONGEST_STAY_S * record.second)
    for start, end in stretches(stripped & overdue):
        yield Breach("rescue is-lifted", f"nobody has a second layer in frames {start} to {end}")


def rescue_figures(record: Record, world: World) -> dict:
    stripped, held = base_only(record), _held(record, world)
    since_held = np.arange(record.frames) - np.maximum.accumulate(np.arange(record.frames) * held)
    return {
        "rescues": len(stretches(stripped)),
        "base_only_s": stripped.sum() / record.second,
        "base_only_after_a_fault_s": since_held[stripped].max(initial=0) / record.second,
    }


def _reachable_as_committed(record, world):
    """Nobody on the air knows of a drain before it runs, so those behind it may still call for help."""
    reachable, running = world.reachable.copy(), running_epoch(record)
    for start, end in (
        world.spans((np.flatnonzero(np.diff(running)) + 1).tolist()) if world.drained.any() else ()
    ):
        known = world.drained[:, start] & record.marked((running[start] - 1) | 1)
        ways = world.live[:, start], world.usable[:, start], ~known
        reachable[:, start:end] |= record.flood(*ways, cabled=world.cabled[:, start])[:, None]
    return reachable


def _may_lack_a_leader(record, world, frames):
    """The record does not say who led, so a failure of any controller, head-end or cable counts."""
    since = frames.start - CAUSE_S * record.second
    lately = (event for event in world.faults if since <= event["frame"] < frames.stop)
    is_hit = any(event.get("controllers") or event.get("head_end") or event.get("cables") for event in lately)
    return is_hit or not (world.majority & world.head_end_live)[frames].all()


def _troubled_share(record, world, dark, running, frames):
    """Of the relays that were in reach, those that were dark, or lost their path in a plan that ran."""
    troubled = (dark | ~world.reachable)[:, frames].any(1)
    for epoch in set(running[frames].tolist()) & record.plans.keys():
        troubled |= _below(record, world, record.plans[epoch], frames)
    reached = world.reachable[:, frames].any(1)
    return (troubled & reached).sum() / max(1, reached.sum())


def _is_a_disaster(record, world, dark, plan, frames):
    """Several failures, of which somebody depends on one, have left many relays dark or out of the tree."""
    relays = np.flatnonzero(np.diff(world.struck[:, frames]).any(1))
    changed = np.diff(world.usable[:, frames]) | (np.diff(world.loss[:, frames]) > 0)
    links, sends = np.flatnonzero(changed.any(1)), record.layers_sent(plan) > 0
    reached = world.reachable[:, frames].any(1)
    last = frames.stop - 1
    ways = record.layers_by_way(plan) > 0
    fed = record.flood(world.live[:, last], world.usable[:, last], ways, cabled=record.is_gateway[:, last])
    depended_on = len(links) or sends[relays].any() or (world.reachable[:, last] & ~fed).any()
    lost = (dark | ~world.reachable)[:, frames].any(1) | _below(record, world, plan, frames)
    return len(relays) + len(links) > 1 and depended_on and (lost & reached).sum() >= MANY_RELAYS


def _below(record, world, plan, frames):
    """The relays whose path in this plan was broken in these frames, so that their reports may be lost."""
    whole = ~world.struck[:, frames].any(1), record.tree(plan) & world.usable[:, frames].all(1)
    return ~record.flood(*whole, cabled=record.is_gateway[:, frames].any(1))


def _only_troubled_relay(record, world, owed, frames):
    """The one relay that was dark, if every bad link is its own and nothing else was down."""
    unlit = np.flatnonzero(owed[:, frames].any(1))
    away = (world.dead | world.paused | world.isolated)[:, frames]
    away[: len(record.names)] &= ~world.unstarted[:, frames]
    down = np.flatnonzero(away.any(1))
    worse = world.cut[:, frames] | (world.loss[:, frames] > record.launch_loss[:, None])
    worse |= world.throttled[:, frames]
    bad_links = record.links[(worse & ~world.unbuilt[:, frames]).any(1)]
    for relay in np.unique([*unlit[:1], *bad_links[:1].ravel()]).astype(int):
        if (bad_links == relay).any(1).all() and (unlit == relay).all() and (down == relay).all():
            return record.names[relay]
    return None


def _held(record, world):
    """By frame: something fails, nobody could plan a way back, or most of the city is out of reach."""
    held = world.troubled | ~(world.live & record.is_gateway).any(0)
    held[0] = True  # a launch is as good a cause as a reboot
    for start, end in world.spans():
        gateway = record.is_gateway[:, start]
        reached = record.flood(world.live[:, start], world.usable[:, start], cabled=gateway)
        held[start:end] |= reached.sum() <= gateway.sum()
    return held | _mostly_behind_loss(record, world)


def _mostly_behind_loss(record, world):
    """By frame, whether most of the relays that uncut links reach lie behind unusable ones."""
    mostly = np.zeros(record.frames, bool)
    for start, end in world.spans():
        reached, joined = (
            record.flood(world.live[:, start], links, cabled=record.is_gateway[:, start])
            for links in (world.usable[:, start], ~world.cut[:, start])
        )
        mostly[start:end] = 2 * reached.sum() < joined.sum()
    return mostly
