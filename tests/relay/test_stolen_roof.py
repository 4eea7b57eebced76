"""What the holder of the network's key can do, and how that ends."""

from lanterncast.mac.codec import Stamped
from lanterncast.wire.cable import Stamp
from lanterncast.wire.stamps import pack_stamp
from tests.mac.shadow import KEY
from tests.relay.street import Street


def test_a_forged_stamp_darkens_the_street_until_the_next_key_begins_and_then_no_more():
    def attack(frames):
        for _ in range(frames):
            stamp = Stamp(99, street.frame, street.frame + 30, 0)
            street.say(stamped=Stamped(*pack_stamp(stamp, street.frame, street.fingerprint), 0, 0xFFF))
            street.wait(1)

    (street := Street({0: KEY, 500: bytes(32)})).wait(300)
    assert street.is_lit
    attack(200)
    assert not street.is_lit
    attack(300)
    assert street.is_lit and [(roof.boot, roof.relay.epoch) for roof in street.roofs] == [(2, 1)] * 3
    assert street.roofs[-1].radio.dropped["wrong tag"] > 290
