"""Promises 1 and 2, and the part of 3 that is about plans."""

from collections.abc import Iterator
from itertools import pairwise

import numba
import numpy as np

from .record import NEVER, Breach, Record, World, most_layers

LONGEST_CYCLE_FRAMES = 32
SWITCH_SETTLE_S = 3


def check_airtime(record: Record, world: World) -> Iterator[Breach]:
    epochs = [commit["epoch"] for commit in record.commits]
    if any(later <= earlier for earlier, later in pairwise(epochs)):
        yield Breach("2 commits-rise", f"commits are {epochs}")
    if sorted(set(epochs)) != sorted(record.plans) or any(p["epoch"] != n for n, p in record.plans.items()):
        yield Breach("2 commits-stay", f"commits {epochs}, but plans {sorted(record.plans)}")
    if record.second_versions:
        yield Breach("2 commits-stay", f"the store changed its mind: {record.second_versions}")
    for _, plan in sorted(record.plans.items()):
        yield from plan_faults(record, plan)
    for (_, earlier), (epoch, later) in pairwise(sorted(record.plans.items())):
        if _turns(earlier) != _turns(later, _turns(earlier)[1] if epoch in record.meshes else None):
            yield Breach("1 turns-stay", f"epoch {epoch} moves a control turn")
    for clause, rows in _bad_slots(record):
        yield from blame(record.sent, clause, rows)
    for clause, rows in _bad_epochs(record, world, everything := record.transmissions()):
        yield from blame(everything, clause, rows)
    astray = abs(record.sent["error_ns"]) > record.radio["guard_us"] * 1000 / 2
    yield from blame(record.sent, "clock within-half-the-guard", np.flatnonzero(astray))


def blame(table: dict, clause: str, rows: np.ndarray) -> Iterator[Breach]:
    """One breach for all these rows of a table of transmissions, if there are any."""
    if len(rows):
        first = rows[np.argmin(table["frame"][rows])]
        example = {name: int(column[first]) for name, column in table.items()}
        yield Breach(clause, f"{len(rows)} transmissions, from {example}")


def slot_tables(record: Record, plan: dict) -> tuple[np.ndarray, np.ndarray]:
    """The layer of each (relay, slot), 0 for none; and whether each (relay, slot, phase) is a turn."""
    layer = np.zeros((len(record.names), record.radio["slots"]), int)
    turn = np.zeros((*layer.shape, plan["cycle_frames"]), bool)
    for name, row in plan["relays"].items():
        for number, slots in enumerate(row["slots"], 1):
            layer[record.index[name], slots] = number
        for phase, slot in row["turns"]:
            turn[record.index[name], slot, phase] = True
    return layer, turn


def plan_faults(record: Record, plan: dict) -> Iterator[Breach]:
    for clause, detail in _broken_rules(record, plan):
        yield Breach(clause, f"epoch {plan['epoch']}: {detail}")


