"""What was done to a run, replayed from its events: faults, reachability and viewers."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import zip_longest
from typing import Any, NamedTuple

import msgspec

from lanterncast.audit.extent import Extent
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.spans import FOREVER, Span, lasting, union
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.scenario import FIELDS, MAX_CONTROLLERS, Event, parse_event
from lanterncast.model.world import Action, Why, World

Counts = tuple[int, ...]
Line = tuple[str, dict[str, Any]]


class Situation(NamedTuple):
    """The world between two events."""

    down_relays: frozenset[int]
    cut: frozenset[Link]
    unusable: frozenset[Link]
    reachable: frozenset[int]
    majority: bool
    settles: bool
    """False while links lose packets, or while something is down and no majority could plan around it."""
    why_unreachable: dict[int, Why]

    def down_links(self, mesh: Mesh) -> frozenset[Link]:
        """The unusable links, and those of relays that are not live."""
        return self.unusable | mesh.links_at(self.down_relays)


class History:
    def __init__(self, extent: Extent, mesh: Mesh, findings: Findings) -> None:
        info, lines = extent.info, list(extent.lines("events.jsonl"))
        _check_causes(lines, findings)
        self.mesh, self.usable_loss = mesh, info.usable_loss
        events = sorted(_events(lines, mesh), key=lambda entry: entry[0])
        self.start_frame = next((frame - mesh.radio.frames(e.at) for frame, e in events if e.at >= 0), None)
        """The frame of `at` 0, if there is an event to tell by."""
        controllers = max(info.controllers or 0, _controllers_needed(events, info.controllers is None))
        world = World(mesh, controllers, info.usable_loss)
        self.faults: list[tuple[int, Action]] = []
        """Every action but `viewers`, repairs included."""
        self.situations = [(0, _situation(world, set()))]
        scripted: dict[int, list[tuple[int, Counts]]] = defaultdict(list)
        amnesiacs: set[int] = set()
        for frame, event in events:
            action = world.resolve(event)
            world.apply(action)
            if action.do == "viewers":
                scripted[action.access_point].append((frame, action.counts))
                continue
            if action.do == "restart" and action.disk != "kept":
                amnesiacs.update(action.controllers)
            situation = _situation(world, amnesiacs)
            if situation.majority:
                amnesiacs -= world.working_controllers()
            self.faults.append((frame, action))
            self.situations.append((frame, situation))
        real: dict[int, list[tuple[int, Counts]]] = defaultdict(list)
        for frame, event in _events(extent.lines("viewers.jsonl"), mesh, do="viewers"):
            action = world.resolve(event)
            real[action.access_point].append((frame, action.counts))
        self.viewers = {point: _together(scripted[point], real[point]) for point in {*scripted, *real}}
        """For each access point that had any, its viewers' counts from each frame on."""
        everyone = frozenset(range(len(mesh.relays)))
        self.unreachable = self._spans_by_relay([(f, everyone - s.reachable) for f, s in self.situations])
        self.down = self._spans_by_relay([(f, s.down_relays) for f, s in self.situations])
        """For each relay, when it was dead or paused."""

    def situation_at(self, frame: int) -> Situation:
        return next(situation for start, situation in reversed(self.situations) if start <= frame)

    def unsettled(self) -> list[Span]:
        """The frame of each event, and the times in which a fault keeps a mesh from settling."""
        lasts = [(start, end) for start, end, situation in lasting(self.situations) if not situation.settles]
        return union(lasts + [(frame, frame + 1) for frame, _ in self.faults])

    def _spans_by_relay(self, members: list[tuple[int, frozenset[int]]]) -> list[list[Span]]:
        spans: list[list[Span]] = [[] for _ in self.mesh.relays]
        for start, end, relays in lasting(members):
            for relay in relays:
                spans[relay].append((start, end))
        return [union(found) for found in spans]


def frame_of(fields: dict[str, Any], place: str) -> int:
    try:
        frame = msgspec.convert(fields.get("frame"), int, strict=False)
    except msgspec.ValidationError:
        frame = -1
    if not 0 <= frame < FOREVER:
        raise UserError(f"{place}: 'frame' is missing, or not a frame number")
    return frame


def _check_causes(lines: Iterable[Line], findings: Findings) -> None:
    for place, fields in lines:
        if (cause := fields.get("cause")) in ("crash", "stall"):
            nodes = [f"relay {name}" for name in fields.get("relays") or ()]
            nodes += [f"controller {number}" for number in fields.get("controllers") or ()]
            nodes += ["the head-end"] if fields.get("head_end") else []
            who = ", ".join(nodes[:3]) + (f" and {len(nodes) - 3} more" if len(nodes) > 3 else "")
            clause, verb = (Clause.CRASH, "crashed") if cause == "crash" else (Clause.HANG, "hung")
            findings.add(clause, frame_of(fields, place), None, f"{who or 'a process'} {verb}")


def _events(lines: Iterable[Line], mesh: Mesh, **implied: str) -> Iterator[tuple[int, Event]]:
    """Fields and verbs that other tools have added are passed over. `at` is -1 where it is not given."""
    for place, fields in lines:
        known = {name: fields[name] for name in Event.__struct_fields__ if name in fields} | implied
        if str(known.get("do")) in FIELDS:
            timed = isinstance(at := known.get("at"), int | float) and at >= 0
            event = parse_event(known if timed else known | {"at": 0}, mesh, MAX_CONTROLLERS, place)
            yield frame_of(fields, place), event if timed else msgspec.structs.replace(event, at=-1)


def _controllers_needed(events: list[tuple[int, Event]], guess: bool) -> int:
    """Enough for those that the events name; as a guess, also odd and at least three."""
    named = [int(who) for _, event in events for who in event.controllers or () if str(who).isdecimal()]
    count = max(named, default=0) + 1
    return max(3, count | 1) if guess else count


def _situation(world: World, amnesiacs: set[int]) -> Situation:
    """A controller back without its disk is no part of a majority until one, or everyone, can teach it."""
    working, count = world.working_controllers(), len(world.controllers)
    down = frozenset(world.down_relays())
    majority = len(working) == count or 2 * len(working - amnesiacs) > count
    return Situation(
        down_relays=down,
        cut=frozenset(world.cut),
        unusable=frozenset(world.unusable_links()),
        reachable=world.reachable(),
        majority=majority,
        settles=not world.loss and (majority or not (down or world.cut)),
        why_unreachable=world.why_unreachable(),
    )


def _together(scripted: list[tuple[int, Counts]], real: list[tuple[int, Counts]]) -> list[tuple[int, Counts]]:
    if not real:
        return scripted
    changes = [(frame, kind, counts) for kind, some in enumerate((scripted, real)) for frame, counts in some]
    latest: list[Counts] = [(), ()]
    summed = []
    for frame, kind, counts in sorted(changes, key=lambda change: change[0]):
        latest[kind] = counts
        summed.append((frame, tuple(map(sum, zip_longest(*latest, fillvalue=0)))))
    return summed
