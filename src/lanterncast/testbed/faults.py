"""Carrying out events on a running cluster, and recording what happens to it from outside.

The world, the air and the record agree: an action's commands reach the air together, it is recorded with
the frame from which they hold, and only then is any process signalled. A relay's radio is on exactly while
the relay is live and attached to its shard.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Verb
from lanterncast.model.world import Action, State, World
from lanterncast.net.config import Cluster
from lanterncast.net.reporting import Scripted
from lanterncast.testbed.air_messages import Apply, Command, Cut, Loss, RadioNews, Switch
from lanterncast.testbed.keeper_messages import Order, ToKeeper
from lanterncast.testbed.roles import Role

_STEPS: dict[tuple[State, State], tuple[Verb, ...]] = {
    (State.LIVE, State.PAUSED): ("pause",),
    (State.LIVE, State.DEAD): ("kill",),
    (State.PAUSED, State.LIVE): ("resume",),
    (State.PAUSED, State.DEAD): ("kill",),
    (State.DEAD, State.LIVE): ("restart",),
    (State.DEAD, State.PAUSED): ("restart", "pause"),
}
"""The events that take a node from the state on record to the one in which it was found."""

log = logging.getLogger(__name__)


@dataclass
class _Pending:
    actions: Sequence[Action] = ()
    orders: Sequence[tuple[Role, ToKeeper]] = ()
    noticed: str = ""
    done: asyncio.Event = field(default_factory=asyncio.Event)


class Faults:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        *,
        to_hub: Callable[[Apply], None],
        to_keeper: Callable[[Role, ToKeeper], None],
        on_event: Callable[[int, Action], None],
    ) -> None:
        self.world = World(mesh, len(cluster.controllers))
        self.at = 0.0
        """The time to give to what is noticed now."""
        self.attached: set[int] = set()
        self.out_of_reach: set[Role] = set()
        """Keepers that are away, and shards that are lost. Their nodes cannot be resumed or restarted."""
        self._cluster, self._mesh = cluster, mesh
        self._to_hub, self._to_keeper, self._on_event = to_hub, to_keeper, on_event
        self._unbooted: set[int] = set()
        self._life = 0
        self._lives: dict[int, int] = {}
        """The life in which each relay was restarted. News of an earlier one may still be on its way."""
        self._radios_on: set[int] = set()
        self._pending: deque[_Pending] = deque()

    @property
    def under_way(self) -> bool:
        """Whether the hub has been told of something that is not yet known to be in force."""
        return bool(self._pending)

    def carry_out(self, actions: Iterable[Action], noticed: str = "") -> asyncio.Event:
        """Each action changes `world` before the next is drawn. The event is set once all are in force.

        `noticed` is the cause of actions that have already happened, for which no process is signalled.
        """
        done: list[Action] = []
        commands: list[Command] = []
        orders: list[tuple[Role, ToKeeper]] = []
        for action in map(self._possible, actions):
            self.world.apply(action)
            self._forget_processes(action, noticed)
            commands += self._commands(action)
            orders += () if noticed else self._orders(action)
            done.append(action)
        silenced = tuple(c.relay for c in commands if isinstance(c, Switch) and c.do == "silence")
        return self._apply(commands, silenced if noticed else (), _Pending(done, orders, noticed))

    def in_force(self, frame: int, applied: int) -> None:
        """The hub has begun `frame` with this many more of our messages."""
        for _ in range(applied):
            pending = self._pending.popleft()
            cause = pending.noticed and f" ({pending.noticed})"
            for action in pending.actions:
                self._on_event(frame, action)
                if action.do != "viewers":
                    log.info("%6.2f s: %s%s", action.at, action.in_words(self._mesh), cause)
            for role, order in pending.orders:
                self._to_keeper(role, order)
            pending.done.set()

    def found(self, role: Role, nodes: Iterable[int], state: State, why: str) -> None:
        """Records that these nodes are in `state`, though no event put them there."""
        changed: dict[Verb, list[int]] = {"kill": [], "resume": [], "restart": [], "pause": []}
        for node in nodes:
            for verb in _STEPS.get((self.state_of(role, node), state), ()):
                changed[verb].append(node)
        for verb, some in changed.items():
            if some:
                self.carry_out([self._action(verb, role, tuple(some))], noticed=why)

    def lose_keeper(self, role: Role) -> None:
        """Its machine may be dead or only cut off. Either way its nodes are not live until it is back."""
        self.out_of_reach.add(role)
        nodes = role.nodes(self._cluster, self._mesh)
        for relay in nodes if role.kind == "relays" else ():
            self._lives.pop(relay, None)  # A keeper that is started afresh begins again from life 0.
        live = [node for node in nodes if self.state_of(role, node) is State.LIVE]
        self.found(role, live, State.PAUSED, f"{role} is out of reach")

    def state_of(self, role: Role, node: int) -> State:
        if role.kind == "head-end":
            return self.world.head_end
        return self.world.controllers[node] if role.kind == "controller" else self.world.relays[node]

    def hear_radios(self, news: RadioNews) -> None:
        relays = [relay for relay in news.relays if 0 <= relay < len(self._mesh.relays)]
        role = Role("relays")
        match news.news:
            case "attached":
                relays = [relay for relay in relays if news.life >= self._lives.get(relay, 0)]
                self.attached.update(relays)
                self._unbooted.update(relays)
                self._apply([command for relay in relays for command in self._switch(relay)], (), _Pending())
            case "detached":
                self.found(role, self.attached.intersection(relays), State.DEAD, "its radio lost its process")
                self.attached.difference_update(relays)
            case "stalled":
                self.found(role, self._radios_on.intersection(relays), State.PAUSED, "no answer to the air")
            case "answering":
                self.found(role, self.attached.intersection(relays), State.LIVE, "answering the air again")
            case "lost":
                self.out_of_reach.update(Role("shard", self._cluster.group_of(relay)) for relay in relays)
                self.found(role, relays, State.DEAD, "their shard of the air has died or stalled")

    def scripted(self, access_point: int) -> tuple[Role, Scripted]:
        relay = self._mesh.access_points[access_point].relay
        position = self._mesh.access_points_at[relay].index(access_point)
        role = Role("relays", self._cluster.group_of(relay))
        return role, Scripted(relay, position, self.world.viewers[access_point])

    def _forget_processes(self, action: Action, noticed: str) -> None:
        if action.do == "kill":
            self.attached.difference_update(action.relays)
            for relay in action.relays:
                self._lives.pop(relay, None)
        elif action.do == "restart" and not noticed:
            # A process that was killed as it started may have attached since, or may yet be heard of.
            self.attached.difference_update(action.relays)
            self._life += 1
            self._lives.update(dict.fromkeys(action.relays, self._life))

    def _apply(self, commands: list[Command], excused: tuple[int, ...], pending: _Pending) -> asyncio.Event:
        world = self.world
        self._to_hub(Apply(commands, excused, tuple(world.isolated), world.head_end is State.LIVE))
        self._pending.append(pending)
        return pending.done

    def _possible(self, action: Action) -> Action:
        if action.do not in ("resume", "restart") or not self.out_of_reach:
            return action
        lost_groups = {role.number for role in self.out_of_reach if role.kind in ("shard", "relays")}
        return msgspec.structs.replace(
            action,
            relays=tuple(r for r in action.relays if self._cluster.group_of(r) not in lost_groups),
            controllers=tuple(
                c for c in action.controllers if Role("controller", c) not in self.out_of_reach
            ),
            head_end=action.head_end and Role("head-end") not in self.out_of_reach,
        )

    def _commands(self, action: Action) -> Sequence[Command]:
        if action.do in ("cut", "mend"):
            return [Cut(action.links or (), action.do == "cut")]
        if action.do == "loss":
            return [Loss(action.rate, action.links, action.burst_ms)]
        return [command for relay in action.relays for command in self._switch(relay)]

    def _switch(self, relay: int) -> Iterator[Switch]:
        wanted = relay in self.attached and self.world.relays[relay] is State.LIVE
        if relay in self._radios_on and (relay in self._unbooted or not wanted):
            self._radios_on.remove(relay)
            yield Switch(relay, "silence")
        if wanted and relay not in self._radios_on:
            self._radios_on.add(relay)
            yield Switch(relay, "boot" if relay in self._unbooted else "resume")
            self._unbooted.discard(relay)

    def _orders(self, action: Action) -> Iterator[tuple[Role, ToKeeper]]:
        if action.do == "viewers":
            yield self.scripted(action.access_point)
        elif action.do in ("kill", "pause", "resume", "restart"):
            nodes = {Role("controller", controller): [controller] for controller in action.controllers}
            if action.head_end:
                nodes[Role("head-end")] = [0]
            for relay in action.relays:
                nodes.setdefault(Role("relays", self._cluster.group_of(relay)), []).append(relay)
            for role, some in nodes.items():
                yield role, Order(action.do, tuple(some), action.disk, self._life)

    def _action(self, verb: Verb, role: Role, nodes: tuple[int, ...]) -> Action:
        if role.kind == "head-end":
            return Action(verb, self.at, head_end=True)
        if role.kind == "controller":
            return Action(verb, self.at, controllers=nodes)
        return Action(verb, self.at, relays=nodes)
