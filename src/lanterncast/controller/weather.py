"""The *weather*: what the gateways' links lose beyond what the mesh file says. It is known at once and well.

Invariant: a link is believed to share it unless the link's own sample rules that out. A city has thousands of
samples, and one sender that is believed to lose more thins the ladder for everyone.

When the weather has just worsened, no link is believed to be better: reports take seconds to come through
it, and a plan made meanwhile would crowd onto the links that have not spoken yet.
"""

import heapq
import statistics
from collections.abc import Mapping

from lanterncast.controller.samples import BAND, sigma
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.world import USABLE_LOSS
from lanterncast.wire.cable import LinkState

WEATHER_S = 10.0
"""The time in which every link is reported afresh."""
STANDING_S = 1.0
ALIKE = 1.4
"""Two rates that are each rounded, and reported only when they move, can differ by this factor."""
WITNESSES = 5
"""So many links near the gateways must lose as much. A gateway may have only three, and two may flap."""


class Weather:
    def __init__(self, mesh: Mesh) -> None:
        self.loss = 0.0
        self.turned_to = 0.0
        """Its last large change."""
        self.links = mesh.links_at(mesh.gateways)
        self.near = mesh.links_at({relay for pair in self.links for relay in pair})
        """Those, and their ends' other links."""
        self._surveyed, self._frames = dict(mesh.link_loss), mesh.radio.frames(WEATHER_S)
        self._standing_frames = mesh.radio.frames(STANDING_S)
        self._measured, self._unreported_until, self._right_at = 0.0, 0, 0

    def measure(self, own: Mapping[Link, LinkState]) -> None:
        rise = {
            pair: own[pair].loss - self._surveyed.get(pair, 0) if pair in own else 0 for pair in self.near
        }
        witnessed = min(heapq.nlargest(min(WITNESSES, len(rise) // 2 + 1), rise.values()))
        loss = min(statistics.median_low(rise[pair] for pair in self.links), witnessed)
        self._measured = round(min(max(loss, 0), USABLE_LOSS), 2)

    def review(self, frame: int) -> bool:
        """Says whether `shared_by` has changed. A small change must first stand for a while."""
        loss, measured = self.loss, self._measured
        if (1 - BAND) * loss <= measured <= (1 + BAND / 3) * loss:
            self._right_at = frame
        if measured > (1 + BAND) * loss:
            self._unreported_until = frame + self._frames
        if not loss / 2 <= measured <= (1 + BAND) * loss:
            self.loss = self.turned_to = measured
            self._right_at = frame
        elif frame - self._right_at > self._standing_frames:
            self.loss = measured
        elif 0 < self._unreported_until <= frame:
            self._unreported_until = 0
        else:
            return False
        return True

    def shared_by(self, pair: Link, own: LinkState) -> float | None:
        """The rate that the weather gives a usable link, unless that cannot be the link's."""
        usual = min(self._surveyed.get(pair, 0) + self.loss, USABLE_LOSS)
        doubt = 3 * sigma(usual, own.packets)
        least = 0 if self._unreported_until else usual / ALIKE - doubt
        return usual if self.loss and least <= own.loss <= usual * ALIKE + doubt else None
