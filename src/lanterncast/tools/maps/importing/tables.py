"""CSV: a table of sites or of links, known by its headings."""

import csv
import io
import re
from collections import Counter
from itertools import islice, zip_longest
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.fields import lon_lat, text_of
from lanterncast.tools.maps.importing.geojson import Feature, read_features
from lanterncast.tools.maps.importing.headings import FOREIGN, GUESSED, PLACES
from lanterncast.tools.maps.importing.olsr import TABLE_TITLE
from lanterncast.tools.maps.importing.survey import Listing, Position, Row, Survey, headings_found
from lanterncast.tools.maps.importing.words import plainly_filed_under

MAX_TITLE_LINES = 50
_ENDS = frozenset({"source", "target"})
_FIGURE = re.compile(r"\d")
_DELIMITERS = ",;\t|"


def read_csv(survey: Survey, text: str, path: Path) -> None:
    if "Table:" in text and (count := len(TABLE_TITLE.findall(text))) > 1:
        raise UserError(f"{path}: it has {count} tables; save that of sites or links as a file of its own")
    above, delimiter = _find_header(survey, text, path)
    lines = islice(io.StringIO(text), above, None)
    rows = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    headings = next(rows)
    meanings = {heading: found for heading in headings if (found := survey.meaning(heading))}
    named = Counter(meanings.get(heading) for heading in headings)
    for heading, found in meanings.items():
        if named[found] > 1 and found.rank < GUESSED:
            raise UserError(f"{path}, line {above + 1}: two columns are called {heading!r}")
    of_links = {found.field for found in meanings.values()} >= {"source", "target"}
    shapes = sorted((found.rank, heading) for heading, found in meanings.items() if found.field == "wkt")
    table, ends = (
        Listing(str(path)),
        [h for h, found in meanings.items() if found.field in ("source", "target")],
    )
    titles = [line for line in islice(io.StringIO(text), above) if line.strip(f'{_DELIMITERS} "\r\n')]
    if titles:
        survey.note("unread", "Lines above a table's header", f"{path}, before line {above + 1}")
    after_a_gap = False
    try:
        for row in rows:
            where = f"{path}, line {above + rows.line_num}"
            _check_same_table(survey, table, headings, row, where, after_a_gap=after_a_gap)
            after_a_gap = sum(map(bool, row)) < 2 <= len(headings)
            if any(map(text_of, row[len(headings) :])):
                raise UserError(
                    f"{where}: {len(row)} cells under {len(headings)} headings; quote any {delimiter!r}"
                )
            if any(cell.count("\n") > 1 and cell.count(delimiter) >= 2 * len(headings) - 2 for cell in row):
                raise UserError(f"{where}: a quote mark opened above has swallowed whole rows; close it")
            if _is_record(survey, row, where):
                table.add(dict(zip_longest(headings, row[: len(headings)], fillvalue="")), where)
    except csv.Error as error:
        raise UserError(f"{path}, line {above + rows.line_num}: {error}") from error
    table = _without_headers(survey, table, ends if of_links else [])
    if of_links and not table.rows:
        raise UserError(f"{path}: there is no link in it; leave it out to link sites by distance")
    features = (
        _feature(row, where, shapes[0][1] if shapes else None, of_links=of_links)
        for row, where in zip(table.rows, table.wheres, strict=True)
    )
    filed = plainly_filed_under("".join(titles))
    read_features(survey, (feature._replace(filed=filed) for feature in features), str(path))


def _check_same_table(
    survey: Survey, table: Listing, headings: list[str], row: list[str], where: str, *, after_a_gap: bool
) -> None:
    """Raises a UserError at the header of another table. But `Site A, Site B` may be a link."""
    if row == headings or _FIGURE.search("\t".join(row)):
        return
    cells = [cell for cell in map(text_of, row) if cell[1:]]
    if len(names := survey.fields_named(cells, GUESSED)) < 2:
        return
    has_same_ends = survey.fields_named(set(cells) & set(headings), GUESSED) >= _ENDS
    is_of_other_kind = names >= _ENDS and not survey.fields_named(headings, GUESSED) >= _ENDS
    is_new = after_a_gap and table.rows and all(set(cells).isdisjoint(each.values()) for each in table.rows)
    if names >= {"lat", "lon"} or has_same_ends or is_of_other_kind or is_new:
        raise UserError(
            f"{where}: another table starts here, with the headings {', '.join(map(repr, cells[:6]))[:200]};"
            " save each table as a file of its own, and give those of sites and links"
        )


