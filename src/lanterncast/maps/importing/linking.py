"""Which pairs of sites are linked by radio, and how well, from all that the files say of each pair.

Of several radios between two sites the best counts, of the two directions the worse, and of readings at
different times the mean. No link that the mesh gets is listed as dropped.
"""

from collections import defaultdict
from statistics import fmean
from typing import NamedTuple

from lanterncast.maps.importing.joining import Names, joined_by
from lanterncast.maps.importing.survey import Fields, Roof, Span, Survey
from lanterncast.maps.importing.words import cable_in, said_by, without_names
from lanterncast.model.mesh import Link, link

_OFFLINE = "Links that are offline or planned, or end at a site that is"
_WIRED = "Cable, VPN and other links off the mesh's channel (--radio TYPE)"


class _Entry(NamedTuple):
    a: int
    b: int
    span: Span


class Links:
    """Sites are positions in `survey.roofs`."""

    def __init__(self, survey: Survey, names: Names, min_quality: float) -> None:
        self.losses: dict[Link, float] = {}
        """The radio links in service."""
        self.wired: set[Link] = set()
        self.weak: set[Link] = set()
        self._survey, self._min_quality = survey, min_quality
        self._dropped: list[tuple[Link, str, str]] = []
        by_pair = defaultdict[Link, list[_Entry]](list)
        for a, b, span in joined_by(survey, names):
            if span.title:
                _heed_title(survey, span, survey.roofs[a], survey.roofs[b])
            by_pair[link(a, b)].append(_Entry(a, b, span))
        for pair, entries in by_pair.items():
            self._settle(pair, entries)

    def note_dropped(self, written: set[Link]) -> None:
        for pair, why, label in self._dropped:
            if pair in written:
                self._survey.note(
                    "assumed", "Sites with a cable or an offline link have a radio link too", label
                )
            else:
                self._survey.note("dropped", why, label)

    def _settle(self, pair: Link, entries: list[_Entry]) -> None:
        survey, radios = self._survey, []
        sites_work = all(survey.roofs[site].online for site in pair)
        # A bare line is one more drawing of whatever the others say that the link is.
        described = [entry for entry in entries if not _is_bare(entry.span)]
        if any(span.wired or not (span.online or survey.keep_offline) for _, _, span in described):
            entries = described
        for entry in entries:
            if not survey.keep_offline and not (entry.span.online and sites_work):
                self._dropped.append((pair, _OFFLINE, self._label(entry)))
            elif not entry.span.wired:
                radios.append(entry)
            elif pair not in self.wired:
                self.wired.add(pair)
                self._dropped.append((pair, _WIRED, self._label(entry)))
        if not radios:
            return
        for entry in radios[1:]:
            survey.note("dropped", "Repeats of a link, in either direction", self._label(entry))
        if (quality := self._quality(radios)) < self._min_quality:
            self.weak.add(pair)
            why = f"Links with a quality below {self._min_quality:g} (--min-quality)"
            self._dropped.append((pair, why, self._label(radios[0])))
        else:
            self.losses[pair] = round(1 - quality, 4)

    def _quality(self, radios: list[_Entry]) -> float:
        ways = defaultdict[int, dict[str, list[float]]](dict)
        for a, b, span in radios:
            if span.quality is not None:
                for sender in (a, b) if span.both_ways else (a,):
                    ways[sender].setdefault(span.time, []).append(span.quality)
        if any(len(by_time) > 1 for by_time in ways.values()):
            text = "Readings of a link at different times are averaged (--column ignore=HEADING)"
            self._survey.note("assumed", text, self._label(radios[0]))
        elif any(len(set(values)) > 1 for by_time in ways.values() for values in by_time.values()):
            text = (
                "Differing readings of a link are several radios, and the best counts (--column time=HEADING)"
            )
            self._survey.note("assumed", text, self._label(radios[0]))
        return min((fmean(map(max, by_time.values())) for by_time in ways.values()), default=1)

    def _label(self, entry: _Entry) -> str:
        return f"{self._survey.roofs[entry.a].id} to {self._survey.roofs[entry.b].id}"


def _is_bare(span: Span) -> bool:
    return span.online and span.quality is None and not (span.ends or span.kind or span.status)


def _rules_out(said: Fields) -> bool:
    return "online" in said or bool(cable_in(said.get("type", "")))


def _heed_title(survey: Survey, span: Span, *ends: Roof) -> None:
    """Fields overrule it. The sites' names say nothing: a link from Cable Street may well be radio."""
    title, span.title = span.title, ""
    said = said_by(without_names(title, *((end.id, *end.aliases) for end in ends)))
    if _rules_out(said_by(title)) and not _rules_out(said) and not (span.kind or span.status):
        text = "A word in a link's name or description is part of a site's name (a type or status settles it)"
        survey.note("assumed", text, span.where)
    was = span.online, span.wired
    span.online &= bool(span.status) or "online" not in said
    if not span.kind and (kind := said.get("type")):
        span.kind = kind
        span.wired = kind in survey.wired_types or (bool(cable_in(kind)) and kind not in survey.radio_types)
    if (span.online, span.wired) != was:
        text = "Links are what their name or description says (--column ignore=HEADING)"
        survey.note("assumed", text, span.where)
