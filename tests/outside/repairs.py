"""Each failure has an entry in report.json's `repairs`, and each outage near one is owned up to."""

from collections.abc import Iterator

import numpy as np

from .airtime import running_epoch
from .record import BACKDATED_S, USABLE_LOSS, Breach, Record, World, stretches

REPAIR_S = 3
KINDS = ("repairs", "head_end_failures", "other_failures")


def check_repairs(
    record: Record, world: World, dark: np.ndarray, slack_s: float, made: np.ndarray | None = None
) -> Iterator[Breach]:
    """A failure owns the outages of those whom it took off the running plan. Any near one may own others.

    `made[relay, frame]` is when the picture then played had left the encoder, if not the whole delay before.
    """
    failures = {
        event["frame"]
        for event in world.faults
        if record.first <= event["frame"] <= record.last
        and _is_a_failure(world, event)
        and event not in world.maintenance
    }
    if missing := failures - {repair["frame"] for repair in record.report["repairs"]}:
        yield Breach("report repairs", f"none for the failures in frames {sorted(missing)}")
    window, running, outages = (
        REPAIR_S * record.second + record.delay,
        running_epoch(record),
        _outages(record, world, dark),
    )
    entries = [entry for kind in KINDS for entry in record.report.get(kind, ())]

    def owned(start, end, frames):
        longest_s = max((entry["outage_s"] for entry in entries if entry["frame"] in frames), default=0)
        return longest_s >= (end - start) / record.second - slack_s

    for frame in sorted(failures - missing):
        unfed = _unfed_from(record, world, record.plans.get(running[frame]), frame)
        for relay, start, end in outages:
            if not world.reachable[relay, frame] or end <= frame or start >= frame + window:
                continue
            left = start - record.delay if made is None else made[relay, start - 1]
            after = abs(left - frame) if record.delay else start - frame
            if unfed[relay] and after < BACKDATED_S * record.second:
                honest = owned(start, end, [frame])
            else:
                honest = start < frame or owned(start, end, range(start - window + 1, end))
            if not honest:
                what = f"leaves out {record.names[relay]}'s outage in frames {start} to {end}"
                yield Breach("report repairs", f"that of frame {frame} {what}")
                break


def _outages(record, world, dark):
    """Not the end of an earlier failure's darkness, nor a picture's 1 s of waiting that a later one ends."""
    return [
        (relay, max(start, record.first), min(end, record.last + 1))
        for relay in set(record.home.values())
        for start, end in stretches(world.reachable[relay] & dark[relay] & record.has_viewers[relay]).tolist()
        if not dark[relay, start - 1]
        and (world.reachable[relay, end : end + 1].all() or end - start > record.second)
    ]


def _unfed_from(record, world, plan, frame):
    """The relays to which this plan's senders could bring the base layer until that frame, and no longer."""
    sends = record.layers_by_way(plan or {"relays": {}}) > 0
    before, after = world.reached(frame - 1, sends), world.reached(frame, sends)
    return before & ~after


def _is_a_failure(world, event):
    if event["do"] in ("loss", "throttle"):
        before, after = world.usable[world.links_of(event), event["frame"] - 1 : event["frame"] + 1].T
        return event.get("rate", 1) > float(USABLE_LOSS) and (before & ~after).any()
    return event["do"] in ("kill", "pause", "cut") and any(map(event.get, ("relays", "links", "backhaul")))
