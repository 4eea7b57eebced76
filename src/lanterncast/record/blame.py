"""Which failure is to blame for a layer that a relay lacks. The operator's page and `audit` both ask here.

Each frame of darkness goes to exactly one failure, or to `NOBODY`, so the parts add up to the whole. The
failure is found by cause and not by time, because failures overlap, and a break is dated from when a picture
was due, which can be before the failure that stopped it. It is the first of these that there is:

1. the one that stopped the relay itself;
2. the one that took its last path to a gateway;
3. the one that took its last path over which the running plan sends the layer;
4. one of the last few seconds that broke its path down the tree;
5. the gravest of those seconds, and of two alike the later, since a repair can disturb anyone;
6. an older one that broke its path down the tree, or else made a link on it lossy.

The first three are looked for as the break begins, then in the second before it, since pictures that were
under way outlast their path, and only then in the second after it. With a playout delay, the break begins for
this purpose as its picture leaves the encoder, and lasts until that is due, and no fault that was over by
then counts. A later failure takes over a spell by those three alone. A relay that the mesh joins to no
gateway is nobody's to lose.
"""

from bisect import bisect_right
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import reduce
from heapq import heappop, heappush
from itertools import chain
from typing import NamedTuple

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan, children_of, padded
from lanterncast.model.world import World

WINDOW_S = 3.0
"""For how long a failure is suspected of what begins after it."""
LEAD_S = 1.0
"""A picture may take this long to come, so its break can be dated this long before the failure."""
PROMPT_S = 0.1
"""A picture that takes longer than this was held up by something earlier."""
WEATHER_S = 0.25
"""Changes of loss that follow one another within this time are taken to have come together."""

MOST_IN_A_FRAME = 4
"""Moments. Each costs a search of the mesh, and hundreds of relays can die in one frame."""

NOBODY = -1
"""Failures are numbered from 0, in order. What was amiss from launch is nobody's doing."""
_UNHURT = 2**62

PlanOf = Callable[[], Plan | None]
LagOf = Callable[[int, int], int]
"""How many frames behind the encoder a relay's viewers were, until just before a frame."""
Piece = tuple[int, int, int]
"""A first frame, an end, and the failure."""


class Amiss(NamedTuple):
    """What is out of order in a world, at one moment."""

    unfed: frozenset[int]
    """Gateways with no cable from a working head-end."""
    relays: frozenset[int]
    links: frozenset[Link]
    """Those that are not usable."""
    blocked: frozenset[Link]
    loss: Mapping[Link, float]
    bursts: Mapping[Link, float]
    touched: Collection[Link] | None = None
    """If given, the last two speak only of these links, and no other has changed its loss."""

    def about(self, links: Collection[Link]) -> "Amiss":
        """For keeping, since the weather can change some link's loss hundreds of times a second."""
        loss, bursts = (
            {ends: each[ends] for ends in links if ends in each} for each in (self.loss, self.bursts)
        )
        return self._replace(loss=loss, bursts=bursts, touched=links)

    @staticmethod
    def of(world: World) -> "Amiss":
        relays, links = frozenset(world.down_relays()), frozenset(world.unusable_links())
        unfed = frozenset(world.unfed_gateways())
        return Amiss(unfed, relays, links, world.blocked, world.loss, world.bursts)


@dataclass
class _Faults:
    """The failure that put each thing out of order."""

    unfed: dict[int, int] = field(default_factory=dict)
    relays: dict[int, int] = field(default_factory=dict)
    links: dict[Link, int] = field(default_factory=dict)
    lossy: dict[Link, int] = field(default_factory=dict)
    cut_off: dict[int, int] | None = None

    def __bool__(self) -> bool:
        return bool(self.relays or self.links or self.unfed)

    def joined(self, later: "_Faults") -> "_Faults":
        """All that either has out of order, by the failure that came first."""
        links = self.links if later.links is self.links else later.links | self.links
        return _Faults(later.unfed | self.unfed, later.relays | self.relays, links, later.lossy)


@dataclass
class _Moment:
    """Until the next one, neither the faults nor the running plan change."""

    frame: int
    faults: _Faults
    plan: PlanOf
    failure: int = NOBODY
    """The one that began it."""
    gravity: int = 0
    """2 if that took something down, 1 if it can otherwise stop video, and -1 if it was maintenance."""
    is_weather: bool = False
    """Whether it began with nothing but a change of loss."""
    found: dict[int, dict[int, int]] = field(default_factory=dict)
    broken: dict[bool, dict[int, tuple[int, ...]]] = field(default_factory=dict)
    weight: int | None = None
    """The answers of searches already made."""
    earliest: int = _UNHURT
    """Of the other failures that it stands for."""

    def joined(self, later: "_Moment") -> "_Moment":
        """Stands for both, which came together."""
        graver = max(later, self, key=lambda moment: (moment.failure != NOBODY, moment.gravity))
        earliest = min(each for each in (self.earliest, self.failure, later.failure) if each != NOBODY)
        faults, is_weather = self.faults.joined(later.faults), self.is_weather and later.is_weather
        return _Moment(
            self.frame, faults, later.plan, graver.failure, graver.gravity, is_weather, earliest=earliest
        )


