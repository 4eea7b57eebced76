"""A file's laps (E5)."""

from contextlib import closing

import av

from lanterncast.model.shows import Shows
from lanterncast.video.clip import Clip
from lanterncast.video.sources import READ_AHEAD_MOMENTS, open_source
from tests.video.clips import SLOW_RADIO, SMALL_LAYERS, write_video
from tests.video.test_sources import SIZE


def test_e5_a_still_is_not_opened_and_decoded_for_each_tick(tmp_path, monkeypatch):
    still, opened, really_open = write_video(tmp_path / "still.mp4", seconds=1 / 30), [], av.open
    monkeypatch.setattr(av, "open", lambda *what, **how: opened.append(what) or really_open(*what, **how))
    with closing(open_source(still, SIZE)) as source:
        assert all(source.moment(tick).picture[10, 10] > 220 for tick in range(150 - READ_AHEAD_MOMENTS))
    assert len(opened) <= 3


def test_e5_a_replay_does_not_play_the_start_of_its_file_twice(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    clip = Clip(SLOW_RADIO, SMALL_LAYERS[:1], write_video(tmp_path / "film.mp4", seconds=1.2))
    greys = [int(clip.picture(at)[70, 110]) for at in range(clip.ticks)]
    assert greys == sorted(greys)
    assert [clip.shows(at) for at in range(clip.ticks)] == [Shows.NEW] * 36 + [Shows.PACED] * 24
