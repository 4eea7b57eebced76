"""When the count began, and how well the air kept up with the wall clock."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.mesh import Radio
from lanterncast.record.history_cap import MAX_OUTAGE_S
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.outages import LAUNCH_S, find_outages
from lanterncast.tools.audit.quality import WORST_WINDOW_S
from lanterncast.tools.audit.spans import Span, subtract, union
from lanterncast.tools.audit.wall_clock import WallClock

MIN_REAL_TIME = 0.9
"""Viewers live by the wall clock. Below this they did not get what the record shows."""
UNSAMPLED_S = 1.0
SAMPLES_HELD = 50_000


_Samples = NDArray[np.float64]
"""Lines of a wall time in seconds and the frame that had begun by then. Neither ever falls."""


class _Pace(Struct):
    frame: int
    wall_s: float


def infer_first_frame(history: History, claims: Claims, end_frame: int) -> int | None:
    """From an event's `at`, or else the first frame in which every reachable access point had the base."""
    if (start_frame := history.events.start_frame) is not None and 0 <= start_frame < end_frame:
        return start_frame
    dark = union(span for spans in find_outages(history, claims.steps, end_frame).values() for span in spans)
    return next((start for start, _ in subtract([(0, end_frame)], dark)), None)


class Pacing:
    def __init__(self, extent: Extent, radio: Radio, counted: Span, findings: Findings) -> None:
        self._frame_s = radio.frame_ms / 1000
        self.real_time_factor = extent.earlier.real_time_factor
        """Air seconds per wall second over the worst 5 s, or over the whole span if that is shorter."""
        self.longest_stall_s = 0.0 if extent.info.mode == "simulate" else extent.earlier.longest_stall_s
        self._stalls_s: list[float] = []
        self.clock = WallClock(extent.info.wall_zero, self._frame_s, counted)
        launch = ends = recent = np.empty((0, 2))
        factors = []
        for samples in _samples(extent):
            self.clock.hear(samples)
            frames, joined = samples[:, 1], np.concatenate([ends[-1:], samples])
            self._check_stalls(joined[joined[:, 1] >= extent.start], findings)
            launch, ends = _ends(launch, samples[frames <= counted[0]]), _ends(ends, samples)
            # The air after the count is judged too, since a standstill may be why the run was stopped.
            recent = np.concatenate([recent, samples[frames >= counted[0]]])
            if len(recent) and (over := np.searchsorted(recent[:, 0], recent[-1, 0] - WORST_WINDOW_S)):
                factors.append(self._worst_factor(recent))
                recent = recent[over - 1 :]
        if factors or (len(recent) and recent[0, 0] < recent[-1, 0]):
            self.real_time_factor = min(factors or [self._worst_factor(recent)])
        self.longest_stall_s = max(self._stalls_s, default=self.longest_stall_s)
        if why := self._doubt(extent.info.mode) or self._doubt_launch(launch[: 0 if extent.start else 2]):
            findings.doubt([4], why)
        if why := self._doubt_cover([int(frame) for _, frame in ends], counted):
            findings.doubt([4], why)

    def _doubt_cover(self, frames: list[int], counted: Span) -> str | None:
        """`frames` are those of the first and the last sample."""
        slack = round(UNSAMPLED_S / self._frame_s)
        if frames and (frames[0] > counted[0] + slack or frames[-1] < counted[1] - slack):
            return f"the record says how fast the air ran only in frames {frames[0]} to {frames[-1]}"
        return None

    def _doubt(self, mode: str | None) -> str | None:
        factor = self.real_time_factor
        if factor is None:
            return "the record does not say how fast the air ran" if mode == "run" else None
        if factor >= MIN_REAL_TIME or mode == "simulate":
            return None
        return f"the air ran at {factor:g} of real time, so viewers did not get what the record shows"

    def _doubt_launch(self, samples: _Samples) -> str | None:
        """A slow launch harms nobody if it is over within its allowance by the wall clock too."""
        wall_s, frames = np.subtract(samples[-1], samples[0]) if len(samples) else (0, 0)
        air_s = frames * self._frame_s
        if wall_s <= max(LAUNCH_S, air_s / MIN_REAL_TIME):
            return None
        return f"launch took {wall_s:.1f} s by the wall clock, for {air_s:.1f} s of air time"

    def _worst_factor(self, samples: _Samples) -> float:
        wall_s, frames = samples.T
        window_s = min(WORST_WINDOW_S, wall_s[-1] - wall_s[0])
        fewest = np.inf
        for lead_s in (0, window_s):  # The worst window begins or ends with a sample.
            starts = (wall_s - lead_s).clip(wall_s[0], wall_s[-1] - window_s)
            played = np.interp(starts + window_s, wall_s, frames) - np.interp(starts, wall_s, frames)
            fewest = min(fewest, played.min())
        return round(float(fewest * self._frame_s / window_s), 3)

    def _check_stalls(self, samples: _Samples, findings: Findings) -> None:
        """A stall is the wall time between two samples, less the air time between them."""
        if len(samples) > 1:
            wall_s, frames = samples.T
            stalls_s = (np.diff(wall_s) - np.diff(frames) * self._frame_s).clip(0).round(3)
            self._stalls_s.append(float(stalls_s.max()))
            for at in np.flatnonzero(stalls_s > MAX_OUTAGE_S):
                what = f"the air stood still for {stalls_s[at]:.2f} s of wall time"
                findings.add(Clause.STALL, int(frames[at]), None, what)


def _ends(earlier: _Samples, later: _Samples) -> _Samples:
    """The first and the last of them all."""
    both = np.concatenate([earlier, later])
    return both[[0, -1]] if len(both) else both


def _samples(extent: Extent) -> Iterator[_Samples]:
    """A frame that lasts is sampled again and again, which counts only if no later frame has begun."""
    paces, last, held = _paces(extent), np.array([-np.inf, -1]), False
    samples: _Samples
    while len(samples := np.fromiter(islice(paces, SAMPLES_HELD), np.dtype((np.float64, 2)))):
        samples = np.maximum.accumulate(np.concatenate([[last], samples[np.lexsort(samples.T[::-1])]]))
        counts = np.diff(samples[:, 1]) > 0
        last, held = samples[-1], not counts[-1]
        yield samples[1:][counts]
    if held:
        yield last[None]


def _paces(extent: Extent) -> Iterator[tuple[float, int]]:
    for _, fields in extent.lines("pacing.jsonl"):
        with suppress(msgspec.ValidationError):
            pace = msgspec.convert(fields, _Pace, strict=False)
            if pace.frame < extent.info.left_at:
                yield pace.wall_s, pace.frame
