"""Passing the clock's *rate* down a mesh that has just booted.

Until a relay knows its rate, every frame for which it holds the time adds its whole drift to the bound, so
time crosses only a few such relays. `clock` measures the rate against the copied time, whose own error makes
that slow. A relay that has just begun to send therefore also says how it corrects its oscillator. Its
neighbours undo that, compare the two bare oscillators with only reading noise between them, and add its rate.

Invariant: two readings are compared only if they come from one life of the sender, so from one oscillator.
"""

import math
from struct import Struct

from lanterncast.mac.radio import EVERYONE, HEARD
from lanterncast.model.mesh import Radio
from lanterncast.relay.clock import NOISE_BOUND_NS, Clock, wander_bound
from lanterncast.wire.notes import WELCOME, nearest, note

TEMPO = Struct("<xHHHIff")
"""Sender; the low bits of the order's frame, of its first order's, and of its offset then (ns); its rate, and
the bound on that. The opening zero tells it from a page of seats."""
YOUTH_S = 1.5
"""After this long its neighbours' own measurements are nearly as good."""
NEWBORN_FRAMES = 30
GOOD_ENOUGH = 0.5e-6
OFFSETS = 1 << 32


class Tempo:
    def __init__(self, radio: Radio, relay: int, clock: Clock) -> None:
        self._relay, self._clock, self._frame_ns = relay, clock, radio.frame_ns
        self._youth_frames = radio.frames(YOUTH_S)
        self._born: int | None = None
        self._lines: dict[tuple[int, int], _Line] = {}
        """By sender and birth."""

    def note(self, frame: int) -> bytes:
        """For the order that starts in this frame."""
        self._born = frame if self._born is None else self._born
        if frame - self._born > self._youth_frames:
            return b""
        offset_ns = (self._clock.timing(frame)[0] - frame * self._frame_ns) % OFFSETS
        body = TEMPO.pack(self._relay, frame & 0xFFFF, self._born & 0xFFFF, offset_ns, *self._clock.rate())
        return note(WELCOME, EVERYONE, body)

    def filler(self, frame: int) -> bytes:
        """In its first frames, a note to nobody: every packet gives the neighbours one more reading."""
        newborn = self._born is not None and frame - self._born < NEWBORN_FRAMES
        return note(WELCOME, self._relay, b"") if newborn else b""

    def hear(self, body: bytes, records: bytes, now: int) -> None:
        """`records` are the beacons of the same inbox."""
        if len(body) != TEMPO.size or self._clock.rate()[1] <= GOOD_ENOUGH:
            return
        sender, low_bits, born, offset_ns, rate, bound = TEMPO.unpack(body)
        for other, _, packets, arrival_ns, into_frame_ns, _, repeat, made, *_ in HEARD.iter_unpack(records):
            if (other, made) != (sender, low_bits) or not packets or not math.isfinite(rate + bound):
                continue
            into_order_ns = repeat * self._frame_ns + into_frame_ns
            true_ns = nearest(low_bits, now) * self._frame_ns + into_order_ns
            apart_ns = arrival_ns - true_ns - offset_ns - rate * into_order_ns
            line = self._lines.setdefault((sender, born), _Line(true_ns, apart_ns))
            line.add(true_ns, apart_ns, packets)
            if (spread := line.spread()) > 0:
                noise, wander = NOISE_BOUND_NS / math.sqrt(spread), wander_bound(true_ns - line.first_ns)
                self._clock.learn_rate(true_ns, rate + line.slope(), math.hypot(bound, noise, wander))


class _Line:
    """A least-squares fit of how far two oscillators are apart, against time."""

    def __init__(self, first_ns: int, apart_ns: float) -> None:
        self.first_ns, self._first_apart_ns = first_ns, apart_ns
        self._weight = self._t = self._tt = 0
        self._y = self._ty = 0.0

    def add(self, true_ns: int, apart_ns: float, weight: int) -> None:
        t, y = true_ns - self.first_ns, math.remainder(apart_ns - self._first_apart_ns, OFFSETS)
        self._weight += weight
        self._t += weight * t
        self._tt += weight * t * t
        self._y += weight * y
        self._ty += weight * t * y

    def spread(self) -> float:
        return (self._tt * self._weight - self._t**2) / self._weight

    def slope(self) -> float:
        return (self._ty - self._t * self._y / self._weight) / self.spread()
