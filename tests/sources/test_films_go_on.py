"""W119: a film goes on from where it was, through broken connections and hand-overs."""

import http.server
import threading
from contextlib import ExitStack, closing, suppress
from itertools import count

import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources import inlets, web_file
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.fitting import Fitter
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.switcher import Switcher
from lanterncast.video.sources.tracks import moments
from tests.cluster.rig import eventually
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_fetching import serving
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE
from tests.sources.test_switcher import Feed

pytestmark = needs_ffmpeg


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    path = tmp_path_factory.mktemp("films") / "film.mp4"
    ffmpeg("-f lavfi -i testsrc2=s=160x90:r=30:d=20 -c:v libx264 -g 30 -movflags faststart", path)
    return path


@pytest.mark.parametrize("has_ranges", [True, False])
@pytest.mark.parametrize("fault", ["reset", "hang", "away", "replaced"])
def test_w119_a_film_on_the_web_goes_on_unless_it_is_another(film, monkeypatch, fault, has_ranges):
    monkeypatch.setattr(web_file, "RETRY_S", 0)
    if fault == "hang":
        monkeypatch.setattr(inlets, "_TIMEOUTS_S", (100, 3))
    refusals, broken, over = [503] * 50 * (fault == "away"), threading.Event(), threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if broken.is_set() and refusals:
                return self.send_error(refusals.pop())
            data = film.read_bytes() + b"more" * (broken.is_set() and fault == "replaced")
            first, size = has_ranges * int(self.headers["Range"][6:].partition("-")[0]), len(data)
            head = f"206 OK\r\nContent-Range: bytes {first}-{size - 1}/{size}" if has_ranges else "200 OK"
            head = f"HTTP/1.0 {head}\r\nContent-Length: {size - first}\r\n\r\n"
            is_whole = broken.is_set()
            with suppress(ConnectionError):
                self.wfile.write(head.encode() + data[first : size if is_whole else size * 3 // 4])
            over.wait(1000 * (fault == "hang" and not is_whole))

    with serving(Handler) as port:
        with inlets.Inlet(f"http://127.0.0.1:{port}/", lambda *_: True).connection() as container:
            broken.set()
            if fault == "replaced":
                with pytest.raises(ValueError, match="has changed"):
                    list(moments(container, SIZE))
            else:
                assert len({moment.picture.tobytes() for moment in moments(container, SIZE)}) == 600
        over.set()


@pytest.mark.parametrize("feed_returns", [False, True])
@pytest.mark.parametrize("fails_at", [40, 200])
def test_w119_a_standby_that_started_later_is_at_the_same_place_in_a_backup(film, fails_at, feed_returns):
    def head_end():
        return closing(Switcher([feed, open_source(str(film), SIZE, is_backup=True)], "ab"))

    feed = Feed()
    with head_end() as active, head_end() as standby:
        for tick in range(540):
            feed.is_up = tick < fails_at or (feed_returns and 250 <= tick < 520)
            theirs = active.moment(tick)
            if tick >= 450:
                standby.follow(active.places) if tick < 500 else None
                ours = standby.moment(tick)
        assert active.lineup.on_air == 1 and (ours.picture == theirs.picture).all()


def with_ranges(folder, asked):
    def answer(request):
        asked.append(request.path)
        data = (folder / request.path[1:]).read_bytes()
        first = int(request.headers.get("Range", "bytes=0-")[6:].partition("-")[0])
        headers = {"Content-Range": f"bytes {first}-{len(data) - 1}/{len(data)}"}
        return 206, headers, data[first:].decode("latin-1")

    return answer


@pytest.mark.parametrize("layout", ["frag_keyframe+empty_moov", "faststart -chunk_duration 2000000"])
def test_w620_a_film_whose_tracks_take_long_turns_is_not_asked_for_at_every_picture(tmp_path, layout):
    coding = "-c:v libx264 -g 60 -b:v 3M -minrate 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr"
    tracks = "-f lavfi -i testsrc2=160x90:30:12 -f lavfi -i sine=d=12"
    ffmpeg(tracks, coding, "-movflags", layout, tmp_path / "film.mp4")

    def read(video):
        with inlets.Inlet(video).connection() as container:
            return sorted(bytes(packet) for packet in container.demux())

    with site(tmp_path, with_ranges(tmp_path, asked := [])) as address:
        assert read(f"{address}/film.mp4") == read(str(tmp_path / "film.mp4"))
    assert len(asked) < 30


def next_picture(source, ticks):
    shown = []
    eventually(lambda: shown.append(source.moment(next(ticks))) or shown[-1].shows == Shows.NEW, "a picture")
    return shown[-1].picture


@pytest.mark.parametrize(
    ("name", "active_at", "standby_at"),
    [("film.mp4", 400, 1), ("film.mp4", 1, 200), ("film.m3u8", 200, 1), ("film.m3u8", 1, 60)],
)
def test_d433_a_standby_goes_to_the_same_place_in_what_both_fetch(
    film, tmp_path, name, active_at, standby_at
):
    ffmpeg("-i", film, "-c copy -movflags faststart -hls_list_size 0", tmp_path / name)
    with site(tmp_path, with_ranges(tmp_path, [])) as address, ExitStack() as stack:
        active, standby = (stack.enter_context(closing(open_source(f"{address}/{name}", SIZE))) for _ in "ab")
        ticks = count()
        for source in [active] * active_at + [standby] * standby_at:
            next_picture(source, ticks)
        for _ in range(100):
            standby.follow(active.place)
            standby.moment(next(ticks))
            next_picture(active, ticks)
        eventually(
            lambda: standby.follow(active.place) or abs((standby.place or 0) - active.place) <= 1,
            "the same place",
        )
        ours, theirs = ([next_picture(each, ticks).tobytes() for _ in range(3)] for each in (standby, active))
        assert ours[1] in theirs


@pytest.mark.parametrize(("standby_at", "active_at"), [(590, 20), (1, 560)])
def test_w623_a_standby_seeks_in_hls_that_has_ended(film, tmp_path, monkeypatch, standby_at, active_at):
    ffmpeg("-i", film, "-c copy -hls_list_size 0 -hls_time 1", tmp_path / "film.m3u8")
    with (
        site(tmp_path, lambda _: None) as address,
        closing(open_source(f"{address}/film.m3u8", SIZE)) as standby,
    ):
        for _ in range(standby_at):
            next_picture(standby, count())
        place = standby.place - standby_at + active_at
        fitted, fit = [], Fitter.fit
        monkeypatch.setattr(Fitter, "fit", lambda *given: fitted.append(1) or fit(*given))
        eventually(lambda: standby.follow(place) or abs((standby.place or 0) - place) <= 1, "the same place")
    assert len(fitted) < 450


def test_w681_each_place_in_hls_of_several_clips_has_its_own_number(film, tmp_path):
    ffmpeg("-i", film, "-t 2 -c copy", tmp_path / "clip.ts")
    clips = "#EXT-X-DISCONTINUITY\n".join(["#EXTINF:2,\nclip.ts\n"] * 2)
    (tmp_path / "all.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{clips}#EXT-X-ENDLIST\n")
    with (
        site(tmp_path, lambda _: None) as address,
        closing(open_source(f"{address}/all.m3u8", SIZE)) as source,
    ):
        places = [next_picture(source, count()).size and source.place for _ in range(100)]
    assert places == sorted(set(places))


@pytest.mark.parametrize("name", ["film.mkv", "film.m3u8"])
def test_w423_w625_a_film_is_up_while_its_next_lap_is_opened(tmp_path, name):
    ffmpeg("-f lavfi -i testsrc2=160x90:30:4 -hls_time 10", tmp_path / name)
    has_begun, is_asked, may_answer = (threading.Event() for _ in range(3))

    def answer(_):
        if has_begun.is_set():
            is_asked.set()
            may_answer.wait(100)

    with site(tmp_path, answer) as address, closing(open_source(f"{address}/{name}", SIZE)) as source:
        next_picture(source, ticks := count())
        has_begun.set()
        for _ in range(44):
            next_picture(source, ticks)
        try:
            assert is_asked.wait(30)
            # 75 are in hand. The grace runs from the end of the reading, up to 15 ticks ago.
            assert all(source.moment(next(ticks)) and source.is_up for _ in range(85))
        finally:
            may_answer.set()


def test_w428_a_still_on_the_web_is_a_slate_and_is_not_fetched_again(tmp_path):
    ffmpeg("-f lavfi -i color=white:160x90 -frames:v 1", tmp_path / "slate.png")
    before, ticks = set(threading.enumerate()), count()
    with (
        site(tmp_path, lambda _: None) as address,
        closing(open_source(f"{address}/slate.png", SIZE, is_backup=True)) as source,
    ):
        readers = [each for each in set(threading.enumerate()) - before if each.name == "source"]
        eventually(lambda: not any(each.is_alive() for each in readers), "its reader to end")
        shown = [source.moment(next(ticks)) for _ in range(100)][-1]
        assert source.is_up and shown.shows == Shows.SLATE and shown.picture[:90].min() > 230


@pytest.mark.parametrize("step_s", [0, 2])
def test_e40_a_standby_finds_the_same_picture_after_a_splice_that_samples_miss(
    film, tmp_path, monkeypatch, step_s
):
    ffmpeg("-i", film, "-t 5 -c copy", tmp_path / "1.ts")
    ffmpeg("-ss 10 -i", film, f"-c copy -output_ts_offset {5 - step_s}", tmp_path / "2.ts")
    (path := tmp_path / "joined.ts").write_bytes(b"".join((tmp_path / f"{n}.ts").read_bytes() for n in "12"))
    monkeypatch.setattr("lanterncast.video.sources.film.marks_of", lambda *_: [])
    with ExitStack() as stack:
        active, standby = (
            stack.enter_context(closing(Switcher([open_source(str(path), SIZE)], "a"))) for _ in "ab"
        )
        theirs, seeks = [], []
        monkeypatch.setattr(
            FileSource, "_loop", lambda *given, loop=FileSource._loop: seeks.append(given) or loop(*given)
        )
        for tick in range(330):
            theirs.append(active.moment(tick).picture.tobytes())
            if 270 <= tick < 327:
                standby.follow(active.places)
                ours = standby.moment(tick).picture.tobytes()
    assert ours in theirs[-7:] and len(seeks) == 2 + bool(step_s)
