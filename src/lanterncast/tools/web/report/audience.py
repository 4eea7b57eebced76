"""The sections about a night's audience."""

from collections.abc import Iterator
from datetime import datetime, timedelta

import numpy as np

from lanterncast.tools.web.report.charts import Chart
from lanterncast.tools.web.report.night import Hours, Night, Run
from lanterncast.tools.web.report.page import (
    BAD,
    Html,
    counted,
    duration,
    layer_colour,
    legend,
    section,
    table,
    tag,
    tiles,
)

PLACES_SHOWN = 12
PEAK = "#e9edf7"
_LABEL_STEPS_S = (1, 5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 86_400)
_MOST_LABELS = 14


def when(night: Night[Run]) -> str:
    """Such as "Friday 8 January 2027, 19:30 to 23:05 (UTC+01:00)"."""
    if not (dated := [(run.began_at, run.seconds) for run in night.runs if run.began_at]):
        return "no date on record"
    began = dated[0][0]
    ended = (dated[-1][0] + timedelta(seconds=dated[-1][1])).astimezone(began.tzinfo)
    clock = "%H:%M:%S" if ended - began < timedelta(minutes=10) else "%H:%M"
    day = "" if ended.date() == began.date() else f"{ended:%A %-d %B}, "
    undated = len(night.runs) - len(dated)
    before = f", after {counted(undated, 'run')} with no date on record" * bool(undated)
    return f"{began:%A %-d %B %Y}, {began:{clock}} to {day}{ended:{clock}} ({began:%Z}){before}"


def figures(night: Night[Run]) -> list[tuple[str, str]]:
    run, places, hours = night.busiest, night.places.values(), night.hours.sum()
    if not hours:
        return [("Peak audience", "nobody watched")]
    peak = f"{duration(run.peak_s)} into {run.name if night.runs[1:] else 'the run'}"
    if run.began_at:
        peak = f"{run.began_at + timedelta(seconds=run.peak_s):%H:%M:%S}"
    darkened = [place.darkened for place in places if place.darkened]
    dark_hours, short_hours = night.hours[:, 0].sum(), sum(place.short_hours for place in places)
    dark = f"{counted(sum(darkened), 'viewer')} at {counted(len(darkened), 'access point')}"
    return [
        ("Peak audience", f"{counted(run.peak, 'viewer')}, at {peak}"),
        ("Viewer-hours", _amount(hours)),
        ("Sat in the dark", f"{dark}, for {_viewer_time(dark_hours)} in all" if darkened else "nobody"),
        ("Had all that they could use", f"{_share(1 - (dark_hours + short_hours) / hours)} of the time"),
        ("Mean over viewers", f"{sum(place.mbps_hours for place in places) / hours:.2f} Mbps"),
        ("Places with viewers", f"{sum(place.peak > 0 for place in places):,} of {len(places):,}"),
    ]


def audience_sections(night: Night[Run]) -> Iterator[Html]:
    if not night.hours.any():
        yield section("The audience", "The record has no viewers, scripted or real.")
        return
    key = legend((layer_colour(k, night.top), _quality(k)) for k in range(night.top, -1, -1))
    yield section(
        "The audience",
        "Scripted and real viewers count alike. None gets more layers than its device can use.",
        tiles(figures(night)),
        tag("div", *_by_time(night), class_="scrolls"),
        key,
        *_by_quality(night),
        *_by_place(night),
    )
    if darkened := [(name, place) for name, place in night.places.items() if place.darkened]:
        darkened.sort(key=lambda entry: (-entry[1].hours[0], -entry[1].darkened))
        rows = (
            (name, f"{place.darkened:,}", duration(place.dark_s), _viewer_time(place.hours[0]))
            for name, place in darkened[:PLACES_SHOWN]
        )
        note = "Viewers who are disconnected, as by their relay's death, are counted but add no time."
        note += f" These are the worst of {len(darkened):,}." * (len(darkened) > PLACES_SHOWN)
        yield section(
            "Who sat in the dark", note, table(("Access point", "Viewers", "Dark for", "In all"), rows)
        )


