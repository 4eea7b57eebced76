"""The audience of one or more runs, by place, time and quality.

Time is cut into *periods* of one of `STEPS_S`. Each of those divides the next, so a run can be summed up and
let go before it is known how long the whole night was.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import pairwise
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.errors import UserError
from lanterncast.tools.audit import Audit, Report
from lanterncast.tools.audit.audience import Crowd
from lanterncast.tools.audit.stretches import Stretch

STEPS_S = (1, 5, 10, 30, 60, 300, 600, 1800, 3600, 21_600, 86_400)
MOST_PERIODS = 240
LEAVING_S = 0.25
"""Viewers whose relay dies may be counted as gone this long before their last picture."""

Hours = NDArray[np.float64]
"""Viewer-hours. The last axis is of the layers that they got, from none up."""


def step_for(seconds: float) -> int:
    return next((step for step in STEPS_S if step * MOST_PERIODS >= seconds), STEPS_S[-1])


@dataclass
class Place:
    relay: str
    hours: Hours
    short_hours: float
    """With a picture, but with fewer layers than they could use."""
    mbps_hours: float
    peak: int
    darkened: int
    """The most viewers that lost their picture at once."""
    dark_s: float

    def joined(self, later: "Place") -> "Place":
        width = max(len(self.hours), len(later.hours))
        return Place(
            later.relay,
            _widened(self.hours, width) + _widened(later.hours, width),
            self.short_hours + later.short_hours,
            self.mbps_hours + later.mbps_hours,
            max(self.peak, later.peak),
            max(self.darkened, later.darkened),
            self.dark_s + later.dark_s,
        )

    @property
    def mean_mbps(self) -> float | None:
        return self.mbps_hours / self.hours.sum() if self.hours.any() else None


class Run:
    """All that a night needs of one record."""

    def __init__(self, name: str, audit: Audit) -> None:
        self.name, self.mesh_name, self.top = name, audit.mesh.name, len(audit.mesh.layers)
        self.report: Report = audit.report
        self.began_at, clock = audit.clock.began_at, audit.clock
        self.peak, peak_frame = audit.crowd.peak()
        self.seconds, self.peak_s = clock.seconds_at([audit.counted[1], peak_frame]).tolist()
        self.start_s = self.began_at.timestamp() if self.began_at else 0.0
        self.step_s = step_for(self.seconds)
        first = int(self.start_s // self.step_s)
        end = max(math.ceil(round((self.start_s + self.seconds) / self.step_s, 6)), first + 1)
        self.starts_s = np.arange(first, end) * self.step_s
        """Of its periods: since 1970, or since its own start if it has no date."""
        edges = clock.frames_at(np.arange(first, end + 1) * self.step_s - self.start_s)
        frame_s, dark = audit.mesh.radio.frame_ms / 1000, Crowd(audit.counted)
        self.air_s = np.diff(edges) * frame_s
        self.places: dict[str, Place] = {}
        self.hours_at: dict[str, Hours] = {}
        """By period, for each access point that had a viewer."""
        for point, site in enumerate(audit.mesh.access_points):
            stretches = audit.stretches_of(point)[1:]
            dark.add(audit.stretches.table_of(point)[1:][[stretch.is_dark for stretch in stretches]])
            relay = audit.mesh.relays[audit.history.housing.relay_of(point, audit.counted[1] - 1)].id
            self.places[site.id], hours = _sum_up(relay, stretches, self.top, edges, frame_s)
            if hours.any():
                self.hours_at[site.id] = hours
        self.peaks, self.dark_peaks = audit.crowd.peaks(edges), dark.peaks(edges)


def _sum_up(
    relay: str, stretches: list[Stretch], top: int, edges: NDArray[np.int64], frame_s: float
) -> tuple[Place, Hours]:
    viewers, rates = np.zeros((len(stretches), top + 1)), np.zeros((len(stretches), top + 1))
    for at, stretch in enumerate(stretches):
        viewers[at, 1 : len(stretch.viewers) + 1], rates[at] = stretch.viewers, stretch.worth.rates_mbps
    starts, ends, receives = np.array([(s.start, s.end, s.receives) for s in stretches], int).reshape(-1, 3).T
    counts, hours = viewers.sum(axis=1), (ends - starts) * frame_s / 3600
    beyond = np.arange(top + 1) > receives[:, None]
    got, short = viewers * ~beyond, (viewers * beyond).sum(axis=1)
    got[np.arange(len(got)), receives] += short
    got *= hours[:, None]
    so_far = np.concatenate([np.zeros((1, top + 1)), got.cumsum(axis=0)])
    by_period = np.diff([np.interp(edges, [edges[0], *ends], each) for each in so_far.T]).T
    dark = np.flatnonzero([stretch.is_dark for stretch in stretches])
    since = np.searchsorted(ends, starts[dark] - LEAVING_S / frame_s, "right")
    place = Place(
        relay,
        hours=so_far[-1],
        short_hours=float((short * hours)[receives > 0].sum()),
        mbps_hours=float((got * rates).sum()),
        peak=int(counts.max(initial=0)),
        darkened=int(max((counts[a : b + 1].max() for a, b in zip(since, dark, strict=True)), default=0)),
        dark_s=float(hours[dark].sum() * 3600),
    )
    return place, by_period


def _widened(hours: Hours, width: int) -> Hours:
    return np.pad(hours, [(0, 0)] * (hours.ndim - 1) + [(0, width - hours.shape[-1])])


class Period(NamedTuple):
    start_s: int
    """Since the first one began."""
    began_at: datetime | None


R_co = TypeVar("R_co", bound=Run, covariant=True)


class Night(Generic[R_co]):
    """Runs with no date come first, as they are given and end to end. The rest follow by the clock."""

    def __init__(self, runs: Sequence[R_co]) -> None:
        dated = sorted((run for run in runs if run.began_at), key=lambda run: run.start_s)
        for earlier, later in pairwise(dated):
            if later.start_s < earlier.start_s + earlier.seconds:
                raise UserError(
                    f"{earlier.name} and {later.name} ran at the same time, so they are not one night"
                )
        undated = [run for run in runs if not run.began_at]
        self.runs: Sequence[R_co] = undated + dated
        self.top = max(run.top for run in runs)
        self.off_air_s = sum(b.start_s - a.start_s - a.seconds for a, b in pairwise(dated))
        self.step_s = step = step_for(sum(run.seconds for run in runs) + self.off_air_s)
        self.periods: list[Period] = []
        self._slots: list[NDArray[np.int64]] = []
        """For each run, the night's period that holds each of its own."""
        for some in (*([run] for run in undated), *filter(None, [dated])):
            first, last, before = (
                some[0].starts_s[0] // step,
                some[-1].starts_s[-1] // step,
                len(self.periods),
            )
            self._slots += [run.starts_s // step - first + before for run in some]
            began = some[0].began_at and datetime.fromtimestamp(first * step, some[0].began_at.tzinfo)
            for at in range(last - first + 1):
                self.periods.append(
                    Period((before + at) * step, began and began + timedelta(seconds=at * step))
                )

        self.places: dict[str, Place] = {}
        self.hours: Hours = np.zeros((len(self.periods), self.top + 1))
        self.air_s = np.zeros(len(self.periods))
        self.peaks, self.dark_peaks = np.zeros((2, len(self.periods)), np.int64)
        for run, slots in zip(self.runs, self._slots, strict=True):
            for name, place in run.places.items():
                self.places[name] = self.places[name].joined(place) if name in self.places else place
            own = sum(run.hours_at.values(), np.zeros((len(slots), run.top + 1)))
            np.add.at(self.hours, slots, _widened(own, self.top + 1))
            np.add.at(self.air_s, slots, run.air_s)
            np.maximum.at(self.peaks, slots, run.peaks)
            np.maximum.at(self.dark_peaks, slots, run.dark_peaks)
        for place in self.places.values():
            place.hours = _widened(place.hours, self.top + 1)

    @property
    def busiest(self) -> Run:
        return max(self.runs, key=lambda run: run.peak)

    @property
    def mean_viewers(self) -> NDArray[np.float64]:
        """By period and layers, over the time in which a run was counting."""
        return self.hours * 3600 / np.where(self.air_s, self.air_s, 1)[:, None]

    def hours_at(self, name: str) -> Iterator[tuple[int, Hours]]:
        """Each period in which an access point had a viewer."""
        hours = np.zeros_like(self.hours)
        for run, slots in zip(self.runs, self._slots, strict=True):
            if name in run.hours_at:
                np.add.at(hours[:, : run.top + 1], slots, run.hours_at[name])
        return ((at, hours[at]) for at in np.flatnonzero(hours.any(axis=1)).tolist())
