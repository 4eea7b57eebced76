"""When the leader looks for a better plan.

Three kinds of job do that side by side, each in a process of its own. A *search* raises the lowest rate, and
runs again and again while that is below the top. An *improvement* serves raises and rebuilds the reserve. A
*renewal* plans afresh once the links have long been still.

A newer epoch voids no search. Its result is kept as the *find*, and the next repair or the next search brings
that up to date, whichever ends first. Likewise a raise is served by the next improvement or repair.

Invariant: while no link fails or returns, they take a layer in use from a relay only once a minute.
"""

import math
from collections.abc import Sequence, Set

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from lanterncast.model.lineage import links_since
from lanterncast.model.mesh import USABLE_LOSS, Link, Mesh
from lanterncast.model.plan import Conditions, Ladder, Plan, ladder_of
from lanterncast.nodes.controller.arrears import Arrears
from lanterncast.nodes.controller.cables import radio_links
from lanterncast.nodes.controller.effects import JobKind, PlanDone, PlanFailed, PlanJob
from lanterncast.planner.local.climb import STYLES
from lanterncast.protocol.messages.cable import PROMISE_S, STEADY_S, Commit

IMPROVEMENTS: tuple[JobKind, ...] = ("search", "improve", "renew")
SHORTEST_WAIT_S, LONGEST_WAIT_S = 0.2, 10.0
"""The wait between improvements doubles while they find nothing. That between searches grows by the shortest
each time that every style has been tried in vain. It starts again when a link fails or returns, and when a
loss changes while the lowest rate is below its highest."""
RAISE_WAIT_S = 0.8
"""Raises above the lowest rate are tried only so often, since a crowded city refuses most of them."""
CHORES_S = STEADY_S / 4
"""After the first two, an epoch goes to the reserve only so often."""
FEW_REFUSED = 3
"""A raise is above the lowest rate if more access points than this already go without the same layer."""
PLANS_REMEMBERED = 8


class _Failure:
    """The links that have just been lost. After a small failure, nobody is to lose a layer."""

    def __init__(self) -> None:
        self.needed_repair = False
        self._lost: set[Link] = set()
        self._until = 0

    def add(self, frame: int, lost: Set[Link], down: Set[Link], frames: int) -> None:
        if not self.is_recent(frame):
            self._lost, self.needed_repair = set(), False
        if lost:
            self._lost = (self._lost & down) | lost
            self._until = frame + frames

    def is_recent(self, frame: int) -> bool:
        return frame < self._until

    def is_single(self, frame: int) -> bool:
        return self.is_recent(frame) and bool(set.intersection(*map(set, self._lost)))

    def is_small(self, frame: int) -> bool:
        return self.is_single(frame) or (self.is_recent(frame) and not self.needed_repair)


