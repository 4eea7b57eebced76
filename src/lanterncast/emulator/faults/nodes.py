"""What the conductor knows of one node. Its state on record follows from these facts alone."""

from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field

from lanterncast.emulator.air.air_messages import Switch
from lanterncast.model.scenario import Cause, Disk, Verb
from lanterncast.model.world import Action, State, World
from lanterncast.nodes.hosting.restarts import BackOff
from lanterncast.nodes.hosting.roles import Role


@dataclass(eq=False)
class Node:
    keeper: Role
    number: int
    process: State = State.LIVE
    life: int = 0
    killed: bool = False
    """By a scenario or the operator, so it stays dead."""
    stalled: bool = False
    cause: Cause = "outside"
    """Of its last failure, and so of its recovery."""
    back_off: BackOff = field(default_factory=BackOff)
    started_with: tuple[Disk, bool] = ("kept", False)
    """Its disk, and whether it is misconfigured."""
    owed_disk: Disk = "kept"
    """As ordered of a keeper that could not obey, or died first."""

    attached: bool = False
    """A relay's present process has reached its shard."""
    _booted_life: int | None = None
    _radio_on: bool = False

    @property
    def is_relay(self) -> bool:
        return self.keeper.kind == "relays"

    @property
    def follower_name(self) -> str:
        """What the hub calls the head-end or a controller."""
        return f"{self.keeper.kind} {self.number}"

    def state(self, out_of_reach: Container[Role]) -> State:
        held_up = self.stalled or self.is_away(out_of_reach)
        return State.PAUSED if held_up and self.process is State.LIVE else self.process

    def is_away(self, out_of_reach: Container[Role]) -> bool:
        shard_is_away = self.is_relay and Role("shard", self.keeper.number) in out_of_reach
        return shard_is_away or self.keeper in out_of_reach

    def state_on_record(self, world: World) -> State:
        if self.keeper.kind == "head-end":
            return world.head_ends[self.number]
        return world.relays[self.number] if self.is_relay else world.controllers[self.number]

    def begin_life(self, life: int, disk: Disk, misconfigured: bool) -> None:
        self.started_with, self.owed_disk = (disk, misconfigured), "kept"
        self.process, self.life, self.stalled, self.attached = State.LIVE, life, False, False

    def presume_running(self) -> None:
        """For a conductor that joins a show. What is not so shows in a roster, or in the hub's news."""
        self.attached = self._radio_on = self.is_relay

    def adopt(self, life: int, state: State, out_of_reach: Container[Role]) -> None:
        """An earlier conductor has started it."""
        self.life = self._booted_life = life
        self.process, self.killed = state, False
        self.attached = self.is_relay and Role("shard", self.keeper.number) not in out_of_reach

    def hear_of_radio(self, *, attached: bool) -> None:
        """One that was only presumed to be on is switched on again."""
        self._radio_on &= not (attached and self.attached)
        self.attached = attached

    def end_life(self) -> None:
        self.process, self.stalled, self.attached = State.DEAD, False, False

    def switch_radio(self, world: World) -> Iterator[Switch]:
        """A radio is on exactly while its relay is live on record and attached. Each life boots it once."""
        wanted = self.attached and self.state_on_record(world) is State.LIVE
        if wanted != self._radio_on:
            self._radio_on = wanted
            if not wanted:
                yield Switch(self.number, "silence")
            else:
                yield Switch(self.number, "resume" if self._booted_life == self.life else "boot", self.life)
                self._booted_life = self.life


def action_on(
    nodes: Iterable[Node], verb: Verb, at: float, disk: Disk = "kept", misconfigured: bool = False
) -> Action:
    numbers: dict[str, list[int]] = {"relays": [], "controller": [], "head-end": []}
    for node in nodes:
        numbers[node.keeper.kind].append(node.number)
    return Action(
        verb,
        at,
        relays=tuple(numbers["relays"]),
        controllers=tuple(numbers["controller"]),
        head_ends=tuple(numbers["head-end"]),
        disk=disk,
        misconfigured=misconfigured,
    )
