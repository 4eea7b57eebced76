"""What was done to a run, replayed from its events: faults, reachability and viewers."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import zip_longest
from typing import Any, NamedTuple

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import WEAK_LOSS, Link, Mesh, link
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import FIELDS, MAX_CONTROLLERS, ORDERS, Event, applied_mesh, parse_event
from lanterncast.model.world import Action, Why, World
from lanterncast.record.blame import NOBODY, Amiss
from lanterncast.tools.audit.backbone import Backbone
from lanterncast.tools.audit.bursts import LinkLoss, blocked_links
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.growth import Growth
from lanterncast.tools.audit.housing import Housing
from lanterncast.tools.audit.refusals import Refusal, take_backs
from lanterncast.tools.audit.report import Clause, Findings
from lanterncast.tools.audit.spans import FOREVER, Span, lasting, only_changes, touches, union
from lanterncast.tools.audit.spool import Spool

SETTLE_S = 5.0
"""How long after the last event or loss a run counts as one in which nothing fails."""
LEAD_S = 0.5
"""A break is dated from the last good picture, which may be so long before its fault."""
SHORT_BURST_MS = 100
"""Longer bursts can block a link, and in a record with no delay they are a failure."""

Counts = tuple[int, ...]
Line = tuple[str, dict[str, Any]]


class Situation(NamedTuple):
    """The world between two events."""

    amiss: Amiss
    cut: frozenset[Link]
    misconfigured: frozenset[int]
    drained: frozenset[int]
    unstarted: frozenset[int]
    reachable: frozenset[int]
    unfed: frozenset[int]
    """The gateways with no cable from a working head-end."""
    majority: bool
    controllers: frozenset[int]
    """Those that work."""
    why_unreachable: dict[int, Why]
    weakly_reached: frozenset[int]
    head_ends: list[int]
    """Those that are live and not isolated."""
    settles: bool = True
    """False while bursts block a link, or no majority could plan around what is amiss."""
    has_heavy_loss: bool = False
    """Whether a link that was usable at launch loses too much."""
    long_bursts: frozenset[Link] = frozenset()
    is_lossy: bool = False
    """Whether any link loses anything. `amiss` has no rates here: `History.loss_of` gives them."""

    def down_links(self, mesh: Mesh) -> frozenset[Link]:
        """The unusable links, and those of relays that are not live."""
        return self.amiss.links | mesh.links_at(self.amiss.relays)

    def runs(self, action: Action, relays: set[int]) -> bool:
        """Whether these relays work, and the controllers and head-ends that the action names."""
        named = self.controllers.issuperset(action.controllers) and set(action.head_ends) <= set(
            self.head_ends
        )
        return named and relays.isdisjoint(self.amiss.relays)

    def with_bursts_blocking(self) -> "Situation":
        """As if every link that loses in long bursts were blocked."""
        long = self.long_bursts
        return self._replace(amiss=self.amiss._replace(links=self.amiss.links | long)) if long else self


class Change(NamedTuple):
    """An event, or a flip of what bursts block, and what was amiss after it."""

    frame: int
    event: int | None
    """Its position in `History.faults`."""
    amiss: Amiss


class History:
    def __init__(self, extent: Extent, mesh: Mesh, findings: Findings) -> None:
        unordered = [
            line for line in extent.lines("events.jsonl") if line[1].keys() & {"cause", "taken_back"}
        ]
        self._crashes = _check_causes(unordered, findings)
        info, lines = extent.info, extent.lines("events.jsonl")
        self.mesh, self.usable_loss, self.head_ends = mesh, info.usable_loss, info.head_ends
        self.delay_frames = extent.delay_frames
        self._scripted, self._real = (
            Spool[tuple[int, ...]](len(mesh.access_points), 1 + len(mesh.layers)) for _ in range(2)
        )
        """For each access point, a frame and its viewers' counts from then on."""
        events, timed, idle = [], None, World(mesh)
        for frame, event in _events(lines, mesh, info.head_ends):
            if event.at >= 0 and (timed is None or frame < timed[0]):
                timed = frame, event.at
            if event.do == "viewers":
                _note_viewers(self._scripted, frame, resolve(idle, event))
            else:
                events.append((frame, event))
        events.sort(key=lambda entry: entry[0])
        self.growth = Growth(extent, mesh, [(f, applied_mesh(e)) for f, e in events if e.do == "apply"])
        self.applied = applied = self.growth.applied
        """Each mesh that an `apply` ordered, with its frame."""
        has_refusals = any("taken_back" in fields for _, fields in unordered)
        self.take_backs = take_backs(_refusals(extent, mesh) if has_refusals else (), applied)
        in_doubt = [(applied[each.refused[0]][0], each.frame) for each in self.take_backs]
        self.housing = Housing(mesh, info.access_points, applied, in_doubt)
        self._retired_links = [
            (0, frozenset[Link]()),
            *((frame, new.retired_links) for frame, new in applied),
        ]
        self.start_frame = timed[0] - mesh.radio.frames(timed[1]) if timed else None
        """The frame of `at` 0, if there is an event to tell by."""
        outside = (line for line in unordered if line[1].get("cause") == "outside")
        self.head_ends_lost = [
            frame
            for frame, event in _events(outside, mesh, info.head_ends)
            if event.do in ("kill", "pause") and (event.head_end or event.head_ends)
        ]
        """When one stopped, or its machine was lost, though nobody had ordered it."""
        self._servers_lost = {
            frame_of(fields, place)
            for place, fields in unordered
            if fields.get("cause")
            and not any(map(fields.get, ("relays", "controllers", "head_end", "links")))
        }
        """An event that nobody ordered, and that names no node, befell one that served viewers."""
        controllers = max(info.controllers or 0, _controllers_needed(events, info.controllers is None))
        world = World(mesh, controllers, info.usable_loss, info.head_ends)
        self.controllers = controllers
        added = range(self.growth.at_launch.relays, len(mesh.relays))
        world.apply(Action("kill", relays=tuple(added)))
        at_launch = world.copy()
        at_launch.unstarted.update(added)
        self.faults: list[tuple[int, Action]] = []
        """Every action but `viewers`, repairs included."""
        self.links_failed: set[int] = set()
        """The positions among them of the losses that made some link unusable."""
        weather: dict[Link, list[tuple[int, LinkLoss]]] = defaultdict(list)
        for frame, event in events:
            action = Action("apply", event.at) if event.do == "apply" else resolve(world, event)
            if action.links is None and (count := self.growth.ordered_by(frame).links) < len(mesh.links):
                action = msgspec.structs.replace(action, links=mesh.links[:count])
            before = {ends: _loss_of(world, ends) for ends in _lossy_links(mesh, action)}
            world.apply(action)
            for ends, was in before.items():
                if (now := _loss_of(world, ends)) != was:
                    weather[ends].append((frame, now))
                if max(was.up, was.down) <= self.usable_loss < action.rate:
                    self.links_failed.add(len(self.faults))
            self.faults.append((frame, action))
        self.uneven_loss = {
            ends: union((start, end if loss.burst_ms else start + 1) for start, end, loss in lasting(changes))
            for ends, changes in weather.items()
        }
        """When each link lost in bursts, or changed its loss."""
        self._weather, self._launch_loss = dict(weather), dict(mesh.link_loss)
        self.blocked = blocked_links(extent, mesh, weather)
        """When bursts blocked each link for so long that it counts as cut."""
        self.changes: list[Change] = []
        self.situations: list[tuple[int, Situation]] = []
        """A change of loss that leaves every link of the same kind begins no new one."""
        self._replay(at_launch)
        for frame, event in _events(extent.lines("viewers.jsonl"), mesh, do="viewers"):
            _note_viewers(self._real, frame, resolve(idle, event))
        everyone = frozenset(range(len(mesh.relays)))
        self.unreachable = self._spans_by_relay([(f, everyone - s.reachable) for f, s in self.situations])
        self.down = self._spans_by_relay([(f, s.amiss.relays) for f, s in self.situations])
        """For each relay, when it was dead or paused."""
        self.weakly_reached = self._spans_by_relay([(f, s.weakly_reached) for f, s in self.situations])
        drained = self._spans_by_relay([(f, s.drained) for f, s in self.situations])
        self.drained = {relay: spans for relay, spans in enumerate(drained) if spans}
        self.maintenance = {n for n, fault in enumerate(self.faults) if self._is_ordered(*fault)}
        """The positions among `faults` of the orders and, after `note_idle`, of work on drained relays."""

    def _is_ordered(self, frame: int, action: Action) -> bool:
        """An order, or the starting of new roofs and the cutting and mending of links to match an `apply`."""
        if action.do == "restart" and action.relays and not (action.controllers or action.head_ends):
            return self.situation_at(max(0, frame - 1)).unstarted.issuperset(action.relays)
        if action.do not in ("cut", "mend") or action.cables or not action.links:
            return action.do in ORDERS
        soon = self.mesh.radio.frames(1) * (action.do == "mend")
        spells = lasting(self._retired_links)
        return any(
            start <= frame < end + soon and links.issuperset(action.links) for start, end, links in spells
        )

    def note_idle(self, marked_in: Callable[[int], frozenset[int]]) -> None:
        """Switching a relay off or on is maintenance once the running plan marks it as drained."""
        for number, (frame, action) in enumerate(self.faults) if self.drained else ():
            only_relays = action.relays and not (action.controllers or action.head_ends)
            if only_relays and self.situation_at(frame).drained.issuperset(action.relays):
                self.maintenance.update([number] if marked_in(frame).issuperset(action.relays) else [])

    def by_own_fault(self) -> list[Span]:
        """When a head-end, controller or gateway was down because it had crashed or hung."""
        return union(
            (
                frame,
                next((at for at, now in self.situations if at > frame and now.runs(action, roots)), FOREVER),
            )
            for frame, action in self.faults
            if frame in self._crashes and action.do in ("kill", "pause")
            if (roots := set(action.relays) & set(self.mesh.gateways))
            or action.controllers
            or action.head_ends
        )

    def is_server_fault(self, frame: int, action: Action) -> bool:
        return frame in self._servers_lost and action in (
            Action("kill", action.at),
            Action("pause", action.at),
        )

    def last_order(self, since: int, frame: int) -> int:
        """The position of the last maintenance in these frames, both included, or `NOBODY`."""
        first, end = (bisect_right(self.faults, f, key=lambda fault: fault[0]) for f in (since - 1, frame))
        return next((n for n in reversed(range(first, end)) if n in self.maintenance), NOBODY)

    def in_words(self, frame: int, action: Action) -> str:
        if frame in self._servers_lost and action == Action(action.do, action.at):
            what = {"kill": "died", "pause": "was stopped"}.get(action.do, "came back")
            return f"a viewer server or front port {what}"
        return action.in_words(self.mesh, self.head_ends)

    def viewers_at(self, point: int) -> list[tuple[int, Counts]]:
        """An access point's viewers' counts from each frame on."""
        removals = [(frame, *(0,) * len(self.mesh.layers)) for frame in self.housing.removals[point]]
        return _together([*self._scripted[point], *removals], self._real[point])

    def situation_at(self, frame: int) -> Situation:
        return self.situations[bisect_right(self.situations, frame, key=lambda entry: entry[0]) - 1][1]

    def is_returning(self, relay: int, frame: int, delay_frames: int = 0) -> bool:
        """Whether it has lately been unreachable. While nothing fails, only maintenance does that."""
        since = frame - self.mesh.radio.frames(SETTLE_S) - delay_frames
        return touches(self.unreachable[relay], (since, frame + 1))

    def loss_of(self, ends: Link, frame: int) -> float:
        """In the link's worse direction."""
        changes = self._weather.get(ends, [])
        if not (before := bisect_right(changes, frame, key=lambda change: change[0])):
            return self._launch_loss.get(ends, 0)
        return max(changes[before - 1][1].up, changes[before - 1][1].down)

    def worst_loss(self, ends: Link, span: Span) -> float:
        changes = self._weather.get(ends, [])
        first, end = (bisect_right(changes, frame, key=lambda change: change[0]) for frame in span)
        return max([self.loss_of(ends, span[0]), *(max(loss[:2]) for _, loss in changes[first:end])])

    def has_bursts(self, ends: Link, span: Span) -> bool:
        changes = self._weather.get(ends, [])
        first, end = (bisect_right(changes, frame, key=lambda change: change[0]) for frame in span)
        return any(loss.burst_ms for _, loss in changes[max(first - 1, 0) : end])

    def changed_loss(self, ends: Link, span: Span) -> bool:
        changes = self._weather.get(ends, [])
        first, end = (bisect_right(changes, frame, key=lambda change: change[0]) for frame in span)
        return first < end

    def lately(self, frame: int) -> Span:
        """The frames whose trouble viewers may still feel in this one."""
        return frame - self.delay_frames - self.mesh.radio.frames(SETTLE_S), frame

    def loss_around(self, relay: int, span: Span) -> float:
        """On the worst of its links, since any neighbour may ask it for repairs."""
        losses = (self.worst_loss(link(relay, other), span) for other in self.mesh.neighbours[relay])
        return max(losses, default=0)

    def unsettled(self, *, by_weather: bool = True) -> list[Span]:
        """Each event but maintenance, the launch of a lossy mesh, and while a mesh cannot settle.

        Unless `by_weather`, loss counts only as it makes a link unusable.
        """
        lasts = [
            (start, end)
            for start, end, now in lasting(self.situations)
            if not now.settles
            or (by_weather and now.has_heavy_loss)
            or (not self.delay_frames and now.long_bursts)
        ]
        launch = [(0, 1)] if self.mesh.link_loss else []
        events = [
            (frame, frame + 1)
            for number, (frame, action) in enumerate(self.faults)
            if number not in self.maintenance
            and (by_weather or action.do != "loss" or number in self.links_failed)
        ]
        return union(launch + lasts + events)

    def _replay(self, world: World) -> None:
        flips: dict[int, set[Link]] = defaultdict(set)
        for ends, spans in self.blocked.items():
            for frame in (edge for span in spans for edge in span):
                flips[frame].add(ends)
        births = ((stage.frame, set[Link]()) for stage in self.growth.stages if stage.frame < FOREVER)
        events = ((frame, number) for number, (frame, _) in enumerate(self.faults))
        changes: list[tuple[int, int | set[Link]]] = [*births, *events, *flips.items()]
        amnesiacs: set[int] = set()
        shared: dict[frozenset[Any], frozenset[Any]] = {}  # most changes leave most sets as they were
        never, backbone = frozenset(world.unusable_links()), None
        worst = {ends: max(max(loss[:2]) for _, loss in own) for ends, own in self._weather.items()}
        fickle = {ends for ends, rate in worst.items() if rate > self.usable_loss}.union(self.blocked)
        for frame, change in sorted(changes, key=lambda entry: entry[0]):
            links: tuple[Link, ...] = ()
            if isinstance(change, set):
                world.block(world.blocked ^ change)
                world.build_all_but(self.growth.unbuilt_in(frame), self.growth.unplugged_in(frame))
            else:
                kinds = _kinds(world, links := _lossy_links(self.mesh, action := self.faults[change][1]))
                world.apply(action)
                amnesiacs.update(
                    action.controllers if action.do == "restart" and action.disk != "kept" else ()
                )
            if not links or _kinds(world, links) != kinds:
                weathered = change if isinstance(change, set) else links
                if weathered and backbone and backbone.spares(weathered):
                    now = _weathered(self.situations[-1][1], world, never)
                else:
                    now = _situation(world, amnesiacs, never)
                    backbone = Backbone(world, fickle) if weathered else None
                if now.majority:
                    amnesiacs -= world.working_controllers()
                amiss = now.amiss.about(())._replace(
                    links=shared.setdefault(now.amiss.links, now.amiss.links)
                )
                now = now._replace(amiss=amiss, reachable=shared.setdefault(now.reachable, now.reachable))
                self.situations.append((frame, now))
            whole = self.situations[-1][1].amiss._replace(loss=world.loss, bursts=world.bursts)
            self.changes.append(
                Change(frame, change if isinstance(change, int) else None, whole.about(links))
            )

    def _spans_by_relay(self, members: list[tuple[int, frozenset[int]]]) -> list[list[Span]]:
        spans: list[list[Span]] = [[] for _ in self.mesh.relays]
        for start, end, relays in lasting(only_changes(members)):
            for relay in relays:
                spans[relay].append((start, end))
        return [union(found) for found in spans]


