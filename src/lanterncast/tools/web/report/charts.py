"""SVG charts that share one width, so that stacked ones line up."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.tools.web.report.page import Html, tag

WIDTH, LEFT, RIGHT, ABOVE, BELOW = 1060, 46, 14, 16, 20
PLOT_WIDTH = WIDTH - LEFT - RIGHT


def round_step(span: float, count: int) -> float:
    """1, 2 or 5 times a power of ten that cuts `span` into at most `count` parts."""
    power = 10.0 ** math.floor(math.log10(span / count))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor * count >= span)


class Chart:
    """x runs from 0 to `x_end` and y from 0 to `y_end`. Later things are drawn over earlier ones."""

    def __init__(self, height: int, x_end: float, y_end: float = 1) -> None:
        self._height, self._x_end, self._y_end = height, x_end, y_end
        self._parts: list[Html] = []

    def x(self, value: float) -> float:
        return round(LEFT + value / self._x_end * PLOT_WIDTH, 1)

    def y(self, value: float) -> float:
        return round(ABOVE + (1 - value / self._y_end) * self._height, 1)

    def y_axis(self, unit: str = "", whole: bool = False) -> None:
        step = max(round_step(self._y_end, max(2, self._height // 32)), whole)
        for value in np.arange(0, self._y_end * 1.0001, step).tolist():
            y = self.y(value)
            self._parts.append(tag("line", x1=LEFT, x2=WIDTH - RIGHT, y1=y, y2=y, class_="grid"))
            self._parts.append(tag("text", f"{_short(value)}{unit}", x=LEFT - 6, y=y + 4, text_anchor="end"))

    def x_axis(self, unit: str = "", whole: bool = False) -> None:
        for value in np.arange(0, self._x_end * 1.0001, max(round_step(self._x_end, 14), whole)).tolist():
            place = {"x": self.x(value), "y": self.y(0) + 15, "text_anchor": "middle"}
            self._parts.append(tag("text", f"{value:g}{unit}", **place))

    def x_labels(self, labels: Iterable[tuple[float, str]]) -> None:
        """One that would touch the one before, or the right edge, is left out."""
        free_from = 0.0
        for value, label in labels:
            if free_from <= (x := self.x(value)) <= WIDTH - 3 * len(label):
                self._parts.append(tag("line", x1=x, x2=x, y1=self.y(0), y2=self.y(0) + 4, class_="grid"))
                self._parts.append(tag("text", label, x=x, y=self.y(0) + 15, text_anchor="middle"))
                free_from = x + 7 * len(label) + 12

    def curve(self, values: NDArray[Any], colour: str) -> None:
        """One value for each equal part of x. NaN leaves a gap."""
        moves, pen_down, step = [], False, self._x_end / len(values)
        for start, end, value in _runs(values):
            if not math.isnan(value):
                moves.append(
                    f"{'L' if pen_down else 'M'}{self.x(start * step)} {self.y(value)}H{self.x(end * step)}"
                )
            pen_down = not math.isnan(value)
        self._parts.append(tag("path", d="".join(moves), stroke=colour, class_="curve"))

    def stack(self, bands: Iterable[tuple[NDArray[Any], str]]) -> None:
        """Bands from the bottom up, each with one thickness for each equal part of x."""
        tops, areas = 0, []
        for thickness, colour in bands:
            tops, step = tops + thickness, self._x_end / len(thickness)
            edge = "".join(f"V{self.y(top)}H{self.x(end * step)}" for _, end, top in _runs(np.asarray(tops)))
            if thickness.any():
                areas.append(
                    tag("path", d=f"M{LEFT} {self.y(0)}{edge}V{self.y(0)}z", fill=colour, class_="cells")
                )
        self._parts += reversed(areas)

    def cells(self, grid: NDArray[Any], colour_of: Callable[[int], str | None]) -> None:
        """Fills the plot with a table of small integers, its first row at the top."""
        shapes: dict[int, list[str]] = {}
        for row, values in enumerate(grid):
            for start, end, value in _runs(values):
                shapes.setdefault(value, []).append(f"M{start} {row}h{end - start}v1H{start}z")
        paths = (
            tag("path", d="".join(d), fill=colour) for k, d in shapes.items() if (colour := colour_of(k))
        )
        scale = f"scale({PLOT_WIDTH / grid.shape[1]:.5f} {self._height / max(1, len(grid)):.5f})"
        self._parts.append(tag("g", *paths, transform=f"translate({LEFT} {ABOVE}) {scale}", class_="cells"))

    def row_names(self, names: Sequence[str]) -> None:
        for row, name in enumerate(names):
            y = ABOVE + (row + 0.5) * self._height / len(names) + 4
            short = name if len(name) <= 6 else f"…{name[-5:]}"
            self._parts.append(tag("text", short, tag("title", name), x=LEFT - 6, y=y, text_anchor="end"))

    def bar(self, at: float, value: float, colour: str, hint: str) -> None:
        place = {"x1": self.x(at), "x2": self.x(at), "y1": self.y(0) + 1, "y2": self.y(value) - 1}
        self._parts.append(tag("line", tag("title", hint), stroke=colour, stroke_width=2, **place))

    def marks(self, marks: Iterable[tuple[float, str, str]]) -> None:
        """Each is an x, a short label and a hint. Marks that fall on one pixel share a tick.

        A label that would touch the one before is left out, and so is its line across the plot.
        """
        free_from = 0.0
        for x, group in groupby(marks, lambda mark: round(self.x(mark[0]))):
            _, labels, hints = zip(*group, strict=True)
            label, hint = labels[0], "; ".join(hints)
            tick = {"x1": x, "x2": x, "y1": ABOVE - 3, "y2": ABOVE + 5}
            self._parts.append(tag("line", tag("title", hint), class_="tick", **tick))
            if x >= free_from:
                self._parts.append(tag("line", x1=x, x2=x, y1=ABOVE, y2=self.y(0), class_="mark"))
                self._parts.append(
                    tag("text", label, tag("title", hint), x=x, y=ABOVE - 5, text_anchor="middle")
                )
                free_from = x + 7 * len(label) + 12

    def svg(self, name: str) -> Html:
        box = f"0 0 {WIDTH} {self._height + ABOVE + BELOW}"
        return Html(tag("h3", name) + tag("svg", *self._parts, viewBox=box, role="img", aria_label=name))


def _short(value: float) -> str:
    """An axis has room for five digits."""
    return f"{value / 1e6:g}M" if value >= 1e6 else f"{value / 1e3:g}k" if value >= 1e5 else f"{value:g}"


def _runs(values: NDArray[Any]) -> Iterable[tuple[int, int, Any]]:
    """The start, end and value of each run of equal values."""
    starts = [0, *(np.flatnonzero(values[1:] != values[:-1]) + 1).tolist()]
    return zip(starts, [*starts[1:], len(values)], values[starts].tolist(), strict=True)
