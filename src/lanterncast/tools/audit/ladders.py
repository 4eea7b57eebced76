"""What the layers were worth from each frame on.

A layer is worth the slots for which its pictures were encoded. The head-end is not taken wholly on trust:
no picture counts for more slots than some plan had given that layer within the last second.
"""

from bisect import bisect_right
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.pictures import LATE_S, Footage
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import FOREVER, lasting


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
    mesh: Mesh, footage: Footage, commits: Commits, running: Running
) -> list[tuple[int, Worth]]:
    worth_of, whole = cache(partial(Worth.of, mesh)), mesh.whole_ladder
    worths, encoded = [(0, worth_of(whole))], np.zeros((1, len(whole)), np.int64)
    second = mesh.radio.frames(LATE_S)
    for pictures in footage.parts():
        given = np.zeros_like(pictures.slots)
        first = max(bisect_right(running, (pictures.frame[0] - second, FOREVER**2)) - 1, 0)
        for start, end, epoch in lasting(map(running.__getitem__, range(first, len(running)))):
            if start > pictures.frame[-1]:
                break
            if len(ladder := commits.ladder(epoch)) == len(whole):
                during = slice(*np.searchsorted(pictures.frame, (start, end + second)))
                given[during] = np.maximum(given[during], ladder)
        limit = np.where(given > 0, np.minimum(given, whole), whole)
        # A layer that a picture lacks is still worth what relays last had of it.
        said = np.concatenate([encoded[-1:], pictures.slots])
        latest = np.maximum.accumulate(np.arange(len(said))[:, None] * (said > 0))
        encoded = np.take_along_axis(said, latest[1:], axis=0)
        slots = np.where(encoded > 0, np.minimum(encoded, limit), limit)
        changes = np.flatnonzero(np.diff(slots, axis=0, prepend=[worths[-1][1].ladder]).any(axis=1))
        worths += [(int(pictures.frame[at]), worth_of(tuple(slots[at].tolist()))) for at in changes]
    return worths
