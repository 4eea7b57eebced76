"""HLS as CDNs and encoders serve it. Time passes only when the head-end waits for a playlist."""

import gzip
import http.server
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial
from types import SimpleNamespace

import av
import pytest

from lanterncast.model.errors import UserError
from lanterncast.video.sources import downloads, hls, inlets
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.sources import check_source
from lanterncast.video.sources.tracks import moments
from tests.encoding.clips import write_video
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_fetching import serving
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
END = "#EXT-X-ENDLIST\n"


def playlist(numbers, end=""):
    head = f"#EXTM3U\n#EXT-X-TARGETDURATION:0\n#EXT-X-MEDIA-SEQUENCE:{numbers[0]}\n"
    return head + "".join(f"#EXTINF:0.01,\npart.ts?{number}\n" for number in numbers) + end


@contextmanager
def site(folder, answer, certificate=None):
    """`answer` gives a request's status, headers and body, or None for the file."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if not (given := answer(self)):
                return super().do_GET()
            self.send_response(given[0])
            for header in ({"Content-Length": len(given[2])} | given[1]).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(given[2].encode("latin-1"))

    with serving(partial(Handler, directory=folder), certificate) as port:
        yield f"http{'s' * bool(certificate)}://localhost:{port}"


@pytest.fixture
def live(tmp_path, monkeypatch):
    """Each fetch takes the next of `lists`, and the last stays. `play` gives one connection's segments."""
    write_video(tmp_path / "part.ts", seconds=0.2)
    stream = SimpleNamespace(lists=[], now_s=0, fetched=[])

    def answer(request):
        time.sleep(0.011)  # FFmpeg reloads only once a segment's length has passed on its own clock.
        if "part" in request.path:
            return stream.fetched.append(int(request.path.partition("?")[2]))
        stream.now_s += 0.3
        if isinstance(stream.lists[0], dict):
            versions = stream.lists[0][request.path[1:]]
            return 200, {}, versions.pop(0) if versions[1:] else versions[0]
        text = stream.lists.pop(0) if stream.lists[1:] else stream.lists[0]
        return (200, {}, text) if text else (503, {}, "")

    def play(*lists):
        stream.lists, stream.fetched = list(lists), []
        with suppress(TimeoutError, ValueError, av.FFmpegError), inlet.connection() as container:
            list(container.demux())
        return stream.fetched

    monkeypatch.setattr(hls, "time", SimpleNamespace(monotonic=lambda: stream.now_s, sleep=lambda _: None))
    with site(tmp_path, answer) as address:
        inlet = Inlet(f"{address}/live.m3u8")
        yield play


@pytest.mark.parametrize("end", ["", END])
def test_w43_a_stream_that_has_stopped_is_not_played_again(live, end):
    assert live(playlist(range(5)), playlist(range(1, 6), end)) == [2, 3, 4, 5]
    assert live(playlist(range(1, 6), end)) == []


def test_w43_a_stream_that_goes_on_or_begins_again_is_joined_with_no_segment_twice(live):
    assert live(playlist(range(5))) == [2, 3, 4]
    assert live(*(playlist(range(edge)) for edge in (6, 7, 8))) == [5, 6, 7]
    assert live(playlist([0]), playlist([0, 1])) == [0, 1]


def master(lesser, better):
    names = "".join(f"#EXT-X-STREAM-INF:BANDWIDTH={n}\n{name}\n" for n, name in enumerate("ab", 1))
    return {"live.m3u8": [f"#EXTM3U\n{names}"], "a": lesser, "b": better}


def test_e39_a_variant_that_has_stopped_does_not_keep_the_others_off_the_air(live):
    stopped = [playlist(range(100, 103))]
    live(master(stopped, [playlist(range(3))]))
    assert live(master(stopped, [playlist(range(6))])) == [3, 4, 5]


def test_w43_no_other_variant_of_a_stream_that_has_stopped_is_played(live):
    live(master([playlist(range(3))], [playlist(range(3)), playlist(range(3)), playlist(range(9))]))
    assert live(master([playlist(range(9))], [playlist(range(9))])) == []


def test_e31_a_stream_is_joined_only_with_a_segment_in_hand(live):
    assert live(playlist([0])) == []
    assert live(playlist([0]), playlist([0, 1])) == [0, 1]


