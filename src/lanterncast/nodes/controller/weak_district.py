"""A district that has just been left behind weak links, and the airtime that is kept for it.

Its upper layers go in slots that nobody else needs. If those went to a wider ladder or to the reserve, its
viewers would have only the base layer, though most such links are usable again within seconds.

Invariant: the city is never held below the rate that it had before, nor for longer than `LONGEST_S`.
"""

import math

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.darkness import MANY_RELAYS

DISTRICT_SHARE = 0.05
LONGEST_S = 12.0
NEWS_S = 3.0
"""The first repairs may thin the ladder before it is known whom only weak links reach."""


class WeakDistrict:
    def __init__(self, mesh: Mesh) -> None:
        self.most_mbps = math.inf
        """No search is to pass this. It is finite only while there is such a district."""
        self._frames, self._district = mesh.radio.frames, max(MANY_RELAYS, DISTRICT_SHARE * len(mesh.relays))
        self._usual_faint = self._usual_at = 0
        self._usual_mbps, self._whole_at = 0.0, -self._frames(LONGEST_S) - 1

    def note(self, frame: int, faint: int, mbps: float) -> None:
        """Only weak links reach so many relays, and most of the others are given this rate."""
        if faint < self._usual_faint + self._district:
            self._usual_faint, self._whole_at = min(faint, self._usual_faint), frame
            if mbps >= self._usual_mbps or frame > self._usual_at + self._frames(NEWS_S):
                self._usual_mbps, self._usual_at = mbps, frame
        elif frame > self._whole_at + self._frames(LONGEST_S):
            self._usual_faint, self._whole_at = faint, frame
        self.most_mbps = self._usual_mbps if frame > self._whole_at and self._usual_mbps else math.inf
