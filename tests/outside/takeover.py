"""With two head-ends, losing one freezes viewers for at most 1.5 s, and a hand-over for at most 0.5 s."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from .playout import first_shown
from .record import BACKDATED_S, Breach, Record, World, stretches, widened

TAKEOVER_S, HAND_OVER_S = 1.5, 0.5
READY_S = 5  # since the last other fault or cure: the standby has started, and the mesh has mended
WATCHED_S = 3


class Takeover(NamedTuple):
    frame: int
    limit_s: float
    judged: np.ndarray  # by relay; under loss only the gateways, since the others may freeze for that


def changing_head_end(record: Record, world: World) -> np.ndarray:
    """By frame, whether one of two head-ends may be taking over from the other."""
    changes = np.isin(np.arange(record.frames), world.head_end_changes()) & (record.head_ends > 1)
    return widened(changes, 0, round(TAKEOVER_S * record.second))


def check_takeovers(record: Record, world: World, dark: np.ndarray) -> Iterator[Breach]:
    for relay in sorted(set(record.home.values())):
        for detail in overlong_freezes(record, world, relay, dark[relay]):
            yield Breach("takeover freeze", f"{record.names[relay]}: {detail}")


def overlong_freezes(record: Record, world: World, relay: int, frozen: np.ndarray) -> Iterator[str]:
    for takeover in _takeovers(record, world):
        if takeover.judged[relay] and (freeze_s := _freeze_s(record, takeover, frozen)) > takeover.limit_s:
            yield f"{freeze_s} s without a picture, after the event in frame {takeover.frame}"


def takeover_figures(record: Record, world: World, dark: np.ndarray) -> dict:
    takeovers = _takeovers(record, world)
    freezes_s = [_freeze_s(record, each, row) for each in takeovers for row in dark[each.judged]]
    return {"takeovers": len(takeovers), "takeover_freeze_s": max(freezes_s)} if freezes_s else {}


def standby_may_wait(record: Record, world: World, received: np.ndarray) -> np.ndarray:
    """By frame: there is no majority, the active head-end is lost, and so is a gateway or its cable.

    The other is no standby once its video has shown.
    """
    away = record.is_gateway & ~(world.live & world.cabled) & ~world.unstarted
    kept, lost = np.ones_like(away), np.zeros(record.frames, bool)
    for event in (event for event in world.faults if event["do"] == "apply"):
        kept[:, event["frame"] :] = np.isin(record.names, [r["id"] for r in event["mesh"]["relays"]])[:, None]
    for start, end in _losses_of_the_active(record, world):
        took_over = min((t["frame"] for t in record.takeovers if t["frame"] > start), default=end)
        lost[start : min(end, first_shown(record, received, took_over))] = True
    return lost & ~world.majority & (away & kept).any(0)


def successors_lost(record: Record, world: World) -> Iterator[tuple[int, int]]:
    """The frames of two losses, of which the second lets the 3 s begin again."""
    for (first, _), (second, _) in pairwise(_losses_of_the_active(record, world)):
        took_over = max((t["frame"] for t in record.takeovers if t["frame"] <= second), default=-1)
        if took_over >= max(first, second - 0.2 * record.second) and second - first <= 1.2 * record.second:
            yield first, second


def _losses_of_the_active(record, world):
    active = np.zeros(record.frames, int)
    for line in record.takeovers:
        active[line["frame"] :] = line["head_end"]
    head_end_indices = enumerate(world.head_end_up) if record.head_ends > 1 else ()
    return sorted(
        (a, b)
        for head_end_index, up in head_end_indices
        for a, b in stretches(~up)
        if active[a] == head_end_index
    )


def _freeze_s(record, takeover, frozen):
    start, end = (takeover.frame + seconds * record.second for seconds in (-BACKDATED_S, TAKEOVER_S))
    spells, start, end = stretches(frozen), max(start, record.first), end + record.delay
    return np.diff(spells[(spells[:, 1] > start) & (spells[:, 0] < end)]).max(initial=0) / record.second


@lru_cache(1)
def _takeovers(record, world):
    """Those with both head-ends ready, and nothing else going on but controllers that keep their majority."""
    found, ready, watched = [], READY_S * record.second, WATCHED_S * record.second + record.delay
    relays_fail = np.diff(world.struck, prepend=False).any(0) | np.diff(world.usable, prepend=False).any(0)
    for frame in sorted(set(world.head_end_changes())):
        before, after = slice(max(0, frame - ready), frame), slice(frame, frame + watched)
        around, events = slice(before.start, after.stop), [e for e in world.faults if e["frame"] == frame]
        ready_for_it = world.head_end_up[:, before].all() and world.majority[around].all()
        cabled = (world.cabled == record.is_gateway)[:, around].all()
        alone = cabled and not relays_fail[max(1, before.start) : after.stop].any()
        if ready_for_it and alone and record.first <= frame <= record.last - watched:
            gateway = record.is_gateway[:, around].all(1)
            judged = world.reachable[:, around].all(1) & (gateway | (not world.loss[:, around].any()))
            planned = any(event["do"] == "hand_over" for event in events)
            found.append(Takeover(frame, HAND_OVER_S if planned else TAKEOVER_S, judged))
    return found
