"""A JSON document: gives each of its lists that holds sites or links to the reader for that kind."""

from pathlib import Path
from typing import Any

from lanterncast.maps.importing.choosing import choose, has_positions
from lanterncast.maps.importing.fields import text_of
from lanterncast.maps.importing.geojson import is_geojson, read_geojson
from lanterncast.maps.importing.graphs import read_graph
from lanterncast.maps.importing.headings import IGNORED
from lanterncast.maps.importing.records import LINK_KEYS, SITE_KEYS, Records, find_records, list_of
from lanterncast.maps.importing.survey import Survey
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json


def read_json(survey: Survey, text: str, path: Path) -> None:
    document: Any = decode_json(text, object, path)
    if not isinstance(document, list | dict):
        raise UserError(f"{path}: it holds one value, and no sites or links")
    top = document if isinstance(document, dict) else {}
    kind = text_of(top.get("type")).lower()
    if kind == "networkcollection":
        for position, member in enumerate(list_of(top.get("collection"))):
            where = f"{path}, collection[{position}]"
            if isinstance(member, dict) and text_of(member.get("type")).lower() == "networkgraph":
                _read_lists(survey, member, where)
            else:
                survey.note("dropped", "Members of the collection that are not a NetworkGraph", where)
    elif kind == "topology" and "arcs" in top:
        raise UserError(f"{path}: this is TopoJSON; save it as GeoJSON")
    elif "relays" in top and top.keys() & {"layers", "cycle_frames"}:
        raise UserError(f"{path}: this is a mesh or a plan already")
    elif kind in ("feature", "featurecollection") and not top.get("features"):
        read_geojson(survey, _as_layer(top, str(path)))
    elif (
        not _read_lists(survey, document, str(path)) and top and top.keys().isdisjoint(SITE_KEYS + LINK_KEYS)
    ):
        keys = ", ".join(repr(key[:30]) for key in list(top)[:10])
        raise UserError(
            f"{path}: no list in it was taken for sites or links; its keys are {keys},"
            " and --records sites=PATH or links=PATH says which one holds them"
        )


def _as_layer(top: dict[str, Any], file: str) -> Records:
    """A feature by itself, or a collection of none."""
    members = [top] if "geometry" in top else []
    return Records(file, wheres=[file] * len(members), members=members, holder=top)


def _read_lists(survey: Survey, document: object, file: str) -> bool:
    """Returns whether any was read."""
    found = find_records(survey, document, file)
    layers = [each for each in found if is_geojson(each) and each.key not in SITE_KEYS + LINK_KEYS]
    found = [each for each in found if not any(each is layer or each.is_in(layer) for layer in layers)]
    said = {layer: survey.told_of(layer.name, layer.name.removesuffix(".features")) for layer in layers}
    wanted = [layer for layer in layers if said[layer] not in (None, IGNORED)]
    sites, links = choose(survey, found)
    if layers and not any(each.key in SITE_KEYS or survey.told_of(each.name) for each in sites):
        sites, wanted = [], wanted or [layer for layer in layers if not said[layer]]
    chosen = [*sites, *links, *wanted]
    for each in chosen:
        if each.flaw:
            raise UserError(f"{each.flaw} is not an object")
        if text_of(each.holder.get("next")).startswith("http"):
            raise UserError(f"{file}: this is one page of a longer list; save all of it as one list")
    for layer in wanted:
        read_geojson(survey, layer)
    rest = [each for each in (*found, *layers) if each not in chosen]
    read_graph(survey, sites, links, [each for each in rest if has_positions(survey, each)])
    unread = [each for each in rest if each.rows and not each.holds and not any(map(each.is_in, chosen))]
    unread = [each for each in unread if not any(inner.is_in(each) for inner in chosen)]
    survey.listings += [each for each in unread if not any(map(each.is_in, unread))]
    return bool(chosen)
