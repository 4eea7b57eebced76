"""A connected viewer's tracks never change, whatever the head-end's source does."""

import io

import av
import pytest

from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.showing import Muxer, Place, Showing
from lanterncast.video.stream.slices import first_sound_packet, pack_base, unpack_base
from tests.encoding.clips import SMALL_LAYERS, small_clip


@pytest.mark.parametrize("begins_with_sound", [False, True])
def test_e3_a_viewer_plays_on_when_the_stream_gains_or_loses_its_sound(begins_with_sound):
    pictures = []
    for tick in range(60):
        _, sound, base = unpack_base(small_clip()[tick % 30][0])
        layers = [pack_base(tick, sound if (tick < 30) == begins_with_sound else [], base)]
        pictures.append(Picture(number=tick, keyframe=tick % 30 == 0, layers=layers, ladder=(1,)))
    _, stream = Showing(pictures, Muxer(SMALL_LAYERS), 0).after(Place(websocket=False), 1)
    with av.open(io.BytesIO(stream)) as file:
        kinds = [type(frame) for frame in file.decode()]
    assert kinds.count(av.VideoFrame) == 60
    assert kinds.count(av.AudioFrame) == first_sound_packet(60) * begins_with_sound
