"""A plan being changed: who sends what is edited freely, and the tree is worked out at the end.

A relay that no link joins to a gateway is *dormant*. Its slots are free for others at once, but it keeps
those that nobody took, so that a rebooted district relights without waiting for a new plan.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, Row
from lanterncast.planner.demand import asking
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.local.airtime import fill, slots_of, write
from lanterncast.planner.local.dependence import dependants
from lanterncast.planner.local.reach import flood, shortfall
from lanterncast.planner.local.table import copy_of, links_of, table_of, without
from lanterncast.planner.local.tree import attach, straighten, walk_down

ASKED_WORTH = 4
"""An access point that asks for a layer, against 1 for a relay that is only owed it as part of the floor."""

FLOOR_SHARE = 0.9
"""The floor that a plan aims at is what it gives this share of the relays with access points."""


class Checkpoint(NamedTuple):
    level: Ints
    touched: Flags
    layer: NDArray[np.uint8]
    """The touched rows of the slot table."""


class Draft:
    def __init__(self, mesh: Mesh, plan: Plan, conditions: Conditions, seed: int = 0) -> None:
        self.plan, self.conditions, self.top = plan, conditions, len(mesh.layers)
        self.needs = np.array([layer.slots for layer in mesh.layers], np.int64)
        self.slots_for = np.concatenate([[0], np.cumsum(self.needs)])
        self.old = table_of(mesh, plan.rows)
        self.level, self.air = self.old.level.copy(), copy_of(self.old.air)
        self.seed = seed % (1 << 31)
        """With the relay, it fixes every draw in a search for slots."""
        self.most_rows: int | None = None
        self._heard: tuple[Ints, Ints] | None = None

        self.all_links = links_of(mesh)
        self.links = without(self.all_links, conditions.down_links)
        self.live = (flood(self.links, np.ones_like(self.level), 1) > 0) & (np.diff(self.links.start) > 0)
        self.promised, self.depth = walk_down(self.all_links, self.old.parent, self.level, self.top)
        """What the plan gives each relay if every link is up."""

        self.asking = asking(mesh, conditions) * self.live
        self.has_access_point = self.asking[0] > 0
        self.floor = self._usual_layers()
        self.worth = ASKED_WORTH * self.asking
        """By layer and relay: what it is worth to bring the one to the other."""
        self.worth[1 : self.floor + 1] += self.has_access_point
        self.worth[1] += self.live
        self.keep = self.worth + self.has_access_point
        """The same, for not taking it away: a layer that nobody asks for yet counts too."""
        self._wanted = np.where(self.has_access_point, self.top, 1)
        self.cut(np.flatnonzero(~self.live & (self.level > 1)), 1)

    def asked_floor(self, received: Ints) -> int:
        """The floor as `score` has it: the highest layer with nobody who asks short at or below it."""
        return int(np.append(shortfall(self.asking, received), 1).nonzero()[0][0])

    def heard(self) -> Ints:
        """Worked out again only when a level has changed. Callers must not write to it."""
        if self._heard is None or not np.array_equal(self._heard[0], self.level):
            self._heard = self.level.copy(), flood(self.links, self.level, self.top)
        return self._heard[1]

    def in_tree(self) -> Ints:
        """The layers that the old plan's tree brings to each relay over the links that are up."""
        return walk_down(self.links, self.old.parent, self.old.level, self.top)[0]

    def shortfall(self) -> Ints:
        """For each layer, the worth of the relays that do not hear it. Smaller is better."""
        return shortfall(self.worth, self.heard())

    def dependants(self, layer: int) -> Ints:
        return dependants(self.links, self.level >= layer, self.live, self.keep[layer])

    def interferers(self, relay: int) -> Ints:
        return self.air.to[self.air.start[relay] : self.air.start[relay + 1]]

    def find_slots(self, relay: int, chains: int, extra_base_slots: int = 0) -> bool:
        """Finds the slots that a raised `level` calls for. After a failure, try again or `restore`."""
        dice = np.array([(self.seed * 7919 + relay) % (1 << 31)], np.int64)
        needs = self.needs[: self.level[relay]].copy()
        needs[:1] += extra_base_slots
        return fill(self.air, relay, needs, chains, dice)

    def is_full(self) -> bool:
        """Whether about `most_rows` rows have changed, counting relays that will need a new parent."""
        if self.most_rows is None:
            return False
        moves = self.level[self.old.parent] < np.minimum(self.heard(), self._wanted)
        moves[self.links.gateways] = False
        return int(np.count_nonzero((self.air.touched | moves) & self.live)) >= self.most_rows

    def cut(self, relays: Ints, layers: int | Ints) -> None:
        """Takes away the slots of all layers above `layers`."""
        self.level[relays] = np.minimum(self.level[relays], layers)
        self.air.touched[relays] = True
        rows = self.air.layer[relays]
        rows[rows > self.level[relays, None]] = 0
        write(self.air, relays, rows)

    def put_back(self, relay: int) -> None:
        """Gives a relay its old row again, if nobody has taken those slots."""
        old, now = self.old.air.layer[relay], self.air.layer[relay]
        if not self.air.blocked[relay, (old > 0) & (now == 0)].any():
            write(self.air, np.array([relay]), old[None].copy())
            self.level[relay], self.air.touched[relay] = self.old.level[relay], False

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self.level.copy(), self.air.touched.copy(), self.air.layer[self.air.touched])

    def restore(self, checkpoint: Checkpoint) -> None:
        relays = np.flatnonzero(self.air.touched | checkpoint.touched)
        rows = self.old.air.layer[relays]
        rows[checkpoint.touched[relays]] = checkpoint.layer
        write(self.air, relays, rows)
        self.level[:], self.air.touched[:] = checkpoint.level, checkpoint.touched

    def finish(self, shortcuts: int = 0) -> Plan:
        """The draft as a valid plan, or the old plan itself if no row differs.

        Its tree brings each access point all that its relay hears. Up to `shortcuts` more parents may change
        to make it shallower.
        """
        heard = self.heard()
        self.cut(dark := np.flatnonzero(self.live & (self.level > heard)), heard[dark])
        for relay in np.flatnonzero(~self.live & self.air.touched).tolist():
            self.put_back(relay)
        if self.level[~self.live].any():
            mended = flood(self.all_links, self.level, self.top)
            self.cut(dark := np.flatnonzero(self.level > mended), mended[dark])

        parent, attached = self.old.parent.copy(), np.zeros_like(self.live)
        attached[self.links.gateways] = True
        needs = np.maximum(self.level, np.minimum(heard, self._wanted)) * self.live
        turn = self._turns_to_move(needs)
        attach(self.links, parent, self.level, needs, turn, attached)
        straighten(self.links, parent, self.level, self.top, shortcuts)
        if self.level[~attached].any():
            attach(self.all_links, parent, self.level, self.level, turn, attached)

        rows, changed = list(self.plan.rows), False
        for relay in np.flatnonzero(self.air.touched | (parent != self.old.parent)).tolist():
            row = self._row(relay, int(parent[relay]))
            if row != rows[relay]:
                rows[relay], changed = row, True
        return Plan(self.plan.epoch, self.plan.cycle_frames, tuple(rows)) if changed else self.plan

    def _row(self, relay: int, parent: int) -> Row:
        old, layer = self.plan.rows[relay], self.air.layer[relay]
        slots = old.slots
        if (layer != self.old.air.layer[relay]).any():
            slots = slots_of(self.air, relay, self.level[relay])
        return Row(None if parent < 0 else parent, slots, old.turns)

    def _turns_to_move(self, needs: Ints) -> Ints:
        """Who takes a new parent first: senders that change anyway, then by most layers and least depth."""
        parent, size = self.old.parent, len(needs)
        must = self.air.touched | (self.level[parent] < needs) | ~self.live[parent] | (self.promised == 0)
        return np.where(must & (self.level > 0), 0, (self.top + 1 - self.level) * size) + self.depth

    def _usual_layers(self) -> int:
        promised = self.promised[self.has_access_point & (self.promised > 0)]
        at_least = np.cumsum(np.bincount(promised, minlength=self.top + 1)[::-1])[::-1]
        return int((at_least[1:] >= FLOOR_SHARE * len(promised)).sum()) if len(promised) else 1
