"""What was done to a run, by its logs alone: faults, orders, weather and viewers.

Nothing here depends on what was sent, so the air can be checked against it. `History` adds who was reachable.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import FIELDS, MAX_CONTROLLERS, Event, applied_mesh, parse_event
from lanterncast.model.world import Action, World
from lanterncast.tools.audit.extent import Extent, Outdated, Place
from lanterncast.tools.audit.findings import Clause
from lanterncast.tools.audit.growth import Growth
from lanterncast.tools.audit.housing import Housing
from lanterncast.tools.audit.refusals import Refusal, take_backs
from lanterncast.tools.audit.spans import FOREVER, Span, held_at, lasting, only_changes, spans_by_member
from lanterncast.tools.audit.spool import Spool
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.timeline import Timeline
from lanterncast.tools.audit.weather import LinkLoss, Weather

Line = tuple[str, dict[str, Any]]
_EVENT_FIELDS = frozenset(Event.__struct_fields__)


class State(NamedTuple):
    """What the events had done to relays and links, apart from loss."""

    down: frozenset[int]
    cut: frozenset[Link]
    misconfigured: frozenset[int]
    drained: frozenset[int]
    throttled: dict[Link, float]

    @staticmethod
    def of(world: World) -> "State":
        sets = frozenset(world.misconfigured), frozenset(world.drained)
        return State(frozenset(world.down_relays()), frozenset(world.cut), *sets, dict(world.throttled))


class Crash(NamedTuple):
    """A node crashed or hung."""

    clause: Clause
    frame: int
    what: str


class Events:
    def __init__(self, extent: Extent, mesh: Mesh, first_frames: Mapping[int, int]) -> None:
        info, self._places = extent.info, (Place(), Place())
        self.mesh, self.usable_loss, self.head_ends = mesh, info.usable_loss, info.head_ends
        self.delay_frames = extent.delay_frames
        self._scripted, self._real = (
            Spool[tuple[int, ...]](len(mesh.access_points), 1 + len(mesh.layers)) for _ in range(2)
        )
        """For each access point, a frame and its viewers' counts from then on."""
        self._unordered: list[Line] = []
        self._timed: tuple[int, float] | None = None
        events, others = self._read(extent)
        self._wanted = [(frame, applied_mesh(event)) for frame, event in others if event.do == "apply"]
        self.growth = Growth(extent, mesh, self._wanted, first_frames)
        applied = self.growth.applied
        self._basis = self._basis_now()
        self.take_backs = take_backs(_refusals(extent, mesh) if self._refusals() else (), applied)
        in_doubt = [(applied[each.refused[0]][0], each.frame) for each in self.take_backs]
        self.housing = Housing(mesh, info.access_points, applied, in_doubt)
        self.controllers = max(info.controllers or 0, _controllers_needed(others, info.controllers is None))
        self._world = self.world_at_launch()
        self.faults = Timeline[Action]()
        """Every action but `viewers`, repairs included."""
        self.besides_loss: dict[int, tuple[int, Action]] = {}
        """Those that are no change of loss, by their positions. Only they name nodes or give orders."""
        self.links_failed: set[int] = set()
        """The positions among them of the losses that made some link unusable, and of the throttles."""
        self.weather = Weather(self._world)
        self.states = [(0, State.of(self._world))]
        self._carry_out(events)

    def read_on(self, extent: Extent, first_frames: Mapping[int, int]) -> None:
        """Takes what has been added to the logs since. It is of no more use if it raises."""
        (events, others), last = self._read(extent), self.faults.frames[-1] if self.faults else 0
        self.growth = Growth(extent, self.mesh, self._wanted, first_frames)
        is_plain = min(events.frames, default=last) >= last and all(e.do != "apply" for _, e in others)
        if (
            not is_plain
            or self._basis != self._basis_now()
            or _controllers_needed(others, False) > self.controllers
        ):
            raise Outdated("an event bears on earlier ones")
        self._carry_out(events)

    def _basis_now(self) -> object:
        """Returns all but the events that went into carrying them out."""
        return [self.growth.ordered_by(frame) for frame, _ in self._wanted], self._refusals()

    def _refusals(self) -> int:
        return sum("taken_back" in fields for _, fields in self._unordered)

    def crashes(self) -> list[Crash]:
        return list(_crashes(self._unordered))

    @property
    def start_frame(self) -> int | None:
        """The frame of `at` 0, if there is an event to tell by."""
        return self._timed[0] - self.mesh.radio.frames(self._timed[1]) if self._timed else None

    def world_at_launch(self) -> World:
        """The roofs that `apply` adds are there already, and are dead."""
        world = World(self._rated(0), self.controllers, self.usable_loss, self.head_ends)
        world.apply(Action("kill", relays=tuple(range(self.growth.at_launch.relays, len(self.mesh.relays)))))
        return world

    def rerate(self, world: World, frame: int, action: Action) -> list[Action]:
        """Gives the world the ratings that an `apply` gave its backhaul. Returns the changes of loss."""
        if action.do != "apply" or (before := world.mesh.backhaul) == self.growth.backhaul_in(frame):
            return []
        world.mesh = self._rated(frame)
        return [
            Action("loss", links=(each.name,), rate=each.loss_from(way[0]), backhaul_ways=(way,))
            for each in world.mesh.backhaul
            if each not in before
            for way in (each.ends, each.ends[::-1])
        ]

    def _rated(self, frame: int) -> Mesh:
        backhaul = self.growth.backhaul_in(frame)
        return (
            self.mesh if backhaul == self.mesh.backhaul else dataclasses.replace(self.mesh, backhaul=backhaul)
        )

    def down(self) -> list[list[Span]]:
        """Returns, for each relay, when it was dead or paused."""
        spans = spans_by_member((frame, now.down) for frame, now in self.states)
        return [spans.get(relay, []) for relay in range(len(self.mesh.relays))]

    def drained(self) -> dict[int, list[Span]]:
        return spans_by_member((frame, now.drained) for frame, now in self.states)

    def misconfigured(self) -> list[tuple[int, int, frozenset[int]]]:
        return [(a, b, now.misconfigured) for a, b, now in lasting(self.states) if now.misconfigured]

    def rerated_frames(self) -> list[int]:
        """Returns those in which a backhaul link's capacity or delay may have changed."""
        throttles = only_changes((frame, now.throttled) for frame, now in self.states)
        return [frame for frame, _ in throttles] + self.growth.rerated_frames

    def may_drop(self, name: Link, span: Span) -> bool:
        """Whether a backhaul link had any loss in the span, or was throttled."""
        is_throttled = any(name in held_at(self.states, max(frame, 0)).throttled for frame in span)
        return is_throttled or self.weather.worst_loss(name, span) > 0

    def failure_frames(self) -> list[int]:
        """Returns those of the events that are failures, whatever else the record shows."""
        stops = (n for n, (_, each) in self.besides_loss.items() if each.do in ("kill", "pause", "isolate"))
        return [self.faults.frames[number] for number in sorted(self.links_failed.union(stops))]

    def head_ends_lost(self) -> list[int]:
        """Returns when one stopped, or its machine was lost, though nobody had ordered it."""
        outside = (line for line in self._unordered if line[1].get("cause") == "outside")
        return [
            frame
            for frame, event in _events(outside, self.mesh, self.head_ends)
            if event.do in ("kill", "pause") and (event.head_end or event.head_ends)
        ]

    def servers_lost(self) -> set[int]:
        """An event that nobody ordered, and that names no node, befell one that served viewers."""
        return {
            frame_of(fields, place)
            for place, fields in self._unordered
            if fields.get("cause")
            and not any(map(fields.get, ("relays", "controllers", "head_end", "links", "backhaul")))
        }

    def viewers_at(self, point: int) -> Ints:
        """Returns lines of a frame and an access point's viewers' counts from then on, scripted and real."""
        removals = np.zeros((len(self.housing.removals[point]), 1 + len(self.mesh.layers)), np.int64)
        removals[:, 0] = self.housing.removals[point]
        kinds = np.concatenate([self._scripted.table(point), removals]), self._real.table(point)
        scripted, real = (rows[np.argsort(rows[:, 0], kind="stable")] for rows in kinds)
        if not (len(scripted) and len(real)):
            return scripted if len(scripted) else real
        frames = np.union1d(scripted[:, 0], real[:, 0])
        counts = (
            np.pad(rows, ((1, 0), (0, 0)))[np.searchsorted(rows[:, 0], frames, "right")]
            for rows in (scripted, real)
        )
        return np.column_stack([frames, np.add(*counts)[:, 1:]])

    def _read(self, extent: Extent) -> tuple[Timeline[Event], list[tuple[int, Event]]]:
        """Notes the viewers, and returns the other events as they were written.

        It also returns those of them that are no change of loss, in the order of their frames.
        """
        mesh, events, others, idle = self.mesh, Timeline[Event](), [], World(self.mesh)
        for line in extent.lines("events.jsonl", self._places[0]):
            if "cause" in line[1] or "taken_back" in line[1]:
                self._unordered.append(line)
            for frame, event in _events([line], mesh, self.head_ends):
                if event.at >= 0 and (self._timed is None or frame < self._timed[0]):
                    self._timed = frame, event.at
                if event.do == "viewers":
                    _note_viewers(self._scripted, frame, resolve(idle, event))
                elif event.do != "notice":  # It changes no plan, so it excuses nothing.
                    events.append(frame, event)
                    others += [(frame, event)] * (event.do != "loss")
        for frame, event in _events(extent.lines("viewers.jsonl", self._places[1]), mesh, do="viewers"):
            _note_viewers(self._real, frame, resolve(idle, event))
        return events, sorted(others, key=lambda entry: entry[0])

    def _carry_out(self, events: Timeline[Event]) -> None:
        mesh, world = self.mesh, self._world
        for frame, event in (events[int(number)] for number in np.argsort(events.frames, kind="stable")):
            action = Action("apply", event.at) if event.do == "apply" else resolve(world, event)
            if action.links is None and (count := self.growth.ordered_by(frame).links) < len(mesh.links):
                action = msgspec.structs.replace(action, links=mesh.links[:count])
            for each in (action, *self.rerate(world, frame, action)):
                before = [(ends, LinkLoss.of(world, ends)) for ends in lossy_links(mesh, each)]
                world.apply(each)
                for ends, was in before:
                    if (now := LinkLoss.of(world, ends)) != was:
                        self.weather.note(frame, ends, now)
                    if was.rate <= self.usable_loss < action.rate:
                        self.links_failed.add(len(self.faults))
            if action.do == "throttle" and action.mbps:
                self.links_failed.add(len(self.faults))
            if action.do != "loss":
                self.besides_loss[len(self.faults)] = frame, action
                if (state := State.of(world)) != self.states[-1][1]:
                    self.states.append((frame, state))
            self.faults.append(frame, action)


