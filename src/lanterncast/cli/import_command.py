"""`lanterncast import`: an operator's map in, a mesh and an account of every decision out."""

import argparse
import json
import shlex
import statistics
from functools import partial
from pathlib import Path

import msgspec

from lanterncast.cli.arguments import between
from lanterncast.cli.map_options import in_words, mesh_counts, write_output
from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.score import is_usable
from lanterncast.system.garbage import collect_rarely
from lanterncast.tools.maps.importing import ImportOptions, Note, import_mesh
from lanterncast.tools.maps.importing.backhaul import USUAL_MBPS
from lanterncast.tools.maps.importing.headings import FIELDS, IGNORED, MERCATOR
from lanterncast.tools.maps.importing.scales import INVERSE_TQ
from lanterncast.tools.maps.importing.units import MBPS_IN

EXAMPLES, HEADINGS_SHOWN = 3, 40
_FIELDS = (*FIELDS, IGNORED)
_LISTS = ("sites", "links", IGNORED)
_TITLES = {
    "found": "Found",
    "unread": "Left unread",
    "dropped": "Dropped",
    "changed": "Changed",
    "assumed": "Assumed",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add, metres = parser.add_argument, between(float, 1, 1_000_000)
    add("files", nargs="+", type=Path, metavar="FILE", help="one map, or sites and links in separate files")
    add("--out", "-o", required=True, type=Path, metavar="MESH", help="the mesh file to write")
    add("--links", action="append", default=[], type=Path, metavar="FILE", help="the same as one more FILE")
    add("--name", help="the mesh's name (default: the first file's)")
    add("--gateway", action="append", default=[], metavar="ID", help="also a gateway; may be repeated")
    add(
        "--islands",
        choices=("keep", "drop", "feed"),
        default="keep",
        help="parts with no path to a gateway: keep them dark (default), drop them, or give each a gateway",
    )
    add(
        "--range-m", type=metres, metavar="M", help="link sites this near (default: the files' links, or 400)"
    )
    add("--interference-m", type=metres, metavar="M", help="how far relays interfere (default: 3 ranges)")
    add(
        "--wired",
        action="append",
        default=[],
        metavar="TYPE",
        help="a link type that is not the mesh's radio",
    )
    add("--radio", action="append", default=[], metavar="TYPE", help="a link type that is the mesh's radio")
    add(
        "--backhaul-mbps",
        type=between(float, 0.001, 1_000_000),
        metavar="MBPS",
        help=f"of a fibre, dish or tunnel whose file gives no capacity (default: {USUAL_MBPS:g})",
    )
    add("--over-ip", action="store_true", help="make every link backhaul, so that the mesh runs on plain IP")
    add("--capacity-unit", type=str.lower, choices=tuple(MBPS_IN), help="where a file does not say")
    add(
        "--column",
        action="append",
        default=[],
        type=partial(_pointer, "FIELD=HEADING", _FIELDS),
        metavar="FIELD=HEADING",
        help=f"the heading, or the path such as place.north, that holds a field: {', '.join(_FIELDS)}",
    )
    add(
        "--records",
        action="append",
        default=[],
        type=partial(_pointer, "KIND=PATH", _LISTS),
        metavar="KIND=PATH",
        help="the list in a JSON file, such as data.roofs, that holds sites or links, or one to ignore",
    )
    add(
        "--status",
        action="append",
        default=[],
        type=_status,
        metavar="WORD=up|down",
        help="whether a status means in service; an empty WORD stands for a blank one",
    )
    add(
        "--no-inferred-gateways",
        action="store_true",
        help="make no gateway of a site for its role, its type or its tunnel",
    )
    add(
        "--min-quality",
        type=between(float, 0, 1),
        default=ImportOptions().min_quality,
        metavar="SHARE",
        help="drop links that carry less than this share of packets (default: %(default)s)",
    )
    add(
        "--scale",
        type=_scale,
        default="",
        metavar="N",
        help=f"a perfect link's quality or cost, such as 100 or 1024, or {INVERSE_TQ} (default: as it seems)",
    )
    add(
        "--ip",
        choices=("4", "6", "both"),
        help="the description to read, where routers are listed by IPv4 and again by IPv6",
    )
    add(
        "--one-way",
        choices=("drop", "keep"),
        help="links with a reading for one direction only (default: drop them if most links have both)",
    )
    add(
        "--long-ids",
        choices=("serials", "phones"),
        help="whether ids of many digits that could be dialled stay, or are replaced (default: as most seem)",
    )
    add("--keep-offline", action="store_true", help="keep sites and links that are offline or planned")
    add("--units", choices=("m", "km", "ft", MERCATOR), help="of x and y, where a file does not say")
    add("--swap", action="store_true", help="exchange latitude and longitude throughout")
    add(
        "--access-points",
        type=between(int, 0, 100),
        metavar="N",
        help="at a site that does not say (default: 1)",
    )
    top = len(DEFAULT_LAYERS)
    add("--asks", type=between(int, 1, top), metavar="K", help=f"layers that each asks for (default: {top})")


def _pointer(form: str, names: tuple[str, ...], text: str) -> tuple[str, str]:
    name, _, place = text.partition("=")
    if name not in names or not place:
        raise argparse.ArgumentTypeError(
            f"write {form}, where {form.split('=')[0]} is one of {', '.join(names)}"
        )
    return name, place


def _scale(text: str) -> str:
    return text.lower() if text.lower() in ("", INVERSE_TQ) else str(between(float, 1, 1_000_000)(text))


def _status(text: str) -> tuple[str, bool]:
    word, equals, means = text.rpartition("=")
    if not equals or means not in ("up", "down"):
        raise argparse.ArgumentTypeError("write WORD=up or WORD=down")
    return word, means == "up"


def run(args: argparse.Namespace) -> int:
    files = [*args.files, *args.links]
    options = ImportOptions(
        name=args.name,
        gateways=tuple(args.gateway),
        range_m=args.range_m,
        interference_m=args.interference_m,
        access_points=args.access_points,
        asks=args.asks,
        islands=args.islands,
        wired_types=tuple(args.wired),
        min_quality=args.min_quality,
        keep_offline=args.keep_offline,
        swap=args.swap,
        units=args.units or "",
        radio_types=tuple(args.radio),
        columns=tuple(args.column),
        records=tuple(args.records),
        statuses=tuple(args.status),
        infer_gateways=not args.no_inferred_gateways,
        one_way=args.one_way,
        long_ids=args.long_ids,
        scale=args.scale,
        ip_version=args.ip,
        capacity_unit=args.capacity_unit or "",
        backhaul_mbps=args.backhaul_mbps,
        over_ip=args.over_ip,
    )
    collect_rarely()
    mesh, notes = import_mesh(files, options)
    write_output(args.out, mesh_json(mesh), files)
    counts, hops = (
        mesh_counts(mesh),
        mesh.hops({each.name for each in mesh.backhaul if not is_usable(mesh, each)}),
    )
    served = [point for point in mesh.access_points if point.relay in hops]
    farthest = max(served, key=lambda point: hops[point.relay], default=None)
    if args.json:
        result = {
            "out": str(args.out),
            **counts,
            "lossy_links": len(mesh.link_loss),
            "backhaul_links": len(mesh.backhaul),
            "relays_joined": len(hops),
            "origin": mesh.origin,
            "farthest_access_point": farthest and farthest.id,
            "notes": notes,
        }
        print(json.dumps(msgspec.to_builtins(result)))
        return 0
    for kind, title in _TITLES.items():
        if lines := [_line(note, everything=args.verbose) for note in notes if note.kind == kind]:
            print(title, *lines, sep="\n", end="\n\n")
    around = f", around latitude {mesh.origin.lat}, longitude {mesh.origin.lon}" if mesh.origin else ""
    print(f"Wrote {args.out}: {in_words(counts)}{around}.")
    if mesh.backhaul:
        assumed = sum(each.assumed for each in mesh.backhaul)
        print(f"Backhaul links: {len(mesh.backhaul):,}, with an assumed capacity for {assumed:,}.")
    if losses := [loss for _, loss in mesh.link_loss]:
        typical = f"{statistics.median(losses):.1%} at the median, and {max(losses):.1%} at worst"
        print(f"The files give a loss for {len(losses):,} of the links: {typical}.")
    if mesh.lesser_loss:
        print(f"That is in the worse direction. The two differ on {len(mesh.lesser_loss):,} of them.")
    print(f"A path leads from a gateway to {len(hops):,} of the relays.", end="")
    print(f" The farthest access point is {farthest.id}, at hop {hops[farthest.relay]}." if farthest else "")
    print(f"Next: lanterncast plan {shlex.quote(str(args.out))} --out plan.json")
    return 0


def _line(note: Note, *, everything: bool) -> str:
    shown = note.items[
        : None if everything else HEADINGS_SHOWN if note.kind in ("found", "unread") else EXAMPLES
    ]
    examples = "; ".join(item if item.isprintable() else repr(item) for item in shown)
    more = "; ... (-v lists all)" if len(shown) < len(note.items) else ""
    count = f"{len(note.items):,}" if note.items and note.kind != "found" else ""
    return f"{count:>7}  {note.text}" + (f"\n{'':11}{examples}{more}" if shown else "")
