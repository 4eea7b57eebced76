"""A controller's account of who has gone short of what they asked, and whose layers have lately changed.

Invariant: the ledger only steers, so an empty or a wrong one costs fairness and never a promise. Followers
keep one too, from the same asks and commits, and a new leader goes on from its own.

A relay reports how many of its access points ask for each layer, but not which. So one debt is kept for
those that ask alike, and an access point that changes its ask takes that debt to its new group.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.score import received_layers, tree_links
from lanterncast.protocol.beliefs import Beliefs
from lanterncast.protocol.cable import Commit
from lanterncast.protocol.stream import longest_bridge_hops

LONGEST_ENTRY_S = 0.5
"""A controller that has been away for longer does not know who was short meanwhile."""
DEBT_HALF_LIFE_S = 300.0
URGENCY_S = 3.0
"""An access point that has waited this much longer than another has e times its claim."""
IDLE_CLAIM = 0.25
"""What is left of a claim while its access point asks for no more than the floor."""
MOST_CHANGES = 3
"""A relay with this many unasked ones in `CHANGES_WINDOW_S` gets no more. The limit is 4 in 60 s."""
CHANGES_WINDOW_S = 62.0
AFTERMATH_S = 8.0
"""Changes this soon after a failure, while it lasts, are the failure's and are not counted."""
FLOOR_MEMORY_S = 60.0
"""A floor that a failure has taken counts as lost for good after this long."""

Ints = NDArray[np.int64]


