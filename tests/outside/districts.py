"""A repair stays in its district: one failure takes no layer from an access point that is far from it.

The district is the relays that the failure took off the tree, their neighbours, and every relay that comes to
send more for them. An access point is far if its relay interferes with none of those. The manual promises
this for one relay or link, with a majority and no loss, for 3 s.
"""

from collections.abc import Iterator

import numpy as np

from .airtime import running_epoch
from .record import Breach, Record, World
from .service import Service

LOCAL_S, QUIET_S = 3, 5
HARMS = ("kill", "pause", "cut", "isolate", "hand_over")


def check_districts(record: Record, world: World, service: Service) -> Iterator[Breach]:
    for frame, far in far_from_lone_failures(record, world):
        frames, hurt = slice(frame, min(frame + LOCAL_S * record.second, record.last - record.delay)), []
        for spot in (spot for spot in record.mesh["access_points"] if far[record.home[spot["id"]]]):
            layers = service.by_picture[record.home[spot["id"]]]
            had = min(
                layers[frame - record.second : frame].min(),
                service.asks(spot)[frame - record.second : frames.stop].min(),
            )
            hurt += [spot["id"]] * bool((layers[frames] < had).any())
        if hurt:
            detail = (
                f"that of frame {frame} took a layer from {len(hurt)} far access points, such as {hurt[:3]}"
            )
            yield Breach("repair stays-in-its-district", detail)


def far_from_lone_failures(record: Record, world: World) -> Iterator[tuple[int, np.ndarray]]:
    """The frame of each failure that the rule is for, and by relay whether it is far from it."""
    running, committed = (
        running_epoch(record),
        {commit["epoch"]: commit["frame"] for commit in record.commits},
    )
    for event in world.faults:
        frame = event["frame"]
        things = [thing for key in ("relays", "links", "backhaul") for thing in event.get(key) or ()]
        if event["do"] not in ("kill", "pause", "cut") or len(things) != 1 or event.get("head_end"):
            continue
        around = slice(
            max(0, frame - QUIET_S * record.second), frame + LOCAL_S * record.second + record.delay
        )
        others = [each for each in world.faults if around.start <= each["frame"] < around.stop]
        others = [each for each in others if each["do"] in HARMS or each["frame"] >= frame - record.second]
        if len(others) > 1 or frame not in range(record.first + record.second, record.last - record.delay):
            continue
        epochs = np.unique(running[frame : around.stop]).tolist()
        # A plan that was on its way already may take a layer for reasons of its own.
        earlier = [e for e in np.unique(running[frame - record.second : around.stop])[1:] if e % 2]
        if (
            any(committed.get(epoch, 0) <= frame for epoch in earlier)
            or not set(epochs) <= record.plans.keys()
        ):
            continue
        if (
            world.majority[around].all()
            and world.head_end_live[around].all()
            and not world.loss[:, around].any()
            and not world.throttled[:, around].any()
        ):
            yield frame, _far(record, world, frame, [record.plans[epoch] for epoch in epochs])


def _far(record, world, frame, plans):
    tree = record.tree(plans[0])
    before, after = (
        record.flood(world.live[:, at], tree & world.usable[:, at], cabled=record.is_gateway[:, at])
        for at in (frame - 1, frame)
    )
    hit = (before & ~after) | world.struck[:, frame] & world.live[:, frame - 1]
    district = hit | ((record.link_number[hit] >= 0) | (record.backhaul_number[hit] >= 0)).any(0)
    for plan in (plan for plan in plans[1:] if record.layers_sent(plan).max() > 1):  # A rescue is no repair.
        district |= _paths(record, plan)[hit].any(0) & (
            record.layers_sent(plan) > record.layers_sent(plans[0])
        )
    return after & ~district & ~record.interferes[district].any(0)


def _paths(record, plan):
    """[relay, other]: whether the other is the relay itself, or above it in the tree."""
    paths = np.eye(len(record.names), dtype=bool)
    for relay, name in enumerate(record.names):
        while (name := plan["relays"].get(name, {}).get("parent")) and not paths[relay, record.index[name]]:
            paths[relay, record.index[name]] = True
    return paths
