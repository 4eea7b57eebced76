"""The operator's list of what has happened, made by comparing each look at a run with the one before.

The run's events add each failure's cause, and the failures that came and went between two looks.
"""

import logging
from collections import deque
from collections.abc import Mapping, Set
from dataclasses import dataclass
from typing import Literal

from lanterncast.model.alteration import differences
from lanterncast.model.mesh import Link
from lanterncast.model.notices import Notice, in_force
from lanterncast.model.plan import Plan, ladder_of, padded
from lanterncast.model.scenario import ORDERS, Cause
from lanterncast.model.world import Action, World
from lanterncast.tools.web import causes
from lanterncast.tools.web.operator import lossy_links
from lanterncast.tools.web.operator.costs import NO_KNOWN_CAUSE, WINDOW_S, Cost, Failure, Ledger
from lanterncast.tools.web.operator.down import (
    Fault,
    ailments_of,
    doubted_cuts,
    faults_in,
    faults_of,
    in_words,
    refused_relays,
    sentence,
)
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.plan_costs import Taken
from lanterncast.tools.web.operator.reasons import thinning

MAX_ENTRIES = 60
"""Of failures that are over, of those that are not, and of other news. None pushes another kind out."""
WEATHER_S, HISTORY_S = 60, 0.4
BEFORE_THE_PAGE = "since before this page started"

Tone = Literal["fault", "recovery", "control"]

_NEWS = ("drain", "undrain", "guarantee", "apply", "failure", "recovery")
_CAUSES: dict[Cause, str] = {"crash": "crashed", "stall": "stopped answering"}

log = logging.getLogger(__name__)


@dataclass
class Entry:
    seconds: float
    tone: Tone
    text: str
    cost: str = ""


@dataclass
class _Weather:
    line: Failure
    unusable: dict[Fault, None]
    worse: dict[Link, float]

    def is_changeable(self, now_s: float) -> bool:
        return self.line.seconds < self.line.renewed_s > now_s - WINDOW_S


def _worse_in_words(losses: dict[Link, float]) -> list[str]:
    return [f"up to {max(losses.values()):.1%} loss on {len(losses):,} of the links"] if losses else []


def _eased_in_words(world: World) -> str:
    if not world.loss:
        return "loss ended"
    is_as_filed = world.way_loss == world.mesh.way_loss and world.loss == lossy_links.filed(world.mesh)
    return "loss is as in the mesh file" if is_as_filed else "less loss"


