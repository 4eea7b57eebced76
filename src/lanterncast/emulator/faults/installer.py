"""The emulator's part in an `apply`: it switches roofs, links and cables as `machines.wanted` says.

Invariant: it decides nothing about the orders. All that it does follows from the commits that it has read,
the epoch on the air, and the mesh that the world has last been given.
"""

import dataclasses
import logging
from bisect import bisect_right
from collections.abc import Iterator

from lanterncast.emulator.machines.wanted import Wanted, wanted
from lanterncast.model.lineage import Recabling, installed_gateways, revised, revisions_until
from lanterncast.model.mesh import Mesh, Way, link
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, State, World

UNAIRED_S = 2.0
"""After this, a mesh whose gateways are all still off counts as aired, since only they could air it."""
UNDATED = (
    "an order from before 0.4.0 lowers the mesh file's guarantee for %s, and still holds; "
    "if you have changed the file since, give the new rate with `lanterncast guarantee`"
)

log = logging.getLogger(__name__)


class Installer:
    def __init__(self, world: World) -> None:
        self.has_joined = False
        """It took over a running show, and so cannot know what its predecessor left undone."""
        self.births: tuple[int, ...] = ()
        """For each revision that is stored, the first epoch that was seen to have it."""
        self.recabling = Recabling()
        self.returning: set[int] = set()
        """Roofs that were switched off as removed, and are to be switched on if the mesh has them again."""
        self._world, self._orders = world, StandingOrders()
        self._stored = self._begun = world.mesh
        """The mesh in force in the store, and the last for which links were mended."""
        self._cabled: Mesh | None = None
        self._first_epoch = self._read_epoch = 0
        """The first that was seen to have the stored mesh, and the last."""
        self._is_aired, self._aired_revisions = False, 0
        self._begun_at = 0.0
        self._losses: dict[Way, float] = {}
        self._backhaul_losses: dict[Way, float] = {}
        """Those that it has set. Each run begins with the ones that its links were installed with."""
        self._wanted: tuple[object, Wanted] | None = None

    def birth_of(self, relay: int) -> int:
        """For its site configuration. 0 for a founder."""
        return (0, *self.births)[len(revisions_until(self._world.mesh, relay))]

    def hear_stored(self, epoch: int, orders: StandingOrders) -> Mesh | None:
        """Call with each commit of this run. Returns any mesh that it brings in."""
        before, self._read_epoch, self._first_epoch = self._stored, epoch, self._first_epoch or epoch
        if orders.serial == self._orders.serial:
            return None
        self._orders, self._stored = orders, orders.mesh_in(before)
        self.births += (epoch,) * (len(self._stored.revisions) - len(self.births))
        self._aired_revisions = max(self._aired_revisions, min(orders.aired, len(self.births)))
        if self._stored is before:
            return None
        self._first_epoch, self._is_aired = epoch, False
        self._recable()
        return self._stored

    def losses_by_hearsay(self, orders: StandingOrders) -> list[Action]:
        """Of the founding links, by the orders that a deputy has told of. The store may be out of reach."""
        founders = self._world.mesh
        ordered, links = orders.goal_in(founders).way_loss, set(founders.links)
        mesh = founders.with_way_loss({way: loss for way, loss in ordered.items() if link(*way) in links})
        return list(self._changes_of_loss(dataclasses.replace(mesh, installed=founders), 0))

    def works_at_launch(self) -> Iterator[Action]:
        """No other plan has been on the air, so the stored mesh is built at once."""
        for name in self._orders.undated_in(self._stored):
            log.warning(UNDATED, name)
        self._is_aired, self._aired_revisions = True, len(self.births)
        yield from list(filter(_does_anything, self._works(0, starts=False)))

    def works_due(self, running_epoch: int, at: float, *, is_current: bool = True) -> list[Action]:
        """Call in every frame. Some gateway must have run `running_epoch`.

        Unless the caller knows that it `is_current`, an epoch on the air that it has not read stops all work.
        """
        if not self._read_epoch or (not is_current and self._read_epoch + 1 < running_epoch):
            return []
        self._aired_revisions = max(self._aired_revisions, bisect_right(self.births, running_epoch))
        self._is_aired |= running_epoch >= self._first_epoch
        is_late = self._stored is self._begun is self._world.mesh and at >= self._begun_at + UNAIRED_S
        is_due = not self._is_aired or self._aired_revisions != len(self.births)
        if is_late and is_due and self.awaits_a_gateway:
            # The head-ends may have ceased to count the old ones. Once those are off, none can mislead them.
            self._is_aired, self._aired_revisions = True, len(self.births)
        return list(filter(_does_anything, self._works(at, starts=True)))

    def _works(self, at: float, *, starts: bool) -> Iterator[Action]:
        world, is_aired = self._world, self._is_aired
        key = self._orders.serial, world.mesh, is_aired, self._aired_revisions
        if is_news := not self._wanted or self._wanted[0] != key:
            now = wanted(self._orders, world.mesh, is_aired=is_aired, aired_revisions=self._aired_revisions)
            self._wanted = key, now
        assert self._wanted
        now = self._wanted[1]
        yield Action("drain", at, drains=tuple(sorted(now.removed - world.drained)), is_works=True)
        if world.mesh is not self._begun:
            yield from self._begin(at)
        if is_news:
            up = (relay for relay in sorted(now.stopped) if world.relays[relay] is not State.DEAD)
            yield Action("kill", at, relays=tuple(up))
            yield Action("cut", at, links=tuple(sorted(now.cut - world.cut)))
            self._recable()
        if starts:
            yield from self._returns(now, at)
            yield Action("restart", at, relays=tuple(sorted(world.unstarted & now.running - self.returning)))

    def _begin(self, at: float) -> Iterator[Action]:
        """What only adds to the city need not wait for a plan."""
        world, before, self._begun, self._begun_at = self._world, self._begun, self._world.mesh, at
        self.returning |= before.retired - world.mesh.retired
        links = world.cut & (before.retired_links - world.mesh.retired_links)
        yield Action("mend", at, links=tuple(sorted(links)))
        yield from self._changes_of_loss(world.mesh, at)

    def _changes_of_loss(self, mesh: Mesh, at: float) -> Iterator[Action]:
        """A link that is being taken down stays as it is."""
        before, standing = revised(mesh, mesh.revisions).way_loss | self._losses, set(mesh.standing_links)
        for way in sorted(before.keys() | mesh.way_loss.keys()):
            if (rate := mesh.way_loss.get(way, 0)) != before.get(way, 0) and link(*way) in standing:
                self._losses[way] = rate
                yield Action("loss", at, links=(link(*way),), rate=rate, ways=(way,))
        added = revised(mesh, mesh.revisions).backhaul_at
        for each in mesh.standing_backhaul:
            for a, b in (each.ends, each.ends[::-1]):
                if (rate := each.loss_from(a)) != self._backhaul_losses.get((a, b), added[a][b].loss_from(a)):
                    self._backhaul_losses[a, b] = rate
                    yield Action("loss", at, links=(each.name,), rate=rate, backhaul_ways=((a, b),))

    def _returns(self, now: Wanted, at: float) -> Iterator[Action]:
        world = self._world
        if not self.returning:
            return
        is_alone = all(world.relays[relay] is State.DEAD for relay in {*world.mesh.gateways, *world.gateways})
        back = self.returning & (now.running if is_alone else now.running - now.uncounted)
        self.returning -= back
        dead = (relay for relay in sorted(back - world.unstarted) if world.relays[relay] is State.DEAD)
        drains = tuple(sorted(back & world.drained - world.drained_by_order))
        yield Action("restart", at, relays=tuple(dead))
        yield Action("undrain", at, drains=drains, is_works=True)

    def _recable(self) -> None:
        """The cables change all at once. Until it has done that itself, it takes them to be as stored."""
        if self._is_aired and self._cabled is not (mesh := self._stored):
            relays = installed_gateways(mesh).symmetric_difference(mesh.gateways) - mesh.retired
            is_unknown = self.has_joined and not self._cabled and len(mesh.gateways_ever) > 1
            if relays != self.recabling.relays or is_unknown:
                self.recabling = Recabling(self._first_epoch, relays)
            self._cabled = mesh
        mesh = self._cabled or self._stored
        self._world.keep_cabled(frozenset(mesh.gateways) - mesh.retired)

    @property
    def awaits_a_gateway(self) -> bool:
        """Whether each of the stored mesh's has yet to get its cable, or to be switched on."""
        mesh, waiting = self._stored, self._world.unstarted | self.returning
        return not self.recabling.plugged_in(mesh).intersection(mesh.gateways) - mesh.retired - waiting


def _does_anything(action: Action) -> bool:
    return bool(action.drains or action.relays or action.links)
