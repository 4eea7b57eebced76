"""Gives each file to its reader, and refuses one that was opened but not understood."""

import re
from collections.abc import Sequence
from pathlib import Path

from lanterncast.maps.importing.documents import read_json
from lanterncast.maps.importing.headings import plain
from lanterncast.maps.importing.kml import read_kml
from lanterncast.maps.importing.quality import settle_qualities
from lanterncast.maps.importing.status import settle_statuses
from lanterncast.maps.importing.survey import UNREADABLE, Roof, Survey
from lanterncast.maps.importing.tables import read_csv
from lanterncast.model.errors import UserError
from lanterncast.model.files import read_text

_ADVICE = {
    **dict.fromkeys((".xlsx", ".xls", ".ods"), "save each sheet as CSV (UTF-8) first"),
    **dict.fromkeys((".shp", ".dbf", ".gpkg"), "save the layer as GeoJSON (WGS 84) first"),
    **dict.fromkeys((".zip", ".gz", ".bz2", ".xz"), "unpack it first"),
}
_GRAPH_LANGUAGE = re.compile(r"^\s*(?:(graph\s*\[)|(?:strict )?(?:di)?graph\b[^\n{,;]*\{)", re.MULTILINE)


def read_files(survey: Survey, paths: Sequence[Path]) -> None:
    unused, empty_handed = dict(survey.columns), []
    for path in paths:
        survey.headings, first_roof, first_span = {}, len(survey.roofs), len(survey.spans)
        _read_file(survey, path)
        roofs, spans = survey.roofs[first_roof:], survey.spans[first_span:]
        if spans and not any(span.ends or span.line for span in spans):
            raise UserError(f"{path}: no link has a source and a target; {survey.headings_found()}")
        if roofs and not any(roof.position for roof in roofs) and UNREADABLE not in survey.notes:
            empty_handed.append(f"{path}: no site has a position (lat and lon); {survey.headings_found()}")
        settle_statuses(survey, roofs)
        settle_statuses(survey, spans)
        settle_qualities(survey, spans)
        for heading in survey.headings:
            unused.pop(plain(heading), None)
    for heading, name in unused.items():
        raise UserError(f"--column: no file has a heading like {heading!r}, for {name}")
    if empty_handed and not survey.spans:
        raise UserError(empty_handed[0])
    if not survey.roofs:
        for name, where in {end: span.where for span in survey.spans for end in span.ends or ()}.items():
            survey.add(Roof(name, where))
            survey.note("assumed", "The sites are those that the links name, as no file lists any")
    if not survey.roofs:
        dropped = "".join(f". {note.text}" for note in survey.notes.values() if note.kind == "dropped")
        raise UserError(f"{paths[0]}: there is no site in it{dropped}")


def _read_file(survey: Survey, path: Path) -> None:
    suffix = path.suffix.lower()
    if suffix in _ADVICE:
        raise UserError(f"{path}: {_ADVICE[suffix]}")
    if suffix in (".kml", ".kmz", ".xml") or (text := read_text(path).lstrip(" ")).lstrip().startswith("<"):
        read_kml(survey, path)
    elif suffix.endswith("json") or re.match(r"\s*(\{|\[\s*[{\]])", text):
        read_json(survey, text, path)
    elif graph := _GRAPH_LANGUAGE.search(text[:2000]):
        kind = "GML, the Graph Modelling Language" if graph[1] else "Graphviz's DOT"
        raise UserError(f"{path}: this is {kind}, which is not read; save it as node-link JSON or CSV")
    else:
        read_csv(survey, text, path)
