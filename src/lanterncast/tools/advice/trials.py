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
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.row import Row
from lanterncast.model.rules import broken_rules, left_dark
from lanterncast.model.score import Score
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.what_if import score_under_loss
from lanterncast.protocol.net.processes import die_with_parent

STEPS = 60
"""Of each search. More seldom find a higher rate: see journal/advice.md."""
SMALL_RELAYS = 40
"""A mesh of so few is planned in less time than a process takes to start."""
MOST_WORKERS = 8


class Trial(NamedTuple):
    mesh: Mesh
    plan: Plan
    score: Score

    @property
    def merit(self) -> tuple[float, int]:
        return self.score.floor_mbps, -sum(self.score.short)


def trial(mesh: Mesh, steps: int | None = STEPS, seed: int = 0) -> tuple[Plan, Score] | UserError:
    """An error says why no plan fits."""
    try:
        plan = best_plan(mesh, steps=steps, seed=seed)
    except UserError as error:
        return error
    return plan, score_under_loss(mesh, plan)


def carried_over(mesh: Mesh, plan: Plan) -> Trial | None:
    """The plan of the mesh before a change, if it still serves. It spares the change a search's bad luck."""
    rows = [*plan.rows, *[Row()] * (len(mesh.relays) - len(plan.rows))]
    for gateway in mesh.gateways:
        rows[gateway] = structs.replace(rows[gateway], parent=None)
    plan = structs.replace(plan, rows=tuple(rows))
    if broken_rules(mesh, plan) or left_dark(mesh, plan, Conditions.of(mesh)):
        return None
    return Trial(mesh, plan, score_under_loss(mesh, plan))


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
