"""KML and KMZ: a placemark's points are sites and its lines are links. Nothing is fetched."""

import re
import zipfile
import zlib
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from lanterncast.model.errors import UserError
from lanterncast.model.files import MAX_FILE_BYTES
from lanterncast.tools.maps.importing.fields import lon_lat
from lanterncast.tools.maps.importing.geojson import Feature, Shape, read_features
from lanterncast.tools.maps.importing.survey import Fields, Row, Survey
from lanterncast.tools.maps.importing.words import filed_under, plainly_filed_under

MAX_INFLATED_BYTES = 64 << 20
MAX_MARKS = 4_000_000
"""Tags, attributes and coordinates together. Each costs far more memory parsed than written."""
MAX_SHAPE_CHARACTERS = 4_000_000
_OTHER_XML = {"FeatureCollection": "GML", "graphml": "GraphML", "gpx": "GPX", "osm": "OpenStreetMap XML"}
_OTHER_XML |= {"cnml": "guifi.net's CNML", "gexf": "GEXF", "html": "a web page"}


class _Builder(ElementTree.TreeBuilder):
    """Leaves namespaces off, since KML has had several, and refuses entities, which KML never needs."""

    def start(self, tag: str, attrs: dict[str, str], /) -> ElementTree.Element:
        return super().start(tag.rpartition("}")[2], attrs)

    def end(self, tag: str, /) -> ElementTree.Element:
        return super().end(tag.rpartition("}")[2])

    def doctype(self, name: str, public_id: str, system: str) -> None:
        raise ValueError("it is a web page" if name.lower() == "html" else "it has a DOCTYPE; remove that")


def read_kml(survey: Survey, path: Path) -> None:
    xml = _xml(path)
    if sum(map(xml.count, (b"<", b"=", b","))) > MAX_MARKS:
        raise UserError(f"{path}: past the limit of {MAX_MARKS:,} tags, attributes and coordinates")
    try:
        root = ElementTree.fromstring(xml.lstrip(), ElementTree.XMLParser(target=_Builder()))
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise UserError(f"{path}: not KML: {error}") from error
    if root.tag not in ("kml", "Document", "Folder", "Placemark") and root.find(".//Placemark") is None:
        kind = _OTHER_XML.get(root.tag, f"XML that starts with <{root.tag[:40]}>")
        raise UserError(f"{path}: this is {kind}, which is not read; save it as GeoJSON, KML or CSV")
    for _ in root.iter("NetworkLink"):
        survey.note("dropped", "Network links, which are not fetched; save the map with its data", str(path))
    marks = enumerate(_placemarks(root), start=1)
    read_features(survey, (_feature(*mark, f"{path}, placemark {n}") for n, mark in marks), str(path))


def _feature(placemark: ElementTree.Element, filed: Fields, where: str) -> Feature:
    row: Row = {tag: text for tag in ("name", "description") if (text := placemark.findtext(tag))}
    data = [(item.get("name", ""), item.findtext("value")) for item in placemark.iter("Data")]
    data += [(item.get("name", ""), item.text) for item in placemark.iter("SimpleData")]
    shapes = list(_shapes(placemark, where))
    is_drawn = shapes or any(
        item.tag in ("Polygon", "LinearRing", "Model", "Track") for item in placemark.iter()
    )
    return Feature(row | dict(data) | row, where, shapes if is_drawn else None, filed)


def _placemarks(root: ElementTree.Element) -> Iterator[tuple[ElementTree.Element, Fields]]:
    """Each with the fields that its folders imply."""
    todo = [(root, Fields())]
    while todo:
        element, filed = todo.pop()
        if element.tag == "Placemark":
            yield element, filed
            continue
        if element.tag == "Folder":
            filed = filed | filed_under(element.findtext("name", ""))
        elif element.tag == "Document":
            filed = filed | plainly_filed_under(element.findtext("name", ""))
        todo += [(child, filed) for child in reversed(element) if len(child) or child.tag == "Placemark"]


def _shapes(placemark: ElementTree.Element, where: str) -> Iterator[Shape]:
    for shape in placemark.iter():
        if shape.tag in ("Point", "LineString"):
            if len(text := shape.findtext("coordinates", "")) > MAX_SHAPE_CHARACTERS:
                raise UserError(f"{where}: past the limit of {MAX_SHAPE_CHARACTERS:,} characters a shape")
            text = re.sub(r" ?, ?", ",", " ".join(text.split()))
            tuples = [vertex.split(",") for vertex in text.split()]
            vertices = [lon_lat(*parts[:2]) if len(parts) in (2, 3) else None for parts in tuples]
            yield vertices[:1] if shape.tag == "Point" else vertices if vertices[1:] else [None, None]


def _xml(path: Path) -> bytes:
    """XML declares its own encoding, so the parser gets bytes. A KMZ's map is its first KML file."""
    try:
        if path.suffix.lower() == ".kmz":
            with zipfile.ZipFile(path) as archive:
                maps = [name for name in archive.namelist() if name.lower().endswith(".kml")]
                if not maps:
                    raise UserError(f"{path}: there is no KML file in it")
                size = archive.getinfo(first := min(maps, key=lambda name: "/" in name)).file_size
                if size > MAX_INFLATED_BYTES:
                    raise UserError(f"{path}: it inflates past the limit of {MAX_INFLATED_BYTES >> 20} MiB")
                with archive.open(first) as file:
                    return file.read(size)
        elif path.stat().st_size <= MAX_FILE_BYTES:
            return path.read_bytes()
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error
    except (zipfile.BadZipFile, zlib.error, RuntimeError, EOFError) as error:
        raise UserError(f"{path}: not a readable KMZ: {error}") from error
    raise UserError(f"{path}: larger than the limit of {MAX_FILE_BYTES >> 20} MiB")
