"""Measures local repair and background improvement on one plan, and checks every answer.

    python benchmarks/repair.py                          # lantern-bay
    python benchmarks/repair.py --mesh MESH [--plan PLAN]
    python benchmarks/repair.py --shape river --relays 2000 --gateways 2
    python benchmarks/repair.py --replan 20              # also a full replan for the first 20 single failures

Times are the calling thread's CPU time. A bystander is a relay that the failure did not cut from the tree and
that ends with fewer layers, whether or not it asks for them. A controller's job is the repair, then
hubs' extra slots, then the checks before a commit.
"""

import argparse
import random
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lanterncast.controller.effects import PlanJob
from lanterncast.controller.jobs import PlannerOptions, run_job, warm_up
from lanterncast.maps.generate import SHAPES, generate_city
from lanterncast.model.garbage import collect_rarely
from lanterncast.model.mesh import Link, Mesh, link, load_mesh
from lanterncast.model.plan import Conditions, Plan, load_plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.local.headroom import with_headroom
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.renewal import renewed
from lanterncast.planner.local.repair import repair
from lanterncast.planner.local.replan import replan
from lanterncast.planner.search import first_plan as search

CITIES = Path(__file__).parent / "cities"
MANY = 45
DOWN_AT_ONCE = 3
IMPROVE_STEPS = 200
MOST_IMPROVEMENTS = 30
LARGE = 2000
"""With more relays, winning back a floor takes seconds each time, so `--later` and `--night` default to 0."""


def links_at(mesh: Mesh, relays: Iterable[int]) -> frozenset[Link]:
    return frozenset(link(relay, other) for relay in relays for other in mesh.neighbours[relay])


def senders(mesh: Mesh, plan: Plan) -> list[int]:
    return sorted({row.parent for row in plan.rows if row.parent is not None} - set(mesh.gateways))


