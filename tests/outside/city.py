"""Draws cities that owe nothing to the product's generator."""

import math
import random
from itertools import pairwise

RANGE_M = 400
SHAPES = ("square", "band", "ring", "villages", "streets")
LADDERS = (  # (slots in a frame, slot_bytes, [(cumulative mbps, own slots)])
    (120, 540, [(0.4, 1), (1.2, 2), (2.0, 2), (3.6, 4), (6.0, 6)]),
    (120, 540, [(0.4, 1), (1.2, 2), (2.0, 2), (3.6, 4), (6.0, 6)]),
    (72, 540, [(0.4, 1), (1.2, 2), (2.0, 2), (3.6, 4), (6.0, 6)]),
    (200, 290, [(0.4, 2), (1.0, 3), (2.0, 5), (3.0, 5)]),
    (64, 1040, [(0.8, 1), (2.4, 2), (4.8, 3)]),
)


def draw_city(seed: int, count: int) -> dict:
    """A mesh file's contents. It may have islands, several gateways and relays with no access point."""
    rng = random.Random(f"city {seed}")
    shape = SHAPES[seed % len(SHAPES)]
    slots, slot_bytes, ladder = rng.choice(LADDERS) if count <= 300 else LADDERS[0]
    area_m2 = count * math.pi * RANGE_M**2 / rng.uniform(8, 13)
    places = _places(rng, shape, count, area_m2)
    links = [(a, b) for a in range(count) for b in range(a) if math.dist(places[a], places[b]) <= RANGE_M]
    links = [link for link in links if rng.random() > 0.1]  # a building is in the way
    gateways = rng.sample(largest_part(range(count), links), rng.choice((1, 1, 2, 3)))
    homes = [relay for relay in range(count) for _ in range(rng.choice((0, 1, 2, 3, 7)))]
    return {
        "name": f"{shape}-{seed}",
        "radio": {
            "frame_ms": 10,
            "slots": slots,
            "slot_bytes": slot_bytes,
            "guard_us": 8,
            "interference_m": rng.choice((900, 1200, 1200, 1300)),
        },
        "layers": [{"mbps": mbps, "slots": own} for mbps, own in ladder],
        "relays": [
            {"id": f"n{i}", "x": x, "y": y, "gateway": i in gateways} for i, (x, y) in enumerate(places)
        ],
        "links": [[f"n{a}", f"n{b}"] for a, b in links],
        "access_points": [
            {"id": f"spot{i}", "relay": f"n{home}", "asks": rng.randint(1, len(ladder))}
            for i, home in enumerate(homes)
        ],
    }


def draw_city_with_hubs(seed: int, count: int) -> dict:
    """Up to half the relays have one long link, to a hub that has 24 to 90 of them. Some hubs see others."""
    rng = random.Random(f"hubs {seed}")
    leaves = [min(rng.randint(24, 90), count // 2)]
    while sum(leaves) + (more := rng.randint(24, 90)) <= count // 2:
        leaves.append(more)
    mesh = draw_city(seed, count - sum(leaves))
    town = _joined(mesh)
    hubs = rng.sample(town, len(leaves))
    for hub, size in zip(hubs, leaves, strict=True):
        for _ in range(size):
            add_relay(rng, mesh, hub, rng.uniform(0, math.tau), rng.uniform(100, 2000), [hub])
    for a, b in pairwise(hub["id"] for hub in hubs):
        if rng.random() < 0.5 and [a, b] not in mesh["links"] and [b, a] not in mesh["links"]:
            mesh["links"].append([a, b])
    return mesh | {"name": f"hubs-{mesh['name']}"}


def draw_city_with_a_valley(seed: int, count: int) -> dict:
    """A road of up to 25 hops leaves the town. Each of its relays hears the two before it."""
    rng = random.Random(f"valley {seed}")
    length = min(rng.randint(30, 50), count // 2)
    mesh = draw_city(seed, count - length)
    road = [max(_joined(mesh), key=lambda relay: relay["x"])]
    for _ in range(length):
        road.append(add_relay(rng, mesh, road[-1], rng.gauss(0, 0.3), RANGE_M / 2, road[-2:]))
    return mesh | {"name": f"valley-{mesh['name']}"}


def _joined(mesh):
    ids = set(largest_part([relay["id"] for relay in mesh["relays"]], mesh["links"]))
    return [relay for relay in mesh["relays"] if relay["id"] in ids]


def add_relay(rng, mesh, origin, angle, away_m, neighbours):
    name, spots = f"n{len(mesh['relays'])}", mesh["access_points"]
    x, y = round(origin["x"] + away_m * math.cos(angle)), round(origin["y"] + away_m * math.sin(angle))
    mesh["relays"].append({"id": name, "x": x, "y": y, "gateway": False})
    mesh["links"] += [[name, other["id"]] for other in neighbours]
    spots.append({"id": f"spot{len(spots)}", "relay": name, "asks": rng.randint(1, len(mesh["layers"]))})
    return mesh["relays"][-1]


def _places(rng, shape, count, area_m2):
    side_m = math.sqrt(area_m2)
    radius_m = max(500, area_m2 / (2 * math.pi * 800))
    columns = math.isqrt(count - 1) + 1

    def place(index):
        if shape == "band":
            return rng.uniform(0, 2.5 * side_m), rng.uniform(0, side_m / 2.5)
        if shape == "ring":
            angle, out_m = rng.uniform(0, math.tau), radius_m + rng.uniform(-400, 400)
            return out_m * math.cos(angle), out_m * math.sin(angle)
        if shape == "villages":
            return rng.gauss(index % 3 * 0.55 * side_m, side_m / 6), rng.gauss(0, side_m / 6)
        if shape == "streets":
            return rng.gauss(index % columns * 270, 25), rng.gauss(index // columns * 270, 25)
        return rng.uniform(0, side_m), rng.uniform(0, side_m)

    return [tuple(map(round, place(index))) for index in range(count)]


def largest_part(relays, links) -> list:
    """The most relays that links join to each other. The gateways are among them."""
    parts = {relay: {relay} for relay in relays}
    for a, b in links:
        if parts[a] is not parts[b]:
            parts[a] |= parts[b]
            parts.update(dict.fromkeys(parts[b], parts[a]))
    return sorted(max(parts.values(), key=len))
