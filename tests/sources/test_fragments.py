"""Fragmented MP4, whose sound comes a whole fragment after its pictures."""

import os
import threading
from contextlib import closing

import pytest

from lanterncast.video.sources import interleaving
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.segments import made_whole
from lanterncast.video.sources.tracks import Tracks
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
FILM = "-f lavfi -i testsrc=s=160x90:r=30:d=12 -f lavfi -i sine=d={} -c:v libx264 -pix_fmt yuv420p -g 120"
HLS = "-hls_time 4 -hls_segment_type fmp4"


def loudness(url):
    with Inlet(url).connection() as container:
        tracks = Tracks(container, SIZE, is_feed=True)
        return [is_loud(moment) for _ in tracks.read() for moment in iter(tracks.timeline.take, None)]


@pytest.mark.parametrize(
    ("name", "options"), [("v.m3u8", HLS), ("v.mp4", "-movflags frag_keyframe+empty_moov")]
)
def test_e48_the_sound_has_no_holes_and_keeps_in_step(tmp_path, name, options):
    ffmpeg(FILM.format(12), options, tmp_path / name)
    with site(tmp_path, lambda _: None) as address:
        loud = loudness(f"{address}/{name}")
    assert len(loud) == pytest.approx(360, abs=3)
    assert all(loud[1:355])


def test_e48_pictures_go_on_when_the_sound_has_stopped(tmp_path, monkeypatch):
    monkeypatch.setattr(interleaving, "LONGEST_FRAGMENT_S", 5)
    ffmpeg(FILM.format(3), HLS, tmp_path / "v.m3u8")
    with site(tmp_path, lambda _: None) as address:
        loud = loudness(f"{address}/v.m3u8")
    assert len(loud) == pytest.approx(360, abs=3)
    assert all(loud[1:85]) and not any(loud[95:])


def test_e48_a_reader_that_is_closed_has_let_go_of_its_container():
    before = set(threading.enumerate())
    with closing(interleaving.read_ahead(iter(int, 1))) as endless:
        assert next(endless) == 0
    assert "fetch" not in {thread.name for thread in set(threading.enumerate()) - before}


@pytest.mark.parametrize("kept", [0.0001, 0.002, 0.02, 0.5], ids=["a head", "the index", "its table", "half"])
def test_e54_a_film_goes_on_after_a_segment_that_was_cut_short(tmp_path, kept):
    ffmpeg(FILM.format(12), HLS, tmp_path / "v.m3u8")
    os.truncate(second := tmp_path / "v1.m4s", int(second.stat().st_size * kept))
    with site(tmp_path, lambda _: None) as address:
        loud = loudness(f"{address}/v.m3u8")
    assert len(loud) == pytest.approx(360, abs=3)
    assert all(loud[1:115]) and all(loud[245:355])


def test_e54_whole_boxes_are_unchanged_however_they_are_fetched():
    long_sized = b"\0\0\0\1mdat" + (19).to_bytes(8) + b"xyz"
    for data in (b"\0\0\0\x09moofx" + long_sized + b"\0\0\0\x0amdatxy", b"G" * 188):
        assert b"".join(made_whole(bytes([byte]) for byte in data)) == data


@pytest.mark.parametrize("page", ["<!DOCTYPE html><p>Try later", '{"error": "busy"}', "Bad gateway"])
def test_e61_an_error_page_in_a_segments_place_is_passed_over(tmp_path, page):
    ffmpeg(FILM.format(12), HLS, tmp_path / "v.m3u8")
    (tmp_path / "v1.m4s").write_text(page)
    with site(tmp_path, lambda _: None) as address:
        assert all(loudness(f"{address}/v.m3u8")[245:355] or [False])
