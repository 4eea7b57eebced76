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
from lanterncast.nodes.relay.hls.playlists import segment_name
from lanterncast.nodes.relay.viewers import door
from lanterncast.nodes.relay.viewers.server import ViewerServer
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
    for patience in ("STUCK_S", "STALE_S", "IDLE_S"):
        monkeypatch.setattr(transcoder, patience, PATIENCE_S)
    for module, patience in ((channel, "STARTING_S"), (door, "REQUEST_S")):
        monkeypatch.setattr(module, patience, PATIENCE_S)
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

    def __init__(self, roof, name="ap0", quality="live"):
        index = roof.url(f"/hls/{quote(name, safe='')}/index.m3u8")
        with urlopen(index) as answer:
            assert answer.headers["Content-Type"] == "application/vnd.apple.mpegurl"
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
            self._live = urljoin(index, re.search(rf"\n({quality}\..*)", answer.read().decode())[1])
        self._quality = quality
        eventually(lambda: len(self.listed()) >= channel.FIRST_SEGMENTS, PATIENCE_S)
        self._next = self.listed()[0]

    def listed(self):
        try:
            with urlopen(self._live) as answer:
                return [int(number) for number in re.findall(r"(\d+)[-\w]*\.ts", answer.read().decode())]
        except OSError:  # It has no segment yet.
            return []

    def fetch(self, number):
        with urlopen(urljoin(self._live, segment_name(self._quality, number))) as answer:
            return answer.read()

    def second(self):
        """The ticks that its pictures show, and its sound."""
        eventually(lambda: self._next in self.listed(), PATIENCE_S)
        with av.open(io.BytesIO(self.fetch(self._next))) as segment:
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


def test_players_share_a_transcoder_and_count_for_their_quality_until_they_leave(roof, monkeypatch):
    monkeypatch.setattr(transcoder, "IDLE_S", 0.2)
    players = [Player(roof), Player(roof, ACCESS_POINTS[1]), Player(roof, quality="sound")]
    eventually(lambda: roof.counts == {0: (1, 0, 1), 1: (0, 0, 1)})
    number = players[1].listed()[-1]
    assert players[0].fetch(number) == players[1].fetch(number)
    for wrong in ("1.ts", "../x", f"{number}-huge.ts", f"{number}-live.ts", f"{number}-sound.vtt"):
        with pytest.raises(HTTPError, match="404"):
            urlopen(roof.url(f"/hls/ap0/{wrong}"))
    monkeypatch.setattr(channel, "GONE_S", 0)
    eventually(lambda: not transcoders() and roof.ask(0) == roof.ask(1) == 0)
    with urlopen(roof.url("/hls/ap0")) as answer:
        assert answer.url == roof.url("/hls/ap0/index.m3u8") and answer.read().startswith(b"#EXTM3U")


def test_e1550_a_lone_player_is_counted_without_a_break_so_it_misses_no_picture(roof, monkeypatch):
    told = []
    monkeypatch.setattr(ViewerServer, "_count", lambda self, at, counts: told.append(counts))
    roof.stop()
    roof.start()
    Player(roof, quality="sound").listed()
    assert told == [(0, 0, 1), (1, 0, 1), (1, 0, 0)]


def test_each_quality_keeps_within_the_bandwidth_that_the_index_states(roof):
    with urlopen(roof.url("/hls/ap0/index.m3u8")) as answer:
        stated = re.findall(r"BANDWIDTH=(\d+).*\n(\w+)", answer.read().decode())
    assert [name for _, name in stated] == ["medium", "low", "sound", "live"]
    for peak, name in stated:
        player = Player(roof, quality=name)
        assert max(8 * len(player.fetch(number)) for number in player.listed()[-3:]) <= int(peak), name
    Player(roof, quality="medium").until_it_moves()


def test_notices_and_captions_are_subtitles_in_each_language_and_stay_text(roof):
    roof.subtitles_at = lambda tick: (("fr", f"seconde {tick // 30} --> <b>\n\n&"),)
    roof.post(
        ({"en": "Leave\n\n00:00.000 --> <i>", "es": "Salgan"}, 600, None), ({"en": "No"}, 600, ("other",))
    )
    eventually(lambda: "fr" in re.findall('LANGUAGE="(.*?)"', get_text(roof, "index.m3u8")))
    number = int(re.findall(r"(\d+)-text-fr\.vtt", get_text(roof, "text-fr.m3u8"))[-1])
    head = f"WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:{number * 90_000 % 2**33},LOCAL:00:00:00.000\n\n"
    head += "00:00:00.000 --> 00:00:01.000 line:0\n"
    english = "Leave\n00:00.000 --&gt; &lt;i&gt;\n"
    eventually(lambda: get_text(roof, f"{number}-notices.vtt") == f"{head}{english}Salgan\n\n")
    assert get_text(roof, f"{number}-text-es.vtt") == f"{head}Salgan\n\n"
    caption = r"\n00:00:00.0[23]\d --> 00:00:01.000\nseconde \d+ --&gt; &lt;b&gt;\n&amp;\n\n$"
    assert re.search(caption, get_text(roof, f"{number}-text-fr.vtt"))


def get_text(roof, file):
    with urlopen(roof.url(f"/hls/ap0/{file}")) as answer:
        return answer.read().decode()


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
def test_ffmpeg_plays_it_without_a_complaint(roof):
    Player(roof)
    command = f"ffmpeg -nostdin -v warning -i {roof.url('/hls/ap0/index.m3u8')} -frames:v 60 -f framecrc -"
    played = subprocess.run(command.split(), capture_output=True, text=True, timeout=PATIENCE_S, check=True)
    complaints = [line for line in played.stderr.splitlines() if "Can't support the subtitle" not in line]
    assert complaints == [] and played.stdout.count("\n0,") == 60 and played.stdout.count("\n1,") > 90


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
