"""Measures repair and improvement on one plan, and checks every answer.

    python benchmarks/repair.py                          # lantern-bay
    python benchmarks/repair.py --mesh MESH [--plan PLAN]
    python benchmarks/repair.py --shape river --relays 2000 --gateways 2
    python benchmarks/repair.py --only single,many

Times are the calling thread's CPU time. A bystander is a relay that the failure did not cut from the tree and
that ends with fewer layers, whether or not it asks for them. A row has not changed if it only gave up slots
to a thinner ladder. A plan has settled when `improve` has nothing more to offer.
"""

import argparse
import random
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Conditions, Plan, load_plan
from lanterncast.model.rules import broken_rules
from lanterncast.model.score import heard_layers, received_layers, score
from lanterncast.planner.local.draft import Draft
from lanterncast.planner.local.improve import improve
from lanterncast.planner.local.repair import repair, warm_up
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.system.garbage import collect_rarely
from lanterncast.tools.audit.commits import changed_rows
from lanterncast.tools.maps.generate import SHAPES, generate_city

CITIES = Path(__file__).parent / "cities"
PARTS = ("single", "many", "loss", "night")
MANY = 45
DOWN_AT_ONCE = 3
STEPS = 200
MOST_IMPROVEMENTS = 30


def senders(mesh: Mesh, plan: Plan) -> list[int]:
    return sorted({row.parent for row in plan.rows if row.parent is not None} - set(mesh.gateways))


def changed(mesh: Mesh, first: Plan, *later: Plan) -> int:
    """Rows that came to differ from those of `first`, as the audit counts them."""
    return len(set().union(*(changed_rows(mesh, first, plan, range(len(plan.rows))) for plan in later)))


def district(mesh: Mesh, centre: int, size: int) -> list[int]:
    places = np.array([(site.x, site.y) for site in mesh.relays])
    nearest = np.argsort(np.hypot(*(places - places[centre]).T), kind="stable").tolist()
    return [relay for relay in nearest if not mesh.relays[relay].gateway][:size]


class Figures(defaultdict):
    def __init__(self) -> None:
        super().__init__(list)

    def show(self, title: str) -> None:
        print(title)
        for name, values in self.items():
            if "Mbps" in name:
                shares = ", ".join(f"{rate:g} in {n}" for rate, n in sorted(Counter(values).items()))
                print(f"  {name}: {shares}")
            else:
                print(f"  {name}: " + " / ".join(f"{x:.3g}" for x in np.percentile(values, [50, 99, 100])))

    def timed(self, name: str, change: Callable[..., Plan], mesh: Mesh, plan: Plan, *more, **options) -> Plan:
        started = time.thread_time()
        after = change(mesh, plan, *more, **options)
        self[f"{name}, ms"].append((time.thread_time() - started) * 1000)
        assert after is plan or not broken_rules(mesh, after), broken_rules(mesh, after)
        return after

    def settle(
        self, mesh: Mesh, plans: list[Plan], conditions: Conditions, earlier: Plan | None = None
    ) -> Plan:
        """Appends each improvement to `plans`."""
        for seed in range(MOST_IMPROVEMENTS):
            after = self.timed(
                "improve",
                improve,
                mesh,
                plans[-1],
                conditions,
                steps=STEPS,
                seed=seed,
                renew=False,
                earlier=earlier,
            )
            if after is plans[-1]:
                break
            plans.append(after)
        self["epochs"].append(len(plans) - 1)
        self["rows, settled"].append(changed(mesh, *plans))
        self["Mbps, settled"].append(score(mesh, plans[-1], conditions).floor_mbps)
        self["gaps in the standbys"].append(Draft(mesh, plans[-1], conditions).gaps())
        return plans[-1]

    def fail(self, mesh: Mesh, plan: Plan, conditions: Conditions, earlier: Plan | None = None) -> Plan:
        down = conditions.down_links
        plans = [plan, self.timed("repair", repair, mesh, plan, conditions)]
        self["rows"].append(changed(mesh, *plans))
        self["Mbps"].append(score(mesh, plans[1], conditions).floor_mbps)
        self.settle(mesh, plans, conditions, earlier or plan)
        had, has = received_layers(mesh, plan, down), [heard_layers(mesh, each, down) for each in plans]
        self["bystanders"].append((np.array(has[1]) < had).sum())
        self["bystanders, settled"].append((np.min(has, axis=0) < had).sum())
        self["left dark"].append(sum(not has[1][relay] for relay in mesh.hops(down)))
        return plans[-1]


