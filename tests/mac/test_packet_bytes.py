"""Bug W17: the air charges a packet for the very bytes that the codec makes of it."""

from dataclasses import replace

import pytest

from lanterncast.mac import radio as mac
from lanterncast.mac.codec import decode, encode
from lanterncast.mac.layout import TAG_BYTES
from lanterncast.mac.records import packet_of
from lanterncast.model.mesh import Layer, Radio
from tests.simulation.stories import running, sketch


@pytest.mark.parametrize("slot_bytes", [128, 540])
def test_each_packet_fits_the_bytes_on_record_and_can_be_read_back_from_them(slot_bytes, tmp_path):
    radio, seen, uses = Radio(slot_bytes=slot_bytes), set(), set()
    layers = tuple(Layer(layer * radio.payload_bytes * 16e-4, 2) for layer in (1, 2))
    mesh = replace(sketch("gabc", "gxb", "ad", "ae", "af", asks=2, radio=radio), layers=layers)
    with running(mesh, tmp_path) as city:
        city.do("loss", rate=0.1)
        for verb in ("kill", "restart"):
            city.do(verb, relays=["x"])
            for _ in range(100):
                city.step()
                air = city._air
                charged = {(row["relay"], row["slot"]): row["bytes"] for row in air.sent()}
                for record in air._districts[0].packets:
                    if record["frame"] == air.frame - 1:
                        data = encode(packet := packet_of(air._radios, record, int(record["relay"])))
                        assert len(data) + TAG_BYTES == charged[packet.sender, packet.slot] <= slot_bytes
                        assert decode(data, radio, 2, air.frame, packet.epoch) == packet
                        covered = len(packet.video.covers) if packet.video else 0
                        seen.add((bool(packet.stamped), bool(packet.notes), covered))
                        uses |= {note.route for note in packet.notes} | {packet.next_piece and "next piece"}
    assert seen >= {(True, True, 0), (True, False, 1), (False, True, 1), (False, False, 2)}
    assert uses >= {mac.LACKS, mac.ACK, "next piece"}
