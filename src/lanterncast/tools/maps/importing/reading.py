"""Gives each file to its reader, and refuses one that was opened but not understood."""

import re
from collections.abc import Iterator, Sequence
from itertools import accumulate
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.tools.maps.importing.documents import Answers, read_document
from lanterncast.tools.maps.importing.ends import read_ends
from lanterncast.tools.maps.importing.kml import read_kml
from lanterncast.tools.maps.importing.names import loosely
from lanterncast.tools.maps.importing.neighbours import check_no_links_were_missed, read_neighbours
from lanterncast.tools.maps.importing.olsr import TABLE_TITLE, tables_as_document
from lanterncast.tools.maps.importing.quality import settle_qualities
from lanterncast.tools.maps.importing.routers import (
    IpVersion,
    mark_uplinks,
    merge_routers,
    settle_ip_versions,
)
from lanterncast.tools.maps.importing.sense import check_ends, prefer_known_ends
from lanterncast.tools.maps.importing.status import settle_statuses, settle_types
from lanterncast.tools.maps.importing.survey import (
    UNREADABLE,
    Holds,
    Listing,
    Roof,
    Span,
    Survey,
    headings_found,
)
from lanterncast.tools.maps.importing.tables import read_csv

_ADVICE = {
    **dict.fromkeys((".xlsx", ".xls", ".ods"), "save each sheet as CSV (UTF-8) first"),
    **dict.fromkeys((".shp", ".dbf", ".gpkg"), "save the layer as GeoJSON (WGS 84) first"),
    **dict.fromkeys((".zip", ".gz", ".bz2", ".xz"), "unpack it first"),
}
_XML = re.compile(r"\s*<(?![^<\n]*\n[^<\n]*[,;\t|][^<\n]*\n[^<]*$)")
_JSON = re.compile(r"\s*(\{|\[\s*[{\]])")
_BRACED_TITLE = re.compile(r"\s*\{[^\n]*\}[^\n{}]*\n\s*(?!\"[^\"\n]*\"\s*:)[\w\"#]")
"""A table's title may start with either bracket."""
_GRAPH_LANGUAGE = re.compile(r"^\s*(?:(graph\s*\[)|(?:strict )?(?:di)?graph\b[^\n{,;]*\{)", re.MULTILINE)


def read_files(survey: Survey, paths: Sequence[Path], ip_version: IpVersion | None) -> None:
    empty_handed = []
    first_listing = first_roof = first_span = 0
    for path in _read_each(survey, paths):
        listings = survey.listings[first_listing:]
        roofs, spans = survey.roofs[first_roof:], survey.spans[first_span:]
        if spans and not any(span.ends or span.line for span in spans):
            raise UserError(f"{path}: no link has a source and a target; {_headings(listings, 'links')}")
        if roofs and not any(roof.position for roof in roofs) and UNREADABLE not in survey.notes:
            empty_handed.append(f"{path}: no field was taken for a position; {_headings(listings, 'sites')}")
        settle_statuses(survey, roofs)
        _settle_links(survey, spans)
        first_listing, first_roof, first_span = len(survey.listings), len(survey.roofs), len(survey.spans)
    merge_routers(survey)
    prefer_known_ends(survey)
    listed_spans = list(survey.spans)
    for spans in read_neighbours(survey):
        _settle_links(survey, spans)
        survey.add(*spans)
    for complaint in survey.unheeded.values():
        raise UserError(complaint)
    if empty_handed and not survey.spans:
        raise UserError(empty_handed[0])
    if not survey.spans and not survey.by_range:
        check_no_links_were_missed(survey)
    has_sites = bool(survey.roofs)
    read_ends(survey)
    _account(survey)
    check_ends(survey, listed_spans, has_sites=has_sites)
    if not has_sites:
        named = {end: span.where for span in survey.spans for end in span.ends or ()}
        known = {loosely(roof.id) for roof in survey.roofs}
        for name, where in named.items():
            if loosely(name) not in known:
                known.add(loosely(name))
                survey.add(Roof(name, where))
        if named:
            survey.note("assumed", "The sites are those that the links name, as no file lists any")
    if not survey.roofs:
        dropped = "".join(f". {note.text}" for note in survey.notes.values() if note.kind == "dropped")
        raise UserError(f"{paths[0]}: there is no site in it{dropped}")
    mark_uplinks(survey)
    settle_ip_versions(survey, ip_version)


def _read_each(survey: Survey, paths: Sequence[Path]) -> Iterator[str]:
    """Yields each file's name once it is read. Single routers' answers are read last, as one file."""
    answers = Answers()
    for path in paths:
        _read_file(survey, answers, path)
        yield str(path)
    answers.read(survey)
    yield answers.sites.file or str(paths[0])


def _settle_links(survey: Survey, spans: list[Span]) -> None:
    settle_statuses(survey, spans)
    settle_types(survey, spans)
    settle_qualities(survey, spans)


def _headings(listings: list[Listing], holds: Holds) -> str:
    return headings_found(heading for each in listings if each.holds == holds for heading in each.headings)


def _account(survey: Survey) -> None:
    """Says what was read from where, and what was not. It names headings, and never their values."""
    for listing in survey.listings:
        count = f"{len(listing.rows):,} {(listing.holds or '')[: -1 if len(listing.rows) == 1 else None]}"
        if not listing.holds:
            survey.note(
                "unread", f"Lists in {listing.file} (--records sites=PATH or links=PATH)", listing.name
            )
            continue
        read = [
            f"{listing.read[heading]}={heading}" for heading in listing.headings if heading in listing.read
        ]
        survey.note("found", f"{count} in {listing}", *read)
        if unread := _unread(listing):
            survey.note(
                "unread", f"Fields of the {listing.holds} in {listing} (--column FIELD=HEADING)", *unread
            )


def _unread(listing: Listing) -> list[str]:
    """An object of which nothing was read is named whole."""

    def paths(heading: str) -> list[str]:
        return list(accumulate(heading.split("."), "{}.{}".format)) if listing.name else [heading]

    opened = {path for heading in listing.read for path in paths(heading)}
    closed = (
        next((path for path in paths(heading) if path not in opened), "") for heading in listing.headings
    )
    return [path for path in dict.fromkeys(closed) if path.strip()]


def _read_file(survey: Survey, answers: Answers, path: Path) -> None:
    suffix = path.suffix.lower()
    if suffix in _ADVICE:
        raise UserError(f"{path}: {_ADVICE[suffix]}")
    if suffix in (".kml", ".kmz", ".xml") or _XML.match(text := read_text(path).lstrip(" ")):
        read_kml(survey, path)
    elif TABLE_TITLE.search(text[:2000]) and (tables := tables_as_document(text, str(path))):
        read_document(survey, answers, tables, str(path))
    elif suffix.endswith("json") or (_JSON.match(text) and not _BRACED_TITLE.match(text)):
        read_document(survey, answers, decode_json(text, object, path), str(path))
    elif graph := _GRAPH_LANGUAGE.search(text[:2000]):
        kind = "GML, the Graph Modelling Language" if graph[1] else "Graphviz's DOT"
        raise UserError(f"{path}: this is {kind}, which is not read; save it as node-link JSON or CSV")
    else:
        read_csv(survey, text, path)