def frame_of(fields: dict[str, Any], place: str, key: str = "frame") -> int:
    try:
        frame = msgspec.convert(fields.get(key), int, strict=False)
    except msgspec.ValidationError:
        frame = -1
    if not 0 <= frame < FOREVER:
        raise UserError(f"{place}: {key!r} is missing, or not a frame number")
    return frame


def _loss_of(world: World, ends: Link) -> LinkLoss:
    tables = (world.way_loss, world.way_bursts)
    return LinkLoss._make(each.get(way, 0) for each in tables for way in (ends, ends[::-1]))


def _check_causes(lines: Iterable[Line], findings: Findings) -> set[int]:
    """Returns the frames in which a node crashed or hung."""
    frames = set()
    for place, fields in lines:
        if (cause := fields.get("cause")) in ("crash", "stall"):
            nodes = [f"relay {name}" for name in fields.get("relays") or ()]
            nodes += [f"controller {number}" for number in fields.get("controllers") or ()]
            nodes += ["the head-end"] if fields.get("head_end") else []
            who = ", ".join(nodes[:3]) + (f" and {len(nodes) - 3} more" if len(nodes) > 3 else "")
            clause, verb = (Clause.CRASH, "crashed") if cause == "crash" else (Clause.HANG, "hung")
            findings.add(clause, frame_of(fields, place), None, f"{who or 'a process'} {verb}")
            frames.add(frame_of(fields, place))
    return frames


