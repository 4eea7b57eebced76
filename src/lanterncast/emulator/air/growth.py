"""An air whose mesh grows while it plays.

Invariant: growing changes nothing that an earlier radio remembers. What a revision adds neither carries a
packet nor interferes before the first frame of the epoch that brings it in.
"""

import dataclasses
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.lineage import Recabling, revised
from lanterncast.model.mesh import Mesh, Revisions
from lanterncast.protocol.mac.radio import TIMED, UNTIMED

_BY_LINK = "children", "lacked", "owed", "links"
_ROW_AXES = {"each": 0, "slots": 0, "facts": 0, "tracks": 0, "repairs": 0, "has": 1, "unsent": 1, "queues": 2}
_INDEXES = "numbers", "rows", "row", "first_link"


class Growth(Struct, frozen=True):
    revisions: Revisions = ()
    births: tuple[int, ...] = ()
    """The epochs that bring in the first few."""
    in_force: int = 0
    """How many of those have begun."""
    recabling: Recabling = Recabling()
    retimed: tuple[int, ...] = ()
    """The radios whose clocks were set as their cables were plugged in."""

    def mesh_from(self, mesh: Mesh) -> Mesh:
        """With every relay and link, but only the interference in force."""
        whole = revised(mesh, self.revisions)
        if self.in_force == len(self.revisions):
            return whole
        interference = self.built(mesh).interference.copy()
        interference.resize(len(whole.relays), len(whole.relays))
        vars(partial := dataclasses.replace(whole))["interference"] = interference
        return partial

    def built(self, mesh: Mesh) -> Mesh:
        """With only the revisions in force."""
        return revised(mesh, self.revisions[: self.in_force])

    def time_events(self, mesh: Mesh) -> dict[int, int]:
        """Returns the `time_event` of each relay that has backhaul, by the links that are in force."""
        built = self.built(mesh)
        wired = {relay: TIMED if built.neighbours[relay] else UNTIMED for relay in built.backhaul_at}
        return dict.fromkeys(revised(mesh, self.revisions).backhaul_at, 0) | wired

    def timed(self, mesh: Mesh) -> frozenset[int]:
        """Returns the relays that have true time, by a cable or because they have both kinds of link."""
        both = (relay for relay, event in self.time_events(mesh).items() if event == TIMED)
        return self.recabling.plugged_in(mesh).union(both)


def copy_memory(
    old: NamedTuple, new: NamedTuple, links: NDArray[np.int64], rows: NDArray[np.int64] | None = None
) -> None:
    """Of `Radios` or `Inboxes`. `links` and `rows` have the old ones' new places. New inboxes come last."""
    arrays: dict[str, Any] = old._asdict()
    for name, array in arrays.items():
        if isinstance(array, np.ndarray) and name not in _INDEXES:
            places: Any = links if name in _BY_LINK else tuple(map(slice, array.shape))
            if rows is not None and name in _ROW_AXES:
                places = (*[slice(None)] * _ROW_AXES[name], rows)
            getattr(new, name)[places] = array
