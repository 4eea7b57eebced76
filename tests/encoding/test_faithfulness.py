"""Pictures that libvpx gets plainly wrong unless it is helped (E5), and the level that is declared (E6)."""

import re
from contextlib import closing
from importlib.resources import files

import av
import numpy as np
import pytest

from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.encoder import Encoder
from lanterncast.video.encoding.layer import Job
from lanterncast.video.stream.picture import PICTURES_PER_S
from lanterncast.video.stream.signatures import ADDED_BYTES
from lanterncast.video.stream.sizes import picture_size
from lanterncast.video.stream.slices import pack_base
from tests.encoding.clips import decode, encode

LEVELS = {"31": 36_864_000, "40": 83_558_400, "41": 160_432_128}
"""The samples a second that each of VP9's levels allows."""


def test_e5_flat_stripes_that_change_in_every_picture_have_no_wrong_block():
    stripes = np.random.default_rng(1).choice(np.uint8([25, 230]), (10, 1, 16)).repeat(20, 2).repeat(180, 1)
    frames = (av.VideoFrame.from_ndarray(grey, "gray").reformat(1280, 720, "yuv420p") for grey in stripes)
    pictures = [np.ascontiguousarray(frame.to_ndarray()) for frame in frames]
    with closing(Encoder(Radio(), DEFAULT_LAYERS)) as encoder:
        coded = [encode(encoder, picture, tick, DEFAULT_LAYERS) for tick, picture in enumerate(pictures)]
    for count in (2, 5):
        seen = decode([[pack_base(0, [], base), *upper][:count] for base, *upper in coded])
        for frame, picture in zip(seen, pictures, strict=True):
            assert (np.abs(frame.to_ndarray().astype(int) - picture) > 100).mean() < 0.001


def table(pitch):
    """A grey cutting mat with a fine grid, and pink things at its far side."""
    rgb = np.full((720, 1280, 3), 40, np.uint8)
    rgb[::pitch], rgb[:, ::pitch] = 200, 200
    rgb[:250, 100:420] = rgb[:130, 700:1000] = 240, 160, 160
    frame = av.VideoFrame.from_ndarray(rgb, "rgb24").reformat(format="yuv420p")
    return np.ascontiguousarray(frame.to_ndarray())


def tint(coded):
    return np.abs(coded.decoded[720:].reshape(2, 360, 640)[:, 200:].astype(int) - 128).sum(0).mean()


@pytest.mark.parametrize(
    ("drafted", "pitch"), [(True, 21), (True, 45), (False, 21), (False, 29), (False, 37)]
)
def test_e5_the_base_does_not_tint_a_grey_table(drafted, pitch):
    with closing(Encoder(Radio(), DEFAULT_LAYERS)) as encoder:
        draft = encoder.draft(table(pitch), PICTURES_PER_S) if drafted else None
        ladder = tuple(layer.slots for layer in DEFAULT_LAYERS)
        base = encoder.encode(Job(table(pitch), True, PICTURES_PER_S, ladder, draft=draft))[0].result()
    assert tint(base) < 3


@pytest.mark.parametrize("pitch", [41, 45, 53, 65, 77])
@pytest.mark.parametrize("added_bytes", [(0, 0), ADDED_BYTES], ids=["bare", "signed"])
def test_e5_a_tint_that_a_quick_keyframe_leaves_is_gone_in_the_next_picture(pitch, added_bytes):
    with closing(Encoder(Radio(), DEFAULT_LAYERS, 0, added_bytes)) as encoder:
        ladder, picture = tuple(layer.slots for layer in DEFAULT_LAYERS), table(pitch)
        jobs = [Job(picture, not tick, PICTURES_PER_S - tick, ladder) for tick in range(4)]
        coded = [[layer.result() for layer in encoder.encode(job)] for job in jobs]
    assert max(tint(base) for base, *_ in coded[1:]) < 3
    seen = decode([[pack_base(0, [], base.data)] for base, *_ in coded])
    assert np.array_equal(seen[-1].to_ndarray(), coded[-1][0].decoded)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="E5: the keyframe has no bytes for it")
def test_e5_nor_is_the_quick_keyframe_itself_tinted():
    with closing(Encoder(Radio(), DEFAULT_LAYERS)) as encoder:
        ladder = tuple(layer.slots for layer in DEFAULT_LAYERS)
        base, *_ = (layer.result() for layer in encoder.encode(Job(table(45), True, PICTURES_PER_S, ladder)))
    assert tint(base) < 7
    if tint(base) >= 3:
        pytest.fail(f"it is off by {tint(base):.1f} levels")


def test_e6_the_level_that_the_page_declares_allows_a_picture_of_every_layer_in_each_tick():
    script = (files("lanterncast.tools.web") / "static/viewer-codecs.js").read_text()
    (level,), (width, height) = re.findall(r"vp09\.00\.(\d\d)", script), picture_size(DEFAULT_LAYERS)
    assert len(DEFAULT_LAYERS) * width * height * PICTURES_PER_S <= LEVELS[level]
