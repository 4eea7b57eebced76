"""What the rate bought: the bytes of video, the new pictures, and when viewers had no source."""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby

import numpy as np

from lanterncast.record.shows import SOURCE_DOWN_S, Shows
from lanterncast.tools.audit.events import frame_of
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.pictures import Footage
from lanterncast.tools.audit.report import SourceOutage
from lanterncast.tools.audit.spans import Span, intersect, lasting, subtract, union
from lanterncast.tools.audit.stretches import Stretch

LEAST_S = 1.0
"""A mean needs a keyframe's whole period. Over less it says only which pictures fell in it."""
LOOK_BACK_S = 3.0
"""For the picture that is being shown as the count begins."""


class Video:
    """Of the pictures that left the encoder in the counted span. Means leave out a head-end's downtime."""

    def __init__(self, footage: Footage, history: History, counted: Span) -> None:
        self._frame_s, self._counted, self._footage = history.mesh.radio.frame_ms / 1000, counted, footage
        gateways = frozenset(history.mesh.gateways)
        down = union((start, end) for start, end, now in lasting(history.situations) if now.unfed == gateways)
        self._live = subtract([counted], down)
        self._delay = history.delay_frames
        self._layers = len(history.mesh.layers)
        self._shown = Counter(shows for _, shows in self._pictures(counted))

    def mbps(self) -> float | None:
        return self._mean_mbps([(*span, self._layers) for span in self._live])

    def mbps_at(self, stretches: list[Stretch]) -> float | None:
        """What one access point got while it was reachable."""
        return self._mean_mbps([(s.start, s.end, s.gets) for s in stretches if s.reachable], self._delay)

    def per_s(self, shows: Shows) -> float | None:
        """None if the record does not say what its pictures show."""
        seconds = self._seconds(sum(end - start for start, end in self._live))
        if seconds < LEAST_S or not self._shown or min(self._shown) < 0:
            return None
        return round(self._shown[shows] / seconds, 2)

    def source_outages(self, extent: Extent) -> list[SourceOutage]:
        """Each run of pictures without the source that is longer than a feed's jitter.

        A picture is shown until the next, however late a busy encoder makes that, while a head-end works.
        """
        found, known = [], subtract(self._live, extent.lacking("pictures"))
        start, end = self._counted
        pictures = self._pictures((start - round(LOOK_BACK_S / self._frame_s), end))
        changes = (next(alike) for _, alike in groupby(pictures, key=lambda p: max(p[1], Shows.REPEAT)))
        for down, run in groupby(lasting(changes), key=lambda shown: shown[2] >= Shows.HELD):
            if down and (parts := [(*part, s) for a, b, s in run for part in intersect([(a, b)], known)]):
                held_s, slate_s = (
                    self._seconds(sum(b - a for a, b, shows in parts if shows == kind))
                    for kind in (Shows.HELD, Shows.SLATE)
                )
                if held_s + slate_s > SOURCE_DOWN_S:
                    found.append(SourceOutage(parts[0][0], held_s, slate_s))
        return found

    def backup_source_s(self, extent: Extent) -> float:
        """For how long any but the first source was on the air, unless the operator had chosen it."""
        steps = [(frame_of(line, place), line.get("source")) for place, line in extent.lines("sources.jsonl")]
        lines = extent.lines("sources.jsonl")
        choices = [(frame_of(line, place), line["chosen"]) for place, line in lines if "chosen" in line]
        heard = round(SOURCE_DOWN_S / self._frame_s)  # A head-end takes a moment to follow a new choice.
        spans = union(
            span
            for start, end, source in lasting(steps)
            if source != 1
            for span in subtract(
                [(start, end)], union((a, b + heard) for a, b, chosen in lasting(choices) if chosen == source)
            )
        )
        return self._seconds(sum(end - start for start, end in intersect(spans, self._live)))

    def _pictures(self, span: Span) -> Iterator[tuple[int, int]]:
        """The frame of each, and what it shows."""
        for pictures in self._footage.parts(*span):
            yield from zip(pictures.frame.tolist(), pictures.shows.tolist(), strict=True)

    def _mean_mbps(self, parts: list[tuple[int, int, int]], delay: int = 0) -> float | None:
        """From spans, each with its layers, of the pictures that left the encoder `delay` frames before."""
        starts, ends, layers = np.array(parts, np.int64).reshape(-1, 3).T
        seconds, total = self._seconds(int((ends - starts).sum())), 0
        for pictures in self._footage.parts(self._counted[0] - delay, self._counted[1] - delay):
            # By picture and number of layers, the total before it.
            before = np.pad(pictures.bytes.cumsum(axis=0).cumsum(axis=1), ((1, 0), (1, 0)))
            first, end = (np.searchsorted(pictures.frame, edges - delay) for edges in (starts, ends))
            total += int((before[end, layers] - before[first, layers]).sum())
        return round(total * 8e-6 / seconds, 4) if seconds >= LEAST_S else None

    def _seconds(self, frames: int) -> float:
        return round(frames * self._frame_s, 3)
