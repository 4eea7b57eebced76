"""The head-end makes pictures by air time, whatever the wall clock does."""

import asyncio
import threading
from itertools import pairwise
from types import SimpleNamespace

import av

from lanterncast.nodes.head_end.paced_studio import MAX_PICTURES_BEHIND, PacedStudio
from lanterncast.video.stream import slices
from lanterncast.video.stream.picture import tick_at
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS

MESH = SimpleNamespace(radio=SLOW_RADIO, layers=SMALL_LAYERS[:2])


def run(first_frame, frames):
    async def play():
        studio = PacedStudio(MESH, None)
        pictures = []
        while not pictures:  # the air is held
            pictures = await studio.pictures(first_frame)
            await asyncio.sleep(0.01)
        for frame in frames:
            pictures += await studio.pictures(first_frame + frame)
        return pictures

    return asyncio.run(play())


def ticks(pictures):
    return [slices.playable(picture.layers).tick for picture in pictures]


def test_air_that_outruns_the_encoder_waits_for_it_and_a_held_frame_is_filmed_once():
    pictures = run(0, [0] * 50 + list(range(300)))
    assert ticks(pictures) == list(range(len(pictures)))
    assert len(pictures) >= 90 - MAX_PICTURES_BEHIND
    assert [picture.number for picture in pictures if picture.keyframe] == [0, 30, 60]


def test_after_a_pause_it_goes_on_from_now_with_a_keyframe():
    pictures = run(0, [*range(50), *range(530, 590)])
    resumed = next(picture for picture, tick in zip(pictures, ticks(pictures), strict=True) if tick > 15)
    assert resumed.keyframe and ticks([resumed]) == [159]
    decoder = av.CodecContext.create("vp9", "r")
    assert all(decoder.decode(av.Packet(slices.playable(picture.layers).video)) for picture in pictures)


def test_a_restart_opens_with_a_keyframe_and_new_numbers():
    before, after = run(0, range(145)), run(147, range(50))
    assert after[0].keyframe and after[0].number > before[-1].number


def test_w1701_real_air_goes_on_while_the_encoder_is_stuck_and_its_pictures_keep_their_dates():
    stuck_frames = SLOW_RADIO.frames(0.6)

    async def play():
        studio, pictures, freed = PacedStudio(MESH, None, air_waits=False), [], threading.Event()
        while not pictures:
            pictures = await studio.pictures(0)
            await asyncio.sleep(0.01)
        studio._thread.submit(freed.wait, 20)
        for frame in range(1, stuck_frames + 1):
            assert await studio.pictures(frame) == []
        freed.set()
        while len(pictures) <= tick_at(SLOW_RADIO, stuck_frames):
            pictures += await studio.pictures(stuck_frames)
            await asyncio.sleep(0.01)
        return pictures

    pictures = asyncio.run(play())
    assert ticks(pictures) == list(range(len(pictures)))
    gaps = [later.frame - earlier.frame for earlier, later in pairwise(pictures)]
    assert min(gaps) >= 0 and max(gaps) <= SLOW_RADIO.frames((MAX_PICTURES_BEHIND + 1) / 30) + 1
