"""The one way from the operator to the controllers, and so to the store.

A desk is *open* once it knows that the store holds nothing newer than it has read. At a launch, the run's
first commit shows that. One that joins a show stores a claim (`model.standing_orders`), which also voids
whatever its predecessor left on the way. Until then it takes no order, and the world follows the store.

Invariant: while it is open, `orders` hold all that the world shows as ordered, and were made from all that
the store ever held. Every controller is told them whenever they change or it starts, so whichever leads next
commits them. A roof or link that they retire is taken down only once a plan runs that was made without it. A
roof that they add is switched on only once a plan has been on the air that was made with it. Cables
are plugged in and pulled by the same two rules.

One exception: a mesh that replaces a path is *held*, with all that is ordered after it, while an earlier
replacement is about to end. Joined to that one, it would begin the proof again, and make the earlier late.
"""

import dataclasses
from bisect import bisect_right
from collections.abc import Callable, Iterator

from msgspec import structs

from lanterncast.faults.cabling import Cabling
from lanterncast.model.alteration import alteration, altered, bridged
from lanterncast.model.lineage import Recabling, revised, revisions_until
from lanterncast.model.mesh import Mesh, Way, link
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.stranding import Hindrances
from lanterncast.model.world import Action, State, World

PROOF_S, LONGEST_PROOF_S = 0.8, 2.0
"""From the first frame of a mesh until its new roofs and links have video and have been reported.
The second counts from the order, and leaves time for one more epoch within the promised 3 s."""


