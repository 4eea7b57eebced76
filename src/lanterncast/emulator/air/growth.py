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

_BY_LINK = "children", "lacked", "owed", "links"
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
        interference = revised(mesh, self.revisions[: self.in_force]).interference.copy()
        interference.resize(len(whole.relays), len(whole.relays))
        vars(partial := dataclasses.replace(whole))["interference"] = interference
        return partial


def copy_memory(old: NamedTuple, new: NamedTuple, links: NDArray[np.int64]) -> None:
    """Of `Radios` or `Inboxes`, whose new relays come last. `links` has the old links' new places."""
    arrays: dict[str, Any] = old._asdict()
    for name, array in arrays.items():
        if isinstance(array, np.ndarray) and name not in _INDEXES:
            places = links if name in _BY_LINK else tuple(map(slice, array.shape))
            getattr(new, name)[places] = array
