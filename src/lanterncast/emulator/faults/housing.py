"""Which access points each relay has been told that it has, and in which positions.

Invariant: an access point keeps its position for as long as it stays at its relay, whichever conductor runs.
Positions follow from every `apply` of a show, so one that joins goes on from what the keepers hold.
"""

from collections.abc import Iterable

from lanterncast.emulator.machines.rehousing import as_installed, rehoused
from lanterncast.model.world import World
from lanterncast.protocol.net.reporting import Housed, Scripted


class Housing:
    def __init__(self, world: World) -> None:
        self.told: dict[int, Housed] = {}
        """For each relay that is not as it was installed."""
        self._world = world

    def positions_at(self, relay: int) -> dict[str, int]:
        return {
            name: position for position, name in enumerate(self._held_by(relay).point_ids) if name is not None
        }

    def follow_world(self, relays: Iterable[int]) -> list[int]:
        """Returns those of them that must be told anew."""
        mesh, changed = self._world.mesh, []
        for relay in relays:
            if (now := rehoused(mesh, before := self._held_by(relay))) != before:
                self.told[relay] = now
                changed.append(relay)
        return changed

    def news_for(self, relay: int) -> list[Housed | Scripted]:
        housed: list[Housed | Scripted] = [self.told[relay]] if relay in self.told else []
        return [*housed, *self.scripted(relay, self._world.mesh.access_points_at[relay])]

    def scripted(self, relay: int, points: Iterable[int]) -> list[Scripted]:
        """The scenario's viewers at these of its access points, as far as it has been told of them."""
        viewers, each = self._world.viewers, self._world.mesh.access_points
        crowds = {each[point].id: viewers[point] for point in points if point in viewers}
        positions = self.positions_at(relay) if crowds else {}
        return [
            Scripted(relay, positions[name], counts) for name, counts in crowds.items() if name in positions
        ]

    def _held_by(self, relay: int) -> Housed:
        return self.told.get(relay) or as_installed(self._world.mesh, relay)
