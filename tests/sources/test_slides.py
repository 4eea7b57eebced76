"""A slide show with narration, which ffmpeg stores long after its sound."""

from contextlib import closing

import pytest

from lanterncast.sources.film import FileSource
from lanterncast.stream.sizes import Size
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg

pytestmark = needs_ffmpeg


def shown(path, slide_s, seconds):
    """Ten slides, each 20 levels brighter than the last, and the moment in the middle of each second."""
    slides = f"color=s=160x90:r=30:d={10 * slide_s},select=not(mod(n\\,{30 * slide_s}))"
    slides += ",geq=lum=20*N+20:cb=128:cr=128"
    sound = f"-f lavfi -i sine=r=8000:d={10 * slide_s}"
    ffmpeg("-f lavfi -i", slides, sound, "-fps_mode vfr -c:v libx264 -c:a aac", path)
    with closing(FileSource(str(path), Size(160, 90))) as source:
        return [source.moment(tick) for tick in range(30 * seconds.start, 30 * seconds.stop, 15)][1::2]


@pytest.mark.parametrize(("kind", "slide_s"), [("mkv", 10), ("ts", 8), ("mkv", 40)])
def test_e62_slides_are_shown_on_time_with_their_sound(tmp_path, kind, slide_s):
    moments = shown(tmp_path / f"talk.{kind}", slide_s, seconds := range(3 * slide_s))
    levels = [int(moment.picture[80, 150]) for moment in moments]
    assert levels == pytest.approx([20 + 20 * (second // slide_s) for second in seconds], abs=4)
    assert all(map(is_loud, moments))


@pytest.mark.xfail(raises=AssertionError, reason="bug E62 is open for a late start")
def test_slides_that_are_joined_late_have_their_sound(tmp_path):
    assert all(map(is_loud, shown(tmp_path / "talk.mkv", 10, range(15, 25))))
