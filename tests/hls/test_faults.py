"""What HLS players, and the pages that hold them, get when something has died or moved."""

import http.client
import subprocess
import sys
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from lanterncast.nodes.relay.hls import transcoder, transcoding, window
from lanterncast.nodes.relay.hls.reel import Second, Shot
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


def segment(number, made_s):
    return Segment(Second(number, 0, [Shot(0, True, [bytes([number]) * 99])]), made_s, None)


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
    """The player checks that the timestamps run on too, so the playlist needs no discontinuity."""
    player = Player(roof)
    before = player.listed()
    roof.stop()
    for listener in socket_store.take_all().values():
        listener.close()
    roof.start()
    assert player.listed()[: len(before)] == before
    assert len(set(player.second()[0] + player.second()[0] + player.second()[0])) > 5
    eventually(lambda: len(player.listed()) > len(before) + 1, PATIENCE_S)
    after = player.listed()
    assert after == list(range(before[0], after[-1] + 1))
    for _ in after[3:]:
        player.second()
    player.until_it_moves()


def test_t101_a_copy_that_a_kill_tore_is_passed_over_and_so_are_stale_ones(socket_store, monkeypatch):
    monkeypatch.setattr(window, "time", SimpleNamespace(monotonic=lambda: 100))
    first = Window(memory := Memory(socket_store, 80), 10)
    for number in range(50):
        first.add(segment(number, 46 + number))
    window.os.pwrite(memory.open(), b"torn", 50 % window.COPIES * window.COPY_BYTES + 30)
    assert Window(memory, 10).segments[-len(first.segments) :] == first.segments
    assert 50 - window.COPIES not in [each.number for each in Window(memory, 10).segments]
    assert Window(memory, 4).segments == []


@pytest.mark.parametrize("late_s", [0, 3, 10])
def test_e1032_a_segment_outlasts_its_listing_by_its_own_length_and_the_playlists(
    socket_store, monkeypatch, late_s
):
    """Also when the server makes up for lost time at once, and the server is replaced at each segment."""
    monkeypatch.setattr(window, "time", SimpleNamespace(monotonic=lambda: now_s))
    listed_s, memory, steady = {}, Memory(socket_store, 80), Window(None, 20)
    for number in range(90):
        now_s = 50 + late_s if 50 <= number < 50 + late_s else number
        listed_s |= dict.fromkeys((each.number for each in steady.listed), now_s)
        for each in (steady, Window(memory, 20)):
            each.add(segment(number, now_s))
        owed = {number for number, last_s in listed_s.items() if now_s <= last_s + 13}
        for each in (steady, Window(memory, 20)):
            assert owed <= {kept.number for kept in each.kept} and len(each.kept) <= window.COPIES
    last = steady.listed
    steady.retire()
    for wait_s, kept in ((13, last), (2, [])):
        now_s += wait_s
        steady.expire()
        assert (steady.listed, steady.kept[-12:]) == ([], kept)


def test_t101_a_stopped_transcoder_is_not_waited_for(roof, monkeypatch):  # noqa: F811
    monkeypatch.setattr(transcoder, "STUCK_S", 10 * PATIENCE_S)
    eventually(lambda: not transcoders())
    player = Player(roof)
    (stopped := transcoders()[0]).suspend()
    unmade = player.listed()[-1] + 1
    eventually(lambda: unmade in player.listed(), PATIENCE_S)
    player._next = unmade
    player.until_it_moves()
    eventually(lambda: stopped not in transcoders())


def test_f105_any_site_may_ask_first_and_read_redirects_and_refusals(roof, front):  # noqa: F811
    for url in (roof.url(""), front.url.rstrip("/")):
        granted = ask(f"{url}/hls/ap0/index.m3u8", "OPTIONS")
        assert granted.status == 204 and "*" in granted.headers["Access-Control-Allow-Headers"]
        for answer in (granted, ask(f"{url}/hls/nowhere/live.m3u8")):
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
        refusal = ask(f"{url}/actions", "OPTIONS")
        assert refusal.status >= 400 and "Access-Control-Allow-Origin" not in refusal.headers


def test_t117_the_players_of_an_access_point_that_moves_count_no_longer(roof):  # noqa: F811
    Player(roof)
    eventually(lambda: roof.ask() == 3)
    roof.line.set_point_ids((None, "other"))
    eventually(lambda: roof.ask() == 0)


def test_t101_a_transcoder_does_not_keep_players_waiting_while_it_loads_the_mesh_libraries():
    program = f"import sys, {transcoding.__name__}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert {"av", "scipy", "numba"}.intersection(loaded) == {"av"}