def failures(mesh: Mesh, plan: Plan, count: int) -> dict[str, list[frozenset[Link]]]:
    dice, feeding = random.Random(0), senders(mesh, plan)
    places = np.array([(site.x, site.y) for site in mesh.relays])
    others = [relay for relay in mesh.hops() if relay not in mesh.gateways]
    many = min(MANY, len(others) // 5)

    def single(relay: int, whole: bool) -> frozenset[Link]:
        return links_at(mesh, [relay]) if whole else frozenset({link(relay, plan.rows[relay].parent)})

    def district(centre: int) -> list[int]:
        return sorted(others, key=np.hypot(*(places - places[centre]).T).__getitem__)[:many]

    return {
        "one sender or its link": [single(dice.choice(feeding), n % 2 == 0) for n in range(count)],
        f"a district of {many}": [links_at(mesh, district(dice.choice(others))) for _ in range(count // 10)],
        f"{many} scattered": [links_at(mesh, dice.sample(others, many)) for _ in range(count // 10)],
        "a gateway": [links_at(mesh, [gateway]) for gateway in mesh.gateways if len(mesh.gateways) > 1],
    }


def timed(
    change: Callable[..., Plan], mesh: Mesh, plan: Plan, conditions: Conditions, **options
) -> tuple[Plan, float, int]:
    started = time.thread_time()
    after = change(mesh, plan, conditions, **options)
    ms = (time.thread_time() - started) * 1000
    if after is not plan:
        assert not broken_rules(mesh, after), broken_rules(mesh, after)
    return after, ms, sum(old != new for old, new in zip(plan.rows, after.rows, strict=True))


def replan_all(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    floor = score(mesh, plan).floor
    return replan(mesh, plan, conditions, floor, rounds=40, seed=0, reserve=True) or plan


def repair_with_headroom(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    return with_headroom(mesh, repair(mesh, plan, conditions), conditions, since=plan)


def repair_job(mesh: Mesh, plan: Plan, conditions: Conditions) -> Plan:
    return run_job(mesh, PlanJob("repair", plan, conditions, 0), PlannerOptions()).plan


def small_step(mesh: Mesh, plan: Plan, conditions: Conditions, seed: int) -> Plan:
    return improve(mesh, plan, conditions, steps=IMPROVE_STEPS, seed=seed, renew=False)


def settle(mesh: Mesh, plan: Plan, conditions: Conditions, log: list[tuple[float, int]]) -> Plan:
    for _ in range(MOST_IMPROVEMENTS):
        plan, ms, rows = timed(small_step, mesh, plan, conditions, seed=len(log))
        log.append((ms, rows))
        if not rows:
            break
    return plan


def spread(name: str, values: Iterable[float]) -> str:
    median, high, most = np.percentile(list(values) or [0], [50, 99, 100])
    return f"{name} {median:.3g} / {high:.3g} / {most:.4g}"


def measure(
    name: str,
    change: Callable[..., Plan],
    mesh: Mesh,
    plan: Plan,
    cases: list[frozenset[Link]],
    later: int = 0,
) -> None:
    floor, results, kept, won, dark = score(mesh, plan).floor, [], 0, 0, 0
    for down_links in cases:
        conditions = replace(Conditions.of(mesh), down_links=down_links)
        after, ms, rows = timed(change, mesh, plan, conditions)
        had, has = received_layers(mesh, plan, down_links), received_layers(mesh, after, down_links)
        heard = heard_layers(mesh, after, down_links)
        dark += any(not has[relay] for relay in mesh.hops(down_links))
        results.append((ms, rows, sum(now < then for now, then in zip(heard, had, strict=True))))
        if score(mesh, after, conditions).floor >= floor:
            kept += 1
        elif later:
            tries = (small_step(mesh, after, conditions, seed) for seed in range(later))
            won += any(score(mesh, better, conditions).floor >= floor for better in tries)
    columns = ", ".join(map(spread, ("ms", "rows", "bystanders"), zip(*results, strict=True)))
    back = f"at once in {kept} of {len(cases)}" + (f", later in {won}" if later else "")
    print(f"{name}: {columns}; floor back {back}; base lost in {dark}")


def night(mesh: Mesh, plan: Plan, count: int) -> None:
    """Senders fail one after another, and each returns after a few more have."""
    dice, calm, floor = random.Random(1), Conditions.of(mesh), score(mesh, plan).floor
    dead: list[int] = []
    log: list[tuple[float, int]] = []
    repairs, dimmed, kept, won = [], [], 0, 0
    for number in range(1, count + 1):
        dead = [*dead, dice.choice(senders(mesh, plan))][-DOWN_AT_ONCE:]
        conditions = replace(calm, down_links=links_at(mesh, dead))
        heard = heard_layers(mesh, plan, conditions.down_links)
        dimmed.append(sum(heard[relay] < floor for relay in mesh.hops(conditions.down_links)))
        plan, ms, rows = timed(repair, mesh, plan, conditions)
        repairs.append((ms, rows))
        kept += score(mesh, plan, conditions).floor >= floor
        plan = settle(mesh, plan, conditions, log)
        won += score(mesh, plan, conditions).floor >= floor
        if number % max(1, count // 4) == 0:
            dead, plan = [], settle(mesh, plan, calm, log)
            describe(f"  after {number} failures, all mended", mesh, plan)
            fresh, ms, _ = timed(renewed, mesh, plan, calm, steps=IMPROVE_STEPS, seed=number, reserve=True)
            describe(f"    a renewal would take {ms:.0f} ms and give", mesh, settle(mesh, fresh, calm, []))
    print(f"night: floor back at once in {kept} of {count}, after improving in {won}")
    print(f"  until the repair, a mean of {np.mean(dimmed):.1f} relays heard less than the floor")
    print("  repairs:", ", ".join(map(spread, ("ms", "rows"), zip(*repairs, strict=True))))
    print(
        "  improving, with a gain:",
        spread("ms", (ms for ms, rows in log if rows)),
        spread("rows", (rows for _, rows in log if rows)),
    )
    print("  improving, with none:", spread("ms", (ms for ms, rows in log if not rows)))


def describe(name: str, mesh: Mesh, plan: Plan) -> None:
    result = score(mesh, plan)
    print(
        f"{name}: short {result.short}, {result.senders} senders,",
        f"depth {result.depth}, {result.base_wraps} wraps",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mesh", default=CITIES / "lantern-bay.json")
    parser.add_argument("--shape", choices=SHAPES, help="a generated city, in place of --mesh")
    parser.add_argument("--relays", type=int, default=900)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--plan", help="by default, the result of 10 s of search")
    parser.add_argument("--failures", type=int, default=200)
    parser.add_argument("--night", type=int, help="failures in a row (400)")
    parser.add_argument("--later", type=int, help="tries of `improve` at a floor that stays lost (3)")
    parser.add_argument("--replan", type=int, default=0)
    args = parser.parse_args()
    mesh = generate_city(args.relays, 1, args.shape, args.gateways) if args.shape else load_mesh(args.mesh)
    if len(mesh.relays) <= LARGE:
        parser.set_defaults(night=400, later=3)
        args = parser.parse_args()
    plan = load_plan(args.plan, mesh) if args.plan else search.find_plan(mesh, seconds=10)
    warm_up()
    collect_rarely()  # As a controller does.
    describe(mesh.name, mesh, plan)
    repair(mesh, plan, Conditions.of(mesh))  # The first call on a mesh builds its tables.
    print("each figure is median / 99th percentile / most")
    kinds = failures(mesh, plan, args.failures)
    for name, cases in kinds.items():
        if cases:
            measure(name, repair, mesh, plan, cases, args.later)
    singles, running = next(iter(kinds.values())), repair_job(mesh, plan, Conditions.of(mesh))
    measure("one, with hubs' slots", repair_with_headroom, mesh, plan, singles)
    measure("one, as a controller's job", repair_job, mesh, running, singles)
    if args.replan:
        cases = singles[: args.replan]
        measure("the first few, repaired", repair, mesh, plan, cases)
        measure("the same, replanned", replan_all, mesh, plan, cases)
    if args.night:
        night(mesh, plan, args.night)


if __name__ == "__main__":
    main()
