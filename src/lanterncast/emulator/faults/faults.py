"""Carrying out events on a running cluster, and bringing its roofs into line with the stored orders.

`bookkeeping` puts each change on record, and `healing` restarts what fails unasked.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import chain, count

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Apply, Command
from lanterncast.emulator.faults.bookkeeping import Pending
from lanterncast.emulator.faults.healing import RESULTS, Healing
from lanterncast.emulator.faults.housing import Housing
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.emulator.faults.orders import processes_after
from lanterncast.emulator.faults.roofs import as_in_the_file, on_the_links
from lanterncast.emulator.machines.keeper_messages import Order, Roster, ToKeeper
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Cause
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, Cable, State
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.orders_line import in_parts
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.record.record import RecordWriter


class Faults(Healing):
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
        super().__init__(cluster, mesh, to_hub=to_hub, to_keeper=to_keeper, on_event=on_event, later=later)
        self.severed: dict[Cable, bool] = {}
        """Cables that are really cut, so that no action can mend them. With each, whether it is mended once
        it connects: not while an action's own `cut` stands."""
        self._to_keeper = to_keeper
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
            nodes = self.named(action)
            if action.do in ("kill", "pause", "resume", "restart"):
                orders += self._order(
                    action.do, nodes, action.disk, by_hand=True, misconfigured=action.misconfigured
                )
                following = [node for node in nodes if node.state(self.out_of_reach) is RESULTS[action.do]]
                if action.do == "pause":
                    following = [node for node in following if node.state_on_record(self.world) is State.LIVE]
                action = action_on(following, action.do, action.at, action.disk, action.misconfigured)
            elif action.do == "mend":
                self.severed |= {cable: True for cable in action.cables if cable in self.severed}
                action = replace(action, cables=tuple(c for c in action.cables if c not in self.severed))
            self._hand_overs += action.do == "hand_over"
            self.world.apply(action)
            if action.do == "viewers":
                orders += self._scripted(action.access_point)
            elif action.mesh:
                for node in self.roofs.place(len(self.relays)):
                    self.relays.append(self.kept[node.keeper].setdefault(node.number, node))
                commands += self.roofs.growth()
                gone = (relay for relay in action.mesh.retired if self.world.relays[relay] is State.DEAD)
                self.keep_dead(Action("kill", relays=tuple(gone)))
                self.on_new_mesh()
            commands += on_the_links(action) or [s for node in nodes for s in node.switch_radio(self.world)]
            done.append(action)
        return done, self._apply(commands, Pending([(action, None) for action in done], orders=orders))

    def in_force(self, frame: int, applied: int) -> None:
        """The controllers hear of an order only once it is on record."""
        super().in_force(frame, applied)
        if self._recorded_orders and not self._awaits_order():
            taken, self._recorded_orders = self._recorded_orders, []
            self.order_client.follow_world(taken)

    def follow_forecast(self, frame: int, actions: Sequence[Action]) -> None:
        """These changes of loss or viewers hold from `frame` on, and so come before any that is pending."""
        verbs = {action.do for action in actions}
        for action in actions:
            self.world.apply(action)
        orders = [o for a in actions if a.do == "viewers" for o in self._scripted(a.access_point)]
        self._record(frame, Pending([(action, None) for action in actions], orders=orders))
        for action in (action for pending in self._pending for action, _ in pending.actions):
            if action.do in verbs & {"loss", "viewers"}:
                self.world.apply(action)

    def _scripted(self, point: int) -> list[tuple[Role, ToKeeper]]:
        home = self.relays[self.world.mesh.access_points[point].relay]
        return [(home.keeper, each) for each in self.housing.scripted(home.number, [point])]

    def _pass_orders_on(self, roles: Iterable[Role]) -> None:
        parts = in_parts(self.stored_orders) if self.stored_orders.serial else []
        for role in roles:
            for part in parts if role.kind == "controller" else ():
                self.orders.give(role, part)

    @property
    def awaits_new_roofs(self) -> bool:
        """Whether any that the mesh has gained, and whose machine is there, has yet to be started."""
        coming = (self.world.unstarted | self.installer.returning) - self.world.mesh.retired
        coming.update(
            r for each in self._pending for a, _ in each.actions if a.do == "restart" for r in a.relays
        )
        return any(not self.relays[relay].is_away(self.out_of_reach) for relay in coming)

    def _house(self) -> None:
        """Viewers are sent away only for a mesh that is stored."""
        if not self.order_client.mesh_is_stored:
            return
        known = [node.number for node in self.relays if node.keeper in self._rosters]
        for relay in self.housing.follow_world(known):
            for news in self.housing.news_for(relay):
                self.orders.give(self.relays[relay].keeper, news)
        self.installer.returning.update(self._left_off)
        self._left_off.clear()

    def hear_stored(self, epoch: int, orders: StandingOrders, record: RecordWriter) -> None:
        """Call with each commit of this run."""
        is_launch = not (self.order_client.term or self.order_client.is_open or self.order_client.closings)
        if mesh := self.installer.hear_stored(epoch, orders):
            record.mesh_from(epoch, mesh)
        if orders.serial > self.stored_orders.serial:
            self.stored_orders = orders
            self._pass_orders_on(self.kept)
        self.order_client.hear_stored(epoch, orders)
        if not self.order_client.is_open:
            before = self.world.mesh
            self.carry_out(
                chain(self.order_client.inherited(), self.installer.works_at_launch() if is_launch else ())
            )
            if self.world.mesh.revisions != before.revisions:  # They may be running already.
                self._apply(as_in_the_file(self.world.mesh, before), Pending())
                self._adopt(added := self.relays[len(before.relays) :])
                self._settle(added, "it was running already")
                removed = (orders.fallback or orders).goal_in(self.world.mesh).retired
                self._inherited |= {node.number for node in added} - removed
        if growth := self.roofs.growth():
            self._apply(growth, Pending())
        self._house_anew()

    def _house_anew(self) -> None:
        if (mesh := self.world.mesh if self.order_client.mesh_is_stored else None) is not self._housed:
            self._housed = mesh
            self._house()
            self.on_housing()

    def match_mesh(self, running_epoch: int) -> None:
        """A roof whose machine is away is ordered to start once. A new one goes on record when it has."""
        if self.order_client.applies and not self._awaits_order():
            awaits = self.installer.awaits_a_gateway
            if first := next(steps := self.order_client.overdue(running_epoch, self.at, awaits), None):
                self.carry_out(chain([first], steps))
        works, recabling = [], self.installer.recabling
        for action in self.installer.works_due(running_epoch, self.at, is_current=self.order_client.is_open):
            if action.do == "restart":
                away = [node for node in self.named(action) if node.is_away(self.out_of_reach)]
                new = [node for node in away if node.killed]
                for role, order in self._order("restart", new, by_hand=True) if new else ():
                    self.orders.give(role, order)
                self._record_as_paused([node for node in away if node.number in self._inherited])
                action = replace(action, relays=tuple(r for r in action.relays if self.relays[r] not in away))
            works += [action] * (action.do != "restart" or bool(action.relays))
        if works:
            self.carry_out(works)
        if self.order_client.applies or not self._housed:
            self._house_anew()
        if self.installer.recabling != recabling:
            self._apply(self.roofs.growth(), Pending())

    def _record_as_paused(self, away: Iterable[Node]) -> None:
        """Inherited roofs wait for no `apply`, so they count as those of the mesh file do."""
        if nodes := [node for node in away if node.number in self.world.unstarted]:
            actions = action_on(nodes, "restart", self.at), action_on(nodes, "pause", self.at)
            for action in actions:
                self.world.apply(action)
            self._apply([], Pending([(action, "outside") for action in actions], "its machine is away"))

    def join(self, term: int) -> None:
        """The show is running. Its links become as the mesh has them, since this record knows no other."""
        self.order_client.term, self.installer.has_joined = term, True
        self._lives = count(term << 20)  # Past those of earlier conductors.
        for node in self.relays:
            node.presume_running()
        self._apply(as_in_the_file(self.world.mesh), Pending())
        if applied := self.installer.losses_by_hearsay(self.stored_orders):
            self.carry_out(applied)

    def _adopt(self, nodes: Iterable[Node]) -> None:
        adopted: dict[Role, list[int]] = defaultdict(list)
        for node in nodes:
            roster = self._rosters.get(node.keeper)
            if not node.life and roster and node.number in roster.processes:
                node.adopt(*roster.processes[node.number], self.out_of_reach)
                adopted[node.keeper].append(node.number)
        for role, numbers in adopted.items():  # Its successor must be able to start them with no conductor.
            for news in self.roofs.news_for(role, numbers):
                self.orders.give(role, news)

    def take_roster(self, role: Role, roster: Roster) -> None:
        nodes = self._nodes_of(role)
        if role not in self._rosters:
            self.housing.told |= {housed.relay: housed for housed in roster.housed}
        self._rosters[role] = roster
        self._adopt(nodes)
        removed = {housed.relay for housed in roster.housed if housed.is_removed}
        if off := tuple(n.number for n in nodes if n.number in removed and not (n.life or n.killed)):
            self._left_off += off
            self.carry_out([Action("kill", self.at, relays=off)])
        first = [node for node in nodes if not node.life and node.process is State.LIVE]
        if not (roster.obeyed or roster.processes):  # It is a new keeper, and no life is given twice.
            for order in self.orders.withdraw(role):
                for number in order.nodes if order.disk != "kept" else ():
                    self.kept[role][number].owed_disk = order.disk
        for news in self.roofs.news_for(role):
            self._to_keeper(role, news)
        coming = [o for p in self._pending for to, o in p.orders if to == role and isinstance(o, Order)]
        processes = processes_after(roster, self.orders.give_again(role, roster) + coming)
        for node in nodes:
            life, state = processes.get(node.number, (None, State.DEAD))
            if life == node.life and node.process is not State.DEAD:
                node.process = state
            elif node.life:
                node.end_life()
        self.out_of_reach.pop(role, None)
        self._pass_orders_on([role])
        for node in nodes if role.kind == "relays" else ():
            for message in self.housing.news_for(node.number):
                self.orders.give(role, message)
        self._start(first)
        self._settle(nodes, f"{role} is back")
        self._heal([node for node in nodes if node.process is State.DEAD or node.stalled])
        if role.kind == "relays":
            self._house()
