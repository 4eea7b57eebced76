"""Every loss needs a cause in the record, since a loss excuses what it may have cost.

On the air that is a collision, or a rate of loss in that direction. On backhaul it may also be a cut, a far
end that is down or starting, or a link that is full.

A rate explains only as many losses as it could have drawn. Each direction has a score, Page's cumulative sum:
the logarithm of how much likelier its latest draws are under `WORSE_ODDS` than under its rate. A packet is a
draw, or in bursts a stretch of `burst_ms` is. One that is not on record as lost counts as heard, even if
nobody listened, which only lowers the score. So a sound draw passes `MOST_SCORE` with a chance under 1e-15.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Link, Mesh, Radio
from lanterncast.system.native import native, native_borrowing
from lanterncast.tools.audit.backhaul import BackhaulCheck
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.spans import FOREVER, Span, touches
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.weather import Weather
from lanterncast.tools.audit.window import ON_AIR, Losses, Sent

NEAR_S = 1.0
"""A rate of loss explains one so long before or after it. Packets are on their way, and events are noted."""
SPEAKS_EVERY_FRAMES = 8
"""A relay that was silent for longer may have been restarting."""
AHEAD_S = 10
"""The weather is read for so long ahead, since a large city has more links than a window has frames."""
WORSE_ODDS, MOST_SCORE = 4, 35

Floats = NDArray[np.float64]

_ROW, _HEARER, _WAY, _COUNT = range(4)
"""Of a loss: its packet, who lost it, its way or -1, and how many packets that way had been sent by then."""
_SCORE, _LAST, _UNIT = range(3)
"""Of a way: its score, and its last lost draw, as a count of packets or as a time if bursts have a length."""
_FROM, _RATE, _BURST = 0, 1, 3
"""Of a period of a link's weather: its first frame, and then `LinkLoss`."""
_EXPLAINED, _NO_CAUSE, _TOO_MANY = range(3)


class Weighed(NamedTuple):
    lost: Ints
    verdicts: Ints
    scores: Floats
    """Of each way, after these losses."""
    weather: tuple[Floats, Ints]


class CauseCheck:
    def __init__(self) -> None:
        self._links: list[Link] = []
        self._read_from: tuple[Weather, int] | None = None
        self._read_span = 0, 0

    def _take_mesh(self, mesh: Mesh) -> None:
        """A way is twice its link's position, and one more if it leads down."""
        self._links = [*mesh.links, *(each.name for each in mesh.backhaul)]
        senders, size = np.array(self._links, np.int64).reshape(-1, 2), len(mesh.relays)
        is_across = np.arange(senders.size) >= 2 * len(mesh.links)
        keys = (senders.ravel() * 2 + is_across) * size + senders[:, ::-1].ravel()
        order = np.argsort(keys)
        self._ways = np.searchsorted(keys[order], np.arange(2 * size + 1) * size), keys[order] % size, order
        self._counts = np.zeros(size, np.int64), np.zeros(len(keys), np.int64)
        """The packets sent so far, by sender on the air and by way on backhaul."""
        self._scores, self._read_from = np.zeros((len(keys), 3)), None

    def weigh(
        self, sent: Sent, losses: Losses, is_clear: NDArray[np.bool_], evidence: Evidence
    ) -> Weighed | None:
        """Judges a window's losses by the weather alone, so it may run beside the other checks.

        `is_clear` marks the packets that met no collision, no cut backhaul and no dead far end.
        """
        extent, mesh = evidence.extent, evidence.mesh
        if extent.info.version < 2 or not (mesh.links or mesh.backhaul):
            return None
        if len(self._links) != len(mesh.links) + len(mesh.backhaul):
            self._take_mesh(mesh)
        packets = sent.relay, sent.to, sent.first_loss
        chains, lost = (losses.hearer, losses.following), np.empty((len(losses.hearer), 4), np.int64)
        lost = lost[: _each_loss(packets, is_clear, chains, self._ways, self._counts, lost)]
        near = mesh.radio.frames(NEAR_S)
        span = int(sent.frame[0]) - near, int(sent.frame[-1]) + near
        is_unknown = touches(extent.lacking("events.jsonl"), span) or span[0] < extent.info.joined_at - near
        if is_unknown or not len(lost):
            return None
        weather = self._periods(evidence.events.weather, span, mesh.radio.frames(AHEAD_S))
        return self._weighed(lost, sent, weather, mesh.radio)

    def _weighed(self, lost: Ints, sent: Sent, weather: tuple[Floats, Ints], radio: Radio) -> Weighed:
        times, scores, near = (sent.frame, sent.slot), self._scores.copy(), radio.frames(NEAR_S)
        verdicts = _judge(lost, times, weather, scores, near, radio.slots, float(radio.frame_ms))
        return Weighed(lost, verdicts, scores, weather)

    def settle(
        self, weighed: Weighed, sent: Sent, backhaul: BackhaulCheck, evidence: Evidence, findings: Findings
    ) -> None:
        """Reports the losses that backhaul does not excuse. Call it before the next window is weighed."""
        mesh = evidence.mesh
        if (is_excused := _excused(weighed.lost, weighed.verdicts, sent, backhaul, evidence)).any():
            weighed = self._weighed(weighed.lost[~is_excused], sent, weighed.weather, mesh.radio)
        lost, verdicts, self._scores, _ = weighed
        blamed = np.flatnonzero(verdicts)
        rows, firsts = np.unique(lost[blamed, _ROW], return_index=True)

        def what(row: int) -> str:
            loss = blamed[firsts[np.searchsorted(rows, row)]]
            hearer = mesh.relays[lost[loss, _HEARER]].id
            why = "with no cause" if verdicts[loss] == _NO_CAUSE else "among more than its rate can explain"
            return f"what it sent {sent.where(row, mesh)} is on record as lost to {hearer}, {why}"

        sent.report(findings, Clause.CAUSELESS_LOSS, rows, what)

    def _periods(self, weather: Weather, span: Span, ahead_frames: int) -> tuple[Floats, Ints]:
        """Returns the periods of all links, and the position of each link's first."""
        start, end = self._read_span
        if self._read_from != (weather, weather.notes) or span[0] < start or span[1] > end:
            self._read_from, self._read_span = (weather, weather.notes), (span[0], span[1] + ahead_frames)
            periods, firsts = list[tuple[float, ...]](), []
            for link in self._links:
                firsts.append(len(periods))
                periods += [(frame, *loss) for frame, loss in weather.throughout(link, self._read_span)]
                periods.append((FOREVER, 0, 0, 0, 0))
            self._read = np.array(periods, np.float64), np.array(firsts, np.int64)
        return self._read