def _broken_rules(record, plan):
    layer, turn = slot_tables(record, plan)
    if plan["cycle_frames"] > LONGEST_CYCLE_FRAMES:
        yield "1 valid-plan", "the cycle is too long"
    roots = gateway = record.gateways_in(plan["epoch"])
    if plan["epoch"] % 2 == 0:  # a rescue is installed, so its tree keeps a root that loses its cable
        roots = record.gateway & [not plan["relays"].get(name, {}).get("parent") for name in record.names]
    joined = record.flood(*(built := record.built_by(plan["epoch"])), cabled=gateway)
    joined &= np.isin(np.arange(len(joined)), record.links[built[1] & ~record.is_backhaul])
    if (joined & ~turn.any((1, 2))).any():
        yield "1 valid-plan", "a relay has no turn"
    uses = (turn | (layer > 0)[:, :, None]).reshape(len(layer), -1).astype(np.float32)
    if (_interference(record, built[1]) & (uses @ uses.T > 0)).any():
        yield "1 valid-plan", "interfering relays share a slot"

    rows, ladder, whole = plan["relays"], record.ladder(plan), record.whole_slots
    if len(ladder) != record.top or ladder[0] != whole[0] or min(ladder) < 1 or (ladder > whole).any():
        yield "1 valid-plan", f"the ladder is {ladder}"
    yield from _overloaded_backhaul(record, plan)
    for name, row in rows.items():
        relay, sizes = record.index[name], [len(slots) for slots in row["slots"]]
        if len(sizes) > record.top or any(size < wanted for size, wanted in zip(sizes, ladder, strict=False)):
            yield "1 valid-plan", f"{name} has {sizes} slots"
        if sum(sizes) != np.count_nonzero(layer[relay]) or turn[relay, layer[relay] > 0].any():
            yield "1 valid-plan", f"{name} uses a slot twice"
        parent = row["parent"]
        if parent is not None and (gateway[relay] or not len(record.joining(relay, record.index[parent]))):
            yield "1 valid-plan", f"{name} cannot have the parent {parent}"
        if most_layers(row) and not _fed(record, roots, rows, name):
            yield "3 layers-never-rise", f"{name} sends more layers than come down the tree"


def _overloaded_backhaul(record, plan):
    ratings, shares = record.ratings_in(plan["epoch"]), np.resize(record.ladder(plan), record.top)
    mbps = np.cumsum([0, *(record.own_mbps * shares / record.whole_slots)])
    for name, row in plan["relays"].items():
        for far, layers in row.get("backhaul", {}).items():
            rating = ratings.get(record.backhaul_of([(name, far)])[0]) if far in record.index else None
            if not rating or not 0 <= layers <= record.top or mbps[layers] > rating["mbps"] + 1e-9:
                yield "1 valid-plan", f"{name} has no backhaul link to {far} that carries {layers} layers"


def _interference(record, built):
    return record.interferes if built.all() else record.interference(built)


def _turns(plan, among=None):
    """A new mesh may give turns to relays that had none."""
    rows = ((name, row) for name, row in plan["relays"].items() if among is None or name in among)
    return plan["cycle_frames"], {name: row["turns"] for name, row in rows if row["turns"]}


def _fed(record, roots, rows, name):
    layers = most_layers(rows[name])
    for _ in rows:
        if roots[record.index[name]]:
            return True
        child, name = name, rows[name]["parent"]
        if name not in rows:
            return False
        on_air = record.link_number[record.index[child], record.index[name]] >= 0
        if max(len(rows[name]["slots"]) * on_air, rows[name].get("backhaul", {}).get(child, 0)) < layers:
            return False
    return False


def _bad_epochs(record, world, sent):
    """What holds for all of a relay's transmissions together, on the air and on backhaul."""
    rows, (frame, relay, epoch) = np.flatnonzero, (sent[name] for name in ("frame", "relay", "epoch"))
    order = np.argsort(relay * NEVER + frame * record.radio["slots"] + sent["slot"].clip(0), kind="stable")
    later, same_relay, step = order[1:], np.diff(relay[order]) == 0, np.diff(epoch[order])
    yield "1 one-epoch-a-frame", later[same_relay & (step != 0) & (np.diff(frame[order]) == 0)]
    yield "2 relay-epoch-rises", later[same_relay & (step < 0)]
    yield "1 packet-fits", rows(sent["bytes"] > record.radio["slot_bytes"])
    yield "1 no-video-in-a-turn", rows((sent["layer"] == 0) & (sent["seq"] >= 0))
    yield "model the-dead-are-silent", rows(~world.live[relay, frame])

    committed_in = {commit["epoch"]: commit["frame"] for commit in reversed(record.commits)}
    for number, mine in rows_by_epoch(epoch):
        yield "1 epoch-is-committed", mine[frame[mine] < committed_in.get(number, NEVER)]

    # With one epoch on the air and every plan valid, no running row can rise above its parent's either.
    lags = epoch < running_epoch(record)[frame]
    in_touch = world.reachable_for(SWITCH_SETTLE_S)[relay, frame]
    calm = world.calm_for((world.loss > 0) | world.throttled, running_epoch(record), SWITCH_SETTLE_S)
    yield "1 switch-together", rows(calm[relay, frame] & in_touch & lags)
    yield "1 one-plan-on-the-air", rows((sent["layer"] > 0) & lags & (sent["to"] < 0))


