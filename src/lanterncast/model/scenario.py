"""A scenario: how long a run lasts, and what happens to it. One JSON object a line."""

import difflib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, cast

import msgspec
from msgspec import Meta, Struct

from lanterncast.model import notices
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import Mbps, Mesh, link
from lanterncast.model.mesh_file import parse_mesh

MAX_CONTROLLERS = 9
MAX_HEAD_ENDS = 2
MAX_SECONDS = 30 * 24 * 3600
MAX_VIEWERS = 1_000_000_000
"""At one access point. It bounds the sum, since the counts past the top layer are recorded as one."""

Verb = Literal[
    "viewers", "kill", "pause", "resume", "restart", "cut", "mend", "isolate", "rejoin", "loss", "hand_over",
    "drain", "undrain", "guarantee", "apply", "throttle", "notice",
]  # fmt: skip
ORDERS: tuple[Verb, ...] = ("drain", "undrain", "guarantee", "apply", "notice")
"""They reach the controllers and the store. None is a failure."""
Cause = Literal["crash", "stall", "outside"]
"""Of an event that nobody ordered. The first two are the node's own fault."""
Disk = Literal["kept", "old", "empty"]

_NODES = ("relays", "controllers", "head_end", "head_ends")
FIELDS: dict[Verb, tuple[str, ...]] = {
    "viewers": ("ap", "counts"),
    "kill": _NODES,
    "pause": _NODES,
    "resume": _NODES,
    "restart": (*_NODES, "disk", "misconfigured"),
    "cut": ("links", "cables", "backhaul"),
    "mend": ("links", "cables", "backhaul"),
    "isolate": _NODES[1:],
    "rejoin": _NODES[1:],
    "loss": ("rate", "burst_ms", "links", "one_way", "backhaul"),
    "throttle": ("backhaul", "mbps"),
    "hand_over": (),
    "drain": ("relays", "may_strand"),
    "undrain": ("relays",),
    "guarantee": ("ap", "least_mbps"),
    "apply": ("mesh", "may_strand", "compared_with"),
    "notice": ("text", "seconds", "aps"),
}
"""What each verb takes."""

S = TypeVar("S", bound=Struct)


class Event(Struct, frozen=True, omit_defaults=True):
    """One line of a scenario, or of a record's events, with names as the file has them."""

    at: Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
    do: Verb
    ap: str | None = None
    counts: tuple[Annotated[int, Meta(ge=0)], ...] | None = None
    relays: tuple[str, ...] | None = None
    controllers: tuple[int | str, ...] | None = None
    head_end: bool = False
    disk: Disk = "kept"
    links: tuple[tuple[str, str] | str, ...] | None = None
    rate: Annotated[float, Meta(ge=0, le=1)] | None = None
    burst_ms: Annotated[float, Meta(ge=0, le=1000)] = 0
    """Each link loses everything in stretches of this length, or each packet on its own if it is 0."""
    misconfigured: bool = False
    """The relays start with a site configuration that was made for another mesh."""
    head_ends: tuple[int | str, ...] | None = None
    """Which of two, if `head_end` alone does not say."""
    cables: tuple[tuple[int, int | str] | str, ...] | None = None
    """Each joins a head-end to a gateway, or to the other head-end."""
    one_way: bool = False
    """The loss is only from each link's first relay to its second."""
    least_mbps: Mbps | None = None
    mesh: dict[str, Any] | None = None
    """The whole document."""
    may_strand: tuple[str, ...] | None = None
    """If given, the order is refused if it would leave any other access point with no path."""
    backhaul: tuple[tuple[str, str] | str, ...] | None = None
    """Backhaul links, named as `links` are. A `loss` that names only these leaves the air as it is."""
    mbps: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    """What throttled links really carry. Without it they carry what the mesh file says again."""
    text: dict[str, str] | Literal[""] | None = None
    """A notice, by language tag. An empty one withdraws it."""
    seconds: Annotated[float, Meta(ge=0, le=notices.MAX_SECONDS)] | None = None
    aps: tuple[str, ...] | None = None
    compared_with: str | None = None
    """If given, an `apply` is refused unless the mesh that was last applied still has this `edition`."""


class Scenario(Struct, frozen=True):
    seconds: Annotated[float, Meta(gt=0, le=MAX_SECONDS)]
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 1
    controllers: Annotated[int, Meta(ge=1, le=MAX_CONTROLLERS)] = 3
    offset_ms: Annotated[float, Meta(ge=0, le=24 * 3600 * 1000)] = 2
    drift_ppm: Annotated[float, Meta(ge=0, le=1000)] = 20
    events: tuple[Event, ...] = ()
    """In time order; none is later than `seconds`."""
    head_ends: Annotated[int, Meta(ge=1, le=MAX_HEAD_ENDS)] = 1


