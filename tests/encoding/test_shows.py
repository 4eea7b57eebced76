"""The head-end knows what each picture shows, and the conductor knows whether viewers get the source."""

from contextlib import closing

import pytest

from lanterncast.emulator.cluster.source_watch import SourceWatch
from lanterncast.model.mesh import Radio
from lanterncast.record.shows import Shows
from lanterncast.video.encoding.studio import REPEAT_PICTURES_BEHIND, open_studio
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, tick_at
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, free_port, write_video


def marks(video, ticks, replay=False, behind=0):
    with closing(open_studio(SLOW_RADIO, SMALL_LAYERS[:1], video, replay)) as studio:
        return [studio.shoot(tick, behind=behind).shows for tick in ticks]


@pytest.mark.parametrize("replay", [False, True])
@pytest.mark.parametrize("rate", [10, 24, 30])
def test_a_source_gives_as_many_new_pictures_as_it_has(tmp_path, rate, replay):
    shown = marks(write_video(tmp_path / "film.mp4", rate=rate), range(30), replay)
    assert (shown.count(Shows.NEW), shown.count(Shows.PACED)) == (rate, 30 - rate)


def test_a_hurried_encoder_owns_up_to_the_pictures_that_viewers_miss(tmp_path):
    assert marks(None, range(10), behind=REPEAT_PICTURES_BEHIND) == [Shows.NEW, Shows.REPEAT] * 5
    slow = write_video(tmp_path / "slow.mp4", rate=10)
    assert marks(slow, range(30), behind=REPEAT_PICTURES_BEHIND).count(Shows.NEW) == 10


def test_a_slate_is_a_slate_even_when_it_is_repeated():
    shown = marks(f"listen:tcp://127.0.0.1:{free_port()}", range(6), behind=REPEAT_PICTURES_BEHIND)
    assert set(shown) == {Shows.SLATE}


def watched(shows_at, frames):
    """The state in each frame, given what the picture of each tick shows, or None for no picture."""
    radio, states = Radio(), []
    packetizer, watch = Packetizer(radio, SMALL_LAYERS, 0), SourceWatch(radio)
    for frame in range(frames):
        tick = tick_at(radio, frame)
        if tick != tick_at(radio, frame - 1) and (shows := shows_at(tick)) is not None:
            packetizer.add(EncodedPicture(tick, frame, True, [bytes(900)] * 3, None, shows))
        packetizer.take(frame)
        watch.hear(packetizer.rows)
        packetizer.rows.clear()
        states.append(watch.at(frame))
    return states


def test_a_camera_dies_and_returns_and_then_the_head_end_dies():
    story = [Shows.NEW] * 60 + [Shows.HELD] * 30 + [Shows.SLATE] * 90 + [Shows.NEW] * 30 + [None] * 60
    states = watched(story.__getitem__, 900)
    told = [states[frame].state for frame in (0, 190, 280, 590, 620, 850)]
    assert told == ["none", "up", "held", "slate", "up", "none"]
    assert states[590].for_s == pytest.approx(3.9, abs=0.1)


def test_late_pictures_and_repeats_lower_the_rate_but_the_source_is_up():
    states = watched(lambda tick: [Shows.NEW, Shows.REPEAT, Shows.HELD][tick % 3], 700)
    assert {state.state for state in states[10:]} == {"up"}
    assert states[-1][2:4] == pytest.approx((10, 10), abs=0.5)
