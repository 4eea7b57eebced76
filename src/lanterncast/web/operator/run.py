"""What the front port needs from whoever runs the cluster."""

from collections.abc import Container, Mapping, Sequence
from typing import Protocol

from lanterncast.model.plan import Plan
from lanterncast.model.scenario import Event
from lanterncast.model.world import Action, World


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
    def lifeboats(self) -> Container[int]:
        """The epochs that give up the upper layers to ride out a disaster."""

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
    def watching(self) -> Mapping[int, Sequence[int]]:
        """For each access point with real viewers, how many can use 1, 2, ... layers."""

    def viewer_address(self, relay: int) -> tuple[str, int] | None:
        """The host and port on which a relay serves its viewers, or None while it has no socket."""

    async def perform(self, event: Event) -> Action:
        """Resolves, carries out and records an event now, whatever its `at`, as if a scenario held it."""
