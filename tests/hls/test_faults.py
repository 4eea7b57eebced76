"""What HLS players, and the pages that hold them, get when something has died or moved."""

import http.client
import io
import re
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import MagicMock
from urllib.parse import urlsplit

import av
import pytest

from lanterncast.nodes.relay.hls import transcoder, transcoding, window
from lanterncast.nodes.relay.hls.window import Segment, Window
from lanterncast.nodes.relay.viewers import server
from lanterncast.nodes.relay.viewers.socket_store import Memory, SocketStore
from tests.hls.test_channel import PATIENCE_S, Player, roof, transcoders  # noqa: F401
from tests.viewers.rooftop import Rooftop, eventually
from tests.viewers.test_links import front  # noqa: F401


def ask(url, method="GET", **headers):
    place = urlsplit(url)
    connection = http.client.HTTPConnection(place.netloc)
    connection.request(
        method, url.partition(place.netloc)[2], headers={"Origin": "http://site.test"} | headers
    )
    answer = connection.getresponse()
    answer.body = answer.read()
    connection.close()
    return answer


def eras_of(roof):  # noqa: F811
    """Each listed segment's discontinuity sequence number, as RFC 8216 has a player count it."""
    text = ask(roof.url("/hls/ap0/live.m3u8")).body.decode()
    first = int(re.search(r"DISCONTINUITY-SEQUENCE:(\d+)", text)[1])
    found = re.finditer(r"(\d+)\.ts", text)
    return {int(each[1]): first + text.count("#EXT-X-DISCONTINUITY\n", 0, each.start()) for each in found}


@pytest.fixture
def socket_store(monkeypatch):
    monkeypatch.setattr(Rooftop, "socket_store", socket_store := SocketStore())
    yield socket_store
    socket_store.close()


def test_w120_a_dead_relay_refuses_new_players_and_keeps_its_own(roof, monkeypatch):  # noqa: F811
    player = Player(roof)
    monkeypatch.setattr(server, "STARTING_S", 0.1)
    monkeypatch.setattr(server, "HOLD_S", 0)
    roof.stop_relay()
    eventually(lambda: ask(roof.url("/watch/ap0"), "HEAD").status == 503)
    for file in ("index.m3u8", "live.m3u8?viewer=new"):
        refusal = ask(roof.url(f"/hls/ap0/{file}"))
        assert refusal.status == 503 and refusal.headers["Access-Control-Allow-Origin"] == "*"
    player.until_it_holds()


def test_t101_l112_the_next_server_goes_on_with_the_same_playlist(socket_store, roof):  # noqa: F811
    Player(roof)
    before = eras_of(roof)
    roof.stop()
    for listener in socket_store.take_all().values():
        listener.close()
    roof.start()
    assert eras_of(roof).get(max(before)) == 0
    eventually(lambda: 1 in eras_of(roof).values(), PATIENCE_S)
    after = eras_of(roof)
    assert list(after) == list(range(min(after), max(after) + 1)) and set(after.values()) == {0, 1}
    player = Player(roof)
    for _ in after:
        player.second()


def test_t101_a_copy_that_a_kill_tore_is_passed_over_and_so_are_stale_ones(socket_store, monkeypatch):
    monkeypatch.setattr(window, "time", SimpleNamespace(monotonic=lambda: 100))
    first = Window(memory := Memory(socket_store, 80), 10)
    for number in range(50):
        first.add(Segment(number, 0, bytes([number]) * 99, 46 + number, None))
    window.os.pwrite(memory.open(), b"torn", 50 % window.COPIES * window.COPY_BYTES + 30)
    assert Window(memory, 10).segments[-len(first.segments) :] == first.segments
    assert 50 - window.COPIES not in [each.number for each in Window(memory, 10).segments]
    assert Window(memory, 4).segments == []


@pytest.mark.parametrize("late_s", [0, 3, 10])
def test_e1032_a_segment_outlasts_its_listing_by_its_own_length_and_the_playlists(
    socket_store, monkeypatch, late_s
):
    """Also when the transcoder makes up for lost time at once, and the server is replaced at each segment."""
    monkeypatch.setattr(window, "time", SimpleNamespace(monotonic=lambda: now_s))
    listed_s, memory, steady = {}, Memory(socket_store, 80), Window(None, 20)
    for number in range(90):
        now_s = 50 + late_s if 50 <= number < 50 + late_s else number
        listed_s |= dict.fromkeys((each.number for each in steady.listed), now_s)
        for each in (steady, Window(memory, 20)):
            each.add(Segment(number, 0, b"x", now_s, None))
        owed = {number for number, last_s in listed_s.items() if now_s <= last_s + 13}
        for each in (steady, Window(memory, 20)):
            assert owed <= {segment.number for segment in each.kept} and len(each.kept) <= window.COPIES
    last = steady.listed
    steady.retire()
    for wait_s, kept in ((13, last), (2, [])):
        now_s += wait_s
        steady.expire()
        assert (steady.listed, steady.kept[-12:]) == ([], kept)


def test_t101_a_stopped_transcoder_is_not_waited_for(roof, monkeypatch):  # noqa: F811
    monkeypatch.setattr(transcoder, "STUCK_S", 10 * PATIENCE_S)
    eventually(lambda: not transcoders())
    Player(roof)
    (stopped := transcoders()[0]).suspend()
    eventually(lambda: stopped not in transcoders())
    eventually(lambda: set(eras_of(roof).values()) == {0, 1}, PATIENCE_S)


def test_f105_any_site_may_ask_first_and_read_redirects_and_refusals(roof, front):  # noqa: F811
    for url in (roof.url(""), front.url.rstrip("/")):
        granted = ask(f"{url}/hls/ap0/index.m3u8", "OPTIONS")
        assert granted.status == 204 and "*" in granted.headers["Access-Control-Allow-Headers"]
        for answer in (granted, ask(f"{url}/hls/nowhere/live.m3u8")):
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
        refusal = ask(f"{url}/actions", "OPTIONS")
        assert refusal.status >= 400 and "Access-Control-Allow-Origin" not in refusal.headers


def test_t117_an_access_point_that_moves_frees_its_transcoder_at_once(roof):  # noqa: F811
    Player(roof)
    roof.line.set_point_ids((None, "other"))
    eventually(lambda: not transcoders())


def test_w260_head_is_refused_where_get_would_be(roof, monkeypatch):  # noqa: F811
    eventually(lambda: ask(roof.url("/hls/ap0/index.m3u8"), "HEAD").status == 200)
    monkeypatch.setattr(transcoder, "most_transcoders", lambda: 0)
    assert [ask(roof.url("/hls/ap0/index.m3u8"), method).status for method in ("HEAD", "GET")] == [503] * 2


def test_t261_no_error_of_one_packet_ends_the_transcoder(monkeypatch):
    def failing():
        raise av.error.PatchWelcomeError(1, "a profile that it lacks")

    stream, given = MagicMock(), []
    good = SimpleNamespace(decode=lambda: [av.VideoFrame(16, 16)])
    stream.__enter__().demux.return_value = [good, SimpleNamespace(decode=failing), good]
    monkeypatch.setattr(av, "open", lambda *_, **__: stream)
    transcoding.decode(io.BytesIO(), given.append)
    assert len(given) == 2


def test_t101_a_transcoder_does_not_keep_players_waiting_while_it_loads_the_mesh_libraries():
    program = f"import sys, {transcoding.__name__}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert {"av", "scipy", "numba"}.intersection(loaded) == {"av"}
