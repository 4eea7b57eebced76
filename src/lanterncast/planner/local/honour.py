"""Meeting the guarantees in a plan that does not, at the cost of anything but somebody's base layer.

The senders between a gateway and a guaranteed relay are its *lane*. They are pinned while room is made, so
one guarantee never pays for another. What the others lose by these greedy steps, the search wins back.
"""

import numpy as np

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Conditions, Plan
from lanterncast.model.score import guarantee_rank
from lanterncast.planner.graphs import Flags, Ints
from lanterncast.planner.guarantees import Guarantees
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.headroom import FIRMLY, fit
from lanterncast.planner.local.reach import best_path
from lanterncast.planner.local.room import make_room
from lanterncast.planner.local.tree import levels_for


def honour(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool = False) -> Plan:
    """`plan` needs no repair. It is returned itself, unless the guaranteed can be served better."""
    if not (before := guarantee_rank(mesh, plan, conditions)):
        return plan
    draft = Draft(mesh, plan, conditions, whole_layers=whole_layers)
    wanted, untouched = draft.guarantees, draft.checkpoint()
    found = []
    if _serve(draft, wanted).any():
        draft.restore(untouched)
        stuck = np.zeros_like(draft.live)
        for step in wanted.steps(thin=not whole_layers):
            if rest := step.up_to(step.slots * ~stuck):
                stuck |= _serve(draft, rest)
        if np.count_nonzero(wanted.slots) > 1:
            found.append(_by_whole_layers(Draft(mesh, plan, conditions, whole_layers=whole_layers)))
    best = min(draft.finish(), *found, plan, key=lambda each: guarantee_rank(mesh, each, conditions))
    return best if guarantee_rank(mesh, best, conditions) < before else plan


def _by_whole_layers(draft: Draft) -> Plan:
    """Raises all a layer at a time. One that is stuck keeps its whole layers, and holds nobody up."""
    wanted = draft.guarantees
    held, stuck = wanted.up_to(draft.mesh.whole_ladder[0]).slots, np.zeros_like(draft.live)
    for step in (*wanted.steps(thin=False), wanted):
        slots = np.where(stuck, held, step.slots)
        if (slots > held).any():
            stuck |= _serve(draft, wanted.up_to(slots), kept=wanted.up_to(held))
            held = np.where(stuck, held, slots)
    return draft.finish()


def _serve(draft: Draft, wanted: Guarantees, kept: Guarantees | None = None) -> Flags:
    """Returns the relays that it could not serve. A wider ladder may cost them all but what is `kept`."""
    saved, lit, lacking = draft.checkpoint(), draft.heard() > 0, len(draft.lacking())
    _pin_lanes(draft, kept or wanted)
    if _widen(draft, wanted):
        _pin_lanes(draft, wanted)
        for layer in range(int(wanted.layers.max()), 1, -1):
            _lay_lanes(draft, wanted, layer)
        fit(draft)
        left = draft.heard() < wanted.layers
        if draft.heard()[lit].all() and len(draft.lacking()) <= lacking and wanted.slots[~left].any():
            return left
    draft.restore(saved)
    return wanted.slots > 0


def _pin_lanes(draft: Draft, wanted: Guarantees) -> None:
    draft.grow_tree()
    draft.pinned = levels_for(draft.parent, np.minimum(wanted.layers, draft.heard()))


def _widen(draft: Draft, wanted: Guarantees) -> bool:
    """Senders outside the lanes give up a layer that has outgrown their slots."""
    for layer, slots in enumerate(wanted.ladder, 1):
        if draft.ladder[layer] >= slots:
            continue
        draft.resize(layer, slots)
        others = draft.lacking()
        others = others[draft.level[others] > np.maximum(draft.pinned[others], layer - 1)]
        draft.cut(others, np.maximum(draft.pinned[others], layer - 1))
        lanes = [relay for relay in draft.lacking().tolist() if draft.pinned[relay] >= layer]
        if not all(make_room(draft, relay, 1, FIRMLY) for relay in lanes):
            return False
    return True


def _lay_lanes(draft: Draft, wanted: Guarantees, layer: int) -> None:
    worth, toll, failures = (wanted.layers >= layer).astype(np.int64), np.zeros(len(draft.level)), 0
    while failures < FIRMLY.failures and worth @ ~(lit := draft.heard() >= layer):
        cost = toll + 2 - np.minimum(draft.level, layer) / layer
        if not len(path := best_path(draft.links, lit, draft.level >= layer, cost, worth, draft.depth)):
            return
        if (stuck := _open(draft, path, layer)) is not None:
            toll[draft.interferers(stuck)] += 1
            toll[stuck] += len(path)
        failures += int(worth @ (draft.heard() < layer) >= worth @ ~lit)
        _pin_lanes(draft, wanted)


def _open(draft: Draft, path: Ints, layer: int) -> int | None:
    """Makes every relay of the path send `layer`. Or it changes nothing, and names one that could not."""
    saved = draft.checkpoint()
    draft.level[path], draft.air.touched[path] = layer, True
    draft.grow_tree()
    needs = np.minimum(draft.guarantees.layers, draft.heard()).clip(0, layer)
    draft.pinned = np.maximum(draft.pinned, levels_for(draft.parent, needs))
    stuck = next((relay for relay in path.tolist() if not make_room(draft, relay, 1, FIRMLY)), None)
    if stuck is not None:
        draft.restore(saved)
    return stuck
