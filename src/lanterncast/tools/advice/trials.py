"""Real plans of changed meshes, side by side on the machine's cores."""

import multiprocessing
import os
import signal
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan, padded
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules, clashes, left_dark
from lanterncast.model.score import Score
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.local.repair import repair
from lanterncast.planner.room import NoRoom, extended
from lanterncast.planner.time_reach import MISFIT, guard_shares
from lanterncast.planner.what_if import score_under_loss
from lanterncast.planner.widening import widened
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.system.garbage import collect_rarely

STEPS = 60
"""Of each search. More seldom find a higher rate: see journal/advice.md."""
SMALL_RELAYS = 40
"""A mesh of so few is planned in less time than a process takes to start."""
LARGE_RELAYS = 2000
"""In a larger mesh, a whole search for each change would take minutes in all."""
MOST_WORKERS = 8


class Trial(NamedTuple):
    mesh: Mesh
    plan: Plan
    score: Score

    @property
    def merit(self) -> tuple[float, int]:
        return self.score.floor_mbps, -sum(self.score.short)


Found = tuple[Plan, Score]


class Search(NamedTuple):
    """How `best_plan` is to look for a plan."""

    steps: int | None = STEPS
    seed: int = 0
    reserve: bool = True
    rivals: bool = True
    floor_only: bool = False


class Effort(NamedTuple):
    today: tuple[Search, ...]
    """A gain must not be a search's good luck, so the mesh as it is gets several. The quickest is first."""
    change: Search
    searches_all: bool
    """Or else a change that is not meant to raise the rate is only fitted into today's plan, if it can be."""


_QUICK = Search(reserve=False, rivals=False, floor_only=True)
THOROUGH = Effort((Search(), Search(steps=None), Search(seed=1)), Search(), searches_all=True)
SPARING = Effort(
    (_QUICK, Search(rivals=False), _QUICK._replace(seed=1), _QUICK._replace(seed=2)),
    _QUICK,
    searches_all=False,
)


def effort_for(mesh: Mesh) -> Effort:
    return SPARING if len(mesh.relays) > LARGE_RELAYS else THOROUGH


def trial(mesh: Mesh, search: Search) -> Found | UserError:
    """An error says why no plan fits."""
    try:
        plan = best_plan(mesh, **search._asdict())
    except UserError as error:
        return error
    return plan, score_under_loss(mesh, plan)


def carried_over(mesh: Mesh, plan: Plan) -> Found | None:
    """The plan of the mesh before a change, fitted to it. It spares the change a search's bad luck."""
    rows, now = list(padded(plan, mesh).rows), Conditions.of(mesh)
    for gateway in mesh.gateways:
        rows[gateway] = structs.replace(rows[gateway], parent=None)
    plan = structs.replace(plan, rows=tuple(rows))

    def serves() -> bool:
        return not (left_dark(mesh, plan, now) or broken_rules(mesh, plan))

    if not serves():
        if mesh.backhaul or not (turned := _with_turns(mesh, plan)):
            return None
        plan = repair(mesh, widened(mesh, turned, now, whole_layers=False), now)
        if not serves() or guard_shares(mesh, plan, now).max() > MISFIT:
            return None
    return plan, score_under_loss(mesh, plan)


def _with_turns(mesh: Mesh, plan: Plan) -> Plan | None:
    """With a new turn for each relay that has none, or shares its own with a new interferer."""
    rows = [Row(turns=row.turns) for row in plan.rows]
    for _, relay in clashes(mesh, structs.replace(plan, rows=tuple(rows)), range(len(rows))):
        rows[relay] = Row()
    try:
        given = extended(mesh, structs.replace(plan, rows=tuple(rows)), mesh, most_slots=0)
    except NoRoom:
        return None
    pairs = zip(plan.rows, given.rows, strict=True)
    return structs.replace(plan, rows=tuple(structs.replace(row, turns=new.turns) for row, new in pairs))


@contextmanager
def planners(mesh: Mesh) -> Iterator[Executor]:
    """Leaving it ends the searches that are under way."""
    others = set(multiprocessing.active_children())
    pool: Executor = ThreadPoolExecutor(1)
    if len(mesh.relays) > SMALL_RELAYS:
        workers, context = (
            min(MOST_WORKERS, len(os.sched_getaffinity(0))),
            multiprocessing.get_context("spawn"),
        )
        pool = ProcessPoolExecutor(workers, context, _start_worker)
    try:
        yield pool
    finally:
        for worker in set(multiprocessing.active_children()) - others:
            worker.kill()
        pool.shutdown(cancel_futures=True)


def _start_worker() -> None:
    """Ctrl-C is for the command, which ends its workers. If it is killed, they must not wait for ever."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    die_with_parent()
    collect_rarely()
