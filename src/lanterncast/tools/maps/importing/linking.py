"""Which pairs of sites are linked by radio, and how well, from all that the files say of each pair.

Of several radios between two sites the best counts, and of readings at different times the mean. Each
direction keeps its own loss. No link that the mesh gets is listed as dropped.

A survey lists only who heard whom. So where most links have a reading for each direction, one that lacks its
second was not heard that way. Where most have a single reading, that stands for both directions.
"""

from collections import defaultdict
from collections.abc import Iterable
from statistics import fmean
from typing import Literal, NamedTuple

from lanterncast.model.mesh import Link, Way, link
from lanterncast.tools.maps.importing.headings import CAPACITIES
from lanterncast.tools.maps.importing.joining import joined_by
from lanterncast.tools.maps.importing.names import Names
from lanterncast.tools.maps.importing.survey import Fields, Roof, Span, Survey
from lanterncast.tools.maps.importing.words import cable_in, said_by, without_names

_OFFLINE = "Links that are offline or planned, or end at a site that is"
_UNHEARD = "Links heard in only one direction, or with no reading for the other (--one-way keep)"
_MIRRORED = "Links with a reading for only one direction are as good in reverse (--one-way drop)"
_LISTED_ONCE = "Links with no reading that only one end lists, unlike most, work both ways"
_SEVERAL = "Differing readings of a link are several radios, and the best counts (--column time=HEADING)"
_OVERRULED = (
    "A row with no reading is a second radio that loses nothing, and overrules the link's measured loss"
    " (delete the row if it is not)"
)

OneWay = Literal["drop", "keep"]
"""What the user wants of a link with a reading for only one direction."""


class _Entry(NamedTuple):
    a: int
    b: int
    span: Span


class Cable(NamedTuple):
    """The records of one kind of link off the channel between two sites."""

    listed: list[tuple[int, Span]]
    """Each with its first end."""
    qualities: dict[int, float]
    """By sender."""


