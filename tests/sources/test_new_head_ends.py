"""A head-end that starts or takes over neither repeats nor skips what the other has aired."""

import copy
import socket
from contextlib import ExitStack, closing
from itertools import count
from types import SimpleNamespace

import pytest

from lanterncast.nodes.head_end.frozen_sources import KEPT_S, FrozenSources
from lanterncast.nodes.head_end.paced_studio import PacedStudio
from lanterncast.record.shows import LivePlaylist, Places, Shows
from lanterncast.video.encoding import studio
from lanterncast.video.sources import hls
from lanterncast.video.sources.hls_places import STAMPS
from lanterncast.video.sources.sources import open_source
from lanterncast.video.sources.switcher import Switcher
from lanterncast.video.stream.picture import tick_at
from tests.cluster.rig import eventually
from tests.encoding.clips import free_port
from tests.encoding.test_head_end_pace import MESH
from tests.sources.test_feeds import ffmpeg, needs_ffmpeg
from tests.sources.test_films_go_on import next_picture
from tests.sources.test_hls import END, site
from tests.sources.test_hls_places import SEGMENTS, clips
from tests.sources.test_ingest import listening
from tests.sources.test_sources import SIZE
from tests.sources.test_switcher import Feed

pytestmark = needs_ffmpeg


@pytest.fixture(scope="module")
def segments(tmp_path_factory):
    folder = tmp_path_factory.mktemp("segments")
    return folder, [segment for _, _, segment in clips(folder, "v", "-an", SEGMENTS)]


@pytest.fixture
def encoder(segments, monkeypatch):
    """It lists the segments before its `edge`, each of 1 s. `head_end` opens it, with a backup."""
    monkeypatch.setattr(hls, "POLL_S", 0.01)
    folder, lines = segments
    state = SimpleNamespace(edge=6, end="", asked=0, ticks=count())

    def answer(request):
        if request.path.endswith(".m3u8"):
            state.asked += 1
            return 200, {}, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n" + "".join(lines[: state.edge]) + state.end

    def head_end(name="live"):
        feed = open_source(f"{address}/{name}.m3u8", SIZE)
        return feed, stack.enter_context(closing(Switcher([feed, Feed()], "ab")))

    with site(folder, answer) as address, ExitStack() as stack:
        state.head_end = head_end
        yield state


def standing(switcher, encoder, ticks=10):
    for _ in range(ticks):
        switcher.moment(next(encoder.ticks))
    return switcher.lineup.standings[0]


def stopped(encoder, end):
    """Returns what a head-end knows that has played the stream to its end."""
    _, active = encoder.head_end()
    eventually(lambda: standing(active, encoder) != "down", "the stream")
    encoder.end = end
    eventually(lambda: standing(active, encoder) == "down", "its end")
    return active.live_playlists


@pytest.mark.parametrize("end", ["", END], ids=["died", "ended"])
@pytest.mark.parametrize("has_opened", [False, True])
def test_w2240_a_stopped_stream_is_not_aired_until_it_goes_on(encoder, end, has_opened):
    known = stopped(encoder, end)
    feed, restarted = encoder.head_end()
    if has_opened:
        eventually(lambda: feed.place is not None, "its first picture")
    restarted.recall(known)
    asked = encoder.asked

    def has_tried_again():
        assert standing(restarted, encoder) == "down"
        return encoder.asked > asked + (8 if end else 40)

    eventually(has_tried_again, "more connections")
    assert restarted.live_playlists == known
    encoder.edge, encoder.end = 2, ""
    eventually(lambda: standing(restarted, encoder) != "down", "the new stream")


def test_w2240_but_a_film_at_another_address_is(encoder):
    known = stopped(encoder, END)
    _, restarted = encoder.head_end("film")
    restarted.recall(known)
    eventually(lambda: standing(restarted, encoder) == "up", "the film")


def test_w2240_and_one_that_still_runs_is_joined_at_once(encoder):
    _, active = encoder.head_end()
    eventually(lambda: standing(active, encoder) == "up", "the stream")
    _, restarted = encoder.head_end()
    restarted.recall(active.live_playlists)
    eventually(lambda: standing(restarted, encoder) == "up", "the stream, with no new segment")


