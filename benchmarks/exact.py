"""The best plan there is for a small mesh, by CP-SAT: the yardstick for the search and the bound.

The model is the plan rules themselves, turns and single slots included, and shares nothing with either.
"""

from collections.abc import Iterator

from ortools.sat.python import cp_model

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Plan
from lanterncast.model.row import Row


def exact_plan(mesh: Mesh, *, seconds: float = 60) -> Plan:
    """A plan with the least `short`. Raises TimeoutError if that is not proved.

    `seconds` is the limit for each layer.
    """
    joined = list(mesh.hops())
    if len(joined) > MAX_CYCLE_FRAMES:
        raise UserError(f"the exact solver takes up to {MAX_CYCLE_FRAMES} joined relays, not {len(joined)}")
    model, solver = cp_model.CpModel(), cp_model.CpSolver()
    solver.parameters.max_time_in_seconds, solver.parameters.num_workers = seconds, 1
    layers, slots = range(len(mesh.layers)), range(mesh.radio.slots)
    sends = {(v, k): model.new_bool_var("") for v in joined for k in layers}
    gets = {(v, k): model.new_bool_var("") for v in joined for k in layers}
    streams = {(v, s): model.new_bool_var("") for v in joined for s in slots}
    turn = {(v, s): model.new_bool_var("") for v in joined for s in slots}
    parent = {
        (v, u): model.new_bool_var("") for v in joined for u in mesh.neighbours[v] if v not in mesh.gateways
    }
    depth = {v: model.new_int_var(0, len(joined), "") for v in joined}
    load = {v: sum(mesh.layers[k].slots * sends[v, k] for k in layers) for v in joined}

    for v in joined:
        model.add(sum(streams[v, s] for s in slots) == load[v])
        model.add_exactly_one(turn[v, s] for s in slots)
        for k in layers:
            model.add_implication(sends[v, k], gets[v, k])
            model.add_implication(sends[v, k], sends[v, max(k - 1, 0)])
        if v not in mesh.gateways:
            model.add_exactly_one(parent[v, u] for u in mesh.neighbours[v])
    for (v, u), chosen in parent.items():
        model.add(depth[v] > depth[u]).only_enforce_if(chosen)
        for k in layers:
            model.add(gets[v, k] == sends[u, k]).only_enforce_if(chosen)

    # Each relay has a phase to itself, so turns clash with streams only.
    clash = mesh.interference.toarray()
    for crowd in _maximal_cliques(
        {v: {u for u in joined if clash[v, u]} for v in joined}, set(), set(joined), set()
    ):
        model.add(sum(load[v] for v in crowd) < mesh.radio.slots)
        for s in slots:
            for v in crowd:
                model.add_at_most_one([turn[v, s], *(streams[u, s] for u in crowd)])

    for k in layers:
        short = sum(1 - gets[p.relay, k] for p in mesh.access_points if p.asks > k and p.relay in joined)
        model.minimize(short)
        if solver.solve(model) != cp_model.OPTIMAL:
            raise TimeoutError(f"layer {k + 1} was not settled in {seconds} s")
        model.add(short == round(solver.objective_value))

    rows = [Row()] * len(mesh.relays)
    for phase, v in enumerate(joined):
        own = iter(s for s in slots if solver.value(streams[v, s]))
        rows[v] = Row(
            next((u for u in mesh.neighbours[v] if (v, u) in parent and solver.value(parent[v, u])), None),
            tuple(
                tuple(next(own) for _ in range(mesh.layers[k].slots))
                for k in layers
                if solver.value(sends[v, k])
            ),
            tuple((phase, s) for s in slots if solver.value(turn[v, s])),
        )
    return Plan(1, len(joined), tuple(rows))


def _maximal_cliques(
    near: dict[int, set[int]], taken: set[int], open_: set[int], shut: set[int]
) -> Iterator[set[int]]:
    """Bron and Kerbosch, with a pivot."""
    if not open_ | shut:
        yield taken
        return
    for v in sorted(open_ - near[min(open_ | shut)]):
        yield from _maximal_cliques(near, taken | {v}, open_ & near[v], shut & near[v])
        open_, shut = open_ - {v}, shut | {v}
