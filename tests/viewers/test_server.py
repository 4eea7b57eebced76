"""Players, well-behaved or not, at a relay's own socket."""

import asyncio
import itertools
import random
import shutil
import socket
import subprocess
import tracemalloc
import urllib.error
import urllib.request
import zlib
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from urllib.parse import quote

import aiohttp
import av
import pytest

from lanterncast.relay.viewers.audience import FRESH_S, Audience, Viewer
from lanterncast.relay.viewers.server import ViewerServer
from lanterncast.relay.viewers.showing import Place
from lanterncast.video.packets import OFFSET_BYTES
from lanterncast.video.reassembly import WholePicture
from lanterncast.video.sizes import Size
from lanterncast.video.slices import playable
from lanterncast.video.vp9 import split_superframe
from tests.video.clips import SMALL_LAYERS, small_clip
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, eventually

SIZE = Size(640, 360)


@pytest.fixture
def roof():
    roof = Rooftop(speed=4)
    yield roof
    roof.stop()


def watch(roof, query="", pictures=10):
    with av.open(roof.url(f"/watch/ap0{query}"), timeout=30) as stream:
        return list(itertools.islice(stream.decode(video=0), pictures))


def checksum(frame):
    return zlib.crc32(frame.to_ndarray().tobytes())


def as_encoded(layers):
    """The checksums of the clip's pictures, round and round."""
    decoder = av.CodecContext.create("vp9", "r")
    packets = (av.Packet(playable(picture[:layers]).video) for picture in small_clip())
    return itertools.cycle([checksum(frame) for packet in packets for frame in decoder.decode(packet)])


def layers_in(packet):
    assert len(packet.decode()) == 1
    return len(split_superframe(bytes(packet)))


def connect(roof, request=b"GET /watch/ap0 HTTP/1.1\r\nHost: roof\r\n\r\n", address="127.0.0.1"):
    peer = socket.socket()
    peer.bind((address, 0))
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    peer.settimeout(30)
    peer.connect(("127.0.0.1", roof.port))
    peer.sendall(request)
    return peer


def read_to_end(peer):
    data = b""
    with peer, suppress(ConnectionError):
        while part := peer.recv(1 << 16):
            data += part
    return data


@pytest.mark.parametrize("layers", [1, 2, 3])
def test_a_player_gets_the_source_at_the_layers_it_asks_for(roof, layers):
    frames = watch(roof, f"?layers={layers}", 35)
    assert {(frame.width, frame.height) for frame in frames} == {SIZE}
    assert list(map(checksum, frames)) == list(itertools.islice(as_encoded(layers), 35))


def test_a_player_follows_what_the_relay_has_down_and_up(roof):
    roof.brings = 2
    with av.open(roof.url("/watch/ap0?layers=9"), timeout=30) as stream:
        layers = map(layers_in, itertools.islice(stream.demux(video=0), 2000))
        assert next(layers) == 2
        for roof.brings in (1, 3):
            assert roof.brings in layers


@pytest.mark.skipif(not shutil.which("ffplay"), reason="needs the ffplay program")
def test_ffplay_shows_it_without_complaint(roof, monkeypatch):
    monkeypatch.setenv("SDL_VIDEODRIVER", "dummy")
    monkeypatch.setenv("SDL_AUDIODRIVER", "dummy")
    command = ["ffplay", "-nostats", "-v", "level+info", "-vf", "showinfo", roof.url("/watch/ap0")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as player:
        lines = list(itertools.takewhile(lambda line: "n:  40" not in line, player.stderr))
        player.kill()
    assert sum("s:640x360" in line for line in lines) == 40
    assert not [line for line in lines if "[error]" in line or ("[warning]" in line and "vp9" in line)]


def test_viewers_raise_their_own_access_points_ask_until_they_leave(roof):
    path = f"/watch/{quote(ACCESS_POINTS[1], safe='')}"
    with connect(roof, f"GET {path}?layers=2 HTTP/1.0\r\n\r\n".encode()), connect(roof):
        eventually(lambda: roof.counts == {0: (0, 0, 1), 1: (0, 1, 0)})
    eventually(lambda: roof.counts == {0: (0, 0, 0), 1: (0, 0, 0)})
    assert roof.pictures.on_picture is None


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [
        ("GET", "/watch/nobody", 404),
        ("GET", "/static/../viewers.py", 404),
        ("GET", "/watch/ap0?layers=0", 400),
        ("GET", "/watch/ap0?layers=%C2%B2", 400),
        ("GET", "/socket/ap0", 400),
        ("POST", "/watch/ap0", 405),
    ],
)
def test_a_wrong_request_is_told_so(roof, method, path, status):
    with pytest.raises(urllib.error.HTTPError) as answer:
        urllib.request.urlopen(urllib.request.Request(roof.url(path), method=method))
    assert answer.value.code == status
    assert roof.counts == {}


