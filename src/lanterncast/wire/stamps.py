"""A stamp on the air, as two numbers that only rise, so that a radio can pass on the greatest that it hears.

A gateway adds the *pulse*, which is the frame in which it sent the stamp. So stamps still rise while the
head-end is away, and show each relay the quickest way to a gateway.
"""

from lanterncast.wire.cable import Stamp

LONGEST_SPAN, FURTHEST_BELOW = 0xFFFF, 0xFF


def pack_stamp(stamp: Stamp, pulse: int) -> tuple[int, int]:
    """What does not fit is left out, which only makes the stamp say less."""
    span, below = stamp.horizon - stamp.start, stamp.epoch - stamp.previous
    if span > LONGEST_SPAN or not (stamp.previous and 0 < below <= FURTHEST_BELOW):
        span, below = min(span, LONGEST_SPAN), 0
    return stamp.epoch << 32 | stamp.horizon, pulse << 24 | span << 8 | below


def unpack_stamp(first: int, rest: int) -> Stamp:
    epoch, horizon, below = first >> 32, first & 0xFFFFFFFF, rest & FURTHEST_BELOW
    return Stamp(epoch, horizon - (rest >> 8 & LONGEST_SPAN), horizon, epoch - below if below else 0)
