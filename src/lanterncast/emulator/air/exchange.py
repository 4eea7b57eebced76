"""The hub's part in swapping borders. Any replica's word on a district will do, so the first counts.

Invariant: a district of which nobody has told for a frame was silent in it, and every replica is told to
forget its radios before the next. So nothing is ever sent that the neighbours and the record do not know of.
"""

from collections.abc import Iterable

from lanterncast.emulator.air.air_messages import Forget, Played
from lanterncast.model.districts import district_count, districts_with
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.config import Cluster


def is_far(cluster: Cluster, shard: int) -> bool:
    return cluster.groups[shard].shard.host != cluster.hub.host


def shards_districts(cluster: Cluster, mesh: Mesh, shard: int) -> list[int]:
    return districts_with(mesh, cluster.relays_of(shard, len(mesh.relays)))


def recorders_districts(cluster: Cluster, mesh: Mesh) -> list[int]:
    """Those of far shards, so that no border waits for a network, and no row or radio is lost with a machine.

    A city of one district costs so little that it always has this second copy.
    """
    far = [relay for relay in range(len(mesh.relays)) if is_far(cluster, cluster.group_of(relay))]
    return districts_with(mesh, far) if district_count(mesh) > 1 else [0]


class Exchange:
    def __init__(self, districts: int, frame: int = -1) -> None:
        """`frame` is the one that is being played."""
        self._districts, self._frame = range(districts if districts > 1 else 0), frame
        self.played: list[Played] = []
        """Every district in the last frame that was closed."""
        self.missing = set(self._districts if frame >= 0 else ())
        """The districts that are awaited for the frame after."""
        self._told: list[Played] = []
        self._silent: set[int] = set()
        self._to_forget: set[int] = set()

    def awaits(self, played: Played) -> bool:
        return played.frame == self._frame and played.district in self.missing

    def hear(self, played: Played) -> None:
        if self.awaits(played):
            self.missing.remove(played.district)
            self._told.append(played)

    def would_silence(self, districts: Iterable[int]) -> bool:
        """Whether closing the frame now would silence any of these that was not silent before."""
        return not (self.missing - self._silent).isdisjoint(districts)

    def close_frame(self) -> None:
        """Call once nobody is left who could tell of those that are missing."""
        self.forget(self.missing - self._silent)
        self._told += (Played(district, self._frame) for district in self.missing)
        self.played, self._told = sorted(self._told, key=lambda played: played.district), []
        self._silent, self.missing, self._frame = self.missing, set(self._districts), self._frame + 1

    def forget(self, districts: Iterable[int]) -> None:
        self._to_forget.update(districts)

    def take_commands(self) -> list[Forget]:
        districts, self._to_forget = self._to_forget, set()
        return [Forget(district) for district in sorted(districts)]
