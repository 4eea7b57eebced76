"""Files as people really save them, and a sender that comes and goes."""

import functools
import http.server
import itertools
import shutil
import socket
import subprocess
import threading
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import av
import numpy as np
import psutil
import pytest

from lanterncast.model.errors import UserError
from lanterncast.record.shows import Shows
from lanterncast.video.sources.pattern import slate
from lanterncast.video.sources.sources import check_source, open_source
from lanterncast.video.stream.sizes import Size
from tests.cluster.rig import eventually
from tests.encoding.clips import TONE_HZ, free_port, loudest_hz, write_video

SIZE = Size(160, 90)


def play(video, ticks):
    check_source(video)
    with closing(open_source(video, SIZE)) as source:
        return [source.moment(tick) for tick in ticks]


def seconds_shown(moment):
    return ((moment.picture[70, 110] - 16) * 255.0 / 219 - 20) / 100 if moment.picture[70, 110] else 0


@pytest.mark.parametrize(
    ("name", "how"),
    [
        ("film.mp4", {"rate": 24}),
        ("game: final.mkv", {"rate": 60}),
        ("broadcast.ts", {"rate": 25}),
        ("deep.mp4", {"pix_fmt": "yuv420p10le"}),
        ("odd.mp4", {"pix_fmt": "yuv444p", "size": (321, 181)}),
        ("full-range.mp4", {"pix_fmt": "yuvj420p"}),
    ],
)
def test_a_file_plays_at_its_own_speed_and_loops(tmp_path, name, how):
    moments = play(write_video(tmp_path / name, **how), range(75))
    shown = [seconds_shown(moment) for moment in moments]
    assert shown == pytest.approx([tick % 30 / 30 for tick in range(75)], abs=0.07)


def test_a_phones_upright_video_stands_upright_between_bars(tmp_path):
    (moment,) = play(write_video(tmp_path / "phone.mp4", rotation=-90), [0])
    assert moment.picture[:90, :50].max() == moment.picture[:90, 110:].max() == 16
    assert moment.picture[20, 95] > 220 and moment.picture[20, 65] < 60  # top left has turned to top right


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
@pytest.mark.parametrize(
    ("degrees", "mirrored"), [*itertools.product((0, 90, 180, 270), (False, True)), (30, False)]
)
def test_every_orientation_is_shown_as_ffmpeg_shows_it(tmp_path, degrees, mirrored):
    """E1: a mirrored clip was upside down."""
    video = write_video(tmp_path / "turned.mp4", seconds=0.1, rotation=degrees, mirrored=mirrored)
    fitted = "scale=160:90:force_original_aspect_ratio=decrease:force_divisible_by=2,pad=160:90:-1:-1"
    command = f"ffmpeg -v error -i {video} -vf {fitted} -frames 1 -pix_fmt yuv420p -f rawvideo -".split()
    shown = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=True).stdout
    expected = np.frombuffer(shown, np.uint8).reshape(-1, 160)
    (moment,) = play(video, [0])
    assert np.abs(moment.picture.astype(int) - expected).mean() < 2


def test_sound_that_starts_late_stays_in_step(tmp_path):
    moments = play(write_video(tmp_path / "late.mkv", sound_from_s=0.5), range(30))
    loud = [tick for tick, moment in enumerate(moments) if moment.sound.std() > 3000]
    assert loud[0] in (15, 16) and len(loud) >= 14
    assert loudest_hz(np.concatenate([moment.sound[:, 0] for moment in moments])) == TONE_HZ


def test_a_restarted_head_end_goes_on_from_where_the_file_would_be(tmp_path):
    video = write_video(tmp_path / "long.mp4", seconds=2, gop_size=5)
    assert seconds_shown(play(video, [30 * 101])[0]) == pytest.approx(1, abs=0.2)


def test_a_file_cut_short_loops_what_is_there_and_a_deleted_one_becomes_a_slate(tmp_path):
    path = Path(write_video(tmp_path / "cut.ts", seconds=2))
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    with closing(open_source(str(path), SIZE)) as source:
        assert 0.3 < max(seconds_shown(source.moment(tick)) for tick in range(90)) < 1.5
        path.unlink()
        *_, last = (source.moment(tick) for tick in range(90, 180))
    assert np.array_equal(last.picture, slate(SIZE, 179))


