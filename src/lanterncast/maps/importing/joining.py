"""Gives every site one id that is safe to publish, and finds the two sites that each link joins."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterator
from itertools import count, pairwise

import numpy as np
from msgspec.structs import replace
from scipy.spatial import KDTree

from lanterncast.maps.earth import in_space
from lanterncast.maps.importing.survey import Roof, Span, Survey
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, link

MAX_ID_CHARACTERS = 100
END_REACH_M = 25
"""How near a site a drawn line must end."""
BEND_REACH_M = 2
"""How near a site a line must bend to stop there on its way."""
WEAK_QUALITY = 0.5

_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_CONTACT = re.compile(
    r"\w ?(@|[(\[]at[)\]]) ?[\w-]+\.\w|\+\d[\d ()/-]{7}|\b\d{3}\)?[ -]\d{3}[ -]\d{4}\b|\b0\d{2,4}[ /]\d{6}"
)


class Names:
    """The sites that a name may mean: by id, else by another name, else ignoring case and leading zeros."""

    def __init__(self, roofs: list[Roof]) -> None:
        self._tiers: list[defaultdict[str, set[int]]] = [defaultdict(set) for _ in range(3)]
        for position, roof in enumerate(roofs):
            self._tiers[0][roof.id].add(position)
            for alias in roof.aliases:
                self._tiers[1][alias].add(position)
            self._tiers[2][_loosely(roof.id)].add(position)

    def find(self, survey: Survey, name: str, where: str) -> int | None:
        found = self._tiers[0].get(name) or self._tiers[1].get(name)
        if not found and (found := self._tiers[2].get(_loosely(name))):
            survey.note("assumed", "Names mean the site whose id differs only in case, width or zeros", name)
        if found and len(found) > 1:
            raise UserError(
                f"{where}: {len(found)} different sites are called {name!r}; give each its own id"
            )
        return min(found) if found else None


def settle_ids(survey: Survey) -> Names:
    """Drops repeated sites and renames those that need it. Returns the names that the files used."""
    distinct: dict[str, Roof] = {}
    for roof in survey.roofs:
        if distinct.setdefault(repr(replace(roof, where="")), roof) is not roof:
            survey.note("dropped", "Repeats of a site", roof.id or roof.where)
    survey.roofs = list(distinct.values())
    names, taken, seen = Names(survey.roofs), {roof.id for roof in survey.roofs}, set[str]()
    fresh = (name for number in count(1) if (name := f"site-{number}") not in taken)
    for roof in survey.roofs:
        if not roof.id or len(roof.id) > MAX_ID_CHARACTERS or _CONTROL.search(roof.id):
            why = "Sites with no usable id, given one"
        elif _CONTACT.search(roof.id):
            why = "Sites whose id looks like an email address or a phone number, given another"
        elif roof.id in seen:
            why = "Sites with the id of an earlier, different site, given another"
        else:
            seen.add(roof.id)
            continue
        roof.id = next(fresh)
        survey.note("changed", why, f"{roof.id} ({roof.where})")
    return names


def join(
    survey: Survey, names: Names, *, keep_offline: bool, min_quality: float
) -> tuple[set[Link], set[Link]]:
    """The radio links and the wired ones that are in service, as positions in `survey.roofs`."""
    roofs, drawing = survey.roofs, _Drawing(survey.roofs)
    radio, wired = set[Link](), set[Link]()
    for span in survey.spans:
        for a, b in _pairs(survey, names, drawing, span):
            label, kept = f"{roofs[a].id} to {roofs[b].id}", wired if span.wired else radio
            quality = 1 if span.quality is None or span.wired else span.quality
            if a == b:
                survey.note("dropped", "Links from a site to itself", roofs[a].id)
            elif not keep_offline and not (span.online and roofs[a].online and roofs[b].online):
                survey.note("dropped", "Links that are offline or planned, or end at a site that is", label)
            elif quality < min_quality:
                survey.note("dropped", f"Links with a quality below {min_quality:g} (--min-quality)", label)
            elif link(a, b) in kept:
                survey.note("dropped", "Repeats of a link, in either direction", label)
            else:
                kept.add(link(a, b))
                if span.wired:
                    survey.note("dropped", "Cable, VPN and other links off the mesh's channel", label)
                elif quality < WEAK_QUALITY:
                    survey.note("assumed", f"Links with a quality below {WEAK_QUALITY} lose nothing", label)
    return radio, wired


def _pairs(survey: Survey, names: Names, drawing: "_Drawing", span: Span) -> Iterator[tuple[int, int]]:
    if span.ends:
        a, b = (names.find(survey, name, span.where) for name in span.ends)
        if a is None or b is None:
            survey.note("dropped", "Links to an unknown id", " to ".join(span.ends))
        else:
            yield a, b
    elif len(span.line) < 2:
        survey.note("dropped", "Links that lack an end", span.where)
    elif stops := drawing.stops(span):
        survey.note("assumed", f"Lines join the nearest sites within {END_REACH_M} m of their ends")
        yield from pairwise(stops)
    else:
        survey.note("dropped", f"Lines that end more than {END_REACH_M} m from any site", span.where)


class _Drawing:
    def __init__(self, roofs: list[Roof]) -> None:
        placed = {at: roof.position for at, roof in enumerate(roofs) if roof.position}
        self._sites = list(placed)
        self._tree = KDTree(in_space(np.array(list(placed.values())).reshape(-1, 2)))

    def stops(self, span: Span) -> list[int]:
        """The sites along a line, or none if either end is at none."""
        away_m, nearest = self._tree.query(in_space(np.array(span.line)))
        if max(away_m[0], away_m[-1]) > END_REACH_M:
            return []
        first, last = nearest[0], nearest[-1]
        bends = [site for site in dict.fromkeys(nearest[away_m <= BEND_REACH_M]) if site not in (first, last)]
        return [self._sites[site] for site in (first, *bends, last)]


def _loosely(name: str) -> str:
    name = unicodedata.normalize("NFKC", name)
    number = re.fullmatch(r"'?(\d+)(?:[.,]00?)?", name)
    return number[1].lstrip("0") if number else name.casefold()
