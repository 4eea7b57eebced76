import os
import subprocess
from contextlib import closing
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import av
import pytest

from lanterncast.video.sources import inlets, seeking, splices, tracks
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.ingest import rtmp
from lanterncast.video.sources.ingest.chunks import Kind, Message
from lanterncast.video.stream.sizes import Size
from tests.encoding.clips import write_video
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg


def test_a_slow_camera_without_sound_is_opened_after_a_second_of_it():
    """E27."""
    seconds = count()
    caller = Mock(media=lambda: Message(Kind.VIDEO, b"picture", 1000 * next(seconds)))
    assert rtmp._Stream(caller)._opening().count(b"picture") == 2


def levels_at(path, ticks):
    with closing(FileSource(path, Size(160, 90))) as source:
        return [int(source.moment(tick).picture[80, 150]) for tick in ticks]


def piped(path):
    """A copy as a recorder writes it to a pipe, so that it can state no length."""
    copy = Path(path).with_stem("copy")
    with (
        av.open(path) as film,
        copy.open("wb") as file,
        av.open(SimpleNamespace(write=file.write, name=copy.name), "w") as out,
    ):
        streams = [out.add_stream_from_template(stream) for stream in film.streams]
        for packet in (packet for packet in film.demux() if packet.size):
            packet.stream = streams[packet.stream.index]
            out.mux(packet)
    return str(copy)


@pytest.mark.parametrize("sound_from_s", [None, 0])
@pytest.mark.parametrize("kind", ["mp4", "ts", "piped.mkv", "piped.flv"])
def test_a_film_that_is_joined_late_shows_what_it_would_have(tmp_path, kind, sound_from_s):
    """E26. Its keyframes are at ticks 0 and 45 of each lap."""
    groups = {"gop_size": 45, "options": {"sc_threshold": "0"}}
    path = write_video(tmp_path / f"film.{kind}", seconds=2, sound_from_s=sound_from_s, **groups)
    if kind.startswith("piped"):
        path = piped(path)
    steady = levels_at(path, range(300))
    for tick in (2, 20, 44, 45, 55, 80, 280):
        assert levels_at(path, [tick]) == pytest.approx([steady[tick]], abs=4), tick


def test_a_film_without_timestamps_that_is_joined_late_shows_what_it_would_have(tmp_path):
    """E26. Pictures are stored out of order, so it may be up to two away."""
    path = write_video(tmp_path / "film.h264", seconds=2)
    assert levels_at(path, [140]) == pytest.approx(levels_at(path, range(141))[-1:], abs=7)


def assert_joins_anywhere(path, ticks):
    steady = levels_at(path, range(max(ticks) + 1))
    assert [levels_at(path, [tick])[0] for tick in ticks] == pytest.approx(
        [steady[at] for at in ticks], abs=7
    )


@needs_ffmpeg
def test_a_film_that_misstates_its_length_shows_what_it_would_have(tmp_path):
    """E40."""
    film, path = write_video(tmp_path / "film.mp4", seconds=2), str(tmp_path / "film.mkv")
    ffmpeg("-i", film, "-c copy -output_ts_offset 500", path)
    assert_joins_anywhere(path, [20, 100, 280])


@needs_ffmpeg
@pytest.mark.parametrize("sound_from_s", [None, 0])
@pytest.mark.parametrize("offsets_s", [(0, 0, 0), (0, 4000, 9000), (900, 0, 50)], ids=str)
def test_recordings_that_are_joined_end_to_end_show_what_they_would_have(tmp_path, offsets_s, sound_from_s):
    """E40."""
    with (path := tmp_path / "joined.ts").open("wb") as joined:
        for at, (seconds, offset_s) in enumerate(zip((2, 1.5, 1), offsets_s, strict=True)):
            film = write_video(tmp_path / f"{at}.mp4", seconds=seconds, sound_from_s=sound_from_s)
            ffmpeg("-i", film, f"-c copy -output_ts_offset {offset_s}", part := tmp_path / f"{at}.ts")
            joined.write(part.read_bytes())
    assert_joins_anywhere(str(path), [20, 50, 75, 95, 120, 150, 220, 255, 430])


