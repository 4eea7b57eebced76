"""Which failure is to blame for a layer that a relay lacks. The operator's page and `audit` both ask here.

Each frame of darkness goes to exactly one failure, or to `NOBODY`, so the parts add up to the whole. The
failure is found by cause and not by time, because failures overlap, and a break is dated from when a picture
was due, which can be before the failure that stopped it. It is the first of these that there is:

1. the one that stopped the relay itself;
2. the one that took its last path to a gateway;
3. the one that took its last path over which the running plan sends the layer;
4. one of the last few seconds that broke its path down the tree;
5. the gravest of those seconds, and of two alike the later, since a repair can disturb anyone. None is
   graver than the loss of the active head-end of two, which breaks no path and yet stops every picture;
6. an older one that broke its path down the tree, or else made a link on it lossy.

The first three are looked for as the break begins, then in the second before it, since pictures that were
under way outlast their path, and only then in the second after it. With a playout delay, the break begins for
this purpose as its picture leaves the encoder, and lasts until that is due, and no fault that was over by
then counts. A later failure takes over a spell by those three alone. A relay that the mesh joins to no
gateway is nobody's to lose.
"""

from bisect import bisect_right
from collections.abc import Callable, Collection, Container, Iterator, Mapping
from dataclasses import dataclass
from functools import reduce
from itertools import chain
from typing import Any, NamedTuple

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.world import World
from lanterncast.record.link_log import UNSET, LinkLog
from lanterncast.record.searches import NOBODY as NOBODY
from lanterncast.record.searches import City, PlanInCity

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
MOST_ANSWERS = 500_000
"""Of searches, counted by relay. Beyond that all are forgotten."""
ANSWER_OVERHEAD = 10
PLANS_KEPT = 32
GRAVEST = 4
"""It is above any other `_Moment.gravity`, even with live relays below that failure."""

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


class Shift(NamedTuple):
    """The same, where what concerns links is only what has changed."""

    unfed: frozenset[int]
    relays: frozenset[int]
    flipped: Collection[Link]
    """Those that have become usable, or unusable."""
    blocked: Container[Link]
    losses: Collection[tuple[Link, float, float]]
    """Each link that may have changed its loss, with its rate and its `burst_ms`."""
    is_weather: bool


class _Faults(NamedTuple):
    """The failure that put each thing out of order. Those of links are versions of a `LinkLog`."""

    unfed: dict[int, int]
    relays: dict[int, int]
    links_from: int
    links_until: int
    lossy: int
    has_any: bool

    def joined(self, later: "_Faults") -> "_Faults":
        """All that either has out of order, by the failure that came first."""
        unfed, relays = (
            old if new is old else new | old for old, new in zip(self[:2], later[:2], strict=True)
        )
        return _Faults(
            unfed, relays, self.links_from, later.links_until, later.lossy, self.has_any or later.has_any
        )


@dataclass(slots=True, eq=False)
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
    weight: int | None = None
    earliest: int = UNSET
    """Of the other failures that it stands for."""

    def joined(self, later: "_Moment") -> "_Moment":
        """Stands for both, which came together."""
        graver = (
            self
            if (self.failure != NOBODY, self.gravity) > (later.failure != NOBODY, later.gravity)
            else later
        )
        earliest = min([each for each in (self.earliest, self.failure, later.failure) if each != NOBODY])
        faults, is_weather = self.faults.joined(later.faults), self.is_weather and later.is_weather
        return _Moment(
            self.frame, faults, later.plan, graver.failure, graver.gravity, is_weather, earliest=earliest
        )


