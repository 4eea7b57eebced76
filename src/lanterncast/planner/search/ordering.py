"""Turns a schedule into a plan: parents, and slots ordered so that a packet makes several hops a frame.

Delay depends only on the order of transmissions, and two freedoms in that order cost no airtime. Slots may
be renumbered, the same way everywhere; and a sender may use any of its slots for any layer. So each
sender's slots are spread over the frame, and it forwards each packet in the first one that it can.
"""

import heapq
from bisect import bisect_left
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import sparse

from lanterncast.model.plan import FORWARD_SLOTS, Plan
from lanterncast.model.row import Row, Slots
from lanterncast.planner.backhaul.ports import throttles
from lanterncast.planner.graphs import Ints
from lanterncast.planner.search.routes import FRAMES_PER_LOSS
from lanterncast.planner.search.schedule import Schedule
from lanterncast.system.native import native

PASSES = 8
MOST_SLOTS_SWAPPED = 300
GOLDEN = (5**0.5 - 1) / 2


class _Tree(NamedTuple):
    parent: dict[int, int | None]
    """For each sender, parents first."""
    slots: dict[int, list[int]]


def to_plan(schedule: Schedule, *, ordered: bool = True) -> Plan:
    """With `ordered` false the slots stay as the colouring left them: the baseline for measuring delay."""
    problem, level = schedule.problem, schedule.level
    received = problem.received(level)
    feeders: list[dict[int, float]] = [{} for _ in level]
    listeners = np.repeat(np.arange(len(level)), np.diff(problem.links.start))
    feeds = (level[problem.links.to] == received[listeners]) & (received * ~problem.gateway > 0)[listeners]
    for edge in np.flatnonzero(feeds).tolist():
        feeders[listeners[edge]][int(problem.links.to[edge])] = float(problem.routes.network.back[edge])
    held = {sender: np.flatnonzero(schedule.held[sender]) for sender in np.flatnonzero(level).tolist()}
    numbering = even_numbering(schedule) if ordered else np.arange(schedule.held.shape[1])
    tree = _earliest_tree(schedule, feeders, held, numbering)
    slots: dict[int, Slots] = {}
    for sender, parent in tree.parent.items():
        own, cuts = tree.slots[sender], problem.loads[sender, : level[sender] + 1].tolist()
        if ordered and parent is not None:
            own = _following(own, cuts, slots[parent], len(numbering))
        slots[sender] = tuple(tuple(sorted(own[low:high])) for low, high in pairwise(cuts))
    position = {sender: index for index, sender in enumerate(tree.parent)}
    rows = []
    for relay, turns in enumerate(problem.turns.of_relay):
        choices = sorted((loss, position[feeder], feeder) for feeder, loss in feeders[relay].items())
        parent = tree.parent.get(relay, choices[0][-1] if choices else None)
        rows.append(Row(parent, slots.get(relay, ()), turns))
    thinned = problem.ladder != problem.mesh.whole_ladder
    return Plan(1, problem.turns.cycle_frames, tuple(rows), problem.ladder if thinned else None)


def even_numbering(schedule: Schedule) -> Ints:
    """A new number for each slot, such that every sender's slots lie as evenly round the frame as they can.

    Two slots repel each other once for each sender that holds both, and pairs swap places while that helps.
    Slots with control turns stay where they are.
    """
    frame = schedule.held.shape[1]
    barred = np.delete(schedule.problem.barred, list(throttles(schedule.problem.mesh)), axis=0)
    movable = np.flatnonzero(~barred.any(axis=0))
    # The golden ratio scatters any run of slots: a good start, and all that a very long frame gets.
    place = np.empty_like(movable)
    place[np.argsort(np.arange(len(movable)) * GOLDEN % 1, kind="stable")] = movable
    if len(movable) <= MOST_SLOTS_SWAPPED:
        held = sparse.csr_array(schedule.held[:, movable], dtype=np.int64)
        shared = (held.T @ held).toarray()
        np.fill_diagonal(shared, 0)
        _repel(shared, place, frame)
    numbering = np.arange(frame)
    numbering[movable] = place
    return numbering


@native
def _repel(shared: Ints, place: Ints, frame: int) -> None:
    """Two slots d apart cost -d (frame - d), which sums to each sender's wrap-around discrepancy."""
    for _ in range(PASSES):
        for a in range(len(place)):
            for b in range(a):
                gain = 0
                for other in range(len(place)):
                    from_a, from_b = abs(place[a] - place[other]), abs(place[b] - place[other])
                    further = from_b * (frame - from_b) - from_a * (frame - from_a)
                    gain += (shared[a, other] - shared[b, other]) * further * (other != a) * (other != b)
                if gain > 0:
                    place[a], place[b] = place[b], place[a]


def _earliest_tree(
    schedule: Schedule, feeders: list[dict[int, float]], held: dict[int, Ints], numbering: Ints
) -> _Tree:
    """Dijkstra's search over the senders, by the slot in which each can pass on a base packet, and loss."""
    frame = len(numbering)
    slots = {sender: sorted(numbering[own].tolist()) for sender, own in held.items()}
    slots |= {node: held[node].tolist() for node in throttles(schedule.problem.mesh) if node in held}
    fed: dict[int, list[int]] = {sender: [] for sender in held}
    for sender in held:
        for feeder in feeders[sender]:
            fed[feeder].append(sender)
    queue = sorted((float(slots[s][0]), s, -1, slots[s][0]) for s in held if schedule.problem.gateway[s])
    parent: dict[int, int | None] = {}
    while len(parent) < len(held):
        cost, sender, feeder, slot = heapq.heappop(queue)
        if sender not in parent:
            parent[sender] = feeder if feeder >= 0 else None
            for child in fed[sender]:
                onward = slots[child][_next(slots[child], slot, frame) % len(slots[child])]
                wait = (onward - slot - FORWARD_SLOTS) % frame + FORWARD_SLOTS
                wait_for_losses = frame * FRAMES_PER_LOSS * feeders[child][sender]
                heapq.heappush(queue, (cost + wait + wait_for_losses, child, sender, onward))
    return _Tree(parent, slots)


def _next(own: list[int], heard: int, frame: int) -> int:
    """Where in `own` a packet heard in that slot can first go on, counting on into the next frame."""
    frames, slot = divmod(heard + FORWARD_SLOTS, frame)
    return frames * len(own) + bisect_left(own, slot)


def _following(own: list[int], cuts: list[int], parents: Slots, frame: int) -> list[int]:
    """`own` slots by layer: the base's right after the parent's, the rest first in, first out.

    A layer ends at each of `cuts`. It may have more slots than the parent's, or fewer.
    """
    unused = list(own)
    inputs = [
        layer[place % len(layer)]
        for layer, (low, high) in zip(parents, pairwise(cuts), strict=False)
        for place in range(high - low)
    ]
    base = [unused.pop(_next(unused, slot, frame) % len(unused)) for slot in inputs[: cuts[1]]]
    upper = inputs[cuts[1] :]
    turns = np.argsort(np.argsort(upper, kind="stable"), kind="stable").tolist()
    lag = max((_next(unused, slot, frame) - turn for turn, slot in zip(turns, upper, strict=True)), default=0)
    return base + [unused[(turn + lag) % len(unused)] for turn in turns]
