"""The log's lines about changes of loss. Real links change in every frame, so most are only counted."""

import logging
import math
from collections.abc import Iterable

from lanterncast.model.world import Action

EVERY_S = 1

log = logging.getLogger(__name__)


class WeatherLog:
    def __init__(self) -> None:
        self._told_s, self._untold = -math.inf, 0

    def note(self, actions: Iterable[Action]) -> bool:
        """Returns whether they hold a change that stands alone, which the caller then names."""
        times_s = [action.at for action in actions if action.do == "loss"]
        if len(times_s) == 1 and not self._untold and times_s[0] >= self._told_s + EVERY_S:
            self._told_s = times_s[0]
            return True
        self._untold += len(times_s)
        return False

    def tell_if_due(self, now_s: float) -> None:
        if self._untold and now_s >= self._told_s + EVERY_S:
            log.info(
                "%6.2f s: %d %s of loss", now_s, self._untold, "changes" if self._untold > 1 else "change"
            )
            self._told_s, self._untold = now_s, 0
