"""Who is without the base layer, for how long and why, whether reachable or not."""

from collections.abc import Set

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.world import Why, World
from lanterncast.tools.web.operator.moves import Moves
from lanterncast.tools.web.operator.tallies import NEWS_S

NO_SERVER = "no viewer server"
"""An outage that is known to lie past the relay."""
STARTING = "starting"
"""An `apply` has brought its roof, which is not yet owed a picture."""
WHYS = (*(why.value for why in Why), NO_SERVER, STARTING)
AIR_STOPPED = "air stopped"
"""One more reason, which takes no air time and so adds to no total."""


class DarkGroup(Struct, frozen=True):
    """The access points that are dark now for one reason."""

    why: str
    count: int
    longest_s: float
    access_points: list[str]
    """Those dark for longest first."""


class Darkness:
    """Every array has an entry for each access point. Time is counted only while the run is."""

    def __init__(self, world: World, homes: NDArray[np.intp]) -> None:
        self.now = np.zeros(len(homes), dtype=bool)
        self.unknown = np.zeros(len(homes), dtype=bool)
        """Those that are not known to be either dark or lit."""
        self.spell_s = np.zeros(len(homes))
        """How long each has been dark without a break."""
        self.length_s = np.zeros(len(homes))
        """The same, and the whole length of each spell that the last sample ended."""
        self.added_s = np.zeros(len(homes))
        """What the last sample added to that. It is negative when news comes late of a spell's end."""
        self.why = np.zeros(len(homes), dtype=np.intp)
        """As a position in `WHYS`: why each is dark, or would be."""
        self.charged_why = self.why
        """The reason for `added_s`."""
        self._open_s = np.zeros(len(homes))
        """The length so far of each spell that is not known to be over."""
        self.total_s = np.zeros(len(WHYS))
        """Access-point seconds so far, for each of `WHYS`."""
        self.rising_total_s = np.zeros(len(WHYS))
        """The same for counters, which may never fall. So they leave out what is only presumed."""
        self.unheard_total_s = 0.0
        """All the time that has been presumed dark, however it was settled."""
        self._presumed_s = np.zeros(len(homes))
        """The part of each one's darkness that the counters still leave out."""
        self._excess_s = np.zeros(len(homes))
        """What those hold too much of each, and take off its next spell. It is only as much as late news
        explains, so that a false spell cannot hide a true one."""
        self._same_why_s = np.zeros(len(homes))
        """The part of `spell_s` that has had the present reason."""
        self._lit_s = np.full(len(homes), np.inf)
        """The time since each was last counted as dark, before which no new spell can begin."""
        self._world, self._homes, self._mesh_why = world, homes, self.why
        self._explained: frozenset[int] | None = None

    @property
    def count(self) -> int:
        return int(self.now.sum())

    def take_homes(self, homes: NDArray[np.intp], move: Moves) -> None:
        self._homes, self._explained, self._lit_s = homes, None, move(self._lit_s)
        self.now, self.why, self.added_s = move(self.now), move(self.why), move(self.added_s)
        self.spell_s, self._same_why_s = move(self.spell_s), move(self._same_why_s)
        self.unknown, self._open_s = move(self.unknown), move(self._open_s)
        self._presumed_s = move(self._presumed_s)
        self.charged_why, self._excess_s = move(self.charged_why), move(self._excess_s)

    def explain(self, unserved: Set[int], installing: Set[int]) -> NDArray[np.intp]:
        """Returns why each is dark, or would be."""
        world = self._world
        if world.reachable() is not self._explained:  # Every event makes a new one.
            self._explained, reasons = world.reachable(), world.why_unreachable()
            whys = [WHYS.index(reasons.get(relay, Why.OUTAGE).value) for relay in range(len(world.relays))]
            self._mesh_why = np.array(whys, dtype=np.intp)[self._homes]
        past_the_relay = np.isin(self._homes, list(unserved & world.reachable()))
        why = np.where(past_the_relay, WHYS.index(NO_SERVER), self._mesh_why)
        why[np.isin(self._homes, list(installing))] = WHYS.index(STARTING)
        return why

    def take_account(
        self,
        now: NDArray[np.bool_],
        unknown: NDArray[np.bool_],
        added_s: NDArray[np.float64],
        presumed_s: NDArray[np.float64],
        why: NDArray[np.intp],
    ) -> None:
        """Takes what the roofs have counted since the last sample, in place of `sample`.

        Darkness that comes to light after a silence goes to the reason that the silence had.
        """
        is_late = self.now | self.unknown
        is_explained = why != WHYS.index(Why.OUTAGE.value)
        self.charged_why = np.where(is_late & ~is_explained, self.charged_why, why)
        self.now, self.unknown, self.added_s, self.why = now, unknown, added_s, why
        self.length_s = np.maximum(self._open_s + added_s, 0)
        self._open_s, self.spell_s = self.length_s * (now | unknown), self.length_s * now
        before_s, self._presumed_s = self._presumed_s, np.maximum(self._presumed_s + presumed_s, 0)
        self.unheard_total_s += float(np.maximum(presumed_s, 0).sum())
        self._add(added_s - (self._presumed_s - before_s))

    def sample(
        self, layers: NDArray[np.intp], counted_s: float, since_s: NDArray[np.float64], why: NDArray[np.intp]
    ) -> None:
        """`since_s` is how long ago each began to get its `layers`, or 0 if that is unknown.

        News comes late, so that is where a spell starts or ends. If unknown, it is at the sample before.
        """
        why_before, self.why = self.why, why
        was_dark, self.now = self.now, layers == 0
        began, ended = self.now & ~was_dark, was_dark & ~self.now
        since_s = np.where(since_s > 0, since_s, counted_s)
        self.added_s = np.select(
            [began, ended, self.now],
            [
                np.minimum(since_s, self._lit_s + counted_s),
                np.maximum(counted_s - since_s, -self._same_why_s),
                counted_s,
            ],
        )
        self._lit_s = np.where(self.now, 0, self._lit_s + counted_s - self.added_s)
        self.length_s = (self.spell_s + self.added_s) * (self.now | ended)
        self.spell_s = self.length_s * self.now
        self._same_why_s = (self._same_why_s * (self.why == why_before) + self.added_s) * self.now
        self.charged_why = np.where(ended, why_before, self.why)
        self._add(self.added_s)

    def _add(self, known_s: NDArray[np.float64]) -> None:
        self.total_s += np.bincount(self.charged_why, self.added_s, minlength=len(WHYS))
        risen_s = known_s - self._excess_s
        self._excess_s = np.clip(-risen_s, 0, NEWS_S)
        self.rising_total_s += np.bincount(self.charged_why, np.maximum(risen_s, 0), minlength=len(WHYS))

    def counts(self) -> NDArray[np.intp]:
        """How many are dark now for each of `WHYS`."""
        return np.bincount(self.why[self.now], minlength=len(WHYS))

    def groups(self, most_named: int | None = None) -> list[DarkGroup]:
        points, groups = self._world.mesh.access_points, []
        for position, why in enumerate(WHYS):
            dark = np.flatnonzero(self.now & (self.why == position))
            if len(dark):
                dark = dark[np.argsort(-self.spell_s[dark], kind="stable")]
                names = [points[point].id for point in dark[:most_named].tolist()]
                groups.append(DarkGroup(why, len(dark), round(float(self.spell_s[dark[0]]), 1), names))
        return groups
