"""When drawn bursts blocked a link for over 1 s, which counts as a cut for that time.

The air cuts time into stretches of `burst_ms`, and blocks a link for whole stretches. So two receptions that
were lost at most `burst_ms` apart, and not to a collision, prove that it was blocked all the while. A longer
silence proves nothing, and a packet that got through ends the block. Two directions that lose alike are
blocked together, so each speaks for the other. Otherwise each stands alone.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import WEAK_LOSS, Link, Mesh
from lanterncast.system.native import native
from lanterncast.tools.audit.spans import Span, lasting, union
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.weather import Weather
from lanterncast.tools.audit.window import Losses, Sent

BLOCKED_S = 1.0

_FIRST, _LAST, _REACH = range(3)
"""Of a run of losses, in slots: its first, its last or -1, and how much later the next may come."""
_FROM, _UP, _DOWN, _ALIKE = range(4)
"""Of a period of a link's weather: its first frame, each direction's reach, and whether they lose alike."""


class BurstCheck:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._slot_ms = mesh, mesh.radio.frame_ms / mesh.radio.slots
        self._longest = self._slots_in(BLOCKED_S * 1000)
        self._open: dict[Link, Ints] = {}
        """The runs of each direction, for the links whose last reception was lost."""
        self._ended: dict[Link, list[Span]] = defaultdict(list)

    def check(self, sent: Sent, losses: Losses, is_clear: NDArray[np.bool_], weather: Weather) -> None:
        """`is_clear` marks the packets that met no collision. On backhaul, a loss's hearer is its `to`."""
        span = int(sent.frame[0]), int(sent.frame[-1])
        links = [ends for ends in weather.bursty if ends in self._open or weather.has_bursts(ends, span)]
        if not links:
            return
        periods, firsts, runs = list[tuple[int, ...]](), [], np.full((len(links), 2, 3), -1)
        for at, ends in enumerate(links):
            firsts.append(len(periods))
            periods.append((0, 0, 0, True))
            for frame, (up, down, up_ms, down_ms) in weather.during(ends, span):
                periods.append(
                    (frame, *map(self._slots_in, (up_ms, down_ms)), (up, up_ms) == (down, down_ms))
                )
            periods.append((2**62, 0, 0, True))
            runs[at] = self._open.get(ends, -1)
        ways = [
            (ends[down], ends[1 - down], at, down, is_backhaul(ends))
            for at, ends in enumerate(links)
            for down in (0, 1)
        ]
        table = np.array(sorted(ways), np.int64)
        starts = np.searchsorted(table[:, 0], range(len(self._mesh.relays) + 1))
        ended = _follow(
            (sent.frame, sent.slot, sent.relay, sent.to, sent.first_loss),
            is_clear,
            (losses.hearer, losses.following),
            (starts, table),
            (np.array(periods, np.int64), np.array(firsts, np.int64)),
            runs,
            self._mesh.radio.slots,
            self._longest,
        )
        for at, first, last in ended.tolist():
            self._ended[links[at]].append(self._span(first, last))
        self._open = {links[at]: runs[at] for at in np.flatnonzero((runs[:, :, _LAST] >= 0).any(axis=1))}

    def take_blocks(self) -> dict[Link, list[Span]]:
        """Hands over those that have ended since it was last asked, and the others as they stand."""
        found, self._ended = dict(self._ended), defaultdict(list)
        for ends, runs in self._open.items():
            for first, last, _ in runs.tolist():
                if last - first > self._longest:
                    found.setdefault(ends, []).append(self._span(first, last))
        return found

    def _span(self, first: int, last: int) -> Span:
        return first // self._mesh.radio.slots, last // self._mesh.radio.slots + 1

    def _slots_in(self, length_ms: float) -> int:
        """Returns the most slots that last no longer."""
        slots = round(length_ms / self._slot_ms)
        return slots - (slots * self._slot_ms > length_ms)


def that_matter(blocks: Mapping[Link, list[Span]], weather: Weather) -> dict[Link, list[Span]]:
    """A block changes nothing for a link that is not even weak."""

    def matters(ends: Link, span: Span) -> bool:
        return any(loss.rate <= WEAK_LOSS for _, _, loss in lasting(weather.during(ends, span)))

    found = {
        ends: [span for span in union(own) if matters(ends, span)] for ends, own in sorted(blocks.items())
    }
    return {ends: spans for ends, spans in found.items() if spans}


@native
def _follow(
    sent: tuple[Ints, Ints, Ints, Ints, Ints],
    is_clear: NDArray[np.bool_],
    losses: tuple[Ints, Ints],
    ways: tuple[Ints, Ints],
    weather: tuple[Ints, Ints],
    runs: Ints,
    slots: int,
    longest: int,
) -> Ints:
    """Carries the `runs` on. Returns the link, first slot and last slot of each long one that has ended."""
    (frame, slot, relay, to, first_loss), (hearer, following) = sent, losses
    (starts, table), (periods, period_of) = ways, weather
    most = 2 * len(runs) * (2 + min(len(frame), (frame[-1] + 1 - frame[0]) * slots // longest))
    ended = np.empty((min(most, 2 * len(runs) + 2 * len(hearer)), 3), np.int64)
    count, deaf_to = 0, np.full(len(starts), -1)
    for row in range(len(frame)):
        sender = relay[row]
        if starts[sender] == starts[sender + 1] or not is_clear[row]:
            continue
        loss, now = first_loss[row], frame[row] * slots + min(slot[row], slots - 1)
        while loss >= 0:
            deaf_to[hearer[loss]], loss = row, following[loss]
        for way in range(starts[sender], starts[sender + 1]):
            listener, link, down = table[way, 1], table[way, 2], table[way, 3]
            if to[row] != (listener if table[way, 4] else -1):
                continue
            while periods[period_of[link] + 1, _FROM] <= frame[row]:
                period_of[link] += 1
            period, is_lost = period_of[link], deaf_to[listener] == row
            for side in range(2):
                if side != down and not periods[period, _ALIKE]:
                    continue
                first, last = runs[link, side, _FIRST], runs[link, side, _LAST]
                if last < 0 or not is_lost or now - last > runs[link, side, _REACH]:
                    if last - first > longest:
                        ended[count, 0], ended[count, 1], ended[count, 2] = link, first, last
                        count += 1
                    runs[link, side, _FIRST] = now
                runs[link, side, _LAST] = now if is_lost else -1
                runs[link, side, _REACH] = periods[period, _UP + down]
    return ended[:count]