@pytest.mark.parametrize(("away_s", "is_kept"), [(2, True), (KEPT_S + 1, False)])
def test_w2240_a_lone_head_end_remembers_that_through_a_restart(away_s, is_kept):
    known, first = (LivePlaylist(7, has_stopped=True),), FrozenSources()
    second = copy.copy(first)
    for now_s in range(1000):
        assert first.recall(now_s, known, ()) == ()
        first.follow(now_s, None, None)
    second.load()
    assert second.recall(1000 + away_s, None, ()) == known * is_kept
    assert [second.recall(1000 + away_s, None, theirs) for theirs in ((), known, known)] == [(), known, ()]


@pytest.mark.parametrize("played_ticks", [15, 75], ids=["behind", "nearly at its end"])
def test_w2247_a_standby_does_not_wait_in_a_stream_that_has_begun_again(encoder, monkeypatch, played_ticks):
    monkeypatch.setattr(hls, "PATIENT_SEGMENTS", 600)
    encoder.edge = 12
    standby, _ = encoder.head_end()
    next_picture(standby, encoder.ticks)
    encoder.end = END
    for _ in range(played_ticks):
        next_picture(standby, encoder.ticks)
    old_place = standby.place
    if played_ticks == 15:
        standby.follow(old_place)
    else:
        eventually(lambda: standby._playing[0].timeline.ended, "the end of the playlist")

    def has_played_it_out():
        for _ in range(10):
            standby.follow(old_place % STAMPS - 8 * 30)  # It is in segment 0.
            standby.moment(next(encoder.ticks))
        return not standby.is_up

    eventually(has_played_it_out, "the end of the old stream")


def test_w2247_a_standby_that_waits_does_not_take_its_source_for_frozen(encoder, monkeypatch):
    monkeypatch.setattr(hls, "PATIENT_SEGMENTS", 600)
    feed, standby = encoder.head_end()
    eventually(lambda: feed.place is not None, "its first picture")
    encoder.edge, place = 12, feed.place
    for _ in range(70):
        eventually(lambda: feed._playing[0].timeline.holds(1), "a picture")
        standing(standby, encoder, 1)
    for _ in range(90):
        standby.follow(Places(standby.places.tick, 0, (place, None)))
        assert standby.moment(next(encoder.ticks)).shows == Shows.PACED
    assert standby.lineup.standings[0] == "up"


def test_d2246_a_standby_holds_as_much_of_a_pushed_feed_as_the_active_head_end(monkeypatch):
    """So the picture for each tick is the one that the other has for it."""
    asked, feed = [], Feed()
    monkeypatch.setattr(feed, "moment", lambda tick: asked.append(tick) or Feed.moment(feed, tick))
    monkeypatch.setattr(studio, "open_source", lambda *_: feed)
    standby = PacedStudio(MESH, "listen:rtmp://127.0.0.1:1935/live")
    standby._studio.result()
    for frame in range(100):
        standby.idle(frame)
        standby._idling.result()
    assert asked == list(range(tick_at(MESH.radio, 99) + 1 + studio.AHEAD_TICKS))


@pytest.mark.parametrize("ahead_ticks", [12, -12])
@pytest.mark.parametrize("muxer", ["flv", "mpegts"])
def test_d2246_and_it_plays_the_same_picture_of_it_whatever_its_own_stamps(tmp_path, muxer, ahead_ticks):
    ffmpeg(
        "-f lavfi -i testsrc2=160x90:30:d=2.5 -c:v libx264 -tune zerolatency -g 15", tmp_path / "camera.mp4"
    )
    with ExitStack() as stack:
        feeds, ticks = [], count()
        for offset_s, played_ticks in ((0, 20), (100, 20 + ahead_ticks)):
            sent = tmp_path / f"{offset_s}.{muxer}"
            ffmpeg("-i", tmp_path / "camera.mp4", f"-c copy -output_ts_offset {offset_s} -f {muxer}", sent)
            feed = stack.enter_context(listening(f"tcp://127.0.0.1:{(port := free_port())}"))
            stack.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(sent.read_bytes())
            eventually(lambda it=feed: it._playing and it._playing[0].timeline.holds(60), "its pictures")
            for _ in range(played_ticks):
                feed.moment(next(ticks))
            feeds.append(feed)
        active, standby = feeds
        same = []
        for tick in range(20):
            if (place := active.place) is not None:
                standby.follow(place)
            same.append((active.moment(tick).picture == standby.moment(tick).picture).all())
    assert all(same[12:])