def test_mangled_requests_harm_nobody(roof, caplog):
    chance = random.Random(0)
    good = (
        b"GET /socket/ap0?layers=2 HTTP/1.1\r\nHost: roof\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n\x81\x81\0\0\0\x003"
    )
    for _ in range(500):
        request = bytearray(good)
        for _ in range(chance.randrange(4)):
            at = chance.randrange(len(request))
            request[at : at + chance.randrange(3)] = chance.randbytes(chance.randrange(5))
        with connect(roof, request) as peer, suppress(OSError):
            peer.settimeout(0.002)
            peer.recv(100)
    assert len(watch(roof)) == 10
    eventually(lambda: roof.ask() == 0)
    assert not [record for record in caplog.records if record.levelname in ("ERROR", "WARNING")]


def test_a_peer_that_dawdles_or_floods_is_cut_off(roof, monkeypatch):
    monkeypatch.setattr("lanterncast.relay.viewers.door.REQUEST_S", 0.5)
    assert read_to_end(connect(roof, b"GET /watch/ap0 HT")) == b""
    with connect(roof) as flooder, pytest.raises(ConnectionError):
        for _ in range(10_000):
            flooder.sendall(bytes(50_000))
    eventually(lambda: roof.ask() == 0)


def test_one_address_may_fill_a_relay_but_must_then_make_room_for_others(monkeypatch):
    monkeypatch.setattr("lanterncast.relay.viewers.door.MAX_CONNECTIONS", 4)

    def answer(address):
        return crowd.enter_context(connect(roof, address=address)).recv(12)[-3:]

    with ExitStack() as crowd:
        crowd.callback((roof := Rooftop()).stop)
        assert [answer("127.0.0.1") for _ in range(5)] == [b"200"] * 4 + [b"503"]
        assert [answer("127.0.0.2") for _ in range(3)] == [b"200", b"200", b"503"]
        assert [answer("127.0.0.1"), answer("127.0.0.3")] == [b"503", b"200"]
        eventually(lambda: roof.counts == {0: (0, 0, 4)})


def test_stalled_viewers_hold_no_copies_of_the_video(roof):
    tracemalloc.start()
    try:
        with ExitStack() as crowd:
            crowd.enter_context(connect(roof))
            eventually(lambda: roof.ask() == 3)
            before, _ = tracemalloc.get_traced_memory()
            for _ in range(200):
                crowd.enter_context(connect(roof))
            watch(roof, pictures=300)
            _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert (peak - before) / 200 < 60_000


@pytest.mark.parametrize(("wake_s", "wakes"), [(0.12, 1), (0.011, 8)])
def test_a_crowds_pictures_are_gathered_only_by_a_relay_that_wakes_often(monkeypatch, wake_s, wakes):
    clock, rings = itertools.count(1, wake_s), []
    server = ViewerServer(None, ["ap0"], None, SMALL_LAYERS)
    monkeypatch.setattr("lanterncast.relay.viewers.server.time", SimpleNamespace(monotonic=clock.__next__))
    monkeypatch.setattr("lanterncast.relay.viewers.server.CROWD", 0)
    monkeypatch.setattr("os.eventfd_write", lambda *_: rings.append(True))
    server.tend()
    server._waiting.append(picture(0))
    assert next(count for count in range(1, 99) if server.tend() or rings) == wakes


def test_a_mistyped_link_works_or_offers_the_right_one(roof):
    assert b"viewer.js" in urllib.request.urlopen(roof.url("/View/AP0./")).read()
    with pytest.raises(urllib.error.HTTPError) as answer:
        urllib.request.urlopen(roof.url("/view/ap9"))
    assert b'href="/view/ap0"' in answer.value.read()


