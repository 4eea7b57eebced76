"""Writes the logbook (`web.logbook`) from the page's samples. The page never waits for that disk."""

import secrets
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from pathlib import Path
from threading import Event, Thread

import msgspec
import numpy as np

from lanterncast.tools.web.logbook import KEPT_NIGHTS, News, Stretch, night_file, night_files
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.run import Ailment
from lanterncast.tools.web.operator.tallies import NEWS_S

STRETCH_S, LONGEST_PAUSE_S = 5, 2
"""A page that has not sampled for the second of these was stopped, and has seen nothing meanwhile."""
MOST_UNWRITTEN = 10_000
"""Stretches, which is a whole night."""


class Stretches:
    """Cuts the samples of one run of the page into stretches."""

    def __init__(self) -> None:
        self._page, self._told = secrets.token_hex(4), dict[str, tuple[str, str]]()
        self._start_s = self._last_s = self._unknown_s = 0.0
        self._away_s: tuple[float, float] | None = None
        self._begin(0)

    def _begin(self, at_s: float) -> None:
        self._start_s, self._peak, self._viewer_s = at_s, 0, 0.0
        self._dark_s, self._spells_s = defaultdict[str, float](float), dict[str, float]()
        self._late_s = defaultdict[str, float](float)

    def sample(self, monitor: Monitor, entries: Log, now_s: float) -> Stretch | None:
        """Returns a stretch once it is over."""
        last_s, self._last_s = self._last_s, now_s
        is_seeing = monitor.run.first_frame is not None and not monitor.is_blind
        if not (is_seeing and 0 <= now_s - last_s < LONGEST_PAUSE_S):
            ended = self._end(monitor, entries, last_s) if last_s > self._start_s else None
            goes_on = self._away_s and self._away_s[1] == last_s
            self._away_s = self._away_s[0] if self._away_s and goes_on else last_s or now_s, now_s
            self._begin(now_s)
            return ended
        darkness, points = monitor.darkness, monitor.mesh.access_points
        viewers = int(monitor.viewers[~(darkness.now | darkness.unknown)].sum())
        self._peak, self._viewer_s = max(self._peak, viewers), self._viewer_s + viewers * (now_s - last_s)
        for point in np.flatnonzero(darkness.added_s).tolist():
            self._dark_s[name := points[point].id] += float(darkness.added_s[point])
            if (late_s := float(darkness.added_s[point]) - (now_s - last_s)) > NEWS_S:
                self._late_s[name] += late_s
            self._spells_s[name] = max(self._spells_s.get(name, 0), round(float(darkness.length_s[point]), 2))
        if now_s - self._start_s < STRETCH_S:
            return None
        ended = self._end(monitor, entries, now_s)
        self._begin(now_s)
        return ended

    def _end(self, monitor: Monitor, entries: Log, end_s: float) -> Stretch:
        before_s, self._unknown_s = self._unknown_s, round(monitor.known.unknown_ap_s, 1)
        return Stretch(
            round(self._start_s, 2),
            round(end_s, 2),
            monitor.mesh.name,
            self._peak,
            round(self._viewer_s, 1),
            {name: round(dark_s, 2) for name, dark_s in self._dark_s.items()},
            self._spells_s,
            {promise.name: promise.figure for promise in monitor.promises() if promise.state == "broken"},
            tuple(sorted({word.release.version for word in monitor.belief.releases})),
            tuple(self._news(monitor, entries)),
            round(self._unknown_s - before_s, 1),
            {name: round(late_s, 2) for name, late_s in self._late_s.items()},
            self._away_s if self._late_s else None,
        )

    def _news(self, monitor: Monitor, entries: Log) -> Iterator[News]:
        """Yields the entries that are new, or have been reworded as their cost grew."""
        told, self._told, alike = self._told, {}, Counter[str]()
        for entry in entries.entries():
            alike[key := f"{self._page} {entry.seconds} {entry.tone}"] += 1
            self._told[key := f"{key} {alike[key]}"] = entry.text, entry.cost
            if told.get(key) != self._told[key]:
                at_s = self._last_s - monitor.now_s + (entry.seconds or monitor.now_s)
                yield News(key, round(at_s, 2), entry.text, entry.cost)


class LogbookWriter:
    """What cannot be written waits, and the page lists that as a failure until it has been."""

    def __init__(self, network: Path, began_s: float) -> None:
        """`began_s` is the network's frame 0. The page's own clock may be wrong, so it dates nothing."""
        self._network, self._began_s, self._stretches = network, began_s, Stretches()
        self._unwritten, self._has_more = deque[Stretch](), Event()
        self._file: Path | None = None
        self._trouble, self._now_s = "", 0.0
        Thread(target=self._keep_writing, name="logbook", daemon=True).start()

    def sample(self, monitor: Monitor, entries: Log) -> None:
        self._now_s = self._began_s + monitor.now_s
        stretch = self._stretches.sample(monitor, entries, self._now_s)
        if stretch and len(self._unwritten) < MOST_UNWRITTEN:
            self._unwritten.append(stretch)
            self._has_more.set()

    def ailments(self) -> list[Ailment]:
        """Any thread may ask."""
        try:
            unsaved_s = self._now_s - self._unwritten[0].end_s
        except IndexError:
            return []
        why = self._trouble or "its disk does not answer" * (unsaved_s > STRETCH_S)
        return [Ailment("record", "", f"the logbook cannot be written: {why}", unsaved_s)] if why else []

    def _keep_writing(self) -> None:
        while self._has_more.wait():
            self._has_more.clear()
            self.write_waiting()

    def write_waiting(self) -> None:
        try:
            while self._unwritten:
                self.write(self._unwritten[0])
                self._unwritten.popleft()
            self._trouble = ""
        except OSError as error:
            self._file, self._trouble = None, error.strerror or str(error)

    def write(self, stretch: Stretch) -> None:
        """The first line in a file begins with a line break, in case the last one there was torn."""
        path = night_file(self._network, stretch.start_s)
        if is_first := path != self._file:
            path.parent.mkdir(mode=0o700, exist_ok=True)
            for old in night_files(self._network)[:-KEPT_NIGHTS]:
                old.unlink(missing_ok=True)
        with path.open("ab") as file:
            file.write(b"\n" * is_first + msgspec.json.encode(stretch) + b"\n")
        self._file = path