class Links:
    """Sites are positions in `survey.roofs`."""

    def __init__(self, survey: Survey, names: Names, min_quality: float, one_way: OneWay | None) -> None:
        self.radio: set[Link] = set()
        """Those in service."""
        self.losses: dict[Way, float] = {}
        self.cables: dict[Link, list[Cable]] = {}
        self.rated: dict[Link, list[Span]] = {}
        """The records of each radio link that states a capacity."""
        self.weak: set[Link] = set()
        self._as_cables: dict[Link, Cable] = {}
        self._survey, self._min_quality = survey, min_quality
        self._too_weak = f"Links with a quality below {min_quality:g} (--min-quality)"
        self._dropped: list[tuple[Link, str, str]] = []
        by_pair = defaultdict[Link, list[_Entry]](list)
        for a, b, span in joined_by(survey, names):
            if span.title:
                _heed_title(survey, span, survey.roofs[a], survey.roofs[b])
            by_pair[link(a, b)].append(_Entry(a, b, span))
        radios = {pair: found for pair, entries in by_pair.items() if (found := self._radios(pair, entries))}
        heard = [ways for each in radios.values() if (ways := _directions_read(each))]
        self._one_way, self._is_directed = one_way, _most_are_two(heard)
        self._are_listed_twice = _most_are_two([len({a for a, _, _ in each}) for each in radios.values()])
        self._some_have_both = any(len(_senders(each)) == 2 for each in radios.values())
        for pair, entries in radios.items():
            self._settle(pair, entries)

    def note_dropped(self, written: set[Link]) -> None:
        for pair, why, label in self._dropped:
            if pair in written:
                self._survey.note(
                    "assumed", "Sites with an offline or failed link have a radio link too", label
                )
            else:
                self._survey.note("dropped", why, label)

    def take_off_the_air(self, pairs: Iterable[Link]) -> None:
        """Makes a cable of each of these radio links."""
        for pair in pairs:
            self.cables.setdefault(pair, []).append(self._as_cables.get(pair, Cable([], {})))

    def _radios(self, pair: Link, entries: list[_Entry]) -> list[_Entry]:
        """Sets the others aside."""
        survey, radios, wired = self._survey, [], dict[str, list[_Entry]]()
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
            else:
                wired.setdefault(entry.span.kind, []).append(entry)
        for alike in wired.values():
            qualities = self._qualities(alike)
            if min(qualities.values(), default=1) < self._min_quality:
                self._dropped.append((pair, self._too_weak, self._label(alike[0])))
            else:
                self.cables.setdefault(pair, []).append(Cable([(a, span) for a, _, span in alike], qualities))
        return radios

    def _settle(self, pair: Link, radios: list[_Entry]) -> None:
        survey, qualities, ways_read = self._survey, self._qualities(radios), _directions_read(radios)
        label, senders = self._label(radios[0]), {radios[0].a}
        for entry in radios[1:]:
            if entry.a in senders or ways_read < 2:
                survey.note("dropped", "Repeats of a link, in either direction", self._label(entry))
            senders.add(entry.a)
        is_one_way = len(_senders(radios)) == 1 and not all(map(_has_no_reading, radios))
        is_unheard = self._one_way == "drop" if self._one_way else self._is_directed and ways_read == 1
        why = ""
        if min(qualities.values(), default=1) < self._min_quality:
            why = self._too_weak
        elif is_one_way and is_unheard:
            why = _UNHEARD
        if why:
            self.weak.add(pair)
            self._dropped.append((pair, why, label))
            return
        self._as_cables[pair] = Cable([(a, span) for a, _, span in radios], qualities)
        if is_one_way:
            survey.note("assumed", _MIRRORED, *[label] * self._some_have_both)
        elif len(senders) == 1 and self._are_listed_twice and all(map(_has_no_reading, radios)):
            survey.note("assumed", _LISTED_ONCE, label)
        self.radio.add(pair)
        if rated := [span for _, _, span in radios if span.rates.keys() & CAPACITIES]:
            self.rated[pair] = rated
        for way in (pair, pair[::-1]) if qualities else ():
            self.losses[way] = round(1 - qualities.get(way[0], min(qualities.values())), 4)

    def _qualities(self, radios: list[_Entry]) -> dict[int, float]:
        """By sender. Two directions that one record measures are one radio's, and are never parted."""
        if not radios[1:]:
            return _by_sender(radios[0])
        ways = defaultdict[int, dict[str, list[float]]](dict)
        halves = _senders(entry for entry in radios if len(_by_sender(entry)) == 1)
        readings = [
            (span.time, dict.fromkeys((a, b), min(shares.values())))
            if span.both_ways and len(shares) == len(halves) == 1
            else (span.time, shares)
            for a, b, span in radios
            if (shares := _by_sender(_Entry(a, b, span)))
        ]
        whole = (each for each in readings if len(each[1]) == 2)
        best = dict(sorted(whole, key=lambda each: sorted(each[1].values())))
        for time, shares in readings:
            for sender, share in (best[time] if len(shares) == 2 else shares).items():
                ways[sender].setdefault(time, []).append(share)
        if any(len(by_time) > 1 for by_time in ways.values()):
            text = "Readings of a link at different times are averaged (--column ignore=HEADING)"
            self._survey.note("assumed", text, self._label(radios[0]))
        elif len({each for _, shares in readings for each in shares.items()}) > len(ways):
            text = _OVERRULED if any(entry.span.is_presumed for entry in radios) else _SEVERAL
            self._survey.note("assumed", text, self._label(radios[0]))
        return {sender: fmean(map(max, by_time.values())) for sender, by_time in ways.items()}

    def _label(self, entry: _Entry) -> str:
        return f"{self._survey.roofs[entry.a].id} to {self._survey.roofs[entry.b].id}"


def _by_sender(entry: _Entry) -> dict[int, float]:
    a, b, span = entry
    there = {} if span.quality is None else {a: span.quality}
    return there if span.quality_back is None else there | {b: span.quality_back}


def _senders(radios: Iterable[_Entry]) -> set[int]:
    return {sender for entry in radios for sender in _by_sender(entry)}


def _has_no_reading(entry: _Entry) -> bool:
    return entry.span.is_presumed or not entry.span.is_measured


def _directions_read(radios: list[_Entry]) -> int:
    """Of those that are measured one at a time."""
    return len(_senders(entry for entry in radios if not (entry.span.both_ways or _has_no_reading(entry))))


def _most_are_two(counts: list[int]) -> bool:
    return 2 * counts.count(2) > len(counts)


def _is_bare(span: Span) -> bool:
    return span.online and not (span.is_measured or span.ends or span.kind or span.status)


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
