"""CSV: a table of sites or of links, known by its headings."""

import csv
import io
import re
from collections import Counter
from itertools import islice
from pathlib import Path

from lanterncast.maps.importing.fields import fields_of, lon_lat, roof_of, span_of, text_of
from lanterncast.maps.importing.survey import Position, Survey
from lanterncast.model.errors import UserError

MAX_TITLE_LINES = 50
_DELIMITERS = ",;\t|"
_PLACES = ({"lat", "lon"}, {"x", "y"}, {"wkt"}, {"coordinates"})


def read_csv(survey: Survey, text: str, path: Path) -> None:
    above, delimiter = _find_header(survey, text, path)
    lines = islice(io.StringIO(text), above, None)
    rows = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    headings = next(rows)
    survey.headings.update(dict.fromkeys(headings))
    named = Counter(filter(None, map(survey.meaning, headings)))
    for heading in headings:
        if (found := survey.meaning(heading)) and named[found] > 1:
            raise UserError(f"{path}, line {above + 1}: two columns are called {heading!r}")
    of_links = {name for name, _ in named} >= {"source", "target"}
    before = len(survey.spans) + len(survey.roofs)
    try:
        for row in rows:
            where = f"{path}, line {above + rows.line_num}"
            if any(map(text_of, row[len(headings) :])):
                raise UserError(
                    f"{where}: {len(row)} cells under {len(headings)} headings; quote any {delimiter!r}"
                )
            if any(cell.count("\n") > 1 and cell.count(delimiter) >= 2 * len(headings) - 2 for cell in row):
                raise UserError(f"{where}: a quote mark opened above has swallowed whole rows; close it")
            if row != headings:
                _read_row(survey, list(zip(headings, row, strict=False)), where, of_links=of_links)
    except csv.Error as error:
        raise UserError(f"{path}, line {above + rows.line_num}: {error}") from error
    if of_links and len(survey.spans) + len(survey.roofs) == before:
        raise UserError(f"{path}: there is no link in it; leave it out to link sites by distance")


def _read_row(survey: Survey, cells: list[tuple[str, str]], where: str, *, of_links: bool) -> None:
    fields = fields_of(survey, cells)
    filled = [text for _, cell in cells if (text := text_of(cell))]
    if not filled or (len(filled) == 1 and filled[0].startswith("#")):
        return
    if filled[0].lower().rstrip(":") in ("total", "totals", "grand total", "sum"):
        survey.note("dropped", "Rows of totals", where)
        return
    shape, parts = _geometry(fields.get("wkt", ""))
    if shape == "LINESTRING" or (of_links and shape != "POINT"):
        named = fields.keys() >= {"source", "target"}
        for line in parts if shape == "LINESTRING" and not (named and parts[1:]) else [()]:
            survey.add(span_of(survey, fields, where, line))
    elif shape in ("POINT", ""):
        for point in parts:
            survey.add(roof_of(survey, fields, where, point[0] if point else None))
    else:
        survey.note("dropped", "Shapes that are neither a point nor a line", where)


def _geometry(wkt: str) -> tuple[str, list[tuple[Position, ...]]]:
    """Well-known text: its shape, and each part's vertices. QGIS writes even a single line as a MULTI."""
    if not (match := re.fullmatch(r"(?:SRID=4326;)?(MULTI)?([A-Z]+?) ?Z?M? ?\((.*)\)", wkt.upper())):
        return "", [()]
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
        (above, delimiter, {found[0] for found in map(survey.meaning, cells) if found})
        for above, line in enumerate(lines)
        for delimiter in _DELIMITERS
        for cells in csv.reader([line], delimiter=delimiter, skipinitialspace=True)
    ]
    readings.sort(key=lambda reading: -len(reading[2]))
    for above, delimiter, names in readings:
        if any(names >= needed for needed in ({"source", "target"}, *_PLACES)):
            return above, delimiter
        if names & {"lat", "lon"}:
            problem = f"{path}, line {above + 1}: positions need both a lat and a lon column"
            raise _refusal(survey, problem, lines[above : above + 1])
    for above, delimiter, names in readings:
        if "id" in names:
            return above, delimiter
    problem = f"{path}: no header row with id, lat and lon for sites, or source and target for links"
    raise _refusal(survey, problem, lines)


def _refusal(survey: Survey, problem: str, lines: list[str]) -> UserError:
    """Names the cells of the first of the widest lines, which is likeliest to be the header."""
    rows = (row for line in lines for mark in _DELIMITERS for row in csv.reader([line], delimiter=mark))
    widest: list[str] = max(rows, key=len, default=[])
    survey.headings = dict.fromkeys(map(text_of, widest))
    return UserError(f"{problem}; {survey.headings_found()}")
