"""The committed plans: they only rise, never change, and each keeps the rules."""

from collections.abc import Iterable
from functools import lru_cache

from msgspec import Struct

from lanterncast.audit.extent import Extent
from lanterncast.audit.history import frame_of
from lanterncast.audit.report import Clause, Findings
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan, Row, ladder_of, load_plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share

PLANS_KEPT = 64


class Commit(Struct, frozen=True):
    epoch: int
    frame: int
    changed: frozenset[int]
    """The relays whose rows differ from the commit before, other than by slots given up to its ladder."""


def changed_rows(mesh: Mesh, before: Plan, after: Plan, among: Iterable[int]) -> frozenset[int]:
    """A slot that a row gives up to a thinner ladder is no change."""
    thinner = [old - new for old, new in zip(ladder_of(mesh, before), ladder_of(mesh, after), strict=False)]

    def only_thinned(old: Row, new: Row) -> bool:
        return (old.parent, old.turns, len(old.slots)) == (new.parent, new.turns, len(new.slots)) and all(
            had == has or (set(has) < set(had) and by > 0)
            for had, has, by in zip(old.slots, new.slots, thinner, strict=False)
        )

    pairs = ((relay, before.rows[relay], after.rows[relay]) for relay in among)
    return frozenset(relay for relay, old, new in pairs if old != new and not only_thinned(old, new))


class Commits:
    def __init__(self, extent: Extent, mesh: Mesh, findings: Findings) -> None:
        self._folder, self._mesh, self._findings = extent.directory / "epochs", mesh, findings
        self.plan = lru_cache(PLANS_KEPT)(self._load)
        """The plan of a committed epoch, or None if its file is missing or damaged."""
        self.log: list[Commit] = []
        self.frames: dict[int, int] = {}
        """When each epoch was first seen committed."""
        self.control_share = 0.0
        self.cycle_frames = 1
        """The longest of any plan."""
        self._unreadable: dict[int, str] = {}
        previous = None
        for place, fields in extent.lines("commits.jsonl"):
            epoch, frame = fields.get("epoch"), frame_of(fields, place)
            if frame >= extent.whole_end:
                break
            if not isinstance(epoch, int | float) or epoch != int(epoch):
                raise UserError(f"{place}: 'epoch' is missing, or not a whole number")
            previous = self._take(int(epoch), frame, previous) or previous

    def _take(self, epoch: int, frame: int, previous: Plan | None) -> Plan | None:
        add = self._findings.add
        if self.log and epoch <= self.log[-1].epoch:
            add(
                Clause.COMMIT_FALLS,
                frame,
                None,
                f"epoch {epoch} was committed after epoch {self.log[-1].epoch}",
            )
        plan, changed = self.plan(epoch), frozenset[int]()
        if plan is None:
            add(Clause.COMMIT_CHANGES, frame, None, f"epoch {epoch} is lost: {self._unreadable[epoch]}")
        elif epoch in self.frames:
            for path in sorted(self._folder.glob(f"{epoch}.again-*.json")):
                add(Clause.COMMIT_CHANGES, frame, None, f"epoch {epoch} has a second plan, {path.name}")
        else:
            if previous is not None:
                changed = changed_rows(self._mesh, previous, plan, range(len(plan.rows)))
            self._check(plan, epoch, frame)
            if previous is None or any(plan.rows[r].turns != previous.rows[r].turns for r in changed):
                self._measure_turns(plan)
        self.frames.setdefault(epoch, frame)
        self.log.append(Commit(epoch, frame, changed))
        return plan

    def _check(self, plan: Plan, epoch: int, frame: int) -> None:
        if plan.epoch != epoch:
            self._findings.add(
                Clause.COMMIT_CHANGES, frame, None, f"epochs/{epoch}.json holds epoch {plan.epoch}"
            )
        for rule in broken_rules(self._mesh, plan):
            clause = Clause.PLAN_RISES if " layers but receives " in rule else Clause.INVALID_PLAN
            self._findings.add(clause, frame, None, f"in epoch {epoch}, {rule}")

    def _measure_turns(self, plan: Plan) -> None:
        if all(0 <= slot < self._mesh.radio.slots for row in plan.rows for _, slot in row.turns):
            self.control_share = max(self.control_share, control_share(self._mesh, plan))
        self.cycle_frames = max(self.cycle_frames, plan.cycle_frames)

    def _load(self, epoch: int) -> Plan | None:
        try:
            return load_plan(self._folder / f"{epoch}.json", self._mesh)
        except UserError as error:
            self._unreadable[epoch] = str(error)
            return None
