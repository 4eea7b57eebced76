"""W882: nothing of a film is played behind what has stood in for it."""

import threading
from contextlib import ExitStack, closing
from itertools import count

import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources.film import FileSource
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.switcher import Switcher
from tests.cluster.rig import eventually
from tests.sources.test_changed_servers import STILL
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_hls import site
from tests.sources.test_sources import SIZE
from tests.sources.test_switcher import Feed

pytestmark = needs_ffmpeg
WITH_A_GAP = (
    "-f lavfi -i testsrc2=160x90:30:12 -f lavfi -i sine=d=12 -vf select='not(between(t,2,4.99))' "
    "-af aselect='not(between(t,2,4.99))' -fps_mode passthrough -c:v libx264 -c:a pcm_s16le"
)


@pytest.fixture
def slate(tmp_path):
    ffmpeg(STILL, tmp_path / "slate.png")
    return open_source(str(tmp_path / "slate.png"), SIZE, is_backup=True)


@pytest.mark.parametrize("backup_moves", [False, True])
@pytest.mark.parametrize("on_the_web", [False, True])
def test_w882_a_film_returns_with_the_first_picture_after_its_gap(tmp_path, slate, on_the_web, backup_moves):
    ffmpeg(WITH_A_GAP, tmp_path / "film.mkv")
    with ExitStack() as stack:
        folder = stack.enter_context(site(tmp_path, lambda _: None)) if on_the_web else tmp_path
        film = open_source(f"{folder}/film.mkv", SIZE)
        switcher = stack.enter_context(closing(Switcher([film, Feed() if backup_moves else slate], "ab")))
        on_air = []
        for tick in range(200):
            if on_the_web:  # The ticks must not outrun its reader.
                eventually(lambda: film._playing and film._playing[0].timeline.holds(1), "the film")
            on_air.append(switcher.moment(tick) and switcher.lineup.on_air)
    assert set(on_air[95:148]) == {1} and set(on_air[151:]) == {0}


def test_w882_a_file_whose_disk_has_hung_goes_on_from_behind_the_slate_with_nothing_lost(
    tmp_path, slate, monkeypatch
):
    ffmpeg("-f lavfi -i testsrc2=160x90:30:12", tmp_path / "film.mkv")
    works, lap, ticks = threading.Event(), FileSource._lap, count()

    def hanging(*given):
        for at, moment in enumerate(lap(*given)):
            assert at != 30 or works.wait(100)
            yield moment

    monkeypatch.setattr(FileSource, "_lap", hanging)
    film = open_source(str(tmp_path / "film.mkv"), SIZE)
    with closing(Switcher([film, slate], "ab")) as switcher:
        before = [switcher.moment(next(ticks)) for _ in range(30)][-1]
        film._patience_s = 0
        assert switcher.moment(next(ticks)).shows == Shows.SLATE
        film._patience_s = None
        works.set()
        after = eventually(lambda: (now := switcher.moment(next(ticks))).shows == Shows.NEW and now, "it")
    assert after.stamp_s - before.stamp_s == pytest.approx(1 / 30)
