"""The sections about one record: its verdicts, its figures and how the run went."""

from collections.abc import Iterator, Set
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.left_out import leaves_out
from lanterncast.model.world import Why
from lanterncast.tools.audit import Audit, Report
from lanterncast.tools.audit.darkness import Spell
from lanterncast.tools.audit.findings import PROMISES
from lanterncast.tools.audit.quality import rate_mbps
from lanterncast.tools.audit.report import as_sentence
from lanterncast.tools.audit.spans import Span, intersect, lasting, subtract, union, value_at
from lanterncast.tools.web.report.charts import Chart
from lanterncast.tools.web.report.events import events_section
from lanterncast.tools.web.report.losses import LossyLink, lossy_links, lost_layers
from lanterncast.tools.web.report.map import draw_map, tree_order
from lanterncast.tools.web.report.page import (
    BAD,
    Html,
    counted,
    duration,
    layer_colour,
    layers_legend,
    legend,
    section,
    table,
    tag,
    tiles,
)

MAX_COLUMNS = 500
MAX_RELAY_ROWS = 240
WORST_SHOWN = 8
ABSENT = -2
WORST, MEAN, COMMIT = "#ffb547", "#7f9cff", "#4cd9a4"
BADGES = {
    "kept": ("✓ {}", "kept"),
    "broken": ("✗ {}", "broken"),
    "not shown": ("? {}: not shown", "warned"),
    "not judged": ("? {}: not judged in part", "warned"),
}
WHY_COLOURS = {
    Why.HEAD_END_DOWN: "#e9edf7",
    Why.GATEWAY_DOWN: "#ffb547",
    Why.RELAY_DOWN: "#c58bff",
    Why.CUT_OFF: "#7f9cff",
    Why.LOSSY: "#2dc4b0",
    Why.MAINTENANCE: "#8a93a6",
    Why.OUTAGE: BAD,
}


def subtitle_of(audit: Audit) -> str:
    start, end = audit.counted
    seconds = (end - start) * audit.mesh.radio.frame_ms / 1000
    size = f"{len(audit.mesh.relays):,} relays and {len(audit.mesh.access_points):,} access points"
    if audit.history.applied:  # The record's mesh has all that ever stood.
        last = audit.history.applied[-1][1]
        relays, points = len(last.relays) - len(last.retired), len(last.access_points)
        size = f"{relays:,} relays and {points:,} access points at its end"
    return f"{duration(seconds)} of a run with {size}"


def verdict_section(report: Report) -> Html:
    badges = ((BADGES[report.verdicts[k]], words) for k, words in PROMISES.items())
    verdicts = (tag("span", text.format(words), class_=style) for (text, style), words in badges)
    dark = tag("span", f"{len(report.dark):,} of {report.access_points:,} went dark", class_="warned")
    return section(
        report.verdict,
        " ".join(map(as_sentence, report.notes)),
        tag("p", *verdicts, *[dark] * bool(report.dark), class_="verdicts"),
        *(tag("p", as_sentence(caveat), class_="caveat") for caveat in report.caveats()),
        tiles(report.figures()),
    )


def record_page(audit: Audit, report: Report, starts: Set[Spell]) -> Html:
    """All that follows the verdict. In the `starts` new roofs waited for their first picture."""
    return Html("".join(_RecordPage(audit, report, starts).sections()))


