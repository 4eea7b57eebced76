from dataclasses import replace

import pytest

from lanterncast.model.mesh import Layer, Radio
from lanterncast.video.encoding.encoder import MIN_LAYER_KBPS
from tests.simulation.stories import running, sketch
from tests.simulation.watching import play_out


@pytest.mark.parametrize("frame_ms", [40, 100])
def test_f7_the_smallest_layers_leave_room_for_their_records_headers(frame_ms, tmp_path):
    radio = Radio(frame_ms=frame_ms, slot_bytes=40 + MIN_LAYER_KBPS * frame_ms // 8)
    layers = tuple(Layer(layer * MIN_LAYER_KBPS / 1000, 1) for layer in range(1, 6))
    with running(replace(sketch("gab", asks=5, radio=radio), layers=layers), tmp_path) as city:
        city.wait(60)
        play_out(city)
    assert city.report.dark_ap_s == 0
