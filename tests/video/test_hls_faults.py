"""An HLS server that fails for a while, or for one of its files."""

from types import SimpleNamespace

import pytest

from lanterncast.video import downloads, hls
from lanterncast.video.downloads import Downloads
from lanterncast.video.inlets import Inlet
from tests.video.clips import write_video
from tests.video.test_feeds import ffmpeg, needs_ffmpeg
from tests.video.test_hls import live, master, pictures, playlist, site, write_programme  # noqa: F401

pytestmark = needs_ffmpeg


@pytest.fixture(autouse=True)
def no_waits(monkeypatch):
    monkeypatch.setattr(downloads, "RETRY_S", 0)
    monkeypatch.setattr(hls, "POLL_S", 0.01)


@pytest.fixture
def two_tracks(tmp_path):
    """The picture is in v0.m3u8, and the sound in v1.m3u8."""
    film = write_video(tmp_path / "film.mp4", seconds=2, sound_from_s=0, gop_size=3)
    for number, kind in enumerate("va"):
        ffmpeg(
            "-i", film, f"-map 0:{kind} -c copy -hls_time 0.1 -hls_list_size 0", tmp_path / f"v{number}.m3u8"
        )
    sound = '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="v1.m3u8"'
    (tmp_path / "all.m3u8").write_text(
        f'#EXTM3U\n{sound}\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"\nv0.m3u8\n'
    )


def kinds(container):
    return {stream.type for stream in container.streams}


@pytest.mark.parametrize("track", ["/v0.m3u8", "/v1.m3u8"])
def test_e43_one_bad_answer_loses_no_track(tmp_path, two_tracks, track):
    faults = [(503, {}, "")]
    with (
        site(tmp_path, lambda asked: asked.path == track and faults and faults.pop()) as cdn,
        Inlet(f"{cdn}/all.m3u8").connection() as container,
    ):
        assert kinds(container) == {"video", "audio"}


@pytest.mark.parametrize("track", ["/v0.m3u8", "/v1.m3u8"])
def test_e43_a_track_that_comes_back_ends_the_connection_that_lacks_it(tmp_path, two_tracks, track):
    away = [track]
    with site(tmp_path, lambda asked: asked.path in away and (503, {}, "")) as cdn:
        inlet = Inlet(f"{cdn}/all.m3u8")
        with inlet.connection() as container:
            assert len(kinds(container)) == 1
            away.clear()
            assert inlet._fetcher._hls._is_outdated.wait(60)
            with pytest.raises(ValueError, match="is back"):
                list(container.demux())
        with inlet.connection() as container:
            assert kinds(container) == {"video", "audio"}


def test_e43_the_best_variant_is_not_lost_when_its_encoder_begins_again_during_the_wait(live):  # noqa: F811
    live(master([playlist(range(100, 103))], [playlist(range(200, 203))]))
    better = [playlist(range(200, 203)), playlist([0]), playlist([0, 1])]
    assert {0, 1} <= set(live(master([playlist(range(100, 106))], better)))


def test_e44_a_password_is_still_sent_after_many_errors(tmp_path):
    (tmp_path / "v.m3u8").write_text("#EXTM3U")
    errors = [(503, {}, "")] * 8

    def answer(request):
        if not request.headers["Authorization"]:
            return 401, {"WWW-Authenticate": 'Digest realm="stage", nonce="1"'}, ""
        return errors and errors.pop()

    with site(tmp_path, answer) as camera:
        web, url = Downloads(None, 60), f"{camera}/v.m3u8".replace("://", "://jo:secret@")
        for _ in range(8):
            with pytest.raises(OSError, match="503"):
                web.whole(url, b"#", 100)
        assert web.whole(url, b"#", 100)[1] == b"#EXTM3U"


@pytest.mark.parametrize("status", [403, 500])
def test_e45_a_film_goes_on_after_a_segment_that_is_always_refused(tmp_path, status):
    write_programme(tmp_path)
    with (
        site(tmp_path, lambda asked: asked.path.endswith("v1.ts") and (status, {}, "")) as cdn,
        Inlet(f"{cdn}/cdn/v.m3u8").connection() as container,
    ):
        assert sum(len(packet.decode()) for packet in container.demux()) == 30


def test_e47_an_idle_variant_whose_encoder_has_begun_again_is_not_waited_for_long(monkeypatch):
    """In FFmpeg's place, a connection opens the playlists and then reloads only b."""
    edges = {"a": iter([3, *range(4, 99)]), "b": iter([3, 60, 3, 3])}
    opened, stream = [], hls.Hls("all", None, (1, 1))
    stream._playlist = lambda url: (
        master(0, 0)["live.m3u8"][0] if url == "all" else playlist(range(next(edges[url])))
    )

    def connect(*_, io_open, **__):
        opened.append([io_open(url, 0, {}).read().count(b"#EXTINF") for url in ("all", "a", "b", "b")])
        return SimpleNamespace()

    monkeypatch.setattr(hls.av, "open", connect)
    stream.open({})
    stream.open({})
    assert opened[1][1] == 4 + hls.LATER_SEGMENTS


@pytest.mark.parametrize("status", [404, 500])
@pytest.mark.parametrize("names", ["xv", "vx"])
def test_e50_a_variant_whose_segments_cannot_be_had_is_left_out(tmp_path, names, status):
    write_programme(tmp_path)
    (tmp_path / "cdn/x.m3u8").write_text((tmp_path / "cdn/v.m3u8").read_text().replace("\nv", "\ngone"))
    variants = "".join(f"#EXT-X-STREAM-INF:BANDWIDTH=1\n{name}.m3u8\n" for name in names)
    (tmp_path / "cdn/all.m3u8").write_text(f"#EXTM3U\n{variants}")
    with site(tmp_path, lambda asked: "gone" in asked.path and (status, {}, "")) as cdn:
        assert pictures(f"{cdn}/cdn/all.m3u8") == 45
