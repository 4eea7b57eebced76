"""Follows a live run by sampling it: what each access point gets, and how the promises stand.

Samples see less than the record does, so each promise says what was checked. `audit` has the last word.
"""

import math
import time
from collections import deque
from collections.abc import Sequence, Set
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Ladder, Plan, ladder_of, whole_layers
from lanterncast.model.score import all_unusable, layers_passed, rate_table
from lanterncast.model.world import State, Why, asks_of
from lanterncast.tools.audit.outages import LAUNCH_S, MAX_OUTAGE_S
from lanterncast.tools.audit.quality import WORST_WINDOW_S
from lanterncast.tools.audit.timing import MIN_REAL_TIME
from lanterncast.tools.web.operator.darkness import AIR_STOPPED, STARTING, WHYS, DarkGroup, Darkness
from lanterncast.tools.web.operator.detours import Detours
from lanterncast.tools.web.operator.known import Known
from lanterncast.tools.web.operator.moves import Moves
from lanterncast.tools.web.operator.notices import NoticeWatch
from lanterncast.tools.web.operator.outages import Outages, SureOutages, past_no_long_bursts
from lanterncast.tools.web.operator.plan_costs import PlanCosts
from lanterncast.tools.web.operator.run import Ailment, RunState, has_majority, outside_store
from lanterncast.tools.web.operator.shares import Shares
from lanterncast.tools.web.operator.sources import failed

POINT_S = 0.5
HISTORY_POINTS = 240
MIN_COUNTED_S = 10
RESTARTS_WINDOW_S = 600
RESUMING_S = 0.5
STILL_S = 2
"""An air that has played no frame for so long has stopped, and leaves everyone dark."""


class Point(Struct, array_like=True):
    """Half a second of the chart."""

    seconds: float
    lowest_mbps: float
    """The lowest rate of any reachable access point in any sample."""
    worst_served_mbps: float | None
    dark: int
    """The most access points dark in any sample."""


class Promise(Struct, frozen=True):
    name: str
    state: Literal["holding", "broken", "waiting", "not shown"]
    figure: str
    checked: str