@needs_ffmpeg
@pytest.mark.parametrize("kind", ["mp4", "mkv", "flv"])
def test_a_film_that_was_cut_short_shows_what_it_would_have(tmp_path, kind):
    """E40."""
    film, path = write_video(tmp_path / "whole.mp4", seconds=2), tmp_path / f"film.{kind}"
    ffmpeg("-i", film, "-vf noise=alls=9:allf=t -c:v libx264 -bf 0 -g 10 -movflags faststart", path)
    os.truncate(path, path.stat().st_size * 2 // 3)
    assert_joins_anywhere(str(path), [20, 55, 100, 290])


@needs_ffmpeg
@pytest.mark.parametrize("kind", ["mp4", "ts"])
@pytest.mark.parametrize("sound_s", [4, 40])
def test_a_film_that_is_joined_after_its_last_picture_holds_it(tmp_path, kind, sound_s):
    """E41."""
    film, path = write_video(tmp_path / "short.mp4"), str(tmp_path / f"film.{kind}")
    ffmpeg("-i", film, f"-f lavfi -i sine=d={sound_s} -c:v copy", path)
    assert levels_at(path, [75]) == pytest.approx(levels_at(path, range(30))[-1:], abs=20)


@needs_ffmpeg
def test_a_film_that_is_joined_between_two_slides_shows_the_first(tmp_path):
    """E41."""
    film, path = write_video(tmp_path / "film.mp4", seconds=2), str(tmp_path / "slides.mkv")
    ffmpeg("-i", film, "-vf select=not(between(n\\,5\\,50)) -fps_mode vfr", path)
    assert_joins_anywhere(path, [20, 45, 55])


@pytest.fixture(scope="module")
def long_and_joined(tmp_path_factory):
    """Twelve minutes. The level rises by 2 a second in each part, and begins anew every 100 s."""
    folder = tmp_path_factory.mktemp("joined")
    ramp = "color=s=32x18:r=10:d=300,geq=lum=20+mod(2*T\\,200):cb=128:cr=128"
    ffmpeg("-f lavfi -i", ramp, "-f lavfi -i sine=r=16000:d=300 -g 20 -b:a 16k", whole := folder / "whole.ts")
    with (path := folder / "joined.ts").open("wb") as joined:
        for seconds, offset_s in ((290, 0), (7, 0), (33, 5000), (300, 20), (90, 0)):
            ffmpeg("-y -i", whole, f"-t {seconds} -c copy -output_ts_offset {offset_s}", folder / "part.ts")
            joined.write((folder / "part.ts").read_bytes())
    return str(path)


@needs_ffmpeg
def test_e53_long_recordings_that_are_joined_are_not_read_through_first(long_and_joined, monkeypatch):
    read = []

    def counted(container, streams):
        for packet in inlets.packets(container, streams):
            read.append(packet.size)
            yield packet

    for module in (seeking, splices, tracks):
        monkeypatch.setattr(module, "packets", counted)
    levels_at(long_and_joined, [30 * 700])
    with av.open(long_and_joined) as film:
        assert 0 < len(read) < sum(1 for _ in film.demux()) / 3


@needs_ffmpeg
def test_e40_long_recordings_that_are_joined_show_what_they_would_have(long_and_joined):
    into_its_part_s = {150: 150, 293: 3, 310: 13, 329: 32, 331: 1, 555: 225, 700: 70, 720 + 640: 10}
    levels = [levels_at(long_and_joined, [30 * at])[0] for at in into_its_part_s]
    assert levels == pytest.approx([20 + 2 * each % 200 for each in into_its_part_s.values()], abs=2)


@needs_ffmpeg
@pytest.mark.parametrize("name", ["v0.m3u8", "all.m3u8"])
def test_e40_so_does_a_playlist_on_the_disk_whose_timestamps_step_back(tmp_path, name):
    film = write_video(tmp_path / "film.mp4", seconds=2, sound_from_s=0, gop_size=15)
    words = ["-c", "copy", "-hls_time", "0.5", "-master_pl_name", "all.m3u8", "-map", "0"]
    words += ["-var_stream_map", "v:0,agroup:a a:0,agroup:a"]
    subprocess.run(
        ["ffmpeg", "-v", "error", "-nostdin", "-i", film, *words, tmp_path / "v%v.m3u8"], check=True
    )
    for path in tmp_path.glob("v?.m3u8"):
        head, tag, rest = path.read_text().partition("#EXTINF")
        path.write_text(head + tag + rest.replace("#EXT-X-ENDLIST", "#EXT-X-DISCONTINUITY") + tag + rest)
    assert_joins_anywhere(str(tmp_path / name), [20, 50, 70, 100, 200])


@needs_ffmpeg
@pytest.mark.parametrize(("ident_s", "noise"), [(3, 0), (5, 0), (4, 9), (11, 5), (20, 9)])
def test_e40_an_ident_before_a_long_programme_is_found_whatever_its_bit_rate(
    long_and_joined, tmp_path, ident_s, noise
):
    ident = f"color=gray:32x18:10:{ident_s},noise=alls={noise}:allf=t"
    ffmpeg(
        "-f lavfi -i",
        ident,
        f"-f lavfi -i sine=r=16000:d={ident_s} -q:v 2 -b:a 16k",
        path := tmp_path / "joined.ts",
    )
    path.write_bytes(path.read_bytes() + Path(long_and_joined).with_name("whole.ts").read_bytes())
    assert levels_at(str(path), [30 * (ident_s + 60)]) == pytest.approx([140], abs=2)
