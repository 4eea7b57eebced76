"""The least load that a floor puts on the fullest crowd of one district, as a linear or integer program.

A crowd's stream slots and turn slots add up within a frame.
Every plan with the floor gives a solution, with load at most the frame, so a larger minimum rules it out.

For a layer, `sends[v]` says that v sends it and `feeds[u, v]` that u is v's parent in a breadth-first tree of
the layer's senders. That tree need not be the plan's, and it has no shortcuts, which is what makes the
program tight. Its roots are the gateways and the district's rim, which is taken to be fed from outside.
"""

from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from time import monotonic

import numpy as np
from ortools.pdlp import solvers_pb2  # type: ignore[import-untyped]
from ortools.pdlp.python import pdlp  # type: ignore[import-untyped]
from ortools.sat.python import cp_model
from scipy import sparse

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.planner.bound.crowds import Load, heavy_crowds, turn_slots
from lanterncast.planner.graphs import Floats

Terms = dict[int, int]

ROUNDS = 3
"""Of solving, and adding the crowds that the solution overfills."""


class Relaxation:
    def __init__(
        self,
        mesh: Mesh,
        near: Mapping[int, set[int]],
        asks: Mapping[int, int],
        district: Sequence[int],
        ladder: Ladder | None = None,
    ) -> None:
        """`asks` is what each relay must get. Only its two highest values are modelled."""
        self._frame, self._district = mesh.radio.slots, np.array(district)
        self._clash = mesh.interference[self._district][:, self._district].toarray()
        self._columns: dict[tuple[int, ...], int] = {}
        self._rows: list[tuple[Terms, int]] = []
        """Each says that the sum of its terms is at most its limit. All columns are between 0 and 1."""
        self._crowds: list[tuple[int, ...]] = []
        inside = set(district)
        roots = {v for v in district if mesh.relays[v].gateway or not near[v] <= inside}
        layers = sorted({asks.get(v, 0) for v in inside - roots} - {0})[-2:]
        self._slots = {
            high: sum((ladder or mesh.whole_ladder)[low:high]) for low, high in pairwise([0, *layers])
        }
        for v in district:
            for layer in layers:
                self._column(layer, v)
                if v not in roots:
                    self._rows += self._tree_rows(layer, v, near, roots, asks.get(v, 0) >= layer)
            self._rows += [({self._column(b, v): 1, self._column(a, v): -1}, 0) for a, b in pairwise(layers)]

    def linear(self, deadline: float, tolerance: float) -> Load:
        """Whatever multipliers the solver has at the deadline prove a bound, worked out afresh here."""
        best, loads = Load(), np.ones(len(self._district))
        parameters = solvers_pb2.PrimalDualHybridGradientParams()
        criteria = parameters.termination_criteria
        criteria.simple_optimality_criteria.eps_optimal_relative = tolerance
        for _ in range(ROUNDS):
            if monotonic() >= deadline or best.slots > self._frame or not self._add_crowds(loads, best.slots):
                break
            matrix, limits = self._matrix()
            criteria.time_sec_limit = max(0.01, deadline - monotonic())
            result = pdlp.primal_dual_hybrid_gradient(
                _minimise_load(matrix, limits, len(self._crowds)), parameters
            )
            if len(result.dual_solution) != len(limits):
                break
            best = max(best, self._proved_by(np.maximum(-result.dual_solution, 0), matrix, limits))
            sends = result.primal_solution
            loads = np.array(
                [
                    sum(n * sends[self._column(k, v)] for k, n in self._slots.items())
                    for v in self._district.tolist()
                ]
            )
        return best

    def integer(self, deadline: float) -> Load:
        """Asks CP-SAT whether the crowds met so far can all fit, with whole senders."""
        model, solver = cp_model.CpModel(), cp_model.CpSolver()
        chosen = [model.new_bool_var("") for _ in self._columns]
        for terms, limit in [*self._rows, *self._crowd_rows(self._frame)]:
            model.add(
                cp_model.LinearExpr.weighted_sum([chosen[c] for c in terms], list(terms.values())) <= limit
            )
        solver.parameters.max_time_in_seconds = max(0.01, deadline - monotonic())
        solver.parameters.num_workers, solver.parameters.linearization_level = 1, 2
        solver.parameters.catch_sigint_signal = False
        with ThreadPoolExecutor(1) as apart:  # so that Ctrl-C is heard meanwhile
            try:
                fits = apart.submit(solver.solve, model).result() != cp_model.INFEASIBLE
            finally:
                solver.stop_search()
        return Load() if fits else Load(self._frame + 1, tuple(self._crowds))

    def _column(self, layer: int, *relays: int) -> int:
        """`sends` for one relay, `feeds` for two."""
        return self._columns.setdefault((layer, *relays), len(self._columns))

    def _tree_rows(
        self, layer: int, v: int, near: Mapping[int, set[int]], roots: set[int], asks: bool
    ) -> Iterator[tuple[Terms, int]]:
        def columns(sign: int, *keys: tuple[int, ...]) -> Terms:
            return {self._column(layer, *key): sign for key in keys}

        around = sorted(near[v])
        for sign in (1, -1):  # A sender has one parent.
            yield columns(sign, (v,)) | columns(-sign, *((u, v) for u in around)), 0
        for u in around:
            if u in roots:  # A parent sends.
                yield columns(1, (u, v)) | columns(-1, (u,)), 0
                continue
            yield columns(1, (u, v), (v, u)) | columns(-1, (u,)), 0
            # A child is out of its grandparent's hearing.
            yield (
                columns(1, (v, u)) | columns(-1, *((w, v) for w in around if w != u and w not in near[u])),
                0,
            )
        if asks:  # The tree starts in, or enters, the neighbourhood of a relay that must get the layer.
            entries = [(w, u) for u in around if u not in roots for w in sorted(near[u] - near[v] - {v})]
            yield columns(-1, *entries, *((u,) for u in around if u in roots)), -1

    def _crowd_rows(self, room: int) -> Iterator[tuple[Terms, int]]:
        for crowd in self._crowds:
            terms = {self._column(layer, v): slots for layer, slots in self._slots.items() for v in crowd}
            yield terms, room - turn_slots(len(crowd))

    def _add_crowds(self, loads: Floats, above: float) -> bool:
        """Finds crowds whose load passes `above`, and says if any is new."""
        members = heavy_crowds(self._clash, loads)
        found = {
            tuple(self._district[crowd].tolist())
            for crowd in members[(members * loads).sum(axis=1) + 1 > above]
        }
        fresh = sorted(found.difference(self._crowds))
        self._crowds += fresh
        return bool(fresh)

    def _matrix(self) -> tuple[sparse.csr_array, Floats]:
        rows = [*self._rows, *self._crowd_rows(0)]
        values = [value for terms, _ in rows for value in terms.values()]
        columns = [column for terms, _ in rows for column in terms]
        starts = np.cumsum([0, *(len(terms) for terms, _ in rows)])
        matrix = sparse.csr_array(
            (values, columns, starts), shape=(len(rows), len(self._columns)), dtype=float
        )
        return matrix, np.array([limit for _, limit in rows], float)

    def _proved_by(self, multipliers: Floats, matrix: sparse.csr_array, limits: Floats) -> Load:
        """Weak duality: add up the rows with these multipliers, and let each column take its best value."""
        shares = multipliers[len(self._rows) :]
        shares[shares < 1e-3 * shares.max()] = 0
        if not shares.any():
            return Load()
        slots = (np.minimum(multipliers @ matrix, 0).sum() - multipliers @ limits) / shares.sum()
        weightiest = np.argsort(-shares, kind="stable")[: np.count_nonzero(shares)]
        return Load(float(slots) - 1e-6, tuple(self._crowds[position] for position in weightiest))


def _minimise_load(matrix: sparse.csr_array, limits: Floats, crowds: int) -> pdlp.QuadraticProgram:
    """Adds a last column, the load, to the last rows, the crowds."""
    rows, columns = matrix.shape
    load = np.where(np.arange(rows) >= rows - crowds, -1.0, 0.0)
    program = pdlp.QuadraticProgram()
    program.constraint_matrix = sparse.csc_matrix(sparse.hstack([matrix, load[:, None]]))
    program.constraint_lower_bounds, program.constraint_upper_bounds = np.full(rows, -np.inf), limits
    program.variable_lower_bounds = np.zeros(columns + 1)
    program.variable_upper_bounds = np.append(np.ones(columns), np.inf)
    program.objective_vector = np.append(np.zeros(columns), 1.0)
    return program
