"""Drains and changes of the mesh: what the contract says of them, and a schedule that tries them."""

import copy
import math
import random
from collections.abc import Iterator
from itertools import product

import numpy as np

from .airtime import running_epoch
from .city import add_relay
from .record import NEVER, Breach, Record, World, stretches, widened
from .schedule import Schedule
from .service import CALM_SETTLE_S, OUTAGE_S, Service

HARMLESS_LOSS, USUAL_DELAY_S = 0.06, 2.5  # so much is mended long before a picture is due


def check_drains(record: Record, world: World, service: Service) -> Iterator[Breach]:
    sent, limit, running = record.transmissions(), OUTAGE_S * record.second, running_epoch(record)
    unable = ~world.majority | ~world.reachable.any(0)
    for relay in np.flatnonzero(world.drained.any(1)):
        due = np.zeros(record.frames, bool)
        for start, end in stretches(world.drained[relay]):
            chances = [a for a, b in stretches(~unable[start:]) if b - a >= limit]
            due[start + min(chances, default=record.frames) + limit : end] = True
        frames = sent["frame"][video := (sent["relay"] == relay) & (sent["seq"] >= 0)]
        marking = [e for e in set(sent["epoch"][video].tolist()) if record.marked((e - 1) | 1)[relay]]
        told = world.drained[relay, frames] & np.isin(sent["epoch"][video], marking)
        if len(late := frames[due[frames] | told]):
            yield Breach("drain sends-no-video", f"{record.names[relay]} in frames {late[:3].tolist()}")
    reach = limit + record.delay
    ordered = np.isin(np.arange(record.frames), [event["frame"] for event in world.maintenance])
    harmless = HARMLESS_LOSS * (record.delay >= USUAL_DELAY_S * record.second)
    lossy = (world.loss > harmless) | (world.burst_frames > 0) | world.throttled
    calm = world.calm_for(lossy, running, CALM_SETTLE_S + record.delay / record.second)
    judged = widened(ordered, 0, reach) & calm
    judged[:, : record.first] = judged[:, record.last :] = False
    for relay in sorted(set(record.home.values())) if judged.any() else ():
        had_a_path = ~widened(~world.reachable[relay], 0, reach)
        for start, end in stretches(service.dark[relay]):
            if judged[relay, start] and had_a_path[start : start + record.second].all():
                yield Breach(
                    "drain costs-no-base-picture", f"{record.names[relay]} in frames {start} to {end}"
                )


def check_applied(record: Record, world: World) -> Iterator[Breach]:
    applies, running = _owed_meshes(record), running_epoch(record)
    limit, able = OUTAGE_S * record.second, world.majority & world.reachable.any(0)
    stored = np.zeros_like(running)
    for commit in record.commits:
        stored[commit["frame"] :] = commit["epoch"]
    for (place, event), (chance, epochs) in product(
        enumerate(applies), [(world.majority, stored), (able, running)]
    ):
        start = event["frame"]
        chances = [a for a, b in stretches(chance[start:]) if b - a >= limit]
        if (due := start + min(chances, default=record.frames) + limit) >= record.last:
            continue
        if event.get("refused_in", NEVER) <= due:
            continue
        orders = [each for each in applies[place:] if each["frame"] <= due]
        wanted = [_contents(each["mesh"]) for each in orders]
        newest = max((epoch for epoch in record.meshes if epoch <= epochs[due]), default=None)
        in_force = _contents(record.meshes.get(newest) or _at_launch(record))
        has_come = any(
            wanted[n] in _meshes_in(record, epochs[each["frame"]], epochs[due])
            and any(_paths(later) <= _paths(in_force) for later in wanted[n + 1 :])
            and _paths(in_force) <= set().union(*map(_paths, wanted[n:]))
            for n, each in enumerate(orders[:-1])
        )
        if not has_come and in_force not in wanted:
            yield Breach("apply in-force-in-3-s", f"that of frame {start} is not in meshes/")
        kept = [record.index[name] for name in set.intersection(*(set(roofs) for roofs, *_ in wanted))]
        if chance is able and world.unstarted[kept, due].any():
            yield Breach("apply starts-its-roofs", f"that of frame {start} left one off")


def check_taken_back(record: Record, world: World) -> Iterator[Breach]:
    """The contract lets any `apply` be refused. But a simulation has no slow machine, so it must show why."""
    limit, faults = OUTAGE_S * record.second, [e for e in world.faults if e not in world.maintenance]
    orders = [e for e in world.maintenance if e["do"] in ("apply", "drain", "undrain")]
    for refusal in (line for line in record.refused if "taken_back" in line and record.is_simulated):
        given, refused = refusal["taken_back"], refusal["frame"]
        during = slice(max(0, given - limit), refused)
        roofs = [record.index[each["id"]] for each in refusal["mesh"]["relays"]]
        causes = (
            any(given - CALM_SETTLE_S * record.second <= each["frame"] <= refused for each in faults),
            sum(during.start <= each["frame"] < refused for each in orders) > 1,
            world.troubled[during].any() or not world.live[roofs, refused - 1].all(),
            world.loss[:, during].any() or (world.cut & ~world.unbuilt)[:, max(0, given - 1)].any(),
            world.drained[:, during].any(),
            refusal["mesh"].get("link_loss") or refusal["mesh"].get("backhaul"),
        )
        if not any(causes):
            yield Breach("apply taken-back-for-a-cause", f"that of frame {given} had none")


