"""A stamp on the air, as two numbers that only rise, so that a radio can pass on the greatest that it hears.

A gateway adds the *pulse*, which is the frame in which it sent the stamp. So stamps still rise while the
head-end is away, show each relay the quickest way to a gateway, and give it the whole of the frame number.

It also adds a *seal*: 16 bits of the city's fingerprint, mixed afresh for each pulse. A relay that was set up
for another city finds the seal wrong in all but one stamp in 32,768, so it finds out at once.

Once an epoch has started, nobody needs the one before it, and those bits carry the head-end's `Advisory`.
In a rescue that says who is drained, for relays that lack their rows. Each pulse deals the relays into cells
afresh, and marks those of the first few cells that hold a drained one. So a drained relay is never cleared,
and any other is within a few stamps.
"""

from hashlib import blake2s
from typing import Final

from lanterncast.protocol.mac.layout import PULSE_SHIFT
from lanterncast.protocol.mac.radio import LONGEST_SPAN, SPAN_SHIFT
from lanterncast.protocol.messages.cable import Advisory, Stamp, is_rescue

_SEAL_BITS = 16
_CELLS = SPAN_SHIFT - _SEAL_BITS - 1
_ANY_DRAINED = 1 << SPAN_SHIFT - 1
_DEALS = 5
"""Each has twice the cells of the last, and so suits twice as many drains."""
FURTHEST_BELOW = (1 << _CELLS) - 1
UNKNOWN = Advisory(frozenset({-1}), is_troubled=True)
"""Some relay is drained, but the gateway has not been told which. It clears nobody."""
_ADVISORIES: Final = [Advisory(frozenset(), *(bool(bits >> at & 1) for at in range(4))) for bits in range(16)]
_IN_A_RESCUE: Final = Advisory(is_troubled=True)


class HeardStamp:
    """A `Stamp` as a relay holds it. Compiled code would look each field of a message up by its name."""

    def __init__(self, epoch: int, start: int, horizon: int, previous: int) -> None:
        self.epoch, self.start, self.horizon, self.previous = epoch, start, horizon, previous

    @staticmethod
    def of(stamp: Stamp) -> "HeardStamp":
        return HeardStamp(stamp.epoch, stamp.start, stamp.horizon, stamp.previous)


def pack_stamp(
    stamp: Stamp | HeardStamp, pulse: int, fingerprint: int, advisory: Advisory | None = None
) -> tuple[int, int]:
    """What does not fit is left out, which only makes the stamp say less."""
    span, below = stamp.horizon - stamp.start, stamp.epoch - stamp.previous
    if span > LONGEST_SPAN or not (stamp.previous and 0 < below <= FURTHEST_BELOW):
        span, below = min(span, LONGEST_SPAN), 0
    if stamp.horizon - span <= pulse:
        below = _pack_advisory(advisory, stamp.epoch, pulse) if advisory else 0
    rest = pulse << PULSE_SHIFT | span << SPAN_SHIFT | below << _SEAL_BITS | _seal(fingerprint, pulse)
    return pack_horizon(stamp.epoch, stamp.horizon), rest | _ANY_DRAINED * bool(advisory and advisory.drained)


def pack_horizon(epoch: int, horizon: int) -> int:
    return epoch << 32 | horizon


def unpack_stamp(first: int, rest: int) -> HeardStamp:
    epoch, horizon, below = first >> 32, first & 0xFFFFFFFF, rest >> _SEAL_BITS & FURTHEST_BELOW
    span = rest >> SPAN_SHIFT & LONGEST_SPAN
    start = horizon - span
    return HeardStamp(epoch, start, horizon, epoch - below if below and pulse_of(rest) < start else 0)


def advisory_in(stamp: HeardStamp, rest: int) -> Advisory | None:
    """Without who is drained. None until an ordinary epoch has started."""
    if is_rescue(stamp.epoch):
        return _IN_A_RESCUE
    if pulse_of(rest) < stamp.start:
        return None
    bits = rest >> _SEAL_BITS
    return _ADVISORIES[bits & FURTHEST_BELOW]


def has_drains(rest: int) -> bool:
    """Whether any relay is drained, in the stamp's epoch or in the one that is running."""
    return bool(rest & _ANY_DRAINED)


def clears(stamp: HeardStamp, rest: int, relay: int) -> bool:
    """Whether it is a rescue's, and shows that this relay is not drained in it."""
    if not is_rescue(stamp.epoch) or pulse_of(rest) < stamp.start:
        return False
    return bool(_cell(relay, pulse_of(rest)) & ~(rest >> _SEAL_BITS))


def pulse_of(rest: int) -> int:
    return rest >> PULSE_SHIFT


def is_sealed_by(rest: int, fingerprint: int) -> bool:
    return rest & (1 << _SEAL_BITS) - 1 == _seal(fingerprint, rest >> PULSE_SHIFT)


def _pack_advisory(advisory: Advisory, epoch: int, pulse: int) -> int:
    if is_rescue(epoch):
        return (
            FURTHEST_BELOW
            if advisory is UNKNOWN
            else sum({_cell(relay, pulse) for relay in advisory.drained})
        )
    bits = advisory.is_troubled | advisory.is_ordered << 1
    return bits | advisory.is_rationed << 2 | advisory.has_notices << 3


def _cell(relay: int, pulse: int) -> int:
    """As a bit, or 0 if the stamp has none for it."""
    mixed = int.from_bytes(blake2s(b"%d %d" % (relay, pulse), digest_size=1).digest())
    return 1 << mixed % (_CELLS << _seal(1, pulse) % _DEALS) & FURTHEST_BELOW


def _seal(fingerprint: int, pulse: int) -> int:
    """Multiply-shift hashing, with a multiplier from the golden ratio's sequence."""
    return fingerprint * (pulse * 0x9E3779B97F4A7C15 | 1) >> 64 - _SEAL_BITS & (1 << _SEAL_BITS) - 1
