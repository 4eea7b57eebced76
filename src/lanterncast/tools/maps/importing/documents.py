"""A JSON document: gives each of its lists that holds sites or links to the reader for that kind."""

from dataclasses import dataclass, field
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing import olsr
from lanterncast.tools.maps.importing.choosing import choose, has_ends, has_positions
from lanterncast.tools.maps.importing.dumps import plainer
from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.geojson import is_geojson, read_geojson
from lanterncast.tools.maps.importing.graphs import read_graph
from lanterncast.tools.maps.importing.headings import FOREIGN, IGNORED, PLACES
from lanterncast.tools.maps.importing.records import (
    LINK_KEYS,
    SITE_KEYS,
    TOP,
    Object,
    Records,
    find_records,
    flatten,
    is_bare,
    list_of,
    part,
)
from lanterncast.tools.maps.importing.survey import Survey


@dataclass
class Answers:
    """What single routers say of themselves, a file each. It means something only with all the files."""

    sites: Records = field(default_factory=lambda: Records("", TOP))
    own_links: list[Records] = field(default_factory=list)
    """olsrd's, which count only if no file has its topology."""
    has_topology: bool = False

    def add_site(self, survey: Survey, record: Object, file: str) -> None:
        self.sites.members.append(record)
        self.sites.add(flatten(survey, record), file)
        first, others = self.sites.wheres[0], len(self.sites.rows) - 1
        self.sites.file = f"{first} and {others:,} more" if others else first

    def read(self, survey: Survey) -> None:
        if self.sites.rows:
            read_graph(survey, [self.sites], [], [])
        for links in self.own_links:
            if self.has_topology:
                survey.listings.append(links)
            else:
                olsr.join_own_addresses(survey, links)
                read_graph(survey, [], [links], [], "olsr")


def read_document(survey: Survey, answers: Answers, document: Any, path: str) -> None:
    document = plainer(survey, document)
    if not isinstance(document, list | dict):
        raise UserError(f"{path}: it holds one value, and no sites or links")
    top = document if isinstance(document, dict) else {}
    kind = text_of(top.get("type")).lower()
    if kind == "networkcollection":
        for position, member in enumerate(list_of(top.get("collection"))):
            where = f"{path}, collection[{position}]"
            if isinstance(member, dict) and text_of(member.get("type")).lower() == "networkgraph":
                _read_lists(survey, answers, member, where)
            else:
                survey.note("dropped", "Members of the collection that are not a NetworkGraph", where)
    elif kind == "networkroutes":
        raise UserError(f"{path}: these are one router's routes, and no links; save its NetworkGraph")
    elif kind == "topology" and "arcs" in top:
        raise UserError(f"{path}: this is TopoJSON; save it as GeoJSON")
    elif "relays" in top and top.keys() & {"layers", "cycle_frames"}:
        raise UserError(f"{path}: this is a mesh or a plan already")
    elif kind in ("feature", "featurecollection") and not top.get("features"):
        read_geojson(survey, _as_layer(top, path))
    elif (
        not _read_lists(survey, answers, document, path)
        and top
        and top.keys().isdisjoint(SITE_KEYS + LINK_KEYS)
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


def _one_site(survey: Survey, document: object, found: list[Records]) -> Object | None:
    """The document, if it is one site's record and its lists are only that site's radios and neighbours."""
    if not isinstance(document, dict) or any(survey.told_of(each.name) for each in found):
        return None
    record = next((part(document, key) for key in document if is_bare(key) and len(document) == 1), document)
    if text_of(record.get("node")) and record.keys() & {"link_info", "node_details"}:
        return record  # AREDN's, which may also list the hosts that it knows.
    names = survey.fields_named((key for key, value in record.items() if text_of(value)), FOREIGN)
    if not names & {"id", "name"}:
        return None
    if any(
        each.key in SITE_KEYS or is_geojson(each) or has_positions(survey, each) or has_ends(survey, each)
        for each in (found if record is document else find_records(survey, record, ""))
    ):
        return None
    fields = survey.fields_named(flatten(survey, record).keys() - set(LINK_KEYS), FOREIGN)
    return record if any(fields >= needed for needed in (*PLACES, {"neighbours"})) else None


def _read_olsr(survey: Survey, answers: Answers, found: list[Records]) -> bool:
    """Returns whether these were olsrd's lists, and the user has not said which of them to read."""
    read = olsr.read_addresses(survey, found)
    topology, own = (olsr.lists_of(found, name) for name in ("topology", "links"))
    has_sites = any(each.key in SITE_KEYS or has_positions(survey, each) for each in found)
    if not (read or topology or own) or has_sites or any(survey.told_of(each.name) for each in found):
        return False
    answers.own_links += own
    answers.has_topology |= bool(topology)
    read_graph(survey, [], topology, [], "olsr")
    rest = [each for each in found if each.rows and each not in (*read, *topology, *own)]
    survey.listings += [each for each in rest if not any(map(each.is_in, found))]
    return True


def _read_lists(survey: Survey, answers: Answers, document: object, file: str) -> bool:
    """Returns whether any was read."""
    found = find_records(survey, document, file)
    if site := _one_site(survey, document, found):
        answers.add_site(survey, site, file)
        return True
    if _read_olsr(survey, answers, found):
        return True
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
