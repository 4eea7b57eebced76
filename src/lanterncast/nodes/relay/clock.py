"""A relay's estimate of true time, with a bound on its own error.

Invariant: the bound is honest, and a relay sends only while it is within half the guard. Two relays in
neighbouring slots then cannot overlap. Nothing is assumed of how fast the oscillator runs: until that has
been measured there is no bound, and the relay is silent.

A relay copies the time of whichever neighbour leaves it with the smallest bound. The error has two parts,
each bounded at 4 sigma, and each grows with the time since the copy. One comes from the neighbour, and one
from this relay's own reading noise and wander. They are independent, so they add in quadrature. The bound
grows along every chain of copies, so relays cut off from the gateways cannot keep each other in step: they
fall silent. The rate is measured apart, and used only to bridge the frames between copies; feeding it back
as a control loop would amplify noise from hop to hop.

The rate is measured in two ways, and the better is kept. Against the copied time it is as good at any depth,
but takes seconds. Against a neighbour's bare oscillator (`clock_rate`) it takes a frame or two.
"""

import math

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.radio import FASTEST_DRIFT, UNKNOWN_TRIP

NOISE_BOUND_NS = 400
WANDER_BOUND = 0.1e-6
"""The rate wanders by at most this much times (1 + seconds), which is above 4 sigma of a random walk."""
RATE_BASELINE_NS = 4_000_000_000
BOUND_STEPS = 255
"""A packet carries the bound as one byte, in steps of the limit."""
CEILING_NS = 1_000_000_000
"""For so long, a reading limits a `FrameClock`."""
AHEAD_FOR_NS, EASING = 2_000_000_000, 0.1
"""A `FrameClock` that has been ahead for so long runs slow by at most this share, as viewers can follow."""


def in_quadrature(one: float, other: float) -> float:
    return math.sqrt(one * one + other * other)


def wander_bound(span_ns: float) -> float:
    """How far the rate can be from its mean over the span just past."""
    return WANDER_BOUND * (1 + span_ns / 3e9)


class Clock:
    """Local time is true time plus `_offset_ns` at true time `_anchor_ns`, and gains `rate` from there."""

    def __init__(self, radio: Radio, *, exact: bool, lateness_ns: int = 0) -> None:
        self.exact = exact
        self.rate = 0.0
        self.rate_bound = self.steps_per_frame = 0.0 if exact else math.inf
        """At the last copy, and how fast that makes the bound grow."""
        self._frame_ns = radio.frame_ns
        self.bias_ns = lateness_ns / 2
        """Of the next reading. It may lean the same way in every packet and hop, so it adds up in full."""
        self.noise_ns = NOISE_BOUND_NS + self.bias_ns
        self._step_ns = (radio.guard_us * 500 - self.bias_ns) / BOUND_STEPS
        self._anchor_ns = 0
        self._offset_ns = 0.0
        self._copied_ns = self._copied_rate = 0.0 if exact else math.inf
        self._own_ns = self._own_rate = 0.0
        """The two parts of the bound at the last copy, and how fast each grows."""
        self._marks: list[tuple[int, float, float]] = []
        """One or two earlier copies to measure the rate against: when, offset and bound."""

    def let_go(self, true_ns: int) -> None:
        """It was exact until then at least, and wanders from there."""
        self.exact, self._anchor_ns = False, true_ns
        self._set_rate(0.0, 0.0, WANDER_BOUND)

    def frame_at(self, local_ns: int) -> int:
        """The earliest that it can be, which is the true one while the relay may send.

        So however long the relay has heard nobody, its frame never steps back when it does, and nothing that
        it has dated lies in the future.
        """
        since_ns = local_ns - self._offset_ns - self._anchor_ns
        if not self.exact:
            by_rate_ns = since_ns / (1 + self.rate)
            by_rate_ns -= self._bound_at(self._anchor_ns + round(by_rate_ns))
            since_ns = max(by_rate_ns, since_ns - abs(since_ns) * FASTEST_DRIFT)
        return round((self._anchor_ns + since_ns) / self._frame_ns)

    def timing(self, frame: int) -> tuple[int, int]:
        """When a frame starts, and how long it is, by the local clock."""
        true_ns = frame * self._frame_ns
        offset_ns = self._offset_ns + self.rate * (true_ns - self._anchor_ns)
        return true_ns + round(offset_ns), round(self._frame_ns * (1 + self.rate))

    def steps_before(self, frame: int) -> float:
        """The bound as `frame` starts."""
        return 0 if self.exact else self._bound_at(frame * self._frame_ns) / self._step_ns

    def hear(self, true_ns: int, local_ns: float, own_ns: float, bound_steps: float) -> None:
        """A neighbour's packets: their mean nominal and mean local arrival times, and the latter's noise.

        The error of a mean is within the mean of the bounds, so that will do for `bound_steps`.
        """
        copied_ns = bound_steps * self._step_ns + self.bias_ns
        if (bound_ns := in_quadrature(copied_ns, own_ns)) >= self._bound_at(true_ns):
            return
        wandered = self._own_rate + WANDER_BOUND * abs(true_ns - self._anchor_ns) / 1e9
        self._anchor_ns, self._offset_ns = true_ns, local_ns - true_ns
        self._copied_ns, self._own_ns = copied_ns, own_ns
        self._set_rate(self.rate, self._copied_rate, wandered)
        marks = self._marks
        if not marks or true_ns - marks[-1][0] >= RATE_BASELINE_NS:
            marks[:] = [*marks[-1:], (true_ns, self._offset_ns, bound_ns)]
        then_ns, then_offset_ns, then_bound_ns = marks[0]
        if (span_ns := true_ns - then_ns) > 0:
            copied = in_quadrature(then_bound_ns, bound_ns) / span_ns
            self.learn_rate((self._offset_ns - then_offset_ns) / span_ns, copied, wander_bound(span_ns))

    def learn_rate(self, rate: float, copied: float, own: float) -> None:
        """Takes a measurement, with the two parts of its bound, if it is better than the estimate."""
        if in_quadrature(copied, own) < self.rate_bound:
            self._set_rate(rate, copied, own)

    def _set_rate(self, rate: float, copied: float, own: float) -> None:
        self.rate, self._copied_rate, self._own_rate = rate, copied, own
        self.rate_bound = in_quadrature(copied, own)
        self.steps_per_frame = self.rate_bound * self._frame_ns / self._step_ns

    def _bound_at(self, true_ns: int) -> float:
        since_ns = abs(true_ns - self._anchor_ns) or 1
        own_ns = self._own_ns + since_ns * (self._own_rate + since_ns * WANDER_BOUND / 2e9)
        return in_quadrature(self._copied_ns + since_ns * self._copied_rate, own_ns)


