"""A ladder that shrinks while pictures for the old one are still in the encoder."""

import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture

WIDE, HALF, THIN = (1, 2, 2, 4, 4), (1, 2, 2, 2, 2), (1, 2, 1, 1, 1)


@pytest.fixture
def packetizer():
    packetizer = Packetizer(Radio(), DEFAULT_LAYERS, 0)
    packetizer.add(EncodedPicture(0, 0, True, [b"x"] * 5, ladder=WIDE))
    return packetizer


def test_a_deep_shrink_waits_for_the_first_picture_that_was_made_for_it(packetizer):
    assert packetizer.can_shrink(WIDE, HALF, 16) and not packetizer.can_shrink(WIDE, THIN, 16)
    packetizer.add(EncodedPicture(1, 3, False, [b"x"] * 5, ladder=THIN))
    assert packetizer.can_shrink(WIDE, THIN, 16)


def test_it_does_not_wait_for_an_encoder_that_has_stopped(packetizer):
    for frame in range(30):
        packetizer.take(frame, WIDE)
    assert packetizer.can_shrink(WIDE, THIN, 16)