def lossy_links(mesh: Mesh, action: Action) -> tuple[Link, ...]:
    """Those whose loss it sets."""
    return () if action.do != "loss" else mesh.links if action.links is None else action.links


def frame_of(fields: dict[str, Any], place: str, key: str = "frame") -> int:
    if type(frame := fields.get(key)) is int and 0 <= frame < FOREVER:
        return frame
    try:
        frame = msgspec.convert(fields.get(key), int, strict=False)
    except msgspec.ValidationError:
        frame = -1
    if not 0 <= frame < FOREVER:
        raise UserError(f"{place}: {key!r} is missing, or not a frame number")
    return frame


def _crashes(lines: Iterable[Line]) -> Iterator[Crash]:
    for place, fields in lines:
        if (cause := fields.get("cause")) in ("crash", "stall"):
            nodes = [f"relay {name}" for name in fields.get("relays") or ()]
            nodes += [f"controller {number}" for number in fields.get("controllers") or ()]
            nodes += ["the head-end"] if fields.get("head_end") else []
            who = ", ".join(nodes[:3]) + (f" and {len(nodes) - 3} more" if len(nodes) > 3 else "")
            clause, verb = (Clause.CRASH, "crashed") if cause == "crash" else (Clause.HANG, "hung")
            yield Crash(clause, frame_of(fields, place), f"{who or 'a process'} {verb}")


