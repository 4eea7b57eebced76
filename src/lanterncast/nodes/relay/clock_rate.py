"""Measuring the oscillator's rate against a neighbour's, so that time can cross a mesh that has just booted.

Every packet carries a reading of the sender's bare oscillator, and what the sender knows of its rate. Only
reading noise lies between two bare oscillators, however poor the sender's time still is. So a few packets
give the difference of their rates, and the sender's own rate gives the rest.

Invariant: two readings are compared only if they come from one boot of the sender, so from one oscillator.
"""

import math

from lanterncast.nodes.relay.clock import NOISE_BOUND_NS, RATE_BASELINE_NS, Clock, in_quadrature, wander_bound

RATE_STEP = 32e-9
"""Of the header's signed 16 bits, which so reach past 1,000 ppm."""
BOUND_STEPS_PER_DOUBLING = 256
GOOD_ENOUGH = 0.5e-6
"""The clock's own measurement does no better."""


def pack_rate(clock: Clock) -> tuple[int, int]:
    """The header's rate, and its bound on a log scale."""
    rate = max(-0x7FFF, min(0x7FFF, round(clock.rate / RATE_STEP)))
    bound = in_quadrature(in_quadrature(clock.rate_bound, rate * RATE_STEP - clock.rate), RATE_STEP)
    return rate, min(0xFFF, math.ceil(BOUND_STEPS_PER_DOUBLING * math.log2(bound / RATE_STEP)))


class RateFit:
    """A least-squares fit of how far this oscillator and one neighbour's are apart, against time."""

    def __init__(
        self, boot: int, true_ns: int, span_ns: int = RATE_BASELINE_NS, noise_ns: float = NOISE_BOUND_NS
    ) -> None:
        self._boot, self._first_ns, self._span_ns = boot, true_ns, span_ns
        self._packets, self._noise_ns = 0, noise_ns
        self._mean_ns = self._mean_apart_ns = self._spread = self._lean = 0.0

    def takes(self, boot: int, true_ns: int) -> bool:
        return boot == self._boot and 0 <= true_ns - self._first_ns < self._span_ns

    def add(self, true_ns: int, apart_ns: float, packets: int, spread: float, lean: float) -> None:
        """Pools in the means and sums of one `READING`."""
        later_ns, further_ns = true_ns - self._first_ns - self._mean_ns, apart_ns - self._mean_apart_ns
        share = packets / (self._packets + packets)
        self._spread += spread + self._packets * share * (later_ns * later_ns)
        self._lean += lean + self._packets * share * later_ns * further_ns
        self._packets += packets
        self._mean_ns += share * later_ns
        self._mean_apart_ns += share * further_ns

    def predict(self, true_ns: int) -> tuple[float, float]:
        """How far apart the oscillators are at that time by all the readings, and the bound on that.

        The noise is a least-squares prediction's. Wander bends the line by at most its rate over the span.
        """
        if self._spread < 1:
            return 0, math.inf
        span_ns = true_ns - self._first_ns
        later_ns = span_ns - self._mean_ns
        noise_ns = self._noise_ns * math.sqrt(1 / self._packets + (later_ns * later_ns) / self._spread)
        apart_ns = self._mean_apart_ns + later_ns * self._lean / self._spread
        return apart_ns, in_quadrature(noise_ns, wander_bound(span_ns) * span_ns)

    def teach(self, clock: Clock, rate: int, rate_bound: int) -> None:
        """Given the neighbour's header fields."""
        if self._spread >= 1:
            bound = RATE_STEP * math.pow(2, rate_bound / BOUND_STEPS_PER_DOUBLING)
            noise, wander = self._noise_ns / math.sqrt(self._spread), wander_bound(2 * self._mean_ns)
            clock.learn_rate(
                rate * RATE_STEP + self._lean / self._spread, bound, in_quadrature(noise, wander)
            )