def _excused(
    lost: Ints, verdicts: Ints, sent: Sent, backhaul: BackhaulCheck, evidence: Evidence
) -> NDArray[np.bool_]:
    """Which losses backhaul may have had for another cause. Only ways that have been blamed are asked."""
    is_excused, blamed = np.zeros(len(lost), np.bool_), lost[verdicts != _EXPLAINED]
    for way in np.unique(blamed[sent.to[blamed[:, _ROW]] != ON_AIR, _WAY]):
        rows = lost[own := np.flatnonzero(lost[:, _WAY] == way), _ROW]
        was_up = _was_up(int(sent.to[rows[0]]), sent.frame[rows], sent)
        is_excused[own] = ~was_up | backhaul.may_be_full(sent, rows, evidence)
    return is_excused


def _was_up(relay: int, frames: Ints, sent: Sent) -> NDArray[np.bool_]:
    """Whether it sent something just before and just after. A radio is off for a time after its start."""
    spoke = np.concatenate([[-(2**40)], sent.frame[sent.relay == relay], [2**40]])
    before, after = spoke[np.searchsorted(spoke, frames) - 1], spoke[np.searchsorted(spoke, frames, "right")]
    is_up: NDArray[np.bool_] = after - before <= SPEAKS_EVERY_FRAMES
    return is_up


@native_borrowing
def _way(ways: tuple[Ints, Ints, Ints], sender: int, is_across: bool, hearer: int) -> int:
    """Returns -1 if no such link joins them."""
    starts, hearers, numbers = ways
    low, end = starts[2 * sender + is_across], starts[2 * sender + is_across + 1]
    high = end
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if hearers[middle] < hearer else (low, middle)
    return int(numbers[low]) if low < end and hearers[low] == hearer else -1


@native_borrowing
def _each_loss(
    sent: tuple[Ints, Ints, Ints],
    is_clear: NDArray[np.bool_],
    losses: tuple[Ints, Ints],
    ways: tuple[Ints, Ints, Ints],
    counts: tuple[Ints, Ints],
    lost: Ints,
) -> int:
    """Writes a line for each loss of a clear packet, and returns how many. It carries `counts` on."""
    (relay, to, first_loss), (hearer, following), (on_air, across) = sent, losses, counts
    found = 0
    for row in range(len(relay)):
        is_across, sender = to[row] != ON_AIR, relay[row]
        tally, at = (across, _way(ways, sender, True, to[row])) if is_across else (on_air, sender)
        tally[at] += 1
        loss = first_loss[row] if is_clear[row] else -1
        while loss >= 0:
            lost[found, _ROW], lost[found, _HEARER], lost[found, _COUNT] = row, hearer[loss], tally[at]
            lost[found, _WAY] = _way(ways, sender, is_across, hearer[loss])
            found, loss = found + 1, following[loss]
    return found


@native
def _judge(
    lost: Ints,
    times: tuple[Ints, Ints],
    weather: tuple[Floats, Ints],
    scores: Floats,
    near: int,
    slots: int,
    frame_ms: float,
) -> Ints:
    """Returns a verdict on each loss, by the highest rate that is `near` it. It carries `scores` on."""
    (frames, slot), (periods, firsts) = times, weather
    verdicts, firsts = np.full(len(lost), _NO_CAUSE), firsts.copy()
    for loss in range(len(lost)):
        row, way = lost[loss, _ROW], lost[loss, _WAY]
        if way < 0:
            continue
        while periods[firsts[way // 2] + 1, _FROM] <= frames[row] - near:
            firsts[way // 2] += 1
        period, rate, unit, is_mixed = firsts[way // 2], 0.0, 0.0, False
        while periods[period, _FROM] <= frames[row] + near:
            if periods[period, _RATE + way % 2] > 0:
                length = periods[period, _BURST + way % 2] / frame_ms
                is_mixed |= rate > 0 and length != unit
                rate, unit = max(rate, periods[period, _RATE + way % 2]), length
            period += 1
        if not rate:
            continue
        verdicts[loss] = _EXPLAINED
        now = frames[row] + min(slot[row], slots) / slots if unit else float(lost[loss, _COUNT])
        last, score = scores[way, _LAST], scores[way, _SCORE]
        if is_mixed or unit != scores[way, _UNIT]:
            score = 0.0
        elif now - last <= (unit and unit + 1):  # It may be the same draw.
            continue
        else:
            heard = math.floor(now / unit) - math.floor(last / unit) - 1 if unit else now - last - 1
            cost = math.log1p((WORSE_ODDS - 1) * rate)
            score = max(score - heard * cost, 0.0) + math.log(WORSE_ODDS) - cost
        if score > MOST_SCORE:
            verdicts[loss], score = _TOO_MANY, 0.0
        scores[way, _SCORE], scores[way, _LAST], scores[way, _UNIT] = score, now, unit
    return verdicts
