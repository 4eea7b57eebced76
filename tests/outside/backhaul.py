"""What a backhaul link may carry, when it delivers it, and what it may lose; and trials that have some."""

import random
from collections.abc import Iterator

import numpy as np

from .airtime import blame, rows_by_epoch, running_epoch
from .losses import SIGMAS
from .record import NEVER, Breach, Record, World
from .schedule import QUIET_END_S, QUIET_START_S, Schedule

BOOT_S = 3  # at most, by promise 4
WORD_FRAMES = 16  # for which a stamp keeps a backhaul link's video going


def arrivals(record: Record, world: World) -> np.ndarray:
    """For each row of `backhaul`, the frame in which its far end heard it, or NEVER."""
    table = record.backhaul
    frame, link = table["frame"], record.backhaul_number[table["relay"], table["to"]]
    arrives = frame + 1 + world.delay_frames[link.clip(len(record.mesh["links"])) - len(record.links), frame]
    carried = (table["lost"] == 0) & (link >= 0) & ~world.cut[link, frame]
    carried &= world.live[table["to"], arrives.clip(max=record.frames - 1)] & (arrives < record.frames)
    return np.where(carried, arrives, NEVER)


def check_backhaul(record: Record, world: World) -> Iterator[Breach]:
    table = record.backhaul
    joined = record.backhaul_number[table["relay"], table["to"]] >= 0
    yield from blame(table, "model backhaul-joins-its-ends", np.flatnonzero(~joined))
    table = {name: column[joined] for name, column in table.items()}
    (way, link), frame = record.way(table["relay"], table["to"], backhaul=True), table["frame"]
    for number, mine in rows_by_epoch(table["epoch"]):
        if number in record.plans:
            given = record.layers_by_way(record.plans[number])[way[mine], link[mine]]
            yield from blame(table, "1 backhaul-layer-is-given", mine[table["layer"][mine] > given])

    yield from blame(table, "1 backhaul-plan-is-confirmed", _unconfirmed(record, world, table))
    lost, dead = table["lost"] > 0, world.cut[link, frame] | ~world.live[table["to"], frame]
    yield from blame(table, "model dead-backhaul-carries-nothing", np.flatnonzero(dead & ~lost))
    room = record.radio["slot_bytes"] + 1  # One packet more may pass, and a frame's worth may be rounded.
    over = _excess(record, world, way, link, frame, table["bytes"] * ~lost) > room
    yield from blame(table, "model backhaul-capacity", np.flatnonzero(over & ~lost))

    full = _excess(record, world, way, link, frame, table["bytes"]) > 0
    judged = ~dead & ~full & ~_booting(record, world)[table["to"], frame]
    rate = world.way_loss[way, link, frame]
    yield from blame(table, "1 nothing-lost-without-loss", np.flatnonzero(judged & lost & (rate == 0)))
    yield from _check_rates(record, world, *(each[judged & (rate > 0)] for each in (way, link, frame, lost)))


def _unconfirmed(record, world, table):
    """Video of an epoch that has ended, unless its sender was hearing that epoch then, and no newer one.

    Relays that lag cannot keep each other going for longer than a stamp could take to pass them all.
    """
    running = running_epoch(record)
    lagging = (table["layer"] > 0) & (table["epoch"] < running[table["frame"]])
    longest = WORD_FRAMES * len(record.names) + (world.delay_frames.max(1, initial=0) + 1).sum()
    heard, arrives, found = record.backhaul, arrivals(record, world), []
    for row in np.flatnonzero(lagging):
        relay, frame, epoch = (table[name][row] for name in ("relay", "frame", "epoch"))
        came = (heard["to"] == relay) & (arrives <= frame)
        has_word = (came & (heard["epoch"] <= epoch) & (arrives >= frame - WORD_FRAMES)).any()
        has_word |= _has_lagging_neighbour_on_the_air(record, relay, frame, epoch)
        has_word &= frame - running.searchsorted(epoch, "right") <= longest
        if not has_word or (came & (heard["epoch"] > epoch) & (arrives < frame - WORD_FRAMES)).any():
            found.append(row)
    return np.array(found, int)


def _has_lagging_neighbour_on_the_air(record, relay, frame, epoch):
    sent = record.sent
    lately = (frame - WORD_FRAMES - 2 <= sent["frame"]) & (sent["frame"] <= frame) & (sent["epoch"] <= epoch)
    return (record.link_number[relay, sent["relay"][lately]] >= 0).any()