class FrameClock(Clock):
    """The clock of a relay that has only backhaul. It cannot collide, so it needs only the frame's number.

    A reading is late by however long its packets have queued. So the clock runs as slowly as any oscillator
    could, and takes each reading that is ahead of it. But none is later than its link's round trip, which
    makes a *ceiling*. The clock steps past that of no link which has lately been first with a stamp. Stamps
    enter any ring from outside it, so time cannot gain by going round. A clock that has long been above a
    ceiling is eased back, whatever put it there. It never repeats a frame.
    """

    def __init__(self, radio: Radio) -> None:
        super().__init__(radio, exact=False)
        self.rate_bound = self.steps_per_frame = 0.0
        self._is_set = False
        self._read_ns = self._agreed_ns = 0.0
        """By the local clock: the last reading, and the last that it was not too far ahead of."""
        self._ceilings: dict[int, tuple[float, float]] = {}
        """By neighbour: when it was last read, and how far true time could lead the local clock."""

    def let_go(self, true_ns: int) -> None:
        self._anchor_ns, self._is_set = true_ns, True

    def frame_at(self, local_ns: int) -> int:
        return round(self._earliest_ns(float(local_ns)) / self._frame_ns)

    def timing(self, frame: int) -> tuple[int, int]:
        true_ns = frame * self._frame_ns
        slowed_ns = abs(true_ns - self._anchor_ns) * FASTEST_DRIFT
        return true_ns + round(self._offset_ns + slowed_ns), self._frame_ns

    def steps_before(self, frame: int) -> float:
        return 0.0

    def read(self, sender: int, true_ns: int, local_ns: float, most_late_frames: int) -> None:
        """Takes a reading from a neighbour that has been first with a stamp."""
        if most_late_frames != UNKNOWN_TRIP:
            self._ceilings[sender] = local_ns, true_ns + most_late_frames * self._frame_ns - local_ns
        recent = [lead_ns for at_ns, lead_ns in self._ceilings.values() if at_ns > local_ns - CEILING_NS]
        latest_ns, own_ns = local_ns + min(recent, default=math.inf), self._earliest_ns(local_ns)
        if not self._is_set or min(true_ns, latest_ns) > own_ns:
            self._anchor_ns, self._is_set = round(min(true_ns, latest_ns)), True
            self._offset_ns, self._agreed_ns = local_ns - self._anchor_ns, local_ns
        elif own_ns <= latest_ns:
            self._agreed_ns = local_ns
        elif local_ns > max(self._agreed_ns + AHEAD_FOR_NS, self._read_ns):
            self._offset_ns += min(EASING * (local_ns - self._read_ns), self._frame_ns / 4)
        self._read_ns = local_ns

    def _earliest_ns(self, local_ns: float) -> float:
        since_ns = local_ns - self._offset_ns - self._anchor_ns
        return self._anchor_ns + since_ns - abs(since_ns) * FASTEST_DRIFT
