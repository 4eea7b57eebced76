"""Holds events.jsonl against what was ordered: the scenario, and the signals sent from outside."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from .record import Breach, Record, World, longest
from .signals import check_signals

WORDS = ("all", "busiest", "leader", "follower", "active", "standby")
CURES = ("restart", "resume", "rejoin")
LATE_EVENT_S = 0.25
SILENT, NAMED_S = "stays silent", 5


def check_causes(world: World) -> Iterator[Breach]:
    for event in world.faults:
        if event.get("cause") not in (None, "outside"):
            yield Breach("node neither-crashes-nor-hangs", str(event)[:200])
        elif event.get("cause") and event.get("misconfigured"):
            yield Breach("run nothing-fails-by-itself", str(event)[:200])


def check_named(record: Record, world: World, log: str) -> Iterator[Breach]:
    """The log names each relay that has been misconfigured for long enough to hear the city, and no other."""
    named = {word for line in log.splitlines() if SILENT in line for word in re.findall(r"[\w-]+", line)}
    lit = np.zeros_like(world.live)
    for relay in np.flatnonzero(world.misconfigured.any(1)):
        links = record.link_number[relay]
        lit[relay] = (world.reachable[links >= 0] & world.usable[links[links >= 0]]).any(0)
    for relay, name in enumerate(record.names):
        wrong = world.misconfigured[relay] & ~world.paused[relay]
        if name in named and not wrong.any():
            yield Breach("run names-the-misconfigured", f"nobody misconfigured {name}")
        elif name not in named and longest(wrong & lit[relay])[0] > NAMED_S * record.second:
            yield Breach("run names-the-misconfigured", f"{name} is not in the log")


def check_orders(
    record: Record, world: World, header: dict, script: list[dict], signals: list[dict]
) -> Iterator[Breach]:
    """Every order and signal shows, on time, and nothing else does."""
    if record.last + 1 - record.first != header["seconds"] * record.second:
        yield Breach("run plays-the-scenario", f"it counted frames {record.first} to {record.last}")
    shown, ordered = defaultdict(list), defaultdict(list)
    undoing = {line["frame"] for line in record.refused if "taken_back" in line}
    scripted = {(order["at"], order["do"]) for order in script}
    for event in (event for event in record.events if not event.get("cause")):
        key = event.get("at"), event["do"]
        if key in scripted or not (event["frame"] in undoing and _restores(record, event)):
            shown[key].append(event)
    for event in (line for line in record.refused if line["do"] == "apply" and "taken_back" not in line):
        shown[event["at"], "apply"].append(event)
    for event in (event for event in world.maintenance if event["do"] == "restart"):
        if world.unstarted[
            world.nodes_of(event), min(event["frame"], record.frames) - 1
        ].all():  # An `apply` ordered it.
            shown[event.get("at"), "restart"].remove(event)
    for place, order in enumerate(script):
        due = record.first + _nearest_frame(order["at"] * record.second)
        soon = slice(due, due + round(LATE_EVENT_S * record.second) + 1)
        events = shown[order["at"], order["do"]]
        on_time = all(soon.start <= event["frame"] < soon.stop for event in events)
        done = _carried_out(record, world, order, events, soon, script[place + 1 :])
        if not (on_time and done) or _too_few_busiest(record, world, order, events):
            yield Breach("run plays-the-scenario", f"{order}, due in frame {due}, shows as {events}"[:400])
        ordered[order["at"], order["do"]].append(order)
    for key, orders in ordered.items():
        if key[1] != "viewers" and _overdone(record, orders, shown[key]):
            yield Breach("run nothing-fails-by-itself", f"{key} went beyond its order: {shown[key]}"[:400])
    for key in {key for key, events in shown.items() if events} - ordered.keys():
        yield Breach("run nothing-fails-by-itself", f"nobody ordered {shown[key]}, and it has no cause"[:400])
    yield from check_signals(record, world, signals)


def _restores(record, event):
    """As an `apply` is taken back. `check_applied` judges the mesh, and a guarantee must be the last one."""
    if event["do"] != "guarantee":
        return event["do"] == "apply"
    earlier = record.events[: record.events.index(event)]
    ordered = [e["least_mbps"] for e in earlier if e["do"] == "guarantee" and e["ap"] == event["ap"]]
    return ordered[-1:] == [event["least_mbps"]]


def _nearest_frame(frames):
    """Halfway between two frames, the earlier: floating point may round such a time either way."""
    return math.ceil(frames - 0.5 - 1e-6)


def _overdone(record, orders, events):
    """The record's failures excuse outages, so it may show none that was not ordered."""
    wrong = [[entry for entry in entries if entry.get("misconfigured")] for entries in (orders, events)]
    if set(_targets(wrong[1], "relays")) - set(_targets(wrong[0], "relays")):
        return True
    if {event.get("mbps") for event in events} - {order.get("mbps") for order in orders}:
        return True
    if orders[0]["do"] == "loss":
        if set(map(_kind_of_loss, events)) - set(map(_kind_of_loss, orders)):
            return True
        if any(not order.keys() & {"links", "backhaul"} for order in orders):
            return False
        if any(event.get("links") is None for event in events):
            return True
    for role in ("relays", "controllers", "links", "backhaul", "cables"):
        asked, done = (_targets(entries, role) for entries in (orders, events))
        unnamed = set(done) - set(asked)
        if "all" not in asked and len(unnamed) > sum(target in WORDS for target in asked):
            return True
        if role == "relays" and "all" not in asked and any(record.gateway[record.index[r]] for r in unnamed):
            return True
    asked = [target for order in orders for target in _head_ends(record, order)]
    unnamed = {number for event in events for number in _head_ends(record, event)} - set(asked)
    return "all" not in asked and len(unnamed) > sum(target in WORDS for target in asked)