def _events(
    lines: Iterable[Line], mesh: Mesh, head_ends: int = 1, **implied: str
) -> Iterator[tuple[int, Event]]:
    """Fields and verbs that other tools have added are passed over. `at` is -1 where it is not given."""
    for place, fields in lines:
        known = {name: fields[name] for name in Event.__struct_fields__ if name in fields} | implied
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


def _lossy_links(mesh: Mesh, action: Action) -> tuple[Link, ...]:
    """Those whose loss it sets."""
    return () if action.do != "loss" else mesh.links if action.links is None else action.links


def _kinds(world: World, links: Iterable[Link]) -> list[object]:
    """All that a `Situation` takes from the loss of these links."""
    losses = ((world.loss.get(ends, 0), world.bursts.get(ends, 0)) for ends in links)
    kinds = ((rate > world.usable_loss, rate > WEAK_LOSS, ms > SHORT_BURST_MS) for rate, ms in losses)
    return [bool(world.loss), *kinds]


def _situation(world: World, amnesiacs: set[int], never: frozenset[Link]) -> Situation:
    """A controller back without its disk is no part of a majority until one, or everyone, can teach it."""
    working, count = world.working_controllers(), len(world.controllers)
    majority = len(working) == count or 2 * len(working - amnesiacs) > count
    situation = Situation(
        amiss=Amiss.of(world),
        cut=world.unbuilt | world.cut,
        misconfigured=frozenset(world.misconfigured),
        drained=frozenset(world.drained),
        unstarted=frozenset(world.unstarted),
        reachable=world.reachable(),
        unfed=frozenset(world.unfed_gateways()),
        majority=majority,
        controllers=frozenset(working),
        why_unreachable=world.why_unreachable(),
        weakly_reached=world.weakly_reached(),
        head_ends=world.working_head_ends(),
    )
    return _weathered(situation, world, never)


