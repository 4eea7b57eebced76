"""The base-only share and the frozen share of a live run so far, as `audit` defines them."""

import numpy as np
from numpy.typing import NDArray

from lanterncast.tools.audit.quality import SHARE_DIGITS
from lanterncast.tools.web.operator.moves import Moves


class Shares:
    def __init__(self, access_points: int) -> None:
        self._reachable_s, self._frozen_s = np.zeros(access_points), np.zeros(access_points)
        self._asking_s = self._base_only_s = 0.0

    def move(self, move: Moves) -> None:
        self._reachable_s, self._frozen_s = move(self._reachable_s), move(self._frozen_s)

    def sample(
        self,
        counted_s: float,
        reachable: NDArray[np.bool_],
        asks: NDArray[np.intp],
        gets: NDArray[np.intp],
        dark_s: NDArray[np.float64],
    ) -> None:
        """`dark_s` is the darkness that this sample has brought to light, or taken back."""
        self._reachable_s += counted_s * reachable
        self._frozen_s = np.clip(self._frozen_s + dark_s * reachable, 0, self._reachable_s)
        asking = reachable & (asks > 1)
        self._asking_s += counted_s * int(asking.sum())
        self._base_only_s += counted_s * int((asking & (gets <= 1)).sum())

    @property
    def base_only(self) -> float | None:
        """None until somebody has been reachable, as is the other."""
        if not self._reachable_s.any():
            return None
        return round(self._base_only_s / self._asking_s, SHARE_DIGITS) if self._asking_s else 0.0

    @property
    def frozen_p99(self) -> float | None:
        if not (counted := self._reachable_s > 0).any():
            return None
        shares = self._frozen_s[counted] / self._reachable_s[counted]
        return round(float(np.percentile(shares, 99, method="inverted_cdf")), SHARE_DIGITS)