def check_switched_off(record: Record) -> Iterator[Breach]:
    """A kill of a roof that the stored mesh lacks is the `apply`'s, and so must not precede its refusal."""
    for refusal in (line for line in record.refused if "taken_back" in line):
        given, refused = refusal["taken_back"], refusal["frame"]
        housed = {stay["relay"] for stay in record.stays if stay["start"] < given <= stay["end"]}
        for kill in (e for e in record.events if e["do"] == "kill" and given <= e["frame"] <= refused):
            epoch = max(
                (each["epoch"] for each in record.commits if each["frame"] <= kill["frame"]), default=0
            )
            [(standing, *_)] = _meshes_in(record, epoch, epoch)
            if off := housed.intersection(kill.get("relays", ())) - standing.keys():
                yield Breach("apply refused-stops-no-roof", f"{sorted(off)} in frame {kill['frame']}")


def _owed_meshes(record):
    """Every `apply` in turn. Where some are taken back, the mesh from before them is owed from then on."""
    owed = []
    for line in (line for line in record.events_and_refusals() if line["do"] == "apply"):
        if not line.get("refused"):
            owed.append(dict(line))
            continue
        for place, order in enumerate(owed):
            is_it = order["frame"] == line.get("taken_back") and not order.keys() & {"refused_in", "restores"}
            if is_it and _contents(order["mesh"]) == _contents(line["mesh"]):
                order["refused_in"] = line["frame"]
                if owed[-1].get("restores") != line["frame"]:
                    before = owed[place - 1]["mesh"] if place else _at_launch(record)
                    owed.append({"frame": line["frame"], "mesh": before, "restores": line["frame"]})
                break
    return owed


def _meshes_in(record, first_epoch, last_epoch):
    first = max((epoch for epoch in record.meshes if epoch <= first_epoch), default=0)
    epochs = (epoch for epoch in (0, *record.meshes) if first <= epoch <= last_epoch)
    return [_contents(record.meshes.get(epoch) or _at_launch(record)) for epoch in epochs]


def _at_launch(record):
    relays, links = record.founders
    roofs = zip(record.mesh["relays"], record.gateways_in(0), strict=True)
    spots = [stay for stay in record.stays if not stay["start"]]
    return {
        "relays": [roof | {"gateway": is_one} for roof, is_one in roofs][:relays],
        "links": record.mesh["links"][:links],
        "access_points": spots,
        "backhaul": record.launch_backhaul,
    }


def house_everywhere(record: Record) -> None:
    """Each relay that ever had an access point is owed the base throughout. Figures go by `stays`."""
    meshes = [event["mesh"] for event in record.events if event["do"] == "apply"]
    homes = {spot["relay"] for mesh in meshes for spot in mesh["access_points"]}
    record.home |= {f"at {name} after an apply": record.index[name] for name in homes}


def _contents(mesh):
    spots = {
        (spot["id"], spot["relay"], spot["asks"], spot.get("least_mbps", 0)) for spot in mesh["access_points"]
    }
    roofs = {relay["id"]: bool(relay.get("gateway")) for relay in mesh["relays"]}
    backhaul = {(frozenset(e["ends"]), e["mbps"], e.get("delay_ms", 0)) for e in mesh.get("backhaul", ())}
    return roofs, set(map(frozenset, mesh["links"])), spots, backhaul


def _paths(contents):
    roofs, links, _, backhaul = contents
    cables = {("cable", name) for name, is_gateway in roofs.items() if is_gateway}
    return {*roofs, *cables, *links, *(("backhaul", ends) for ends, *_ in backhaul)}


def with_maintenance(seed: int, mesh: dict, schedule: Schedule) -> Schedule:
    """The same faults, while relays are drained and undrained every few seconds."""
    rng, events, at = random.Random(f"maintenance {seed}"), list(schedule.events), 0.0
    while (at := round(at + rng.uniform(0.2, 6), 2)) < schedule.header["seconds"] - OUTAGE_S:
        relay = rng.choice(("busiest", "busiest", rng.choice(mesh["relays"])["id"], "all"))
        events.append({"at": at, "do": "undrain" if relay == "all" else "drain", "relays": [relay]})
    return Schedule(schedule.header, events, schedule.signals).in_order()


def with_growth(seed: int, mesh: dict, schedule: Schedule) -> Schedule:
    """The same faults, while a roof is added every few seconds. One in four is a gateway."""
    rng, events, at = random.Random(f"growth {seed}"), list(schedule.events), 0.0
    while (at := round(at + rng.uniform(0.2, 8), 2)) < schedule.header["seconds"] - OUTAGE_S:
        mesh = copy.deepcopy(mesh)
        host = rng.choice(mesh["relays"])
        near = {name for ends in mesh["links"] if host["id"] in ends for name in ends} - {host["id"]}
        others = [{"id": name} for name in rng.sample(sorted(near), min(len(near), rng.randrange(3)))]
        roof = add_relay(rng, mesh, host, rng.uniform(0, math.tau), rng.uniform(20, 300), [host, *others])
        roof["gateway"] = rng.random() < 0.25
        events.append({"at": at, "do": "apply", "mesh": mesh})
    return Schedule(schedule.header, events, schedule.signals).in_order()
