"""A comparison in words and numbers: its tables, its notes, and its forms as JSON and CSV."""

import csv
import io
import math
from collections.abc import Iterator

from msgspec import structs

from lanterncast.emulator.comparison.estimates import (
    CONFIDENCE,
    FIGURES,
    Difference,
    Estimate,
    Figure,
    Panel,
    Series,
)
from lanterncast.emulator.comparison.results import FAILED, Comparison
from lanterncast.tools.web.report.sheets import ENCODING, as_text

READING = (
    f"Each figure is a mean ± its {CONFIDENCE:.0%} confidence interval over the seeds. A difference is "
    'paired by seed, and is "better" or "worse" only if its interval leaves out zero.'
)
_NAMES = ("mesh", "scenario", "method", "seed", "verdict")


def rows(panel: Panel) -> list[list[str]]:
    """The headings, the verdicts, and then a row for each figure."""
    table = [["", *(each.name for each in panel.series), *(each.name for each in panel.differences)]]
    table.append(["Runs", *map(_verdicts, panel.series), *[""] * len(panel.differences)])
    for figure in panel.figures:
        means = (mean_words(series.estimate(figure), figure) for series in panel.series)
        gains = (difference_words(pair.estimate(figure), figure) for pair in panel.differences)
        table.append([title_of(figure, panel), *means, *gains])
    return table


def title_of(figure: Figure, panel: Panel) -> str:
    return f"{figure.title} ({panel.left_out_words})" if figure is FIGURES[0] else figure.title


def mean_words(found: Estimate, figure: Figure) -> str:
    if len({point.value for point in found.points}) < 2:
        return _words(found, "", "runs")
    worst = min((point.value for point in found.points), key=lambda value: value * figure.better)
    return _words(found, "", "runs", f", worst {number(worst)}")


def difference_words(found: Estimate, figure: Figure) -> str:
    return _words(found, "+", "pairs", {1: ", better", -1: ", worse", 0: ""}[found.sign * figure.better])


def number(value: float, sign: str = "") -> str:
    """To three digits, but to no less than a unit or more than a thousandth."""
    decimals = min(3, max(0, 2 - math.floor(math.log10(abs(value))))) if value else 0
    return f"{value:{sign},.{decimals}f}" if round(value, decimals) else "0"


def notes(comparison: Comparison, earlier: Comparison | None) -> Iterator[str]:
    """What must be read beside the tables."""
    for each, whose in ((comparison, "the"), (earlier, "the earlier comparison's")):
        if each and len(each.results) < each.runs:
            yield f"Only {len(each.results):,} of {whose} {each.runs:,} runs are over."
        if each and (crashed := sum(result.verdict == "crashed" for result in each.results)):
            yield f"{crashed:,} of {whose} runs crashed. They have no figures, so no mean counts them."
        if each and (broken := sum(result.verdict == "broken" for result in each.results)):
            yield f"{broken:,} of {whose} runs broke a promise. The means count their void rates too."
    if earlier:
        same = "the same" if earlier.build == comparison.build else f"{earlier.release} ({earlier.build})"
        yield f"The build is {comparison.release} ({comparison.build}), and before it was {same}."
        before = structs.asdict(earlier.settings)
        for name, value in structs.asdict(comparison.settings).items():
            yield from [f"The setting {name} is {value}, and before it was {before[name]}."] * (
                value != before[name]
            )


def as_plain_text(panels: list[Panel]) -> Iterator[str]:
    """A terminal is narrow, so the differences come below the means."""
    for panel in panels:
        table, split = rows(panel), 1 + len(panel.series)
        yield panel.title
        yield from _aligned([row[:split] for row in table])
        if panel.differences:
            yield from _aligned([[row[0], *row[split:]] for row in (table[0], *table[2:])])


def _aligned(table: list[list[str]]) -> Iterator[str]:
    """What a title has in brackets ends its line."""
    titles = [row[0].partition(" (") for row in table]
    cells = [[title, *row[1:]] for (title, _, _), row in zip(titles, table, strict=True)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row, (_, bracket, remark) in zip(cells, titles, strict=True):
        yield f"  {'   '.join(map(str.ljust, row, widths))}{bracket}{remark}".rstrip()
    yield ""


def as_builtins(comparison: Comparison, panels: list[Panel]) -> dict[str, object]:
    def figures(column: Series | Difference, panel: Panel) -> dict[str, object]:
        found = {figure.key: column.estimate(figure._replace(scale=1)) for figure in panel.figures}
        return {
            key: {"mean": each.mean, "margin": each.margin, "count": len(each.points), "out_of": each.out_of}
            for key, each in found.items()
        }

    cases = [
        {
            "case": panel.title,
            "means": {
                each.name: {"verdicts": each.verdicts, **figures(each, panel)} for each in panel.series
            },
            "differences": {each.name: figures(each, panel) for each in panel.differences},
        }
        for panel in panels
    ]
    failed = [
        {name: getattr(result, name) for name in (*_NAMES, "problem", "record")}
        for result in comparison.results
        if result.verdict in FAILED
    ]
    counts = {"runs": comparison.runs, "finished": len(comparison.results)}
    return {"build": comparison.build, **counts, "cases": cases, "failed": failed}


def runs_csv(comparison: Comparison) -> bytes:
    """The first column only counts, since some readers leave the byte-order mark in its heading."""
    keys = list(
        dict.fromkeys([FIGURES[0].key, *(key for each in comparison.results for key in each.figures)])
    )
    sheet = csv.writer(text := io.StringIO())
    sheet.writerow(["run", *_NAMES, *keys, "problem", "record"])
    for count, result in enumerate(comparison.results, 1):
        cells = [*(getattr(result, name) for name in _NAMES), *map(result.figures.get, keys)]
        cells += [result.problem, result.record]
        sheet.writerow([count, *(as_text(cell) if isinstance(cell, str) else cell for cell in cells)])
    return text.getvalue().encode(ENCODING)


def _verdicts(series: Series) -> str:
    return ", ".join(f"{count:,} {verdict}" for verdict, count in series.verdicts.items()) or "none"


def _words(found: Estimate, sign: str, things: str, remark: str = "") -> str:
    if found.mean is None:
        return "no pairs" if things == "pairs" else "not measured"
    margin = "" if found.margin is None else f" ± {number(found.margin)}"
    some = f" (of {len(found.points):,} {things} in {found.out_of:,})" * (len(found.points) < found.out_of)
    return f"{number(found.mean, sign)}{margin}{remark}{some}"