class Monitor:
    def __init__(self, run: RunState) -> None:
        self.run = run
        self.mesh = mesh = run.world.mesh
        self.started_s = time.time()
        self.saw_ready = False
        self.source, self.belief = run.source_state(), run.belief
        self.source_failed_s: dict[tuple[str, str], float] = {}
        """When each source that does not work was first seen so, by its kind and number."""
        self.ailments: Sequence[Ailment] = ()
        self.rescue: Plan | None = None
        self.follows = True
        """False while sampling fails, so that all the rest is stale."""
        self.frame = 0
        self.counted_s = 0.0
        """The air time since the sample before, as far as the run was counting."""
        self.still_s = 0.0
        """The wall time for which the air has played no frame."""
        self.homes = np.array([point.relay for point in mesh.access_points], dtype=np.intp)
        self.asks = np.array([point.asks for point in mesh.access_points], dtype=np.intp)
        self.viewers = np.zeros(len(self.homes), dtype=np.int64)
        self.served = np.zeros(len(mesh.relays), dtype=np.intp)
        self.reachable = np.zeros(len(mesh.relays), dtype=bool)
        self.history: deque[Point] = deque(maxlen=HISTORY_POINTS)
        self.darkness = Darkness(run.world, self.homes)
        self.known = Known(len(mesh.relays), len(self.homes), mesh.radio.frames(run.delay_s + MAX_OUTAGE_S))
        self._lit_since = np.full(len(mesh.relays), run.frame)
        self.lowest_mbps: float | None = None
        """Of the reachable access points now, or 0 if there is none. None if no such rate is known."""
        self.lowest_access_point: int | None = None
        self.lowest_count = 0
        self.plan_costs, self.shares = PlanCosts(), Shares(len(self.homes))
        self.notices = NoticeWatch()
        self.detours = Detours(mesh)
        self._pathless = _without_path(mesh)
        """For each relay, whether the mesh gives it no usable path, and it has had none since."""
        self.uncounted = len(self.homes)
        """The access points that have been reachable too briefly to count in the worst-served rate."""
        self.worst_served_mbps: float | None = None
        self.worst_access_point: int | None = None
        self._reachable_s = np.zeros(len(self.homes))
        self._megabits = np.zeros(len(self.homes))
        self._outages, self._overdue = Outages(len(self.homes)), Outages(len(self.homes))
        self._firm = np.zeros(len(mesh.relays), dtype=bool)
        """Reachable, and not only by links that long bursts may have cut."""
        self._firm_for: frozenset[int] | None = None
        self._doubts: dict[str, None] = {}
        """Why outages may have been no breach."""
        self.sure_outages = SureOutages(len(self.homes))
        self._paused_at = np.full(len(mesh.relays), -np.inf)
        """The last frame in which each relay was seen paused."""
        self._installing: dict[int, float] = {}
        """When each of the `installing` must have video."""
        self._slowest = 1.0
        """The lowest real-time factor over a span that was all counted."""
        self._scripted: dict[int, tuple[int, ...]] = {}
        self._watched: dict[int, Sequence[int]] = {}
        self._newest: Plan | None = None
        self._plans_checked = 0
        self._went_back = self._layers_rose = ""

    @property
    def plan(self) -> Plan | None:
        """The plan that is running if it is still in sight, or else the newest."""
        running = (plan for plan in self.run.commits if plan.epoch == self.run.running_epoch)
        return self.rescue or next(running, self.run.commits[-1] if self.run.commits else None)

    @property
    def ladder(self) -> Ladder:
        return ladder_of(self.mesh, self.plan) if self.plan else self.mesh.whole_ladder

    @property
    def rates_mbps(self) -> list[float]:
        """What 0, 1, 2, ... layers carry now."""
        return self.mesh.rates_mbps(self.ladder)

    @property
    def air_has_stopped(self) -> bool:
        """Relays report in air time, so their last word stands although viewers get nothing."""
        return self.run.is_emulated and self.still_s > STILL_S and not self.run.ending

    @property
    def is_blind(self) -> bool:
        """All that it shows of the mesh is stale."""
        return not self.run.is_emulated and self.belief.is_stale

    @property
    def is_current(self) -> bool:
        """Whether it hears of the air now, and holds the newest commit that is known to have reached it."""
        run, newest = self.run, self.run.commits[-1].epoch if self.run.commits else 0
        return run.is_emulated or (
            not self.is_blind and self.belief.is_cabled and run.running_epoch <= newest + 1
        )

    def served_span(self, relay: int) -> tuple[int, int] | None:
        """Returns the frames from and until which the relay has said that it served without a break."""
        until = self.frame
        if accounts := self.belief.accounts:
            if relay >= len(accounts.tallies) or not accounts.tallies[relay].is_known:
                return None
            until = accounts.tallies[relay].said_frame
        return (min(int(self._lit_since[relay]), until), until) if self.served[relay] else None

    @property
    def real_time_factor(self) -> float | None:
        """The run's own window ends at the last frame."""
        return 0.0 if self.air_has_stopped else self.run.real_time_factor

    def dark_now(self) -> dict[str, int]:
        """How many access points are dark for each reason."""
        counts = {why: int(count) for why, count in zip(WHYS, self.darkness.counts(), strict=True)}
        return counts | {AIR_STOPPED: (len(self.homes) - self.darkness.count) * self.air_has_stopped}

    def dark_groups(self, most_named: int | None) -> list[DarkGroup]:
        groups = self.darkness.groups(most_named)
        if self.air_has_stopped and (rest := np.flatnonzero(~self.darkness.now).tolist()):
            names = [self.mesh.access_points[point].id for point in rest[:most_named]]
            groups.append(DarkGroup(AIR_STOPPED, len(rest), round(self.still_s, 1), names))
        return groups

    @property
    def longest_outage_s(self) -> float:
        return self._outages.longest_s

    @property
    def unreachable_count(self) -> int:
        """Of access points."""
        return int((~self.reachable[self.homes]).sum())

    @property
    def without_path(self) -> int:
        """The dark access points that never had a path. They are no news, and no fault of the night's."""
        is_planned = np.isin(self.darkness.why, [WHYS.index(STARTING), WHYS.index(Why.MAINTENANCE.value)])
        return int((self.darkness.now & self._pathless[self.homes] & ~is_planned).sum())

    @property
    def majority(self) -> bool:
        return has_majority(self.run.world, self.ailments, self.run.store_waits)

    @property
    def leader(self) -> int | None:
        """One that has lost its majority finds out only when it next tries to commit."""
        return (
            self.run.leader if self.majority and self.run.leader not in outside_store(self.ailments) else None
        )

    @property
    def recent_restarts(self) -> int:
        return sum(time.time() - ended_s < RESTARTS_WINDOW_S for ended_s in self.run.restarts)

    @property
    def now_s(self) -> float:
        return self.seconds(self.frame)

    @property
    def rescued_relays(self) -> int:
        """Those that serve just the base layer in a rescue."""
        return int((self.served == 1).sum()) if self.rescue else 0

    def life(self, relay: int) -> str:
        """Live, paused, dead or misconfigured."""
        state = self.run.world.relays[relay]
        return "misconfigured" if state is State.LIVE and relay in self.misconfigured else state.value

    @property
    def misconfigured(self) -> set[int]:
        """By order, or by their own account."""
        return self.run.world.misconfigured.union(self.run.misconfigured)

    @property
    def down_relays(self) -> set[int]:
        return self.run.world.down_relays() | self.misconfigured

    @property
    def installing(self) -> Set[int]:
        """The roofs that an `apply` has brought, while they are not yet owed their first picture."""
        return self._installing.keys()

    def seconds(self, frames: int) -> float:
        return frames * self.mesh.radio.frame_ms / 1000

    def gets(self) -> NDArray[np.intp]:
        """The layers that each access point's viewers get, or last got. `known` says how sure that is."""
        return self.served[self.homes] * (not self.air_has_stopped) * ~self.darkness.now

    def rated_now(self) -> NDArray[np.bool_]:
        """The access points that count in the lowest rate: those that are reachable, with known layers.

        On real roofs a path is only believed. One that the mesh gives counts while its roof reports video.
        """
        has_video = (self.gets() > 0) & ~self._pathless[self.homes] & (self.belief.accounts is not None)
        is_rated: NDArray[np.bool_] = (self.reachable[self.homes] | has_video) & self.known.has_layers
        return is_rated

    def short(self) -> list[int]:
        """For each layer, the reachable access points that ask for it and do not get it whole now."""
        has = np.minimum(self.gets(), whole_layers(self.mesh, self.ladder))
        reachable, layers = (
            self.rated_now(),
            range(1, len(self.mesh.layers) + 1),
        )
        return [int((reachable & (has < layer) & (self.asks >= layer)).sum()) for layer in layers]

    def _take_mesh(self, mesh: Mesh) -> None:
        added = range(len(self.mesh.relays), len(mesh.relays))
        self._installing |= dict.fromkeys({*added, *self.mesh.retired}, math.inf)
        move, self.mesh = Moves(self.mesh, mesh), mesh
        self.served, self.reachable, self._firm = (
            np.pad(each, (0, len(added))) for each in (self.served, self.reachable, self._firm)
        )
        self._paused_at = np.append(self._paused_at, [-np.inf] * len(added))
        self._lit_since = np.append(self._lit_since, [self.frame] * len(added))
        if newest := self._newest:  # It has been given rows for the added.
            self._newest = next((plan for plan in self.run.commits if plan.epoch == newest.epoch), newest)
        self.homes = np.array([point.relay for point in mesh.access_points], dtype=np.intp)
        self.asks = np.array([point.asks for point in mesh.access_points], dtype=np.intp)
        self.viewers, self._scripted, self._watched = move(0 * self.viewers), {}, {}
        self._reachable_s, self._megabits = move(self._reachable_s), move(self._megabits)
        self.lowest_access_point = self.worst_access_point = None
        self.darkness.take_homes(self.homes, move)
        self._pathless = _without_path(mesh)
        for tally in (
            self._outages,
            self._overdue,
            self.sure_outages,
            self.plan_costs,
            self.shares,
            self.known,
        ):
            tally.move(move)

    def sample(self, waited_s: float = 0) -> None:
        """`waited_s` is the wall time since the sample before."""
        run, world = self.run, self.run.world
        if world.mesh is not self.mesh:
            self._take_mesh(world.mesh)
        launching = not self.saw_ready and self.now_s <= LAUNCH_S
        self.saw_ready = run.first_frame is not None
        joins_a_show = not (self.frame or self.saw_ready) and self.seconds(run.frame) > MAX_OUTAGE_S
        passed_s, self.frame = 0 if joins_a_show else self.seconds(run.frame - self.frame), run.frame
        self.still_s = self.still_s + waited_s if self.frame and not passed_s else 0
        if run.first_frame is not None:
            self.counted_s = min(passed_s, self.seconds(max(0, self.frame - run.first_frame)))
        self.source, self.ailments, self.belief = run.source_state(), run.ailments(), run.belief
        self.notices.sample(run)
        if self.source.lineup and len(run.world.working_head_ends()) < len(run.world.head_ends):
            self.source = self.source._replace(standby_lineup=None)  # Its last word outlasts a lost one.
        since_s = self.source_failed_s
        self.source_failed_s = {f[:2]: since_s.get(f[:2], self.now_s) for f in failed(self.source)}
        if (rescue := run.rescue) != self.rescue:
            self.rescue = rescue
        self.reachable[:] = False
        self.reachable[list(world.reachable())] = True
        self._pathless &= ~self.reachable
        self.served[:] = run.served
        if self.belief.accounts is None:
            self.served[[state is not State.LIVE for state in world.relays]] = 0
        self._doubt_the_resumed()
        self._follow_installing()
        self._follow_asks()
        self._check_commits(run.commits)
        self._follow_darkness()
        self.detours.sample(run, self.served, self.served_span)
        self._time_outages(passed_s, launching=launching)
        if run.first_frame is not None:
            if self.seconds(self.frame - run.first_frame) > WORST_WINDOW_S:
                self._slowest = min(self._slowest, run.real_time_factor or 1)
            self._follow_rates()
            self._extend_history()

    def promises(self) -> list[Promise]:
        def promise(name: str, breach: str, figure: str, checked: str, begun: bool) -> Promise:
            state: Literal["holding", "waiting"] = "holding" if begun else "waiting"
            return Promise(name, "broken" if breach else state, breach or figure, checked)

        collisions, plans, ready = self.run.collisions, self._plans_checked, self.run.first_frame is not None
        outage = f"longest outage {self.longest_outage_s:.1f} s"
        excused = f", while {' or '.join(self._doubts)}" * (self.longest_outage_s > MAX_OUTAGE_S + 1e-6)
        still_s = max(self.run.longest_still_s, self.still_s * self.air_has_stopped)
        stood = f"the air stood still for {still_s:.1f} s"
        overdue = (ready or self.now_s > LAUNCH_S) and self._overdue.longest_s > MAX_OUTAGE_S + 1e-6
        late = (outage if ready else "late at launch") * overdue
        base = promise(
            "Base layer in 3 s",
            late or stood * (still_s > MAX_OUTAGE_S),
            outage + excused if ready else "starting",
            "What relays and viewer servers say. A starvation that buffers hide is left to the audit.",
            ready,
        )
        if base.state == "holding" and self._slowest < MIN_REAL_TIME:
            slow = f"not shown: the air ran at {self._slowest:.2f} of real time"
            base = Promise(base.name, "not shown", slow, base.checked)
        elif base.state == "holding" and excused:  # Only the audit can tell whether it needed one.
            base = Promise(base.name, "not shown", base.figure, base.checked)
        return [
            promise(
                "No collision",
                f"{collisions:,} counted" if collisions else "",
                f"none in {self.frame:,} frames",
                "The air counts every collision. The epoch in each packet is left to the audit.",
                self.frame > 0,
            )
            if collisions is not None
            else Promise("No collision", "not shown", "not shown", "No node can count collisions."),
            promise(
                "Never backward",
                self._went_back,
                f"{plans:,} committed, in order",
                "Each commit against the one before. The epochs that relays send are left to the audit.",
                plans > 0,
            ),
            promise(
                "Layers never rise",
                self._layers_rose,
                f"in {plans:,} committed {'plan' if plans == 1 else 'plans'}",
                "Each relay against its parent in each committed plan. Packets are left to the audit.",
                plans > 0,
            ),
            base,
        ]

    def _follow_darkness(self) -> None:
        run, darkness, known = self.run, self.darkness, self.known
        why = darkness.explain(run.unserved, self.installing)
        if accounts := self.belief.accounts:
            known.sample(accounts, self.mesh, self.homes, self.frame, self.counted_s, run.world.drained)
            darkness.take_account(
                known.is_dark, known.is_unknown, known.added_s, known.presumed_s, known.explained(why)
            )
            is_broken = (self.served == 0) | known.has_had_break
        else:
            # A paused relay is dark from now on, whatever it last said and whenever it said it.
            since = np.maximum(run.served_since, self.frame if run.first_frame is None else run.first_frame)
            since = np.maximum(since, np.where(self.served, self._paused_at, 0))
            since_s = self.seconds(1) * (self.frame - since) * (self.served == run.served)
            darkness.sample(self.served[self.homes], self.counted_s, since_s[self.homes], why)
            is_broken = self.served == 0
        self._lit_since[is_broken] = self.frame

    def _doubt_the_resumed(self) -> None:
        """What a relay said before its pause counts again only once it has had time to take it back."""
        self._paused_at[[state is State.PAUSED for state in self.run.world.relays]] = self.frame
        lately = self._paused_at >= self.frame - self.mesh.radio.frames(RESUMING_S)
        self.served[lately & (self._paused_at >= self.run.served_since)] = 0

    def _follow_installing(self) -> None:
        states, due_s = self.run.world.relays, self.now_s + MAX_OUTAGE_S
        self._installing |= dict.fromkeys(self.belief.unstarted, math.inf)
        self._installing = {
            relay: min(by_s, due_s) if states[relay] is State.LIVE else by_s
            for relay, by_s in self._installing.items()
            if self.now_s < by_s and not self.served[relay] and relay not in self.mesh.retired
            if states[relay] is not State.PAUSED
        }

    def _follow_asks(self) -> None:
        scripted, watching = self.run.world.viewers, self.run.watching
        changed = {point for point, counts in scripted.items() if self._scripted.get(point) is not counts}
        if watching != self._watched:
            changed |= {point for point, counts in watching.items() if self._watched.get(point) != counts}
            changed |= self._watched.keys() - watching.keys()
        for point in changed:
            both = scripted.get(point, ()), watching.get(point, ())
            most = max(asks_of(counts, 0) for counts in both)
            self.asks[point] = most or self.mesh.access_points[point].asks
            self.viewers[point] = sum(map(sum, both))
        self._scripted, self._watched = dict(scripted), dict(watching)

    def _check_commits(self, commits: Sequence[Plan]) -> None:
        unseen = list(commits)
        for position, plan in enumerate(commits):
            if plan is self._newest:
                unseen = list(commits)[position + 1 :]
        for plan in unseen:
            if self._newest and plan.epoch <= self._newest.epoch:
                self._went_back = f"epoch {plan.epoch} came after {self._newest.epoch}"
            for relay, (site, row) in enumerate(zip(self.mesh.relays, plan.rows, strict=True)):
                sent = row.most_layers
                if (
                    sent
                    and row.parent is not None
                    and sent > layers_passed(self.mesh, plan, row.parent, relay)
                ):
                    self._layers_rose = f"at {site.id} in epoch {plan.epoch}"
            reason = dict(self.run.reasons).get(plan.epoch, ())
            self.plan_costs.follow(self.mesh, plan, reason, self.homes, self.asks)
            self._newest = plan
            self._plans_checked += 1

    def _time_outages(self, passed_s: float, *, launching: bool) -> None:
        """An outage is overdue only for the time in which a majority could have mended it."""
        darkness, reachable = self.darkness, self.reachable[self.homes]
        ready, majority = self.run.first_frame is not None, self.run.world.has_majority()
        added_s = darkness.added_s if ready else passed_s * darkness.now
        if (world := self.run.world).reachable() is not self._firm_for:  # Every event makes a new one.
            self._firm_for, self._firm[:] = world.reachable(), False
            self._firm[list(past_no_long_bursts(world))] = True
        firm = self._firm[self.homes]
        changed_s = math.inf
        if self.run.is_emulated and self.run.first_frame is not None and world.changed_at:
            changed_s = max(0.0, self.seconds(self.frame - self.run.first_frame) - world.changed_at)
        self._outages.sample(darkness.now, added_s, reachable & ready, passed_s, changed_s)
        is_owed = firm & (majority and self.run.is_emulated)
        self._overdue.sample(darkness.now, added_s, is_owed, passed_s, changed_s)
        if launching:
            self._overdue.excuse()
        self.sure_outages.sample(self.run, darkness, firm & ready, passed_s)
        if ready and (darkness.now & reachable & ~firm).any():
            self._doubts["long bursts may have cut links"] = None
        if not self.run.is_emulated:
            self._doubts["a path may have been gone before any node knew"] = None
        if ready and not majority and (darkness.now & reachable).any():
            self._doubts["there was no controller majority"] = None

    def _follow_rates(self) -> None:
        """A silent roof counts at its last rate, which its next account puts right."""
        has, known = self.gets(), self.known
        reachable = self.reachable[self.homes] & known.is_rated
        rates = np.array(rate_table(self.mesh, self.ladder))[self.asks, has]
        self.shares.sample(self.counted_s, reachable, self.asks, has, self.darkness.added_s)
        self._reachable_s += self.counted_s * reachable
        self._megabits += self.counted_s * reachable * rates
        if self.belief.accounts:
            late_s = self.darkness.added_s - self.counted_s * (has == 0)
            self._megabits += reachable * rates * (known.unseen_layer_s / np.maximum(has, 1) - late_s)
            self._megabits = np.clip(self._megabits, 0, self._reachable_s * self.mesh.layers[-1].mbps)
        averages = self._megabits / np.maximum(self._reachable_s, 1e-9)

        sure = self.rated_now()
        self.lowest_mbps = float(rates[sure].min()) if sure.any() else 0.0 if known.has_layers.all() else None
        lowest = np.flatnonzero(sure & (rates == self.lowest_mbps))
        self.lowest_count = len(lowest)
        self.lowest_access_point = int(lowest[averages[lowest].argmin()]) if len(lowest) else None
        if (longest_s := self._reachable_s.max(initial=0)) > 0:
            counted = np.flatnonzero(self._reachable_s >= min(MIN_COUNTED_S, longest_s))
            self.uncounted = len(self.homes) - len(counted)
            self.worst_access_point = int(counted[averages[counted].argmin()])
            self.worst_served_mbps = round(float(averages[self.worst_access_point]), 3)

    def _extend_history(self) -> None:
        average = self.worst_served_mbps if self.lowest_count else None
        now = Point(self.now_s // POINT_S * POINT_S, self.lowest_mbps or 0, average, self.darkness.count)
        if self.history and self.history[-1].seconds == now.seconds:
            before = self.history.pop()
            now.lowest_mbps, now.dark = min(now.lowest_mbps, before.lowest_mbps), max(now.dark, before.dark)
        self.history.append(now)


def _without_path(mesh: Mesh) -> NDArray[np.bool_]:
    unusable = mesh.retired_links | all_unusable(mesh, Conditions.of(mesh))
    pathless = np.ones(len(mesh.relays), dtype=bool)
    pathless[list(mesh.hops(unusable, mesh.retired))] = False
    return pathless
