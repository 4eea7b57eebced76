"""What was done to a run, replayed from its events: faults, reachability and viewers."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import zip_longest
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lanterncast.audit.spans import FOREVER, Span, lasting, union
from lanterncast.model.errors import UserError
from lanterncast.model.files import read_text
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.record import RunInfo
from lanterncast.model.scenario import FIELDS, MAX_CONTROLLERS, Event, json_lines, parse_event
from lanterncast.model.world import Action, State, World

Counts = tuple[int, ...]


class Situation(NamedTuple):
    """The world between two events."""

    down_relays: frozenset[int]
    cut: frozenset[Link]
    unusable: frozenset[Link]
    reachable: frozenset[int]
    majority: bool
    faultless: bool

    def down_links(self, mesh: Mesh) -> frozenset[Link]:
        """The unusable links, and those of relays that are not live."""
        return self.unusable | mesh.links_at(self.down_relays)


class History:
    def __init__(self, directory: Path, mesh: Mesh, info: RunInfo) -> None:
        self.mesh, self.usable_loss = mesh, info.usable_loss
        events = sorted(_events(directory / "events.jsonl", mesh), key=lambda entry: entry[0])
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
        for frame, event in _events(directory / "viewers.jsonl", mesh, do="viewers"):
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

    def troubled(self) -> list[Span]:
        """When any fault was in force."""
        return union(
            (start, max(end, start + 1)) for start, end, s in self._every_situation() if not s.faultless
        )

    def _every_situation(self) -> Iterator[tuple[int, int, Situation]]:
        """Even one that lasted no time: a relay killed and restarted in one frame has still failed."""
        ends = [frame for frame, _ in self.situations[1:]]
        for (start, situation), end in zip(self.situations, [*ends, FOREVER], strict=True):
            yield start, end, situation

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


def _events(path: Path, mesh: Mesh, **implied: str) -> Iterator[tuple[int, Event]]:
    """Fields and verbs that other tools have added are passed over. `at` is -1 where it is not given."""
    for place, fields in json_lines(read_text(path) if path.exists() else "", path):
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
    everyone = len(working) == count
    return Situation(
        down_relays=down,
        cut=frozenset(world.cut),
        unusable=frozenset(world.unusable_links()),
        reachable=world.reachable(),
        majority=everyone or 2 * len(working - amnesiacs) > count,
        faultless=everyone and world.head_end is State.LIVE and not (down or world.cut or world.loss),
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
