"""E1012 and E1031: a film plays whole, whether or not its server states a length or takes ranges."""

import http.server
import threading
from contextlib import closing, contextmanager, suppress
from itertools import count
from types import SimpleNamespace

import av
import pytest

from lanterncast.video.sources import inlets, interleaving, web_file
from lanterncast.video.sources.inlets import Inlet
from lanterncast.video.sources.interleaving import Headway
from lanterncast.video.sources.sources import check_source, open_source
from lanterncast.video.sources.tracks import Tracks, moments
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_fetching import serving
from tests.sources.test_films_go_on import next_picture
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
TRACKS = "-f lavfi -i testsrc2=160x90:30:12 -f lavfi -i sine=d=12 -c:v libx264 -g 60 -b:v 600k"
FRAGMENTS = "-movflags frag_keyframe"


@contextmanager
def served(path, framing, cut=lambda number, size: size):
    """With no ranges. `cut` gives how many bytes each answer has before it breaks off."""
    asked = count()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            data, head = path.read_bytes(), ""
            if framing.startswith("length"):
                head = f"Content-Length: {len(data)}\r\n" + "Accept-Ranges: bytes\r\n" * ("ranges" in framing)
            elif framing == "chunks":
                head, data = "Transfer-Encoding: chunked\r\n", b"%x\r\n%s\r\n0\r\n\r\n" % (len(data), data)
            with suppress(ConnectionError):
                self.wfile.write(f"HTTP/1.1 200 OK\r\n{head}\r\n".encode())
                self.wfile.write(data[: cut(next(asked), len(data))])

    with serving(Handler) as port:
        yield f"http://127.0.0.1:{port}/download"


def pictures_of(container):
    """As a feed gives them, whose reader is never made to wait for longer than it asks."""
    tracks, came = Tracks(container, SIZE, is_feed=True), []
    with suppress(av.FFmpegError):  # FFmpeg takes the end of an answer of no length for an error.
        for _ in tracks.read():
            while tracks.is_full:
                came.append(tracks.timeline.take())
    tracks.timeline.ended = True
    return {moment.picture.tobytes() for moment in [*came, *iter(tracks.timeline.take, None)] if moment}


@pytest.mark.parametrize(
    ("name", "options", "framing"),
    [
        ("index-first.mp4", "-movflags faststart", "chunks"),
        ("index-last.mp4", "", "length"),
        ("index-last.mp4", "", "length, and ranges in name only"),
        ("index-last.mov", "", "chunks"),
        ("index-last.mp4", "", "none"),
        ("film.mkv", "", "chunks"),
        ("film.mkv", "", "none"),
        ("film.flv", "-ar 44100", "chunks"),
        ("film.avi", "-bf 0", "chunks"),
    ],
)
def test_e1012_e1031_a_film_that_states_its_duration_is_one_like_any_other(tmp_path, name, options, framing):
    ffmpeg(TRACKS, options, path := tmp_path / name)
    with served(path, framing) as url:
        check_source(url)
        inlet = Inlet(url)
        for _ in range(2):
            with inlet.connection() as container:
                assert Tracks(container, SIZE, is_feed=True).has_laps
                assert len(pictures_of(container)) == 360


@pytest.mark.parametrize(
    ("name", "options"),
    [("v.ts", ""), ("v.mkv", "-live 1"), ("v.mp4", FRAGMENTS), ("v.mp4", f"{FRAGMENTS}+empty_moov")],
)
def test_e1012_one_that_states_nothing_is_not_skipped_through(tmp_path, monkeypatch, name, options):
    monkeypatch.setattr(interleaving, "time", SimpleNamespace(monotonic=lambda: 0), raising=False)
    ffmpeg(TRACKS, options, path := tmp_path / name)
    with served(path, "chunks") as url, Inlet(url).connection() as container:
        assert not Tracks(container, SIZE, is_feed=True).has_laps
        assert len(pictures_of(container)) == 360


@pytest.mark.parametrize(
    ("arrival_s", "waits_at_s"),
    [
        (lambda s: s, range(4)),
        (lambda s: s / 1.2, range(8)),
        (lambda s: max(s - 10, 0), range(14)),
        (lambda s: 50 if 20 < s < 50 else s, range(4)),
        (lambda s: s / 2.5, range(100)),
        (lambda s: s / 10 + 20 * (s > 30), range(100)),
    ],
    ids=["live", "a fast clock", "a first burst", "a stall", "a film", "a film that stalls"],
)
def test_e1012_only_what_outruns_the_clock_for_good_is_never_skipped(monkeypatch, arrival_s, waits_at_s):
    clock, headway = SimpleNamespace(now_s=0), Headway()
    monkeypatch.setattr(interleaving, "time", SimpleNamespace(monotonic=lambda: clock.now_s))

    def arriving():
        for tenth in range(1000):
            clock.now_s = arrival_s(tenth / 10)
            yield SimpleNamespace(dts=tenth, time_base=0.1, stream=None)

    waits = [headway.may_wait for _ in headway.coming(arriving())]
    assert [s for s in range(100) if waits[10 * s + 5]] == list(waits_at_s)


@pytest.mark.parametrize(
    ("name", "options", "framing"),
    [
        ("film.mkv", "", "chunks"),
        ("film.mp4", "", "chunks"),
        ("film.mkv", "", "none"),
        ("film.mp4", "-movflags faststart", "none"),
        ("film.mp4", "", "none"),
    ],
)
def test_e1012_a_film_of_no_length_goes_on_from_where_it_broke(tmp_path, name, options, framing):
    ffmpeg(TRACKS, options, path := tmp_path / name)
    cuts = {1: 0.4, 2: 0.2, 3: 0.7}
    with (
        served(path, framing, lambda number, size: round(size * cuts.get(number, 1))) as url,
        Inlet(url, lambda *_: True).connection() as container,
    ):
        assert len(pictures_of(container)) == 360


def test_e1012_one_that_is_shorter_than_it_states_comes_to_an_end(tmp_path):
    ffmpeg(TRACKS, path := tmp_path / "film.mkv")
    with served(path, "none", lambda _, size: size // 2) as url, Inlet(url).connection() as container:
        assert 150 < len(pictures_of(container)) < 210


def test_e1031_the_index_is_fetched_once_for_all_laps_unless_the_film_changes(tmp_path, monkeypatch):
    monkeypatch.setattr(web_file, "APART_BYTES", 2**15)
    ffmpeg(TRACKS, path := tmp_path / "film.mp4")
    answers = []
    with served(path, "length", lambda number, size: answers.append(number) or size) as url:
        inlet = Inlet(url)
        for lap, expected in enumerate([(3, 360), (1, 360), (2, 180)]):
            if lap == 2:
                ffmpeg("-y", TRACKS, "-t 6", path)
            answers.clear()
            with inlet.connection() as container:
                pictures = len(list(moments(container, SIZE)))
            assert (len(answers), pictures) == expected


def test_e1031_a_film_that_is_too_long_to_read_through_in_an_opening_plays(tmp_path, monkeypatch):
    monkeypatch.setattr(inlets, "_TIMEOUTS_S", (0.2, 120))
    ffmpeg(TRACKS, path := tmp_path / "film.mp4")
    over, is_ours = threading.Event(), threading.Event()
    monkeypatch.setattr(
        web_file.WebFile, "open", lambda *given, open=web_file.WebFile.open: is_ours.set() or open(*given)
    )
    with (
        served(path, "length", lambda number, size: size if is_ours.is_set() else over.wait(100) * 0) as url,
        closing(open_source(url, SIZE)) as source,
    ):
        try:
            assert next_picture(source, count()).size
        finally:
            over.set()
