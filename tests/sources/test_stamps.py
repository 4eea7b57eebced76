"""Timestamps that stray, stick or step in one track. Each film flashes and beeps every 3 s."""

import io
from contextlib import closing

import av
import numpy as np
import pytest

from lanterncast.record.shows import Shows
from lanterncast.video.sources.media import Moment
from lanterncast.video.sources.reopening import Tape
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.timeline import MAX_SKEW_S, SourceTraits, Timeline
from lanterncast.video.sources.tracks import Tracks
from tests.sources.test_feeds import beeps, ffmpeg, flashes, needs_ffmpeg, played
from tests.sources.test_sources import SIZE

pytestmark = needs_ffmpeg
SOUND, PICTURE = 8, 9


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    path = tmp_path_factory.mktemp("stamps") / "film.flv"
    picture = "color=black:160x90:30:12,negate=enable=lt(mod(t\\,3)\\,0.2)"
    sound = "aevalsrc=sin(3000*t)*lt(mod(t\\,3)\\,0.2)/4:d=12"
    ffmpeg("-f lavfi -i", picture, "-f lavfi -i", sound, "-c:v libx264 -g 30 -bf 0 -c:a aac", path)
    return path.read_bytes()


def tags(flv):
    """The kind, stamp and first byte of each."""
    at = 13
    while at + 11 < len(flv):
        yield flv[at], int.from_bytes(flv[at + 4 : at + 7]), at
        at += 15 + int.from_bytes(flv[at + 1 : at + 4])


def restamped(flv, new_ms):
    data = bytearray(flv)
    for kind, stamp_ms, at in tags(flv):
        data[at + 4 : at + 7] = new_ms(kind, stamp_ms).to_bytes(3)
    return bytes(data)


def with_stray(flv, track, by_ms):
    stray = next((kind, ms) for kind, ms, _ in tags(flv) if kind == track and ms > 4100)
    return restamped(flv, lambda *tag: tag[1] + by_ms * (tag == stray))


def assert_whole(shown):
    assert flashes(shown) == pytest.approx([0, 3, 6, 9], abs=0.11)
    assert beeps(shown) == pytest.approx([0, 3, 6, 9], abs=0.11)
    assert [moment.shows for moment in shown[:330]].count(Shows.NEW) >= 328


@pytest.mark.parametrize("by_ms", [1200, -1200, 65_536])
@pytest.mark.parametrize("track", [SOUND, PICTURE])
def test_t116_a_stray_stamp_costs_a_film_nothing(film, tmp_path, track, by_ms):
    (path := tmp_path / "film.flv").write_bytes(with_stray(film, track, by_ms))
    assert_whole(played(path, 11))


@pytest.mark.parametrize("by_ms", [1200, -1200, 65_536])
@pytest.mark.parametrize("track", [SOUND, PICTURE])
def test_w119_a_stray_stamp_costs_a_feed_nothing(film, track, by_ms):
    came, stamps_ms = [], [ms for _, ms, _ in tags(film)][3:]
    with av.open(Tape(io.BytesIO(with_stray(film, track, by_ms)).read)) as container:
        feed = Tracks(container, SIZE, is_feed=True)
        for _, now_ms in zip(feed.read(), stamps_ms, strict=False):
            while len(came) < now_ms * 0.03:
                came.append(feed.timeline.take())
    assert_whole([moment for moment in came if isinstance(moment, Moment)])


@pytest.mark.parametrize(
    ("sound_early_s", "picture_step_s", "sound_step_s"), [(2, 0, 0), (0, -1, 0), (0, 0, -1), (0, 0, 2)]
)
def test_w119_tracks_that_were_taken_for_spliced_go_back_to_their_stamps(
    sound_early_s, picture_step_s, sound_step_s
):
    """A camera's first RTCP report steps one track so."""
    pictures = [(at / 30, at / 30 + picture_step_s * (at > 150), False) for at in range(600)]
    sounds = [(at / 50, at / 50 + sound_early_s + sound_step_s * (at > 250), True) for at in range(1000)]
    timeline, came = Timeline(SourceTraits(True, True, True, MAX_SKEW_S, 30)), []
    for now_s, stamp_s, is_sound in sorted(pictures + sounds):
        while len(came) < 30 * now_s:
            came.append(timeline.take())
        if is_sound:
            timeline.add_sound(stamp_s, np.full((960, 2), 1 + 100 * stamp_s, np.int16))
        elif (tick := timeline.place_picture(stamp_s, 1 / 30)) is not None:
            timeline.put_picture(tick, stamp_s)
    assert all(moment.shows == Shows.NEW for moment in came[-270:])
    assert max(abs(moment.picture - moment.sound[0, 0] / 100) for moment in came[-270:]) < 0.1


def test_t116_a_film_in_which_both_tracks_pause_is_down_meanwhile(film, tmp_path):
    (path := tmp_path / "film.flv").write_bytes(restamped(film, lambda _, ms: ms + 5000 * (ms > 2000)))
    with closing(open_source(str(path), SIZE)) as source:
        seen = [(source.moment(tick).shows, source.is_up) for tick in range(240)]
    assert set(seen[95:205]) == {(Shows.HELD, False)} and set(seen[1:60] + seen[215:]) == {(Shows.NEW, True)}
