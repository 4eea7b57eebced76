"""A stamp on the air, as two numbers that only rise, so that a radio can pass on the greatest that it hears.

A gateway adds the *pulse*, which is the frame in which it sent the stamp. So stamps still rise while the
head-end is away, show each relay the quickest way to a gateway, and give it the whole of the frame number.

It also adds a *seal*: 16 bits of the city's fingerprint, mixed afresh for each pulse. A relay that was set up
for another city finds the seal wrong in all but one stamp in 32,768, so it finds out at once.
"""

from lanterncast.mac.layout import PULSE_SHIFT
from lanterncast.mac.radio import LONGEST_SPAN, SPAN_SHIFT
from lanterncast.wire.cable import Stamp

_SEAL_BITS = 16
FURTHEST_BELOW = (1 << SPAN_SHIFT - _SEAL_BITS) - 1


def pack_stamp(stamp: Stamp, pulse: int, fingerprint: int) -> tuple[int, int]:
    """What does not fit is left out, which only makes the stamp say less."""
    span, below = stamp.horizon - stamp.start, stamp.epoch - stamp.previous
    if span > LONGEST_SPAN or not (stamp.previous and 0 < below <= FURTHEST_BELOW):
        span, below = min(span, LONGEST_SPAN), 0
    rest = pulse << PULSE_SHIFT | span << SPAN_SHIFT | below << _SEAL_BITS | _seal(fingerprint, pulse)
    return pack_horizon(stamp.epoch, stamp.horizon), rest


def pack_horizon(epoch: int, horizon: int) -> int:
    return epoch << 32 | horizon


def unpack_stamp(first: int, rest: int) -> Stamp:
    epoch, horizon, below = first >> 32, first & 0xFFFFFFFF, rest >> _SEAL_BITS & FURTHEST_BELOW
    span = rest >> SPAN_SHIFT & LONGEST_SPAN
    return Stamp(epoch, horizon - span, horizon, epoch - below if below else 0)


def pulse_of(rest: int) -> int:
    return rest >> PULSE_SHIFT


def is_sealed_by(rest: int, fingerprint: int) -> bool:
    return rest & (1 << _SEAL_BITS) - 1 == _seal(fingerprint, rest >> PULSE_SHIFT)


def _seal(fingerprint: int, pulse: int) -> int:
    """Multiply-shift hashing, with a multiplier from the golden ratio's sequence."""
    return fingerprint * (pulse * 0x9E3779B97F4A7C15 | 1) >> 64 - _SEAL_BITS & (1 << _SEAL_BITS) - 1
