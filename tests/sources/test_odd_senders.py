"""Sources that are rare, but that work elsewhere."""

import http.server
import socket
from contextlib import closing, suppress
from fractions import Fraction
from itertools import count
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from lanterncast.video.sources import reopening, workload
from lanterncast.video.sources.ingest import udp
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.tracks import Tracks
from tests.encoding.clips import loudest_hz
from tests.sources.test_feeds import FEEDS, ffmpeg, needs_ffmpeg, played
from tests.sources.test_fetching import serving
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg


def test_t426_a_file_with_only_sound_is_down(tmp_path):
    ffmpeg("-f lavfi -i sine=d=2", path := tmp_path / "film.mp4")
    with closing(open_source(str(path), SIZE)) as source:
        assert [source.moment(tick) for tick in range(15)][-1].sound.std() > 200 and not source.is_up


@pytest.mark.parametrize(("scan", "order"), [("tff", "tt"), ("bff", "bb")])
@pytest.mark.parametrize(("codec", "name"), [("huffyuv", "tape.mkv"), ("mjpeg", "tape.mov")])
def test_f431_a_film_that_only_its_container_calls_interlaced(tmp_path, codec, name, scan, order):
    bar = f"color=black:160x90:50:0.4,drawbox=120:0:30:90:white:fill,scroll=h=0.03,interlace={scan}:lowpass=0"
    ffmpeg("-f lavfi -i", bar, "-c:v", codec, "-q:v 2 -field_order", order, tmp_path / name)
    bars = [moment.picture[:90] > 128 for moment in played(tmp_path / name, 0.35)]
    assert max((each[40] != each[41]).sum() for each in bars) <= 2
    edges = [each[40].argmax() for each in bars]
    assert edges == sorted(set(edges), reverse=True)


@pytest.mark.parametrize(
    ("channels", "codec"), [(9, "pcm_s24le"), (32, "pcm_s16le"), (18, "libopus -mapping_family 255")]
)
def test_f432_of_too_many_channels_the_first_two_are_played(tmp_path, channels, codec):
    sound = f"-f lavfi -i sine=600:d=1 -af pan={channels}C|c1=c0 -c:a {codec}"
    ffmpeg("-f lavfi -i testsrc2=160x90:30:1", sound, path := tmp_path / "desk.mkv")
    sound = played(path, 0.5)[-1].sound
    assert loudest_hz(sound[:, 1]) == pytest.approx(600, abs=30) and not sound[:, 0].any()


def test_w424_a_second_sender_of_datagrams_is_not_heard_while_the_first_is(monkeypatch, caplog):
    monkeypatch.setattr(udp, "SILENT_S", 1000)
    monkeypatch.setattr(udp, "SUCCESSOR_S", 100)
    listener, first, second = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(3))
    listener.bind(("127.0.0.1", 0))
    with closing(udp.UdpDoor(listener, 100)) as door, first, second:
        for sender, filling in [(first, b"1"), (second, b"2")] * 4:
            sender.sendto(b"\x47\x01".ljust(188, filling), listener.getsockname())
        with door.next_sender() as heard:
            assert [heard.read(188)[-1:] for _ in range(4)] == [b"1"] * 4
    assert "another sender is live" in caplog.text


def heard_of(monkeypatch, datagrams):
    """Each is a time and a sender. Returns when each was passed on, whose it was, and to which container."""
    clock, heard, coming = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s), [], iter(datagrams)

    def receive(_):
        clock.now_s, sender = next(coming, (clock.now_s, None))
        door._closed = sender is None
        return b"\x47\x01".ljust(188, sender.encode()) if sender else b"", (sender, 1)

    def give(to, data):
        heard.append((clock.now_s, chr(data[-1]), containers.setdefault(to, len(containers))))

    containers = {}
    monkeypatch.setattr(udp, "time", clock)
    monkeypatch.setattr(udp, "threading", MagicMock())
    monkeypatch.setattr(udp._Datagrams, "give", give)
    door = udp.UdpDoor(MagicMock(recvfrom=receive), 100)
    door._listen()
    return heard


def test_w622_a_sender_that_begins_after_the_last_has_ended_goes_straight_on(monkeypatch):
    heard = heard_of(monkeypatch, [(5, "a"), (5.1, "b"), (5.3, "b"), (5.4, "b")])
    assert heard == [(5, "a", 0), (5.3, "b", 0), (5.3, "b", 0), (5.4, "b", 0)]


def test_w622_but_it_gives_way_if_the_last_had_only_paused_and_is_then_a_rival(monkeypatch):
    heard = heard_of(monkeypatch, [(5, "a"), (5.3, "b"), (5.6, "a"), (6.2, "b"), (6.4, "a"), (7.5, "b")])
    assert heard == [(5, "a", 0), (5.3, "b", 0), (5.6, "a", 0), (6.4, "a", 0), (7.5, "b", 1)]


def test_w680_a_pause_that_is_usual_for_the_present_sender_lets_nobody_in(monkeypatch):
    heard = heard_of(monkeypatch, [(5, "a"), (5.2, "a"), (5.35, "b"), (5.4, "a"), (5.55, "b")])
    assert [sender for _, sender, _ in heard] == ["a"] * 3


@pytest.mark.parametrize("cost_s", [0.1, 0.2])
def test_w624_a_slow_camera_with_made_up_stamps_is_not_too_heavy(monkeypatch, cost_s):
    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(workload, "time", clock)

    def four_a_second():
        for at in range(400):
            clock.now_s = max(clock.now_s, at / 4)
            yield SimpleNamespace(stream=None, dts=at, time_base=Fraction(1, 25), is_keyframe=True)

    for _ in workload.within_means(four_a_second(), lambda: pytest.fail("dropped"), has_stamps=False):
        clock.now_s += cost_s
    assert clock.now_s == pytest.approx(99.75 + cost_s)


@pytest.mark.parametrize("cost", [0.9, 1.5, 4])
def test_w427_a_feed_that_is_decoded_too_slowly_leaves_pictures_out(monkeypatch, cost):
    clock, dropped, lags_s = SimpleNamespace(monotonic=lambda: now_s), count(), []
    monkeypatch.setattr(workload, "time", clock)
    now_s, tick = 0, Fraction(1, 30)
    sent = (
        SimpleNamespace(stream=None, dts=at, time_base=tick, is_keyframe=not at % 60) for at in range(9000)
    )
    for packet in workload.within_means(sent, dropped.__next__):
        now_s = max(now_s, packet.dts / 30) + cost / 30
        lags_s.append(now_s - packet.dts / 30)
    assert max(lags_s) < 3.3 and len(lags_s) >= 9000 * min(1, 0.9 / cost)
    assert next(dropped) == 9000 - len(lags_s)


def test_e92_a_camera_that_refuses_a_second_client_is_hung_up_on_for_its_late_sound():
    clients = count()

    class Camera(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if next(clients):
                return self.send_error(503)
            with suppress(ConnectionError):
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + (FEEDS / "late-sound.ts").read_bytes())

    with serving(Camera) as port, Inlet(f"http://127.0.0.1:{port}/").connection() as container:
        assert len(container.streams) == 1
        with pytest.raises(reopening.NewTracksError):
            list(Tracks(container, SIZE, is_feed=True, may_hang_up=True).read())