def test_a_stalled_viewer_is_dropped_and_its_neighbour_misses_nothing(roof, monkeypatch):
    monkeypatch.setattr("lanterncast.relay.viewers.audience.DROP_AFTER_S", 1.5)
    with connect(roof), av.open(roof.url("/watch/ap0?layers=1"), timeout=30) as stream:
        eventually(lambda: roof.ask() == 3)
        frames = itertools.islice(stream.decode(video=0), 3000)
        seen = [checksum(frame) for frame in itertools.takewhile(lambda _: roof.ask() == 3, frames)]
        assert roof.ask() == 1
    assert seen == list(itertools.islice(as_encoded(1), len(seen)))


class Link:
    """Carries so many layers' worth of bytes in each picture's time."""

    def __init__(self, capacity):
        self.capacity, self.backlog = capacity, 0

    def carry(self, viewer, ticks):
        levels = []
        for tick in ticks:
            layers = min(viewer.most_layers(tick / 30), viewer.place.layers if tick % 30 else 5)
            viewer.place = viewer.place._replace(layers=layers)
            self.backlog = max(0, self.backlog + [0, 4, 12, 20, 36, 60][layers] - self.capacity)
            levels.append(layers)
        return levels


def test_a_slow_viewer_settles_at_what_its_link_carries_and_climbs_back_when_it_clears():
    link = Link(capacity=22)
    viewer = Viewer(link, 0, 5, Place(websocket=False), ceiling=5)
    levels = link.carry(viewer, range(9000))
    assert min(levels) == 1 and levels[300:].count(3) > 0.95 * 8700
    assert 3 <= list(itertools.pairwise(levels)).count((3, 4)) <= 5, "failed tries come ever more rarely"
    link.capacity = 100
    assert link.carry(viewer, range(9000, 15000))[-1] == 5


class Tape(list):
    """A socket that takes everything."""

    write, backlog = list.append, ()


def picture(number, count=3, early=False):
    layers = small_clip()[number % 30][:count]
    records = [(number, 0, 0, [bytes(OFFSET_BYTES) + data], OFFSET_BYTES, len(data)) for data in layers]
    return WholePicture(number, 0, number % 30 == 0, records, 1 << 30, early)


def test_only_those_who_want_a_layer_wait_for_it_and_everyone_gets_the_same_in_the_end():
    def watch(*showings):
        audience, tapes = Audience(SMALL_LAYERS, lambda *_: None), [Tape(), Tape(), Tape()]
        for wants, tape in enumerate(tapes, 1):
            audience.join(Viewer(tape, 0, wants, Place(websocket=False), ceiling=3), 1)
        audience.show([picture(number, 1) for number in range(30)], 1)
        for count, early in showings:
            audience.show([picture(number, count, early) for number in (30, 31, 32)], 2)
        return tapes

    waiting, risen = watch(), watch((3, False))
    assert watch((1, True)) == [risen[0], *waiting[1:]]
    assert watch((1, True), (2, True)) == [*risen[:2], waiting[2]]
    assert watch((1, True), (2, True), (3, False)) == risen
    assert watch((1, True), (1, False)) == watch((1, False))


def test_a_newcomer_just_after_a_keyframe_misses_nothing_and_a_later_one_waits():
    def join(now_s):
        audience.join(Viewer(tape := Tape(), 0, 2, Place(websocket=False), ceiling=3), now_s)
        return tape

    audience = Audience(SMALL_LAYERS, lambda *_: None)
    early = join(0)
    audience.show([picture(0), picture(1), picture(2)], 0.1)
    prompt, late = join(0.2), join(0.11 + FRESH_S)
    assert len(early) == 1 and prompt == early
    audience.show([picture(3)], 0.5)
    assert len(early) == 2 and prompt == early and not late
    audience.show([picture(30)], 1)
    assert late[0].endswith(early[2])


def test_a_websocket_changes_its_layers_and_may_say_nothing_else(roof):
    async def visit():
        async with (
            aiohttp.ClientSession() as session,
            session.ws_connect(roof.url("/socket/ap0?layers=1")) as ws,
        ):
            assert [layer["mbps"] for layer in (await ws.receive_json())["ladder"]] == [0.1, 0.3, 0.7]
            for layers in (3, 2):
                await ws.send_str(str(layers))
                while (await ws.receive(30)).data[0] != layers:
                    pass
                eventually(lambda layers=layers: roof.ask() == layers)
            await ws.send_str("pad 3")
            while (await ws.receive(30)).data != b"\xff" * 3000:
                pass
            await ws.send_str("pad 65")
            async for _ in ws:
                pass

    asyncio.run(asyncio.wait_for(visit(), 60))
    eventually(lambda: roof.ask() == 0)
