"""Which sources were frozen on the air, for a head-end that starts and would take them for stills.

It has that from the active head-end, or else from its own last life.
"""

from pathlib import Path

from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.record.shows import Lineup

SAVE_S, KEPT_S = 10, 300
"""By the next show the camera may have been mended, and a still may be meant."""


class FrozenSources:
    def __init__(self, file: Path | None = None) -> None:
        """Make it before the fork."""
        self._memory = RestartMemory[tuple[float, tuple[int, ...]]](tuple[float, tuple[int, ...]], file)
        self.positions: tuple[int, ...] = ()
        self._kept: tuple[int, ...] = ()
        self._saved_s = 0.0

    def load(self) -> None:
        self._saved_s, self._kept = self._memory.load() or (0, ())

    def follow(self, now_s: float, own: Lineup | None, theirs: tuple[int, ...] | None) -> bool:
        """Says whether `positions` has changed. `own` is given while it is active, and `theirs` while the
        other is. A frozen source that drops out may well return frozen."""
        before, kept, self._kept = self.positions, self._kept, ()
        if kept and abs(now_s - self._saved_s) < KEPT_S:
            self.positions = kept
        elif theirs is not None:
            self.positions = theirs
        elif own and own.standings:
            standings = enumerate(own.standings)
            self.positions = tuple(
                at for at, now in standings if now == "frozen" or (now == "down" and at in before)
            )
        if self.positions != before or (before and abs(now_s - self._saved_s) > SAVE_S):
            self._saved_s = now_s
            self._memory.save((now_s, self.positions))
        return self.positions != before
