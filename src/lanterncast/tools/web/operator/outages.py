"""The longest time for which an access point has been dark while it was owed the base layer."""

import math

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.world import World
from lanterncast.record.blame import LEAD_S
from lanterncast.tools.audit.history import SHORT_BURST_MS
from lanterncast.tools.web.operator.darkness import Darkness
from lanterncast.tools.web.operator.moves import Moves
from lanterncast.tools.web.operator.run import RunState


def past_no_long_bursts(world: World) -> frozenset[int]:
    """The relays that stay reachable whatever bursts block. Only the record shows when they have."""
    if long := [ends for ends, length_ms in world.bursts.items() if length_ms > SHORT_BURST_MS]:
        world = world.copy()
        world.block(long)
    return world.reachable()


class Outages:
    def __init__(self, access_points: int) -> None:
        self.longest_s = 0.0
        """It can fall, when news comes that an outage had ended before the last sample."""
        self.longest_over_s = 0.0
        self._lasted_s, self._owed_s = np.zeros(access_points), np.zeros(access_points)
        self._was_owed = np.zeros(access_points, dtype=bool)

    def sample(
        self,
        dark: NDArray[np.bool_],
        added_s: NDArray[np.float64],
        owed: NDArray[np.bool_],
        passed_s: float,
        changed_s: float = math.inf,
    ) -> None:
        """`added_s` is the darkness that this sample has brought to light, or taken back.

        One that has come to be owed counts from the run's last change, which was `changed_s` ago.
        """
        self._owed_s = (self._owed_s + np.where(self._was_owed, passed_s, min(passed_s, changed_s))) * owed
        self._was_owed = owed
        lasted_s = np.where(
            owed, np.minimum(self._lasted_s + added_s, self._owed_s), self._lasted_s + np.minimum(added_s, 0)
        )
        goes_on = dark & owed
        self.longest_over_s = float(lasted_s[~goes_on].max(initial=self.longest_over_s))
        self._lasted_s = lasted_s * goes_on
        self.longest_s = float(self._lasted_s.max(initial=self.longest_over_s))

    def move(self, move: Moves) -> None:
        self._lasted_s, self._owed_s = move(self._lasted_s), move(self._owed_s)
        self._was_owed = move(self._was_owed)

    def excuse(self) -> None:
        """Those that are over do not count."""
        self.longest_s, self.longest_over_s = float(self._lasted_s.max(initial=0)), 0.0


class SureOutages:
    """Only the part of each that the audit must count too, for a verdict that is given without the audit.

    So it leaves out what only the record can tell: when between two samples an event came, since when a
    cable has been cut, and whether the controllers that are up had their disks.
    """

    def __init__(self, access_points: int) -> None:
        self._outages = Outages(access_points)
        self._was_owed = self._was_dark = np.zeros(access_points, dtype=bool)
        self._reachable: frozenset[int] | None = None

    def move(self, move: Moves) -> None:
        self._outages.move(move)
        self._was_owed, self._was_dark = move(self._was_owed), move(self._was_dark)

    @property
    def longest_s(self) -> float:
        """News of the end of one that goes on may be on its way."""
        return max(self._outages.longest_over_s, self._outages.longest_s - LEAD_S)

    def sample(
        self, run: RunState, darkness: Darkness, reachable: NDArray[np.bool_], passed_s: float
    ) -> None:
        world = run.world
        uncabled = any(ailment.unfed_gateway is not None for ailment in run.ailments())
        owed = reachable & (world.has_majority() and not (run.store_waits or uncabled))
        struck = darkness.now & ~self._was_dark & (world.reachable() is not self._reachable)
        self._outages.sample(darkness.now, darkness.added_s, owed & self._was_owed & ~struck, passed_s)
        self._was_owed, self._was_dark, self._reachable = owed, darkness.now, world.reachable()