def _events(
    lines: Iterable[Line], mesh: Mesh, head_ends: int = 1, **implied: str
) -> Iterator[tuple[int, Event]]:
    """Fields and verbs that other tools have added are passed over. `at` is -1 where it is not given."""
    for place, fields in lines:
        known = {name: value for name, value in fields.items() if name in _EVENT_FIELDS} | implied
        if str(known.get("do")) in FIELDS and not fields.get("refused"):
            timed = isinstance(at := known.get("at"), int | float) and at >= 0
            event = parse_event(
                known if timed else known | {"at": 0}, mesh, MAX_CONTROLLERS, place, head_ends
            )
            yield frame_of(fields, place), event if timed else msgspec.structs.replace(event, at=-1)


def _refusals(extent: Extent, mesh: Mesh) -> Iterator[Refusal]:
    given = 0
    for place, fields in (line for line in extent.lines("events.jsonl") if line[1].get("do") == "apply"):
        if not fields.get("refused"):
            given += 1
        elif "taken_back" in fields:
            ((frame, event),) = _events([(place, fields | {"refused": None})], mesh)
            yield Refusal(frame, frame_of(fields, place, "taken_back"), applied_mesh(event), given)


def _controllers_needed(events: list[tuple[int, Event]], guess: bool) -> int:
    """Enough for those that the events name; as a guess, also odd and at least three."""
    named = [int(who) for _, event in events for who in event.controllers or () if str(who).isdecimal()]
    count = max(named, default=0) + 1
    return max(3, count | 1) if guess else count


def _note_viewers(log: Spool[tuple[int, ...]], frame: int, action: Action) -> None:
    log.add(action.access_point, [(frame, *action.counts)])
