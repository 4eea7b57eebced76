"""Sources that the head-end fetches: they open, and they never fall behind for good (E2)."""

import functools
import http.server
import io
import socket
import ssl
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import av
import numpy as np
import pytest

from lanterncast.model.errors import UserError
from lanterncast.video.sources import inlets, tracks
from lanterncast.video.sources.sources import check_source
from lanterncast.video.sources.timeline import MAX_BEHIND_S, STANDING_TICKS, SourceTraits, Timeline
from lanterncast.video.sources.tracks import Tracks
from tests.encoding.clips import write_video
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_sources import SIZE


@contextmanager
def serving(handler, certificate=None):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        if certificate:
            (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server.server_port
        server.shutdown()


@pytest.mark.parametrize(("length_is_known", "ticks"), [(True, range(178, 181)), (False, range(1, 100))])
def test_e2_a_camera_on_http_skips_what_has_piled_up_and_a_file_there_does_not(
    tmp_path, length_is_known, ticks
):
    film = write_video(tmp_path / "film.ts")
    with open(film, "rb") as file:
        data = file.read() * 6

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            length = b"Content-Length: %d\r\n" % len(data)
            self.wfile.write(b"HTTP/1.0 200 OK\r\n" + length * length_is_known + b"\r\n" + data)

    with serving(Handler) as port, inlets.Inlet(f"http://127.0.0.1:{port}/").connection() as container:
        feed, waited = Tracks(container, SIZE, is_feed=True), []
        with suppress(av.FFmpegError):  # A stream of unknown length ends in an error.
            waited.extend(feed.timeline.is_full for _ in feed.read())
    assert any(waited) == length_is_known
    assert len(list(iter(feed.timeline.take, None))) in ticks


@pytest.mark.parametrize("pictures_per_tick", [1, 1.02, 1.5])
def test_e2_a_feed_is_caught_up_with_after_a_pause_and_when_its_clock_is_fast(pictures_per_tick):
    timeline, made, behind = Timeline(SourceTraits(True, True, False, 1.5, 0)), 0, []
    for tick in range(3000):
        while made < tick * pictures_per_tick:
            timeline.put_picture(timeline.place_picture(made / 30, 1 / 30), made)
            made += 1
        if tick not in range(100, 700) and (moment := timeline.take()):
            behind.append((made - moment.picture) / 30)
    assert len(behind) > 2350 and max(behind) <= MAX_BEHIND_S + 0.1
    assert pictures_per_tick > 1 or max(behind[100 + STANDING_TICKS :]) < 0.3


@pytest.mark.parametrize("rate", [10, 30, 60])
def test_e2_mjpeg_plays_at_the_rate_at_which_it_comes(rate, monkeypatch):
    stream, clock, shown = io.BytesIO(), SimpleNamespace(monotonic=lambda: count / rate), 0
    with av.open(stream, "w", "mpjpeg") as camera:
        video = camera.add_stream("mjpeg", width=16, height=16, pix_fmt="yuvj420p")
        for _ in range(2 * rate):
            camera.mux(video.encode(av.VideoFrame.from_ndarray(np.zeros((16, 16, 3), np.uint8), "rgb24")))
    monkeypatch.setattr(tracks, "time", clock)
    with av.open(SimpleNamespace(read=io.BytesIO(stream.getvalue()).read), "r", "mpjpeg") as container:
        feed, count = Tracks(container, SIZE, is_feed=True), 0
        for count, _ in zip(range(1, 2 * rate), feed.read(), strict=False):  # noqa: B007
            shown += len(list(iter(feed.timeline.take, None)))
    assert shown == pytest.approx(58, abs=4)


@needs_ffmpeg
@pytest.mark.parametrize("name", ["film.mkv", "film.m3u8"])
def test_e2_https_opens_with_the_systems_roots_and_only_with_them(tmp_path, monkeypatch, name):
    ffmpeg("-i", write_video(tmp_path / "film.mp4"), "-c copy", tmp_path / name)
    for who in ("ours", "theirs"):
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        pem = subprocess.run([*make.split(), "-keyout", "-"], capture_output=True, check=True).stdout
        (tmp_path / who).write_bytes(pem)
    files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with serving(files, tmp_path / "ours") as port:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ours"))
        check_source(f"https://localhost:{port}/{name}")
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "theirs"))
        with pytest.raises(UserError, match="cannot be read"):
            check_source(f"https://localhost:{port}/{name}")