def test_f105_gaps_are_neither_fetched_nor_taken_for_segments_in_hand(live):
    def listed(numbers, gaps, end=""):
        text = playlist(numbers, end)
        for gap in gaps:
            text = text.replace(
                f"#EXTINF:0.01,\npart.ts?{gap}\n", "#EXT-X-GAP\n#EXTINF:0.01,\nnopart.ts?-1\n"
            )
        return text

    growing = [listed(range(first, first + 7), range(6)) for first in (0, 0, 1)]
    assert live(*growing, listed(range(4, 11), [4, 5, 9], END)) == [6, 7, 8, 10]


def test_e31_a_playlist_that_is_late_stale_or_away_for_a_moment_is_waited_for(live):
    first = playlist(range(3))
    assert live(*[first] * 10, None, playlist(range(2)), playlist(range(4), END)) == [0, 1, 2, 3]


@pytest.fixture
def certificate(tmp_path, monkeypatch):
    make = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout -"
    )
    (path := tmp_path / "roots").write_bytes(
        subprocess.run(make.split(), capture_output=True, check=True).stdout
    )
    monkeypatch.setenv("SSL_CERT_FILE", str(path))
    return path


def pictures(url):
    with Inlet(url).connection() as container:
        return len(list(moments(container, SIZE)))


def write_programme(folder, options=""):
    (folder / "cdn").mkdir()
    film = write_video(folder / "film.mp4", seconds=1.5, gop_size=15)
    ffmpeg("-i", film, "-c copy -hls_time 0.5 -master_pl_name all.m3u8", options, folder / "cdn/v.m3u8")


@pytest.mark.parametrize("name", ["live.m3u8", "live", "master"])
@pytest.mark.parametrize("first_in_the_clear", [False, True])
def test_e28_an_address_that_redirects_is_followed(tmp_path, certificate, name, first_in_the_clear):
    write_programme(tmp_path)

    def answer(request):
        if not request.path.startswith("/cdn"):
            return 302, {"Location": f"{cdn}/cdn/{'all' if name == 'master' else 'v'}.m3u8"}, ""

    with site(tmp_path, answer, certificate) as cdn, site(tmp_path, answer) as clear:
        assert pictures(f"{clear if first_in_the_clear else cdn}/{name}") == 45


@pytest.mark.parametrize(
    "options",
    [
        "-hls_key_info_file {}/key.txt",
        "-hls_flags single_file",
        "-hls_segment_type fmp4",
        "-hls_segment_type fmp4 -hls_flags single_file",
    ],
)
def test_e28_encrypted_segments_and_byte_ranges_play(tmp_path, certificate, options):
    """The last is E65."""
    (tmp_path / "key").write_bytes(bytes(range(16)))
    (tmp_path / "key.txt").write_text(f"../key\n{tmp_path}/key\n")
    write_programme(tmp_path, options.format(tmp_path))
    with site(tmp_path, lambda _: None, certificate) as cdn:
        assert pictures(f"{cdn}/cdn/v.m3u8") == 45


def test_e28_a_password_is_sent_and_a_missing_segment_passed_over(tmp_path, certificate):
    write_programme(tmp_path)
    listing = tmp_path / "cdn/v.m3u8"
    lap = listing.read_text().partition("#EXTINF")[1:]
    laps = "".join(lap).replace(END, "") * 8 + "#EXTINF:0.5,\nmissing.ts\n"
    listing.write_text(listing.read_text().replace("#EXTINF", laps + "#EXTINF", 1))

    def answer(request):
        if request.headers["Authorization"] != "Basic am86cEBzcw==":
            return 401, {"WWW-Authenticate": 'Basic realm="stage"'}, ""

    with site(tmp_path, answer, certificate) as cdn:
        assert pictures(f"{cdn}/cdn/v.m3u8".replace("://", "://jo:p%40ss@")) == 9 * 45


def test_g8_no_error_repeats_a_password(tmp_path):
    with pytest.raises(UserError) as refusal:
        check_source("https://jo:hunter2@localhost:port/v.m3u8")
    assert "hunter2" not in str(refusal.getrepr(style="native")).replace(
        'check_source("https://jo:hunter2', ""
    )


