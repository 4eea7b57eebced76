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
under way outlast their path, and only then in the second after it. A later failure takes over a spell by
those three alone.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import reduce
from heapq import heappop, heappush
from itertools import chain
from typing import NamedTuple

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan, children_of
from lanterncast.model.world import World

WINDOW_S = 3.0
"""For how long a failure is suspected of what begins after it."""
LEAD_S = 1.0
"""A picture may take this long to come, so its break can be dated this long before the failure."""
PROMPT_S = 0.1
"""A picture that takes longer than this was held up by something earlier."""

MOST_IN_A_FRAME = 4
"""Moments. Each costs a search of the mesh, and hundreds of relays can die in one frame."""

NOBODY = -1
"""Failures are numbered from 0, in order. What was amiss from launch is nobody's doing."""
_UNHURT = 2**62

PlanOf = Callable[[], Plan | None]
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
        unfed = later.unfed | self.unfed
        return _Faults(unfed, later.relays | self.relays, later.links | self.links, later.lossy)

    def since(self, first: int) -> "_Faults":
        return _Faults(
            {gateway: failure for gateway, failure in self.unfed.items() if failure >= first},
            {relay: failure for relay, failure in self.relays.items() if failure >= first},
            {ends: failure for ends, failure in self.links.items() if failure >= first},
        )


@dataclass
class _Moment:
    """Until the next one, neither the faults nor the running plan change."""

    frame: int
    faults: _Faults
    plan: PlanOf
    failure: int = NOBODY
    """The one that began it."""
    gravity: int = 0
    """2 if that took something down, 1 if it can otherwise stop video."""
    found: dict[int | tuple[int, bool], dict[int, int]] = field(default_factory=dict)
    """The answers of searches already made."""
    earliest: int = _UNHURT
    """Of the other failures that it stands for."""

    def joined(self, later: "_Moment") -> "_Moment":
        """Stands for both, which are of one frame."""
        graver = max(later, self, key=lambda moment: (moment.failure != NOBODY, moment.gravity))
        earliest = min(each for each in (self.earliest, self.failure, later.failure) if each != NOBODY)
        faults = self.faults.joined(later.faults)
        return _Moment(self.frame, faults, later.plan, graver.failure, graver.gravity, earliest=earliest)


