"""For researchers: generate, plan, repair, score and simulate, with relays named as in the mesh file.

>>> mesh = load("benchmarks/cities/old-town.json")
>>> first = plan(mesh, steps=50, seed=1)
>>> failed = conditions(mesh, dead_relays=["r7"])
>>> score(mesh, repair(mesh, first, failed), failed).floor_mbps > 3.6
True
"""

import math
import operator
import re
from collections.abc import Callable, Iterable, Mapping
from contextlib import nullcontext
from pathlib import Path
from typing import Any, cast

import numpy as np
from msgspec import structs

from lanterncast.model import checks, rules
from lanterncast.model import score as scoring
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import WEAK_LOSS, Link, Mesh, link
from lanterncast.model.mesh_file import load_mesh as load
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import Conditions, Plan, load_plan, plan_json
from lanterncast.model.row import Row
from lanterncast.model.scenario import Event, Scenario, load_scenario, parse_scenario, scenario_jsonl
from lanterncast.model.score import Score, unusable_links
from lanterncast.planner.backhaul.planning import changed, planned
from lanterncast.planner.best_plan import best_plan
from lanterncast.planner.bound import floor as bounding
from lanterncast.planner.bound.floor import Bound
from lanterncast.planner.drains import as_leaves, silenced
from lanterncast.planner.local import improve as improving
from lanterncast.planner.local import repair as repairing
from lanterncast.planner.local.honour import honour
from lanterncast.planner.methods import METHODS, OWN_METHOD
from lanterncast.planner.own_scheduler import BrokenRule, Scheduler, own_plan
from lanterncast.planner.price import price
from lanterncast.planner.utility import Utility, plan_for_utility
from lanterncast.planner.what_if import as_carried, conditions_of
from lanterncast.tools.audit.report import Report
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.nights.nights import Night, generate_night
from lanterncast.tools.maps.scenarios import generate_scenario
from lanterncast.video.stream.picture import DELAY_S, LEAST_DELAY_S, MOST_DELAY_S

__all__ = [
    "Bound", "BrokenRule", "Conditions", "Event", "Mesh", "Night", "Plan", "Report", "Row", "Scenario",
    "Score", "UserError",
    "broken_rules", "conditions", "floor_bound", "generate_city", "generate_night", "generate_scenario",
    "improve", "interferers", "load", "load_plan", "load_scenario", "plan", "reachable", "repair",
    "save_mesh", "save_plan", "save_scenario", "score", "simulate", "slots_needed", "unmet_guarantees",
    "unusable_links",
]  # fmt: skip


def plan(
    mesh: Mesh,
    conditions: Conditions | None = None,
    *,
    method: str | Scheduler = "search",
    utility: Utility | None = None,
    **options: Any,
) -> Plan:
    """The fairest plan found. Its `options` are `seconds`, `steps`, `seed`, `reserve` and `whole_layers`.

    `method` may be a scheduler of your own. With a `utility` of Mbps, the aim is its sum over the viewers.
    """
    _check(mesh, conditions, options)
    return _planned(mesh, conditions or Conditions.of(mesh), method, utility, options)


def _planned(
    mesh: Mesh, now: Conditions, method: str | Scheduler, utility: Utility | None, options: dict[str, Any]
) -> Plan:
    if isinstance(method, str) and not re.fullmatch(OWN_METHOD, method):
        if utility is None:
            return best_plan(mesh, now, method=method, **options)
        if not callable(utility) or options.get("reserve"):
            raise UserError("a utility is a function of Mbps, and its plan holds no airtime in reserve")
        return planned(plan_for_utility, mesh, now, utility=utility, method=method, **options)
    if utility is not None or options.keys() - {"whole_layers"}:
        raise UserError("a scheduler of your own takes no utility, and no option but whole_layers")
    return own_plan(method, mesh, now, **options)


def reachable(mesh: Mesh, conditions: Conditions) -> dict[int, int]:
    """The relays that usable links join to a live gateway, with their hops."""
    return scoring.reachable(mesh, conditions)


