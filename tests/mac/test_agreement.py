"""Bug W17: the air charges each packet the codec's bytes, and its hearers use nothing that is not in them."""

from dataclasses import replace

import pytest

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import Layer, Radio
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.mac.layout import stamp_bytes
from tests.mac.shadow import Shadow
from tests.simulation.stories import running, sketch


@pytest.mark.parametrize(("slot_bytes", "head_ends"), [(128, 1), (540, 2)])
def test_radios_that_swap_only_bytes_agree_with_the_air_through_a_storm(
    slot_bytes, head_ends, tmp_path, monkeypatch
):
    radio = Radio(slot_bytes=slot_bytes, slots=40)
    layers = tuple(Layer(layer * radio.payload_bytes * 16e-4, 2) for layer in (1, 2))
    mesh = replace(sketch("gabc", "gxb", "ad", "ae", "af", asks=2, radio=radio), layers=layers)
    shadow = Shadow(monkeypatch, mesh, delay_s=1.5)
    with running(mesh, tmp_path, head_ends=head_ends, delay_s=1.5) as city:
        city.do("loss", rate=0.15)
        for target in ({"relays": ["x"]}, {"head_end": True}):
            for verb in ("kill", "restart"):
                city.do(verb, **target)
                city.wait(1)
        city.do("loss", rate=0.1, burst_ms=50)
        city.wait(3)
    packets = shadow.packets
    seen = {(bool(p.stamped), bool(p.notes), len(p.video.covers) if p.video else 0) for p in packets}
    assert seen >= {(True, True, 0), (True, False, 1), (False, True, 1), (False, False, 2), (False, False, 3)}
    assert {note.route for p in packets for note in p.notes} >= {mac.LACKS, mac.ACK, mac.ALERT, mac.FLOOD}
    assert len({stamp_bytes(*p.stamped[:2], p.epoch, p.frame) for p in packets if p.stamped}) == 2
    assert any(packet.next_piece for packet in packets)
    assert shadow.handed_bytes > 10_000 * radio.payload_bytes and not shadow.dropped


def test_they_agree_on_backhaul_too(tmp_path, monkeypatch):
    air = sketch("gab", "cd", "x", "y", asks=4)
    a, b, c, x, y = (air.relay_index[name] for name in "abcxy")
    links = [((a, b), 50, 0), ((b, c), 3, 25), ((c, x), 100, 0), ((x, y), 100, 5), ((y, a), 1, 0)]
    mesh = replace(
        air, backhaul=tuple(Backhaul(ends, mbps, 0.1, 0.05, delay_ms) for ends, mbps, delay_ms in links)
    )
    shadow = Shadow(monkeypatch, mesh, delay_s=1.5)
    with running(mesh, tmp_path, delay_s=1.5) as city:
        for verb in ("kill", "restart"):
            city.do(verb, relays=["x"])
            city.wait(1)
    routes = {note.route for packet in shadow.across for note in packet.notes}
    assert routes >= {mac.LACKS, mac.ACK, mac.ALERT, mac.FLOOD} and not shadow.dropped
    assert {packet.video.covers[0][0] for packet in shadow.across if packet.video} >= {1, 2, 3}
