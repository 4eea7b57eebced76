"""What each access point asked for and got over the counted span, and the figures that follow."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from lanterncast.model.mesh import AccessPoint, Mesh
from lanterncast.model.world import asks_of
from lanterncast.tools.audit.events import Counts
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.ladders import Worth
from lanterncast.tools.audit.spans import Span, at_least, intersect, touches, union
from lanterncast.tools.audit.spool import Service

MIN_REACHABLE_S = 10.0
WORST_WINDOW_S = 5.0
MAX_SWITCHES_PER_MIN = 4
SHARE_DIGITS = 7
"""Enough to show one frame in a day."""


class Stretch(NamedTuple):
    """Frames in which nothing changed for an access point."""

    start: int
    end: int
    asks: int
    receives: int
    """The layers that its relay serves."""
    reachable: bool
    viewers: Counts
    worth: Worth
    is_absent: bool = False
    """From the mesh, so that it is neither served nor dark."""

    @property
    def is_dark(self) -> bool:
        return not (self.receives or self.is_absent)

    @property
    def gets(self) -> int:
        return min(self.asks, self.receives)


class Tally(NamedTuple):
    """All that is kept of one access point's stretches, since a long run has too many to hold everyone's."""

    mean_mbps: float | None
    worst_window_mbps: float | None
    viewer_totals: tuple[float, int]
    switches: int
    most_switches: int
    """In any minute."""
    ever_unreachable: bool
    frozen_share: float | None
    """Of its reachable time, the part for which it was dark. None if it was never reachable."""
    asking_frames: int
    """In which it was reachable, and asked for more than the base layer."""
    base_only_frames: int
    """Those of them in which it got the base layer or nothing."""
    short: list[list[Span]]
    """For a floor of 0, 1, 2, ... layers: when it was reachable, and lacked one of them that it asked for.
    Only the times that touch a failure's are kept."""

    @staticmethod
    def of(mesh: Mesh, stretches: list[Stretch], switches: list[int], near_failures: list[Span]) -> "Tally":
        lacking = [s for s in stretches if s.reachable and s.receives < s.asks]
        short = (
            union((s.start, s.end) for s in lacking if s.receives < floor)
            for floor in range(len(mesh.layers) + 1)
        )
        reachable = [s for s in stretches if s.reachable]
        asking, frames = [s for s in reachable if s.asks > 1], _frames(reachable)
        return Tally(
            mean_rate_mbps(mesh, stretches),
            worst_window_mbps(mesh, stretches),
            viewer_totals(stretches),
            len(switches),
            busiest_minute(mesh, switches)[0],
            any(s.start < s.end and not s.reachable for s in stretches),
            _frames(s for s in reachable if s.is_dark) / frames if frames else None,
            _frames(asking),
            _frames(s for s in asking if s.gets <= 1),
            [[span for span in spans if touches(near_failures, span)] for spans in short],
        )


def _frames(stretches: Iterable[Stretch]) -> int:
    return sum(stretch.end - stretch.start for stretch in stretches)


def base_only_share(tallies: Sequence[Tally]) -> float | None:
    """It is 0 if nobody asked for more than the base layer, and None if nobody was reachable."""
    if all(tally.frozen_share is None for tally in tallies):
        return None
    asking = sum(tally.asking_frames for tally in tallies)
    return round(sum(tally.base_only_frames for tally in tallies) / max(asking, 1), SHARE_DIGITS)


def frozen_share_p99(tallies: Sequence[Tally]) -> float | None:
    """The least share that 99% of the access points that were ever reachable do not exceed."""
    shares = [tally.frozen_share for tally in tallies if tally.frozen_share is not None]
    return round(float(np.percentile(shares, 99, method="inverted_cdf")), SHARE_DIGITS) if shares else None


def stretches_of(
    point: int,
    history: History,
    service: Service,
    worths: list[tuple[int, Worth]],
    counted: Span,
    at: AccessPoint,
) -> list[Stretch]:
    """They cover the counted span. The first has no length, and holds what was so before it."""
    relay, default = at.relay, at.asks
    changes: list[tuple[int, str, int | Counts]] = [(f, "receives", layers) for f, layers in service[relay]]
    changes += [(frame, "worth", at) for at, (frame, _) in enumerate(worths)]
    changes += [(frame, "viewers", counts) for frame, counts in history.events.viewers_at(point)]
    for start, end in history.unreachable[relay]:
        changes += [(start, "reachable", False), (end, "reachable", True)]
    changes.sort(key=lambda change: change[0])
    start, end = counted
    asks, receives, reachable, viewers, worth = default, 0, True, Counts(), worths[0][1]
    stretches: list[Stretch] = []
    for frame, kind, value in [*changes, (end, "", 0)]:
        if frame >= start and not stretches:
            stretches.append(Stretch(start, start, asks, receives, reachable, viewers, worth))
        if (until := min(frame, end)) > start:
            stretches.append(Stretch(start, until, asks, receives, reachable, viewers, worth))
            start = until
        if isinstance(value, tuple):
            asks, viewers = asks_of(value, default), value
        elif kind == "receives":
            receives = value
        elif kind == "worth":
            worth = worths[value][1]
        elif kind == "reachable":
            reachable = bool(value)
    return stretches


