"""F2044: backhaul takes packets in any order, and each at most once."""

import random

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.authentication import SKEW_S, Authenticator, BadPacketError, Heading
from lanterncast.protocol.mac.keyring import FIRST_LAP
from tests.mac.shadow import KEY

WINDOW_FRAMES = Radio().frames(SKEW_S)


def taken(headings):
    hearer, found = Authenticator(Radio(), {0: KEY}, 0, FIRST_LAP, exact=False), []
    for heading in headings:
        tag = Authenticator(Radio(), {0: KEY}, 0, FIRST_LAP, exact=False).tagged(heading, b"", 9)
        try:
            hearer.admit_across(heading, b"", tag, 9, 0)
        except BadPacketError as error:
            assert str(error) == "replayed"
        else:
            found.append(heading)
    return found


def test_f2044_every_packet_within_the_window_is_taken_once_in_whatever_order_its_copies_come():
    dice, frames = random.Random(1), range(0, 4 * WINDOW_FRAMES, 7)
    sent = [Heading(sender, frame, slot, 1) for sender in (1, 2) for frame in frames for slot in (0, 1, 119)]
    copies = sorted(3 * sent, key=lambda each: each.frame + dice.uniform(0, WINDOW_FRAMES - 1))
    assert sorted(taken([*copies, *sent])) == sent


def test_a_packet_from_before_the_window_is_refused_though_it_was_never_heard():
    newest, inside, outside = (Heading(1, 1000 - age, 0, 1) for age in (0, WINDOW_FRAMES - 1, WINDOW_FRAMES))
    assert taken([newest, outside, inside, newest]) == [newest, inside]
