"""How a URL is opened, after a try has failed."""

import errno
from unittest.mock import Mock

import av
import pytest

from lanterncast.video.sources.fetching import Fetcher
from lanterncast.video.sources.hls import Hls


def test_t743_one_bad_answer_does_not_make_a_camera_hls_for_good(monkeypatch):
    """FFmpeg can answer this camera's challenge, and the reader of playlists cannot."""
    camera = Mock(size=0, duration=None)
    monkeypatch.setattr(Fetcher, "_with_ffmpeg", Mock(side_effect=[av.FFmpegError(errno.EIO, ""), camera]))
    monkeypatch.setattr(Hls, "open", Mock(side_effect=OSError("no such digest")))
    fetcher = Fetcher("http://camera.invalid/video", {}, (1, 1), lambda *_: False)
    with pytest.raises(OSError, match="digest"):
        fetcher.open()
    assert fetcher.open() is camera