def _without_headers(survey: Survey, table: Listing, ends: list[str]) -> Listing:
    """Joined files repeat their header. But sites called `node1` and `node2` may have a link, too."""
    repeats = [all(heading == cell for heading, cell in row.items()) for row in table.rows]
    names = {
        text_of(row[end]) for row, again in zip(table.rows, repeats, strict=True) if not again for end in ends
    }
    names_sites = not names.union(roof.id for roof in survey.roofs).isdisjoint(map(text_of, ends))
    if names_sites and not any(repeats):
        survey.note(
            "assumed", "A table's first line is its header and no link, though it names a site", table.file
        )
    kept = Listing(table.file)
    for row, where, again in zip(table.rows, table.wheres, repeats, strict=True):
        if again and not (names_sites and len(row) == len(ends)):
            survey.note("dropped", "Rows that repeat their table's header", where)
        else:
            kept.add(row, where)
    return kept


def _is_record(survey: Survey, row: list[str], where: str) -> bool:
    filled = filter(None, map(text_of, row))
    if not (first := next(filled, "")):
        return False
    if first.startswith("#") and not any(filled):
        survey.note("dropped", "Rows that are comments", where)
        return False
    if first.lower().rstrip(":") in ("total", "totals", "grand total", "sum"):
        survey.note("dropped", "Rows of totals", where)
        return False
    return True


def _feature(row: Row, where: str, shape_heading: str | None, *, of_links: bool) -> Feature:
    shape, parts = _geometry(text_of(row[shape_heading])) if shape_heading else ("", [])
    if shape:
        del row[str(shape_heading)]
    if shape == "POINT":
        return Feature(row, where, [list(point[:1]) or [None] for point in parts], {})
    if shape == "LINESTRING":
        return Feature(row, where, [list(line) if line[1:] else [None, None] for line in parts], {})
    return Feature(row, where, [[None, None]] if of_links else [] if shape else None, {})


def _geometry(wkt: str) -> tuple[str, list[tuple[Position, ...]]]:
    """Well-known text: its shape, and each part's vertices. QGIS writes even a single line as a MULTI."""
    if not (match := re.fullmatch(r"(?:SRID=4326;)?(MULTI)?([A-Z]+?) ?Z?M? ?\((.*)\)", wkt.upper())):
        return "", []
    multi, shape, body = match.groups()
    parts = re.split("," if shape == "POINT" else r"\) ?, ?\(", body) if multi else [body]
    return shape, [_vertices(part.strip("() ")) for part in parts]


def _vertices(text: str) -> tuple[Position, ...]:
    pairs = (vertex.split()[:2] for vertex in text.split(","))
    return tuple(filter(None, (lon_lat(*pair) for pair in pairs if len(pair) == 2)))


def _find_header(survey: Survey, text: str, path: Path) -> tuple[int, str]:
    """The number of lines above the header, and the delimiter that makes it one."""
    lines = [line[: csv.field_size_limit()] for line in islice(io.StringIO(text), MAX_TITLE_LINES)]
    readings = [
        (above, delimiter, survey.fields_named(cells, 2 * FOREIGN), cells)
        for above, line in enumerate(lines)
        for delimiter in _DELIMITERS
        for cells in csv.reader([line], delimiter=delimiter, skipinitialspace=True)
    ]
    readings.sort(key=lambda reading: -len(reading[2]))
    headers = [
        (above, delimiter, len(cells))
        for above, delimiter, names, cells in readings
        if any(names >= needed for needed in ({"source", "target"}, *PLACES)) and cells[1:]
    ]
    for above, delimiter, _, cells in readings:
        if (above, delimiter, len(cells)) in headers:  # A record may look more like a header than its header.
            return min(
                line for line, mark, width in headers if mark == delimiter and width >= len(cells)
            ), delimiter
        if survey.fields_named(cells, GUESSED) & {"lat", "lon"}:
            problem = f"{path}, line {above + 1}: positions need both a lat and a lon column"
            raise _refusal(problem, lines[above : above + 1])
    for above, delimiter, names, _ in readings:
        if names & {"id", "wkt", "coordinates"} or names >= {"name", "neighbours"}:
            return above, delimiter
    problem = f"{path}: no header row with id, lat and lon for sites, or source and target for links"
    raise _refusal(problem, lines)


def _refusal(problem: str, lines: list[str]) -> UserError:
    """Names the cells of the first of the widest lines, which is likeliest to be the header."""
    rows = (row for line in lines for mark in _DELIMITERS for row in csv.reader([line], delimiter=mark))
    widest: list[str] = max(rows, key=len, default=[])
    return UserError(f"{problem}; {headings_found(map(text_of, widest))}")
