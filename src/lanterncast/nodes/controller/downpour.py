"""A *downpour*: many links have turned unusable together.

Only links from senders are measured quickly. An idle one carries a packet a turn, and takes ten seconds. So
in a downpour each repair moves relays onto links that are as bad, and only seem good. In the rescue every
relay sends, which both brings the base layer and measures every link.

Invariant: a link counts once each time that it turns unusable, so loss that lasts calls for one rescue.
"""

import math
from collections.abc import Collection

from lanterncast.model.mesh import Mesh, Way
from lanterncast.nodes.relay.neighbours import NEWS_S

LEAST_LINKS, LEAST_SHARE = 3, 0.03
WIDE_SHARE = 1 / 3
"""So much of the city must be at their listeners, or beside those."""
TOGETHER_S = 4.0
HEAVY_LOSS = 0.45
"""Radios mend the base layer through less, as in a squall, so that waits until a relay is dark."""
SURE_LINKS = 50
"""If so many lose that much, half the share will do. A large city takes too long to report the rest."""


class Downpour:
    def __init__(self, mesh: Mesh) -> None:
        self.spoilt_at = 0
        """When a link was last found to have turned unusable."""
        self.mesh = mesh
        self._many = max(LEAST_LINKS, LEAST_SHARE * len(mesh.links))
        self._together_frames = mesh.radio.frames(TOGETHER_S)
        self._spoilt: dict[Way, float] = {}
        self._recent: dict[Way, int] = {}
        self._frame, self._rescued_at = 0, -1

    def note_unusable(self, way: Way, loss: float) -> None:
        if self._spoilt.keys().isdisjoint((way, way[::-1])):
            self._recent.pop(way[::-1], None)
            self._recent[way] = self.spoilt_at = self._frame
        self._spoilt[way] = loss

    def note_usable(self, way: Way) -> None:
        self._spoilt.pop(way, None)

    def review(self, frame: int) -> None:
        """Call in every frame."""
        self._frame = frame
        self._recent = {pair: at for pair, at in self._recent.items() if frame < at + self._together_frames}

    def note_rescue(self, frame: int) -> None:
        """The reports on what it has measured of a downpour take a while longer."""
        self._rescued_at = frame + self.mesh.radio.frames(NEWS_S) * self.is_on

    @property
    def is_on(self) -> bool:
        return self._are_many(self._recent)

    @property
    def is_unfolding(self) -> bool:
        """Whether word of spoilt links still pours in, so that many more are yet to be heard of."""
        since = self._frame - self.mesh.radio.frames(NEWS_S)
        return 2 * sum(at > since for at in self._recent.values()) >= self._many

    @property
    def is_heavy(self) -> bool:
        return 2 * self._count_heavy(self._recent) >= self._many

    @property
    def is_measured(self) -> bool:
        """Whether a rescue has run in it."""
        return self.is_on and min(self._recent.values()) <= self._rescued_at and not self.is_wide()

    def is_wide(self, silent: Collection[Way] = ()) -> bool:
        """Whether it has come since the last rescue, and all over the city. The `silent` count as its worst.

        The trouble of one roof or district says nothing of other links. Nor does a link to a mast speak for
        all its roofs, so a listener counts for at most twice the mean number of neighbours.
        """
        new = [way for way, at in self._recent.items() if at > self._rescued_at]
        if not self._are_many(new, len(silent)) or set.intersection(*map(set, (*new, *silent))):
            return False
        listeners, neighbours = {listener for _, listener in (*new, *silent)}, self.mesh.neighbours
        most = math.ceil(2 * 2 * len(self.mesh.links) / len(neighbours))
        around = listeners.union(*(neighbours[relay][:most] for relay in listeners))
        return len(around) >= WIDE_SHARE * len(neighbours)

    def _are_many(self, ways: Collection[Way], silent: int = 0) -> bool:
        heavy = self._count_heavy(ways) + silent
        return len(ways) + silent >= self._many or heavy >= max(SURE_LINKS, self._many / 2)

    def _count_heavy(self, ways: Collection[Way]) -> int:
        return sum(self._spoilt.get(way, 0) > HEAVY_LOSS for way in ways)
