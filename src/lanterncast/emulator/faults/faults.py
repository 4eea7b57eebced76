"""Carrying out events on a running cluster, and bringing its roofs into line with the stored orders.

It has two parts: `books` puts each change on record, and `healing` restarts what fails unasked.
"""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from itertools import chain

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Apply, Command
from lanterncast.emulator.faults.bookkeeping import Bookkeeping, Pending
from lanterncast.emulator.faults.healing import RESULTS, Healing
from lanterncast.emulator.faults.housing import Housing
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.emulator.faults.roofs import Roofs, as_in_the_file, on_the_links
from lanterncast.emulator.machines.keeper_messages import Roster, ToKeeper
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Cause
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, Cable, State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.orders_line import in_parts
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.record.record import RecordWriter


class Faults:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        *,
        to_hub: Callable[[Apply], None],
        to_keeper: Callable[[Role, ToKeeper], None],
        on_event: Callable[[int, Action, Cause | None], None],
        later: Callable[[float, Callable[[], None]], object],
    ) -> None:
        self.books = Bookkeeping(cluster, mesh, to_hub=to_hub, to_keeper=to_keeper, on_event=on_event)
        self.world = self.books.world
        self.installer = Installer(self.world)
        self.roofs = Roofs(cluster, self.world, self.installer)
        self.healing = Healing(self.books, self.roofs, later)
        self.severed: dict[Cable, bool] = {}
        """Cables that are really cut, so that no action can mend them. With each, whether it is mended once
        it connects: not while an action's own `cut` stands."""
        self.requests = RequestLine()
        self.order_client = OrderClient(self.world, self.requests.send)
        self.stored_orders = StandingOrders()
        """The newest that it has heard of. Controllers' keepers get a copy, in case the store is lost."""
        self.housing = Housing(self.world)
        self._left_off: list[int] = []
        """Roofs that are removed by their keepers' word, which the store has yet to confirm."""
        self._inherited: set[int] = set()
        """Roofs that an earlier command has added for good."""
        self._housed: Mesh | None = None
        self.on_new_mesh: Callable[[], None] = lambda: None
        self.on_housing: Callable[[], None] = lambda: None

    def carry_out(self, actions: Iterable[Action]) -> tuple[list[Action], asyncio.Event]:
        """Each action changes `world` before the next is drawn. Returns them less the nodes and cables
        that could not follow yet, and an event that is set once all are in force."""
        done: list[Action] = []
        commands: list[Command] = []
        orders: list[tuple[Role, ToKeeper]] = []
        for action in actions:
            nodes = self.books.named(action)
            if action.do in ("kill", "pause", "resume", "restart"):
                orders += self.healing.order(
                    action.do, nodes, action.disk, by_hand=True, misconfigured=action.misconfigured
                )
                following = [
                    node for node in nodes if node.state(self.books.out_of_reach) is RESULTS[action.do]
                ]
                if action.do == "pause":
                    following = [node for node in following if node.state_on_record(self.world) is State.LIVE]
                action = action_on(following, action.do, action.at, action.disk, action.misconfigured)
            elif action.do == "mend":
                self.severed |= {cable: True for cable in action.cables if cable in self.severed}
                action = replace(action, cables=tuple(c for c in action.cables if c not in self.severed))
            self.books.hand_overs += action.do == "hand_over"
            self.world.apply(action)
            if action.do == "viewers":
                orders += self._scripted(action.access_point)
            elif action.mesh:
                for node in self.roofs.place(len(self.books.relays)):
                    self.books.relays.append(self.books.kept[node.keeper].setdefault(node.number, node))
                commands += self.roofs.growth()
                gone = (relay for relay in action.mesh.retired if self.world.relays[relay] is State.DEAD)
                self.healing.keep_dead(Action("kill", relays=tuple(gone)))
                self.on_new_mesh()
            commands += on_the_links(action) or [s for node in nodes for s in node.switch_radio(self.world)]
            done.append(action)
        return done, self.books.apply(commands, Pending([(action, None) for action in done], orders=orders))

    def in_force(self, frame: int, applied: int) -> None:
        """The controllers hear of an order only once it is on record."""
        self.books.in_force(frame, applied)
        if taken := self.books.take_recorded_orders():
            self.order_client.follow_world(taken)

    def follow_forecast(self, frame: int, actions: Sequence[Action]) -> None:
        """These changes of loss or viewers hold from `frame` on, and so come before any that is pending."""
        verbs = {action.do for action in actions}
        for action in actions:
            self.world.apply(action)
        orders = [o for a in actions if a.do == "viewers" for o in self._scripted(a.access_point)]
        self.books.record(frame, Pending([(action, None) for action in actions], orders=orders))
        for action in self.books.pending_actions:
            if action.do in verbs & {"loss", "viewers"}:
                self.world.apply(action)

    def _scripted(self, point: int) -> list[tuple[Role, ToKeeper]]:
        home = self.books.relays[self.world.mesh.access_points[point].relay]
        return [(home.keeper, each) for each in self.housing.scripted(home.number, [point])]

    def _pass_orders_on(self, roles: Iterable[Role]) -> None:
        parts = in_parts(self.stored_orders) if self.stored_orders.serial else []
        for role in roles:
            for part in parts if role.kind == "controller" else ():
                self.books.orders.give(role, part)

    @property
    def awaits_new_roofs(self) -> bool:
        """Whether any that the mesh has gained, and whose machine is there, has yet to be started."""
        coming = (self.world.unstarted | self.installer.returning) - self.world.mesh.retired
        coming.update(r for a in self.books.pending_actions if a.do == "restart" for r in a.relays)
        return any(not self.books.relays[relay].is_away(self.books.out_of_reach) for relay in coming)

    def _house(self) -> None:
        """Viewers are sent away only for a mesh that is stored."""
        if not self.order_client.mesh_is_stored:
            return
        known = [node.number for node in self.books.relays if node.keeper in self.healing.rosters]
        for relay in self.housing.follow_world(known):
            for news in self.housing.news_for(relay):
                self.books.orders.give(self.books.relays[relay].keeper, news)
        self.installer.returning.update(self._left_off)
        self._left_off.clear()

    def hear_stored(self, epoch: int, orders: StandingOrders, record: RecordWriter) -> None:
        """Call with each commit of this run."""
        is_launch = not (self.order_client.term or self.order_client.is_open or self.order_client.closings)
        if mesh := self.installer.hear_stored(epoch, orders):
            record.mesh_from(epoch, mesh)
        if orders.serial > self.stored_orders.serial:
            self.stored_orders = orders
            self._pass_orders_on(self.books.kept)
        self.order_client.hear_stored(epoch, orders)
        if not self.order_client.is_open:
            before = self.world.mesh
            self.carry_out(
                chain(self.order_client.inherited(), self.installer.works_at_launch() if is_launch else ())
            )
            if self.world.mesh.revisions != before.revisions:  # They may be running already.
                self.books.apply(as_in_the_file(self.world.mesh, before), Pending())
                self.healing.adopt(added := self.books.relays[len(before.relays) :])
                self.books.settle(added, "it was running already")
                removed = (orders.fallback or orders).goal_in(self.world.mesh).retired
                self._inherited |= {node.number for node in added} - removed
        if growth := self.roofs.growth():
            self.books.apply(growth, Pending())
        self._house_anew()

    def _house_anew(self) -> None:
        if (mesh := self.world.mesh if self.order_client.mesh_is_stored else None) is not self._housed:
            self._housed = mesh
            self._house()
            self.on_housing()

    def match_mesh(self, running_epoch: int) -> None:
        """A roof whose machine is away is ordered to start once. A new one goes on record when it has."""
        if self.order_client.applies and self.books.orders_are_on_record:
            awaits = self.installer.awaits_a_gateway
            if first := next(steps := self.order_client.overdue(running_epoch, self.books.at, awaits), None):
                self.carry_out(chain([first], steps))
        works, recabling = [], self.installer.recabling
        for action in self.installer.works_due(
            running_epoch, self.books.at, is_current=self.order_client.is_open
        ):
            if action.do == "restart":
                away = [node for node in self.books.named(action) if node.is_away(self.books.out_of_reach)]
                new = [node for node in away if node.killed]
                for role, order in self.healing.order("restart", new, by_hand=True) if new else ():
                    self.books.orders.give(role, order)
                self._record_as_paused([node for node in away if node.number in self._inherited])
                action = replace(
                    action, relays=tuple(r for r in action.relays if self.books.relays[r] not in away)
                )
            works += [action] * (action.do != "restart" or bool(action.relays))
        if works:
            self.carry_out(works)
        if self.order_client.applies or not self._housed:
            self._house_anew()
        if self.installer.recabling != recabling:
            self.books.apply(self.roofs.growth(), Pending())

    def _record_as_paused(self, away: Iterable[Node]) -> None:
        """Inherited roofs wait for no `apply`, so they count as those of the mesh file do."""
        if nodes := [node for node in away if node.number in self.world.unstarted]:
            actions = action_on(nodes, "restart", self.books.at), action_on(nodes, "pause", self.books.at)
            for action in actions:
                self.world.apply(action)
            self.books.apply([], Pending([(action, "outside") for action in actions], "its machine is away"))

    def join(self, term: int) -> None:
        """The show is running. Its links become as the mesh has them, since this record knows no other."""
        self.order_client.term, self.installer.has_joined = term, True
        self.healing.join(term)
        self.books.apply(as_in_the_file(self.world.mesh), Pending())
        if applied := self.installer.losses_by_hearsay(self.stored_orders):
            self.carry_out(applied)

    def take_roster(self, role: Role, roster: Roster) -> None:
        nodes = self.books.nodes_of(role)
        if role not in self.healing.rosters:
            self.housing.told |= {housed.relay: housed for housed in roster.housed}
        self.healing.rosters[role] = roster
        self.healing.adopt(nodes)
        removed = {housed.relay for housed in roster.housed if housed.is_removed}
        if off := tuple(n.number for n in nodes if n.number in removed and not (n.life or n.killed)):
            self._left_off += off
            self.carry_out([Action("kill", self.books.at, relays=off)])
        never_ran = self.healing.catch_up(role, roster)
        self._pass_orders_on([role])
        for node in nodes if role.kind == "relays" else ():
            for message in self.housing.news_for(node.number):
                self.books.orders.give(role, message)
        self.healing.revive(role, never_ran)
        if role.kind == "relays":
            self._house()