def _by_time(night: Night[Run]) -> Iterator[Html]:
    def chart(height: int, most: int) -> Chart:
        made = Chart(height, len(night.periods), most)
        made.y_axis(whole=True)
        made.x_labels(_labels(night))
        return made

    step = {1: "second", 60: "minute", 3600: "hour"}.get(night.step_s, duration(night.step_s))
    everyone = chart(170, night.peaks.max())
    everyone.stack((band, layer_colour(k, night.top)) for k, band in enumerate(night.mean_viewers.T))
    everyone.curve(np.where(night.air_s, night.peaks, np.nan), PEAK)
    yield everyone.svg(f"By time: the mean of each {step} by layers, under a line for the most at once")
    if night.dark_peaks.any():
        dark = chart(70, night.dark_peaks.max())
        dark.stack([(night.dark_peaks, BAD)])
        yield dark.svg("Viewers in the dark, the most at once")


def _labels(night: Night[Run]) -> Iterator[tuple[float, str]]:
    least_s = max(night.step_s, len(night.periods) * night.step_s / _MOST_LABELS)
    fitting = (step for step in _LABEL_STEPS_S if step >= least_s and not step % night.step_s)
    step_s = next(fitting, _LABEL_STEPS_S[-1])
    clock = "%H:%M:%S" if step_s < 60 else "%H:%M" if step_s < 21_600 else "%-d %b %H:%M"
    for at, (start_s, began_at) in enumerate(night.periods):
        if not (_seconds_of_day(began_at) if began_at else start_s) % step_s < night.step_s:
            continue
        yield at, f"{began_at:{clock}}" if began_at else f"{start_s} s" if step_s < 60 else duration(start_s)


def _seconds_of_day(moment: datetime) -> int:
    return 3600 * moment.hour + 60 * moment.minute + moment.second


def _by_quality(night: Night[Run]) -> Iterator[Html]:
    hours = night.hours.sum(axis=0)
    rows = (
        _bar(
            night,
            _quality(k),
            hours * (np.arange(len(hours)) == k),
            hours.max(),
            _share(hours[k] / hours.sum()),
        )
        for k in range(night.top, -1, -1)
    )
    yield tag("h3", "By quality: viewer-hours, and their share")
    yield tag("div", *rows, class_="bars")


def _by_place(night: Night[Run]) -> Iterator[Html]:
    places = sorted(night.places.items(), key=lambda entry: -entry[1].hours.sum())[:PLACES_SHOWN]
    most = places[0][1].hours.sum()
    rows = (_bar(night, name, each.hours, most, f"peak {each.peak:,}") for name, each in places if each.peak)
    yield tag("h3", "By place: viewer-hours at the busiest access points")
    yield tag("div", *rows, class_="bars")


def _bar(night: Night[Run], name: str, hours: Hours, most: float, more: str) -> Html:
    parts = (
        tag(
            "i",
            style=f"width:{part / most:.2%};background:{layer_colour(k, night.top)}",
            title=f"{_quality(k)}: {_viewer_time(part)}",
        )
        for k, part in enumerate(hours)
        if part
    )
    return Html(tag("b", name) + tag("div", *parts) + tag("span", _amount(hours.sum())) + tag("span", more))


def _quality(layers: int) -> str:
    return counted(layers, "layer") if layers else "dark"


def _amount(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else np.format_float_positional(value, 3, False, False, "-")


def _viewer_time(hours: float) -> str:
    return f"{_amount(hours)} viewer-hours" if hours >= 1 else f"{_amount(hours * 3600)} viewer-seconds"


def _share(share: float) -> str:
    """Neither all nor nothing, unless it is."""
    return (
        "under 0.1%"
        if 1e-9 < share < 0.001
        else "over 99.9%"
        if 0.999 < share < 1 - 1e-9
        else f"{abs(share):.1%}"
    )
