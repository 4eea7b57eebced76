"""HLS from a relay's real viewer server and a real transcoder."""

import io
import re
import shutil
import subprocess
from contextlib import suppress
from urllib.error import HTTPError
from urllib.parse import quote, urljoin
from urllib.request import urlopen

import av
import numpy as np
import psutil
import pytest

from lanterncast.nodes.relay.hls import channel, transcoder, window
from lanterncast.protocol.net.config import Address
from lanterncast.video.sources.pattern import read_tick
from tests.encoding.clips import TONE_HZ, free_port, loudest_hz
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, eventually
from tests.viewers.test_links import front, get  # noqa: F401

PATIENCE_S = 120
WITHOUT_VP9 = "delete window.MediaSource; delete window.VideoDecoder"


@pytest.fixture
def roof(monkeypatch):
    """A busy machine must not be taken for a player that has left, or a transcoder that hangs."""
    monkeypatch.setattr(channel, "GONE_S", PATIENCE_S)
    monkeypatch.setattr(window, "LISTED_SEGMENTS", PATIENCE_S)
    monkeypatch.setattr(transcoder, "STUCK_S", PATIENCE_S)
    roof = Rooftop(front=Address("127.0.0.1", free_port()))
    yield roof
    roof.stop()


def transcoders():
    found = []
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):
            found += [child] * ("hls.transcoding" in " ".join(child.cmdline()))
    return found


class Player:
    """Takes every segment in turn, and checks that each stands alone and follows the last."""

    def __init__(self, roof, name="ap0"):
        index = roof.url(f"/hls/{quote(name, safe='')}/index.m3u8")
        with urlopen(index) as answer:
            assert answer.headers["Content-Type"] == "application/vnd.apple.mpegurl"
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
            self._live = urljoin(index, answer.read().decode().split()[-1])
        eventually(lambda: len(self.listed()) >= channel.FIRST_SEGMENTS, PATIENCE_S)
        self._next = self.listed()[0]

    def listed(self):
        try:
            with urlopen(self._live) as answer:
                return [int(number) for number in re.findall(r"(\d+)\.ts", answer.read().decode())]
        except OSError:  # It has no segment yet.
            return []

    def second(self):
        """The ticks that its pictures show, and its sound."""
        eventually(lambda: self._next in self.listed(), PATIENCE_S)
        with urlopen(urljoin(self._live, f"{self._next}.ts")) as answer:
            data = answer.read()
        with av.open(io.BytesIO(data)) as segment:
            assert [stream.codec_context.name for stream in segment.streams] == ["h264", "aac"]
            frames = list(segment.decode())
        pictures = [frame for frame in frames if isinstance(frame, av.VideoFrame)]
        assert pictures[0].key_frame
        stamps = [(picture.pts - 90_000 * self._next) % (1 << 33) for picture in pictures]
        assert stamps == list(range(0, 90_000, 3000))
        self._next += 1
        sound = np.concatenate([each.to_ndarray()[0] for each in frames if isinstance(each, av.AudioFrame)])
        return [read_tick(picture.to_ndarray(format="gray")) for picture in pictures], sound

    def until_it_moves(self):
        def moves():
            ticks, sound = self.second()
            return len(set(ticks)) > 5 and abs(loudest_hz(sound) - TONE_HZ) < 5

        eventually(moves, PATIENCE_S)

    def until_it_holds(self):
        def holds():
            ticks, sound = self.second()
            return len(set(ticks)) == 1 and abs(sound).max() < 0.001

        eventually(holds, PATIENCE_S)


def test_it_goes_on_through_layer_changes_an_outage_a_new_run_and_the_transcoders_death(roof):
    player = Player(roof)
    player.until_it_moves()
    roof.stop_relay()
    player.until_it_holds()
    roof.brings = 1
    roof.start_relay()
    player.until_it_moves()
    roof.stop_relay()
    transcoders()[0].kill()
    player.until_it_holds()
    roof.brings, roof._frame = 3, 0
    roof.start_relay("another run")
    player.until_it_moves()


def test_players_share_a_transcoder_and_count_until_they_leave_and_another_relay_waits_its_turn(
    roof, monkeypatch
):
    monkeypatch.setattr(transcoder, "most_transcoders", lambda: 1)
    other = Rooftop(front=roof._front)
    try:
        eventually(lambda: not transcoders())
        for name in (*ACCESS_POINTS, "ap0"):
            Player(roof, name)
        eventually(lambda: roof.counts == {0: (0, 0, 2), 1: (0, 0, 1)})
        assert len(transcoders()) == 1
        with pytest.raises(HTTPError) as refusal:
            Player(other)
        assert refusal.value.code == 503 and b"as many relays as it can" in refusal.value.read()
        for wrong in ("1.ts", "../x"):
            with pytest.raises(HTTPError, match="404"):
                urlopen(roof.url(f"/hls/ap0/{wrong}"))
        monkeypatch.setattr(channel, "GONE_S", 0)
        eventually(lambda: not transcoders() and roof.ask(0) == roof.ask(1) == 0)
        with urlopen(other.url("/hls/ap0")) as answer:
            assert answer.url == other.url("/hls/ap0/index.m3u8") and answer.read().startswith(b"#EXTM3U")
    finally:
        other.stop()


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
def test_ffmpeg_plays_it_without_a_complaint(roof):
    Player(roof)
    command = f"ffmpeg -nostdin -v warning -i {roof.url('/hls/ap0/index.m3u8')} -t 2 -f framecrc -"
    played = subprocess.run(command.split(), capture_output=True, text=True, timeout=PATIENCE_S, check=True)
    assert played.stderr == "" and played.stdout.count("\n0,") == 60 and played.stdout.count("\n1,") > 90


@needs_chromium
def test_the_page_falls_back_to_it_where_vp9_does_not_play(roof, browser):  # noqa: F811
    with browser.new_context() as context:
        page = context.new_page()
        if not page.evaluate("document.createElement('video').canPlayType('application/vnd.apple.mpegurl')"):
            pytest.skip("this Chromium has no HLS of its own")
        page.add_init_script(WITHOUT_VP9)
        page.goto(roof.url("/view/ap0"))
        eventually(lambda: "H.264" in page.inner_text("#quality"), PATIENCE_S)
        page.click("#sound")
        playing = "!video.muted && video.webkitAudioDecodedByteCount && video.webkitDecodedFrameCount > 20"
        eventually(lambda: page.evaluate(playing), PATIENCE_S)


@pytest.mark.parametrize(
    ("typed", "meant"),
    [
        ("/hls/ap0/index.m3u8", "/hls/ap0/index.m3u8"),
        ("/HLS/Town-Hall", "/hls/town-hall/index.m3u8"),
        ("/hls/ap0/live.m3u8?viewer=1", "/hls/ap0/live.m3u8?viewer=1"),
        (f"/hls/{quote(ACCESS_POINTS[1], safe='')}/7.ts",) * 2,
    ],
)
def test_the_front_port_sends_any_sites_player_on_to_the_relay(front, typed, meant):  # noqa: F811
    headers = get(front, typed).headers
    assert (
        headers["Location"] == f"http://127.0.0.1:9{meant}" and headers["Access-Control-Allow-Origin"] == "*"
    )
