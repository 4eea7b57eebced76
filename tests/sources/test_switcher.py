"""Sources fail and return by script, one tick at a time."""

import copy
from contextlib import closing
from itertools import count
from pathlib import Path

import av
import numpy as np
import pytest

from lanterncast.model.errors import UserError
from lanterncast.nodes.head_end.frozen_sources import FrozenSources
from lanterncast.record.shows import Shows
from lanterncast.video.sources.media import Moment
from lanterncast.video.sources.pattern import Pattern
from lanterncast.video.sources.sources import check_sources, open_source
from lanterncast.video.sources.switcher import STEADY_TICKS, Switcher
from lanterncast.video.stream.sizes import Size
from tests.encoding.clips import free_port, tone, write_video

SIZE = Size(160, 90)
PATTERN = Pattern(SIZE)


class Feed:
    has_sound = is_live = is_up = moves = True
    sound, is_lossy, is_in_a_gap = None, False, False

    def __init__(self):
        self._tick = 0

    def moment(self, tick):
        self._tick += self.moves and self.is_up
        return Moment(PATTERN.draw(self._tick), self.sound, Shows.NEW if self.is_up else Shows.HELD)

    def close(self):
        pass


def play(switcher, ticks):
    """The source that was on the air at each tick."""
    return [switcher.moment(tick) and switcher.lineup.on_air for tick in range(ticks)]


@pytest.fixture
def feeds():
    return [Feed(), Feed(), Feed()]


@pytest.fixture
def switcher(feeds):
    return Switcher(feeds, "abc")


def test_each_source_stands_in_for_those_before_it_until_they_are_steady(feeds, switcher):
    assert play(switcher, 3) == [0] * 3
    feeds[0].is_up = False
    assert play(switcher, 3) == [1] * 3
    feeds[1].is_up = False
    assert play(switcher, 3) == [2] * 3
    feeds[0].is_up = True
    assert play(switcher, STEADY_TICKS + 1) == [2] * (STEADY_TICKS - 1) + [0, 0]


def test_e91_a_lossy_source_is_called_so_and_keeps_the_air(feeds, switcher):
    feeds[0].is_lossy = True
    assert play(switcher, 3) == [0] * 3
    assert switcher.lineup.standings == ("lossy", "up", "up") and switcher.lineup.rank == 0


def test_a_source_that_keeps_dropping_stays_off_the_air_unless_nothing_else_works(feeds, switcher):
    play(switcher, 1)
    for _ in range(3):
        feeds[0].is_up = False
        assert play(switcher, 1) == [1]
        feeds[0].is_up = True
        assert set(play(switcher, STEADY_TICKS - 1)) == {1}
    feeds[0].is_up = False
    play(switcher, 1)
    feeds[0].is_up, feeds[1].is_up, feeds[2].is_up = True, False, False
    assert play(switcher, 1) == [0]


def test_a_source_that_comes_for_the_first_time_need_not_prove_itself(feeds, switcher):
    feeds[0].is_up = False
    assert play(switcher, 2) == [1, 1]
    feeds[0].is_up = True
    assert play(switcher, 1) == [0]


def test_the_operators_choice_holds_until_it_fails_and_returns_when_steady(feeds, switcher):
    switcher.choose(2)
    assert play(switcher, 200) == [2] * 200 and switcher.lineup.rank == 0
    feeds[2].is_up = False
    assert play(switcher, 1) == [0] and switcher.lineup.rank == 1
    feeds[2].is_up = True
    assert play(switcher, STEADY_TICKS)[-2:] == [0, 2]
    switcher.choose(None)
    assert play(switcher, 1) == [0]


def test_the_operator_need_not_wait_for_a_source_to_be_steady(feeds, switcher):
    play(switcher, 1)
    feeds[0].is_up = False
    play(switcher, 1)
    feeds[0].is_up = True
    assert play(switcher, 1) == [1]
    switcher.choose(0)
    assert play(switcher, 1) == [0]


def test_a_camera_that_stops_dead_in_silence_is_frozen_after_a_second(feeds, switcher):
    play(switcher, 90)
    feeds[0].moves = False
    on_air = play(switcher, 400)
    assert 20 <= on_air.index(1) <= 31 and set(on_air[31:]) == {1}
    assert switcher.lineup.standings == ("frozen", "up", "up")
    feeds[0].moves = True
    assert play(switcher, STEADY_TICKS + 10)[-1] == 0


@pytest.mark.parametrize("why", ["someone speaks", "it is chosen", "it never moved", "the others are down"])
def test_a_still_picture_stays_on_the_air(feeds, switcher, why):
    feeds[0].moves = why != "it never moved"
    feeds[0].sound = tone(0, 1600) if why == "someone speaks" else None
    feeds[1].is_up = feeds[2].is_up = why != "the others are down"
    switcher.choose(0 if why == "it is chosen" else None)
    on_air = play(switcher, 90)
    feeds[0].moves = False
    assert set(on_air + play(switcher, 200)) == {0}


