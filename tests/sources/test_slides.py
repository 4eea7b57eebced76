"""A slide show with narration, which ffmpeg stores long after its sound."""

from contextlib import closing
from itertools import islice

import pytest

from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.tracks import Tracks
from lanterncast.video.stream.sizes import Size
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg
from tests.sources.test_hls import site

pytestmark = needs_ffmpeg


def shown(path, slide_s, seconds):
    """Ten slides, each 20 levels brighter than the last, and the moment in the middle of each second."""
    rate, sound_codec = (30, "aac") if slide_s < 60 else (1, "mp2")  # The second are quicker to make.
    slides = f"color=s=160x90:r={rate}:d={10 * slide_s},select=not(mod(n\\,{rate * slide_s}))"
    slides += ",geq=lum=20*N+20:cb=128:cr=128"
    sound = f"-f lavfi -i sine=r=8000:d={10 * slide_s}"
    ffmpeg("-f lavfi -i", slides, sound, "-fps_mode vfr -c:v libx264 -b:a 16k -c:a", sound_codec, path)
    with closing(FileSource(str(path), Size(160, 90))) as source:
        return [source.moment(tick) for tick in range(30 * seconds.start, 30 * seconds.stop, 15)][1::2]


@pytest.mark.parametrize(("kind", "slide_s"), [("mkv", 10), ("ts", 8), ("mkv", 40)])
def test_e62_slides_are_shown_on_time_with_their_sound(tmp_path, kind, slide_s):
    moments = shown(tmp_path / f"talk.{kind}", slide_s, seconds := range(3 * slide_s))
    levels = [int(moment.picture[80, 150]) for moment in moments]
    assert levels == pytest.approx([20 + 20 * (second // slide_s) for second in seconds], abs=4)
    assert all(map(is_loud, moments))


@pytest.mark.parametrize("kind", ["mkv", "ts", "mp4"])
@pytest.mark.parametrize(
    ("slide_s", "seconds"), [(10, range(15, 35)), (10, range(88, 108)), (90, range(265, 275))]
)
def test_e62_so_are_they_after_a_late_start(tmp_path, kind, slide_s, seconds):
    moments = shown(tmp_path / f"talk.{kind}", slide_s, seconds)
    levels = [int(moment.picture[80, 150]) for moment in moments]
    assert levels == pytest.approx([20 + 20 * (second // slide_s % 10) for second in seconds], abs=4)
    assert all(map(is_loud, moments))


@pytest.mark.parametrize("kind", ["mkv", "ts"])
def test_e62_so_are_slides_that_are_stored_over_ten_minutes_late(tmp_path, kind):
    moments = shown(tmp_path / f"talk.{kind}", 90, range(3))
    assert [int(moment.picture[80, 150]) for moment in moments] == pytest.approx([20] * 3, abs=4)
    assert all(map(is_loud, moments))


def test_e62_so_are_they_on_the_web(tmp_path):
    shown(tmp_path / "talk.mkv", 90, range(1))
    with site(tmp_path, lambda _: None) as address, Inlet(f"{address}/talk.mkv").connection() as container:
        tracks = Tracks(container, Size(160, 90), is_feed=True)
        with closing(tracks.read()) as steps:
            moments = list(
                islice((each for _ in steps for each in iter(tracks.timeline.take, None)), 30 * 92)
            )
    assert [int(moment.picture[80, 150]) for moment in moments[:: 30 * 91]] == pytest.approx([20, 40], abs=4)
