"""Carrying out events on a running cluster, recording what happens to it unasked, and healing that.

The world, the air and the record agree: an action's commands reach the air together, it is recorded with
the frame from which they hold, and only then is any process signalled. News only changes what is known of a
node; `_settle` then records the difference from the world. A node that dies or hangs unasked is restarted.
"""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import chain, count
from typing import Literal

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Apply, Command, FollowerNews, RadioNews, Switch
from lanterncast.emulator.faults.housing import Housing
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.emulator.faults.orders import Orders, processes_after
from lanterncast.emulator.faults.roofs import Roofs, as_in_the_file, on_the_links
from lanterncast.emulator.faults.weather_log import WeatherLog
from lanterncast.emulator.machines.keeper_messages import Changed, Order, Roster, ToKeeper
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import ORDERS, Cause, Disk, Verb
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import Action, Cable, State, World
from lanterncast.nodes.hosting.restarts import when
from lanterncast.nodes.hosting.roles import Role, roles_of
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.orders_line import in_parts
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.record.record import RecordWriter

HUNG_S = 1
"""For a node that has stalled to answer after all, before it is restarted."""

_RESULTS: dict[Verb, State] = {
    "kill": State.DEAD,
    "pause": State.PAUSED,
    "resume": State.LIVE,
    "restart": State.LIVE,
}
_STEPS: dict[tuple[State, State], Verb] = {
    (State.LIVE, State.PAUSED): "pause",
    (State.LIVE, State.DEAD): "kill",
    (State.PAUSED, State.LIVE): "resume",
    (State.PAUSED, State.DEAD): "kill",
    (State.DEAD, State.LIVE): "restart",
}
"""From the state on record to the true one. A new process stays dead on record until it can take part."""

log = logging.getLogger(__name__)