def test_e34_a_spliced_part_with_other_track_ids_is_played(tmp_path):
    film = write_video(tmp_path / "film.mp4", seconds=6 / 5)
    for name, ids in (("a", ""), ("b", "-streamid 0:481")):
        ffmpeg("-i", film, "-c copy", ids, tmp_path / f"{name}.ts")
    parts = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:1.2,\n{name}.ts\n" for name in "aaaaaba")
    (tmp_path / "v.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{parts}{END}")
    with site(tmp_path, lambda _: None) as address:
        assert pictures(f"{address}/v.m3u8") == pytest.approx(7 * 36, abs=1)


def test_e29_dash_is_refused_by_name():
    with pytest.raises(UserError, match="DASH is not read"):
        check_source("http://localhost:1/v.mpd")


def test_e37_a_segment_plays_before_all_of_it_has_come(tmp_path):
    film, played, waits = tmp_path / "film.ts", threading.Event(), []
    ffmpeg("-f lavfi -i testsrc=s=160x90:r=30:d=12 -c:v mpeg2video -q:v 2", film)
    (tmp_path / "v.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:12\n#EXTINF:12,\nfilm.ts\n{END}")

    class Handler(http.server.SimpleHTTPRequestHandler):
        def copyfile(self, source, sink):
            data = source.read()
            if self.path.endswith(".ts"):
                sink.write(data[:-188])
                waits.append(played.wait(100))
            sink.write(data[-188:] if waits else data)

    with (
        serving(partial(Handler, directory=tmp_path)) as port,
        Inlet(f"http://localhost:{port}/v.m3u8").connection() as container,
    ):
        assert len([played.set() for _ in moments(container, SIZE)]) == 360
    assert waits == [True]


@pytest.mark.parametrize("fault", ["busy", "cut"])
def test_e38_a_segment_that_fails_is_fetched_again(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(downloads, "RETRY_S", 0, raising=False)
    write_programme(tmp_path)
    data, faults = (tmp_path / "cdn/v1.ts").read_bytes(), [fault] * 3

    def answer(request):
        if request.path.endswith("v1.ts") and faults:
            if faults.pop() == "busy":
                return 503, {}, ""
            return 200, {"Content-Length": len(data)}, data[:600].decode("latin-1")

    with site(tmp_path, answer) as cdn, Inlet(f"{cdn}/cdn/v.m3u8").connection() as container:
        assert sum(len(packet.decode()) for packet in container.demux()) == 45
    assert not faults


def test_e39_a_dead_variant_a_slow_first_answer_and_a_gzipped_playlist_are_borne(tmp_path, monkeypatch):
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", (60, 0.5))
    ffmpeg("-i", write_video(tmp_path / "film.mp4"), "-c copy", tmp_path / "v.m3u8")
    names = "".join(f"#EXT-X-STREAM-INF:BANDWIDTH={n}\n{name}.m3u8\n" for n, name in enumerate("xv", 1))

    def answer(request):
        if request.path == "/all.m3u8":
            time.sleep(0.7)
            return (
                200,
                {"Content-Encoding": "gzip"},
                gzip.compress(f"#EXTM3U\n{names}".encode()).decode("latin-1"),
            )

    with site(tmp_path, answer) as cdn:
        assert pictures(f"{cdn}/all.m3u8") == 30


@pytest.mark.parametrize("name", ["s%d", "s%d.php"])
def test_e49_a_segment_may_have_any_name(tmp_path, name):
    write_programme(tmp_path, f"-hls_segment_filename {tmp_path}/cdn/{name}")
    with site(tmp_path, lambda _: None) as cdn:
        assert pictures(f"{cdn}/cdn/v.m3u8") == 45


def test_e49_but_cannot_lead_to_a_local_file(tmp_path):
    write_video(tmp_path / "private.ts")
    (tmp_path / "list").write_text(f"ffconcat version 1.0\nfile {tmp_path}/private.ts\n")
    for name in ("list", f"file:{tmp_path}/private.ts"):
        (tmp_path / "v.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n{name}\n{END}")
        with site(tmp_path, lambda _: None) as cdn, pytest.raises(UserError):
            check_source(f"{cdn}/v.m3u8")
