"""What one link loses, as its listener measures it, and when that is news.

Senders count their packets, so the listener knows how many it missed, and in how many runs. Packets that are
lost together are one piece of evidence, so bursts make a measurement less sure. They also need more slots
than their share of the time, since the sender must catch up after each.

Invariant: bursts alone never put a link's report past the usable loss, unless they surely take that much.
"""

import math

from lanterncast.model.mesh import USABLE_LOSS, Radio
from lanterncast.protocol.mac.layout import HEADER
from lanterncast.protocol.messages.cable import LinkState

SILENT_BEATS, RARE_SILENCE = 4, 1e-5
"""No lossless link misses so many packets in a row. With loss it takes as many as chance so rarely misses."""
MEMORY_S, LEAST_MEMORY_PACKETS = 1.5, 100
LEAST_CHANGE, LEAST_CHANGE_SHARE, SIGMAS = 0.005, 0.2, 3
"""A rate is news if it has moved by all of these."""
NEWS_EVERY_S = 0.6
LEAST_PACKETS = 64
"""A report on fewer only takes the last one back, and another follows."""
BURST_SIGMAS = 1.5
"""Bursts count as the loss of a second that is so much worse than the usual."""
MISSING_RUNS = 9
"""A loss has ended once so many runs of it should have come, and none has. Chance does that once in 8,000."""
LONG_MEMORY_S, BURSTY_RUN = 20.0, 2
"""A second holds too few bursts to tell what they take. Their runs are so many times as long as chance's."""
COUNTS = 1 << HEADER.widths["number"]
"""A sender's count wraps after so many packets."""


class Sample:
    __slots__ = ("frames", "missed", "packets", "runs")

    def __init__(self) -> None:
        self.packets = self.missed = self.runs = self.frames = 0.0
        """The second are among the first."""

    @property
    def loss(self) -> float:
        return self.missed / self.packets if self.packets else 0

    @property
    def run(self) -> float:
        """How many packets are missed together."""
        return self.missed / self.runs if self.runs else 1

    def add(self, other: "Sample", kept: float) -> None:
        self.packets, self.missed = kept * self.packets + other.packets, kept * self.missed + other.missed
        self.runs, self.frames = kept * self.runs + other.runs, kept * self.frames + other.frames


def _doubt(loss: float, run: float, packets: float) -> float:
    return SIGMAS * math.sqrt(loss * (1 - loss) * max(1.0, 2 * run * (1 - loss) - 1) / (packets + 1))


def _in_order(one: float, other: float) -> tuple[float, float]:
    return min(one, other), max(one, other)


def beats_at(loss: float) -> int:
    """Random loss does not miss so many packets in a row."""
    return SILENT_BEATS + (int(math.log(RARE_SILENCE, min(loss, 0.95)) * min(1, 20 * loss)) if loss else 0)


class LinkLoss:
    __slots__ = (
        "_clear",
        "_due_runs",
        "_frame_ms",
        "_long",
        "_long_clear_frames",
        "_recent",
        "_said",
        "_said_frames",
        "_said_packets",
        "beats",
        "latest",
        "loss",
    )

    def __init__(self, radio: Radio) -> None:
        self.latest = Sample()
        """Since the last review. The caller adds to it."""
        self.loss, self.beats, self._said_packets = 0.0, SILENT_BEATS, 0.0
        self._frame_ms, self._recent, self._said, self._said_frames = radio.frame_ms, Sample(), 0.0, 0
        self._clear, self._due_runs = 0.0, 0.0
        """The packets since the last loss, and the runs for each packet until then."""
        self._long, self._long_clear_frames = Sample(), 0
        """From just before its loss began, until that has ended for half of `LONG_MEMORY_S`."""

    @property
    def bursty_loss(self) -> float:
        """The share that it has lost over `LONG_MEMORY_S`, if that came in bursts, or else 0."""
        long = self._long
        return long.loss if long.run * (1 - long.loss) > BURSTY_RUN else 0.0

    def unwrapped(self, missed: int, runs: int, run_frames: int) -> int:
        """With the wraps of the count that the longest run hid, at the sender's recent pace.

        If the count has hardly moved, the sender is likelier to have been silent.
        """
        recent = self._recent
        if missed - runs < self.beats or not recent.frames:
            return missed
        expected = (run_frames - 1) * recent.packets / recent.frames
        return missed + COUNTS * max(0, round((expected - missed) / COUNTS))

    def review(self, frames: int) -> bool:
        """Takes in the last so many frames, and says whether there is news. A sudden change ends the past.

        A loss past the usable is news again whenever its sample has doubled, which makes it surer.
        """
        latest, recent = self.latest, self._recent
        kept = math.exp(-frames / round(MEMORY_S * 1000 / self._frame_ms))
        kept = min(1.0, max(kept, LEAST_MEMORY_PACKETS / (recent.packets + 1)))
        latest.frames, self.latest = float(frames), Sample()
        self._said_frames += frames
        if latest.missed or self._long.missed:
            self._remember(latest, frames)
        if not (latest.missed or recent.missed or self._said):
            recent.add(latest, kept)
            return False
        low, high = _in_order(latest.loss, self.loss)
        sudden = high - low > max(
            low, 2 * _doubt(min(high, 0.5), max(latest.run, recent.run), latest.packets)
        )
        recent.add(latest, 0 if sudden else kept)
        if latest.missed:
            self._clear, self._due_runs = 0.0, recent.runs / recent.packets
        else:
            self._clear += latest.packets
        if recent.missed < LEAST_CHANGE or self._clear * self._due_runs > MISSING_RUNS:
            recent.missed = recent.runs = 0.0
        self.loss = recent.loss
        self.beats = beats_at(self.loss)
        is_scant = max(recent.packets, self._said_packets) < LEAST_PACKETS
        if is_scant or self._said_frames < round(NEWS_EVERY_S * 1000 / self._frame_ms):
            return False
        low, high = _in_order(self._cost(), self._said)
        moved = high - low > max(
            max(LEAST_CHANGE, LEAST_CHANGE_SHARE * high),
            _doubt(max(self.loss, (low + high) / 2), 1, recent.packets),
        )
        return moved or (low > USABLE_LOSS and recent.packets > 2 * self._said_packets)

    def _remember(self, latest: Sample, frames: int) -> None:
        memory_frames = LONG_MEMORY_S * 1000 / self._frame_ms
        if not self._long.missed:
            self._long.packets = self._recent.packets
        self._long.add(latest, math.exp(-frames / memory_frames))
        self._long_clear_frames = 0 if latest.missed else self._long_clear_frames + frames
        if 2 * self._long_clear_frames > memory_frames:
            self._long = Sample()

    def report(self) -> LinkState:
        cost, self._said_frames, self._said_packets = self._cost(), 0, self._recent.packets
        if self._said_packets >= LEAST_PACKETS:
            self._said = cost
        return LinkState(cost, round(self._said_packets))

    def _cost(self) -> float:
        """The random loss that would need as many slots."""
        recent, loss = self._recent, self.loss
        if not 0 < loss < 2.5 * USABLE_LOSS:
            return min(loss, 0.99)
        seconds = recent.frames * self._frame_ms / 1000
        by_chance = (1 + SIGMAS * math.sqrt(loss / max(1.0, recent.runs))) / (1 - loss)
        burst_s = max(0.0, recent.run - by_chance) * seconds / recent.packets
        spread = math.sqrt(loss * (1 - loss) * burst_s)
        return min(loss + BURST_SIGMAS * spread, max(USABLE_LOSS, loss - SIGMAS * spread))