class _RecordPage:
    def __init__(self, audit: Audit, report: Report, starts: Set[Spell]) -> None:
        self._audit, self._mesh, self._report, self._starts = audit, audit.mesh, report, starts
        self._start, self._end = audit.counted
        self._columns = min(MAX_COLUMNS, self._end - self._start)
        self._top, self._housing = len(self._mesh.layers), audit.history.housing
        self._first_plan = audit.commits.plan(value_at(audit.running, self._start))
        self._events = [
            (self._seconds(frame), str(number), audit.history.in_words(frame, action))
            for number, (frame, action) in enumerate(audit.history.faults, start=1)
        ]

    def sections(self) -> Iterator[Html]:
        report = self._report
        if report.dark:
            yield self._dark_section()
        if orders := [*report.maintenance, *report.guarantees]:
            note = "What the operator ordered. None of it counts as a failure."
            yield section("Maintenance and guarantees", note, *(tag("p", str(order)) for order in orders))
        if report.breaches:
            counts = ", ".join(f"{clause} {count:,}" for clause, count in report.breach_counts.items())
            rows = (
                (b.frame, max(b.promise, 0) or "", b.clause, b.relay or "", b.what) for b in report.breaches
            )
            headings = ("Frame", "Promise", "Clause", "Relay", "What")
            yield section(
                "Breaches", f"In all: {counts}. The first of each kind follow.", table(headings, rows)
            )
        if self._columns:
            served = self._served_grid()
            note = "Each column shows the worst of its frames, so no outage is averaged away."
            yield section("Timelines", note, tag("div", *self._timelines(served), class_="scrolls"))
            lost = lost_layers(self._audit)
            if self._events or lost:
                yield events_section(self._audit, lost)
            if links := lossy_links(self._audit):
                yield self._links_section(links)
            yield self._places()

    def _dark_section(self) -> Html:
        report = self._report
        rows = [
            (point.ap, f"{point.dark_s:g} s", ", ".join(f"{why} {s:g} s" for why, s in point.why.items()))
            for point in report.dark[:WORST_SHOWN]
        ]
        totals = ", ".join(f"{why} {s:,.10g}" for why, s in report.dark_ap_s_by_reason.items())
        more = f" These were dark for longest; report.json lists all {len(report.dark):,}."
        note = (
            f"Access-point seconds without a picture: {totals}.{more if len(report.dark) > len(rows) else ''}"
        )
        return section("Who was dark", note, table(("Access point", "Dark for", "Why"), rows))

    def _timelines(self, served: NDArray[Any]) -> Iterator[Html]:
        yield from self._rates()
        if self._report.dark:
            yield from self._darkness()
        if self._report.source_outages:
            yield from self._source()
        if any(worth.whole_layers < self._top for _, worth in self._audit.worth):
            yield from self._ladders()
        at_points = self._at_points(served, absent=ABSENT)
        present = (at_points != ABSENT).sum(axis=0).clip(1)
        shares = self._chart(130, 100)
        shares.y_axis("%")
        levels = [0, -1, *range(1, self._top + 1)]
        shares.stack(((at_points == k).sum(axis=0) * 100 / present, self._colour(k)) for k in levels)
        yield self._finish(shares, "Access points, by the layers that their relay serves")

        in_order = served[tree_order(self._mesh, self._first_plan)]
        groups = np.array_split(in_order, min(MAX_RELAY_ROWS, len(served)))
        by_relay = self._chart(min(MAX_RELAY_ROWS, 14 * len(groups)))
        worst = [np.where((g == 0).any(axis=0), 0, g.min(axis=0)) for g in groups]
        by_relay.cells(np.array(worst), self._colour)
        each = "one a row" if len(groups) == len(served) else f"the worst of {len(groups[0])} in a row"
        yield self._finish(by_relay, f"Relays, subtree by subtree, {each}")
        yield layers_legend(self._top, "outage", "unreachable")

        yield self._switches()

    def _switches(self) -> Html:
        commits = self._audit.commits
        switches = [
            (frame, epoch, len(commits.changed(old, epoch)))
            for (_, old), (frame, epoch) in pairwise(self._audit.running)
            if self._start <= frame < self._end
        ]
        chart = self._chart(70, max([10, *(rows for _, _, rows in switches)]))
        chart.y_axis()
        for frame, epoch, rows in switches:
            name, colour = ("rescue, epoch", WORST) if commits.is_rescue(epoch) else ("epoch", COMMIT)
            chart.bar(self._seconds(frame), rows, colour, f"{name} {epoch}, frame {frame}: {rows} rows")
        return self._finish(chart, "Rows changed by each plan that ran")

    def _rates(self) -> Iterator[Html]:
        rates = np.full((len(self._mesh.access_points), self._columns), np.inf, np.float32)
        for point, row in enumerate(rates):
            for stretch in self._audit.stretches_of(point):
                if stretch.reachable:
                    self._lower(row, (stretch.start, stretch.end), rate_mbps(self._mesh, stretch))
        known = np.isfinite(rates).sum(axis=0)
        chart = self._chart(150, self._mesh.layers[-1].mbps)
        chart.y_axis()
        chart.curve(
            np.where(known, rates.sum(axis=0, where=np.isfinite(rates)) / known.clip(1), np.nan), MEAN
        )
        chart.curve(np.where(known, rates.min(axis=0, initial=np.inf), np.nan), WORST)
        yield self._finish(chart, "Rate in Mbps; all that is asked counts as the top layer")
        left_out = leaves_out(self._report.unreachable_aps, len(rates))
        left_out += " while they were unreachable" * bool(self._report.unreachable_aps)
        yield legend([(WORST, f"the lowest rate at each moment, which {left_out}"), (MEAN, "the mean")])

    def _darkness(self) -> Iterator[Html]:
        reasons = list(Why)
        grid = np.full((len(self._mesh.relays), self._columns), len(reasons), np.int8)
        for spell in (spell for spell in self._audit.darkness.spells if spell not in self._starts):
            self._lower(grid[spell.relay], (spell.start, spell.end), reasons.index(spell.why))
        at_points = self._at_points(grid, absent=len(reasons))
        counts = {why: (at_points == at).sum(axis=0) for at, why in enumerate(reasons)}
        chart = self._chart(90, int((at_points < len(reasons)).sum(axis=0).max()))
        chart.y_axis(whole=True)
        chart.stack((count, WHY_COLOURS[why]) for why, count in counts.items())
        yield self._finish(chart, "Dark access points, by reason")
        yield legend((WHY_COLOURS[why], why.value) for why, count in counts.items() if count.any())

    def _source(self) -> Iterator[Html]:
        up, radio = np.ones(self._columns), self._mesh.radio
        for outage in self._report.source_outages:
            self._lower(up, (outage.frame, outage.frame + radio.frames(outage.held_s + outage.slate_s)), 0)
        chart = self._chart(24)
        chart.stack([(1 - up, WORST)])
        yield self._finish(chart, "When viewers had a slate or a held picture")

    def _ladders(self) -> Iterator[Html]:
        rates = np.full((self._top + 1, self._columns), np.inf)
        for start, end, worth in lasting(self._audit.worth):
            for span in intersect([(start, end)], [self._audit.counted]):
                for row, mbps in zip(rates, worth.rates_mbps, strict=True):
                    self._lower(row, span, mbps)
        chart = self._chart(110, self._mesh.layers[-1].mbps)
        chart.y_axis()
        chart.stack((own, self._colour(k)) for k, own in enumerate(np.diff(rates, axis=0), start=1))
        yield self._finish(chart, "Mbps of each layer; the stack is below the top where layers are thinned")
        yield legend((self._colour(k), f"layer {k}") for k in range(self._top, 0, -1))

    def _served_grid(self) -> NDArray[Any]:
        """By relay and column: the fewest layers served while reachable, or -1 if it never was."""
        grid = np.full((len(self._mesh.relays), self._columns), self._top + 1, np.int8)
        for relay, row in enumerate(grid):
            for span, layers in self._served(relay):
                self._lower(row, span, layers)
        return np.where(grid > self._top, -1, grid)

    def _at_points(self, by_relay: NDArray[Any], absent: int) -> NDArray[Any]:
        """Each access point's row is that of the relay at which it stood at the time."""
        grid = np.full((len(self._mesh.access_points), self._columns), absent, by_relay.dtype)
        for row, stays in zip(grid, self._housing.stays, strict=True):
            for start, end, at in stays:
                for columns in map(self._columns_of, intersect([(start, end)], [self._audit.counted])):
                    row[columns] = by_relay[at.relay, columns]
        return grid

    def _served(self, relay: int) -> Iterator[tuple[Span, int]]:
        reachable = subtract([self._audit.counted], self._audit.history.unreachable[relay])
        reachable = subtract(reachable, union((s.start, s.end) for s in self._starts if s.relay == relay))
        for start, end, layers in lasting([(0, 0), *self._audit.service[relay]]):
            yield from ((span, layers) for span in intersect([(start, end)], reachable))

    def _links_section(self, links: list[LossyLink]) -> Html:
        sites = self._mesh.relays
        rows = (
            (
                f"{sites[link.sender].id} to {sites[link.hearer].id}",
                f"{link.loss * 100:.3g}%",
                duration(link.seconds),
                f"{link.access_points:,.0f}",
                f"{link.mbps:.2f} Mbps",
                "" if link.others_mbps is None else f"{link.others_mbps:.2f} Mbps",
                f"{link.repair_slots:.1f}",
            )
            for link in links[:WORST_SHOWN]
        )
        headings = (
            "Link",
            "Loss",
            "In use for",
            "Access points behind it",
            "Their mean rate",
            "That of the others",
            "Sender's slots for repair",
        )
        note = (
            f"The tree used {counted(len(links), 'lossy link')}. Those that lost the most video for the most"
        )
        note += " access points come first. The figures are means over its time in use."
        return section("Lossy links", note, table(headings, rows))

    def _places(self) -> Html:
        mesh, tallies = self._mesh, self._audit.tallies
        fewest = [min((k for _, k in self._served(relay)), default=-1) for relay in range(len(mesh.relays))]
        hints = [
            f"{site.id}: {'never reachable' if layers < 0 else f'fewest layers {layers}'}"
            for site, layers in zip(mesh.relays, fewest, strict=True)
        ]
        rates = ((tally.mean_mbps, point) for point, tally in enumerate(tallies))
        rows, labels = [], dict[int, str]()
        for mbps, point in sorted((mbps, point) for mbps, point in rates if mbps is not None)[:WORST_SHOWN]:
            name, relay = mesh.access_points[point].id, self._housing.relay_of(point, self._end - 1)
            dark = sum(s.end - s.start for s in self._audit.stretches_of(point) if s.is_dark)
            dark_s, switches = dark * mesh.radio.frame_ms / 1000, tallies[point].switches
            rows.append((name, mesh.relays[relay].id, f"{mbps:.2f} Mbps", f"{dark_s:g} s", switches))
            labels.setdefault(relay, name)
        return section(
            "Where it was worst",
            "Relays by the fewest layers that they served while reachable, on the first tree."
            " Diamonds are gateways.",
            draw_map(mesh, self._first_plan, fewest, hints, labels),
            layers_legend(self._top, "had an outage", "never reachable"),
            tag("h3", "The worst-served access points, ringed above"),
            table(("Access point", "Relay", "Mean rate", "Dark for", "Unasked switches"), rows),
        )

    def _lower(self, row: NDArray[Any], span: Span, value: float) -> None:
        """Lowers to `value` each column that the span touches."""
        if span[0] < span[1]:
            columns = self._columns_of(span)
            row[columns] = np.minimum(row[columns], value)

    def _columns_of(self, span: Span) -> slice:
        first, last = (
            (f - self._start) * self._columns // (self._end - self._start) for f in (span[0], span[1] - 1)
        )
        return slice(first, last + 1)

    def _chart(self, height: int, y_end: float = 1) -> Chart:
        return Chart(height, self._seconds(self._end), y_end)

    def _finish(self, chart: Chart, name: str) -> Html:
        chart.x_axis(" s")
        shown = [event for event in self._events if 0 <= event[0] <= self._seconds(self._end)]
        chart.marks(shown)
        return chart.svg(name)

    def _colour(self, layers: int) -> str:
        return layer_colour(layers, self._top)

    def _seconds(self, frame: int) -> float:
        return round((frame - self._start) * self._mesh.radio.frame_ms / 1000, 3)