class Blame:
    def __init__(self, mesh: Mesh, delay_frames: int = 0) -> None:
        """With a playout delay, a break can come so much later than its failure."""
        self._mesh, self._amiss = mesh, Amiss.of(World(mesh))
        self._window, self._lead = mesh.radio.frames(WINDOW_S) + delay_frames, mesh.radio.frames(LEAD_S)
        self._under_way = self._lead + delay_frames
        links, lossy = (dict.fromkeys(some, NOBODY) for some in (self._amiss.links, self._amiss.loss))
        self._moments = [_Moment(0, _Faults(links=links, lossy=lossy), lambda: None)]

    def note(self, frame: int, amiss: Amiss, failure: int = NOBODY, *, stops_video: bool = False) -> None:
        """Whatever is newly amiss is `failure`'s doing. `stops_video` is for harm that no world shows."""
        before, last, self._amiss = self._amiss, self._moments[-1], amiss
        old, lossy = last.faults, last.faults.lossy
        if amiss.loss is not before.loss:
            lossy = {
                ends: failure
                if rate > before.loss.get(ends, 0) or amiss.bursts.get(ends, 0) > before.bursts.get(ends, 0)
                else lossy[ends]
                for ends, rate in amiss.loss.items()
            }
            stops_video |= failure in lossy.values()
        blocked = {ends: lossy.get(ends, failure) for ends in amiss.blocked}
        faults = _Faults(
            {gateway: old.unfed.get(gateway, failure) for gateway in amiss.unfed},
            {relay: old.relays.get(relay, failure) for relay in amiss.relays},
            {ends: old.links.get(ends, blocked.get(ends, failure)) for ends in amiss.links},
            lossy,
        )
        took_down = failure in (*faults.unfed.values(), *faults.relays.values(), *faults.links.values())
        self._moments.append(_Moment(frame, faults, last.plan, failure, 2 if took_down else stops_video))
        if len(earlier := self._moments[self._at(frame - 1) + 1 : -1]) >= MOST_IN_A_FRAME:
            self._moments[-len(earlier) - 1 : -1] = [reduce(_Moment.joined, earlier)]

    def switch(self, frame: int, plan: PlanOf) -> None:
        """Call this and `note` in the order of their frames."""
        self._moments.append(_Moment(frame, self._moments[-1].faults, plan))

    def forget(self, frame: int) -> None:
        """No later question is about a break before this frame."""
        del self._moments[: self._at(frame - self._window)]

    def for_loss(self, relay: int, layer: int, start: int, end: int) -> int:
        """The failure that took this layer from the relay in frame `start`, until `end` or later."""
        at, moments = self._at(start), self._moments
        ahead = moments[at : self._at(min(end - 1, start + self._lead)) + 1]
        behind = moments[self._at(start - self._window) : at][::-1]
        prompt = self._at(start + self._mesh.radio.frames(PROMPT_S)) + 1 - at
        just_before = behind[: at - self._at(start - self._under_way)]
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
            (self._on_tree(moment, since).get(relay) for moment in ahead + behind if recent),
            (max(recent, key=self._gravity).failure for _ in recent[:1]),
            (self._on_tree(ahead[0], 0, lossy=lossy).get(relay) for lossy in (False, True)),
        )
        return next((failure for failure in suspects if failure is not None), NOBODY)

    def for_darkness(self, relay: int, start: int, end: int, so_far: int | None = None) -> Iterator[Piece]:
        """Divides up frames in which a relay was dark. `so_far` had the frame before, if that was dark."""
        failure = self.for_loss(relay, 1, start, end) if so_far is None else so_far
        for moment in self._moments[self._at(start) : self._at(end - 1) + 1]:
            if (cause := self._cause(moment, relay, 1)) not in (None, failure):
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
            rows = plan.rows if faults and (plan := moment.plan()) else ()
            hearers = [
                near if len(row.slots) >= layer else () for near, row in zip(neighbours, rows, strict=False)
            ]
            moment.found[layer] = self._last_straws(faults, hearers)
        return moment.found[layer].get(relay)

    def _on_tree(self, moment: _Moment, since: int, *, lossy: bool = False) -> dict[int, int]:
        """For each relay whose path down the tree was broken, or made lossy, by failure `since` or later."""
        if (since, lossy) not in moment.found:
            faults = (_Faults(links=moment.faults.lossy) if lossy else moment.faults).since(since)
            plan = moment.plan() if faults else None
            moment.found[since, lossy] = self._last_straws(faults, children_of(plan) if plan else [])
        return moment.found[since, lossy]

    def _gravity(self, moment: _Moment) -> int:
        """Gravest is a failure with live relays below it."""
        return moment.gravity + (
            not self._on_tree(moment, moment.failure).keys() <= moment.faults.relays.keys()
        )

    def _last_straws(self, faults: _Faults, hearers: Sequence[Sequence[int]]) -> dict[int, int]:
        """For each relay that has paths from a gateway and none left, the failure that took the last.

        A path was lost with the earliest failure on it, so this is a search for the widest path.
        """
        if not faults or not hearers:
            return {}
        found: dict[int, int] = {}
        todo = sorted(
            (-min(faults.unfed.get(g, _UNHURT), faults.relays.get(g, _UNHURT)), g)
            for g in self._mesh.gateways
        )
        while todo:
            negated, relay = heappop(todo)
            if relay not in found:
                found[relay] = -negated
                for other in (other for other in hearers[relay] if other not in found):
                    own = min(
                        faults.relays.get(other, _UNHURT), faults.links.get(link(relay, other), _UNHURT)
                    )
                    heappush(todo, (max(negated, -own), other))
        return {relay: failure for relay, failure in found.items() if failure != _UNHURT}
