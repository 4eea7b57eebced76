"""A file's laps, and its place in them."""

import errno
import itertools
import threading
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import av
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.encoding.clip import Clip
from lanterncast.video.sources.film import READ_AHEAD_MOMENTS
from lanterncast.video.sources.sources import open_source
from tests.cluster.rig import eventually
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, write_video
from tests.sources.test_sources import SIZE, seconds_shown


def test_e5_a_still_is_not_opened_and_decoded_for_each_tick(tmp_path, monkeypatch):
    still, opened, really_open = write_video(tmp_path / "still.mp4", seconds=1 / 30), [], av.open
    monkeypatch.setattr(av, "open", lambda *what, **how: opened.append(what) or really_open(*what, **how))
    with closing(open_source(still, SIZE)) as source:
        assert all(source.moment(tick).picture[10, 10] > 220 for tick in range(150 - READ_AHEAD_MOMENTS))
    assert 1 <= opened.count((f"file:{still}",)) <= 3


def test_e5_a_replay_does_not_play_the_start_of_its_file_twice(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    clip = Clip(SLOW_RADIO, SMALL_LAYERS[:1], write_video(tmp_path / "film.mp4", seconds=1.2))
    greys = [int(clip.picture(at)[70, 110]) for at in range(clip.ticks)]
    assert greys == sorted(greys)
    assert [clip.shows(at) for at in range(clip.ticks)] == [Shows.NEW] * 36 + [Shows.PACED] * 24


@pytest.mark.parametrize(("name", "sound_from_s"), [("film.mp4", None), ("film.mp4", 0), ("film.mkv", 0)])
def test_e15_head_ends_show_the_same_picture_whenever_they_started_and_whichever_ticks_they_missed(
    tmp_path, name, sound_from_s
):
    """The film has one keyframe."""
    film = write_video(tmp_path / name, seconds=2, sound_from_s=sound_from_s)

    def shown_at(ticks):
        with closing(open_source(film, SIZE)) as source:
            return [seconds_shown(source.moment(tick)) for tick in ticks][-1]

    steady = shown_at(range(281))
    for ticks in ([280], range(100, 281), range(0, 281, 4), [0, 1, 2, 280]):
        assert shown_at(ticks) == pytest.approx(steady, abs=0.05)


def test_t30_a_film_whose_storage_hangs_is_down_and_holds_nobody_up(tmp_path, monkeypatch):
    film, answers, really_open = write_video(tmp_path / "film.mp4"), threading.Event(), av.open
    monkeypatch.setattr(av, "open", lambda *what, **how: answers.wait(100) and really_open(*what, **how))
    with closing(open_source(film, SIZE, is_backup=True, patience_s=0.01)) as source:
        assert {source.moment(tick).shows for tick in range(300)} == {Shows.SLATE} and not source.is_up
        answers.set()
        ticks = itertools.count(300)
        eventually(lambda: source.moment(next(ticks)).shows == Shows.NEW and source.is_up, "the film")


def test_t48_a_film_whose_storage_gives_errors_is_down_until_it_works(tmp_path, monkeypatch):
    film = write_video(tmp_path / "film.mp4")
    monkeypatch.setattr(Path, "exists", Mock(side_effect=OSError(errno.ESTALE, "Stale file handle")))
    with closing(open_source(film, SIZE)) as source:
        try:
            shows = source.moment(0).shows
        finally:
            monkeypatch.undo()
        assert shows == Shows.SLATE and not source.is_up
        assert Shows.NEW in [source.moment(tick).shows for tick in range(1, 3 * READ_AHEAD_MOMENTS)]
