"""A town of real roofs, its links and what happens to them, all drawn from a seed."""

import random
from itertools import pairwise

from tests.standalone.ip_town import ALL, IpTown, ip_mesh
from tests.standalone.wires import Download

RING, SPURS = "gabckdg", ("ax", "cy")
"""Two gateways, g and k. Only links of the ring are cut, so every roof always has a path."""
WARM_UP_S, CHANGE_S, SETTLE_S = 20, 20, 30
"""The roofs start as after a reboot, so they play early at first, and ease back to the delay."""


def draw_town(seed, folder, monkeypatch):
    """Links take up to 150 ms, which the map omits, gives or overstates. Clocks are up to 0.2 s apart."""
    dice = random.Random(seed)
    names = [*(a + b for a, b in pairwise(RING)), *SPURS]
    true_ms = {name: dice.choice((0.3, 5, 20, 60, 150)) for name in names}
    stated = {name: dice.choice((0, 0, ms, ms + 30, ms + 150)) for name, ms in true_ms.items()}
    ahead_s = dict(zip("gk", dice.choice(((0, 0), (0, -0.19), (0.19, 0), (-0.1, 0.09))), strict=True))
    town = IpTown(ip_mesh(RING, *SPURS, gateways="gk", **stated), folder, monkeypatch, seed, ahead_s)
    for name, ms in true_ms.items():
        jitter_ms, loss = dice.choice((0, 2, 30)), dice.choice((0, 0, 0.01, 0.05))
        town.wire(name, ms=ms, jitter_ms=jitter_ms, reorders=dice.random() < 0.5, loss=loss)
        town.wire(name, mbps=dice.choice((20, 100)), queue_ms=dice.choice((50, 1200, 2000)))
        town.wire(name[::-1], one_way=True, ms=ms * dice.choice((1, 1, 0.3)))
    return town, dice


def draw_change(town, dice):
    """Returns one direction of a link, and what is to change on it."""
    ring = [a + b for a, b in pairwise(RING)]
    anywhere, cuttable = dice.choice([*SPURS, *SPURS, *ring]), dice.choice(ring)[:: dice.choice((1, -1))]
    return dice.choice(
        (
            (anywhere, {"download": Download(town.now_s), "mbps": 10}),
            (anywhere, {"mbps": dice.choice((1, 2, 4))}),
            (anywhere, {"ms": dice.choice((0.3, 150, 400))}),
            (anywhere[::-1], {"download": Download(town.now_s), "mbps": 10}),
            (cuttable, {"loss": 1}),
        )
    )


def play(seed, folder, monkeypatch, changes=3):
    """Returns what went wrong, and the longest that any roof starved."""
    town, dice = draw_town(seed, folder, monkeypatch)
    town.wait(WARM_UP_S)
    problems, began_s = _unsettled(town, "at first"), town.now_s
    longest_s = 0
    for _ in range(changes):
        way, how = draw_change(town, dice)
        before = {name: getattr(town.wires[way], name) for name in how}
        town.wire(way, one_way=True, **how)
        town.wait(CHANGE_S)
        if how == {"loss": 1} and not town.named(town.beliefs.links.reported) >= {"".join(sorted(way))}:
            problems.append(f"{way} is dead, and is not believed to be")
        town.wire(way, one_way=True, **before)
        town.wait(4)
        starved_s, name = max((town.starved_s(name, began_s), name) for name in town.names)
        if starved_s > max(3, longest_s):
            problems.append(f"{name} starved for {starved_s:.1f} s after {way} had {how}")
        longest_s = max(longest_s, starved_s)
    town.wait(SETTLE_S)
    return problems + _unsettled(town, "at last"), longest_s


def _unsettled(town, when):
    """With nothing failing, everybody has every layer, and the leader knows of no trouble."""
    fewest, beliefs = town.fewest_layers(town.wait(5)), town.beliefs
    found = {
        "short": {name: layers for name, layers in fewest.items() if layers < ALL},
        "called down": town.named(beliefs.links.reported | beliefs.capacities.too_thin),
        "called dark": beliefs.lights,
        "called unfed": not beliefs.is_fed(town.frame - 1),
        "ahead": [name for name in town.names if town.ahead_s(name) > 0.3],
    }
    return [f"{when}, {what}: {which}" for what, which in found.items() if which]