def rate_mbps(mesh: Mesh, stretch: Stretch) -> float:
    """An access point that gets all that it asks, whole, counts as if it had the top layer."""
    content = stretch.asks <= min(stretch.receives, stretch.worth.whole_layers)
    return mesh.layers[-1].mbps if content else stretch.worth.rates_mbps[stretch.gets]


def mean_rate_mbps(mesh: Mesh, stretches: list[Stretch]) -> float | None:
    """None for an access point that was reachable too briefly to count."""
    weighed = [(s.end - s.start, rate_mbps(mesh, s)) for s in stretches if s.reachable]
    frames = sum(length for length, _ in weighed)
    if frames < mesh.radio.frames(MIN_REACHABLE_S):
        return None
    return sum(length * mbps for length, mbps in weighed) / frames


def worst_window_mbps(mesh: Mesh, stretches: list[Stretch]) -> float | None:
    """The lowest mean rate over any 5 s of the time for which the access point was reachable."""
    weighed = [(s.end - s.start, rate_mbps(mesh, s)) for s in stretches if s.reachable and s.end > s.start]
    window = mesh.radio.frames(WORST_WINDOW_S)
    if sum(length for length, _ in weighed) < window:
        return None
    if len({mbps for _, mbps in weighed}) == 1:
        return weighed[0][1]
    lengths, rates = np.array([(0, 0), *weighed]).T
    edges, totals = np.cumsum(lengths), np.cumsum(lengths * rates)
    starts = np.concatenate([edges, edges - window]).clip(0, edges[-1] - window)
    return (
        float(np.min(np.interp(starts + window, edges, totals) - np.interp(starts, edges, totals))) / window
    )


def base_shares_behind_weak_links(history: History, service: Service, counted: Span) -> list[float | None]:
    """For each access point that only weak links ever reached: for how much of that time it had the base."""
    mesh, shares = history.mesh, []
    for relay in (point.relay for point in mesh.access_points):
        if weak := intersect(history.weakly_reached[relay], [counted]):
            lit = intersect(weak, at_least(service[relay], 1))
            frames, had = (sum(end - start for start, end in spans) for spans in (weak, lit))
            shares.append(had / frames if frames >= mesh.radio.frames(MIN_REACHABLE_S) else None)
    return shares


def viewer_totals(stretches: list[Stretch]) -> tuple[float, int]:
    """The sum of each viewer's real rate in each frame, and the number of terms in it."""
    total_mbps, viewer_frames = 0.0, 0
    for stretch in stretches:
        for usable, count in enumerate(stretch.viewers, start=1):
            if count:
                frames = count * (stretch.end - stretch.start)
                total_mbps += frames * stretch.worth.rates_mbps[min(usable, stretch.receives)]
                viewer_frames += frames
    return total_mbps, viewer_frames


def raise_waits(stretches: list[Stretch]) -> Iterator[int | None]:
    """For each raise above what the relay received: its wait in frames, or None if it was never granted."""
    for at in range(1, len(stretches)):
        raised = stretches[at]
        is_new = raised.start == raised.end  # It opens a stay at another relay, and no viewer asked for it.
        if raised.reachable and not is_new and raised.asks > max(stretches[at - 1].asks, raised.receives):
            wait = None
            for later in (stretches[k] for k in range(at + 1, len(stretches))):
                if later.asks < raised.asks:
                    break
                if later.receives >= raised.asks:
                    wait = later.start - raised.start
                    break
            yield wait


def unasked_switches(stretches: list[Stretch]) -> list[int]:
    """The frames in which the layers changed, other than with the ask or toward it for the first time."""
    frames, best = [], stretches[0].gets
    for before, after in pairwise(stretches):
        if after.asks > before.asks:
            best = before.gets
        follows_ask = after.gets == min(after.asks, before.receives)
        if after.reachable and after.gets != before.gets and after.gets <= best and not follows_ask:
            frames.append(after.start)
        best = max(best, after.gets)
    return frames


def busiest_minute(mesh: Mesh, frames: Sequence[int]) -> tuple[int, int]:
    """The most of these frames in any 60 s, and the last of them."""
    most, last, oldest = 0, 0, 0
    for newest, frame in enumerate(frames):
        while frames[oldest] <= frame - mesh.radio.frames(60):
            oldest += 1
        if newest - oldest >= most:
            most, last = newest - oldest + 1, frame
    return most, last
