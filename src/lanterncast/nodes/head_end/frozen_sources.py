"""Which sources were frozen on the air, for a head-end that starts and would take them for stills, and
which playlists were live, since it would play what is left of one that has stopped.

It has that from the active head-end, or else from its own last life.
"""

from pathlib import Path

from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.record.shows import Lineup, LivePlaylist

SAVE_S, KEPT_S = 10, 300
"""By the next show the camera may have been mended, and a still or a replay may be meant."""

Playlists = tuple[LivePlaylist, ...]
_Saved = tuple[float, tuple[int, ...], Playlists]


class FrozenSources:
    def __init__(self, file: Path | None = None) -> None:
        """Make it before the fork."""
        self._memory = RestartMemory[_Saved](_Saved, file)
        self.positions: tuple[int, ...] = ()
        self._kept: tuple[int, ...] = ()
        self._saved_s = 0.0
        self._playlists: Playlists = ()
        self._recalled: Playlists | None = None

    def load(self) -> None:
        self._saved_s, self._kept, self._playlists = self._memory.load() or (0, (), ())

    def recall(self, now_s: float, own: Playlists | None, theirs: Playlists) -> Playlists:
        """Returns what this head-end's sources have yet to be told. Call before each `follow`."""
        if self._recalled is None:
            self._playlists = self._playlists if abs(now_s - self._saved_s) < KEPT_S else ()
            theirs = (*self._playlists, *theirs)
        elif own is not None and own != self._playlists:
            self._playlists = own
            self._save(now_s)
        is_news, self._recalled = theirs != self._recalled, theirs
        return theirs if is_news else ()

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
        if self.positions != before or ((before or self._playlists) and abs(now_s - self._saved_s) > SAVE_S):
            self._save(now_s)
        return self.positions != before

    def _save(self, now_s: float) -> None:
        self._saved_s = now_s
        self._memory.save((now_s, self.positions, self._playlists))
