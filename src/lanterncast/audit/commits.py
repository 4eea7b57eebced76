"""The committed plans: they only rise, never change, and each keeps the rules."""

from collections.abc import Iterable
from functools import lru_cache, partial

from msgspec import structs

from lanterncast.audit.extent import Extent
from lanterncast.audit.history import frame_of
from lanterncast.audit.report import PROMISES_PROPER, Clause, Findings
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import LOST_EPOCHS, Ladder, Plan, Row, Turn, ladder_of, load_plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import control_share

PLANS_KEPT = 64
LEAP_EPOCHS = LOST_EPOCHS // 2
"""A leader leaps from the epoch on the air, and the record may have later ones."""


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
        self.frames: dict[int, int] = {}
        """When each epoch was first seen committed."""
        self.rescues: set[int] = set()
        """The epochs that were committed only to stand by. Most never run."""
        self.ladders: dict[int, Ladder] = {}
        self.control_share = 0.0
        self.cycle_frames = 1
        """The longest of any plan."""
        self._unreadable: dict[int, str] = {}
        self._plans_from, self._judged_from = extent.plans_from, extent.start
        self._has_rescues, self.last_epoch = extent.info.version >= 3, 0
        # One rescue plan is committed again and again, and turns seldom move.
        self._broken_rules = lru_cache(2)(partial(broken_rules, mesh))
        self._turns: list[tuple[Turn, ...]] = []
        for place, fields in extent.lines("commits.jsonl"):
            epoch, frame = fields.get("epoch"), frame_of(fields, place)
            if frame >= extent.whole_end:
                break
            if not isinstance(epoch, int | float) or epoch != int(epoch):
                raise UserError(f"{place}: 'epoch' is missing, or not a whole number")
            self._take(int(epoch), frame)

    def changed(self, before: int, after: int, among: Iterable[int] | None = None) -> frozenset[int]:
        """The relays whose rows differ between two epochs."""
        old, new = self.plan(before), self.plan(after)
        among = range(len(self._mesh.relays)) if among is None else among
        return changed_rows(self._mesh, old, new, among) if old and new else frozenset()

    def is_trimmed(self, epoch: int) -> bool:
        """Whether a size cap has removed its plan."""
        return epoch < self._plans_from and epoch in self.frames and self.plan(epoch) is None

    def widens(self, before: int, after: int) -> bool:
        """Whether a layer gains slots from one epoch to the other. A rescue sends no layer that could."""
        pairs = zip(self.ladders.get(before, ()), self.ladders.get(after, ()), strict=False)
        return self.rescues.isdisjoint((before, after)) and any(new > old for old, new in pairs)

    def _take(self, epoch: int, frame: int) -> None:
        add, plan = self._findings.add, self.plan(epoch)
        if self.frames and epoch <= self.last_epoch:
            add(
                Clause.COMMIT_FALLS,
                frame,
                None,
                f"epoch {epoch} was committed after epoch {self.last_epoch}",
            )
        follows_its_twin = epoch - 1 in self.frames or not self.frames  # The first may be an earlier run's.
        if self.frames and epoch - self.last_epoch >= LEAP_EPOCHS and frame >= self._judged_from:
            why = f"commits leap from epoch {self.last_epoch} to {epoch}, so the store had lost some"
            self._findings.doubt([2], why)
        may_be_twin = self._has_rescues and epoch % 2 == 0 and follows_its_twin
        if plan is None and epoch < self._plans_from:
            self.rescues.update([epoch] * may_be_twin)
        elif plan is None:
            self._findings.doubt(PROMISES_PROPER, f"the record lacks a plan: {self._unreadable[epoch]}")
        elif epoch in self.frames:
            for path in sorted(self._folder.glob(f"{epoch}.again-*.json")):
                add(Clause.COMMIT_CHANGES, frame, None, f"epoch {epoch} has a second plan, {path.name}")
        else:
            self._check(plan, epoch, frame)
            self._measure_turns(plan)
            self.ladders[epoch] = ladder_of(self._mesh, plan)
            if may_be_twin and all(len(row.slots) <= 1 for row in plan.rows):
                self.rescues.add(epoch)
        self.frames.setdefault(epoch, frame)
        self.last_epoch = epoch

    def _check(self, plan: Plan, epoch: int, frame: int) -> None:
        if plan.epoch != epoch:
            self._findings.add(
                Clause.COMMIT_CHANGES, frame, None, f"epochs/{epoch}.json holds epoch {plan.epoch}"
            )
        for rule in self._broken_rules(structs.replace(plan, epoch=0)):
            clause = Clause.PLAN_RISES if " layers but receives " in rule else Clause.INVALID_PLAN
            self._findings.add(clause, frame, None, f"in epoch {epoch}, {rule}")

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
            if epoch >= self._plans_from:
                self._unreadable[epoch] = str(error)
            return None
