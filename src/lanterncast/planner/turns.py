"""Control turns: one for each relay that is joined to a gateway, shared with none of its interferers.

Turns are colours. Colour c is phase c modulo the cycle, in the (c // cycle)th slot from the end of the
frame, so a sparse district, which needs few colours, gives up few slots.
"""

from typing import NamedTuple

import numpy as np

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import MAX_CYCLE_FRAMES, Plan
from lanterncast.model.row import Turn
from lanterncast.planner.graphs import Graph, Ints, new_dice
from lanterncast.planner.slots import fill_slots

CONTROL_PERCENT = 7
LONG_CYCLE_FRAMES = 16
BATCH = 8
EVICTIONS_PER_RELAY, MOST_EVICTIONS = 400, 60_000


class Turns(NamedTuple):
    cycle_frames: int
    of_relay: tuple[tuple[Turn, ...], ...]

    @staticmethod
    def of(plan: Plan) -> "Turns":
        return Turns(plan.cycle_frames, tuple(row.turns for row in plan.rows))


def assign_turns(mesh: Mesh, *, cycle_frames: int = 1) -> Turns:
    """Turns in as few slots as a cycle of `cycle_frames` allows.

    The cycle is longer if control would take more than its share of the frame.
    """
    frame, clash = mesh.radio.slots, Graph.of(mesh.interference)
    need = np.zeros(len(mesh.relays), np.int64)
    need[[relay for relay in mesh.hops() if mesh.neighbours[relay] or relay not in mesh.backhaul_at]] = 1
    colour = _colour(clash, need, frame * MAX_CYCLE_FRAMES)
    colours = int(colour.max(initial=0)) + 1
    allowed = max(1, min(frame * CONTROL_PERCENT // 100, -(-colours // cycle_frames)))
    slots = max(allowed, -(-colours // MAX_CYCLE_FRAMES))
    if slots > frame:
        crowded = mesh.relays[int(colour.argmax())].id
        raise UserError(
            f"control turns do not fit around relay {crowded!r}: it and its interferers need more than "
            f"the {frame * MAX_CYCLE_FRAMES} turns of {frame} slots in {MAX_CYCLE_FRAMES} frames"
        )
    cycle = -(-colours // slots)
    return Turns(
        cycle, tuple(((c % cycle, frame - 1 - c // cycle),) if c >= 0 else () for c in colour.tolist())
    )


def _colour(clash: Graph, need: Ints, most: int) -> Ints:
    """Opens colours a batch at a time, and packs hard once few relays are left. Any left get `most`."""
    if not need.any():
        return need - 1
    held, dice = np.zeros((len(need), 0), bool), new_dice(0)
    lacking = need
    while lacking.any() and held.shape[1] < most:
        held = np.pad(held, ((0, 0), (0, BATCH * (1 + held.shape[1] // 128) ** 2)))
        left = int(lacking.sum())
        evictions = (
            min(EVICTIONS_PER_RELAY * left, MOST_EVICTIONS) if left <= max(2 * BATCH, need.sum() // 8) else 0
        )
        lacking = fill_slots(clash, np.zeros_like(held), need, held, dice, evictions)
    return np.where(lacking > 0, most, np.where(need > 0, held.argmax(axis=1), -1))