class Ledger:
    def __init__(self, mesh: Mesh, beliefs: Beliefs) -> None:
        size, self._frames = len(mesh.relays), mesh.radio.frames
        self._mesh, self._beliefs = mesh, beliefs
        self._homes = np.array([point.relay for point in mesh.access_points], np.int64)
        self._missed_mbps = mesh.layers[-1].mbps - np.array([0, *(layer.mbps for layer in mesh.layers)])
        self._entered_at = 0
        self._commit: Commit | None = None
        self._asked: Ints = np.zeros(size, np.int64)
        self._received: Ints = np.zeros(size, np.int64)
        self._had: Ints = np.zeros(size, np.int64)
        """The most layers that each relay has had since its ask was last below them."""
        self._groups = self._count_asks()
        self._debt_mbit = np.zeros(self._groups.shape)
        """By relay and ask, as `_groups` is."""
        self._steady_at: Ints = np.zeros((size, MOST_CHANGES), np.int64)
        """For each relay, when each of its latest changes leaves the window, soonest first."""
        self._floor = self._floor_held_at = self._aftermath_until = 0
        self.widest_share = 0.0
        """The most that `share_above_floor` has been with this floor."""
        self.anyone_waits = False
        """Everyone has the floor, and somebody who has no more asks for more."""

    def enter(self, frame: int, newest: Commit) -> None:
        """Brings the account up to this frame and commit."""
        seconds = min((frame - self._entered_at) * self._mesh.radio.frame_ms / 1000, LONGEST_ENTRY_S)
        self._entered_at = frame
        self._regroup(self._count_asks())
        asks = np.arange(self._groups.shape[1]) * (self._groups > 0)
        self._asked, has = asks.max(axis=1), self._received[:, None]
        self._debt_mbit *= 0.5 ** (seconds / DEBT_HALF_LIFE_S)
        self._debt_mbit += seconds * ((has > 0) & (has < asks)) * self._missed_mbps[has]
        self._had = np.minimum(np.maximum(self._had, self._received), self._asked)
        if self._commit is None or newest.plan.epoch != self._commit.plan.epoch:
            received = np.array(received_layers(self._mesh, newest.plan, newest.down_links))
            before = self._commit.down_links if self._commit else newest.down_links
            if newest.down_links - before - self._beliefs.poor_links():
                self._aftermath_until = frame + self._frames(AFTERMATH_S)
            elif newest.down_links != before:  # Poor links are still being sorted out long after a loss.
                self._aftermath_until = 0
            if self._commit and frame >= self._aftermath_until:
                changes = self._unasked_changes(newest.plan, received)
                for changed in (changes > 0, changes > 1):
                    self._steady_at[changed] = np.roll(self._steady_at[changed], -1, axis=1)
                    self._steady_at[changed, -1] = frame + self._frames(CHANGES_WINDOW_S)
            self._commit, self._received = newest, received
        floor = self._floor_of(self._received)
        if floor >= self._floor or frame - self._floor_held_at > self._frames(FLOOR_MEMORY_S):
            self.widest_share *= floor == self._floor
            self._floor, self._floor_held_at = floor, frame
        self.widest_share = max(self.widest_share, self.share_above_floor())
        self.anyone_waits = floor == self._floor and bool(
            (self._asked[self._received == floor] > floor).any()
        )

    def claims(self) -> tuple[float, ...]:
        """Each relay's claim on the layer above the floor."""
        served, debt = self._groups * (self._received[:, None] > 0), self._debt_mbit
        urgency = np.exp(np.minimum(debt - debt[served > 0].max(), 0) / self._urgency_mbit())
        wants = np.arange(served.shape[1]) > self._floor
        return tuple((urgency * served * np.where(wants, 1, IDLE_CLAIM)).sum(axis=1).tolist())

    def share_above_floor(self, received: ArrayLike | None = None) -> float:
        """Of the relays with access points, now or with these layers."""
        layers = np.asarray(self._received if received is None else received)[self._asked > 0]
        return int((layers > self._floor).sum()) / max(1, int((layers > 0).sum()))

    def settled_asks(self) -> tuple[int, ...]:
        """The asks, less whatever is above both the floor and what the relay now receives."""
        most = np.maximum(self._received, self._floor)[self._homes]
        return tuple(np.minimum(self._beliefs.asks, most).tolist())

    def steady_at(self, plan: Plan, received: ArrayLike) -> int:
        """The frame from which this plan changes nobody's layers too often. A better floor never waits."""
        if self._entered_at < self._aftermath_until:
            return 0
        received = np.asarray(received)
        mended = (self._received < np.minimum(self._floor, self._asked)) & (received > self._received)
        if mended.any() or self._floor_of(received) > self._floor_of(self._received):
            return 0
        return int(self._steady_at[self._unasked_changes(plan, received) > 0, 0].max(initial=0))

    def _count_asks(self) -> Ints:
        """By relay and ask, the access points."""
        groups = np.zeros((len(self._mesh.relays), len(self._mesh.layers) + 1), np.int64)
        np.add.at(groups, (self._homes, np.array(self._beliefs.asks, np.int64)), 1)
        return groups

    def _regroup(self, groups: Ints) -> None:
        """Debts that meet are averaged as urgencies, so that a relay's whole urgency stays as it was."""
        relays, scale = (groups != self._groups).any(axis=1), self._urgency_mbit()
        before, after, debt = self._groups[relays], groups[relays], self._debt_mbit[relays]
        stayed, deepest = np.minimum(before, after), debt.max(axis=1, keepdims=True)
        urgency, left = np.exp((debt - deepest) / scale), before - stayed
        moved = (urgency * left).sum(axis=1, keepdims=True) / left.sum(axis=1, keepdims=True)
        mean = (urgency * stayed + moved * (after - stayed)) / np.maximum(after, 1)
        with np.errstate(divide="ignore"):
            self._debt_mbit[relays] = np.maximum(deepest + scale * np.log(mean), 0)
        self._groups = groups

    def _urgency_mbit(self) -> float:
        """What is missed in `URGENCY_S` on the floor. With the top layer as the floor, on the one below."""
        return URGENCY_S * max(float(self._missed_mbps[min(self._floor, len(self._mesh.layers) - 1)]), 1e-9)

    def _unasked_changes(self, plan: Plan, received: Ints) -> Ints:
        """One for a fall, or a rise that only undoes one. Two where a layer may break for a moment."""
        before, after = np.minimum(self._received, self._asked), np.minimum(received, self._asked)
        breaks = self._new_senders(plan, np.minimum(before, after)) > longest_bridge_hops(self._mesh.radio)
        return np.where(breaks, 2, (after < before) | ((before < after) & (before < self._had)))

    def _new_senders(self, plan: Plan, layers: Ints) -> Ints:
        """For each relay, how many on its path would begin to send the layer given for it."""
        assert self._commit is not None
        counts = [(0,) * (len(self._mesh.layers) + 1)] * len(plan.rows)
        for parent, child in tree_links(self._mesh, plan):
            was, now = len(self._commit.plan.rows[parent].slots), len(plan.rows[parent].slots)
            counts[child] = counts[parent]
            if now > was:
                counts[child] = tuple(n + (was < layer <= now) for layer, n in enumerate(counts[parent]))
        return np.array([own[layer] for own, layer in zip(counts, layers.tolist(), strict=True)], np.int64)

    def _floor_of(self, received: Ints) -> int:
        """The layers that every access point within reach could have."""
        return int(received[(self._asked > 0) & (received > 0)].min(initial=len(self._mesh.layers)))
