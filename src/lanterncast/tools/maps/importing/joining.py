"""Gives every site one id that is safe to publish, and finds the two sites that each link joins."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import count, groupby, pairwise
from typing import Literal

import numpy as np
from msgspec.structs import replace
from scipy.spatial import KDTree

from lanterncast.tools.maps.earth import Points, in_space
from lanterncast.tools.maps.importing.contacts import contacts_among
from lanterncast.tools.maps.importing.names import Names
from lanterncast.tools.maps.importing.survey import Position, Roof, Span, Survey

MAX_ID_CHARACTERS = 100
END_REACH_M = 25
"""How near a site a drawn line must end."""
BEND_REACH_M = 2
"""How near a site a line must bend to stop there on its way."""
SAME_ROOF_M = 2
"""How near each other sites stand for a drawn line to mean any of them."""

LongIds = Literal["serials", "phones"]
"""What the user says that ungrouped digits are, where they could be dialled."""

_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f]")


def settle_ids(survey: Survey, long_ids: LongIds | None) -> Names:
    """Drops repeated sites and renames those that need it. Returns the names that the files used."""
    distinct: dict[str, Roof] = {}
    for roof in survey.roofs:
        if (first := distinct.setdefault(repr(replace(roof, where="", addresses=())), roof)) is not roof:
            first.addresses += roof.addresses
            survey.note("dropped", "Repeats of a site", roof.id or roof.where)
    survey.roofs = list(distinct.values())
    names, taken, seen = Names(survey.roofs), {roof.id for roof in survey.roofs}, set[str]()
    fresh = (name for number in count(1) if (name := f"site-{number}") not in taken)
    contacts = contacts_among([name for name in taken if len(name) <= MAX_ID_CHARACTERS])
    phones = {None: contacts.likely, "phones": contacts.likely | contacts.unlikely, "serials": set()}[
        long_ids
    ]
    for roof in sorted(survey.roofs, key=lambda roof: not roof.online):
        if not long_ids and roof.id in contacts.likely:
            text = "Long ids are phone numbers, as most could be dialled (--long-ids serials keeps them)"
            survey.note("assumed", text, roof.where)
        elif not long_ids and roof.id in contacts.unlikely:
            text = "Long ids that could be dialled are serial numbers, like the rest, and will be public"
            survey.note("assumed", f"{text} (--long-ids phones replaces them)", roof.where)
        if not roof.id or len(roof.id) > MAX_ID_CHARACTERS or _CONTROL.search(roof.id):
            why = "Sites with no usable id, given one"
        elif roof.id in contacts.plain or roof.id in phones:
            why = "Sites whose id looks like an email address or a phone number, given another"
        elif roof.id in seen:
            why = "Sites with the id of an earlier, different site, given another"
        else:
            seen.add(roof.id)
            continue
        roof.id = next(fresh)
        survey.note("changed", why, f"{roof.id} ({roof.where})")
    return names


def joined_by(survey: Survey, names: Names) -> Iterator[tuple[int, int, Span]]:
    """Each two sites that a span joins, as positions in `survey.roofs`."""
    drawing = _Drawing(survey.roofs, survey.spans)
    for span in survey.spans:
        for a, b in _pairs(survey, names, drawing, span):
            if a == b:
                survey.note("dropped", "Links from a site to itself", survey.roofs[a].id)
            else:
                yield a, b, span


def _pairs(survey: Survey, names: Names, drawing: "_Drawing", span: Span) -> Iterator[tuple[int, int]]:
    """By the names of its ends. Where those are no sites', a drawn line that agrees with them decides."""
    a, b = (names.find(survey, name, span.where) for name in span.ends) if span.ends else (None, None)
    if a is not None and b is not None:
        yield a, b
    elif (stops := drawing.stops(span)) and {a, b} <= {None, *stops}:
        survey.note("assumed", f"Lines join the nearest sites within {END_REACH_M} m of their ends")
        for site in drawing.crowded.intersection(stops):
            text = "Lines that end where several sites in service stand go to the first"
            survey.note("assumed", text, f"{survey.roofs[site].id} ({span.where})")
        yield from pairwise(stops)
    elif span.ends:
        survey.note("dropped", "Links to an unknown id", " to ".join(span.ends))
    elif len(span.line) < 2:
        survey.note("dropped", "Links that lack an end", span.where)
    else:
        survey.note("dropped", f"Lines that end more than {END_REACH_M} m from any site", span.where)


class _Drawing:
    def __init__(self, roofs: list[Roof], spans: list[Span]) -> None:
        live, others = defaultdict[Position, list[int]](list), defaultdict[Position, list[int]](list)
        for site, roof in enumerate(roofs):
            if roof.position:
                (live if roof.online else others)[roof.position].append(site)
        self.crowded = {sites[0] for sites in live.values() if sites[1:]}
        firsts = [[sites[0] for sites in group.values()] + [-1] for group in (live, others)]
        vertices = list({vertex for span in spans for vertex in span.line})
        (live_m, nearest_live), (other_m, nearest_other) = (
            KDTree(_in_space(group)).query(_in_space(vertices)) for group in (live, others)
        )
        sites = np.where(
            live_m <= other_m + SAME_ROOF_M,
            np.take(firsts[0], nearest_live),
            np.take(firsts[1], nearest_other),
        )
        nearest = zip(sites.tolist(), np.minimum(live_m, other_m).tolist(), strict=True)
        self._nearest: dict[Position, tuple[int, float]] = dict(zip(vertices, nearest, strict=True))
        """For each vertex, the site that it means and the metres to the nearest."""

    def stops(self, span: Span) -> list[int]:
        """The sites along a line, or none if either end is at none. On one roof, a site in service wins."""
        if len(span.line) < 2:
            return []
        (first, first_m), *between, (last, last_m) = map(self._nearest.__getitem__, span.line)
        if not (first_m <= END_REACH_M and last_m <= END_REACH_M):
            return []
        bends = (site for site, away_m in between if away_m <= BEND_REACH_M)
        stops = [site for site, _ in groupby((first, *bends, last))]
        return stops if stops[1:] else [first, last]


def _in_space(positions: Iterable[Position]) -> Points:
    return in_space(np.array(list(positions)).reshape(-1, 2))
