"""Damaged packets under a true tag, through every parser behind the radio."""

import random
from contextlib import suppress

import pytest

from lanterncast.protocol.mac.layout import TAG_BYTES
from lanterncast.protocol.mac.radio import FACT, FACT_HEAD, RUN
from tests.mac.reference_codec import BadPacketError, decode
from tests.mac.shadow import KEY
from tests.relay.street import MESH, Street
from tests.simulation.stories import sketch, unaudited


@pytest.mark.parametrize("seed", range(10))
def test_real_packets_with_bytes_changed_crash_no_radio_or_relay_and_none_passes_on_a_malformed_one(seed):
    street, chance, heard = Street({0: KEY}), random.Random(seed), 0
    street.wait(50)
    samples = [data[:-TAG_BYTES] for _, _, data in street.sent]
    for _ in range(300):
        data = bytearray(chance.choice([chance.choice(samples), street.sent[-1][2][:-TAG_BYTES]]))
        for _ in range(chance.randint(1, 4)):
            data[chance.randrange(min(len(data), 80))] = chance.choice([0, 255, chance.randrange(256)])
        with suppress(BadPacketError):
            fields = decode(bytes(data), MESH.radio, len(MESH.layers), street.frame, 1)._asdict()
            if seed % 2:  # A wild stamp or clock soon silences everybody.
                fields = {name: fields[name] for name in ("notes", "next_piece", "video")} | {"stamped": None}
            street.say(**fields)
            heard += 1
        street.wait(1)
    assert heard > 150 and not any(roof.radio.dropped["malformed"] for roof in street.roofs[:-1])


def test_nonsense_in_facts_crashes_no_gateway_controller_or_head_end_and_is_outlived(tmp_path):
    chance = random.Random(1)
    with unaudited(sketch("gabc", "gxb"), tmp_path) as city:
        for _ in range(300):
            origin, tag = (chance.randrange(chance.choice(tops)) for tops in ((5, 5, 1 << 16), (64, 1 << 16)))
            body = FACT_HEAD.pack(origin, city.frame - chance.randrange(3), tag) + chance.randbytes(
                chance.randrange(7)
            )
            city.relay(0)._read_runs(RUN.pack(FACT, chance.randrange(5), 0, len(body)) + body, 0)
            city.step()
        assert len(city.commits) > 1, "some were believed"
        city.wait(20)
        assert all(city.relay(relay).pictures.layers >= 3 for relay in range(5))