def load_scenario(path: Path | str, mesh: Mesh, head_ends: int | None = None) -> Scenario:
    """`head_ends` is how many the cluster has, which a header need not repeat."""
    return parse_scenario(read_text(path), mesh, path, head_ends)


def parse_scenario(
    text: str, mesh: Mesh, where: Path | str = "scenario", head_ends: int | None = None
) -> Scenario:
    lines = json_lines(text, where)
    place, fields = next(lines, (where, {}))
    if "seconds" not in fields or "do" in fields or "events" in fields:
        raise UserError(f'{place}: the first line must be a header, such as {{"seconds": 60}}')
    header = _convert({"head_ends": head_ends or 1} | fields, Scenario, place)
    if head_ends not in (None, header.head_ends):
        raise UserError(f"{place}: 'head_ends' is {header.head_ends}, but the cluster has {head_ends}")
    events: list[Event] = []
    meshes = [mesh]
    for place, fields in lines:
        event = _parse_for_any(fields, meshes, header, place)
        meshes += [applied_mesh(event, place)] if event.do == "apply" else []
        if events and event.at < events[-1].at:
            raise UserError(
                f"{place}: at {event.at:g} comes after {events[-1].at:g}; put events in time order"
            )
        events.append(event)
    return msgspec.structs.replace(header, events=tuple(e for e in events if e.at <= header.seconds))


def _parse_for_any(fields: dict[str, Any], meshes: list[Mesh], header: Scenario, place: str) -> Event:
    """Only the run can tell which of them will be in force, since it may refuse an `apply`."""
    for mesh in meshes[:-1]:
        with suppress(UserError):
            return parse_event(fields, mesh, header.controllers, place, header.head_ends)
    return parse_event(fields, meshes[-1], header.controllers, place, header.head_ends)


def applied_mesh(event: Event, where: str = "apply") -> Mesh:
    return parse_mesh(msgspec.json.encode(event.mesh).decode(), where)


def scenario_jsonl(scenario: Scenario) -> bytes:
    header = msgspec.structs.asdict(scenario)
    events = header.pop("events")
    if scenario.head_ends == 1:
        del header["head_ends"]
    return msgspec.json.Encoder().encode_lines([header, *events])


