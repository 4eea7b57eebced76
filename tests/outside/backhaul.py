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
LATE_FRAMES = 2  # by which the air may hand a packet over late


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
    runs = (world.misconfigured & ~world.paused)[table["to"], frame] & ~world.cut[link, frame]
    yield from blame(table, "model dead-backhaul-carries-nothing", np.flatnonzero(dead & ~runs & ~lost))
    room = record.radio["slot_bytes"] + 1  # One packet more may pass, and a frame's worth may be rounded.
    over = _excess(record, world, way, link, frame, table["bytes"] * ~lost) > room
    yield from blame(table, "model backhaul-capacity", np.flatnonzero(over & ~lost))

    full = _excess(record, world, way, link, frame, table["bytes"]) > 0
    judged = ~dead & ~full & ~_booting(record, world)[table["to"], frame]
    rate = world.way_loss[way, link, frame]
    yield from blame(table, "1 nothing-lost-without-loss", np.flatnonzero(judged & lost & (rate == 0)))
    yield from _check_rates(record, world, *(each[judged & (rate > 0)] for each in (way, link, frame, lost)))


def _unconfirmed(record, world, table):
    """Video of an epoch that has ended, unless its sender was hearing that epoch then, and no newer one."""
    running, found = running_epoch(record), [np.arange(0)]
    lagging = np.flatnonzero((table["layer"] > 0) & (table["epoch"] < running[table["frame"]]))
    if not len(lagging):
        return lagging
    arrives = arrivals(record, world)
    for epoch, mine in rows_by_epoch(table["epoch"][lagging]):
        rows, ended = lagging[mine], int(running.searchsorted(epoch, "right"))
        laggards = {
            relay
            for each in record.tables()
            for relay in np.unique(
                each["relay"][(each["frame"] >= ended) & (each["epoch"] <= epoch)]
            ).tolist()
        }
        for relay in np.unique(table["relay"][rows]).tolist():
            frames = table["frame"][own := rows[table["relay"][rows] == relay]]
            when, epochs = _heard_by(record, world, arrives, relay)
            words = np.sort(np.append(when[epochs <= epoch], -NEVER))
            has_word = words[words.searchsorted(frames, "right") - 1] >= frames - WORD_FRAMES
            knows_better = when[epochs > epoch].min(initial=NEVER) < frames - WORD_FRAMES
            is_echo = _outlasts_its_stamps(record, world, _joined(record, relay, laggards), ended, frames)
            found.append(own[~has_word | knows_better | is_echo])
    return np.sort(np.concatenate(found))


def _heard_by(record, world, arrives, relay):
    """The frame in which it had each packet that reached it, and that packet's epoch."""
    sent, lost, slots = record.sent, record.lost, record.radio["slots"]
    rows = np.flatnonzero(record.link_number[relay, sent["relay"]] >= 0)
    frame, link = sent["frame"][rows], record.link_number[relay, sent["relay"][rows]]
    missed = (lost["frame"] * slots + lost["slot"])[lost["relay"] == relay]
    is_heard = world.live[relay, frame] & ~world.cut[link, frame]
    rows = rows[is_heard & ~np.isin(frame * slots + sent["slot"][rows], missed)]
    across = (record.backhaul["to"] == relay) & (arrives < NEVER)
    frames = sent["frame"][rows], sent["frame"][rows] + LATE_FRAMES
    when = np.concatenate([*frames, arrives[across]])
    return when, np.concatenate([sent["epoch"][rows], sent["epoch"][rows], record.backhaul["epoch"][across]])


def _joined(record, relay, among):
    """Those to whom links of either kind join it, with only such relays between."""
    found = [relay]
    for each in found:
        near = np.flatnonzero((record.link_number[each] >= 0) | (record.backhaul_number[each] >= 0))
        found += among.intersection(near.tolist()).difference(found)
    return found


def _outlasts_its_stamps(record, world, group, ended, frames):
    """Relays that lag cannot keep each other going for longer than a stamp could take to pass them all.

    That time begins again when a link among them returns, since one of them may have kept a stamp.
    """
    inner, touching = (how(np.isin(record.links, group), axis=1) for how in (np.all, np.any))
    works = world.usable[inner] & world.live[record.links[inner]].all(1)
    returns = np.flatnonzero((works[:, 1:] & ~works[:, :-1]).any(0)) + 1
    begins = np.append(ended, returns[returns > ended])
    delays = (world.delay_frames.max(1, initial=0) + 1)[touching[record.is_backhaul]].sum()
    return frames - begins[begins.searchsorted(frames, "right") - 1] > WORD_FRAMES * len(group) + delays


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
