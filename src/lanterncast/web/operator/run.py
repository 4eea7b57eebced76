"""What the front port needs from whoever runs the cluster."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from lanterncast.model.plan import Plan
from lanterncast.model.scenario import Cause, Event
from lanterncast.model.world import Action, World
from lanterncast.wire.store import Awaited


class RunView(Protocol):
    """The front port reads these ten times a second on the launcher's event loop, and changes none."""

    @property
    def world(self) -> World:
        """The mesh, and what has been done to it so far."""

    @property
    def frame(self) -> int: ...

    @property
    def first_frame(self) -> int | None:
        """The frame in which the run began to count, or None until it is ready."""

    @property
    def real_time_factor(self) -> float | None:
        """Air seconds per wall second, lately."""

    @property
    def commits(self) -> Sequence[Plan]:
        """The last few plans seen in the store, in the store's order."""

    @property
    def districts(self) -> Mapping[int, frozenset[int]]:
        """For the epoch of each of `commits`, the relays that fall back in it."""

    @property
    def ending(self) -> bool: ...

    @property
    def out_of_reach(self) -> Mapping[str, str]:
        """Each keeper or shard that is away, such as "shard:3", and why."""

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
    def collisions(self) -> int:
        """As the air has counted them since launch."""

    @property
    def served(self) -> Sequence[int]:
        """For each relay, the layers that it last said it hands its viewers."""

    @property
    def served_since(self) -> Sequence[int]:
        """For each relay, the frame from which `served` holds. A break is noticed after it has begun."""

    @property
    def watching(self) -> Mapping[int, Sequence[int]]:
        """For each access point with real viewers, how many can use 1, 2, ... layers."""

    def viewer_address(self, relay: int) -> tuple[str, int] | None:
        """The host and port on which a relay serves its viewers, or None while it has no socket."""

    async def perform(self, event: Event) -> Action:
        """Resolves, carries out and records an event now, whatever its `at`, as if a scenario held it."""
