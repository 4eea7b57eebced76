"""Links that stand in the sites' own records: a list of neighbours, or the id of a parent."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.cells import Cells, Entry, has_marks
from lanterncast.tools.maps.importing.columns import read_listing, texts_under, told
from lanterncast.tools.maps.importing.fields import span_of, text_of
from lanterncast.tools.maps.importing.headings import SHARES, TOLD, Meaning, meaning_of
from lanterncast.tools.maps.importing.names import is_address, is_host
from lanterncast.tools.maps.importing.records import flatten, names_links
from lanterncast.tools.maps.importing.survey import Listing, Row, Span, Survey
from lanterncast.tools.maps.importing.words import describes_a_link, is_prose

_ID = "(key)"
"""The heading for a neighbour's id, where that is all that is listed or is the key to the rest."""
_AREDN_TUNNELS = ("supernode",)


def read_neighbours(survey: Survey) -> list[list[Span]]:
    """The links under each such heading. Unless the user names it, it only stands in for a list of links."""
    cells, found = Cells(survey.roofs), []
    for sites, heading, is_told in _unread_headings(survey):
        if is_told or (not survey.spans and _means(heading, "neighbours")):
            read = partial(cells.entries, column_has_marks=any(map(has_marks, sites.values(heading))))
            links, owners, entries = _listed(survey, sites, heading, read)
            if not survey.by_range:
                for row, entry in entries.items():
                    _check_entry(entry.name, owners[row], links.wheres[row], cells)
            target = _target(survey, links, owners, cells.is_other, least=0 if is_told else 1)
            if target and (is_told or not _are_counts(sites, heading, links)):
                sites.read[heading] = "neighbours"
                found.append(_spans(survey, links, owners, target, cells))
                _settle_brackets(survey, found[-1], entries, cells)
    return found


def check_no_links_were_missed(survey: Survey) -> None:
    """Raises a UserError if something unread names sites. Call before links are made up by distance."""
    cells = Cells(survey.roofs)
    names, otherwise = cells.names, "to read them as links, or --range-m to link sites by distance"

    def is_other(text: str, owner: str) -> bool:
        return text in names and text != owner

    for sites, heading, _ in _unread_headings(survey):
        keys = heading.split(".") if sites.name else []
        keyed = [
            ".".join(keys[:at]) for at, key in enumerate(keys) if at and key in names and not key.isdecimal()
        ]
        links, owners, _ = _listed(survey, sites, heading, cells.pieces)
        # Numbers under `neighbours` may be counts, but hardly if every one is another site's id.
        may_be_ids = _means(heading, "neighbours") and not names_links(heading)
        least = max(1, len(owners)) if may_be_ids else math.inf
        is_hidden = _means(heading, "neighbours") and _hides_names(survey, sites, heading, cells)
        if keyed or is_hidden or _target(survey, links, owners, is_other, least):
            raise UserError(
                f"{sites}: {[*keyed, heading][0][:60]!r} names other sites;"
                f" give --column neighbours=HEADING {otherwise}"
            )
        if _means(heading, "neighbours") and _are_on_a_network(links):
            raise UserError(
                f"{sites}: {heading[:60]!r} lists neighbours, but none by a name or address that a site has;"
                " give --column name=HEADING for the one that it uses, or --range-m to link sites by distance"
            )
    for listing in survey.listings:
        if not listing.holds and _joins(listing, names):
            raise UserError(
                f"{listing}: its records name pairs of sites; give --records links=PATH {otherwise}"
            )


def _are_on_a_network(links: Listing) -> bool:
    """Whether they have a router's name or address, or a link's quality. A list of web links has neither."""
    names = (text for heading in links.headings for text in texts_under(links, heading))
    is_measured = any(_means(heading, *SHARES, "etx") for heading in links.headings)
    return is_measured or any(is_address(text) or (is_host(text) and text[:4] != "www.") for text in names)


def _settle_brackets(survey: Survey, spans: list[Span], entries: dict[int, Entry], cells: Cells) -> None:
    """`Oak (annex)` may be a site that no file has, so brackets hold a remark only if something shows it.

    Their words may, or their following other sites too, or Oak's listing this site in turn. So may their
    being prose, in a file that has brackets in no site's name.
    """
    remarked = {row: entry for row, entry in entries.items() if entry.remark}
    followed = defaultdict[str, set[str]](set)
    for name, remark in remarked.values():
        followed[re.sub(r"\d+", "0", remark.casefold())].add(name)
    ways = [[frozenset(cells.meant(end)) for end in span.ends or ()] for span in spans] if remarked else []
    listed = set(map(tuple, ways))
    for row, (name, remark) in remarked.items():
        span, whole = spans[row], f"{name} {remark}"
        if (
            describes_a_link(remark)
            or (is_prose(remark) and not cells.ids_have_brackets)
            or remark.strip("() ").lower() in survey.radio_types | survey.wired_types
            or len(followed[re.sub(r"\d+", "0", remark.casefold())]) > 1
            or tuple(ways[row][::-1]) in listed
        ):
            span.title = remark
            span.wired |= remark.strip("() ").lower() in survey.wired_types
            survey.note(
                "assumed", "Brackets after a neighbour hold a remark, and no part of its id", whole[:60]
            )
        elif span.ends:
            span.ends = span.ends[0], whole
            text = "Brackets that say nothing of a link are part of a neighbour's id"
            survey.note("assumed", f"{text} (--radio WORDS makes them a remark)", whole[:60])