def _weathered(before: Situation, world: World, never: frozenset[Link]) -> Situation:
    """With the world's losses, which must leave the same relays reachable."""
    amiss = before.amiss._replace(links=frozenset(world.unusable_links()), blocked=world.blocked)
    heavy = amiss.links - never - world.cut  # A link that was never usable has not failed.
    return before._replace(
        amiss=amiss,
        has_heavy_loss=bool(heavy),
        settles=heavy.isdisjoint(world.blocked)
        and (before.majority or not (amiss.relays - world.unstarted or world.cut or world.loss)),
        is_lossy=bool(world.loss),
        long_bursts=frozenset(ends for ends, length_ms in world.bursts.items() if length_ms > SHORT_BURST_MS),
    )


def _note_viewers(log: Spool[tuple[int, ...]], frame: int, action: Action) -> None:
    log.add(action.access_point, [(frame, *action.counts)])


def _together(scripted: list[tuple[int, ...]], real: list[tuple[int, ...]]) -> list[tuple[int, Counts]]:
    changes = [(row[0], kind, row[1:]) for kind, rows in enumerate((scripted, real)) for row in rows]
    latest: list[Counts] = [(), ()]
    summed = []
    for frame, kind, counts in sorted(changes, key=lambda change: change[0]):
        latest[kind] = counts
        summed.append((frame, tuple(map(sum, zip_longest(*latest, fillvalue=0)))))
    return summed