def rows_by_epoch(epochs: np.ndarray) -> Iterator[tuple[int, np.ndarray]]:
    order = np.argsort(epochs, kind="stable")
    for mine in np.split(order, np.flatnonzero(np.diff(epochs[order])) + 1) if len(order) else ():
        yield int(epochs[mine[0]]), mine


def _bad_slots(record):
    sent = record.sent
    frame, slot, relay, epoch = (sent[name] for name in ("frame", "slot", "relay", "epoch"))
    tick = frame * record.radio["slots"] + slot

    order = np.argsort(relay * NEVER + tick, kind="stable")
    yield "1 one-packet-a-slot", order[1:][(np.diff(relay[order]) == 0) & (np.diff(tick[order]) == 0)]
    for number, mine in rows_by_epoch(epoch):
        if number in record.plans:
            layer, turn = slot_tables(record, record.plans[number])
            who, where, what = relay[mine], slot[mine], sent["layer"][mine]
            in_turn = turn[who, where, frame[mine] % turn.shape[2]]
            pooled = (sent["seq"][mine] >= 0) & (layer[who, where] > 0) & (what <= layer.max(1)[who])
            given = np.where(what == 0, in_turn, pooled | (layer[who, where] == what))
            yield "1 slot-is-given", mine[~given]
    yield "1 no-shared-slot", _clashes(record, tick, 1)
    yield "1 no-overlap", overlaps(record)


def running_epoch(record: Record) -> np.ndarray:
    """By frame, the newest epoch that has been on the air."""
    newest = np.zeros(record.frames, int)
    for table in record.tables():
        np.maximum.at(newest, table["frame"], table["epoch"])
    return np.maximum.accumulate(newest)


def overlaps(record: Record) -> np.ndarray:
    sent, radio = record.sent, record.radio
    slot_ns = radio["frame_ms"] * 1e6 / radio["slots"]
    start_ns = (sent["frame"] * radio["slots"] + sent["slot"]) * slot_ns + sent["error_ns"]
    return _clashes(record, start_ns, slot_ns - radio["guard_us"] * 1e3)


def _clashes(record, start, length):
    """A row for each pair of interfering transmissions that start less than `length` apart."""
    order, found = np.argsort(start, kind="stable"), []
    stages = record.stages()
    stage_of = np.searchsorted(
        [first for first, _, _ in stages[1:]], record.sent["frame"][order], side="right"
    )
    for stage, (_, _, built) in enumerate(stages):
        rows, interferes = order[stage_of == stage], _interference(record, built)
        found.append(
            rows[_pairs(start[rows].astype(float), record.sent["relay"][rows], interferes, float(length))]
        )
    return np.concatenate(found)


@numba.njit
def _pairs(start, relay, interferes, length):
    found = []
    for earlier in range(len(start)):
        later = earlier + 1
        while later < len(start) and start[later] - start[earlier] < length:
            if interferes[relay[earlier], relay[later]]:
                found.append(earlier)
            later += 1
    return np.array(found, np.int64)


def first_aired(record: Record, since: int) -> int:
    """The first frame in which video that was made from that frame on is on the air."""
    pictures = record.pictures
    seq = pictures["first_seq"][(pictures["layer"] == 1) & (pictures["frame"] >= since)].min(initial=NEVER)
    frames = (sent["frame"][(sent["layer"] == 1) & (sent["seq"] >= seq)] for sent in record.tables())
    return min(each.min(initial=NEVER) for each in frames)