class Blame:
    def __init__(self, mesh: Mesh, delay_frames: int = 0, lag_of: LagOf | None = None) -> None:
        """With a playout delay, a break can come so much later than its failure, or less by `lag_of`."""
        self._mesh, self._amiss = mesh, Amiss.of(World(mesh))
        self._window, self._lead = mesh.radio.frames(WINDOW_S), mesh.radio.frames(LEAD_S)
        self._weather, self._delay, self._lag_of = mesh.radio.frames(WEATHER_S), delay_frames, lag_of
        self._numbers: dict[Link, int] = {}
        self._links, self._lossy = LinkLog(0), LinkLog(0)
        """The failure that made each link unusable, and the one that last made each lossy link worse."""
        self._answers: dict[tuple[_Moment, int], dict[int, Any]] = {}
        self._answered, self._plans = 0, dict[PlanOf, PlanInCity | None]()
        self.take_mesh(mesh)
        self._losses = {ends: (rate, 0.0) for ends, rate in self._amiss.loss.items()}
        self._held = {NOBODY: len(self._amiss.links)} if self._amiss.links else {}
        """How many links each failure keeps unusable."""
        for log, some in ((self._links, self._amiss.links), (self._lossy, self._amiss.loss)):
            for ends in some:
                log.set(self._numbers[ends], NOBODY)
        self._moments = [_Moment(0, self._faults({}, {}), lambda: None)]

    def take_mesh(self, mesh: Mesh) -> None:
        """One that has grown."""
        self._mesh, self._joined, self._city, self._plans = mesh, mesh.hops(), City(mesh, self._numbers), {}
        for log in (self._links, self._lossy):
            log.grow(len(self._numbers))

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
        before, self._amiss = self._amiss, amiss
        touched = self._losses.keys() | amiss.loss.keys() if amiss.touched is None else amiss.touched
        losses = [(ends, amiss.loss.get(ends, 0), amiss.bursts.get(ends, 0)) for ends in touched]
        flipped = () if amiss.links is before.links else amiss.links ^ before.links
        is_weather = bool(amiss.touched) or amiss.blocked != before.blocked
        shift = Shift(amiss.unfed, amiss.relays, flipped, amiss.blocked, losses, is_weather)
        self.shift(frame, shift, failure, stops_video=stops_video, is_order=is_order)

    def shift(
        self,
        frame: int,
        shift: Shift,
        failure: int = NOBODY,
        *,
        stops_video: bool = False,
        is_order: bool = False,
    ) -> None:
        """Does what `note` does, at the cost of what has changed. A caller keeps to one of the two."""
        moments, is_weather, old = self._moments, shift.is_weather, self._moments[-1].faults
        is_lossier = self._note_losses(shift.losses, failure)
        took_down = self._note_flips(shift, failure)
        unfed, relays = (
            was if was.keys() == now else {relay: was.get(relay, failure) for relay in now}
            for was, now in ((old.unfed, shift.unfed), (old.relays, shift.relays))
        )
        faults = self._faults(unfed, relays)
        took_down = took_down or failure in unfed.values() or failure in relays.values()
        gravity = -1 if is_order else 2 if took_down else stops_video or is_lossier
        if is_weather and len(moments) > 1:
            first, second = moments[-2:]
            if first.is_weather and second.is_weather and frame - first.frame <= self._weather:
                moments[-2:] = [first.joined(second)]
        moments.append(_Moment(frame, faults, moments[-1].plan, failure, gravity, is_weather))
        is_crowded = len(moments) > MOST_IN_A_FRAME + 1 and moments[-MOST_IN_A_FRAME - 1].frame >= frame
        if is_crowded and len(earlier := moments[self._at(frame - 1) + 1 : -1]) >= MOST_IN_A_FRAME:
            moments[-len(earlier) - 1 : -1] = [reduce(_Moment.joined, earlier)]

    def stopped_the_stream(self, failure: int) -> None:
        """Call when a failure that has just been noted took the active head-end of two."""
        for moment in self._moments[-MOST_IN_A_FRAME:]:
            if moment.failure == failure:
                moment.gravity = GRAVEST

    def _faults(self, unfed: dict[int, int], relays: dict[int, int]) -> _Faults:
        version = self._links.version
        return _Faults(
            unfed, relays, version, version, self._lossy.version, bool(unfed or relays or self._held)
        )

    def _number(self, ends: Link) -> int:
        """The page may hear of a link before it has the mesh that adds it."""
        if ends not in self._numbers:
            self._numbers[ends] = len(self._numbers)
            for log in (self._links, self._lossy):
                log.grow(len(self._numbers))
        return self._numbers[ends]

    def _note_losses(self, losses: Collection[tuple[Link, float, float]], failure: int) -> bool:
        """Returns whether any is worse."""
        is_lossier = False
        for ends, rate, burst_ms in losses:
            was, self._losses[ends] = self._losses.get(ends, (0, 0)), (rate, burst_ms)
            if rate > was[0] or burst_ms > was[1]:
                self._lossy.set(self._number(ends), failure)
                is_lossier = True
            elif was[0] and not rate:
                self._lossy.set(self._number(ends), UNSET)
        return is_lossier

    def _note_flips(self, shift: Shift, failure: int) -> bool:
        """Returns whether the failure has made any link unusable. A block is the doing of the link's loss."""
        for ends in shift.flipped:
            was = self._links.now[number := self._number(ends)]
            own = self._lossy.now[number] if ends in shift.blocked else UNSET
            self._links.set(number, now := UNSET if was != UNSET else failure if own == UNSET else own)
            if now != UNSET:
                self._held[now] = self._held.get(now, 0) + 1
            elif left := self._held.pop(was) - 1:
                self._held[was] = left
        return failure in self._held

    def switch(self, frame: int, plan: PlanOf) -> None:
        """Call this and `note` in the order of their frames."""
        self._moments.append(_Moment(frame, self._moments[-1].faults, plan))

    def forget(self, frame: int) -> None:
        """No later question is about a break before this frame."""
        del self._moments[: self._at(frame - self._window - self._delay)]
        self._links.forget(self._moments[0].faults.links_from)
        self._lossy.forget(self._moments[0].faults.lossy)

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
        since = min((min(moment.failure, moment.earliest) for moment in recent), default=UNSET)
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
        if relay in moment.faults.relays:
            return moment.faults.relays[relay]
        for least in (0, layer):
            if (found := self._answers.get((moment, least))) is None:
                found = self._keep(moment, least, self._last_straws(moment, least))
            if relay in found:
                return int(found[relay])
        return None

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
        if (found := self._answers.get((moment, kind := -1 - lossy))) is None:
            faults, found = moment.faults, {}
            if lossy and (plan := self._plan_of(moment)):
                found = plan.broken({}, {}, self._lossy.between(faults.lossy, faults.lossy))
            elif not lossy and faults.has_any and (plan := self._plan_of(moment)):
                found = plan.broken(faults.unfed, faults.relays, self._links.between(*faults[2:4]))
            self._keep(moment, kind, found)
        return found

    def _gravity(self, moment: _Moment) -> int:
        """Gravest is a failure with live relays below it."""
        if moment.weight is None:
            broken, down = self._broken(moment, False), moment.faults.relays
            has_hit = any(
                failures[0] >= moment.failure and relay not in down for relay, failures in broken.items()
            )
            moment.weight = moment.gravity + has_hit
        return moment.weight

    def _last_straws(self, moment: _Moment, layer: int) -> dict[int, int]:
        """Paths keep to where the running plan sends the layer, unless that is 0."""
        plan = self._plan_of(moment) if layer and moment.faults.has_any else None
        if not (plan if layer else moment.faults.has_any):
            return {}
        faults, carries = moment.faults, plan.layers >= layer if plan else None
        return self._city.last_straws(faults.unfed, faults.relays, self._links.between(*faults[2:4]), carries)

    def _plan_of(self, moment: _Moment) -> PlanInCity | None:
        if moment.plan not in self._plans:
            if len(self._plans) >= PLANS_KEPT:
                del self._plans[next(iter(self._plans))]
            self._plans[moment.plan] = PlanInCity(self._city, plan) if (plan := moment.plan()) else None
        return self._plans[moment.plan]

    def _keep(self, moment: _Moment, kind: int, found: dict[int, Any]) -> dict[int, Any]:
        self._answered += ANSWER_OVERHEAD + len(found)
        if self._answered > MOST_ANSWERS:
            self._answers, self._answered = {}, len(found)
        self._answers[moment, kind] = found
        return found
