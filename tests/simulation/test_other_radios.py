"""Radios and layers at the edges of what a mesh file allows."""

from dataclasses import replace

import pytest

from lanterncast.model.mesh import MAX_LAYERS, Layer, Radio
from tests.simulation.stories import running, sketch
from tests.simulation.watching import layers_at, play_out


@pytest.mark.parametrize("count", [8, MAX_LAYERS])
def test_e9_every_one_of_many_layers_is_repaired(count, tmp_path):
    layers = tuple(Layer(0.8 * layer, 2) for layer in range(1, count + 1))
    with running(replace(sketch("gab", asks=count), layers=layers), tmp_path) as city:
        city.do("loss", rate=0.05)
        city.wait(3)
        assert layers_at(city, "b") == count


@pytest.mark.parametrize("frame_ms", [40, 50, 60, 100])
def test_f7_listeners_with_long_frames_and_a_long_cycle_keep_their_video(frame_ms, tmp_path):
    radio = Radio(frame_ms=frame_ms, slots=24, slot_bytes=40 + 50 * frame_ms)
    mesh = sketch(*(f"g{chr(0x100 + leaf)}" for leaf in range(15)), asks=2, radio=radio)
    with running(replace(mesh, layers=mesh.layers[:2]), tmp_path) as city:
        assert city.plan.cycle_frames >= 16
        city.wait(20)
        play_out(city)
    assert city.report.dark_ap_s == 0