def _check_entry(text: str, owner: str, where: str, cells: Cells) -> None:
    if not cells.is_name(text) and (others := cells.among_words(text) - cells.names_of(owner)):
        raise UserError(
            f"{where}: {text[:60]!r} is no site, but {min(others)[:60]!r} is; part neighbours with semicolons"
            " and put remarks in brackets, as in 'a (roof); b', or remove it if it is a site that no file has"
        )


def _hides_names(survey: Survey, sites: Listing, heading: str, cells: Cells) -> bool:
    """Whether half of the cells hold another site's name, in a form that was not read."""
    links, owners, _ = _listed(survey, sites, heading, lambda cell: [Entry(text_of(cell))])
    texts = [
        (text, owner)
        for row, owner in zip(links.rows, owners, strict=True)
        if (text := text_of(row.get(_ID)))
    ]

    def hides(text: str, owner: str) -> bool:
        others = cells.anywhere_in(text) - cells.names_of(owner)
        return not text.isdecimal() and any(
            not (name.isdecimal() and names_links(heading)) for name in others
        )

    return 2 * sum(hides(*each) for each in texts) >= max(1, len(texts))


def _unread_headings(survey: Survey) -> Iterator[tuple[Listing, str, bool]]:
    """Those of sites, each with whether the user says that it holds neighbours."""
    for sites in [listing for listing in survey.listings if listing.holds == "sites"]:
        users = told(survey, sites)
        for heading in sites.headings:
            if heading not in sites.read and users.get(heading) in (None, "neighbours"):
                yield sites, heading, heading in users


def _listed(
    survey: Survey, sites: Listing, heading: str, read: Callable[[object], Iterable[Entry]]
) -> tuple[Listing, list[str], dict[int, Entry]]:
    """A row for each neighbour, the site that lists each, and the entries of those rows that were text."""
    links = Listing(sites.file, f"{sites.name}.{heading}".lstrip("."))
    owners, entries = list[str](), dict[int, Entry]()
    for number in sites.headings[heading]:
        fields, where = sites.fields[number], f"{sites.wheres[number]}, {heading}"
        value = sites.rows[number][heading]
        for neighbour in _rows(survey, value) if isinstance(value, dict | list) else read(value):
            if isinstance(neighbour, Entry):
                entries[len(owners)] = neighbour
            links.add({_ID: neighbour.name} if isinstance(neighbour, Entry) else neighbour, where)
            owners.append(fields.get("id") or fields.get("name", ""))
    return links, owners, entries


def _rows(survey: Survey, value: dict[str, Any] | list[Any]) -> Iterator[Row]:
    if isinstance(value, list):
        yield from (flatten(survey, item) if isinstance(item, dict) else {_ID: item} for item in value)
    elif "id" in value:
        yield flatten(survey, value)
    else:
        for key, member in value.items():
            yield {_ID: key} | (flatten(survey, member) if isinstance(member, dict) else {"value": member})


def _target(
    survey: Survey, links: Listing, owners: list[str], is_other: Callable[[str, str], bool], least: float
) -> str | None:
    """The heading that names other sites: in `least` rows if it is one for ids, and otherwise in most.

    Mere numbers may do so by chance, so they count only in the first way.
    """
    users, scores = told(survey, links), dict[str, tuple[bool, bool, int]]()
    for heading in links.headings:
        is_target = users.get(heading) == "target" or _means(heading, "target")
        is_id = is_target or heading == _ID or _means(heading, "id", "name", "neighbours")
        texts = ((text_of(links.rows[row][heading]), owners[row]) for row in links.headings[heading])
        others = [text for text, owner in texts if is_other(text, owner)]
        if (is_id and len(others) >= least) or 2 * sum(not text.isdecimal() for text in others) > len(owners):
            scores[heading] = users.get(heading) == "target", is_target and bool(others), len(others)
    return max(scores, key=scores.__getitem__, default=None)


def _are_counts(sites: Listing, heading: str, links: Listing) -> bool:
    """Under `links`, a number alone is how many there are, even if some site has it for an id."""
    texts = texts_under(sites, heading)
    return heading.lower().endswith("s") and len(texts) == len(links.rows) and "".join(texts).isdecimal()


def _spans(survey: Survey, links: Listing, owners: list[str], target: str, cells: Cells) -> list[Span]:
    others = {heading: None for heading in links.headings if _means(heading, "target")}
    read = read_listing(survey, links, "links", others | {target: Meaning("target", TOLD)})
    for fields, owner in zip(read, owners, strict=True):
        if fields.get("source") not in cells.names:
            fields["source"] = owner
    return [
        span_of(survey, fields, where, wired_types=_AREDN_TUNNELS if "link_info" in links.name else ())
        for fields, where in zip(read, links.wheres, strict=True)
    ]


def _joins(listing: Listing, names: set[str]) -> bool:
    def names_sites(value: object) -> int:
        return sum(text_of(item) in names for item in (value if isinstance(value, list) else [value]))

    def count(row: Row) -> int:
        return sum(names_sites(value) for heading, value in row.items() if not _means(heading, "id", "name"))

    return 2 * sum(count(row) >= 2 for row in listing.rows) > len(listing.rows)


def _means(heading: str, *fields: str) -> bool:
    return bool((meaning := meaning_of(heading)) and meaning.field in fields)