def failures(title: str, mesh: Mesh, plan: Plan, cases: Iterable[frozenset[Link]]) -> None:
    figures = Figures()
    for down_links in cases:
        figures.fail(mesh, plan, replace(Conditions.of(mesh), down_links=down_links))
    figures.show(title)


def single(mesh: Mesh, plan: Plan, count: int) -> None:
    chosen = random.Random(0).choices(senders(mesh, plan), k=count)
    cuts = (frozenset({link(relay, plan.rows[relay].parent)}) for relay in chosen[1::2])
    failures("one sender or its link", mesh, plan, [*(mesh.links_at([v]) for v in chosen[::2]), *cuts])


def many(mesh: Mesh, plan: Plan, count: int) -> None:
    dice, others = random.Random(0), [relay for relay in mesh.hops() if relay not in mesh.gateways]
    size, cases = min(MANY, len(others) // 5), range(count // 10)
    districts = (district(mesh, dice.choice(others), size) for _ in cases)
    failures(f"a district of {size}", mesh, plan, map(mesh.links_at, districts))
    failures(f"{size} scattered", mesh, plan, (mesh.links_at(dice.sample(others, size)) for _ in cases))


def loss(mesh: Mesh, plan: Plan, count: int) -> None:
    dice, calm = random.Random(0), Conditions.of(mesh)
    for name, rates in (("1%", [0.01]), ("8%", [0.08]), ("0 to 15%", [0, 0, 0.01, 0.02, 0.05, 0.1, 0.15])):
        figures, losses = Figures(), tuple((pair, dice.choice(rates)) for pair in sorted(mesh.links))
        wet = figures.fail(mesh, plan, replace(calm, losses=losses))
        figures["Mbps, dry again"].append(score(mesh, Figures().settle(mesh, [wet], calm, plan)).floor_mbps)
        figures.show(f"{name} loss on every link")


def night(mesh: Mesh, plan: Plan, count: int) -> None:
    """Senders fail one after another, and each returns after a few more have. Nothing renews the plan."""
    dice, figures, dead, first = random.Random(1), Figures(), [], plan
    for _ in range(count):
        dead = [*dead, dice.choice(senders(mesh, plan))][-DOWN_AT_ONCE:]
        plan = figures.fail(mesh, plan, replace(Conditions.of(mesh), down_links=mesh.links_at(dead)), first)
    figures.show(f"a night of {count} failures")
    describe("  all mended", mesh, plan := figures.settle(mesh, [plan], Conditions.of(mesh), first))
    describe("  renewed", mesh, improve(mesh, plan, Conditions.of(mesh), steps=STEPS, seed=0))


def describe(name: str, mesh: Mesh, plan: Plan) -> None:
    now = score(mesh, plan)
    print(
        f"{name}: {now.floor_mbps} Mbps, ladder {now.ladder}, {now.senders} senders, {now.base_wraps} wraps"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mesh", default=CITIES / "lantern-bay.json")
    parser.add_argument("--shape", choices=SHAPES, help="a generated city, in place of --mesh")
    parser.add_argument("--relays", type=int, default=900)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="of the generated city")
    parser.add_argument("--plan", help=f"by default, the result of {STEPS} steps of search")
    parser.add_argument("--failures", type=int, default=200)
    parser.add_argument("--only", default=",".join(PARTS), help=f"any of {', '.join(PARTS)}")
    args = parser.parse_args()
    mesh = (
        generate_city(args.relays, args.seed, args.shape, args.gateways)
        if args.shape
        else load_mesh(args.mesh)
    )
    plan = load_plan(args.plan, mesh) if args.plan else find_plan(mesh, steps=STEPS, whole_layers=False)
    warm_up()
    collect_rarely()  # As a controller does.
    describe(mesh.name, mesh, plan)
    describe("settled", mesh, plan := Figures().settle(mesh, [plan], Conditions.of(mesh)))
    print("each figure is median / 99th percentile / most")
    for name, part in zip(PARTS, (single, many, loss, night), strict=True):
        if name in args.only.split(","):
            part(mesh, plan, args.failures)


if __name__ == "__main__":
    main()
