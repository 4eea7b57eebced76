"""Writes the logbook (`web.logbook`) from the page's samples. The page never waits for that disk."""

import logging
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from queue import Full, Queue
from threading import Thread

import msgspec
import numpy as np

from lanterncast.tools.web.logbook import KEPT_NIGHTS, News, Stretch, night_file, night_files
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.monitor import Monitor

STRETCH_S, LONGEST_PAUSE_S = 5, 2
"""A page that has not sampled for the second of these was stopped, and has seen nothing meanwhile."""
MOST_UNWRITTEN = 1000

log = logging.getLogger(__name__)


class Stretches:
    """Cuts the samples of one run of the page into stretches."""

    def __init__(self) -> None:
        self._page, self._told = secrets.token_hex(4), dict[str, tuple[str, str]]()
        self._start_s = self._last_s = self._unknown_s = 0.0
        self._begin(0)

    def _begin(self, at_s: float) -> None:
        self._start_s, self._peak, self._viewer_s = at_s, 0, 0.0
        self._dark_s, self._spells_s = defaultdict[str, float](float), dict[str, float]()

    def sample(self, monitor: Monitor, entries: Log, now_s: float) -> Stretch | None:
        """Returns a stretch once it is over."""
        last_s, self._last_s = self._last_s, now_s
        is_seeing = monitor.run.first_frame is not None and not monitor.is_blind
        if not (is_seeing and 0 <= now_s - last_s < LONGEST_PAUSE_S):
            ended = self._end(monitor, entries, last_s) if last_s > self._start_s else None
            self._begin(now_s)
            return ended
        darkness, points = monitor.darkness, monitor.mesh.access_points
        viewers = int(monitor.viewers[~(darkness.now | darkness.unknown)].sum())
        self._peak, self._viewer_s = max(self._peak, viewers), self._viewer_s + viewers * (now_s - last_s)
        for point in np.flatnonzero(darkness.added_s).tolist():
            self._dark_s[name := points[point].id] += float(darkness.added_s[point])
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
    def __init__(self, network: Path) -> None:
        self._network, self._stretches = network, Stretches()
        self._unwritten = Queue[Stretch](MOST_UNWRITTEN)
        self._file: Path | None = None
        self._has_warned = False
        Thread(target=self._keep_writing, name="logbook", daemon=True).start()

    def sample(self, monitor: Monitor, entries: Log) -> None:
        if stretch := self._stretches.sample(monitor, entries, time.time()):
            try:
                self._unwritten.put_nowait(stretch)
            except Full:
                self._warn("its disk does not answer")

    def _keep_writing(self) -> None:
        while True:
            try:
                self.write(self._unwritten.get())
            except OSError as error:
                self._file = None
                self._warn(str(error))

    def write(self, stretch: Stretch) -> None:
        """The first line in a file begins with a line break, in case the last one there was torn."""
        path = night_file(self._network, stretch.start_s)
        if is_first := path != self._file:
            path.parent.mkdir(mode=0o700, exist_ok=True)
            for old in night_files(self._network)[:-KEPT_NIGHTS]:
                old.unlink(missing_ok=True)
        with path.open("ab", buffering=0) as file:
            file.write(b"\n" * is_first + msgspec.json.encode(stretch) + b"\n")
        self._file, self._has_warned = path, False

    def _warn(self, why: str) -> None:
        if not self._has_warned:
            log.warning("the logbook is not being written, so `report` will lack this time: %s", why)
        self._has_warned = True
