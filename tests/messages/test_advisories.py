"""What stamps say of drains."""

import random

import pytest

from lanterncast.protocol.messages.cable import Advisory, Stamp
from lanterncast.protocol.messages.stamps import UNKNOWN, clears, has_drains, pack_stamp, unpack_stamp

RELAYS = range(300)


def cleared_in(pulses, advisory):
    found = set()
    for pulse in pulses:
        first, rest = pack_stamp(Stamp(8, 1000, max(pulse, 1000) + 30, 7), pulse, 12345, advisory)
        assert has_drains(rest) and unpack_stamp(first, rest).previous == 7 * (pulse < 1000)
        found |= {relay for relay in RELAYS if clears(unpack_stamp(first, rest), rest, relay)}
    return found


@pytest.mark.parametrize("drains, frames", [(1, 25), (10, 100), (50, 500)])
def test_the_stamps_of_a_rescue_soon_clear_all_but_the_drained(drains, frames):
    drained = frozenset(random.Random(drains).sample(RELAYS, drains))
    assert cleared_in(range(970, 1000 + frames), Advisory(drained)) == set(RELAYS) - drained


def test_a_gateway_that_has_not_been_told_who_is_drained_clears_nobody():
    assert not cleared_in(range(970, 1100), UNKNOWN)