def test_what_is_not_video_is_refused_in_one_line(tmp_path):
    (tmp_path / "notes.mp4").write_text("not a film")
    with av.open(str(tmp_path / "song.wav"), "w") as song:
        frame = av.AudioFrame.from_ndarray(np.zeros((1, 800), np.int16), "s16", "mono")
        frame.sample_rate = 8000
        song.mux(song.add_stream("pcm_s16le", 8000).encode(frame))
    with socket.create_server(("127.0.0.1", 0)) as busy:
        port = busy.getsockname()[1]
        for video, cause in {
            f"{tmp_path}/absent.mp4": "No such file",
            f"{tmp_path}/notes.mp4": "Invalid data",
            f"{tmp_path}/song.wav": "has no video",
            f"{tmp_path}": "not a regular file",
            "/dev/video987": "No such file",
            f"listen:rtmp://127.0.0.1:{port}/live": "already in use",
            f"listen:rtmp://0.0.0.0:{port}/live": "anyone could send",
            "listen:1935": "expected listen:SCHEME",
        }.items():
            with pytest.raises(UserError, match=cause) as refusal:
                check_source(video)
            assert str(refusal.value).startswith(video) and "\n" not in str(refusal.value)


def until(source, wanted):
    """The first moment that is, or is not, a slate."""
    for _ in range(12_000):
        source.ticks = tick = getattr(source, "ticks", 0) + 1
        moment = source.moment(tick)
        if wanted(moment, np.array_equal(moment.picture, slate(SIZE, tick))):
            return moment
        time.sleep(0.01)
    pytest.fail("it never came")


def await_listener(url):
    """ffmpeg calls only once, and a datagram that is sent too soon is lost."""

    def listens():
        sockets = psutil.Process().net_connections()
        return any(
            each.laddr and each.laddr.port == urlsplit(url).port and not each.raddr for each in sockets
        )

    eventually(listens, "the head-end to listen")


def test_a_url_plays_and_a_bad_one_is_named_without_its_secrets(tmp_path):
    write_video(tmp_path / "web.mkv")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        host = f"127.0.0.1:{server.server_port}"
        with pytest.raises(UserError, match=f"^http://{host}/gone.mkv: .*404"):
            check_source(f"http://me:secret@{host}/gone.mkv?key=secret")
        with closing(open_source(f"http://{host}/web.mkv", SIZE)) as source:
            until(source, lambda moment, is_slate: not is_slate and seconds_shown(moment) > 0.9)
        server.shutdown()


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
@pytest.mark.parametrize(
    ("url", "muxer"),
    [
        ("rtmp://127.0.0.1:{}/live/show", "flv"),
        ("tcp://127.0.0.1:{}", "mpegts"),
        ("udp://127.0.0.1:{}", "mpegts"),
    ],
)
def test_ffmpeg_feeds_the_head_end_is_killed_and_returns(tmp_path, url, muxer):
    url = url.format(free_port())
    check_source(f"listen:{url}")
    with closing(open_source(f"listen:{url}", SIZE)) as source:
        for size in ((160, 90), (320, 180)):
            video = write_video(tmp_path / "in.mp4", size=size, sound_from_s=0)
            until(source, lambda _, is_slate: is_slate)
            await_listener(url)
            command = f"ffmpeg -v error -re -stream_loop -1 -i {video} -c copy -f {muxer} {url}".split()
            with subprocess.Popen(command, stdin=subprocess.DEVNULL) as sender:
                try:
                    moment = until(
                        source, lambda moment, _: moment.sound is not None and moment.sound.std() > 3000
                    )
                finally:
                    sender.kill()
            assert moment.picture[20, 20] > 220


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
@pytest.mark.parametrize(
    ("url", "muxer"), [("rtmp://127.0.0.1:{}/live", "flv"), ("tcp://127.0.0.1:{}", "mpegts")]
)
def test_a_feed_with_only_sound_is_heard_over_the_slate_and_named_in_the_log(url, muxer, caplog):
    """E2: it was hung up on as ended."""
    url = url.format(free_port())
    command = f"ffmpeg -v error -re -f lavfi -i sine={TONE_HZ} -c:a aac -f {muxer} {url}".split()
    with closing(open_source(f"listen:{url}", SIZE)) as source:
        await_listener(url)
        with subprocess.Popen(command, stdin=subprocess.DEVNULL) as sender:
            try:
                heard = [
                    until(source, lambda m, is_slate: is_slate and m.sound is not None) for _ in range(60)
                ]
                until(source, lambda *_: "it sends only sound" in caplog.text)
                assert sender.poll() is None and "it ended" not in caplog.text
            finally:
                sender.kill()
    assert {moment.shows for moment in heard} == {Shows.SLATE}
    assert loudest_hz(np.concatenate([moment.sound[:, 0] for moment in heard])) == pytest.approx(
        TONE_HZ, abs=5
    )
