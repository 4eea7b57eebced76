"""Links that stand in the sites' own records: a list of neighbours, or the id of a parent."""

import math
import re
from collections.abc import Iterator

from lanterncast.maps.importing.columns import read_listing, texts_under, told
from lanterncast.maps.importing.fields import span_of, text_of
from lanterncast.maps.importing.headings import TOLD, Meaning, meaning_of
from lanterncast.maps.importing.joining import ungrouped
from lanterncast.maps.importing.records import flatten, names_links
from lanterncast.maps.importing.survey import Listing, Row, Span, Survey
from lanterncast.model.errors import UserError

_ID = "(key)"
"""The heading for a neighbour's id, where that is all that is listed or is the key to the rest."""


def read_neighbours(survey: Survey) -> list[list[Span]]:
    """The links under each such heading. Unless the user names it, it only stands in for a list of links."""
    names, found = _names(survey), []
    for sites, heading, is_told in _unread_headings(survey):
        if is_told or (not survey.spans and _means(heading, "neighbours")):
            links, owners = _listed(survey, sites, heading, names)
            if not _target(survey, links, owners, names, least=1):  # Each is a site with a remark.
                links, owners = _listed(survey, sites, heading, names, whole=False)
            target = _target(survey, links, owners, names, least=0 if is_told else 1)
            if target and (is_told or not _are_counts(sites, heading, links)):
                sites.read[heading] = "neighbours"
                found.append(_spans(survey, links, owners, target, names))
    return found


def check_no_links_were_missed(survey: Survey) -> None:
    """Raises a UserError if something unread names sites. Call before links are made up by distance."""
    names, otherwise = _names(survey), "to read them as links, or --range-m to link sites by distance"
    for sites, heading, _ in _unread_headings(survey):
        keys = heading.split(".") if sites.name else []
        keyed = [
            ".".join(keys[:at]) for at, key in enumerate(keys) if at and key in names and not key.isdecimal()
        ]
        links, owners = _listed(survey, sites, heading, names, whole=False)
        # Numbers under `neighbours` may be counts, but hardly if every one is another site's id.
        may_be_ids = _means(heading, "neighbours") and not names_links(heading)
        least = max(1, len(owners)) if may_be_ids else math.inf
        if keyed or _target(survey, links, owners, names, least):
            raise UserError(
                f"{sites}: {[*keyed, heading][0][:60]!r} names other sites;"
                f" give --column neighbours=HEADING {otherwise}"
            )
    for listing in survey.listings:
        if not listing.holds and _joins(listing, names):
            raise UserError(
                f"{listing}: its records name pairs of sites; give --records links=PATH {otherwise}"
            )


def _names(survey: Survey) -> set[str]:
    return {name for roof in survey.roofs for name in (roof.id, *roof.aliases)} - {""}


def _unread_headings(survey: Survey) -> Iterator[tuple[Listing, str, bool]]:
    """Those of sites, each with whether the user says that it holds neighbours."""
    for sites in [listing for listing in survey.listings if listing.holds == "sites"]:
        users = told(survey, sites)
        for heading in sites.headings:
            if heading not in sites.read and users.get(heading) in (None, "neighbours"):
                yield sites, heading, heading in users


def _listed(
    survey: Survey, sites: Listing, heading: str, names: set[str], *, whole: bool = True
) -> tuple[Listing, list[str]]:
    """A row for each neighbour, and the site that lists each. Unless `whole`, for each word of a name too."""
    links, owners = Listing(sites.file, f"{sites.name}.{heading}".lstrip(".")), []
    for number in sites.headings[heading]:
        fields, where = sites.fields[number], f"{sites.wheres[number]}, {heading}"
        for neighbour in _rows(survey, sites.rows[number][heading], names, whole):
            links.add(neighbour, where)
            owners.append(fields.get("id") or fields.get("name", ""))
    return links, owners


def _rows(survey: Survey, value: object, names: set[str], whole: bool) -> Iterator[Row]:
    if isinstance(value, dict) and "id" in value:
        yield flatten(survey, value)
    elif isinstance(value, dict):
        for key, member in value.items():
            yield {_ID: key} | (flatten(survey, member) if isinstance(member, dict) else {"value": member})
    elif isinstance(value, list):
        yield from (flatten(survey, item) if isinstance(item, dict) else {_ID: item} for item in value)
    elif text := text_of(value):
        marks = ("[;|]", ", ", ",") if re.search(r"[;,|]", text) else (" ",)
        parts = list(filter(None, _parted(text, marks, names)))
        for name in [text] if whole and marks == (" ",) and _is_one_name(parts, names) else parts:
            yield {_ID: name}


def _is_one_name(words: list[str], names: set[str]) -> bool:
    """Of a site that the file lacks, as `Oak Park`. A remark, as in `via Oak` or `n1 Wifi`, is not."""
    is_a_name = all(word.isalpha() and word.istitle() for word in words)
    return is_a_name and 2 * sum(word not in names for word in words) >= len(words)


def _parted(text: str, marks: tuple[str, ...], names: set[str]) -> list[str]:
    """At each kind of mark in turn, unless it is one id, perhaps with its digits grouped."""
    if text in names or not marks:
        return [text]
    parts = [part.strip("[]'\" ") for part in re.split(marks[0], text)]
    parts = [name for part in parts for name in _parted(part, marks[1:], names)]
    return [ungrouped(text)] if ungrouped(text) in names and not names.issuperset(parts) else parts


def _target(survey: Survey, links: Listing, owners: list[str], names: set[str], least: float) -> str | None:
    """The heading that names other sites: in `least` rows if it is one for ids, and otherwise in most.

    Mere numbers may do so by chance, so they count only in the first way.
    """
    users, scores = told(survey, links), dict[str, tuple[bool, bool, int]]()
    for heading in links.headings:
        is_target = users.get(heading) == "target" or _means(heading, "target")
        is_id = is_target or heading == _ID or _means(heading, "id", "name", "neighbours")
        texts = ((text_of(links.rows[row][heading]), owners[row]) for row in links.headings[heading])
        others = [text for text, owner in texts if text in names and text != owner]
        if (is_id and len(others) >= least) or 2 * sum(not text.isdecimal() for text in others) > len(owners):
            scores[heading] = users.get(heading) == "target", is_target and bool(others), len(others)
    return max(scores, key=scores.__getitem__, default=None)


def _are_counts(sites: Listing, heading: str, links: Listing) -> bool:
    """Under `links`, a number alone is how many there are, even if some site has it for an id."""
    texts = texts_under(sites, heading)
    return heading.lower().endswith("s") and len(texts) == len(links.rows) and "".join(texts).isdecimal()


def _spans(survey: Survey, links: Listing, owners: list[str], target: str, names: set[str]) -> list[Span]:
    others = {heading: None for heading in links.headings if _means(heading, "target")}
    read = read_listing(survey, links, "links", others | {target: Meaning("target", TOLD)})
    return [
        span_of(survey, fields if fields.get("source") in names else fields | {"source": owner}, where)
        for fields, owner, where in zip(read, owners, links.wheres, strict=True)
    ]


def _joins(listing: Listing, names: set[str]) -> bool:
    def names_sites(value: object) -> int:
        return sum(text_of(item) in names for item in (value if isinstance(value, list) else [value]))

    def count(row: Row) -> int:
        return sum(names_sites(value) for heading, value in row.items() if not _means(heading, "id", "name"))

    return 2 * sum(count(row) >= 2 for row in listing.rows) > len(listing.rows)


def _means(heading: str, *fields: str) -> bool:
    return bool((meaning := meaning_of(heading)) and meaning.field in fields)
