"""The longest time for which an access point has been dark while it was owed the base layer."""

import numpy as np
from numpy.typing import NDArray


class Outages:
    def __init__(self, access_points: int) -> None:
        self.longest_s = 0.0
        """It can fall, when news comes that an outage had ended before the last sample."""
        self._longest_over_s = 0.0
        self._lasted_s, self._owed_s = np.zeros(access_points), np.zeros(access_points)

    def sample(
        self, dark: NDArray[np.bool_], added_s: NDArray[np.float64], owed: NDArray[np.bool_], passed_s: float
    ) -> None:
        """`added_s` is the darkness that this sample has brought to light, or taken back."""
        self._owed_s = (self._owed_s + passed_s) * owed
        lasted_s = np.where(
            owed, np.minimum(self._lasted_s + added_s, self._owed_s), self._lasted_s + np.minimum(added_s, 0)
        )
        goes_on = dark & owed
        self._longest_over_s = float(lasted_s[~goes_on].max(initial=self._longest_over_s))
        self._lasted_s = lasted_s * goes_on
        self.longest_s = float(self._lasted_s.max(initial=self._longest_over_s))

    def excuse(self) -> None:
        """Those that are over do not count, nor the others until the next sample."""
        self.longest_s = self._longest_over_s = 0.0