class Improving:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._frames = mesh, mesh.radio.frames
        self._asks, self._relays = Conditions.of(mesh).asks, _relays_of_points(mesh)
        self._down_links: frozenset[Link] = frozenset()
        self._broken = self._down_links
        self._returned = False
        """Some link has, since the last repair began."""
        self._failure, self._arrears = _Failure(), Arrears(mesh)
        self._earlier: list[Commit] = []
        self._found: PlanDone | None = None
        """By the last search, until it is committed. Another epoch may have overtaken it."""
        self._lead: tuple[int, ...] = ()
        self._lead_relays = 0
        self._lowest_mbps = self._highest_mbps = 0.0
        """Now, and the highest so far. A search that gets back there stops."""
        self._searched_at = self._misses = 0
        """The misses pick the style of the next search, and how long it waits."""
        self._improved_at = self._idle_frames = 0
        self._chores_at = -self._frames(CHORES_S)
        self._tidy_until = 0
        """No chore was found, and nothing has changed since. Looking again would only hold up raises."""
        self.has_raise = False
        """Somebody has come to ask for a layer that most get, and no job has yet answered that."""
        self._is_raising = False
        """An improvement is under way for such a raise. A repair's epoch would void it."""
        self._asks_at = 0
        self._renew_at = self._frames(STEADY_S)
        self._spared_until: dict[int, int] = {}
        self._added: dict[Link, int | None] = {}
        """New links, and until when each may come and go without being news."""

    def take_mesh(self, mesh: Mesh) -> None:
        if mesh.uncabled != self._mesh.uncabled:  # Their trees have other roots.
            self._earlier, self._found = [], None
        self._arrears.take_mesh(mesh)
        self.has_raise, self._is_raising = self.has_raise or self._is_raising, False
        self._added |= dict.fromkeys(links_since(mesh, self._mesh))
        self._mesh, self._asks, self._relays = mesh, Conditions.of(mesh).asks, _relays_of_points(mesh)

    def remember(self, commit: Commit) -> None:
        """Followers call this too, so that any leader can go back to an earlier plan."""

        def outdoes(one: Commit, other: Commit) -> bool:
            return one.floor_mbps >= other.floor_mbps and one.down_links <= other.down_links

        self._lowest_mbps = self._lowest_mbps or commit.floor_mbps
        kept = [each for each in self._earlier if not outdoes(commit, each)]
        if not any(outdoes(each, commit) for each in kept):
            self._earlier = [*kept[: PLANS_REMEMBERED - 1], commit]

    def note_reach(self, frame: int, reachable: Set[int], usable: Set[int]) -> None:
        """The relays that any links reach, and those that usable ones do."""
        self._arrears.note_reach(frame, reachable, usable)

    def disturbed(self, frame: int) -> None:
        """The links or their losses have changed."""
        self._idle_frames, self._tidy_until, self._renew_at = 0, 0, frame + self._frames(STEADY_S)
        if self._lowest_mbps < self._highest_mbps:
            self._misses %= len(STYLES)

    def finished(self, frame: int, result: PlanDone | PlanFailed) -> None:
        job, before = result.job, self._found
        changed = result if isinstance(result, PlanDone) and result.plan != job.plan else None
        if job.orders.mesh_in(self._mesh).uncabled != self._mesh.uncabled:
            return
        if isinstance(result, PlanDone) and not changed and job.kind != "search":
            self._notice_rate(result.floor_mbps)
        if job.kind == "repair":
            self._failure.needed_repair |= changed is not None
        elif job.kind == "improve":
            self._improved_at, self._is_raising = frame, False
            if (
                job.chores
                and not changed
                and not job.lossless
                and job.conditions.down_links == self._down_links
            ):
                self._tidy_until = frame + self._frames(LONGEST_WAIT_S)
            doubled = max(2 * self._idle_frames, self._frames(SHORTEST_WAIT_S))
            self._idle_frames = min(doubled, self._frames(LONGEST_WAIT_S))
        elif job.kind == "search":
            self._found, self._searched_at = changed, frame
            self._lead = result.lead if isinstance(result, PlanDone) else ()
            self._lead_relays = len(job.orders.mesh_in(self._mesh).relays)
            missed = not changed or (before is not None and changed.floor_mbps <= before.floor_mbps)
            self._misses += missed and job.style == self._misses % len(STYLES)  # Or the rate has fallen.

    def is_outdone(self, done: PlanDone) -> bool:
        """Whether its epoch would only hold up a better find."""
        return self._found is not None and done.floor_mbps < self._found.floor_mbps

    def dropped(self, done: PlanDone) -> None:
        """A result will not be committed, so the raises that it served are still waiting."""
        self.has_raise |= done.job.raises and done.plan != done.job.plan

    def proposed(self, frame: int, done: PlanDone) -> None:
        """A result of any kind is about to be committed."""
        self._idle_frames, self._tidy_until, lifts = 0, 0, done.floor_mbps > self._lowest_mbps
        self._notice_rate(done.floor_mbps)
        if done.job.kind in IMPROVEMENTS or not self._failure.is_recent(frame):
            self._spared_until |= dict.fromkeys(done.losers, frame + self._frames(STEADY_S))
        if done.job.kind == "improve" and done.job.chores and not lifts:
            self._chores_at = max(self._chores_at + self._frames(CHORES_S), frame)
        if done.job.kind == "renew":  # It may have stopped at a small step.
            self._renew_at = frame
        if self._found and self._found.floor_mbps <= done.floor_mbps:
            self._found = None

    def start_for_repair(
        self,
        frame: int,
        newest: Commit,
        conditions: Conditions,
        ends_rescue: bool = False,
        is_urgent: bool = True,
    ) -> Plan | None:
        """Another plan to repair beside the running one: that which was made for the most similar links.

        A single failure's repair stays local. So does the end of a rescue if the running plan already fits
        the links, since the dark would wait for the other plan's table.
        """
        self._notice_links(frame, newest, conditions)
        returned, self._returned = self._returned, False
        is_single = self._failure.is_single(frame)
        if (ends_rescue and newest.down_links == self._down_links) or (is_single and is_urgent):
            return None
        found, earlier = self._found, self._best_earlier(newest) if returned and not is_single else None
        starts = [(found.job.conditions.down_links, found.plan)] if found else []
        starts += [(earlier.down_links, earlier.plan)] if earlier else []
        return min(starts, key=lambda start: len(start[0] ^ self._down_links))[1] if starts else None

    def guarded(self, frame: int, job: PlanJob) -> PlanJob:
        """The job, with whom it may take no layer from, who may wait, and the raises that are waiting."""
        raises = (self.has_raise or self._is_raising) and job.kind in ("repair", "improve")
        if job.kind == "improve":
            self.has_raise, self._is_raising = False, raises
        spared = frozenset(relay for relay, until in self._spared_until.items() if until > frame)
        if job.conditions.losses and not job.ends_rescue:
            conditions = structs.replace(job.conditions, patience=self._arrears.patience)
            job = structs.replace(job, conditions=conditions)
        return structs.replace(job, spared=spared, lossless=self._failure.is_small(frame), raises=raises)

    def job(
        self,
        frame: int,
        newest: Commit,
        conditions: Conditions,
        received: Sequence[int],
        busy: Set[JobKind],
        seed: int,
        *,
        mending: bool,
    ) -> PlanJob | None:
        """`received`: the layers that `newest` gives each relay, if known. No `busy` kind can start."""
        self._notice_links(frame, newest, conditions)
        self._notice_asks(frame, conditions.asks, received, ladder_of(self._mesh, newest.plan))
        if mending and self._failure.is_single(frame):
            return None
        kind = self._due(frame, busy, mending)
        if kind is None:
            return None
        most_mbps = self._arrears.most_mbps
        has_chores = not self.has_raise and frame >= max(self._chores_at, self._tidy_until)
        job = PlanJob(
            kind,
            newest.plan,
            conditions,
            seed,
            earlier=best.plan if (best := self._best_earlier(newest)) else None,
            chores=kind == "renew" or (has_chores and most_mbps == math.inf),
            enough_mbps=most_mbps,
        )
        job = self.guarded(frame, job)
        if kind == "renew":
            self._renew_at = frame + self._frames(STEADY_S)
        if kind != "search":
            return job
        found, style = self._found, self._misses % len(STYLES)
        enough_mbps = self._highest_mbps if self._lowest_mbps < self._highest_mbps else math.inf
        enough_mbps = min(enough_mbps, most_mbps)
        if found and not mending:  # Should it have to search on, it is to stay near that plan.
            style, enough_mbps = 0, found.floor_mbps
        earlier = found.plan if found else None
        size, lead = self._lead_relays, self._lead
        gained = (0,) * (len(self._mesh.relays) - size) if lead else ()
        lead = (*lead[:size], *gained, *lead[size:], *gained)
        return structs.replace(job, earlier=earlier, style=style, enough_mbps=enough_mbps, lead=lead)

    def _notice_links(self, frame: int, newest: Commit, conditions: Conditions) -> None:
        if self._added:
            dated = ((ends, until or frame + self._frames(PROMISE_S)) for ends, until in self._added.items())
            self._added = {ends: until for ends, until in dated if frame < until}
            self._down_links = self._down_links.difference(self._added) | conditions.down_links.intersection(
                self._added
            )
        if conditions.down_links is not self._down_links and conditions.down_links != self._down_links:
            lossy = {pair for pair, loss in conditions.losses if loss > USABLE_LOSS}
            lost = conditions.down_links - self._down_links - newest.down_links - lossy
            self._failure.add(frame, lost, conditions.down_links, self._frames(PROMISE_S))
            self._returned |= not conditions.down_links >= self._down_links
            self._down_links = conditions.down_links
            broken = self._down_links - lossy
            if broken != self._broken:  # Links that are near the usable loss come and go with no failure.
                self._broken, self._spared_until, self._misses = broken, {}, self._misses % len(STYLES)

    def _notice_rate(self, lowest_mbps: float) -> None:
        if lowest_mbps < self._lowest_mbps:
            self._misses = 0
        self._lowest_mbps, self._highest_mbps = lowest_mbps, max(lowest_mbps, self._highest_mbps)

    def _notice_asks(
        self, frame: int, asks: tuple[int, ...], received: Sequence[int], ladder: Ladder
    ) -> None:
        if received and frame >= self._asks_at:
            self._asks_at = frame + self._frames(SHORTEST_WAIT_S / 2)
            before, self._asks = _as_array(self._asks), asks
            added = max(len(self._mesh.relays) - len(received), 0)  # A repair may be older than they are.
            by_relay = np.pad(_as_array(received), (0, added))
            now, given, most = _as_array(asks), by_relay[self._relays], np.zeros_like(by_relay)
            np.maximum.at(most, self._relays, now)
            short = (given > 0) & (now > given)
            if np.any(raised := short & (now > before)):
                refused = np.bincount(given[short & ~raised], minlength=len(self._mesh.layers))
                self.has_raise |= bool(refused[given[raised]].min() <= FEW_REFUSED)
                self._arrears.press(self._relays[raised & (now <= self._arrears.patience.layers)])
            self.has_raise |= self._arrears.advance(frame)
            self._arrears.note_service(ladder, most, by_relay)
            if np.any(short) and np.any(now != before):
                self._idle_frames = min(self._idle_frames, self._frames(RAISE_WAIT_S))

    def _due(self, frame: int, busy: Set[JobKind], mending: bool) -> JobKind | None:
        wanted = self._lowest_mbps < min(self._mesh.layers[-1].mbps, self._arrears.most_mbps)
        wait_s = min(SHORTEST_WAIT_S * (self._misses // len(STYLES)), LONGEST_WAIT_S)
        may_search = self._found or (wanted and frame >= self._searched_at + self._frames(wait_s))
        if may_search and "search" not in busy:
            return "search"
        if mending or self._found or "improve" in busy:
            return None
        if self.has_raise or frame >= self._improved_at + self._idle_frames:
            return "improve"
        is_whole = self._arrears.most_mbps == math.inf
        return "renew" if frame >= self._renew_at and is_whole and "renew" not in busy else None

    def _best_earlier(self, newest: Commit) -> Commit | None:
        """Of the plans that left out no link that is up now."""
        fitting = [each for each in reversed(self._earlier) if each.down_links <= self._down_links]
        best = max(fitting, key=lambda each: each.floor_mbps, default=newest)
        return best if best.plan.epoch < newest.plan.epoch else None


def is_untouched(done: PlanDone, down_links: Set[Link]) -> bool:
    """Whether no link has come back since it was planned, and its tree has none of those that were lost."""
    then, rows = done.job.conditions.down_links, done.plan.rows
    if not then <= down_links or radio_links(lost := down_links - then) != lost:
        return False
    return not any(rows[a].parent == b or rows[b].parent == a for a, b in lost)


def _relays_of_points(mesh: Mesh) -> NDArray[np.int64]:
    return np.array([point.relay for point in mesh.access_points], np.int64)


def _as_array(layers: Sequence[int]) -> NDArray[np.uint8]:
    return np.frombuffer(bytearray(layers), np.uint8)