@dataclass
class _Pending:
    actions: Sequence[tuple[Action, Cause | None]] = ()
    why: str = ""
    orders: Sequence[tuple[Role, ToKeeper]] = ()
    done: asyncio.Event = field(default_factory=asyncio.Event)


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
        self.world = World(mesh, len(cluster.controllers), head_ends=len(cluster.head_ends))
        self.at = 0.0
        """The time to give to what is noticed now."""
        self.out_of_reach: dict[Role, str] = {}
        """Keepers and shards that are away, and why. Their nodes count as paused."""
        self.severed: dict[Cable, bool] = {}
        """Cables that are really cut, so that no action can mend them. With each, whether it is mended once
        it connects: not while an action's own `cut` stands."""
        self._to_keeper = to_keeper
        self._to_hub, self._on_event, self._later = to_hub, on_event, later
        self.orders = Orders(to_keeper, self.out_of_reach)
        self.requests, self.installer = RequestLine(), Installer(self.world)
        self.order_client = OrderClient(self.world, self.requests.send)
        self.stored_orders = StandingOrders()
        """The newest that it has heard of. Controllers' keepers get a copy, in case the store is lost."""
        self._recorded_orders: list[tuple[int, Action]] = []
        self.roofs = Roofs(cluster, self.world, self.installer)
        self.housing = Housing(self.world)
        self._left_off: list[int] = []
        """Roofs that are removed by their keepers' word, which the store has yet to confirm."""
        self._inherited: set[int] = set()
        """Roofs that an earlier command has added for good."""
        self._housed: Mesh | None = None
        self.on_new_mesh: Callable[[], None] = lambda: None
        self.on_housing: Callable[[], None] = lambda: None
        self.kept = {
            role: {number: Node(role, number) for number in role.nodes(cluster, mesh)}
            for role in roles_of(cluster)
            if role.kind != "shard"
        }
        self.relays = [self.kept[Role("relays", cluster.group_of(r))][r] for r in range(len(mesh.relays))]
        self._followers = [
            node for nodes in self.kept.values() for node in nodes.values() if not node.is_relay
        ]
        self._lives = count(1)
        self._rosters: dict[Role, Roster] = {}
        self._hand_overs = 0
        self._pending: deque[_Pending] = deque()
        self._weather_log = WeatherLog()

    @property
    def under_way(self) -> bool:
        """Whether the hub has been told of something that is not yet known to be in force."""
        return bool(self._pending)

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
                following = [node for node in nodes if node.state(self.out_of_reach) is _RESULTS[action.do]]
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
        return done, self._apply(commands, _Pending([(action, None) for action in done], orders=orders))

    def follow_forecast(self, frame: int, actions: Sequence[Action]) -> None:
        """These changes of loss or viewers hold from `frame` on, and so come before any that is pending."""
        verbs = {action.do for action in actions}
        for action in actions:
            self.world.apply(action)
        orders = [o for a in actions if a.do == "viewers" for o in self._scripted(a.access_point)]
        self._record(frame, _Pending([(action, None) for action in actions], orders=orders))
        for action in (action for pending in self._pending for action, _ in pending.actions):
            if action.do in verbs & {"loss", "viewers"}:
                self.world.apply(action)

    def _scripted(self, point: int) -> list[tuple[Role, ToKeeper]]:
        home = self.relays[self.world.mesh.access_points[point].relay]
        return [(home.keeper, each) for each in self.housing.scripted(home.number, [point])]

    def beyond_reach(self, action: Action) -> Action | None:
        """The part of it whose nodes could not follow now, if any."""
        nodes = [node for node in self.named(action) if node.stalled or node.is_away(self.out_of_reach)]
        return (
            action_on(nodes, action.do, action.at) if nodes and action.do in ("resume", "restart") else None
        )

    def record_from_outside(self, action: Action, why: str) -> None:
        self.world.apply(action := replace(action, at=self.at))
        self._apply([], _Pending([(action, "outside")], why))

    def keep_dead(self, named: Action) -> Action:
        """A `kill` holds too for nodes that are dead already, and would be restarted. Returns which."""
        nodes = [node for node in self.named(named) if not node.killed]
        for role, order in self._order("kill", nodes, by_hand=True):
            self.orders.give(role, order)
        return action_on(nodes, "kill", named.at)

    def running_unseen(self, named: Action) -> Action:
        """Those of its nodes that have been started, and would run on once their machine is back."""
        nodes = (n for n in self.named(named) if n.life and n.process is State.LIVE and not n.stalled)
        return action_on((node for node in nodes if node.is_away(self.out_of_reach)), named.do, named.at)

    def in_force(self, frame: int, applied: int) -> None:
        """The hub has begun `frame` with this many more of our messages."""
        for _ in range(applied):
            self._record(frame, self._pending.popleft())
        self._weather_log.tell_if_due(self.at)
        if self._recorded_orders and not self._awaits_order():
            taken, self._recorded_orders = self._recorded_orders, []
            self.order_client.follow_world(taken)

    def _record(self, frame: int, pending: _Pending) -> None:
        names_loss = self._weather_log.note([action for action, _ in pending.actions])
        for action, cause in pending.actions:
            self._on_event(frame, action, cause)
            self._recorded_orders += [(frame, action)] * (action.do in ORDERS)
            if action.do != "viewers" and (action.do != "loss" or names_loss):
                why = pending.why and f" ({pending.why})"
                log.info("%6.2f s: %s%s", action.at, self.in_words(action), why)
        for role, order in pending.orders:
            self.orders.give(role, order)
        pending.done.set()

    def _awaits_order(self) -> bool:
        """Whether the world shows one that is not on record yet. No controller may hear of it before."""
        return any(action.do in ORDERS for pending in self._pending for action, _ in pending.actions)

    def _pass_orders_on(self, roles: Iterable[Role]) -> None:
        parts = in_parts(self.stored_orders) if self.stored_orders.serial else []
        for role in roles:
            for part in parts if role.kind == "controller" else ():
                self.orders.give(role, part)

    @property
    def orders_are_on_record(self) -> bool:
        return not self._awaits_order()

    @property
    def awaits_new_roofs(self) -> bool:
        """Whether any that the mesh has gained, and whose machine is there, has yet to be started."""
        coming = (self.world.unstarted | self.installer.returning) - self.world.mesh.retired
        coming.update(
            r for each in self._pending for a, _ in each.actions if a.do == "restart" for r in a.relays
        )
        return any(not self.relays[relay].is_away(self.out_of_reach) for relay in coming)

    def in_words(self, action: Action) -> str:
        return action.in_words(self.world.mesh, len(self.world.head_ends))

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
                self._apply(as_in_the_file(self.world.mesh, before), _Pending())
                self._adopt(added := self.relays[len(before.relays) :])
                self._settle(added, "it was running already")
                removed = (orders.fallback or orders).goal_in(self.world.mesh).retired
                self._inherited |= {node.number for node in added} - removed
        if growth := self.roofs.growth():
            self._apply(growth, _Pending())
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
            self._apply(self.roofs.growth(), _Pending())

    def _record_as_paused(self, away: Iterable[Node]) -> None:
        """Inherited roofs wait for no `apply`, so they count as those of the mesh file do."""
        if nodes := [node for node in away if node.number in self.world.unstarted]:
            actions = action_on(nodes, "restart", self.at), action_on(nodes, "pause", self.at)
            for action in actions:
                self.world.apply(action)
            self._apply([], _Pending([(action, "outside") for action in actions], "its machine is away"))

    def lose(self, role: Role, why: str, cause: Cause = "outside") -> None:
        """Its machine may be dead or only cut off. Either way its nodes are not live until it is back."""
        self.out_of_reach.setdefault(role, why)
        nodes = self._nodes_of(role)
        for node in nodes if role.kind == "shard" else ():
            node.attached = node.stalled = False
        self._blame([node for node in nodes if node.state_on_record(self.world) is State.LIVE], cause)
        self._settle(nodes, f"{role}: {self.out_of_reach[role]}")

    def blame_crash(self, role: Role) -> None:
        """Its line may have closed already, and then only its nodes' next event can have the true cause."""
        self.lose(role, "it has crashed", "crash")
        self._blame(self._nodes_of(role), "crash")

    def regain(self, role: Role) -> None:
        if self.out_of_reach.pop(role, None):
            self._settle(self._nodes_of(role), f"{role} is back")

    def join(self, term: int) -> None:
        """The show is running. Its links become as the mesh has them, since this record knows no other."""
        self.order_client.term, self.installer.has_joined = term, True
        self._lives = count(term << 20)  # Past those of earlier conductors.
        for node in self.relays:
            node.presume_running()
        self._apply(as_in_the_file(self.world.mesh), _Pending())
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

    def hear_keeper(self, role: Role, change: Changed) -> None:
        node = self.kept[role].get(change.node)
        if node is None and role in self._rosters:  # It is started afresh once the store has named it.
            self._rosters[role].processes.pop(change.node, None)
        if node is None or change.life != node.life or node.process is State.DEAD:
            return
        node.process, node.stalled = change.state, False
        why = "it crashed" if change.cause == "crash" else "signalled from outside"
        if change.state is State.DEAD:
            node.end_life()
            if disk := self.orders.disks_awaited(role).get(node.life):
                node.owed_disk, why = disk, "its disk could not be replaced"
        self._blame([node], change.cause)
        self._settle([node], why)
        self._heal([node] if change.state is State.DEAD else [])

    def hear_radio(self, news: RadioNews) -> None:
        node = self.relays[news.relay] if 0 <= news.relay < len(self.relays) else None
        if node is None or news.life != node.life or node.process is State.DEAD:
            return
        if news.news in ("stalled", "answering"):
            self._hear_of_stall(node, news.news == "stalled")
        else:
            # If its process has died, the keeper will say why.
            node.hear_of_radio(attached=news.news == "attached")
            self._settle([node], "")

    def hear_follower(self, news: FollowerNews) -> None:
        for node in self._followers:
            if node.follower_name == news.name:
                self._hear_of_stall(node, news.stalled)

    def _hear_of_stall(self, node: Node, stalled: bool) -> None:
        if stalled and node.state(self.out_of_reach) is State.LIVE:
            node.stalled, node.cause = True, "stall"
            self._settle([node], "no answer to the air")
            self._heal([node], HUNG_S)
        elif not stalled and node.stalled:
            node.stalled = False
            self._settle([node], "answering the air again")

    def _heal(self, nodes: Iterable[Node], least_wait_s: float = 0) -> None:
        waiting: dict[float, dict[Node, int]] = defaultdict(dict)
        for node in nodes:
            if not node.killed:
                waiting[max(node.back_off.next_wait_s(), least_wait_s)][node] = node.life
        for wait_s, lives in waiting.items():
            log.warning("will %s %s", self.in_words(action_on(lives, "restart", 0)), when(wait_s))
            self._later(wait_s, lambda lives=lives: self._restart(lives))  # type: ignore[misc]

    def _restart(self, lives: dict[Node, int]) -> None:
        """Unless something else has happened to them meanwhile."""
        nodes = [node for node, life in lives.items() if node.life == life and not node.killed]
        nodes = [
            n for n in nodes if (n.process is State.DEAD or n.stalled) and n.keeper not in self.out_of_reach
        ]
        for node in nodes:
            node.end_life()
        self._settle(nodes, "it hangs")
        self._start(nodes)
        self._settle(nodes, "nobody had asked for its end")

    def _start(self, nodes: Sequence[Node]) -> None:
        """Without waiting for a frame, since the air may be held. No radio comes on before its turn."""
        by_disk: dict[Disk, list[Node]] = defaultdict(list)
        for node in nodes:
            by_disk[node.owed_disk].append(node)
        for disk, some in by_disk.items():
            for role, order in self._order("restart", some, disk):
                self.orders.give(role, order)

    def _order(
        self,
        do: Literal["kill", "pause", "resume", "restart"],
        nodes: Sequence[Node],
        disk: Disk = "kept",
        *,
        by_hand: bool = False,
        misconfigured: bool = False,
    ) -> list[tuple[Role, ToKeeper]]:
        """A keeper that is away obeys when it is back."""
        life = next(self._lives)
        numbers: dict[Role, list[int]] = defaultdict(list)
        for node in nodes:
            if by_hand:
                node.killed, node.cause = do == "kill", "outside"
            if do == "kill":
                node.end_life()
            elif do == "restart":
                node.begin_life(life, disk, misconfigured)
            node.process = _RESULTS[do]
            numbers[node.keeper].append(node.number)
        messages: list[tuple[Role, ToKeeper]] = []
        for role, some in numbers.items():
            messages += ((role, news) for news in self.roofs.news_for(role, some * (do == "restart")))
            messages.append((role, Order(do, tuple(some), disk, life, misconfigured)))
        return messages

    def _settle(self, nodes: Collection[Node], why: str) -> None:
        changed: dict[tuple[Verb, Cause, tuple[Disk, bool]], list[Node]] = defaultdict(list)
        for node in nodes:
            if verb := _STEPS.get((node.state_on_record(self.world), node.state(self.out_of_reach))):
                changed[verb, node.cause, node.started_with if verb == "restart" else ("kept", False)].append(
                    node
                )
        actions = [
            (action_on(some, verb, self.at, *how), cause) for (verb, cause, how), some in changed.items()
        ]
        for action, _ in actions:
            self.world.apply(action)
        switches = [switch for node in nodes for switch in node.switch_radio(self.world)]
        if actions or switches:
            self._apply(list(switches), _Pending(actions, why), excusing=True)

    def _apply(self, commands: list[Command], pending: _Pending, *, excusing: bool = False) -> asyncio.Event:
        world = self.world
        excused = [c.relay for c in commands if excusing and isinstance(c, Switch) and c.do == "silence"]
        resting = [n.follower_name for n in self._followers if n.state_on_record(world) is not State.LIVE]
        cut = tuple(map(world.cut_off_from, range(len(world.head_ends))))
        self._to_hub(
            Apply(commands, tuple(excused), tuple(world.isolated), tuple(resting), cut, self._hand_overs)
        )
        self._pending.append(pending)
        return pending.done

    def named(self, action: Action) -> list[Node]:
        nodes = [self.relays[relay] for relay in action.relays]
        nodes += (self.kept[Role("controller", number)][number] for number in action.controllers)
        return [
            *nodes,
            *(
                self.kept[Role("head-end", head_end_index)][head_end_index]
                for head_end_index in action.head_ends
            ),
        ]

    def _nodes_of(self, role: Role) -> Collection[Node]:
        return self.kept[Role("relays", role.number) if role.kind == "shard" else role].values()

    @staticmethod
    def _blame(nodes: Iterable[Node], cause: Cause) -> None:
        for node in nodes:
            node.cause = cause