def json_lines(text: str, where: Path | str) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each object in JSON Lines text, after the place to name in an error about it."""
    for number, line in enumerate(text.split("\n"), start=1):
        if line.strip():
            place = f"{where}, line {number}"
            yield place, decode_json(line, dict[str, Any], place)


def parse_event(
    fields: dict[str, Any], mesh: Mesh, controllers: int, where: Path | str, head_ends: int = 1
) -> Event:
    """An event whose every name the mesh knows."""
    if isinstance(verb := fields.get("do"), str) and verb not in FIELDS:
        raise UserError(f'{where}: "do" is {verb!r}, not one of {", ".join(FIELDS)}')
    event = _convert(
        fields, Event, where, ("at", "do", *FIELDS[cast(Verb, verb)]) if isinstance(verb, str) else ()
    )
    for problem in _missing_or_extra(event):
        raise UserError(f"{where}: {problem}")
    for problem in (*unknown_names(event, mesh, controllers), *_unknown_head_ends(event, mesh, head_ends)):
        raise UserError(f"{where}: {problem}")
    return event


def parse_action(fields: dict[str, Any], mesh: Mesh, controllers: int, head_ends: int) -> Event:
    """An event for now. A file may have added fields, but here one could only be a wish that goes unmet."""
    event = parse_event(fields | {"at": 0}, mesh, controllers, "action", head_ends)
    for name in sorted(fields.keys() - {"frame", "cause", "by_id", *Event.__struct_fields__}):
        raise UserError(f"action: {event.do} takes no {name!r}")
    if (event.least_mbps or 0) > (top_mbps := mesh.layers[-1].mbps):
        raise UserError(f"action: the whole stream is {top_mbps:g} Mbps, so no more can be guaranteed")
    is_cure = event.do in ("restart", "resume", "undrain") and not (
        fields.get("by_id") or event.misconfigured
    )
    if is_cure and "all" in (event.relays or ()) and "all" in mesh.relay_index:  # Elsewhere the id wins.
        return msgspec.structs.replace(event, relays=tuple(mesh.relay_index))
    return event


def _convert(fields: dict[str, Any], shape: type[S], where: Path | str, read: Sequence[str] = ()) -> S:
    """Other tools may add fields, but a near miss is a typo that would silently change the meaning.

    Only a miss of a field that is `read` here counts, if those are given.
    """
    read = read or shape.__struct_fields__
    for name in sorted(fields.keys() - {"frame", *shape.__struct_fields__}):
        unitless = [field for field in read if field.rpartition("_")[0] == name.lower()]
        for meant in unitless or difflib.get_close_matches(name.lower(), read, 1, 0.75):
            raise UserError(f"{where}: unknown field {name!r}; did you mean {meant!r}?")
    try:
        return msgspec.convert(fields, shape, strict=False)
    except msgspec.ValidationError as error:
        raise UserError(f"{where}: {error}") from error


def _missing_or_extra(event: Event) -> Iterator[str]:
    takes = FIELDS[event.do]
    if sum(event.counts or ()) > MAX_VIEWERS:
        yield f"an access point has at most {MAX_VIEWERS:,} viewers"
    if event.do == "restart" and event.misconfigured and event.relays is None:
        yield "only 'relays' can be 'misconfigured'"
    given = [
        name
        for name, default in zip(Event.__struct_fields__[2:], Event.__struct_defaults__, strict=True)
        if getattr(event, name) != default
    ]
    yield from (
        f"{event.do} takes no {name!r}" for name in given if name not in takes and getattr(event, name)
    )
    if set(_NODES) <= set(takes):
        if not set(given) & set(_NODES):
            yield f"{event.do} needs 'relays', 'controllers' or 'head_end'"
    elif event.do in ("cut", "mend", "isolate", "rejoin"):
        if not set(given) & set(takes):
            yield f"{event.do} needs {takes[0]!r} or {takes[1]!r}"
    elif event.do == "notice":
        yield from _notice_problems(event)
    else:
        needs = takes[:1] if event.do in ("loss", "throttle", "drain", "apply") else takes
        yield from (f"{event.do} needs {name!r}" for name in needs if name not in given)


def _notice_problems(event: Event) -> Iterator[str]:
    if event.text is None:
        yield """notice needs 'text', such as {"en": "The east gate is closed."}"""
    yield from notices.text_problems(event.text or {})
    if notices.texts_of(event.text or {}) and not event.seconds:
        yield "notice needs 'seconds', above 0"
    if event.aps == ():
        yield "'aps' names no access point; leave it out for a notice that is shown everywhere"


def unknown_names(event: Event, mesh: Mesh, controllers: int) -> Iterator[str]:
    index = mesh.relay_index
    is_withdrawal = not notices.texts_of(event.text or {})  # It may name one that has been removed.
    for name in (event.ap, *(() if is_withdrawal else event.aps or ())):
        if name is not None and name not in mesh.access_point_index:
            yield f"access point {name!r} is not in mesh {mesh.name!r}"
    for name in event.relays or ():
        if name not in index and name not in ("busiest", "all"):
            yield f"relay {name!r} is not in mesh {mesh.name!r}"
    for who in event.controllers or ():
        if str(who) not in ("leader", "follower", "all", *map(str, range(controllers))):
            yield f"controller {who!r} is not 0 to {controllers - 1}, 'leader', 'follower' or 'all'"
    for ends in event.links or ():
        if isinstance(ends, str):
            if ends not in ("busiest", "all"):
                yield f"link {ends!r} is not a pair of relays, 'busiest' or 'all'"
        elif not all(end in index for end in ends) or not _linked(mesh, *ends):
            yield f"mesh {mesh.name!r} has no link from {ends[0]!r} to {ends[1]!r}"
    for ends in event.backhaul or ():
        if isinstance(ends, str):
            if ends not in ("busiest", "all"):
                yield f"backhaul link {ends!r} is not a pair of relays, 'busiest' or 'all'"
        elif index.get(ends[1]) not in mesh.backhaul_at.get(index.get(ends[0], -1), ()):
            yield f"mesh {mesh.name!r} has no backhaul link from {ends[0]!r} to {ends[1]!r}"


def _unknown_head_ends(event: Event, mesh: Mesh, head_ends: int) -> Iterator[str]:
    head_end_indices, one = range(head_ends), "; there is only one" * (head_ends == 1)
    if event.do == "hand_over" and head_ends == 1:
        yield "hand_over needs two head-ends"
    for who in event.head_ends or ():
        if str(who) not in ("active", "standby", "all", *map(str, head_end_indices)):
            yield f"head-end {who!r} is not 0, 1, 'active', 'standby' or 'all'{one}"
    gateways = [mesh.relays[relay].id for relay in mesh.gateways]
    for ends in event.cables or ():
        head_end_index, to = (None, None) if isinstance(ends, str) else ends
        if ends != "all" and not (
            head_end_index in head_end_indices
            and to != head_end_index
            and to in (*gateways, *head_end_indices)
        ):
            yield f"cable {ends!r} is not 'all', or a head-end's number with a gateway or the other head-end"


def _linked(mesh: Mesh, a: str, b: str) -> bool:
    low, high = link(mesh.relay_index[a], mesh.relay_index[b])
    return high in mesh.neighbours[low]
