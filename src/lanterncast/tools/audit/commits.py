"""The committed plans: they only rise, never change, and each keeps the rules."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from heapq import merge
from itertools import pairwise
from typing import NamedTuple

from msgspec import ValidationError, convert, structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import LOST_EPOCHS, Ladder, Plan, ladder_of, load_plan, padded
from lanterncast.model.reason import Reason
from lanterncast.model.row import Row, Turn
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share
from lanterncast.record.tree import tree_link
from lanterncast.tools.audit.chapters import Chapters
from lanterncast.tools.audit.events import frame_of
from lanterncast.tools.audit.extent import Extent, Outdated, Place
from lanterncast.tools.audit.findings import PROMISES_PROPER, Clause, Findings
from lanterncast.tools.audit.growth import Growth
from lanterncast.tools.audit.shelf import RowShelf
from lanterncast.tools.audit.spans import FOREVER

PLANS_KEPT = 64
LEAP_EPOCHS = LOST_EPOCHS // 2
"""A leader leaps from the epoch on the air, and the record may have later ones."""


def changed_rows(mesh: Mesh, before: Plan, after: Plan, among: Iterable[int]) -> frozenset[int]:
    """A slot that a row gives up to a thinner ladder is no change."""
    thinner = [old - new for old, new in zip(ladder_of(mesh, before), ladder_of(mesh, after), strict=False)]

    def only_thinned(old: Row, new: Row) -> bool:
        was, now = ((row.parent, row.turns, len(row.slots), row.backhaul) for row in (old, new))
        return was == now and all(
            had == has or (set(has) < set(had) and by > 0)
            for had, has, by in zip(old.slots, new.slots, thinner, strict=False)
        )

    pairs = ((relay, before.rows[relay], after.rows[relay]) for relay in among)
    return frozenset(relay for relay, old, new in pairs if old != new and not only_thinned(old, new))


class _Commit(NamedTuple):
    epoch: int
    frame: int
    """In which it was first seen."""
    is_rescue: int
    ladder: int
    """A position among the different ladders."""


def path_up(plan: Plan, relay: int) -> list[int]:
    """A relay and those above it in the tree. An invalid plan may have a cycle."""
    path = [relay]
    while relay < len(plan.rows) > len(path) and (parent := plan.rows[path[-1]].parent) is not None:
        path.append(parent)
    return path


def links_up(mesh: Mesh, plan: Plan, relay: int) -> list[Link]:
    """The links of that path, of either kind."""
    return [tree_link(mesh, plan, parent, child) for child, parent in pairwise(path_up(plan, relay))]


class Commits:
    def __init__(
        self,
        extent: Extent,
        mesh: Mesh,
        findings: Findings,
        growth: Growth,
        chapters: Chapters,
        *,
        checks_rules: bool = True,
    ) -> None:
        self._folder, self._mesh, self.findings = extent.directory / "epochs", mesh, findings
        self._place, self._checks_rules = Place(), checks_rules
        self.has_lost_plans = False
        """Whether a size cap has removed any that no chapter has."""
        self.plan = lru_cache(PLANS_KEPT)(self._load)
        """The plan of a committed epoch, or None if its file is missing or damaged."""
        self._in_order = RowShelf[tuple[int, int, int, int]](len(_Commit._fields))
        """Each `_Commit` whose epoch and frame follow those before it. A long run has too many to hold."""
        self._others: dict[int, _Commit] = {}
        self._newest: _Commit | None = None
        """The last of those in order."""
        self._ladders: list[Ladder] = [()]
        self.control_share = 0.0
        self.cycle_frames = 1
        """The longest of any plan."""
        self._unreadable: dict[int, str] = {}
        self._has_rescues, self.last_epoch = extent.info.version >= 3, 0
        # One rescue plan is committed again and again, and turns seldom move.
        self._broken_rules, self._growth = lru_cache(2)(broken_rules), growth
        self._turns: list[tuple[Turn, ...]] = []
        self._drains: list[tuple[int, frozenset[int]]] = [(0, frozenset())]
        """From each epoch on. Under a size cap the log says so, since the plans may go."""
        self.read_on(extent, growth, chapters)

    def read_on(self, extent: Extent, growth: Growth, chapters: Chapters) -> None:
        """Takes what has been committed since. It is of no more use if it raises."""
        was, now = (
            [s[1:] for s in each.stages if s.epoch <= self.last_epoch] for each in (self._growth, growth)
        )
        if was != now:
            raise Outdated("a plan was checked against another mesh")
        self._extent, self._growth, self._plans_from, self._judged_from = (
            extent,
            growth,
            extent.plans_from,
            extent.start,
        )
        self._chapters = chapters
        if self._unreadable:  # They may have been written since.
            self._unreadable.clear()
            self.plan.cache_clear()
        for place, fields in extent.lines("commits.jsonl", self._place):
            epoch, frame = fields.get("epoch"), frame_of(fields, place)
            if frame >= extent.whole_end:
                break
            if not isinstance(epoch, int | float) or epoch != int(epoch) or abs(epoch) >= FOREVER**2:
                raise UserError(f"{place}: 'epoch' is missing, or not a whole number")
            self._take(int(epoch), frame)
            if isinstance(drained := fields.get("drained"), list):
                self._drains.append((int(epoch), frozenset(r for r in drained if isinstance(r, int))))

    def __len__(self) -> int:
        return len(self._in_order) + len(self._others)

    def __contains__(self, epoch: int) -> bool:
        return self._find(epoch).frame < FOREVER

    def frame(self, epoch: int) -> int:
        """In which it was first seen committed, or FOREVER."""
        return self._find(epoch).frame

    def is_rescue(self, epoch: int) -> bool:
        """Whether it was committed only to stand by. Most of those never run."""
        return bool(self._find(epoch).is_rescue)

    def ladder(self, epoch: int) -> Ladder:
        """Empty without its plan."""
        return self._ladders[self._find(epoch).ladder]

    def planned(self) -> Iterator[tuple[int, int]]:
        """The frame and epoch of each that is no rescue, sorted."""
        both = self._in_order, sorted(self._others.values(), key=lambda commit: (commit.frame, commit.epoch))
        return merge(*(((frame, epoch) for epoch, frame, rescue, _ in some if not rescue) for some in both))

    def between(self, start: int, end: int) -> list[int]:
        """Returns the epochs that were first seen in these frames."""
        first, last = (bisect_left(self._in_order, frame, key=lambda row: row[1]) for frame in (start, end))
        others = (epoch for epoch, commit in self._others.items() if start <= commit.frame < end)
        return sorted([*(self._in_order[at][0] for at in range(first, last)), *others])

    def reasons(self) -> Iterator[tuple[int, Reason]]:
        """What the leader made each epoch for. Nothing is judged by it, so a damaged one is left out."""
        for _, fields in self._extent.lines("commits.jsonl"):
            if "reason" in fields:
                with suppress(ValidationError):
                    yield int(fields["epoch"]), convert(fields["reason"], Reason)

    def changed(self, before: int, after: int, among: Iterable[int] | None = None) -> frozenset[int]:
        """The relays whose rows differ between two epochs."""
        old, new = self.plan(before), self.plan(after)
        among = range(len(self._mesh.relays)) if among is None else among
        return changed_rows(self._mesh, old, new, among) if old and new else frozenset()

    def drained(self, epoch: int) -> frozenset[int]:
        """The relays that its plan marks, or the plan whose rescue it is."""
        if self.is_trimmed(epoch := epoch - self.is_rescue(epoch)):
            return self._drains[bisect_right(self._drains, epoch, key=lambda step: step[0]) - 1][1]
        plan = self.plan(epoch) if epoch in self else None
        return plan.drained if plan else frozenset()

    def is_trimmed(self, epoch: int) -> bool:
        """Whether a size cap has removed its plan."""
        return epoch < self._plans_from and epoch in self and self.plan(epoch) is None

    def widens(self, before: int, after: int) -> bool:
        """Whether a layer gains slots from one epoch to the other. A rescue sends no layer that could."""
        pairs = zip(self.ladder(before), self.ladder(after), strict=False)
        return not any(map(self.is_rescue, (before, after))) and any(new > old for old, new in pairs)

    def _find(self, epoch: int) -> _Commit:
        if self._newest and epoch == self._newest.epoch:
            return self._newest
        if self._newest and epoch < self._newest.epoch:
            found = _Commit(*self._in_order[bisect_left(self._in_order, (epoch,))])
            if found.epoch == epoch:
                return found
        return self._others.get(epoch, _Commit(epoch, FOREVER, False, 0))

    def _keep(self, epoch: int, frame: int, is_rescue: bool, ladder: Ladder) -> None:
        if ladder not in self._ladders:
            self._ladders.append(ladder)
        commit, last = _Commit(epoch, frame, is_rescue, self._ladders.index(ladder)), self._newest
        if last is None or (epoch > last.epoch and frame >= last.frame):
            self._in_order.append(commit)
            self._newest = commit
        else:
            self._others[epoch] = commit

    def _take(self, epoch: int, frame: int) -> None:
        add, plan = self.findings.add, self.plan(epoch)
        if len(self) and epoch <= self.last_epoch:
            add(
                Clause.COMMIT_FALLS,
                frame,
                None,
                f"epoch {epoch} was committed after epoch {self.last_epoch}",
            )
        follows_its_twin = epoch - 1 in self or not len(self)  # The first may be an earlier run's.
        if len(self) and epoch - self.last_epoch >= LEAP_EPOCHS and frame >= self._judged_from:
            why = f"commits leap from epoch {self.last_epoch} to {epoch}, so the store had lost some"
            self.findings.doubt([2], why)
        may_be_twin = self._has_rescues and epoch % 2 == 0 and follows_its_twin
        is_new, is_rescue = epoch not in self, False
        if plan is None and epoch < self._plans_from:
            is_rescue, self.has_lost_plans = may_be_twin, True
        elif plan is None:
            self.findings.doubt(PROMISES_PROPER, f"the record lacks a plan: {self._unreadable[epoch]}")
        elif not is_new:
            for path in sorted(self._folder.glob(f"{epoch}.again-*.json")):
                add(Clause.COMMIT_CHANGES, frame, None, f"epoch {epoch} has a second plan, {path.name}")
        else:
            self._check(plan, epoch, frame)
            self._measure_turns(plan)
            is_rescue = may_be_twin and all(row.most_layers <= 1 for row in plan.rows)
        if is_new:
            self._keep(epoch, frame, is_rescue, ladder_of(self._mesh, plan) if plan else ())
        self.last_epoch = epoch

    def _check(self, plan: Plan, epoch: int, frame: int) -> None:
        if plan.epoch != epoch:
            self.findings.add(
                Clause.COMMIT_CHANGES, frame, None, f"epochs/{epoch}.json holds epoch {plan.epoch}"
            )
        mesh = self._growth.mesh_of(epoch, None if epoch % 2 else plan)
        for rule in self._broken_rules(mesh, structs.replace(plan, epoch=0)) if self._checks_rules else ():
            clause = Clause.PLAN_RISES if " layers but receives " in rule else Clause.INVALID_PLAN
            self.findings.add(clause, frame, None, f"in epoch {epoch}, {rule}")

    def _measure_turns(self, plan: Plan) -> None:
        known, self._turns = self._turns, [row.turns for row in plan.rows]
        slots = (slot for turns in self._turns for _, slot in turns)
        if self._turns != known and all(0 <= slot < self._mesh.radio.slots for slot in slots):
            self.control_share = max(self.control_share, control_share(self._mesh, plan))
        self.cycle_frames = max(self.cycle_frames, plan.cycle_frames)

    def _load(self, epoch: int) -> Plan | None:
        try:
            return load_plan(self._folder / f"{epoch}.json", self._mesh)
        except UserError as error:
            if plan := self._chapters.plan(epoch):
                return padded(plan, self._mesh)
            if epoch >= self._plans_from:
                self._unreadable[epoch] = str(error)
            return None
