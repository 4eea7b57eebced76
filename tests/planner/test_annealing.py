import numpy as np
import pytest
from scipy import sparse

from lanterncast.model.plan import Conditions
from lanterncast.planner.crowds import CrowdPool
from lanterncast.planner.graphs import Graph, new_dice
from lanterncast.planner.local.tree import levels_for
from lanterncast.planner.search import baselines
from lanterncast.planner.search.backbone import HEAT, Costs, anneal
from lanterncast.planner.search.problem import Problem
from lanterncast.planner.slots import fill_slots
from lanterncast.planner.turns import assign_turns
from lanterncast.tools.maps.generate import generate_city


def problem_of(mesh):
    return Problem.of(mesh, Conditions.of(mesh), assign_turns(mesh))


@pytest.mark.parametrize("lossy_share", [0, 1])
@pytest.mark.parametrize(("shape", "gateways"), [("town", 1), ("town", 4), ("ring", 2), ("hub-and-spoke", 3)])
def test_however_hot_no_sender_is_cut_off_and_crowd_loads_stay_true(shape, gateways, lossy_share):
    problem, dice = problem_of(generate_city(80, 1, shape, gateways, lossy_share=lossy_share)), new_dice(1)
    level = levels_for(baselines.greedy_backbone(problem), problem.needs(problem.asking))
    pool, room, limits = CrowdPool(problem.clash), np.full(80, 30), problem.as_limits(problem.limits(level))
    indifferent = np.zeros((80, problem.top + 1), np.int64)
    costs = Costs(indifferent, indifferent + 50 * problem.weight, np.arange(problem.top + 1))
    clash, seen, closed = problem.clash, set(), 0
    for _ in range(150):
        crowds = pool.refresh(limits.loads[np.arange(80), level], room, problem.joined, 1, dice)
        anneal(limits, clash, costs, crowds, level, problem.joined, dice, HEAT, 500)
        now, load = problem.within(limits.of), limits.loads[np.arange(80), level]
        assert (level <= now.received(level)).all()
        assert (now.routes.is_open == limits.is_open).all() and (now.load(level) <= load).all()
        assert (crowds.excess == pool.excess(load, room)).all()
        seen.add(level.tobytes())
        closed += not limits.is_open.all()
    assert (closed > 0) == bool(lossy_share)
    assert len(seen) > 140


def test_everyone_in_a_crowd_interferes_with_everyone_else_in_it():
    problem = problem_of(generate_city(300, 4))
    pool, clash = CrowdPool(problem.clash), problem.mesh.interference.toarray() | np.eye(300, dtype=bool)
    pool.refresh(np.arange(300) % 3, np.full(300, 10), problem.joined, 1, new_dice(0))
    crowds = [pool.inside(chosen) for chosen in np.eye(len(pool.price), dtype=bool)]
    assert len(crowds) > 3
    assert all((clash[crowd].all(axis=0) == crowd).all() for crowd in crowds)


@pytest.mark.parametrize(("slots", "evictions", "fits"), [(5, None, True), (5, 0, False), (4, None, False)])
def test_a_ring_of_five_needs_five_slots_for_two_each_which_first_fit_misses(slots, evictions, fits):
    ring = sparse.csr_array(np.roll(np.eye(5), 1, axis=1) + np.roll(np.eye(5), -1, axis=1))
    held = np.zeros((5, slots), bool)
    lacking = fill_slots(Graph.of(ring), held.copy(), np.full(5, 2), held, new_dice(0), evictions)
    assert lacking.any() != fits
    assert (held.sum(axis=1) + lacking == 2).all()
    assert not (held & np.roll(held, 1, axis=0)).any()