def interferers(mesh: Mesh, relay: int) -> list[int]:
    """The relays that may not send in a slot that this one sends in. All are positions in `mesh.relays`."""
    checks.check_relays(mesh, [relay], "the relay")
    start, end = mesh.interference.indptr[relay : relay + 2]
    return list(mesh.interference.indices[start:end].tolist())


def slots_needed(mesh: Mesh, loss: float, ladder: Iterable[int] | None = None) -> list[int]:
    """By layer, the slots with which a sender makes good this loss on the way to its worst child."""
    checks.check_mesh(mesh)
    checks.check_number(loss, "the loss", most=WEAK_LOSS)
    held = price(np.cumsum(list(ladder or mesh.whole_ladder)), np.array(loss))
    return list(np.diff(held, prepend=0).tolist())


def repair(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool = False) -> Plan:
    """A plan that serves everyone over the links that are up, or `plan` itself if it does."""
    _check(mesh, conditions, {}, plan)
    return _changed(_repaired, mesh, plan, conditions, whole_layers=whole_layers)


def _repaired(mesh: Mesh, plan: Plan, conditions: Conditions, *, whole_layers: bool) -> Plan:
    now = as_leaves(mesh, conditions, plan)
    repaired = repairing.repair(mesh, plan, now, whole_layers=whole_layers)
    return silenced(mesh, honour(mesh, repaired, now, whole_layers=whole_layers), now.drained)


def improve(mesh: Mesh, plan: Plan, conditions: Conditions, *, steps: int, seed: int, **options: Any) -> Plan:
    """A better plan, or `plan` itself. Call it until it returns that.

    Its `options` are `whole_layers` and these. `reserve=True` keeps and mends standbys and rings. `earlier`
    is a plan to go back to, if that is better once repaired. `renew=True` plans afresh if the search finds
    nothing, which changes most rows. `spared` relays lose no layer that they ask for, and with `lossless`
    no relay loses any layer that it hears.
    """
    _check(mesh, conditions, {"steps": steps, "seed": seed}, plan)
    checks.check_relays(mesh, options.get("spared", ()), "each spared relay")
    if options.get("earlier") is not None:
        checks.check_plan(mesh, options["earlier"])
    return _changed(_improved, mesh, plan, conditions, steps=steps, seed=seed, **options)


def _changed(
    step: Callable[..., Plan], mesh: Mesh, plan: Plan, conditions: Conditions | None, **options: Any
) -> Plan:
    found = changed(step, mesh, plan, conditions or Conditions.of(mesh), **options)
    return plan if found == plan else found


def _improved(mesh: Mesh, plan: Plan, conditions: Conditions, **options: Any) -> Plan:
    now = as_leaves(mesh, conditions, plan)
    if (repaired := _repaired(mesh, plan, now, whole_layers=options.get("whole_layers", False))) is not plan:
        return repaired
    better = silenced(mesh, improving.improve(mesh, plan, now, **options), now.drained)
    return plan if better == plan else better