class Desk:
    def __init__(self, world: World, tell_controllers: Callable[[StandingOrders], object]) -> None:
        self.orders = self._stored = StandingOrders()
        self.term = 0
        """Of a conductor that joins a show. No other has the same."""
        self.is_open = False
        self.closings = 0
        """How often the store has shown another's orders since it first opened. Its own may then be lost."""
        self._world, self._tell_controllers = world, tell_controllers
        self._stored_epoch = self._read_epoch = 0
        """The first that carried the stored orders, and the last."""
        self._wanted = self._ordered = self._proven = world.mesh
        """The last that the world took, that of the orders, and the last that has run for `PROOF_S`. Where
        what is added replaces the only path, the orders keep that path until their mesh is proven."""
        self._stored_mesh = self._stored_goal = world.mesh
        self._proven_at = 0.0
        self._built = self._begun = world.mesh
        """The last mesh for which the works were finished, and begun."""
        self.births: tuple[int, ...] = ()
        """For each revision that is stored, the first epoch that was seen to have it."""
        self._aired = 0
        """How many of those may have their roofs switched on."""
        self._starting: set[int] = set()
        self._losses: dict[Way, float] = {}
        """Those that the works have set. Each run begins with the ones that its links were installed with."""
        self.returning: set[int] = set()
        """Roofs that were switched off as removed, and are to be switched on if the mesh has them again."""
        self.cabling = Cabling()
        self._held: Mesh | None = None
        self._at = self._owed_since = 0.0
        """The time now, and that of the oldest `apply` for which an old path stands."""
        self._held_at = 0.0
        self._is_ending = self._was_unfed = False
        """Whether the replacement is about to end, and whether its proof has been put off for a cable."""

    @property
    def recabling(self) -> Recabling:
        return self.cabling.recabling

    def birth_of(self, relay: int) -> int:
        """For its site configuration. 0 for a founder."""
        return (0, *self.births)[len(revisions_until(self._world.mesh, relay))]

    @property
    def is_stored(self) -> bool:
        return self.is_open and self._stored.serial == self.orders.serial and not self._held

    @property
    def awaits_cable(self) -> bool:
        """Whether an old gateway stands in for one that has no video."""
        world, mesh, goal = self._world, self._ordered, self._wanted
        return mesh is not goal and self.cabling.needs_an_old_cable(world, mesh, goal, self._waiting)

    @property
    def _waiting(self) -> set[int]:
        """The roofs that have yet to be switched on."""
        return self._world.unstarted | self.returning

    @property
    def mesh_is_stored(self) -> bool:
        """Whether the world's is surely the store's newest."""
        return self.is_open and self._stored_goal is self._world.mesh

    def follow_world(self) -> None:
        """Call once the world has taken an order."""
        world = self._world
        if not self.is_open:
            return
        if world.mesh is not self._wanted:
            mesh = world.mesh
            if self._cabled - world.down_relays():  # Or no old path works.
                mesh = bridged(mesh, self._ordered, self._proven, Hindrances.of(world))
            if mesh is not world.mesh and self._is_ending:
                self._held, self._held_at = world.mesh, self._held_at if self._held else self._at
                return
            if self._ordered is self._wanted:
                self._owed_since = self._held_at if self._held else self._at
            self._ordered, self._wanted, self._was_unfed = mesh, world.mesh, False
        self._held = None
        goal, mesh = self._wanted, self._ordered
        elsewhere = (name for name in self.orders.drained if name not in goal.relay_index)
        least = [(point, world.least_mbps.get(n, 0)) for n, point in enumerate(goal.access_points)]
        least = [(at, mbps) for at, mbps in least if mbps != at.least_mbps or at.id in world.guaranteed]
        orders = StandingOrders(
            self.orders.serial + 1,
            (*(goal.relays[relay].id for relay in sorted(world.drained_by_order)), *elsewhere),
            tuple((at.id, mbps) for at, mbps in least),
            alteration(mesh, mesh) if mesh.installed else None,
            None if goal is mesh else alteration(goal, goal),
            self._aired,
            withdrawn_mbps=tuple((at.id, at.least_mbps) for at, _ in least),
        )
        if orders.contents != self.orders.contents:
            self._offer(orders)

    def _offer(self, orders: StandingOrders) -> None:
        self.orders = orders
        self._tell_controllers(orders)

    def hear_stored(self, epoch: int, orders: StandingOrders) -> Mesh | None:
        """Call with each commit of this run, and then `inherited`. Returns any mesh that it brings in."""
        before, mesh, self._read_epoch = self._stored_mesh, self._world.mesh, epoch
        if orders == self._stored:
            return None
        self._stored, self._stored_epoch, self._stored_mesh = orders, epoch, orders.mesh_in(mesh)
        self._stored_goal = altered(mesh, orders.goal or orders.alteration)
        self.births += (epoch,) * (len(self._stored_mesh.revisions) - len(self.births))
        if self.is_open and orders.serial > self.orders.serial:
            self.is_open, self.closings = False, self.closings + 1
        return None if self._stored_mesh is before else self._stored_mesh

    def losses_by_hearsay(self) -> list[Action]:
        """Of the founding links, by the `orders` that a deputy has told of. The store may be out of reach."""
        founders, orders = self._world.mesh, self.orders
        ordered, links = altered(founders, orders.goal or orders.alteration).way_loss, set(founders.links)
        mesh = founders.with_way_loss({way: loss for way, loss in ordered.items() if link(*way) in links})
        return list(self._changes_of_loss(dataclasses.replace(mesh, installed=founders), 0))

    def inherited(self) -> Iterator[Action]:
        """What brings the world into line with the store. It must take each before the next is drawn."""
        if self.is_open:
            return
        stored, is_launch = self._stored, not (self.term or self.closings)
        yield from self._differences()
        if is_launch:  # No other plan has been on the air.
            self._aired = len(self.births)
            yield from filter(
                _does_anything, [self._drain_the_removed(0), *self._begin_works(0), *self._finish_works(0)]
            )
            self._recable()
        self._world.keep_cabled(self._cabled)
        if is_launch or (stored.succeeds is not None and stored == self.orders):
            self.is_open = True
            self._offer(structs.replace(stored, succeeds=None))
            self.follow_world()
        else:
            self._offer(stored.claimed(self.term))

    def _differences(self) -> Iterator[Action]:
        stored, world, goal = self._stored, self._world, self._stored_goal
        self._aired = max(self._aired, min(stored.aired, len(self.births)))
        if is_news := goal is not self._wanted or self._stored_mesh is not self._ordered:
            self._wanted, self._ordered, self._proven = goal, self._stored_mesh, goal
        if goal is not world.mesh:
            yield Action("apply", mesh=goal)
        if is_news and (bridge := self._ordered) is not goal:  # It may be waiting for any that is down.
            self._starting = world.down_relays() - goal.retired
            self._proven = dataclasses.replace(bridge, retired=bridge.retired | self._starting)
            if leaving := (goal.retired | goal.uncabled).intersection(bridge.gateways) - bridge.retired:
                self._proven = self._proven.with_gateways(leaving)
        drained = {goal.relay_index[name] for name in stored.drained if name in goal.relay_index}
        if drains := tuple(sorted(world.drained_by_order - drained - self._begun.retired)):
            yield Action("undrain", drains=drains)
        world.drained_by_order &= drained
        if drains := tuple(sorted(drained - world.drained_by_order)):
            yield Action("drain", drains=drains)
        least, index = stored.least_mbps_in(goal), goal.access_point_index
        ordered = {
            name for name, mbps in stored.least_mbps if name in index and least.get(index[name]) == mbps
        }
        unknown = ordered - world.guaranteed
        for point, at in enumerate(goal.access_points):
            if least.get(point) != world.least_mbps.get(point) or at.id in unknown:
                yield Action("guarantee", 0, point, ap=at.id, least_mbps=least.get(point, 0))
        world.guaranteed &= ordered

    def works_due(self, running_epoch: int, at: float) -> list[Action]:
        """What starts and stops roofs and links to match the mesh in force. Call in every frame.

        Some gateway must have run `running_epoch`.
        """
        world, mesh, due = self._world, self._ordered, []
        if not self.is_open and self._read_epoch + 1 < running_epoch:  # What it has read is out of date.
            return []
        is_due = self._stored_mesh is mesh and running_epoch >= self._stored_epoch
        if (
            self._stored_mesh is mesh is self._begun
            and at >= self._proven_at
            and not self.cabling.started(mesh, self._waiting)
        ):
            # The head-ends may have ceased to count the old ones. Once those are off, none can mislead them.
            is_due, self._aired = True, len(self.births)
        if at + PROOF_S / 2 >= self._proven_at and self.awaits_cable:
            self._proven_at, self._was_unfed = at + PROOF_S, True
        if mesh is not self._begun:
            due = self._begin_works(at)
        elif mesh is not self._built and is_due:
            due = self._finish_works(at)
        elif mesh is not self._proven and at >= self._proven_at:
            self._proven = mesh
        if is_due and mesh is self._built is not self.cabling.mesh:
            self._recable()
        self._aired = max(self._aired, bisect_right(self.births, running_epoch))
        old_path = (self._wanted.retired - mesh.retired) & world.mesh.retired
        waiting = sorted(world.unstarted - (world.mesh.retired - old_path))
        issued = tuple(relay for relay in waiting if len(revisions_until(world.mesh, relay)) <= self._aired)
        self._starting = {r for r in self._starting - world.mesh.retired if world.relays[r] is not State.LIVE}
        if self._starting and mesh is not self._wanted:  # Their machine is away.
            self._proven_at = max(self._proven_at, at + PROOF_S)
        due = [self._drain_the_removed(at), *due, *self._returns(at), Action("restart", at, relays=issued)]
        self._starting.update(relay for action in due if action.do == "restart" for relay in action.relays)
        self._move_on(at)
        return list(filter(_does_anything, due))

    def _move_on(self, at: float) -> None:
        """Gives up an old path once the new is proven, and then takes any mesh that was held for that."""
        goal, orders, self._at = self._wanted, self.orders, at
        if self.is_open and self._ordered is self._proven is not goal:
            self._ordered = self._proven = goal
            orders = structs.replace(orders, alteration=orders.goal, goal=None, aired=self._aired)
            self._offer(structs.replace(orders, serial=orders.serial + 1))
        if self._ordered is goal:
            self._is_ending &= self._stored_mesh is not goal
        else:
            off = (self._waiting | self._starting) - goal.retired
            is_stuck = self._was_unfed or any(relay < len(goal.relays) for relay in off)
            self._is_ending = at >= self._owed_since + PROOF_S and not is_stuck
        if self._held is self._world.mesh and not self._is_ending:
            self.follow_world()

    def _recable(self) -> None:
        has_joined = bool(self.closings or (self.term and not self.cabling.mesh))
        self.cabling.settle(self._built, self._stored_epoch, has_joined=has_joined)
        self._world.keep_cabled(self._cabled)

    @property
    def _cabled(self) -> frozenset[int]:
        """Until it has settled the cables itself, it takes them to be as stored."""
        mesh = self.cabling.mesh or self._ordered
        return frozenset(mesh.gateways) - mesh.retired

    def _returns(self, at: float) -> list[Action]:
        """A gateway waits until the others have been told that it counts again (`wire.tenure`)."""
        world, mesh = self._world, self._ordered
        if not self.returning:
            return []
        is_alone = all(world.relays[relay] is State.DEAD for relay in mesh.gateways)
        back = self.returning.difference(
            mesh.retired, () if is_alone or mesh is self._built else mesh.gateways
        )
        self.returning -= back
        dead = (relay for relay in sorted(back - world.unstarted) if world.relays[relay] is State.DEAD)
        return [
            Action("restart", at, relays=tuple(dead)),
            Action(
                "undrain",
                at,
                drains=tuple(sorted(back & world.drained - world.drained_by_order)),
                is_works=True,
            ),
        ]

    def _drain_the_removed(self, at: float) -> Action:
        return Action(
            "drain", at, drains=tuple(sorted(self._ordered.retired - self._world.drained)), is_works=True
        )

    def _begin_works(self, at: float) -> list[Action]:
        world, mesh = self._world, self._ordered
        before, self._begun, self._built = self._begun, mesh, self._begun
        self._proven_at = at + LONGEST_PROOF_S
        self.returning |= before.retired - mesh.retired
        return [
            Action("mend", at, links=tuple(sorted(world.cut & (before.retired_links - mesh.retired_links)))),
            *self._changes_of_loss(self._wanted, at),
        ]

    def _changes_of_loss(self, mesh: Mesh, at: float) -> Iterator[Action]:
        """A link that is being taken down stays as it is."""
        before, standing = revised(mesh, mesh.revisions).way_loss | self._losses, set(mesh.standing_links)
        for way in sorted(before.keys() | mesh.way_loss.keys()):
            if (rate := mesh.way_loss.get(way, 0)) != before.get(way, 0) and link(*way) in standing:
                self._losses[way] = rate
                yield Action("loss", at, links=(link(*way),), rate=rate, ways=(way,))

    def _finish_works(self, at: float) -> list[Action]:
        world, mesh = self._world, self._ordered
        self._built, self._proven_at = mesh, min(self._proven_at, at + PROOF_S)
        up = tuple(relay for relay in sorted(mesh.retired) if world.relays[relay] is not State.DEAD)
        links = tuple(sorted(mesh.retired_links - world.cut))
        return [Action("kill", at, relays=up), Action("cut", at, links=links)]


def _does_anything(action: Action) -> bool:
    return bool(action.drains or action.relays or action.links)
