"""When drawn bursts blocked a link for over 1 s, which counts as a cut for that time.

The air cuts time into stretches of `burst_ms`, and blocks a link for whole stretches. So two receptions that
were lost at most `burst_ms` apart, and not to a collision, prove that it was blocked all the while. A longer
silence proves nothing, and a packet that got through ends the block. Two directions that lose alike are
blocked together, so each speaks for the other. Otherwise each stands alone.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import WEAK_LOSS, Link, Mesh
from lanterncast.tools.audit.collisions import CollisionCheck
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.report import Findings
from lanterncast.tools.audit.spans import Span, intersect, lasting, touches, union
from lanterncast.tools.audit.tables import Ints, pick
from lanterncast.tools.audit.window import Sent

BLOCKED_S = 1.0


class LinkLoss(NamedTuple):
    """How a link loses: up is from its lower relay to its higher, and down the reverse."""

    up: float
    down: float
    up_burst_ms: float
    down_burst_ms: float

    @property
    def burst_ms(self) -> float:
        return max(self.up_burst_ms, self.down_burst_ms)


Weather = Mapping[Link, list[tuple[int, LinkLoss]]]
"""For each link whose loss an event has changed, how it lost from each such frame on."""
Suspect = tuple[Link, int, int]
"""A link, and a first frame and an end."""


def blocked_links(extent: Extent, mesh: Mesh, weather: Weather) -> dict[Link, list[Span]]:
    radio, blocked = mesh.radio, defaultdict(list)
    slot_ms, suspects = radio.frame_ms / radio.slots, _suspects(extent, mesh, weather)
    for ends, (slot_number, is_down, drawn) in _transmissions(extent, mesh, suspects).items():
        period = np.searchsorted([frame for frame, _ in weather[ends]], slot_number // radio.slots, "right")
        up, down, up_ms, down_ms = np.array([(0, 0, 0, 0), *(loss for _, loss in weather[ends])])[period].T
        burst_ms, alike = np.where(is_down, down_ms, up_ms), (up == down) & (up_ms == down_ms)
        for own in (alike | (is_down == 0), alike | (is_down == 1)):
            when, lost = slot_number[own], drawn[own] > 0
            joined = lost[:-1] & lost[1:] & (np.diff(when) * slot_ms <= burst_ms[own][:-1])
            for first, last in when[np.flatnonzero(np.diff(joined, prepend=False, append=False))].reshape(
                -1, 2
            ):
                if (last - first) * slot_ms > BLOCKED_S * 1000:
                    blocked[ends].append((int(first) // radio.slots, int(last) // radio.slots + 1))
    return {ends: union(spans) for ends, spans in blocked.items()}


def _suspects(extent: Extent, mesh: Mesh, weather: Weather) -> list[Suspect]:
    """What `lost` alone allows, in whole frames. It spares most records a second reading of `sent`."""
    radio, table, size = mesh.radio, extent.tables["lost"], len(mesh.relays)
    limit, found = radio.frames(BLOCKED_S), defaultdict(list)
    links = sorted(ends for ends, changes in weather.items() if any(loss.burst_ms for _, loss in changes))
    if not links:
        return []
    numbers = np.array([a * size + b for a, b in links])
    periods, period_reaches = np.array(
        [
            (at << 32 | frame, loss.burst_ms and int(loss.burst_ms / radio.frame_ms) + 1)
            for at, ends in enumerate(links)
            for frame, loss in [(0, LinkLoss(0, 0, 0, 0)), *weather[ends]]
        ],
        np.int64,
    ).T
    for start, end in table.windows(min(weather[ends][0][0] for ends in links), table.end):
        lost = table.read(start, end)
        number = np.minimum(lost["relay"], lost["sender"]) * size + np.maximum(lost["relay"], lost["sender"])
        mine = np.isin(number, numbers)
        keys = np.unique(np.searchsorted(numbers, number[mine]) << 32 | lost["frame"][mine])
        reach = period_reaches[np.searchsorted(periods, keys, side="right") - 1]
        (at, frame), reach = np.divmod(keys[reach > 0], 1 << 32), reach[reach > 0]
        begins = (np.diff(at, prepend=-1) > 0) | (np.diff(frame, prepend=0) > np.roll(reach, 1))
        at, first, last = at[begins], frame[begins], (frame + reach)[np.roll(begins, -1)]
        may_go_on = (first <= start + period_reaches.max()) | (last >= end)
        for run in np.flatnonzero(may_go_on | (last - first >= limit)).tolist():
            found[links[at[run]]].append((int(first[run]), int(last[run])))
    suspects = []
    for ends, spans in found.items():
        # A block changes nothing for a link that is not even weak.
        weak = union((a, b) for a, b, loss in lasting(weather[ends]) if max(loss.up, loss.down) <= WEAK_LOSS)
        suspects += [(ends, a, b) for a, b in union(spans) if b - a >= limit and touches(weak, (a, b))]
    return suspects


def _transmissions(extent: Extent, mesh: Mesh, suspects: list[Suspect]) -> dict[Link, Ints]:
    """For each link, when an end sent with no collision, in slots; which end; and whether it was lost."""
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
    rows, ends = extent.tables["sent"].read(*window), [relay for link, _, _ in suspects for relay in link]
    near = np.isin(rows["relay"], np.union1d(ends, mesh.interference[ends].indices)) if ends else slice(0)
    sent = Sent.of(pick(rows, near), mesh, unheeded)
    if not len(sent.frame):
        return
    lost = extent.tables["lost"].read(*window)
    losses = ((lost["frame"] * slots + lost["slot"]) * size + lost["sender"]) * size + lost["relay"]
    losses = np.append(np.sort(losses[np.isin(lost["relay"], ends)]), np.iinfo(np.int64).max)
    clear: NDArray[np.bool_] = ~CollisionCheck(mesh, unheeded).check(sent) & np.isin(sent.relay, ends)
    frame, relay, slot_number = sent.frame[clear], sent.relay[clear], (sent.frame * slots + sent.slot)[clear]
    for (a, b), start, end in suspects:
        low, high = np.searchsorted(frame, (start, end))
        rows = low + np.flatnonzero((relay[low:high] == a) | (relay[low:high] == b))
        reception = (slot_number[rows] * size + relay[rows]) * size + (a + b - relay[rows])
        drawn = losses[np.searchsorted(losses, reception)] == reception
        yield (a, b), np.stack([slot_number[rows], relay[rows] == b, drawn])
