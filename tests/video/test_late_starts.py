from contextlib import closing
from itertools import count
from unittest.mock import Mock

import pytest

from lanterncast.video.film import FileSource
from lanterncast.video.ingest import rtmp
from lanterncast.video.ingest.chunks import Kind, Message
from lanterncast.video.sizes import Size
from tests.video.clips import write_video


def test_a_slow_camera_without_sound_is_opened_after_a_second_of_it():
    """E27."""
    caller, seconds = object.__new__(rtmp._Caller), count()
    caller._socket = Mock()
    caller._media = lambda: Message(Kind.VIDEO, b"picture", 1000 * next(seconds))
    assert caller._opening().count(b"picture") == 2


def level_at(path, *ticks):
    with closing(FileSource(path, Size(160, 90))) as source:
        return [int(source.moment(tick).picture[80, 150]) for tick in ticks][-1]


@pytest.mark.parametrize(
    "kind",
    [
        "mp4",
        pytest.param(
            "ts", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug E26 is open")
        ),
    ],
)
def test_a_film_that_is_joined_late_shows_what_it_would_have(tmp_path, kind):
    path = write_video(tmp_path / f"film.{kind}", seconds=2, gop_size=45, options={"sc_threshold": "0"})
    assert abs(level_at(path, 20) - level_at(path, *range(21))) <= 4
