"""When drawn bursts blocked a link for over 1 s, which counts as a cut for that time.

The air cuts time into stretches of `burst_ms`, and blocks a link for whole stretches. So two receptions that
were lost at most `burst_ms` apart, and not to a collision, prove that it was blocked all the while. A longer
silence proves nothing, and a packet that got through ends the block.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from lanterncast.audit.collisions import CollisionCheck
from lanterncast.audit.extent import Extent
from lanterncast.audit.report import Findings
from lanterncast.audit.spans import Span, intersect, lasting, union
from lanterncast.audit.tables import Ints
from lanterncast.audit.window import Sent
from lanterncast.model.mesh import Link, Mesh

BLOCKED_S = 1.0

Bursts = list[tuple[int, dict[Link, float]]]
"""From each frame on, the `burst_ms` of each link that loses in bursts."""
Suspect = tuple[Link, int, int]
"""A link, and a first frame and an end."""


def blocked_links(extent: Extent, mesh: Mesh, bursts: Bursts) -> dict[Link, list[Span]]:
    radio, blocked = mesh.radio, defaultdict(list)
    starts, slot_ms = [frame for frame, _ in bursts], radio.frame_ms / radio.slots
    for ends, (slot_number, drawn) in _transmissions(extent, mesh, _suspects(extent, mesh, bursts)).items():
        period = np.searchsorted(starts, slot_number // radio.slots, side="right") - 1
        burst_ms = np.array([lengths.get(ends, 0) for _, lengths in bursts])[period]
        joined = drawn[:-1] & drawn[1:] & (np.diff(slot_number) * slot_ms <= burst_ms[:-1])
        firsts, lasts = np.flatnonzero(np.diff(joined > 0, prepend=False, append=False)).reshape(-1, 2).T
        for first, last in zip(slot_number[firsts].tolist(), slot_number[lasts].tolist(), strict=True):
            if (last - first) * slot_ms > BLOCKED_S * 1000:
                blocked[ends].append((first // radio.slots, last // radio.slots + 1))
    return {ends: union(spans) for ends, spans in blocked.items()}


def _suspects(extent: Extent, mesh: Mesh, bursts: Bursts) -> list[Suspect]:
    """What `lost` alone allows, in whole frames. It spares most records a second reading of `sent`."""
    radio, table, size = mesh.radio, extent.tables["lost"], len(mesh.relays)
    limit, found = radio.frames(BLOCKED_S), defaultdict(list)
    for since, until, lengths in lasting(bursts):
        if not lengths:
            continue
        links = sorted(lengths)
        numbers = np.array([a * size + b for a, b in links])
        reaches = np.array([int(lengths[ends] / radio.frame_ms) + 1 for ends in links])
        for start, end in table.windows(since, until):
            lost = table.read(start, end)
            number = np.minimum(lost["relay"], lost["sender"]) * size + np.maximum(
                lost["relay"], lost["sender"]
            )
            at = np.searchsorted(numbers, number).clip(max=len(links) - 1)
            at, frame = np.divmod(np.unique((at << 32 | lost["frame"])[numbers[at] == number]), 1 << 32)
            begins = (np.diff(at, prepend=-1) > 0) | (np.diff(frame, prepend=0) > reaches[at])
            at, first, last = at[begins], frame[begins], frame[np.roll(begins, -1)] + reaches[at[begins]]
            may_go_on = (first <= start + reaches.max()) | (last >= end)
            for run in np.flatnonzero(may_go_on | (last - first >= limit)).tolist():
                found[links[at[run]]].append((int(first[run]), int(last[run])))
    return [(ends, a, b) for ends, spans in found.items() for a, b in union(spans) if b - a >= limit]


def _transmissions(extent: Extent, mesh: Mesh, suspects: list[Suspect]) -> dict[Link, Ints]:
    """For each link, when either end sent with no collision, in slots, and whether the other lost it."""
    parts, table = defaultdict(list), extent.tables["sent"]
    for span in intersect(union((start, end) for _, start, end in suspects), extent.air):
        for start, end in table.windows(*span):
            here = [suspect for suspect in suspects if suspect[1] < end and start < suspect[2]]
            for ends, part in _in_window(extent, mesh, (start, end), here):
                parts[ends].append(part)
    return {ends: np.unique(np.concatenate(own, axis=1), axis=1) for ends, own in parts.items()}


def _in_window(
    extent: Extent, mesh: Mesh, window: Span, suspects: list[Suspect]
) -> Iterator[tuple[Link, Ints]]:
    slots, size, unheeded = mesh.radio.slots, len(mesh.relays), Findings(mesh)  # the main pass reports
    sent = Sent.of(extent.tables["sent"].read(*window), mesh, unheeded)
    if not len(sent.frame):
        return
    lost = extent.tables["lost"].read(*window)
    losses = np.sort(((lost["frame"] * slots + lost["slot"]) * size + lost["sender"]) * size + lost["relay"])
    losses = np.append(losses, np.iinfo(np.int64).max)
    clear = ~CollisionCheck(mesh, unheeded).check(sent)
    frame, relay, slot_number = sent.frame[clear], sent.relay[clear], (sent.frame * slots + sent.slot)[clear]
    for (a, b), start, end in suspects:
        low, high = np.searchsorted(frame, (start, end))
        rows = low + np.flatnonzero((relay[low:high] == a) | (relay[low:high] == b))
        reception = (slot_number[rows] * size + relay[rows]) * size + (a + b - relay[rows])
        yield (a, b), np.stack([slot_number[rows], losses[np.searchsorted(losses, reception)] == reception])
