"""A scheduler of your own, set beside the built-in ones: python examples/own_scheduler.py MESH"""

import math
import sys

from lanterncast import api


def first_fit(mesh, conditions, blank):
    """A tree of fewest hops. Layer by layer, each sender takes the first slots that no interferer has."""
    hops, unusable = api.reachable(mesh, conditions), api.unusable_links(conditions)
    parent = {}
    for relay in sorted(hops, key=lambda relay: (hops[relay], -len(mesh.neighbours[relay]))):
        for other in mesh.neighbours[relay]:
            if hops.get(other) == hops[relay] + 1 and tuple(sorted((relay, other))) not in unusable:
                parent.setdefault(other, relay)
    senders = sorted(set(parent.values()), key=hops.get)
    taken = [{slot for _, slot in row.turns} for row in blank.rows]
    slots = [[] for _ in mesh.relays]
    losses, worst = dict(conditions.losses), dict.fromkeys(senders, 0)
    for child, relay in parent.items():
        worst[relay] = max(worst[relay], losses.get(tuple(sorted((relay, child))), 0))
    needs = {relay: api.slots_needed(mesh, loss) for relay, loss in worst.items()}
    for below in range(len(mesh.layers)):
        for relay in senders:
            receives = len(slots[parent[relay]]) if relay in parent else len(mesh.layers)
            busy = taken[relay].union(*(taken[other] for other in api.interferers(mesh, relay)))
            free = [slot for slot in range(mesh.radio.slots) if slot not in busy][: needs[relay][below]]
            if len(slots[relay]) == below < receives and len(free) == needs[relay][below]:
                slots[relay].append(free)
                taken[relay].update(free)
    rows = [api.Row(parent.get(relay), slots[relay], row.turns) for relay, row in enumerate(blank.rows)]
    return api.Plan(blank.epoch, blank.cycle_frames, rows)


def compare(mesh):
    plans = {
        "first_fit": api.plan(mesh, method=first_fit),
        "shortest-path": api.plan(mesh, method="shortest-path", reserve=False),
        "greedy-backbone": api.plan(mesh, method="greedy-backbone", reserve=False),
        "search": api.plan(mesh, steps=60, reserve=False),
        "utility=log": api.plan(mesh, steps=60, utility=math.log),
    }
    for name, plan in plans.items():
        score = api.score(mesh, plan)
        left_out = len(mesh.access_points) - score.access_points
        print(f"{name:<16} mean {score.mean_mbps:.3f} Mbps, lowest {score.floor_mbps:g}, {left_out} left out")


if __name__ == "__main__":
    compare(api.load(sys.argv[1]))
