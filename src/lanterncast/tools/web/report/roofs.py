"""The report of a night on real roofs, from the page's logbook. No record exists there to audit.

Invariant: it counts only what a page saw, or roofs later accounted for, and that once however many pages did.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.tools.web.logbook import News, Stretch
from lanterncast.tools.web.report.page import counted, duration, page, section, table, tag, tiles

LEAST_GAP_S, MOST_LISTED = 1, 50
TOGETHER_S = 2
"""Two pages date one event within so long of each other."""
NOT_JUDGED = (
    "Collisions: no node can count them.",
    "The epochs and layers in each packet: only the committed plans were checked.",
    "The base layer within 3 s: darkness is as the relays reported it, to about a second, and a path may "
    "have been gone before any node knew.",
    "What viewers saw: their number is a relay's estimate, unless the page reaches its viewer server.",
)

_decode = msgspec.json.Decoder(Stretch).decode


class RoofsNight:
    def __init__(self, files: Iterable[Path]) -> None:
        self.damaged_lines = 0
        stretches = sorted((each for file in files for each in self._read(file)), key=lambda s: s.start_s)
        if not stretches:
            raise UserError("the logbook is empty; `lanterncast page` writes it while a controller answers")
        self.mesh, self.start_s, self.end_s = stretches[-1].mesh, stretches[0].start_s, stretches[0].start_s
        self.gaps: list[tuple[float, float]] = []
        self.peak_viewers, self.viewer_s, self.unknown_s = 0, 0.0, 0.0
        self.dark_s, self.spells_s = defaultdict[str, float](float), defaultdict[str, float](float)
        self.broken: dict[str, str] = {}
        self.releases: set[str] = set()
        self.news: dict[str, News] = {}
        self._counted = defaultdict[str, dict[float, float]](dict)
        """By access point and time, the darkness that no late account has repeated yet."""
        self._passed_over = stretches[0]
        """Of the stretches that overlapped one that counts, that which reaches furthest."""
        for stretch in stretches:
            self._add(stretch)
        self._count(self._passed_over, self.end_s, self._passed_over.end_s)

    def _read(self, file: Path) -> Iterator[Stretch]:
        with file.open("rb") as lines:
            for line in filter(bytes.strip, lines):
                try:
                    yield _decode(line)
                except (msgspec.DecodeError, UnicodeError):
                    self.damaged_lines += 1

    def _add(self, stretch: Stretch) -> None:
        """Where two pages saw the same time, the stretch that began first counts. The other fills gaps."""
        self.broken |= stretch.broken
        self.news |= {each.key: each for each in stretch.news}
        if stretch.start_s < self.end_s - LEAST_GAP_S / 10:
            self._passed_over = max(self._passed_over, stretch, key=lambda each: each.end_s)
        elif stretch.end_s > stretch.start_s:
            self._count(self._passed_over, self.end_s, min(self._passed_over.end_s, stretch.start_s))
            if stretch.start_s > self.end_s + LEAST_GAP_S:
                self.gaps.append((self.end_s, stretch.start_s))
            self._count(stretch, stretch.start_s, stretch.end_s)

    def _count(self, stretch: Stretch, from_s: float, until_s: float) -> None:
        """A part of a stretch has its share of the totals."""
        if until_s <= from_s:
            return
        share = (until_s - from_s) / (stretch.end_s - stretch.start_s)
        self.end_s, self.peak_viewers = until_s, max(self.peak_viewers, stretch.peak_viewers)
        self.viewer_s += share * stretch.viewer_s
        self.unknown_s += share * stretch.unknown_s
        self.releases.update(stretch.releases)
        for name, dark_s in stretch.dark_s.items():
            new_s = share * dark_s - self._repeated_s(
                name, share * stretch.late_s.get(name, 0), stretch.away_s
            )
            self.dark_s[name] += new_s
            self._counted[name][(from_s + until_s) / 2] = max(0, new_s)
            self.spells_s[name] = max(self.spells_s[name], stretch.longest_spell_s.get(name, 0))

    def _repeated_s(self, name: str, late_s: float, away_s: tuple[float, float] | None) -> float:
        """Returns how much of what a page learnt late was counted by another while it was away."""
        counted, left_s = self._counted[name], late_s
        for at_s in [at_s for at_s in counted if away_s[0] <= at_s <= away_s[1]] if away_s and late_s else ():
            taken_s = min(left_s, counted[at_s])
            counted[at_s], left_s = counted[at_s] - taken_s, left_s - taken_s
        return late_s - left_s

    @property
    def unseen_s(self) -> float:
        return sum(end_s - start_s for start_s, end_s in self.gaps)

    @property
    def darkest(self) -> list[tuple[str, float, float]]:
        """Each access point that was dark, with its total and its longest spell."""
        found = ((name, total, min(total, self.spells_s[name])) for name, total in self.dark_s.items())
        return sorted((each for each in found if each[1] > 0), key=lambda each: -each[1])

    @property
    def events(self) -> list[News]:
        """Oldest first, and each once however many pages logged it."""
        found, last = list[News](), dict[str, News]()
        for each in sorted(self.news.values(), key=lambda each: each.at_s):
            twin = last.get(each.text)
            if not twin or each.at_s > twin.at_s + TOGETHER_S or twin.key.split()[:1] == each.key.split()[:1]:
                last[each.text] = each
                found.append(each)
        return found

    def figures(self) -> list[tuple[str, str]]:
        dark = self.darkest
        longest = max(dark, key=lambda each: each[2], default=None)
        return [
            ("When", f"{_clock(self.start_s)} to {_clock(self.end_s)}"),
            ("Seen", duration(self.end_s - self.start_s - self.unseen_s)),
            ("Most viewers at once", f"about {self.peak_viewers:,}"),
            ("Viewer-hours", f"about {self.viewer_s / 3600:,.2f}"),
            ("Access points ever dark", f"{len(dark):,}"),
            ("Longest darkness", f"{duration(longest[2])} at {longest[0]}" if longest else "none seen"),
            ("Releases", ", ".join(sorted(self.releases)) or "none stated"),
        ]

    def not_judged(self) -> list[str]:
        gaps = f"{duration(self.unseen_s)} in {counted(len(self.gaps), 'gap')}"
        unseen = [f"{gaps}: no page ran then, heard a controller and could write."] * bool(self.gaps)
        if self.unknown_s >= LEAST_GAP_S:
            unseen.append(
                f"{duration(self.unknown_s)}, summed over access points: not known to be lit or dark."
            )
        damaged = [f"{counted(self.damaged_lines, 'line')} of the logbook: damaged."] * bool(
            self.damaged_lines
        )
        return [*unseen, *damaged, *NOT_JUDGED]

    def summary(self) -> dict[str, Any]:
        return {
            "ok": not self.broken,
            "broken": self.broken,
            "not_judged": self.not_judged(),
            "began_at": datetime.fromtimestamp(self.start_s).astimezone().isoformat(timespec="seconds"),
            "seen_s": round(self.end_s - self.start_s - self.unseen_s, 1),
            "unseen_s": round(self.unseen_s, 1),
            "unknown_ap_s": round(max(0, self.unknown_s), 1),
            "viewers_peak": self.peak_viewers,
            "viewer_hours": round(self.viewer_s / 3600, 6),
            "dark_s": {name: round(total, 2) for name, total, _ in self.darkest},
            "releases": sorted(self.releases),
        }

    def page(self) -> str:
        dark = [(name, duration(total), duration(spell)) for name, total, spell in self.darkest]
        news = self.events
        gaps = [(_clock(start_s), duration(end_s - start_s)) for start_s, end_s in self.gaps]
        listed = (
            ("Promises that were broken", ("Promise", "How"), [*self.broken.items()]),
            ("The darkest access points", ("Access point", "Dark in all", "Longest"), dark[:MOST_LISTED]),
            ("When no page was looking", ("From", "For"), gaps[:MOST_LISTED]),
            ("What happened", ("When", "What", "Cost"), [(_clock(n.at_s), n.text, n.cost) for n in news]),
        )
        sections = [
            section("The night", "As the nodes told the operator's page.", tiles(self.figures())),
            section("Not judged", "", tag("ul", *(tag("li", words) for words in self.not_judged()))),
            *(section(title, "", table(headings, rows)) for title, headings, rows in listed if rows),
        ]
        return page(self.mesh, "a night on real roofs", sections)


def _clock(at_s: float) -> str:
    return f"{datetime.fromtimestamp(at_s):%F %T}"
