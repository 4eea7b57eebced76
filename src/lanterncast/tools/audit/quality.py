"""The figures that follow from what each access point asked for and got over the counted span."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.spans import Span, at_least, intersect
from lanterncast.tools.audit.spool import Service
from lanterncast.tools.audit.stretches import (
    ABSENT,
    ASKS,
    END,
    REACHABLE,
    RECEIVES,
    START,
    VIEWERS,
    WORTH,
    Stretch,
    Stretches,
)
from lanterncast.tools.audit.tables import Ints

MIN_REACHABLE_S = 10.0
WORST_WINDOW_S = 5.0
MAX_SWITCHES_PER_MIN = 4
SHARE_DIGITS = 7
"""Enough to show one frame in a day."""
NEVER = -1
"""The wait of a raise that was not granted."""

Floats = NDArray[np.float64]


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
    def of(
        mesh: Mesh, stretches: Stretches, table: Ints, switches: list[int], near_failures: Ints
    ) -> "Tally":
        """`near_failures` has a line for each span."""
        lengths, rates, sums, counts, short = _add_up(
            table, stretches.rates_mbps, stretches.whole_layers, mesh.layers[-1].mbps, near_failures
        )
        frames, dark, asking, base_only, viewer_frames, away = counts
        by_floor: list[list[Span]] = [[] for _ in range(len(mesh.layers) + 1)]
        for floor, start, end in short.tolist():
            by_floor[floor].append((start, end))
        return Tally(
            sums[0] / frames if frames >= mesh.radio.frames(MIN_REACHABLE_S) else None,
            _worst_window_mbps(lengths, rates, mesh.radio.frames(WORST_WINDOW_S)),
            (sums[1], viewer_frames),
            len(switches),
            busiest_minute(mesh, switches)[0],
            away > 0,
            dark / frames if frames else None,
            asking,
            base_only,
            by_floor,
        )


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


def rate_mbps(mesh: Mesh, stretch: Stretch) -> float:
    """An access point that gets all that it asks, whole, counts as if it had the top layer."""
    content = stretch.asks <= min(stretch.receives, stretch.worth.whole_layers)
    return mesh.layers[-1].mbps if content else stretch.worth.rates_mbps[stretch.gets]


def _worst_window_mbps(lengths: Floats, rates: Floats, window: int) -> float | None:
    """The lowest mean rate over any 5 s of the time for which the access point was reachable."""
    edges, totals = lengths.cumsum(), (lengths * rates).cumsum()
    if edges[-1] < window:
        return None
    if rates[1:].min() == rates[1:].max():
        return float(rates[1])
    starts = np.concatenate([edges, edges - window]).clip(0, edges[-1] - window)
    return (
        float((np.interp(starts + window, edges, totals) - np.interp(starts, edges, totals)).min()) / window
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


def busiest_minute(mesh: Mesh, frames: Sequence[int]) -> tuple[int, int]:
    """The most of these frames in any 60 s, and the last of them."""
    most, last, oldest, minute = 0, 0, 0, mesh.radio.frames(60)
    for newest, frame in enumerate(frames):
        while frames[oldest] <= frame - minute:
            oldest += 1
        if newest - oldest >= most:
            most, last = newest - oldest + 1, frame
    return most, last


@native
def raise_waits(table: Ints) -> Ints:
    """For each raise above what the relay received: its wait in frames, or `NEVER`."""
    waits, count = np.full(len(table), NEVER), 0
    for at in range(1, len(table)):
        start, asks = table[at, START], table[at, ASKS]
        is_new = start == table[at, END]  # It opens a stay at another relay, and no viewer asked for it.
        if table[at, REACHABLE] and not is_new and asks > max(table[at - 1, ASKS], table[at, RECEIVES]):
            for later in range(at + 1, len(table)):
                if table[later, ASKS] < asks:
                    break
                if table[later, RECEIVES] >= asks:
                    waits[count] = table[later, START] - start
                    break
            count += 1
    return waits[:count]


@native
def unasked_switches(table: Ints) -> Ints:
    """The frames in which the layers changed, other than with the ask or toward it for the first time."""
    frames, count = np.empty(len(table), np.int64), 0
    best = got = min(table[0, ASKS], table[0, RECEIVES])
    for at in range(1, len(table)):
        gets = min(table[at, ASKS], table[at, RECEIVES])
        if table[at, ASKS] > table[at - 1, ASKS]:
            best = got
        follows_ask = gets == min(table[at, ASKS], table[at - 1, RECEIVES])
        if table[at, REACHABLE] and gets != got and gets <= best and not follows_ask:
            frames[count], count = table[at, START], count + 1
        best, got = max(best, gets), gets
    return frames[:count]


@native
def _add_up(
    table: Ints, rates_mbps: Floats, whole_layers: Ints, top_mbps: float, near: Ints
) -> tuple[Floats, Floats, tuple[float, float], tuple[int, int, int, int, int, int], Ints]:
    """Returns the length and rate of each reachable stretch, after a 0, and then the rest of a `Tally`."""
    floors, count, shorts = rates_mbps.shape[1], 1, 0
    lengths, rates = np.zeros(len(table) + 1), np.zeros(len(table) + 1)
    own_mbps = viewers_mbps = 0.0
    frames = dark = asking = base_only = viewer_frames = away = 0
    short, newest = np.empty((floors * len(table), 3), np.int64), np.full(floors, -1)
    for at in range(len(table)):
        start, end, asks, receives = table[at, START], table[at, END], table[at, ASKS], table[at, RECEIVES]
        length, gets, worth = end - start, min(asks, receives), table[at, WORTH]
        for usable in range(1, floors):
            viewers_mbps += (
                table[at, VIEWERS + usable - 1] * length * rates_mbps[worth, min(usable, receives)]
            )
            viewer_frames += table[at, VIEWERS + usable - 1] * length
        if not (table[at, REACHABLE] and length):
            away += length
            continue
        is_content = asks <= min(receives, whole_layers[worth])
        lengths[count], rates[count] = length, top_mbps if is_content else rates_mbps[worth, gets]
        own_mbps, frames, count = own_mbps + length * rates[count], frames + length, count + 1
        dark += length * (receives == 0 and not table[at, ABSENT])
        asking, base_only = asking + length * (asks > 1), base_only + length * (asks > 1 and gets <= 1)
        for floor in range(receives + 1, floors if receives < asks else 0):
            if newest[floor] < 0 or short[newest[floor], 2] < start:
                short[shorts, 0], short[shorts, 1] = floor, start
                newest[floor], shorts = shorts, shorts + 1
            short[newest[floor], 2] = end
    kept = 0
    for at in range(shorts):
        before = np.searchsorted(near[:, 0], short[at, 2])
        if before and short[at, 1] < near[before - 1, 1]:
            for column in range(3):
                short[kept, column] = short[at, column]
            kept += 1
    sums, counts = (own_mbps, viewers_mbps), (frames, dark, asking, base_only, viewer_frames, away)
    return lengths[:count], rates[:count], sums, counts, short[:kept]
