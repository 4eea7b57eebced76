"""A night's audience as CSV. The record has only counts of viewers, so these can hold no address."""

import csv
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.tools.web.report.night import Hours, Night, Period, Run

_HEADINGS = {
    "places.csv": "access_point,relay,viewers_peak,viewers_darkened,dark_s,mean_mbps,viewer_hours",
    "times.csv": "began_at,start_s,air_s,viewers_peak,dark_viewers_peak,viewers_mean,viewer_hours",
    "places-by-time.csv": "access_point,began_at,start_s,viewer_hours",
}
ENCODING = "utf-8-sig"
"""Without the mark, Excel takes a file for the local code page."""
_MONTHS = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_TAKEN_FOR_A_VALUE = re.compile(
    rf"^(?=[\W\d_]|(?:true|false)\s*$|(?:{_MONTHS})[a-z]*\W*\d)|(?<=[;\t\r\n])(?=[\s\"]*[-=+@])",
    re.IGNORECASE,
)
"""A formula, number, date or truth value. Some spreadsheets also begin a cell after a semicolon or a tab."""

_Row = Iterable[object]


def check_folder(folder: Path) -> None:
    """Only an earlier report's sheets are ever written over."""
    if not (folder.is_dir() or (folder.parent.is_dir() and not folder.exists())):
        raise UserError(f"--csv: {folder if folder.exists() else folder.parent} is not a folder")
    for name, headings in _HEADINGS.items():
        if (path := folder / name).exists():
            with path.open("rb") as file:
                if file.read(len(opening := headings.encode(ENCODING))) not in (b"", opening):
                    raise UserError(f"{path} exists and is not a report's; choose another folder with --csv")


def write_sheets(night: Night[Run], folder: Path) -> list[Path]:
    folder.mkdir(exist_ok=True)
    qualities = ["hours_dark", *(f"hours_at_layer_{layer}" for layer in range(1, night.top + 1))]
    sheets = _places(night), _times(night), _places_by_time(night)
    for (name, headings), rows in zip(_HEADINGS.items(), sheets, strict=True):
        with (folder / name).open("w", encoding=ENCODING, newline="") as file:
            sheet = csv.writer(file)
            sheet.writerow([*headings.split(","), *qualities])
            sheet.writerows(rows)
    return [folder / name for name in _HEADINGS]


def _places(night: Night[Run]) -> Iterator[_Row]:
    for name, place in night.places.items():
        mbps = "" if place.mean_mbps is None else _number(place.mean_mbps)
        figures = place.peak, place.darkened, _number(place.dark_s), mbps
        yield as_text(name), as_text(place.relay), *figures, *_hours(place.hours)


def _times(night: Night[Run]) -> Iterator[_Row]:
    means = night.mean_viewers.sum(axis=1)
    for at, period in enumerate(night.periods):
        figures = _number(night.air_s[at]), night.peaks[at], night.dark_peaks[at], _number(means[at])
        yield *_when(period), *figures, *_hours(night.hours[at])


def _places_by_time(night: Night[Run]) -> Iterator[_Row]:
    whens = list(map(_when, night.periods))
    for name in night.places:
        text = as_text(name)
        yield from ((text, *whens[at], *_hours(hours)) for at, hours in night.hours_at(name))


def _when(period: Period) -> tuple[str, int]:
    return period.began_at.isoformat() if period.began_at else "", period.start_s


def _hours(hours: Hours) -> Iterable[str]:
    each = hours.tolist()
    return map(_number, [sum(each), *each])


def _number(value: float) -> str:
    return f"{value:.8f}".rstrip("0").rstrip(".") if value > 0 else "0"


def as_text(name: str) -> str:
    return _TAKEN_FOR_A_VALUE.sub("'", name)
