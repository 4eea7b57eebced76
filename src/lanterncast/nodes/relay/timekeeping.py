"""From a radio's readings of its neighbours' packets to the relay's clock.

A packet has only 16 bits of the frame number, and a clock may start any distance from the truth. The other
bits come from a stamp's pulse.

Invariant: a reading is taken only beside a stamp that has just come, or one that is far less than 16 bits of
frames old by the clock. A relay with an older stamp is silent, and so misleads nobody with it.
"""

import math

from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.clock import BOUND_STEPS, RATE_BASELINE_NS, Clock, FrameClock
from lanterncast.nodes.relay.clock_rate import GOOD_ENOUGH, RateFit
from lanterncast.protocol.mac.radio import FIRSTS, HEARD, INBOX, READING, nearest

FRESH_FRAMES = 1 << 14
OFFSET_BASELINE_NS = 1_000_000_000
"""Over a longer span, wander bends a fit by more than the readings' noise that it averages away."""


class Timekeeping:
    def __init__(self, radio: Radio, *, exact: bool, lateness_ns: int = 0, on_air: bool = True) -> None:
        self.clock = (
            FrameClock(radio) if not (exact or on_air) else Clock(radio, exact=exact, lateness_ns=lateness_ns)
        )
        self.dated = exact
        """Whether the clock's frame numbers mean anything yet."""
        self.has_leapt = False
        """Whether a reading has skipped frames, so that all it has heard seems old. The caller clears it."""
        self._frame_ns, self._lateness_ns = radio.frame_ns, lateness_ns
        self._young_until_ns = 0
        """Till then the clock measures its rate against its first copy, which was a poor one."""
        self._fits: dict[int, RateFit] = {}
        """By the neighbour, and the span."""

    def may_send(self, frame: int, pulse: int) -> bool:
        """Whether the clock will last that frame, with a stamp of this pulse."""
        return self.clock.steps_before(frame + 1) <= BOUND_STEPS and frame - pulse < FRESH_FRAMES

    def hear(
        self, inbox: bytes, heard: bytes, local_ns: int, pulse: int, lateness_ns: dict[int, int]
    ) -> None:
        """`heard` holds the inbox's `HEARD` records, `pulse` is its stamp's, and the last is by sender."""
        clock = self.clock
        near = clock.frame_at(local_ns)
        if not self.dated or abs(near - pulse) >= FRESH_FRAMES:
            if not any(record[FIRSTS] for record in HEARD.iter_unpack(heard)):
                return
            near, self.dated, self._young_until_ns = pulse, True, local_ns + 2 * RATE_BASELINE_NS
        (
            sender,
            boot,
            packets,
            bound,
            rate,
            rate_bound,
            low_bits,
            nominal_ns,
            arrival_ns,
            apart_ns,
            spread,
            lean,
        ) = READING.unpack_from(inbox, INBOX.size)
        true_ns = nearest(low_bits, near) * self._frame_ns + round(nominal_ns)
        if isinstance(clock, FrameClock):
            if packets:
                clock.read(sender, true_ns, arrival_ns, round(bound))
                self.has_leapt = clock.frame_at(local_ns) > near + 1
            return
        noise_ns = clock.noise_ns / math.sqrt(packets)
        if clock.rate_bound > GOOD_ENOUGH or local_ns < self._young_until_ns:
            for span_ns in (RATE_BASELINE_NS, OFFSET_BASELINE_NS):
                key = 2 * sender + (span_ns == OFFSET_BASELINE_NS)
                if (fit := self._fits.get(key)) is None or not fit.takes(boot, true_ns):
                    fit = self._fits[key] = RateFit(boot, true_ns, span_ns, clock.noise_ns)
                fit.add(true_ns, apart_ns, packets, spread, lean)
                fit.teach(clock, rate, rate_bound)
            assert fit is not None
            fitted_ns, fit_noise_ns = fit.predict(true_ns)
            if fit_noise_ns < noise_ns:  # Arrival less apart is the sender's own reading, which has no noise.
                arrival_ns, noise_ns = arrival_ns - apart_ns + fitted_ns, fit_noise_ns
        if sender in lateness_ns:  # Only here, since the fits would take a change of it for a rate.
            clock.bias_ns = lateness_ns[sender] / 2
            arrival_ns += self._lateness_ns // 2 - lateness_ns[sender] // 2
        clock.hear(true_ns, arrival_ns, noise_ns, bound)
