"""What the layers were worth from each frame on.

A layer is worth the slots for which its pictures were encoded. The head-end is not taken wholly on trust:
no picture counts for more slots than some plan had given that layer within the last second.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.audit.commits import Commits
from lanterncast.audit.pictures import Pictures
from lanterncast.audit.spans import Steps, lasting
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder


class Worth(NamedTuple):
    ladder: Ladder
    rates_mbps: list[float]
    """Of 0, 1, 2, ... layers."""
    whole_layers: int
    """How many layers, from the base up, are not thinned."""

    @staticmethod
    def of(mesh: Mesh, ladder: Ladder) -> "Worth":
        thinned = (at for at, whole in enumerate(mesh.whole_ladder) if ladder[at] < whole)
        return Worth(ladder, mesh.rates_mbps(ladder), next(thinned, len(ladder)))


def worth_over_time(
    mesh: Mesh, pictures: Pictures, commits: Commits, running: Steps
) -> list[tuple[int, Worth]]:
    given = np.zeros_like(pictures.slots)
    for start, end, epoch in lasting([(0, 0), *running]):
        ladder = commits.ladders.get(epoch, ())
        if len(ladder) == len(mesh.layers):
            during = slice(*np.searchsorted(pictures.frame, (start, end + pictures.late_frames)))
            given[during] = np.maximum(given[during], ladder)
    limit = np.where(given > 0, np.minimum(given, mesh.whole_ladder), mesh.whole_ladder)
    # A layer that a picture lacks is still worth what relays last had of it.
    latest = np.maximum.accumulate(np.arange(len(limit))[:, None] * (pictures.slots > 0))
    encoded = np.take_along_axis(pictures.slots, latest, axis=0)
    slots = np.where(encoded > 0, np.minimum(encoded, limit), limit)
    changes = np.flatnonzero(np.diff(slots, axis=0, prepend=[mesh.whole_ladder]).any(axis=1))
    return [(0, Worth.of(mesh, mesh.whole_ladder))] + [
        (int(pictures.frame[at]), Worth.of(mesh, tuple(slots[at].tolist()))) for at in changes
    ]
