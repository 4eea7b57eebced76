"""Which of a JSON document's lists are its sites, and which its links."""

from itertools import product

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.columns import texts_under, told
from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.headings import FOREIGN, IGNORED, PLACES, meaning_of, plain, words_in
from lanterncast.tools.maps.importing.records import (
    LINK_KEYS,
    SITE_KEYS,
    Records,
    is_bare,
    list_of,
    names_links,
)
from lanterncast.tools.maps.importing.survey import Listing, Survey
from lanterncast.tools.maps.importing.words import filed_under, is_radio_type

_ENDS = ("source", "target", "ends")


def headings_for(survey: Survey, listing: Listing, *names: str) -> list[str]:
    users = told(survey, listing)
    return [
        heading
        for heading in listing.headings
        if (users.get(heading) or ((usual := meaning_of(heading)) and usual.field)) in names
    ]


def has_ends(survey: Survey, listing: Listing) -> bool:
    if headings_for(survey, listing, "source") and headings_for(survey, listing, "target"):
        return True
    pairs = [list_of(value) for h in headings_for(survey, listing, "ends") for value in listing.values(h)]
    return bool(pairs) and all(len(pair) == 2 for pair in pairs) and not has_positions(survey, listing)


def has_positions(survey: Survey, listing: Listing) -> bool:
    return any(all(headings_for(survey, listing, name) for name in needed) for needed in PLACES)


def names_in(survey: Survey, listing: Listing, *names: str) -> set[str]:
    """The ids under the headings for these fields, whether alone or in lists."""
    headings = headings_for(survey, listing, *names)
    listed = {text_of(item) for h in headings for value in listing.values(h) for item in list_of(value)}
    return listed.union(*(texts_under(listing, heading) for heading in headings)) - {""}


def choose(survey: Survey, found: list[Records]) -> tuple[list[Records], list[Records]]:
    """The user's word decides, then a usual name, and then what the records hold. A tie is asked about."""
    said = {each: survey.told_of(each.name) for each in found}
    free = [each for each in found if (each.rows or each.flaw) and not said[each]]
    free = [each for each in free if not any(each.is_in(other) for other in found if said[other] == IGNORED)]
    links = [each for each in found if said[each] == "links"] or _links(survey, free)
    sites = [each for each in found if said[each] == "sites"]
    sites = sites or _sites(survey, [each for each in free if each not in links], links)
    for each, outer in product(list(links), sites):
        if each.is_in(outer):
            links.remove(each)
            survey.columns[plain(each.name.removeprefix(outer.name))] = "neighbours"
    return sites, links


def _links(survey: Survey, free: list[Records]) -> list[Records]:
    """A list inside each site's record is not one of these, but that site's neighbours.

    A usual name wins only over lists that reach no further site. Those of cables are read beside it.
    """
    placed = [each for each in free if each.key in SITE_KEYS or has_positions(survey, each)]
    free = [each for each in free if not any(each.is_in(other) for other in placed)]
    ended = [each for each in free if has_ends(survey, each) and (each.key not in SITE_KEYS)]
    named = [each for each in free if names_links(each.name) and each.holder]
    usual = [each for key in LINK_KEYS for each in ended or named if each.key == key]
    if not usual:
        return _only([each for each in ended if names_links(each.name)] or ended or named, "links")
    best = _only([each for each in usual if each.key == usual[0].key], "links")[0]
    titles = {each: " ".join(words_in(each.name)) for each in ended if not (each is best or each.is_in(best))}
    titles = {each: title for each, title in titles.items() if "online" not in filed_under(title)}
    backhaul = [each for each, title in titles.items() if is_radio_type(title) is False]
    others = [each for each in titles if each not in backhaul]
    reached = names_in(survey, best, *_ENDS) if others else set()
    rivals = [each for each in others if each in usual or not names_in(survey, each, *_ENDS) <= reached]
    return _only([best, *rivals], "links") + backhaul


def _sites(survey: Survey, free: list[Records], links: list[Records]) -> list[Records]:
    """Each list that has ends of the links which no better list has, or else the best list."""
    free = [
        each
        for each in free
        if survey.fields_named([each.key], FOREIGN) != {"neighbours"}
        and not any(each.is_in(other) for other in links)
    ]
    usual = [each for key in SITE_KEYS for each in free if each.key == key]
    bare = [each for each in free if is_bare(each.key) and has_positions(survey, each)]
    usual = [each for each in usual if each.holder] + bare + [each for each in usual if not each.holder]
    placed = [each for each in free if has_positions(survey, each)]
    best_first = list(dict.fromkeys([*(each for each in usual if each.holder), *placed, *usual, *free]))
    ends = {end for each in links if free[1:] for end in names_in(survey, each, *_ENDS)}
    chosen: list[Records] = []
    for each in best_first if ends else ():
        if ends & (names := names_in(survey, each, "id", "name")) and (not chosen or each in placed):
            chosen.append(each)
            ends -= names
    if chosen:
        return chosen
    usual = [each for each in usual if not any(map(each.is_in, placed))]
    if usual := [each for each in usual if each in placed] or ([] if placed else usual):
        return _only([each for each in usual if each.key == usual[0].key], "sites")
    outermost = [each for each in free if each.holder or "." not in each.name]
    return _only(placed, "sites") or (outermost if len(outermost) == 1 and not links else [])


def _only(lists: list[Records], holds: str) -> list[Records]:
    if lists[1:]:
        listed = ", ".join(f"{each.name[:60]!r} ({len(each.rows):,})" for each in lists[:12])
        raise UserError(
            f"{lists[0].file}: cannot tell which of these lists hold the {holds}: {listed};"
            f" give --records {holds}=PATH for each that does"
        )
    return lists
