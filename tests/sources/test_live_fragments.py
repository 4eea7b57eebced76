"""E52: a live MP4, which comes a whole fragment at a time. Time passes only while its reader waits."""

from collections import deque
from itertools import groupby
from types import SimpleNamespace

import av
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import inlets
from lanterncast.video.sources.decoding import DECODER_THREADS
from lanterncast.video.sources.timeline import MAX_BEHIND_S
from lanterncast.video.sources.tracks import Tracks
from tests.sources.test_feeds import ffmpeg, is_loud, needs_ffmpeg
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
TIMEOUTS_S = inlets._TIMEOUTS_S
"""As they are outside the tests."""
FILM = "-f lavfi -i testsrc=s=160x90:r=30:d=20 -f lavfi -i sine=d={} -c:v libx264 -pix_fmt yuv420p"


def fragmented(path, keyframes_s, options="", sound_s=20):
    keyframes = f"-g 999 -sc_threshold 0 -bf 0 -force_key_frames {','.join(map(str, keyframes_s))}"
    ffmpeg(FILM.format(sound_s), keyframes, f"-movflags frag_keyframe+delay_moov{options}", path)
    return path


@pytest.fixture
def play(tmp_path, monkeypatch):
    """Gives each tick's moment, or None. A fragment comes at its end, or at the end of a stall."""

    def play(keyframes_s, options="", sound_s=20, stall_s=(0, 0)):
        came, due = [], deque()

        def arriving(tracks):
            packets = list(inlets.packets(container, tracks.streams))
            pictures = [each for each in packets if each.size and each.stream.type == "video"]
            starts = [each.pos for each in pictures if each.is_keyframe]
            for each in packets:
                end_s = [*keyframes_s, 20][
                    sum(start <= each.pos for start in starts) - 1 if each.size else -1
                ]
                due.append(30 * (stall_s[1] if stall_s[0] < end_s < stall_s[1] else end_s))
            for each in packets:
                while len(came) < due[0]:
                    came.append(tracks.timeline.take())
                due.popleft()
                yield each

        def read_ahead(read):
            ahead = deque([next(read)])
            while ahead or due:
                while due and (not ahead or due[0] <= len(came)):
                    ahead.append(next(read))
                yield ahead.popleft()

        monkeypatch.setattr(Tracks, "_packets", arriving)
        monkeypatch.setattr("lanterncast.video.sources.tracks.read_ahead", read_ahead)
        path = fragmented(tmp_path / "v.mp4", keyframes_s, options, sound_s)
        with path.open("rb") as file, av.open(SimpleNamespace(read=file.read)) as container:
            tracks = Tracks(container, SIZE, is_feed=True)
            for _ in tracks.read():
                while tracks.is_full:
                    came.append(tracks.timeline.take())
            return came + list(iter(tracks.timeline.take, None))

    return play


def is_new(moment):
    return bool(moment) and moment.shows == Shows.NEW


def longest_hold_s(came):
    runs = [len(list(run)) for new, run in groupby(came, is_new) if not new]
    return max(runs[1:], default=0) / 30


@pytest.mark.parametrize(
    ("keyframes_s", "options"),
    [([4, 8, 12, 16], ""), ([4, 8, 12, 16], "+separate_moof"), ([8, 9, 17], ""), ([4, 8, 12, 16], " -an")],
    ids=["even", "a fragment for each track", "uneven", "no sound"],
)
def test_e52_long_fragments_play_through_with_their_sound(play, keyframes_s, options):
    came = play(keyframes_s, options)
    assert sum(map(is_new, came)) >= 600 - DECODER_THREADS  # The decoder keeps the first fragment's last few.
    assert longest_hold_s(came) < 0.3
    assert "-an" in options or all(map(is_loud, list(filter(is_new, came))[3:-3]))


@pytest.mark.parametrize("fragment_s", [1, 4])
def test_e52_it_does_not_stay_behind_after_a_stall(play, fragment_s):
    came = play(range(fragment_s, 20, fragment_s), stall_s=(4, 13))
    assert len(came) / 30 < 20 + fragment_s + MAX_BEHIND_S


def test_e52_the_picture_waits_only_a_fragment_for_sound_that_has_stopped(play):
    came = play(range(1, 20), sound_s=5)
    assert longest_hold_s(came) < 1.5
    assert sum(map(is_new, came)) > 550


def as_stream(body):
    """An answer of no stated length."""
    chunks = f"{len(body):x}\r\n{body.decode('latin-1')}\r\n0\r\n\r\n"
    return 200, {"Content-Length": -1, "Transfer-Encoding": "chunked"}, chunks


@pytest.mark.parametrize(("options", "timeout_s"), [("", 10), ("+frag_every_frame", 3)])
def test_e52_only_long_fragments_are_waited_for_longer(tmp_path, monkeypatch, options, timeout_s):
    """And E67: a connection that works is not hung up on."""
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", TIMEOUTS_S)
    asked = []
    body = fragmented(tmp_path / "v.mp4", [4, 8], options).read_bytes()

    def answer(request):
        asked.append(request.path)
        return as_stream(body)

    with site(tmp_path, answer) as address:
        with (inlet := inlets.Inlet(f"{address}/live")).connection():
            assert len(asked) == 1
        with inlet.connection() as container:
            assert float(container.read_timeout) == timeout_s


def test_e79_the_first_connection_has_the_longer_timeout_too(tmp_path, monkeypatch):
    """The shorter one is over before any read can begin."""
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", (300, 0))
    body = fragmented(tmp_path / "v.mp4", [4, 8, 12, 16], " -qp 0").read_bytes()
    with (
        site(tmp_path, lambda _: as_stream(body)) as address,
        inlets.Inlet(f"{address}/live").connection() as container,
    ):
        assert sum(bool(packet.size) for packet in container.demux(video=0)) == 600


@pytest.mark.parametrize(("options", "timeout_s"), [("", 12), ("-an", 3)])
def test_e87_a_fetched_feed_may_hold_its_sound_for_the_next_slide(tmp_path, monkeypatch, options, timeout_s):
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", (120, TIMEOUTS_S[1]))
    ffmpeg(FILM.format(20), options, "-flvflags no_duration_filesize", path := tmp_path / "v.flv")
    with (
        site(tmp_path, lambda _: as_stream(path.read_bytes())) as address,
        inlets.Inlet(f"{address}/live").connection() as container,
    ):
        assert float(container.read_timeout) == timeout_s
