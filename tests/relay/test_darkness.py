"""When a relay says that it has no video."""

import pytest

from lanterncast.model.mesh import Layer, Radio
from lanterncast.relay.streams import Streams


def dark_frames(loss, filled_frame):
    """A packet comes in every frame, but that of frame 20 only in `filled_frame`."""
    streams, dark = Streams(Radio(), [Layer(0.4, 1)], [], lambda: {5: 1}, lambda relay: loss, [1]), []
    streams.pictures.layers = 1
    for frame in range(200):
        if frame != 20:
            streams.layers[0].receive(frame, b"\0\0", 5, frame)
        if frame == filled_frame:
            streams.layers[0].receive(20, b"\0\0", 5, frame)
        if streams.is_dark(frame):
            dark.append(frame)
    return dark


def test_a_base_layer_that_loss_holds_up_is_dark_before_its_pictures_fall_and_until_it_has_run_again():
    assert dark_frames(0.15, 70) == list(range(62, 109))


@pytest.mark.parametrize(("loss", "filled_frame"), [(0.15, 55), (0, 70)])
def test_neither_a_hole_that_is_soon_mended_nor_the_gap_of_a_switch_is_darkness(loss, filled_frame):
    assert dark_frames(loss, filled_frame) == []