class Blame:
    def __init__(self, mesh: Mesh, delay_frames: int = 0, lag_of: LagOf | None = None) -> None:
        """With a playout delay, a break can come so much later than its failure, or less by `lag_of`."""
        self._mesh, self._amiss = mesh, Amiss.of(World(mesh))
        self._window, self._lead = mesh.radio.frames(WINDOW_S), mesh.radio.frames(LEAD_S)
        self._joined, self._weather = mesh.hops(), mesh.radio.frames(WEATHER_S)
        self._losses = {ends: (rate, 0.0) for ends, rate in mesh.link_loss}
        self._delay, self._lag_of = delay_frames, lag_of
        links, lossy = (dict.fromkeys(some, NOBODY) for some in (self._amiss.links, self._amiss.loss))
        self._moments = [_Moment(0, _Faults(links=links, lossy=lossy), lambda: None)]

    def take_mesh(self, mesh: Mesh) -> None:
        """One that has grown."""
        self._mesh, self._joined = mesh, mesh.hops()

    def note(
        self,
        frame: int,
        amiss: Amiss,
        failure: int = NOBODY,
        *,
        stops_video: bool = False,
        is_order: bool = False,
    ) -> None:
        """Whatever is newly amiss is `failure`'s doing. `stops_video` is for harm that no world shows."""
        before, moments, self._amiss = self._amiss, self._moments, amiss
        old, links = moments[-1].faults, moments[-1].faults.links
        lossy, is_lossier = self._lossy(amiss, old.lossy, failure)
        if amiss.links is not before.links:
            links = dict(links)
            for ends in before.links - amiss.links:
                del links[ends]
            for ends in amiss.links - before.links:
                links[ends] = lossy.get(ends, failure) if ends in amiss.blocked else failure
        faults = _Faults(
            {gateway: old.unfed.get(gateway, failure) for gateway in amiss.unfed},
            {relay: old.relays.get(relay, failure) for relay in amiss.relays},
            links,
            lossy,
        )
        took_down = failure in (*faults.unfed.values(), *faults.relays.values()) or failure in links.values()
        is_weather = bool(amiss.touched) or amiss.blocked != before.blocked
        gravity = -1 if is_order else 2 if took_down else stops_video or is_lossier
        if is_weather and len(moments) > 1:
            first, second = moments[-2:]
            if first.is_weather and second.is_weather and frame - first.frame <= self._weather:
                moments[-2:] = [first.joined(second)]
        moments.append(_Moment(frame, faults, moments[-1].plan, failure, gravity, is_weather))
        if len(earlier := moments[self._at(frame - 1) + 1 : -1]) >= MOST_IN_A_FRAME:
            moments[-len(earlier) - 1 : -1] = [reduce(_Moment.joined, earlier)]

    def _lossy(self, amiss: Amiss, lossy: dict[Link, int], failure: int) -> tuple[dict[Link, int], bool]:
        """The failure that last made each lossy link worse, and whether this one has made any so."""
        links = self._losses.keys() | amiss.loss.keys() if amiss.touched is None else amiss.touched
        losses = ((ends, (amiss.loss.get(ends, 0), amiss.bursts.get(ends, 0))) for ends in links)
        changed = {ends: now for ends, now in losses if now != self._losses.get(ends, (0, 0))}
        lossy, is_lossier = dict(lossy) if changed else lossy, False
        for ends, now in changed.items():
            was, self._losses[ends] = self._losses.get(ends, (0, 0)), now
            if now[0] > was[0] or now[1] > was[1]:
                lossy[ends], is_lossier = failure, True
            elif not now[0]:
                del lossy[ends]
        return lossy, is_lossier

    def switch(self, frame: int, plan: PlanOf) -> None:
        """Call this and `note` in the order of their frames."""
        self._moments.append(_Moment(frame, self._moments[-1].faults, plan))

    def forget(self, frame: int) -> None:
        """No later question is about a break before this frame."""
        del self._moments[: self._at(frame - self._window - self._delay)]

    def for_loss(self, relay: int, layer: int, start: int, end: int, *, on_air: bool = False) -> int:
        """The failure that took this layer from the relay in frame `start`, until `end` or later.

        The frames are its viewers', unless they are `on_air`.
        """
        if relay not in self._joined:
            return NOBODY
        moments, last = self._moments, self._at(min(end - 1, start + self._lead))
        if (stopped := moments[self._at(start)].faults.relays.get(relay)) is not None:
            return stopped
        delay = 0 if on_air else self._lag_of(relay, start) if self._lag_of else self._delay
        at = self._at(start := start - delay)
        ahead = moments[at : last + 1]
        behind = moments[self._at(start - self._window) : at][::-1]
        prompt = self._at(start + self._mesh.radio.frames(PROMPT_S) + delay) + 1 - at
        just_before = [] if delay else behind[: at - self._at(start - self._lead)]
        recent = [
            m
            for m in [ahead[0], *behind, *ahead[1:]]
            if m.failure != NOBODY and m.frame > start - self._window
        ]
        since = min((min(moment.failure, moment.earliest) for moment in recent), default=_UNHURT)
        suspects = chain(
            (
                self._cause(moment, relay, layer)
                for moment in [*ahead[:prompt], *just_before, *ahead[prompt:]]
            ),
            (self._on_tree(moment, relay, since) for moment in ahead + behind if recent),
            (max(recent, key=self._gravity).failure for _ in recent[:1]),
            (self._on_tree(ahead[0], relay, 0, lossy=lossy) for lossy in (False, True)),
        )
        return next((failure for failure in suspects if failure is not None), NOBODY)

    def for_darkness(self, relay: int, start: int, end: int, so_far: int | None = None) -> Iterator[Piece]:
        """Divides up frames in which a relay was dark. `so_far` had the frame before, if that was dark."""
        failure = self.for_loss(relay, 1, start, end) if so_far is None else so_far
        for moment in self._moments[self._at(start) : self._at(end - 1) + 1]:
            if relay in self._joined and (cause := self._cause(moment, relay, 1)) not in (None, failure):
                if start < moment.frame:
                    yield start, moment.frame, failure
                start, failure = max(start, moment.frame), cause
        yield start, end, failure

    def _at(self, frame: int) -> int:
        return max(bisect_right(self._moments, frame, key=lambda moment: moment.frame) - 1, 0)

    def _cause(self, moment: _Moment, relay: int, layer: int) -> int | None:
        """What stands between a relay and a layer, if anything does."""
        faults, neighbours = moment.faults, self._mesh.neighbours
        if relay in faults.relays:
            return faults.relays[relay]
        if faults.cut_off is None:
            faults.cut_off = self._last_straws(faults, neighbours)
        if relay in faults.cut_off:
            return faults.cut_off[relay]
        if layer not in moment.found:
            rows = padded(plan, self._mesh).rows if faults and (plan := moment.plan()) else ()
            hearers = [
                near if len(row.slots) >= layer else () for near, row in zip(neighbours, rows, strict=False)
            ]
            moment.found[layer] = self._last_straws(faults, hearers)
        return moment.found[layer].get(relay)

    def _on_tree(self, moment: _Moment, relay: int, since: int, *, lossy: bool = False) -> int | None:
        """The first failure from `since` on that had broken a path down the tree, or made it lossy."""
        failures = self._broken(moment, lossy).get(relay, ())
        return (
            min(failure for failure in failures if failure >= since)
            if failures and failures[0] >= since
            else None
        )

    def _broken(self, moment: _Moment, lossy: bool) -> dict[int, tuple[int, ...]]:
        """For each relay with any on its path down the tree, those failures, the latest first."""
        if lossy not in moment.broken:
            faults = _Faults(links=moment.faults.lossy) if lossy else moment.faults
            plan, found = moment.plan() if faults else None, moment.broken.setdefault(lossy, {})
            children = children_of(padded(plan, self._mesh)) if plan else []
            todo = [(g, faults.unfed.get(g, NOBODY), tuple[int, ...]()) for g in self._mesh.gateways if plan]
            for relay, feed, above in todo:
                if (own := faults.relays.get(relay, NOBODY)) != NOBODY or feed != NOBODY:
                    above = tuple(sorted({own, feed, *above} - {NOBODY}, reverse=True))
                if above:
                    found[relay] = above
                for child in children[relay]:
                    if not self._mesh.relays[child].gateway:
                        todo.append((child, faults.links.get(link(relay, child), NOBODY), above))
        return moment.broken[lossy]

    def _gravity(self, moment: _Moment) -> int:
        """Gravest is a failure with live relays below it."""
        if moment.weight is None:
            below = (
                r for r, failures in self._broken(moment, False).items() if failures[0] >= moment.failure
            )
            moment.weight = moment.gravity + any(relay not in moment.faults.relays for relay in below)
        return moment.weight

    def _last_straws(self, faults: _Faults, hearers: Sequence[Sequence[int]]) -> dict[int, int]:
        """For each relay that has paths from a gateway and none left, the failure that took the last.

        A path was lost with the earliest failure on it, so this is a search for the widest path.
        """
        if not faults or not hearers:
            return {}
        found: dict[int, int] = {}
        todo = sorted((-faults.unfed.get(gateway, _UNHURT), gateway) for gateway in self._mesh.gateways)
        relays, links = faults.relays, faults.links
        while todo:
            negated, relay = heappop(todo)
            width, flood = -negated, [relay]
            for relay in flood:  # Most steps lose nothing, and need no heap.
                if relay in found:
                    continue
                if relays.get(relay, width) < width:
                    heappush(todo, (-relays[relay], relay))
                    continue
                found[relay] = width
                for other in hearers[relay]:
                    if other not in found:
                        own = links.get((relay, other) if relay < other else (other, relay), width)
                        heappush(todo, (-own, other)) if own < width else flood.append(other)
        return {relay: failure for relay, failure in found.items() if failure != _UNHURT}
