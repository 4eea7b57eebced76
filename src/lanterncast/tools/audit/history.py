"""The events replayed together with what bursts blocked: who was reachable, and when nothing failed."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from heapq import merge
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

from lanterncast.model.mesh import Link, Radio
from lanterncast.model.scenario import ORDERS
from lanterncast.model.world import Action, Why, World
from lanterncast.record.blame import NOBODY, Shift
from lanterncast.tools.audit.events import Events, lossy_links
from lanterncast.tools.audit.forest import Forest, Passes
from lanterncast.tools.audit.reach import Reach
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    Steps,
    at_least,
    covers,
    held_at,
    intersect,
    joined,
    lasting,
    subtract,
    touches,
    union,
)
from lanterncast.tools.audit.timeline import Timeline
from lanterncast.tools.audit.weather import LinkLoss

SETTLE_S = 5.0
"""How long after the last event or loss a run counts as one in which nothing fails."""
LEAD_S = 0.5
"""A break is dated from the last good picture, which may be so long before its fault."""
SHORT_BURST_MS = 100
"""Longer bursts can block a link, and in a record with no delay they are a failure."""

_FRAME = itemgetter(0)


class Situation(NamedTuple):
    """The world between two events. Which links are usable changes far more often, and is kept apart."""

    down: frozenset[int]
    cut: frozenset[Link]
    drained: frozenset[int]
    unstarted: frozenset[int]
    unfed: frozenset[int]
    """The gateways with no cable from a working head-end."""
    is_on_air: bool
    """Whether anybody is reachable."""
    majority: bool
    controllers: frozenset[int]
    """Those that work."""
    head_ends: list[int]
    """Those that are live and not isolated."""
    settles: bool = True
    """False while bursts block a link, or no majority could plan around what is amiss."""
    has_heavy_loss: bool = False
    """Whether a link that was usable at launch loses too much."""
    has_long_bursts: bool = False
    is_lossy: bool = False
    """Whether any link loses anything."""

    def runs(self, action: Action, relays: set[int]) -> bool:
        """Whether these relays work, and the controllers and head-ends that the action names."""
        named = self.controllers.issuperset(action.controllers) and set(action.head_ends) <= set(
            self.head_ends
        )
        return named and relays.isdisjoint(self.down)


class History:
    def __init__(self, events: Events, blocked: Mapping[Link, list[Span]]) -> None:
        """`blocked` says when bursts blocked each link for so long that it counts as cut."""
        self.events, self.blocked, self.mesh = events, blocked, events.mesh
        self.usable_loss, self.delay_frames = events.usable_loss, events.delay_frames
        self.head_ends, self.controllers = events.head_ends, events.controllers
        self.faults, self.weather, self.housing = events.faults, events.weather, events.housing
        self.besides_loss = events.besides_loss
        self.growth, self.applied = events.growth, events.growth.applied
        self.down, self.drained, self._servers_lost = events.down(), events.drained(), events.servers_lost()
        self._retired_links = [(0, frozenset[Link]()), *((f, new.retired_links) for f, new in self.applied)]
        self.changes = Timeline[tuple[int | None, Shift]]()
        """For each event or flip of what bursts block, its position in `faults`, and what it did."""
        self.situations: list[tuple[int, Situation]] = []
        self._flips: dict[Link, list[int]] = defaultdict(list)
        """The frames in which each link became unusable, and usable again, by turns."""
        reach, relays = self._replay(), range(len(self.mesh.relays))
        self.reasons = dict(reach.reasons)
        """For each relay that was ever unreachable, why it would be dark from each frame on."""
        self.unreachable = [
            union((a, b) for a, b, why in lasting(self.reasons.get(relay, ())) if why is not Why.OUTAGE)
            for relay in relays
        ]
        self.weakly_reached = [at_least(reach.weakly.get(relay, []), 1) for relay in relays]
        self.maintenance = {n for n, fault in self.besides_loss.items() if self._is_ordered(*fault)}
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
        for number, (frame, action) in self.besides_loss.items() if self.drained else ():
            only_relays = action.relays and not (action.controllers or action.head_ends)
            if only_relays and self.situation_at(frame).drained.issuperset(action.relays):
                self.maintenance.update([number] if marked_in(frame).issuperset(action.relays) else [])

    def by_own_fault(self) -> list[Span]:
        """When a head-end, controller or gateway was down because it had crashed or hung."""
        crashes = {crash.frame for crash in self.events.crashes()}
        return union(
            (
                frame,
                next((at for at, now in self.situations if at > frame and now.runs(action, roots)), FOREVER),
            )
            for frame, action in self.besides_loss.values()
            if frame in crashes and action.do in ("kill", "pause")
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
        numbers = self.faults.numbers_in(since, frame + 1)
        return max((number for number in self.maintenance if number in numbers), default=NOBODY)

    def in_words(self, frame: int, action: Action) -> str:
        if frame in self._servers_lost and action == Action(action.do, action.at):
            what = {"kill": "died", "pause": "was stopped"}.get(action.do, "came back")
            return f"a viewer server or front port {what}"
        return action.in_words(self.mesh, self.head_ends)

    def situation_at(self, frame: int) -> Situation:
        return held_at(self.situations, frame)

    def is_reachable(self, relay: int, frame: int) -> bool:
        return not covers(self.unreachable[relay], frame)

    def why_dark(self, relay: int, frame: int) -> Why:
        return held_at(self.reasons[relay], frame) if relay in self.reasons else Why.OUTAGE

    def is_unusable(self, ends: Link, frame: int) -> bool:
        return bisect_right(self._flips.get(ends, ()), frame) % 2 == 1

    def unusable_in(self, frame: int) -> frozenset[Link]:
        return frozenset(ends for ends in self._flips if self.is_unusable(ends, frame))

    def without_path(
        self, span: Span, ways: Sequence[Passes], unfed: Container[int], *, bursts_block: bool = False
    ) -> dict[int, list[Span]]:
        """Returns, by relay, when none of these ways led to it, in a span with one situation.

        With `bursts_block`, every link that loses in long bursts is taken to be blocked.
        """

        def is_barred(ends: Link, frame: int) -> bool:
            losses = self.weather.during(ends, (frame, frame)) if bursts_block else ()
            return self.is_unusable(ends, frame) or any(loss.burst_ms > SHORT_BURST_MS for _, loss in losses)

        (start, end), down = span, self.situation_at(span[0]).down
        barred = {ends for ends in (*self._flips, *self.weather.bursty) if is_barred(ends, start)}
        roots = [gateway for gateway in self.mesh.gateways if gateway not in unfed]
        forests = [Forest(self.mesh, roots, barred, down, passes, self._flips) for passes in ways]
        steps: dict[int, Steps] = defaultdict(list)

        def note(frame: int, relays: Iterable[int]) -> None:
            for relay in relays:
                steps[relay].append((frame, not any(relay in forest for forest in forests)))

        note(start, range(len(self.mesh.relays)))
        for frame, (_, shift) in self.changes.of(self.changes.numbers_in(start + 1, end)):
            touched = (*shift.flipped, *(ends for ends, _, _ in shift.losses))
            flipped = {ends for ends in touched if is_barred(ends, frame) != (ends in barred)}
            barred ^= flipped
            note(frame, set[int]().union(*(forest.update(flipped) for forest in forests)))
        return {
            relay: spans for relay, own in steps.items() if (spans := intersect(at_least(own, 1), [span]))
        }

    def is_returning(self, relay: int, frame: int, delay_frames: int = 0) -> bool:
        """Whether it has lately been unreachable. While nothing fails, only maintenance does that."""
        since = frame - self.mesh.radio.frames(SETTLE_S) - delay_frames
        return touches(self.unreachable[relay], (since, frame + 1))

    def lately(self, frame: int) -> Span:
        """The frames whose trouble viewers may still feel in this one."""
        return frame - self.delay_frames - self.mesh.radio.frames(SETTLE_S), frame

    def loss_around(self, relay: int, span: Span) -> float:
        """On the worst of its links, since any neighbour may ask it for repairs."""
        losses = (self.weather.worst_loss(ends, span) for _, ends in self.mesh.links_from[relay])
        return max(losses, default=0)

    def unsettled(self, *, by_weather: bool = True) -> list[Span]:
        """Each event but maintenance, the launch of a lossy mesh, and while a mesh cannot settle.

        Unless `by_weather`, loss counts only as it makes a link unusable. Events that leave no time to
        settle between them make one span.
        """
        lasts = [
            (start, end)
            for start, end, now in lasting(self.situations)
            if not now.settles
            or (by_weather and now.has_heavy_loss)
            or (not self.delay_frames and now.has_long_bursts)
        ]
        launch = [(0, 1)] if self.weather.at_launch else []
        frames, settle = self.faults.frames, self.mesh.radio.frames(SETTLE_S)
        numbers = (
            range(len(frames)) if by_weather else sorted(self.events.links_failed.union(self.besides_loss))
        )
        events = joined((frames[n], frames[n] + 1 + settle) for n in numbers if n not in self.maintenance)
        return union(launch + lasts + [(start, end - settle) for start, end in events])

    def _timeline(self) -> Iterator[tuple[int, int | set[Link] | None]]:
        """Gives each stage of growth as None, each event's position, and the links whose block flips."""
        flips: dict[int, set[Link]] = defaultdict(set)
        for ends, spans in self.blocked.items():
            for frame in (edge for span in spans for edge in span):
                flips[frame].add(ends)
        births = sorted(stage.frame for stage in self.growth.stages if stage.frame < FOREVER)
        events = ((frame, number) for number, frame in enumerate(self.faults.frames))
        yield from merge(((frame, None) for frame in births), events, sorted(flips.items()), key=_FRAME)

    def _replay(self) -> Reach:
        world, amnesiacs, long_bursts = self.events.world_at_launch(), set[int](), set[Link]()
        world.unstarted.update(range(self.growth.at_launch.relays, len(self.mesh.relays)))
        never = frozenset(world.unusable_links())
        fickle = {ends for ends, rate in self.weather.worst_change.items() if rate > self.usable_loss}
        reach, heavy = Reach(world, fickle.union(self.blocked)), set[Link]()
        now = _situation(world, amnesiacs)
        self._flips.update({ends: [0] for ends in reach.unusable})
        for frame, together in groupby(self._timeline(), _FRAME):
            for _, change in together:
                action = self.faults[change][1] if isinstance(change, int) else None
                links = lossy_links(self.mesh, action) if action else ()
                if action:
                    for each in (action, *self.events.rerate(world, frame, action)):
                        world.apply(each)
                    amnesiacs.update(
                        action.controllers if action.do == "restart" and action.disk != "kept" else ()
                    )
                elif isinstance(change, set):
                    world.block(world.blocked ^ change)
                else:
                    world.build_all_but(self.growth.unbuilt_in(frame), self.growth.unplugged_in(frame))
                if weathered := change if isinstance(change, set) else links:
                    flipped = reach.weigh(weathered)
                    heavy.symmetric_difference_update(set(flipped) - never)
                else:
                    flipped, now = reach.review(), _situation(world, amnesiacs)
                    heavy = reach.unusable - never - world.cut  # A link that was never usable has not failed.
                    amnesiacs -= now.controllers if now.majority else set()
                losses = []
                for ends in links:
                    loss = LinkLoss.of(world, ends)
                    losses.append((ends, loss.rate, loss.burst_ms))
                    (long_bursts.add if loss.burst_ms > SHORT_BURST_MS else long_bursts.discard)(ends)
                for ends in flipped:
                    self._flips[ends].append(frame)
                now = _weathered(now, world, heavy, bool(long_bursts))
                if not (weathered and self.situations[-1][1] is now):
                    self.situations.append((frame, now))
                shift = Shift(
                    now.unfed, now.down, tuple(flipped), world.blocked, tuple(losses), bool(weathered)
                )
                self.changes.append(frame, (change if isinstance(change, int) else None, shift))
            reach.settle(frame)
        return reach


