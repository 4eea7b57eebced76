"""What the front port needs from whoever runs the cluster."""

from collections.abc import Mapping, Sequence, Set
from typing import Literal, NamedTuple, Protocol

from msgspec.structs import replace

from lanterncast.model.mesh import Link, Way
from lanterncast.model.notices import Notices
from lanterncast.model.plan import Plan
from lanterncast.model.reason import Reason
from lanterncast.model.scenario import Cause, Event
from lanterncast.model.world import Action, World
from lanterncast.protocol.messages.cable import Typed, is_rescue
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited
from lanterncast.record.shows import SourceState
from lanterncast.tools.web.operator.believed import Belief


class Ailment(NamedTuple):
    """Something that does not work, although every node that it needs is live."""

    kind: Literal["cable", "line", "head-end", "store member", "server", "record", "recording"]
    name: str
    why: str = ""
    for_s: float = 0
    unfed_gateway: int | None = None
    """The gateway that gets no video for it."""
    state: str = ""
    """If its kind has more than one."""
    line: tuple[int, int] | None = None
    """A slow line's head-end and gateway."""


class Boards(NamedTuple):
    """What relays say of the notices that their viewers' servers hold."""

    serial: int
    """Of the newest stored orders, which is that of their board."""
    held: Mapping[int, int]
    """By relay, the serial of its board, modulo `accounts.BOARDS`. One that has not said so is left out."""
    unserved_points: Set[str] = frozenset()
    """The access points that their roofs are not known to serve."""
    are_told: bool = True
    """In format 1 no relay says, and beside the emulator only the air's page is told."""


def outside_store(ailments: Sequence[Ailment]) -> set[int]:
    """The controllers that take no part in the store."""
    return {int(ailment.name) for ailment in ailments if ailment.kind == "store member"}


def has_majority(world: World, ailments: Sequence[Ailment], awaited: Awaited | None) -> bool:
    """To be live is not enough: most controllers must reach each other, and be in the store."""
    in_store = world.working_controllers() - outside_store(ailments)
    return 2 * len(in_store) > len(world.controllers) and not (awaited and awaited.why == NO_MAJORITY)


def running_rescue(rescue: Plan | None, running_epoch: int, commits: Sequence[Plan]) -> Plan | None:
    if rescue is None or not is_rescue(running_epoch):
        return None
    return replace(rescue, epoch=running_epoch, ladder=commits[-1].ladder if commits else None)


class RunState(Protocol):
    """The page copies these up to ten times a second, and changes none."""

    @property
    def is_emulated(self) -> bool:
        """Whether the emulator's truth is laid over what the nodes know, and faults can be ordered."""

    @property
    def world(self) -> World:
        """The mesh and what is out of order in it: truly if `is_emulated`, and else as it is believed."""

    @property
    def belief(self) -> Belief:
        """The controllers'."""

    @property
    def delay_s(self) -> float:
        """After which a picture is due at viewers, and so a failure may show."""

    @property
    def frame(self) -> int: ...

    @property
    def first_frame(self) -> int | None:
        """The frame in which the run began to count, or None until it is ready."""

    @property
    def real_time_factor(self) -> float | None:
        """Air seconds per wall second, lately."""

    @property
    def longest_still_s(self) -> float:
        """The longest wall time for which the air has stood still, and then gone on."""

    @property
    def commits(self) -> Sequence[Plan]:
        """The last few ordinary plans seen in the store, in the store's order."""

    @property
    def reasons(self) -> Sequence[tuple[int, Reason]]:
        """Their epochs, each with what the leader made it for."""

    @property
    def notices(self) -> Notices:
        """Those of the newest commit. The emulator's `world` shows an order before it is stored."""

    @property
    def boards(self) -> Boards: ...

    @property
    def rescue(self) -> Plan | None:
        """The rescue plan, while that is what runs."""

    @property
    def misconfigured(self) -> Set[int]:
        """The relays that stay silent, because their site configuration is not this city's."""

    @property
    def ending(self) -> bool: ...

    @property
    def out_of_reach(self) -> Mapping[str, str]:
        """Each keeper or shard that is away, such as "shard:3", and why."""

    @property
    def beyond_reach(self) -> Action | None:
        """Its nodes cannot be resumed or restarted now."""

    @property
    def unasked(self) -> Mapping[Cause, int]:
        """How many nodes have been killed or paused with nobody asking."""

    @property
    def store_waits(self) -> Awaited | None: ...

    @property
    def running_epoch(self) -> int:
        """The newest epoch on the air, or 0."""

    @property
    def leader(self) -> int | None: ...

    @property
    def active_head_end(self) -> int | None: ...

    @property
    def collisions(self) -> int | None:
        """As the emulated air has counted them since launch."""

    @property
    def served(self) -> Sequence[int]:
        """For each relay, the layers that its viewers get: what it last said, unless it is `unserved`."""

    @property
    def unserved(self) -> Set[int]:
        """The relays whose viewers have no server."""

    @property
    def losses(self) -> Mapping[Link, float]:
        """What the controllers believe each link to lose. Each change makes a new one."""

    @property
    def way_losses(self) -> Mapping[Way, float]:
        """The same for each direction, of which `losses` has the worse."""

    @property
    def served_since(self) -> Sequence[int]:
        """For each relay, the frame from which `served` holds. A break is noticed after it has begun."""

    @property
    def watching(self) -> Mapping[int, Sequence[int]]:
        """For each access point with real viewers, how many can use 1, 2, ... layers."""

    @property
    def restarts(self) -> Sequence[float]:
        """When each earlier run that this one carries on from ended, in seconds since 1970."""

    def ailments(self) -> Sequence[Ailment]: ...

    def take_events(self) -> Sequence[tuple[Action, Cause | None]]:
        """Those recorded since the last call. `world` shows each a frame or two sooner."""

    def source_state(self) -> SourceState: ...


class RunView(RunState, Protocol):
    """Used only on the conductor's event loop."""

    def choose_source(self, source: int | None) -> None:
        """Puts the source at this position before the others, at every head-end. None undoes that."""

    async def caption(self, line: Typed) -> None:
        """Returns once it has gone with a picture, or raises UserError."""

    def viewer_address(self, relay: int) -> tuple[str, int] | None:
        """The host and port on which a relay's viewers are served, or None while its machine is away."""

    async def perform(self, event: Event) -> Action:
        """Resolves, carries out and records an event now, whatever its `at`, as if a scenario held it."""
