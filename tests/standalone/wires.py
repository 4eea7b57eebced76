"""One direction of a real IP link: delay, jitter, reordering, loss, a queue, and somebody's TCP."""

import heapq
import math
from dataclasses import dataclass, field

HEADER_BYTES, TCP_BYTES = 48, 1500
HYSTART_S = 0.016


class Download:
    """CUBIC, as in RFC 9438. With `hystart` its slow start ends as a queue begins, as Linux's does."""

    def __init__(self, now_s, hystart=True):
        self._hystart = hystart
        self.window, self.acks = 10.0, [(now_s, False, False)]
        """Each has its time, whether it ends a packet's flight, and whether that was lost."""
        self.flying, self._peak, self._cut_s, self._calm_s = 0, math.inf, 0.0, 0.0

    def hear(self, now_s, was_lost, queue_s, trip_s):
        self.flying -= 1
        if was_lost and now_s >= self._calm_s:
            self._peak, self._cut_s, self._calm_s = self.window, now_s, now_s + queue_s + trip_s
            self.window = max(2, 0.7 * self.window)
        elif self._peak == math.inf and self._hystart and queue_s > HYSTART_S:
            self._peak, self._cut_s = self.window, now_s - (0.75 * self.window) ** (1 / 3)
        elif self._peak == math.inf:
            self.window += 1
        else:
            wanted = self._peak + 0.4 * (now_s - self._cut_s - (0.75 * self._peak) ** (1 / 3)) ** 3
            self.window += max(0.5, min(wanted - self.window, self.window / 2)) / self.window


@dataclass
class Wire:
    ms: float = 0.2
    jitter_ms: float = 0
    reorders: bool = False
    loss: float = 0
    burst_ms: float = 0
    mbps: float = 100
    queue_ms: float = 50
    download: Download | None = None
    sent_bytes: int = 0
    _free_s: float = field(default=0, repr=False)
    _last_s: float = field(default=0, repr=False)
    _burst: tuple = field(default=(0, False), repr=False)

    def carry(self, dice, now_s, size):
        """Returns when the packet arrives, or None."""
        self._serve_download(now_s)
        self.sent_bytes += size + HEADER_BYTES
        if now_s >= self._burst[0]:
            self._burst = now_s + self.burst_ms / 1000, dice.random() < self.loss
        if self._burst[1] or (at_s := self._queue(now_s, size + HEADER_BYTES)) is None:
            return None
        at_s += (self.ms + dice.uniform(0, self.jitter_ms)) / 1000
        self._last_s = max(at_s, self._last_s)
        return at_s if self.reorders else self._last_s

    def _queue(self, now_s, size):
        if self._free_s - now_s > self.queue_ms / 1000:
            return None
        self._free_s = max(self._free_s, now_s) + size * 8e-6 / self.mbps
        return self._free_s

    def _serve_download(self, until_s):
        while (tcp := self.download) and tcp.acks[0][0] <= until_s:
            now_s, is_real, was_lost = heapq.heappop(tcp.acks)
            if is_real:
                tcp.hear(now_s, was_lost, max(0, self._free_s - now_s), self._trip_s)
            while tcp.flying < tcp.window:
                is_lost = self._queue(now_s, TCP_BYTES) is None
                heapq.heappush(tcp.acks, (self._free_s + self._trip_s, True, is_lost))
                tcp.flying += 1

    @property
    def _trip_s(self):
        return 0.02 + 2 * self.ms / 1000