def clear_of(radio: Radio, troubled: Iterable[Span], delay_frames: int = 0) -> list[Span]:
    """Returns the frames that are neither just before any of these spans, nor soon after."""
    settle, lead = radio.frames(SETTLE_S) + delay_frames, radio.frames(LEAD_S)
    return subtract([(0, FOREVER)], union((start - lead, end + settle) for start, end in troubled))


def _situation(world: World, amnesiacs: set[int]) -> Situation:
    """A controller back without its disk is no part of a majority until one, or everyone, can teach it."""
    working, count = world.working_controllers(), len(world.controllers)
    down, unfed = frozenset(world.down_relays()), frozenset(world.unfed_gateways())
    return Situation(
        down=down,
        cut=world.unbuilt | world.cut,
        drained=frozenset(world.drained),
        unstarted=frozenset(world.unstarted),
        unfed=unfed,
        is_on_air=bool(world.gateways.union(world.mesh.gateways) - down - unfed),
        majority=len(working) == count or 2 * len(working - amnesiacs) > count,
        controllers=frozenset(working),
        head_ends=world.working_head_ends(),
    )


def _weathered(now: Situation, world: World, heavy: set[Link], has_long_bursts: bool) -> Situation:
    """Returns the same object unless the weather has changed any of its last four fields."""
    is_lossy = bool(world.way_loss or world.backhaul_loss)
    is_mendable = now.majority or not (now.down - now.unstarted or world.cut or is_lossy)
    last = heavy.isdisjoint(world.blocked) and is_mendable, bool(heavy), has_long_bursts, is_lossy
    return now if last == now[-4:] else Situation._make((*now[:-4], *last))