def test_e17_an_rtsp_camera_is_asked_for_its_video_on_the_connection_itself():
    description = b"v=0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\na=control:video\r\n"
    setups = []

    def camera(listener):
        with listener.accept()[0] as peer, peer.makefile("rb") as lines:
            while not setups:
                request = b"".join(iter(lines.readline, b"\r\n"))
                body, number = (
                    description * request.startswith(b"DESCRIBE"),
                    request.split(b"CSeq: ")[1].split()[0],
                )
                setups.extend([request] * request.startswith(b"SETUP"))
                if not setups:
                    peer.sendall(
                        b"RTSP/1.0 200 OK\r\nCSeq: %s\r\nContent-Length: %d\r\n\r\n%s"
                        % (number, len(body), body)
                    )

    with socket.create_server(("127.0.0.1", 0)) as listener, suppress(UserError):
        threading.Thread(target=camera, args=(listener,), daemon=True).start()
        check_source(f"rtsp://127.0.0.1:{listener.getsockname()[1]}/stage")
    assert b"RTP/AVP/TCP" in setups[0]


def test_e18_a_camera_that_gives_nothing_more_times_out_so_that_it_is_opened_again(monkeypatch):
    clock, waiting, opened = SimpleNamespace(now_s=0), ["first", None, None, "second"], {}
    clock.monotonic, clock.sleep = lambda: clock.now_s, lambda s: setattr(clock, "now_s", clock.now_s + s)

    def demux(*streams):
        while waiting and (packet := waiting.pop(0)):
            yield packet
        raise av.error.BlockingIOError(11, "Resource temporarily unavailable")

    monkeypatch.setattr(inlets, "time", clock)
    monkeypatch.setattr(av, "open", lambda video, **how: opened.update(how) or SimpleNamespace(demux=demux))
    packets = inlets.packets(inlets._open_with_ffmpeg("/dev/video0"), ["video"])
    assert [next(packets), next(packets)] == ["first", "second"]
    with pytest.raises(TimeoutError):
        next(packets)
    monkeypatch.undo()
    with av.open("color", format="lavfi", container_options=opened["container_options"]) as container:
        assert container.flags & av.container.Flags.non_block.value


def test_e35_a_film_goes_on_from_where_its_connection_broke(tmp_path):
    data, cuts = Path(write_video(tmp_path / "film.mkv", seconds=2, gop_size=1)).read_bytes(), [2]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            first, size = int(self.headers["Range"][6:].partition("-")[0]), len(data)
            head = f"HTTP/1.0 206 OK\r\nContent-Range: bytes {first}-{size - 1}/{size}\r\n\r\n"
            self.wfile.write(head.encode() + data[first : size // cuts.pop() if cuts else size])

    with serving(Handler) as port, inlets.Inlet(f"http://127.0.0.1:{port}/").connection() as container:
        assert len(list(tracks.moments(container, SIZE))) == 60


@needs_ffmpeg
def test_e36_a_picture_gets_the_sound_of_its_own_programme(tmp_path):
    film, radio = write_video(tmp_path / "film.mp4", sound_from_s=0), "-f lavfi -t 1 -i anullsrc=cl=stereo"
    programmes = "-map 0 -map 1 -ac:1 1 -program st=0:st=1 -program st=2"
    ffmpeg("-i", film, radio, programmes, "-c:v copy -c:a aac", tmp_path / "both.ts")
    with av.open(tmp_path / "both.ts") as container:
        assert np.abs(list(tracks.moments(container, SIZE))[15].sound).max() > 1000
