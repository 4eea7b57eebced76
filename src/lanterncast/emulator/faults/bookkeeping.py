"""Keeping the world, the air and the record in step.

Invariant: an action's commands reach the air together, it is recorded with the frame from which they hold,
and only then is any process signalled. News only changes what is known of a node; `settle` then records the
difference from the world.
"""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import Apply, Command, Switch
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.orders import Orders
from lanterncast.emulator.faults.weather_log import WeatherLog
from lanterncast.emulator.machines.keeper_messages import Order, ToKeeper
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import ORDERS, Cause, Disk, Verb
from lanterncast.model.world import Action, State, World
from lanterncast.nodes.hosting.roles import Role, roles_of
from lanterncast.protocol.net.config import Cluster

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
class Pending:
    actions: Sequence[tuple[Action, Cause | None]] = ()
    why: str = ""
    orders: Sequence[tuple[Role, ToKeeper]] = ()
    done: asyncio.Event = field(default_factory=asyncio.Event)


class Bookkeeping:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        *,
        to_hub: Callable[[Apply], None],
        to_keeper: Callable[[Role, ToKeeper], None],
        on_event: Callable[[int, Action, Cause | None], None],
    ) -> None:
        self.world = World(mesh, len(cluster.controllers), head_ends=len(cluster.head_ends))
        self.at = 0.0
        """The time to give to what is noticed now."""
        self.out_of_reach: dict[Role, str] = {}
        """Keepers and shards that are away, and why. Their nodes count as paused."""
        self._to_hub, self._on_event = to_hub, on_event
        self.orders = Orders(to_keeper, self.out_of_reach)
        self._recorded_orders: list[tuple[int, Action]] = []
        self.kept = {
            role: {number: Node(role, number) for number in role.nodes(cluster, mesh)}
            for role in roles_of(cluster)
            if role.kind != "shard"
        }
        self.relays = [self.kept[Role("relays", cluster.group_of(r))][r] for r in range(len(mesh.relays))]
        self.followers = [
            node for nodes in self.kept.values() for node in nodes.values() if not node.is_relay
        ]
        self.hand_overs = 0
        """How many the operator has asked for. Each message to the hub carries the count."""
        self._pending: deque[Pending] = deque()
        self._weather_log = WeatherLog()

    @property
    def under_way(self) -> bool:
        """Whether the hub has been told of something that is not yet known to be in force."""
        return bool(self._pending)

    def in_force(self, frame: int, applied: int) -> None:
        """The hub has begun `frame` with this many more of our messages."""
        for _ in range(applied):
            self.record(frame, self._pending.popleft())
        self._weather_log.tell_if_due(self.at)

    def record(self, frame: int, pending: Pending) -> None:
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

    @property
    def pending_actions(self) -> list[Action]:
        """Those that the world shows, and the record does not yet."""
        return [action for pending in self._pending for action, _ in pending.actions]

    def pending_orders(self, role: Role) -> list[Order]:
        """Those that this keeper is given once their actions are in force."""
        messages = (message for pending in self._pending for to, message in pending.orders if to == role)
        return [message for message in messages if isinstance(message, Order)]

    @property
    def orders_are_on_record(self) -> bool:
        """Whether every standing order that the world shows is. No controller may hear of one before."""
        return not any(action.do in ORDERS for action in self.pending_actions)

    def take_recorded_orders(self) -> list[tuple[int, Action]]:
        """The standing orders recorded since the last call, with their frames. None while one is pending."""
        if not (self._recorded_orders and self.orders_are_on_record):
            return []
        taken, self._recorded_orders = self._recorded_orders, []
        return taken

    def in_words(self, action: Action) -> str:
        return action.in_words(self.world.mesh, len(self.world.head_ends))

    def record_from_outside(self, action: Action, why: str) -> None:
        self.world.apply(action := replace(action, at=self.at))
        self.apply([], Pending([(action, "outside")], why))

    def settle(self, nodes: Collection[Node], why: str) -> None:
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
            self.apply(list(switches), Pending(actions, why), excusing=True)

    def apply(self, commands: list[Command], pending: Pending, *, excusing: bool = False) -> asyncio.Event:
        world = self.world
        excused = [c.relay for c in commands if excusing and isinstance(c, Switch) and c.do == "silence"]
        resting = [n.follower_name for n in self.followers if n.state_on_record(world) is not State.LIVE]
        cut = tuple(map(world.cut_off_from, range(len(world.head_ends))))
        self._to_hub(
            Apply(commands, tuple(excused), tuple(world.isolated), tuple(resting), cut, self.hand_overs)
        )
        self._pending.append(pending)
        return pending.done

    def named(self, action: Action) -> list[Node]:
        nodes = [self.relays[relay] for relay in action.relays]
        nodes += (self.kept[Role("controller", number)][number] for number in action.controllers)
        nodes += (self.kept[Role("head-end", number)][number] for number in action.head_ends)
        return nodes

    def nodes_of(self, role: Role) -> Collection[Node]:
        """Those that this keeper runs, or whose radios this shard has."""
        return self.kept[Role("relays", role.number) if role.kind == "shard" else role].values()
