"""A relay's estimate of true time, with a bound on its own error.

Invariant: the bound is honest, and a relay sends only while it is within half the guard. Two relays in
neighbouring slots then cannot overlap.

A relay copies the time of whichever neighbour leaves it with the smallest bound. Reading noise adds in
quadrature (at 4 sigma); time since the copy adds linearly, at the bound on the rate. The bound therefore
grows along every chain of copies, so relays cut off from the gateways cannot keep each other in step: they
fall silent. The rate is measured apart, over seconds, and used only to bridge the frames between copies;
feeding it back as a control loop would amplify noise from hop to hop.
"""

import math

from lanterncast.model.mesh import Radio

NOISE_BOUND_NS = 400
WANDER_BOUND = 0.1e-6
"""The rate wanders by at most this much times (1 + seconds), which is above 4 sigma of a random walk."""
RATE_BASELINE_NS = 4_000_000_000
BOUND_STEPS = 255
"""A beacon carries the bound as one byte, in steps of the limit."""


def wander_bound(span_ns: int) -> float:
    """How far the rate can be from its mean over the span just past."""
    return WANDER_BOUND * (1 + span_ns / 3e9)


class Clock:
    """Local time is true time plus `_offset_ns` at true time `_anchor_ns`, and gains `_rate` from there."""

    def __init__(self, radio: Radio, drift_ppm: float, *, exact: bool) -> None:
        self.steps_per_frame = 0.0
        """How fast the bound grows."""
        self._frame_ns = radio.frame_ns
        self._step_ns = radio.guard_us * 500 / BOUND_STEPS
        self._exact = exact
        self._drift = drift_ppm * 1e-6
        self._anchor_ns = self._rate_ns = 0
        self._offset_ns = self._rate = 0.0
        self._bound_ns = 0.0 if exact else math.inf
        self._rate_bound = 0.0 if exact else self._drift
        self._growth = self._curve = 0.0
        """After `t` ns without a copy the bound has grown by `t * (_growth + t * _curve)`."""
        self._marks: list[tuple[int, float, float]] = []
        """One or two earlier copies to measure the rate against: when, offset and bound."""

    def frame_at(self, local_ns: int) -> int:
        return round((local_ns - self._offset_ns) / self._frame_ns)

    def timing(self, frame: int) -> tuple[int, int]:
        """When a frame starts, and how long it is, by the local clock."""
        true_ns = frame * self._frame_ns
        offset_ns = self._offset_ns + self._rate * (true_ns - self._anchor_ns)
        return true_ns + round(offset_ns), round(self._frame_ns * (1 + self._rate))

    def bound_steps(self, frame: int) -> int:
        """The bound in the middle of a frame, or more than `BOUND_STEPS` if it passes that by the end."""
        steps = self._bound_at(frame * self._frame_ns + self._frame_ns // 2) / self._step_ns
        return math.ceil(steps) if steps + self.steps_per_frame / 2 <= BOUND_STEPS else BOUND_STEPS + 1

    def hear(self, frame: int, into_frame_ns: int, local_ns: int, packets: int, bound_steps: int) -> None:
        """A neighbour's packets of one frame: their mean nominal and mean local arrival times."""
        true_ns = frame * self._frame_ns + into_frame_ns
        bound_ns = math.hypot(bound_steps * self._step_ns, NOISE_BOUND_NS / math.sqrt(packets))
        if self._exact or bound_ns >= self._bound_at(true_ns):
            return
        self._anchor_ns, self._offset_ns, self._bound_ns = true_ns, local_ns - true_ns, bound_ns
        self._measure_rate()
        self._set_growth()

    def rate(self) -> tuple[float, float]:
        """The estimate, and the bound on its error."""
        return self._rate, self._rate_bound_now()

    def learn_rate(self, true_ns: int, rate: float, bound: float) -> None:
        """Takes a measurement, if it is better than the estimate."""
        if bound < self._rate_bound_now():
            self._rate = max(-self._drift, min(self._drift, rate))
            self._rate_bound, self._rate_ns = bound, true_ns
            self._set_growth()

    def _set_growth(self) -> None:
        self._growth, self._curve = self._rate_bound_now(), WANDER_BOUND / 2e9
        self.steps_per_frame = self._growth * self._frame_ns / self._step_ns

    def _bound_at(self, true_ns: int) -> float:
        since_ns = abs(true_ns - self._anchor_ns)
        return self._bound_ns + since_ns * (self._growth + since_ns * self._curve)

    def _rate_bound_now(self) -> float:
        wandered = self._rate_bound + WANDER_BOUND * abs(self._anchor_ns - self._rate_ns) / 1e9
        return min(wandered, self._drift + abs(self._rate))

    def _measure_rate(self) -> None:
        now_ns, marks = self._anchor_ns, self._marks
        if not marks or now_ns - marks[-1][0] >= RATE_BASELINE_NS:
            marks[:] = [*marks[-1:], (now_ns, self._offset_ns, self._bound_ns)]
        then_ns, offset_ns, bound_ns = marks[0]
        span_ns = now_ns - then_ns
        if span_ns > 0:
            bound = math.hypot(bound_ns, self._bound_ns) / span_ns + wander_bound(span_ns)
            self.learn_rate(now_ns, (self._offset_ns - offset_ns) / span_ns, bound)
