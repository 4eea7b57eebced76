"""W119: a film goes on from where it was, through broken connections and hand-overs."""

import http.server
import threading
from contextlib import closing, suppress

import pytest

from lanterncast.sources import inlets, web_file
from lanterncast.sources.sources import open_source
from lanterncast.sources.switcher import Switcher
from lanterncast.sources.tracks import moments
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_fetching import serving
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
