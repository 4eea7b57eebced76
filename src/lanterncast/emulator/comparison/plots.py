"""A comparison's page. It plots each figure's runs and means, and beside them the paired differences."""

import math
from collections.abc import Iterator, Sequence
from itertools import cycle
from typing import NamedTuple

from lanterncast.emulator.comparison import tables
from lanterncast.emulator.comparison.estimates import Estimate, Figure, Panel
from lanterncast.emulator.comparison.results import FAILED, Comparison
from lanterncast.tools.web.report.charts import WIDTH, round_step
from lanterncast.tools.web.report.page import BAD, Html, counted, legend, page, section, table, tag

_COLOURS = ("#ffb547", "#7f9cff", "#2dc4b0", "#d98cff", "#8fd0ff", "#e8e07a")
_BETTER, _UNSURE = "#4cd9a4", "#98a4c0"
_ROW, _AXIS, _GAP = 42, 20, 50
"""In pixels."""


class _Row(NamedTuple):
    name: str
    words: str
    colour: str
    estimate: Estimate


def comparison_page(comparison: Comparison, earlier: Comparison | None, panels: Sequence[Panel]) -> str:
    caveats = (tag("p", note, class_="caveat") for note in tables.notes(comparison, earlier))
    dots = "A bar is an interval. A dot is a run or a pair, with a red ring if a promise was broken."
    key = legend([(BAD, "worse"), (_BETTER, "better"), (_UNSURE, "may be chance")])
    parts = [section("How to read this", f"{tables.READING} {dots}", *caveats, key), *_troubles(comparison)]
    for number, panel in enumerate(panels):
        headings, *rows = tables.rows(panel)
        plots = tag("div", *(_plot(panel, figure) for figure in panel.figures), class_="scrolls")
        shown = section(panel.title, "", table(["Figure", *headings[1:]], rows), plots)
        parts.append(tag("details", tag("summary", tag("b", panel.title)), shown) if number else shown)
    runs = f"{counted(len(comparison.results), 'simulated run')} of lanterncast {comparison.release}"
    return page("Comparison", f"{runs}, build {comparison.build}", parts)


def _troubles(comparison: Comparison) -> Iterator[Html]:
    if troubled := [each for each in comparison.results if each.verdict != "kept"]:
        rows = ((each.name, each.verdict, each.problem, each.record) for each in troubled)
        note = "" if any(each.record for each in troubled) else "--records failed keeps their records."
        yield section(
            "Runs that did not keep every promise", note, table(("Run", "Verdict", "Why", "Record"), rows)
        )


def _plot(panel: Panel, figure: Figure) -> Html:
    means, gains = [], []
    for series, colour in zip(panel.series, cycle(_COLOURS)):
        found = series.estimate(figure)
        means.append(_Row(series.name, tables.mean_words(found, figure), colour, found))
    for pair in panel.differences:
        found = pair.estimate(figure)
        colour = {1: _BETTER, -1: BAD, 0: _UNSURE}[found.sign * figure.better]
        gains.append(_Row(pair.name, tables.difference_words(found, figure), colour, found))
    width, rows = (WIDTH - _GAP) / 2 if gains else WIDTH - _GAP / 2, len(means)
    shapes = [*_strips(means, _GAP / 4, width - _GAP / 4, rows)]
    shapes += _strips(gains, width + _GAP, width - _GAP / 4, rows) if gains else []
    title = f"{tables.title_of(figure, panel)}: {'higher' if figure.better > 0 else 'lower'} is better"
    box = f"0 0 {WIDTH} {rows * _ROW + _AXIS}"
    return Html(tag("h3", title) + tag("svg", *shapes, viewBox=box, role="img", aria_label=title))


def _strips(rows: Sequence[_Row], left: float, width: float, room: int) -> Iterator[Html]:
    """A strip for each row, on one axis that takes in zero."""
    values = [0, *(point.value for row in rows for point in row.estimate.points)]
    values += [end for row in rows for end in _interval(row.estimate)]
    step = round_step(max(values) - min(values) or 1, 7)
    first, last = math.floor(min(values) / step), math.ceil(max(values) / step)
    last, bottom = max(last, first + 1), room * _ROW

    def x(value: float) -> float:
        return round(left + (value / step - first) / (last - first) * width, 1)

    for tick in range(first, last + 1):
        at = x(tick * step)
        yield tag("line", x1=at, x2=at, y1=14, y2=bottom, class_="grid" if tick else "mark")
        yield tag("text", f"{tick * step:g}", x=at, y=bottom + 13, text_anchor="middle")
    for number, row in enumerate(rows):
        y = (number + (room - len(rows)) / 2) * _ROW + 30
        yield tag(
            "text", f"{row.name}: {row.words}", x=left + 4, y=y - 12, class_="label", style="font-size:11px"
        )
        if ends := _interval(row.estimate):
            yield tag(
                "line",
                x1=x(ends[0]),
                x2=x(ends[1]),
                y1=y,
                y2=y,
                stroke=row.colour,
                stroke_width=12,
                opacity=0.3,
            )
        for value, results in row.estimate.points:
            failed = any(each.verdict in FAILED for each in results)
            hint = tag(
                "title", f"{results[0].name}: {tables.number(value)}{', with a broken promise' * failed}"
            )
            ring = {"stroke": BAD, "stroke_width": 2, "r": 4.5} if failed else {"r": 3}
            yield tag("circle", hint, cx=x(value), cy=y, fill=row.colour, fill_opacity=0.75, **ring)
        if row.estimate.mean is not None:
            at = x(row.estimate.mean)
            yield tag("line", x1=at, x2=at, y1=y - 9, y2=y + 9, class_="tick", stroke_width=2)


def _interval(found: Estimate) -> tuple[float, ...]:
    return (
        ()
        if found.mean is None or found.margin is None
        else (found.mean - found.margin, found.mean + found.margin)
    )