def test_a_film_backs_up_a_feed_and_the_operators_picture_is_the_last_slate(tmp_path):
    film, still = write_video(tmp_path / "film.mp4", sound_from_s=0), tmp_path / "slate.png"
    with av.open(str(still), "w") as file:
        stream = file.add_stream("png", width=64, height=36, pix_fmt="rgb24")
        file.mux(stream.encode(av.VideoFrame.from_ndarray(np.full((36, 64, 3), 255, np.uint8), "rgb24")))
    sources = [feed := Feed(), open_source(film, SIZE, True), open_source(str(still), SIZE, True)]
    with closing(Switcher(sources, "abc")) as switcher:
        assert play(switcher, 5) == [0] * 5
        feed.is_up = False
        moment = switcher.moment(5)
        assert moment.shows == Shows.NEW and moment.sound.std() > 3000
        (tmp_path / "film.mp4").unlink()
        assert play(switcher, 90)[-1] == 2
        moment = switcher.moment(96)
        assert moment.shows == Shows.SLATE and moment.picture[:90].min() > 230
        switcher.choose(2)  # W81: a still that the operator has chosen is the show, and no slate.
        assert switcher.moment(97).shows == Shows.PACED
        switcher.choose(0)
        assert switcher.moment(98).shows == Shows.SLATE


def test_a_feed_with_a_backup_may_be_away_at_launch_but_a_file_may_not(tmp_path):
    film, away = write_video(tmp_path / "film.mp4"), f"http://127.0.0.1:{free_port()}/camera"
    check_sources([away, film])
    for videos, cause in (
        ([away], "cannot be read"),
        ([film, f"{tmp_path}/absent.png"], "No such file"),
        (["listen:rtmp://127.0.0.1:1935/live/a", "listen:rtmp://127.0.0.1:1935/live/b"], "a port of its own"),
        ([film] * 9, "at most 8"),
    ):
        with pytest.raises(UserError, match=cause):
            check_sources(videos)


def test_w21_a_frozen_camera_that_twitches_stays_off_the_air(feeds, switcher):
    for moves, ticks in ((True, 90), (False, 100), (True, 30)):
        feeds[0].moves = moves
        play(switcher, ticks)
    feeds[0].moves = False
    assert set(play(switcher, 2 * STEADY_TICKS)) == {1}


@pytest.mark.parametrize("is_lone", [True, False])
def test_w20_w2241_a_head_end_that_starts_later_knows_which_camera_froze(feeds, switcher, is_lone):
    play(switcher, 90)
    feeds[0].moves = False
    play(switcher, 60)
    active, restarted = FrozenSources(), Switcher(feeds, "abc")
    later = copy.copy(active) if is_lone else FrozenSources()
    assert active.follow(1000, switcher.lineup, None)
    later.load()
    assert later.follow(1002, None, None if is_lone else active.positions)
    restarted.suspect(later.positions)
    assert set(play(restarted, 2 * STEADY_TICKS)) == {1}
    feeds[0].moves = True
    assert play(restarted, STEADY_TICKS + 10)[-1] == 0
    restarted.suspect(later.positions)  # The news is stale by now.
    assert set(play(restarted, 10)) == {0}


def test_w47_a_backup_that_goes_away_while_it_is_off_the_air_is_down_until_it_is_back(tmp_path):
    film, ticks = Path(write_video(tmp_path / "film.mp4", seconds=2)), count()

    def stands(standing):
        for _ in range(30):
            switcher.moment(next(ticks))
        return switcher.lineup.standings[1] == standing

    with closing(Switcher([Feed(), open_source(str(film), SIZE, is_backup=True)], "ab")) as switcher:
        assert stands("up")
        away = film.rename(tmp_path / "away")
        assert any(stands("down") for _ in range(200))
        away.rename(film)
        assert any(stands("up") for _ in range(200))


def test_w59_a_backup_that_is_emptied_while_it_is_off_the_air_is_down(tmp_path):
    film = write_video(tmp_path / "film.mp4", seconds=2)
    with closing(open_source(film, SIZE, is_backup=True)) as backup:
        backup.moment(0)
        for tick in range(91):
            backup.rest(tick)
        assert backup.is_up
        Path(film).write_bytes(b"")
        for tick in range(91, 181):
            backup.rest(tick)
        assert not backup.is_up


def test_w422_a_frozen_camera_that_nothing_can_replace_gives_way_to_the_slate(feeds, switcher):
    feeds[1].is_up = feeds[2].is_up = False
    play(switcher, 90)
    feeds[0].moves = False
    play(switcher, 31)
    assert switcher.moment(0).shows == Shows.SLATE and switcher.lineup.state == "slate"
    feeds[0].moves = True
    play(switcher, 10)
    assert switcher.moment(0).shows == Shows.NEW


def test_w429_w421_a_slate_comes_last_wherever_it_is_given_and_the_lineup_calls_it_one(feeds, tmp_path):
    still = open_source(write_video(tmp_path / "still.mp4", seconds=1 / 30), SIZE, is_backup=True)
    feeds[0].is_up = False
    with closing(Switcher([feeds[0], still, feeds[1]], "abc")) as switcher:
        assert play(switcher, 3) == [2] * 3 and (switcher.lineup.rank, switcher.lineup.state) == (1, "up")
        feeds[1].is_up = False
        assert play(switcher, 3) == [1] * 3 and (switcher.lineup.rank, switcher.lineup.state) == (2, "slate")
        switcher.choose(1)
        assert play(switcher, 1) == [1] and switcher.lineup.state == "up"


def test_w626_a_film_that_must_seek_when_it_is_switched_back_to_has_not_failed():
    film, backup = Feed(), Feed()
    film.is_live, film.rest = False, lambda _: None
    switcher = Switcher([film, backup], "ab")
    switcher.choose(1)
    assert play(switcher, 3) == [1] * 3
    switcher.choose(None)
    film.moment = lambda tick: setattr(film, "is_up", False) or Feed.moment(film, tick)
    assert [switcher.moment(tick).shows for tick in range(3)] == [Shows.NEW] * 3
    del film.moment, film.is_up
    assert play(switcher, 3) == [0] * 3
