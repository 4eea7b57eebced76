"""Sources on the web whose server comes to answer differently."""

import threading
from contextlib import closing
from itertools import count
from urllib.error import HTTPError

import pytest

from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.switcher import STEADY_TICKS, Switcher
from lanterncast.video.sources.web_file import WebFile
from tests.sources.test_feeds import needs_ffmpeg
from tests.sources.test_films_go_on import SIZE, eventually, ffmpeg, film, next_picture, site  # noqa: F401

pytestmark = needs_ffmpeg
STILL = "-f lavfi -i color=white:160x90 -frames:v 1"


def test_t880_a_film_that_now_ends_before_our_place_has_changed():
    class Shortened:
        def ask(self, url, headers):
            raise HTTPError(url, 416, "Range Not Satisfiable", {}, None)

    file = WebFile("http://127.0.0.1/film.mp4", Shortened(), lambda error, failures: failures < 2)
    file.size = 1000
    file.seek(500)
    with pytest.raises(ValueError, match="it has changed"):
        file.read(100)


def test_t883_a_backup_that_has_moved_is_asked_again_after_a_placeholder(tmp_path):
    ffmpeg("-f lavfi -i testsrc2=160x90:30:0.2", tmp_path / "moving.mkv")
    ffmpeg(STILL, tmp_path / "offline.mkv")
    (address := tmp_path / "camera.mkv").write_bytes((tmp_path / "moving.mkv").read_bytes())
    before, ticks = set(threading.enumerate()), count()
    with (
        site(tmp_path, lambda _: None) as server,
        closing(open_source(f"{server}/camera.mkv", SIZE, is_backup=True)) as source,
    ):
        (reader,) = (each for each in set(threading.enumerate()) - before if each.name == "source")

        def shows(white):
            assert reader.is_alive()
            return (source.moment(next(ticks)).picture[:90].min() > 230) == white and source.is_up

        eventually(lambda: shows(white=False), "the camera")
        (tmp_path / "offline.mkv").replace(address)
        eventually(lambda: shows(white=True), "its placeholder")
        (tmp_path / "moving.mkv").replace(address)
        eventually(lambda: shows(white=False), "the camera again")


def test_w882_a_film_that_is_back_waits_behind_the_slate(film, tmp_path):  # noqa: F811
    ffmpeg("-i", film, "-c copy", tmp_path / "served.mkv")
    ffmpeg(STILL, tmp_path / "slate.png")
    with site(tmp_path, lambda _: None) as server:
        main = open_source(f"{server}/served.mkv", SIZE)
        backup = open_source(f"{server}/slate.png", SIZE, is_backup=True)
        with closing(Switcher([main, backup], "ab")) as switcher:
            next_picture(main, ticks := count())
            eventually(lambda: backup.moment(0) and not backup.is_live, "the slate")
            switcher._inputs[0].doubt_ticks = STEADY_TICKS
            switcher.lineup = switcher.lineup._replace(on_air=1)
            eventually(
                lambda: switcher.moment(next(ticks)) and switcher.lineup.standings == ("back", "up"),
                "the film to be back",
            )
            place = main.place
            for _ in range(STEADY_TICKS - 10):
                switcher.moment(next(ticks))
            assert (switcher.lineup.on_air, main.place) == (1, place)
            eventually(lambda: switcher.moment(next(ticks)) and switcher.lineup.on_air == 0, "its return")


def test_d881_each_place_in_live_hls_of_several_clips_has_its_own_number(film, tmp_path):  # noqa: F811
    ffmpeg("-i", film, "-t 2 -c copy", tmp_path / "clip.ts")
    clips = "#EXT-X-DISCONTINUITY\n".join(["#EXTINF:2,\nclip.ts\n"] * 6)
    (tmp_path / "live.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{clips}")
    with (
        site(tmp_path, lambda _: None) as server,
        closing(open_source(f"{server}/live.m3u8", SIZE)) as source,
    ):
        places = [next_picture(source, count()).size and source.place for _ in range(90)]
    assert places == sorted(set(places))