def _excess(record, world, way, link, frame, sizes):
    """For each packet, the most bytes by which any frames that end with its own passed the capacity."""
    link = link - len(record.mesh["links"])
    surplus = np.zeros((2, *world.mbps.shape)) - world.mbps * record.radio["frame_ms"] * 1000 / 8
    np.add.at(surplus, (way, link, frame), sizes)
    total = surplus.cumsum(2)
    return (total - np.minimum.accumulate(total - surplus, axis=2))[way, link, frame]


def _booting(record, world):
    """By relay and frame: it has been started and has not yet spoken, so that it may hear nothing."""
    booting, table = np.zeros_like(world.live), record.transmissions()
    for relay in np.unique(record.links[record.is_backhaul]):
        for restart in world.frames_of("restart", relay):
            spoke = table["frame"][(table["relay"] == relay) & (table["frame"] > restart)]
            booting[relay, restart : spoke.min(initial=restart + BOOT_S * record.second)] = True
    return booting


def _check_rates(record, world, way, link, frame, lost):
    """Each direction loses what it was told to. The packets of one burst count as one draw."""
    rate, burst_frames = world.way_loss[way, link, frame], world.way_burst_frames[way, link, frame]
    group = link * 2 + way
    _, which, in_frame = np.unique(group * record.frames + frame, return_inverse=True, return_counts=True)
    together = np.where(burst_frames > 0, 2 * in_frame[which] * np.ceil(burst_frames), 1)
    found, expected, variance = (np.bincount(group, each) for each in (lost, rate, rate * together))
    for odd in np.flatnonzero(abs(found - expected) > SIGMAS * np.sqrt(variance) + 3):
        sender, hearer = (record.names[end] for end in np.roll(record.links[odd // 2], odd % 2))
        detail = f"{found[odd]:.0f} lost from {sender} to {hearer}, {expected[odd]:.0f} expected"
        yield Breach("model backhaul-loss-rate", detail)


def with_backhaul(seed: int, mesh: dict, schedule: Schedule) -> tuple[dict, Schedule]:
    """The same faults and more, after dishes are added and some links that nothing names become backhaul."""
    rng, events, at = random.Random(f"backhaul {seed}"), list(schedule.events), float(QUIET_START_S)
    named = [*mesh.get("link_loss", ()), *(ends for event in events for ends in event.get("links", ()))]
    kept, share = {frozenset(ends[:2]) for ends in named}, rng.choice((0.1, 0.4, 0.9))
    moved = [ends for ends in mesh["links"] if frozenset(ends) not in kept and rng.random() < share]
    dishes = [rng.sample([relay["id"] for relay in mesh["relays"]], 2) for _ in range(rng.randint(1, 8))]
    pairs, base = list({frozenset(ends): ends for ends in moved + dishes}.values()), mesh["layers"][0]["mbps"]
    ratings = {"mbps": (2 * base, 3, 10, 100, 1000), "delay_ms": (0, 0, 0, 5, 25), "loss": (0, 0, 0, 0.05)}
    backhaul = [{"ends": ends} | {key: rng.choice(some) for key, some in ratings.items()} for ends in pairs]
    while (at := round(at + rng.uniform(0.5, 6), 2)) < schedule.header["seconds"] - QUIET_END_S:
        fault, cure = rng.choice(
            (
                ({"do": "cut"}, {"do": "mend"}),
                ({"do": "throttle", "mbps": rng.choice((base, 2 * base, 2.5))}, {"do": "throttle"}),
                (
                    {"do": "loss", "rate": rng.choice((0.1, 0.2, 0.7)), "burst_ms": rng.choice((0, 50, 600))},
                    {"do": "loss", "rate": 0},
                ),
            )
        )
        some = {"backhaul": rng.sample(pairs, rng.randint(1, 1 + len(pairs) // 8))}
        events += [{"at": at} | fault | some, {"at": round(at + rng.uniform(0.2, 6), 2)} | cure | some]
    wired = mesh | {"links": [ends for ends in mesh["links"] if ends not in moved], "backhaul": backhaul}
    return wired, Schedule(schedule.header, events, schedule.signals).in_order()
