"""Whether viewers get the source, and which one, from what the head-ends send for the record and the page."""

from collections import deque
from collections.abc import Iterable, Sequence

from lanterncast.model.mesh import Radio
from lanterncast.protocol.net.reporting import Chosen, Sourced
from lanterncast.record.shows import SOURCE_DOWN_S, Lineup, Shows, SourceState
from lanterncast.video.stream.packets import PictureRow

RATE_WINDOW_S = 5
STALE_S = 3


class SourceWatch:
    def __init__(self, radio: Radio) -> None:
        self._frame_s = radio.frame_ms / 1000
        self._down_frames, self._window_frames = radio.frames(SOURCE_DOWN_S), radio.frames(RATE_WINDOW_S)
        self._recent: deque[PictureRow] = deque()
        self._first_frame: int | None = None
        self._up_frame: int | None = None
        self._stale_frames = radio.frames(STALE_S)
        self._lineups: dict[bool, tuple[int, Lineup]] = {}
        """By whether it is a standby's: the last, after the frame in which it came."""
        self.chosen = Chosen(None)

    def hear_lineup(self, frame: int, news: Sourced) -> None:
        self._lineups[news.standing_by] = frame, news.lineup

    def hear(self, rows: Iterable[Sequence[int]]) -> None:
        for row in map(PictureRow._make, rows):
            if row.layer == 1 and not (
                self._recent and row.frame < self._recent[-1].frame
            ):  # Some come late.
                self._recent.append(row)
                if self._first_frame is None:
                    self._first_frame = row.frame
                if row.shows < Shows.HELD:
                    self._up_frame = row.frame
                while self._recent[0].frame <= row.frame - self._window_frames:
                    self._recent.popleft()

    def at(self, frame: int) -> SourceState:
        fresh = {
            key: lineup for key, (at, lineup) in self._lineups.items() if frame - at < self._stale_frames
        }
        return self._shown(frame)._replace(lineup=fresh.get(False), standby_lineup=fresh.get(True))

    def _shown(self, frame: int) -> SourceState:
        start = max(frame - self._window_frames, self._first_frame or 0)
        shown = [row.shows for row in self._recent if row.frame > start]
        window_s = max(frame - start, 1) * self._frame_s
        rates = shown.count(Shows.NEW) / window_s, shown.count(Shows.REPEAT) / window_s
        # A row comes with its first packet, which can wait in the head-end's queue. So silence gets longer.
        if not self._recent or frame - self._recent[-1].frame > 2 * self._down_frames:
            return SourceState("none", self._down_s(frame), *rates)
        newest = self._recent[-1]
        if self._up_frame is not None and newest.frame - self._up_frame <= self._down_frames:
            return SourceState("up", 0, *rates)
        return SourceState("slate" if newest.shows == Shows.SLATE else "held", self._down_s(frame), *rates)

    def _down_s(self, frame: int) -> float:
        return max(frame - (self._up_frame or 0), 0) * self._frame_s
