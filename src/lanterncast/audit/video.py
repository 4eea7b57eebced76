"""What the rate bought: the bytes of video, the new pictures, and when viewers had no source."""

import numpy as np

from lanterncast.audit.extent import Extent
from lanterncast.audit.history import History, frame_of
from lanterncast.audit.pictures import Pictures
from lanterncast.audit.quality import Stretch
from lanterncast.audit.report import SourceOutage
from lanterncast.audit.spans import Span, intersect, lasting, subtract, union
from lanterncast.model.shows import SOURCE_DOWN_S, Shows


class Video:
    """Of the pictures that left the encoder in the counted span. Means leave out a head-end's downtime."""

    def __init__(self, pictures: Pictures, history: History, counted: Span) -> None:
        self._frame_s, self._counted, self._pictures = history.mesh.radio.frame_ms / 1000, counted, pictures
        down = union((start, end) for start, end, now in lasting(history.situations) if now.amiss.head_end)
        self._live = subtract([counted], down)
        self._bytes = np.pad(pictures.bytes.cumsum(axis=0).cumsum(axis=1), ((1, 0), (1, 0)))
        """By picture and number of layers, the total before it."""
        during = slice(*np.searchsorted(pictures.frame, counted))
        self._frame, self._shows = pictures.frame[during], pictures.shows[during]

    def mbps(self) -> float | None:
        return self._mean_mbps([(*span, self._bytes.shape[1] - 1) for span in self._live])

    def mbps_at(self, stretches: list[Stretch]) -> float | None:
        """What one access point got while it was reachable."""
        return self._mean_mbps([(s.start, s.end, s.gets) for s in stretches if s.reachable])

    def per_s(self, shows: Shows) -> float | None:
        """None if the record does not say what its pictures show."""
        seconds = self._seconds(sum(end - start for start, end in self._live))
        if not (seconds and len(self._shows)) or self._shows.min() < 0:
            return None
        return round(int((self._shows == shows).sum()) / seconds, 2)

    def source_outages(self) -> list[SourceOutage]:
        """Each run of pictures without the source that is longer than a feed's jitter."""
        down, found = self._shows >= Shows.HELD, []
        until = np.minimum(
            np.append(self._frame[1:], self._counted[1]), self._frame + self._pictures.interval_frames
        )
        for first, end in np.flatnonzero(np.diff(down, prepend=False, append=False)).reshape(-1, 2).tolist():
            frames, slate = (until - self._frame)[first:end], self._shows[first:end] == Shows.SLATE
            held_s, slate_s = (self._seconds(int(frames[which].sum())) for which in (~slate, slate))
            if held_s + slate_s > SOURCE_DOWN_S:
                found.append(SourceOutage(int(self._frame[first]), held_s, slate_s))
        return found

    def backup_source_s(self, extent: Extent) -> float:
        """For how long any but the first source was on the air."""
        steps = [(frame_of(line, place), line.get("source")) for place, line in extent.lines("sources.jsonl")]
        spans = union((start, end) for start, end, source in lasting(steps) if source != 1)
        return self._seconds(sum(end - start for start, end in intersect(spans, self._live)))

    def _mean_mbps(self, parts: list[tuple[int, int, int]]) -> float | None:
        """From spans, each with its layers."""
        starts, ends, layers = np.array(parts, np.int64).reshape(-1, 3).T
        first, end = (np.searchsorted(self._pictures.frame, edges) for edges in (starts, ends))
        seconds = self._seconds(int((ends - starts).sum()))
        total = int((self._bytes[end, layers] - self._bytes[first, layers]).sum())
        return round(total * 8e-6 / seconds, 4) if seconds else None

    def _seconds(self, frames: int) -> float:
        return round(frames * self._frame_s, 3)