def score(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> Score:
    """What a valid plan gives the reachable access points. With none of those, its rates are 0.

    As in `lanterncast plan`, a layer stops at a sender that lacks the slots to make good its children's loss.
    """
    return scoring.score(*_as_carried(mesh, plan, conditions))


def unmet_guarantees(mesh: Mesh, plan: Plan, conditions: Conditions | None = None) -> dict[int, float]:
    """The reachable access points that get less than they are guaranteed, each with the Mbps that it gets."""
    return scoring.unmet_guarantees(*_as_carried(mesh, plan, conditions))


def simulate(
    mesh: Mesh,
    scenario: Scenario,
    out: Path | str | None = None,
    *,
    method: str | Scheduler = "search",
    seed: int | None = None,
    plan: Plan | None = None,
    keep_plan: bool = False,
    steps: int | None = None,
    reserve: bool = True,
    whole_layers: bool = False,
    delay_s: float = DELAY_S,
) -> Report:
    """Does what `lanterncast simulate` does, on one core. The record is kept only if `out` names a folder."""
    # A controller imports this module with a user's scheduler, and has no use for the simulator.
    from lanterncast.emulator.simulation.recorded import check_first_plan, recorded
    from lanterncast.emulator.simulation.simulation import Options
    from lanterncast.nodes.controller.jobs import PlannerOptions
    from lanterncast.system.scratch import scratch_folder
    from lanterncast.tools.audit.run import examine, save_report

    _check(mesh, None, {"steps": steps}, *[plan] if plan is not None else [])
    if not (callable(method) or method in METHODS or re.fullmatch(OWN_METHOD, str(method))):
        raise UserError(f"the method {method!r:.60} is none of {', '.join(METHODS)}, nor a scheduler")
    checks.check_number(delay_s, "delay_s", most=MOST_DELAY_S)
    if delay_s < LEAST_DELAY_S:
        raise UserError(f"delay_s must be at least {LEAST_DELAY_S}")
    scenario = parse_scenario(_scenario_text(scenario, seed).decode(), mesh)
    # These options never leave the process, so they can hold a function in place of its name.
    planner = PlannerOptions(
        method=cast(str, method), reserve=reserve, whole_layers=whole_layers, first_steps=steps
    )
    options = Options(planner=planner, first_plan=plan, keep_plan=keep_plan, delay_s=float(delay_s))
    check_first_plan(mesh, options, "the plan")
    with scratch_folder() if out is None else nullcontext(Path(out)) as directory:
        with recorded(mesh, scenario, directory, options) as city:
            city.play()
        save_report(directory, report := examine(directory).report)
    return report


def floor_bound(mesh: Mesh, conditions: Conditions | None = None, **options: Any) -> Bound:
    """A rate that no valid plan can pass. `options` are `seconds`, `whole_layers` and what is `reached`."""
    _check(mesh, conditions, options)
    checks.check_whole(options.get("reached", 0), "reached", most=len(mesh.layers))
    checks.check_number(options.get("reached_mbps", 0), "reached_mbps", most=math.inf)
    return bounding.floor_bound(mesh, conditions, **options)


def broken_rules(mesh: Mesh, plan: Plan) -> list[str]:
    """One line for each breach; an empty list for a valid plan."""
    checks.check_mesh(mesh)
    checks.check_shape(plan)
    return rules.broken_rules(mesh, plan)


def conditions(
    mesh: Mesh,
    *,
    dead_relays: Iterable[str] = (),
    cut_links: Iterable[tuple[str, str]] = (),
    asks: Mapping[str, int] | None = None,
    viewers: Mapping[str, int] | None = None,
    losses: Mapping[tuple[str, str], float] | None = None,
    drained: Iterable[str] = (),
    least_mbps: Mapping[str, float] | None = None,
    cut_backhaul: Iterable[tuple[str, str]] = (),
) -> Conditions:
    """What has failed or is drained, and what differs from the mesh file. Each access point has 1 viewer."""
    checks.check_mesh(mesh)
    for field, given in (("dead_relays", dead_relays), ("drained", drained)):
        if isinstance(given, str):
            raise UserError(f"{field} is a list of names; write [{given!r}]")
    usual = Conditions.of(mesh)
    dead = [_position(mesh.relay_index, name, "relay") for name in dead_relays]
    down, lost = mesh.links_at(dead) | {_link(mesh, names) for names in cut_links}, dict(usual.losses)
    down |= {_link(mesh, names, backhaul=True) for names in cut_backhaul}
    lesser = dict(usual.lesser_losses)
    for names, share in (losses or {}).items():
        checks.check_number(share, f"the loss of link {names!r}", most=1)
        lost[pair := _link(mesh, names)] = share
        for way in pair, pair[::-1]:
            lesser.pop(way, None)
    asked, watching = list(usual.asks), list(usual.viewers)
    for name, layers in (asks or {}).items():
        checks.check_whole(layers, f"the ask of access point {name!r}", least=1, most=len(mesh.layers))
        asked[_position(mesh.access_point_index, name, "access point")] = layers
    for name, count in (viewers or {}).items():
        checks.check_whole(count, f"the viewers of access point {name!r}")
        watching[_position(mesh.access_point_index, name, "access point")] = count
    lossy = tuple(sorted(item for item in lost.items() if item[1]))
    least = dict(usual.least_mbps)
    for name, mbps in (least_mbps or {}).items():
        checks.check_number(mbps, f"the least_mbps of access point {name!r}", most=math.inf)
        least[_position(mesh.access_point_index, name, "access point")] = mbps
    return Conditions(
        tuple(asked),
        tuple(watching),
        down,
        lossy,
        frozenset(dead),
        lesser_losses=tuple(lesser.items()),
        drained=frozenset(_position(mesh.relay_index, name, "relay") for name in drained),
        least_mbps=tuple(sorted(item for item in least.items() if item[1])),
    )


def save_plan(path: Path | str, mesh: Mesh, plan: Plan) -> None:
    checks.check_mesh(mesh)
    checks.check_shape(plan)
    if len(plan.rows) != len(mesh.relays):
        raise UserError(f"the plan has {len(plan.rows)} rows for {len(mesh.relays)} relays")
    checks.check_relays(mesh, {row.parent or 0 for row in plan.rows}, "each parent")
    _save(path, plan_json(plan, mesh))


def save_mesh(path: Path | str, mesh: Mesh) -> None:
    checks.check_mesh(mesh)
    _save(path, mesh_json(mesh))


def save_scenario(path: Path | str, scenario: Scenario) -> None:
    _save(path, _scenario_text(scenario))


def _save(path: Path | str, content: bytes) -> None:
    try:
        Path(path).write_bytes(content)
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error


def _scenario_text(scenario: Scenario, seed: int | None = None) -> bytes:
    if not isinstance(scenario, Scenario):
        raise UserError(f"a scenario is needed, not {scenario!r:.60}; load_scenario() reads a scenario file")
    try:
        return scenario_jsonl(
            scenario if seed is None else structs.replace(scenario, seed=operator.index(seed))
        )
    except TypeError as error:
        raise UserError(f"the scenario or its seed has a part of the wrong type: {error}") from error


def _as_carried(mesh: Mesh, plan: Plan, conditions: Conditions | None) -> tuple[Mesh, Plan, Conditions]:
    _check(mesh, conditions, {}, plan)
    now = conditions or conditions_of(mesh, plan)
    return mesh, as_carried(mesh, plan, now), now


def _check(mesh: Mesh, conditions: Conditions | None, options: Mapping[str, Any], *plans: Plan) -> None:
    checks.check_mesh(mesh)
    if conditions is not None:
        checks.check_conditions(mesh, conditions)
    for each in plans:
        checks.check_plan(mesh, each)
    if options.get("steps") is not None:
        checks.check_whole(options["steps"], "steps")
    if options.get("seconds") is not None:
        checks.check_number(options["seconds"], "seconds", most=math.inf)
    checks.check_whole(options.get("seed", 0), "seed", least=-(1 << 128), most=1 << 128)


def _link(mesh: Mesh, names: tuple[str, str], *, backhaul: bool = False) -> Link:
    if isinstance(names, str) or len(names) != 2:
        raise UserError(f"a link is a pair of relays' names, not {names!r}")
    a, b = (_position(mesh.relay_index, name, "relay") for name in names)
    if b not in (mesh.backhaul_at.get(a, ()) if backhaul else mesh.neighbours[a]):
        raise UserError(f"no {'backhaul ' * backhaul}link joins {names[0]!r} and {names[1]!r}")
    return mesh.backhaul_at[a][b].name if backhaul else link(a, b)


def _position(index: Mapping[str, int], name: str, kind: str) -> int:
    if name not in index:
        raise UserError(f"the mesh has no {kind} {name!r}")
    return index[name]