def _head_ends(record, entry):
    """The numbers or words by which an order or an event names head-ends."""
    of_two = "all" if entry["do"] in CURES else "active"
    return entry.get("head_ends") or [0 if record.head_ends == 1 else of_two] * bool(entry.get("head_end"))


def _kind_of_loss(entry):
    return entry["rate"], entry.get("burst_ms") or 0, bool(entry.get("one_way"))


def _targets(entries, role):
    return [frozenset(t) if isinstance(t, list) else t for entry in entries for t in entry.get(role) or ()]


def _carried_out(record, world, order, events, soon, later_orders):
    """An order may find its targets as it wants them, so most are judged by their effect."""
    verb = order["do"]
    if verb == "viewers":
        return any((event["ap"], event["counts"]) == (order["ap"], order["counts"]) for event in events)
    if verb == "guarantee":
        return any(
            (event["ap"], event["least_mbps"]) == (order["ap"], order["least_mbps"]) for event in events
        )
    if verb == "notice":
        places = set(order.get("aps", ()))
        return any((event["text"], set(event.get("aps", ()))) == (order["text"], places) for event in events)
    if verb == "apply":
        return any(len(event["mesh"]["links"]) == len(order["mesh"]["links"]) for event in events)
    if verb == "hand_over":
        return bool(events) or not world.head_end_up[:, soon].all()
    if set(_targets([order], "cables")) - set(_targets(events, "cables")):
        return False
    order = order | {"head_ends": _head_ends(record, order)}
    taken = any(event.get("head_end") for event in events)
    if {"active", "standby"} & {*order["head_ends"]} and not taken and world.head_end_up[:, soon].all():
        return False
    if verb == "restart" and any(event.get("controllers") for event in events):
        disks = {event.get("disk", "kept") for event in events}
        if "controllers" in order and order.get("disk", "kept") not in disks:
            return False
    named = {
        key: [t for t in order[key] if t not in WORDS]
        for key in order.keys() & {"relays", "controllers", "links", "backhaul", "head_ends"}
    }
    every = {"links": record.mesh["links"], "backhaul": [e["ends"] for e in record.mesh.get("backhaul", ())]}
    named |= {kind: pairs for kind, pairs in every.items() if order.get(kind) == ["all"]}
    if verb == "throttle":
        done = [link for e in events if e.get("mbps") == order.get("mbps") for link in world.links_of(e)]
        return bool(np.isin(world.links_of(named), done).all())
    if verb in ("cut", "mend", "loss"):
        links = world.links_of(named)
        undone = _undone_at_once(world, order, events) | world.unbuilt[:, soon.start]
        if verb != "loss":
            return bool(((world.cut[:, soon] == (verb == "cut")).any(1) | undone)[links].all())
        ways = world.ways_of(named | {"one_way": order.get("one_way")})
        return bool(((world.way_loss[..., soon] == np.float32(order["rate"])).any(2) | undone)[ways].all())
    nodes = world.nodes_of(named)
    nodes += [node for role in named if "all" in order[role] for node in world.all_nodes(role)]
    as_wanted = {
        "kill": world.dead,
        "restart": ~world.dead | np.pad(world.unstarted, ((0, len(world.dead) - len(record.names)), (0, 0))),
        "pause": world.paused | world.dead,
        "resume": ~world.paused,
        "isolate": world.isolated,
        "rejoin": ~world.isolated,
        "drain": world.drained,
        "undrain": ~world.drained,
    }[verb][:, soon].any(1)
    if order.get("misconfigured"):
        return bool(world.misconfigured[nodes, soon].any(1).all())
    if verb == "kill":  # it may find a node dead, which the next order restarts in the same frame
        as_wanted |= world.dead[:, soon.start - 1]
    if verb == "restart":
        as_wanted[_up_until_killed_next(world, events, later_orders)] = True
    listed = {node for event in events for node in world.nodes_of(event)}
    return all(as_wanted[node] or node in listed for node in nodes)


def _too_few_busiest(record, world, order, events):
    """Each "busiest" is one more relay, for as long as any but a gateway is live."""
    if not (wanted := order.get("relays", []).count("busiest")):
        return False
    taken = set(_targets(events, "relays")) - set(order["relays"])
    return len(taken) < wanted and (not events or world.live[~record.gateway, events[0]["frame"]].any())


def _up_until_killed_next(world, events, later_orders):
    """The nodes that a restart found running, and that a later order killed in the same frame."""
    if not events:
        return []
    restart, frame = events[0], events[0]["frame"]
    place = world.faults.index(restart)
    later = {order["at"] for order in later_orders if order["do"] == "kill"}
    before, after = set(), set()
    for number, event in enumerate(world.faults):
        if (event["frame"], event["do"]) == (frame, "kill"):
            (after if number > place and event.get("at") in later else before).update(world.nodes_of(event))
    return [node for node in after - before if not world.dead[node, max(0, frame - 1)]]


def _undone_at_once(world, order, events):
    """The links to which a contrary change came in the same frame."""
    frames = {event["frame"] for event in events if event.get("rate") == order.get("rate")}
    undone = np.zeros(len(world.cut), bool)
    contrary = {"cut": "mend", "mend": "cut", "loss": "loss"}[order["do"]]
    for event in world.faults:
        if (
            event["frame"] in frames
            and event["do"] == contrary
            and event.get("rate", -1) != order.get("rate")
        ):
            undone[world.links_of(event)] = True
    return undone
