"""Routers' answers that list each router's neighbours by interface, rewritten as plain sites and links."""

from typing import Any

from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.records import Object, is_bare, list_of, part
from lanterncast.tools.maps.importing.survey import Survey


def plainer(survey: Survey, document: Any) -> Any:
    """The document itself, unless it is such an answer."""
    if not isinstance(document, dict):
        return document
    if "jsonrpc" in document and (answer := list_of(document.get("result"))[1:]):
        return plainer(survey, answer[0]) if document["result"][0] == 0 else document  # ubus, over HTTP.
    routers = [each for each in list_of(document.get("vis")) if isinstance(each, dict) and "primary" in each]
    if routers and not survey.told_of("vis") and "primary" not in survey.columns:
        return _batadv_vis(survey, routers)
    for hosts in (document, *(part(document, key) for key in document if is_bare(key))):
        records = {host: part(each, "data") or each for host, each in hosts.items() if isinstance(each, dict)}
        if any("src_loc" in record for record in records.values()):
            return _libremesh_links(survey, records)
    return document


def _batadv_vis(survey: Survey, routers: list[Object]) -> Object:
    """batman-adv's `batadv-vis -f jsondoc`, whose metric is 255 / TQ."""
    links = []
    for router in routers:
        main, neighbours = text_of(router["primary"]), _objects(router.get("neighbors"))
        others = (*list_of(router.get("secondary")), *(each.get("router") for each in neighbours))
        survey.routers.append((main, *filter(None, map(text_of, others))))
        links += [{"source": main, "target": n.get("neighbor"), "cost": n.get("metric")} for n in neighbours]
    return {"protocol": "batman-adv", "links": links}


def _libremesh_links(survey: Survey, records: dict[str, Object]) -> Object:
    """LibreMesh's `wifi_links_info`, `bat_links_info` and `babel_links_info`, by host name."""
    nodes, links = [], []
    for host, record in records.items():
        nodes.append(part(record, "src_loc") | {"id": host})
        own = _objects(record.get("links"))
        addresses = (text_of(each.get("src_mac", each.get("src_ip"))) for each in own)
        survey.routers.append((host, *filter(None, addresses)))
        for each in own:
            kind = {"type": "cable"} if text_of(each.get("iface")).startswith(("eth", "lan", "br-")) else {}
            rest = {key: value for key, value in each.items() if not key.startswith(("src_", "dst_"))}
            links.append(rest | kind | {"source": host, "target": each.get("dst_mac", each.get("dst_ip"))})
    return {"nodes": nodes, "links": links}


def _objects(value: object) -> list[Object]:
    members = value.values() if isinstance(value, dict) else list_of(value)
    return [member for member in members if isinstance(member, dict)]