class Log:
    def __init__(self, monitor: Monitor) -> None:
        standing = dict.fromkeys(faults_of(monitor), monitor.seconds(monitor.run.frame))
        self.down_since_s = standing if monitor.run.is_emulated else {}
        self.inherited: set[Fault] = set() if monitor.run.is_emulated else set(standing)
        """Those that a page on real roofs found at its start. It cannot know how long they had stood."""
        self._cuts: list[tuple[Failure, list[Fault], set[Link]]] = []
        """The newest lines that tell of cuts, with their faults and the links that were then cut."""
        self._history_until_s: float | None = None
        self._newest_old = Entry(0, "control", "")
        self._monitor, self._run, self._ledger = monitor, monitor.run, Ledger(monitor)
        self._notes: deque[Entry] = deque(maxlen=MAX_ENTRIES)
        self._closed: deque[Cost] = deque(maxlen=MAX_ENTRIES)
        self._before_their_events: dict[Fault, Failure] = {}
        """The line of each fault that has been seen in the world, until its event comes."""
        self._loss = dict(self._run.world.loss)
        self._seen: tuple[frozenset[int] | None, object] = None, None
        self._plan: Plan | None = None
        self._mesh = monitor.mesh
        self._weather: _Weather | None = None
        self._rescuing = False
        self._routine: tuple[Entry, Plan] | None = None
        """The line that tells of epochs in a row, and the plan before them."""
        self._leader: int | None = None
        self._active: int | None = None
        """The head-end that was last known to be so, as of the sample before."""
        self._ready = False
        self._on_air = 0
        self._ailing: list[Fault] = []
        self._notices = self._run.notices

    def costs(self) -> list[Cost]:
        """The last failures that are over and the last that still cost something, oldest first."""
        growing = (failure.cost() for failure in self._ledger.open[-MAX_ENTRIES:])
        return sorted([*self._closed, *growing], key=lambda cost: cost.seconds)

    def entries(self) -> list[Entry]:
        failures = [Entry(cost.seconds, "fault", cost.failure, cost.in_words()) for cost in self.costs()]
        return sorted([*failures, *self._notes], key=lambda entry: entry.seconds)

    def sample(self) -> None:
        """After the monitor's."""
        run = self._run
        reachable, away = (
            run.world.reachable(),
            ({*run.out_of_reach.items(), *run.misconfigured}, run.belief.joining),
        )
        if reachable is not self._seen[0] or away != self._seen[1]:  # Every event makes a new `reachable`.
            self._seen = reachable, away
            self._follow_faults()
        self._follow_events()
        self._doubt_cuts()
        self._active = self._active if run.active_head_end is None else run.active_head_end
        for failure in self._ledger.sample():
            self._closed.append(cost := failure.cost())
            log.info("cost of a failure: %s: %s", cost.failure, cost.in_words())
        self._follow_ailments()
        self._follow_notices()
        if (lineup := self._monitor.source.lineup) and lineup.on_air != self._on_air:
            self._on_air, by_hand = lineup.on_air, ", by hand" * (lineup.on_air == lineup.chosen)
            self._note("control", f"Source {lineup.on_air + 1} is on the air{by_hand}")
        if (leader := self._monitor.leader) is not None and leader != self._leader:
            self._note("control", f"Controller {leader} leads")
        self._leader = leader
        if (rescuing := self._monitor.rescue is not None) != self._rescuing:
            self._rescuing = rescuing
            self._note("control", "Rescue: only the base layer is sent" if rescuing else "The rescue is over")
        for plan in run.commits:
            if self._plan is None or plan.epoch > self._plan.epoch:
                (self._pass_over if self._is_history() else self._follow_plan)(plan)
        if run.first_frame is not None and not self._ready:
            self._ready = True
            self._note(
                "recovery",
                "Video reaches all with a path" if run.is_emulated else "This page counts from here",
            )

    def _is_history(self) -> bool:
        """The store first gives a page its earlier commits, which have no sure dates."""
        now_s = self._monitor.now_s
        self._history_until_s = self._history_until_s or now_s + HISTORY_S
        return not self._run.is_emulated and now_s <= self._history_until_s

    def _pass_over(self, plan: Plan) -> None:
        if self._plan is None:
            self._newest_old = self._note("control", "")
        self._plan, self._newest_old.text = plan, f"Epoch {plan.epoch} is the newest that this page found"

    def _doubt_cuts(self) -> None:
        """The roof at one end of a cut may turn out to be silent only afterwards."""
        self._cuts = [each for each in self._cuts if self._monitor.now_s < each[0].seconds + WINDOW_S]
        for line, faults, links in self._cuts:
            if doubts := doubted_cuts(self._monitor, links):
                line.text = self._in_words(faults, doubts)

    def _in_words(self, faults: list[Fault], doubts: Mapping[Fault, str] | None = None) -> str:
        return sentence(in_words(faults, doubts)) + f", {BEFORE_THE_PAGE}" * self.inherited.issuperset(faults)

    def _note(self, tone: Tone, text: str) -> Entry:
        self._routine = None
        self._notes.append(Entry(round(self._monitor.now_s, 2), tone, text))
        return self._notes[-1]

    def _follow_faults(self) -> None:
        before, loss = self.down_since_s, self._run.world.loss
        self.down_since_s = {
            fault: before.get(fault, self._monitor.now_s) for fault in faults_of(self._monitor)
        }
        self.inherited &= self.down_since_s.keys()
        new: list[Fault] = [fault for fault in self.down_since_s if fault not in before]
        still = {(fault.kind, fault.name) for fault in new}
        over = [f.remedied() for f in before if f not in self.down_since_s and (f.kind, f.name) not in still]
        # A link that is restored to the mesh file's loss may lose more than it did, which is no failure.
        risen = {ends: rate for ends, rate in loss.items() if rate > self._loss.get(ends, 0)}
        filed = lossy_links.filed(self._monitor.mesh) if risen else {}
        worse = {ends: rate for ends, rate in risen.items() if rate > filed.get(ends, 0)}
        eased = [_eased_in_words(self._run.world)] if not worse and loss != self._loss else []
        self._loss = loss
        if failed := [fault for fault in new if fault.state != "too lossy"]:
            line = self._add_failure(failed, keeps_down=refused_relays(failed, self._monitor.mesh))
            if not self._run.is_emulated and any(fault.kind in ("head-end", "gateway") for fault in failed):
                self._ledger.explain(line, WINDOW_S)
            if self._monitor.belief.accounts and any(fault.state == "cut" for fault in failed):
                self._cuts.append((line, failed, set(self._run.world.cut)))
            self._before_their_events |= dict.fromkeys(failed, line)
        if worse:
            self._follow_weather([fault for fault in new if fault.state == "too lossy"], worse)
        if self._weather and self._weather.is_changeable(self._monitor.now_s):
            over, eased = [fault for fault in over if fault.state != "usable"], []
        if over or eased:
            self._note("recovery", sentence(in_words(over) + eased))

    def _add_failure(
        self, faults: list[Fault], undone: Action | None = None, keeps_down: Set[int] = frozenset()
    ) -> Failure:
        self._routine = None
        return self._ledger.add(
            self._in_words(faults),
            stops_video=any(fault.stops_video for fault in faults),
            stops_stream=any((fault.kind, fault.name) == ("head-end", str(self._active)) for fault in faults),
            undone=undone,
            keeps_down=keeps_down,
        )

    def _follow_weather(self, unusable: list[Fault], worse: dict[Link, float]) -> None:
        """Real links change all the time, so the changes of up to `WEATHER_S` share a line."""
        weather = self._weather
        going_on = (
            weather.line if weather and self._monitor.now_s < weather.line.seconds + WEATHER_S else None
        )
        if (line := self._ledger.add_weather(going_on)) is not going_on or not weather:
            self._routine, weather = None, _Weather(line, {}, {})
        weather.unusable |= dict.fromkeys(unusable)
        weather.worse |= {ends: max(rate, weather.worse.get(ends, 0)) for ends, rate in worse.items()}
        weather.line.text = sentence(in_words(weather.unusable) + _worse_in_words(weather.worse))
        self._weather = weather

    def _follow_ailments(self) -> None:
        before, self._ailing = self._ailing, list(ailments_of(self._monitor))
        if new := [fault for fault in self._ailing if fault not in before]:
            log.warning("%s", self._note("fault", sentence(in_words(new))).text)
        # One that has just given way to something worse, such as the death of its node, is not over.
        still = {(f.kind, name) for f in self._ailing for name in (f.name, "")}
        over = [
            f
            for f in before
            if (f.kind, f.name) not in still and not (f.kind == "store member" and self._run.store_waits)
        ]
        if over and self._monitor.now_s not in self.down_since_s.values():
            log.info("%s", self._note("recovery", sentence(in_words(map(Fault.remedied, over)))).text)
        if any(ailment.unfed_gateway is not None for ailment in self._monitor.ailments):
            for failure in self._ledger.open:  # A cable is known to be broken only after the darkness began.
                failure.text = failure.text.replace(NO_KNOWN_CAUSE, "The head-end cannot reach a gateway")

    def _follow_notices(self) -> None:
        """On real roofs no event tells of an order, which another page may have given."""
        before, self._notices = self._notices, self._run.notices
        if before == self._notices or self._run.is_emulated or self._is_history():
            return
        old, new = (in_force(each, self._run.world.clock()) for each in (before, self._notices))
        given = [each for each in new if (each.text, each.ends_s) not in {(o.text, o.ends_s) for o in old}]
        for gone in (each for each in old if each.aps not in {kept.aps for kept in new}):
            left = {at for each in new if each.ends_s == gone.ends_s for at in each.aps or ()}
            given.append(Notice((), gone.aps and tuple(at for at in gone.aps if at not in left)))
        for notice in given:
            self._note("control", f"Ordered: {Action('notice', notice=notice).in_words(self._monitor.mesh)}")

    def _follow_events(self) -> None:
        seen = self._before_their_events
        for action, cause in self._run.take_events():
            faults = list(faults_in(action, self._monitor))
            missed = [fault for fault in faults if fault not in seen]
            lines = {seen.pop(fault) for fault in faults if fault in seen}
            if missed:
                lines.add(self._add_failure(missed, undone=action))
            elif cause and action.do == "kill" and not (faults or action.relays):
                lines.add(self._ledger.of_servers())
            elif action.mesh:
                changes, self._mesh = differences(self._mesh, action.mesh), action.mesh
                self._note("control", f"Ordered: {'; '.join(changes) or 'the same mesh again'}")
            elif action.do in ORDERS:
                self._note("control", f"Ordered: {action.in_words(self._monitor.mesh)}")
            for line in lines:
                if cause in _CAUSES and (words := f" ({_CAUSES[cause]})") not in line.text:
                    line.text += words
        self._before_their_events = {
            fault: line for fault, line in seen.items() if self._monitor.now_s < line.seconds + WINDOW_S
        }

    def _follow_plan(self, plan: Plan) -> None:
        """Routine epochs in a row share a line, unless the ladder changes after a while."""
        mesh, before = self._monitor.mesh, self._plan or plan
        ladder, news = ladder_of(mesh, plan), ["the first plan"] if before is plan else []
        self._plan = plan
        taken = next((each for each in self._monitor.plan_costs.latest if each.epoch == plan.epoch), None)
        purpose, cost = _purpose_and_cost(taken) if taken and not news else ("", "")
        if not (news or purpose or self._routine) and plan.rows == before.rows:
            return  # It only stores an order, which has a line of its own.
        is_stale = self._routine and self._monitor.now_s > self._routine[0].seconds + WINDOW_S
        if news or purpose or not self._routine or (is_stale and ladder != ladder_of(mesh, before)):
            self._routine = self._note("control", ""), before
        entry, since = self._routine
        if news or purpose:
            self._routine = None
        if not news:
            changed = sum(old != new for old, new in zip(padded(since, mesh).rows, plan.rows, strict=True))
            news.append(f"{changed:,} {'row' if changed == 1 else 'rows'} changed")
        if ladder != (mesh.whole_ladder if since is plan else ladder_of(mesh, since)):
            news.append(thinning(mesh, ladder) or "every layer is whole")
        epochs = f"Epoch {plan.epoch}" if since is before else f"Epochs {since.epoch + 1} to {plan.epoch}"
        entry.text, entry.cost = f"{epochs}{purpose}: {'; '.join(news)}", cost


def _purpose_and_cost(taken: Taken) -> tuple[str, str]:
    """Both are empty for a routine epoch. The weather and the audience call for one every second or so."""
    changes = [change for change in taken.reason if change.kind in _NEWS and not change.links]
    if taken.access_points and taken.cause and (cause := taken.cause.change).kind in (*_NEWS, "more loss"):
        changes = [cause, *(change for change in changes if change.kind != cause.kind)]
    if not changes:
        return "", ""
    cost = f"takes up to {taken.most_mbps:g} Mbps from {taken.access_points:,} of the access points"
    return f", for {' and '.join(map(causes.in_words, changes))}", cost * bool(taken.access_points)
