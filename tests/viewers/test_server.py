"""Players, well-behaved or not, at a relay's own socket."""

import asyncio
import itertools
import random
import select
import shutil
import socket
import subprocess
import time
import tracemalloc
import urllib.error
import urllib.request
import zlib
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from urllib.parse import quote, urljoin, urlsplit

import aiohttp
import av
import pytest

from lanterncast.nodes.relay.viewers.audience import FRESH_PICTURES, STALE_S, Audience, Viewer
from lanterncast.nodes.relay.viewers.checking import Proofs
from lanterncast.nodes.relay.viewers.line import Poller, ViewerLine
from lanterncast.nodes.relay.viewers.links import Names, path_to
from lanterncast.nodes.relay.viewers.news import Label, News
from lanterncast.nodes.relay.viewers.outlet import Outlet
from lanterncast.nodes.relay.viewers.picture_cache import Picture, PictureCache
from lanterncast.nodes.relay.viewers.relay_lines import RelayLine
from lanterncast.nodes.relay.viewers.showing import Muxer, Place
from lanterncast.protocol.net.transport import Deframer, packed
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import EncodedPicture, tick_at
from lanterncast.video.stream.reassembly import Reassembler
from lanterncast.video.stream.sizes import Size
from lanterncast.video.stream.slices import playable
from lanterncast.video.stream.vp9 import layer_of, split_superframe
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, small_clip
from tests.stream.signed import PUBLIC_KEY, new_signer
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, eventually, shoot_in_a_loop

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
    return layer_of(split_superframe(bytes(packet))[-1])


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
    """Until its first live keyframe it may have only the base."""
    frames = watch(roof, f"?layers={layers}", 65)
    assert {(frame.width, frame.height) for frame in frames} == {SIZE}
    first, later = list(map(checksum, frames[:30])), list(map(checksum, frames[30:]))
    assert first in [list(itertools.islice(as_encoded(count), 30)) for count in (1, layers)]
    assert later == list(itertools.islice(as_encoded(layers), 35))


def test_a_player_is_sent_nothing_while_the_video_is_a_thief_s(roof, caplog):
    roof.stop_relay()
    genuine, roof.signer = roof.signer, new_signer(bytes(32))
    roof.start_relay()
    with connect(roof) as player:
        assert player.recv(1 << 16).endswith(b"\r\n\r\n")
        eventually(lambda: "did not sign" in caplog.text)
        assert not select.select([player], [], [], 0)[0]
        roof.signer = genuine
        assert player.recv(1 << 16)


def test_the_relay_keeps_for_its_first_viewer_the_base_of_the_pictures_since_the_last_keyframe():
    packetizer, relay = Packetizer(SLOW_RADIO, SMALL_LAYERS, 0), Reassembler(SLOW_RADIO, 3, 0.5)
    signer = new_signer()
    for frame in range(200):
        if (tick := tick_at(SLOW_RADIO, frame)) > tick_at(SLOW_RADIO, frame - 1) and tick < 46:
            packetizer.add(signer.signed(EncodedPicture(tick, frame, *shoot_in_a_loop(tick))))
        for packet in packetizer.take(frame):
            relay.push(*packet)
        relay.poll(frame)
    near, far = socket.socketpair()
    with near, far:
        upstream, poller = SimpleNamespace(pictures=relay, ask_state=str), Poller(id, id)
        line = ViewerLine(upstream, "run", 1, lambda: near, poller, lambda *_: None)
        line.tend()
        far.sendall(packed({0: (0, 0, 1)}))
        line.read()
        heard = []
        for message in Deframer().read(far):
            RelayLine(
                PictureCache(),
                Proofs(PUBLIC_KEY),
                lambda news, pictures: heard.extend(pictures[: news.missed]),
            ).take(message)
    assert [(each.number, each.keyframe, each.layers) for each in heard] == [
        (tick, tick == 30, shoot_in_a_loop(tick)[1][:1]) for tick in range(30, 46)
    ]
    relay.poll(300)
    assert relay.since_keyframe() == []


def test_a_player_follows_what_the_relay_has_down_and_up(roof):
    roof.brings = 2
    with av.open(roof.url("/watch/ap0?layers=9"), timeout=30) as stream:
        layers = map(layers_in, itertools.islice(stream.demux(video=0), 2000))
        assert next(count for count in layers if count > 1) == 2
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


def test_e22_a_players_link_may_end_a_sentence(roof):
    with connect(roof, b"GET /watch/ap0?layers=2. HTTP/1.1\r\nHost: roof\r\n\r\n") as viewer:
        assert viewer.recv(12).endswith(b" 200")
        eventually(lambda: roof.ask() == 2)


@pytest.mark.parametrize("name", [".", ".."])
def test_e22_a_name_of_dots_survives_a_browser(name):
    followed = urlsplit(urljoin("http://roof/links", path_to("view", name))).path
    assert Names([".", ".."]).find(followed.removeprefix("/view/")) == name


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
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.door.REQUEST_S", 0.5)
    assert read_to_end(connect(roof, b"GET /watch/ap0 HT")) == b""
    with connect(roof) as flooder, pytest.raises(ConnectionError):
        for _ in range(10_000):
            flooder.sendall(bytes(50_000))
    eventually(lambda: roof.ask() == 0)


def test_one_address_may_fill_a_relay_but_must_then_make_room_for_others(monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.door.MAX_CONNECTIONS", 4)
    monkeypatch.setattr(
        "lanterncast.nodes.relay.viewers.audience.SKIP_AFTER_S", 1000
    )  # They count as watching.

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


def test_viewers_stay_while_their_relay_is_restarted_but_not_for_another_run(roof):
    """T14."""
    with av.open(roof.url("/watch/ap0"), timeout=30) as stream:
        frames = stream.decode(video=0)
        next(frames)
        roof.stop_relay()
        roof.start_relay()
        eventually(lambda: roof.ask() == 3)
        assert len(list(itertools.islice(frames, 200))) == 200
        roof.stop_relay()
        roof.start_relay("another")
        with suppress(av.FFmpegError):  # which is how it takes the end of a live stream
            assert len(list(itertools.islice(frames, 5000))) < 5000


def test_viewers_are_let_go_and_turned_away_when_their_relay_stays_dead(roof, monkeypatch):
    with connect(roof) as viewer:
        eventually(lambda: roof.ask() == 3)
        roof.stop_relay()
        monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.HOLD_S", 0.1)
        monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.STARTING_S", 0.1)
        assert read_to_end(viewer).startswith(b"HTTP/1.1 200")
    assert read_to_end(connect(roof, b"GET /watch/ap0 HTTP/1.0\r\n\r\n")).startswith(b"HTTP/1.0 503")

    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.STARTING_S", 30)
    with connect(roof) as just_before_a_restart:
        roof.start_relay()
        assert just_before_a_restart.recv(12) == b"HTTP/1.1 200"


def test_players_who_were_about_to_be_let_go_stay_if_their_relay_returns(roof, monkeypatch):
    """T53. The cut comes due only when the test says, after the relay is back."""
    due, call_later, never_s = [], roof._loop.call_later, 12345

    def note(delay_s, callback, *args, **options):
        timer = call_later(delay_s, callback, *args, **options)
        if delay_s == never_s:
            due.append(lambda: timer.cancelled() or callback(*args))
        return timer

    monkeypatch.setattr(roof._loop, "call_later", note)
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.door.random.uniform", lambda *_: never_s)
    with av.open(roof.url("/watch/ap0"), timeout=30) as stream:
        frames = stream.decode(video=0)
        next(frames)
        roof.stop_relay()
        monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.HOLD_S", 0.1)
        eventually(lambda: due)
        roof.counts.clear()
        roof.start_relay()
        eventually(lambda: roof.ask() == 3)
        roof._loop.call_soon_threadsafe(due[0])
        assert len(list(itertools.islice(frames, 200))) == 200


def test_a_new_run_lets_players_go_one_by_one_and_sends_them_none_of_its_pictures(roof, monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.DISMISSALS_PER_S", 0.001)
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.LONGEST_DISMISSAL_S", 1000)
    shares = iter([0, 1])
    monkeypatch.setattr(
        "lanterncast.nodes.relay.viewers.door.random.uniform", lambda _, most: next(shares) * most
    )
    with connect(roof) as first:
        eventually(lambda: len(first.recv(1 << 16)) > 1000)
        with connect(roof) as second:
            eventually(lambda: len(second.recv(1 << 16)) > 1000)
            roof.stop_relay()
            roof.start_relay("another")
            read_to_end(first)
            second.settimeout(1)
            with pytest.raises(TimeoutError):
                read_to_end(second)


def test_the_relay_hears_of_a_restless_crowd_only_now_and_then(roof, monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.COUNT_EVERY_S", 1000)
    watch(roof)
    with ExitStack() as crowd:
        assert {crowd.enter_context(connect(roof)).recv(12) for _ in range(20)} == {b"HTTP/1.1 200"}
        watch(roof)
        assert roof.counts == {0: (0, 0, 1)}


def test_a_crowds_pictures_are_gathered_into_few_writes(roof, monkeypatch):
    writes, write = [], Outlet.write
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.WRITE_EVERY_S", {2: 0.4, 0: 0.001})
    monkeypatch.setattr(Outlet, "write", lambda outlet, data: (writes.append(outlet), write(outlet, data)))
    began_s = time.monotonic()
    with connect(roof):
        assert len(watch(roof, pictures=300)) == 300
        second = next(outlet for outlet in writes if outlet is not writes[0])
        assert writes.count(second) <= 6 + (time.monotonic() - began_s) / 0.4


def test_a_mistyped_link_works_or_offers_the_right_one(roof):
    assert b"viewer.js" in urllib.request.urlopen(roof.url("/View/AP0./")).read()
    with pytest.raises(urllib.error.HTTPError) as answer:
        urllib.request.urlopen(roof.url("/view/ap9"))
    assert b'href="/view/ap0"' in answer.value.read()


def test_a_stalled_viewer_is_dropped_and_its_neighbour_misses_nothing(roof, monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.relay.viewers.audience.DROP_AFTER_S", 1.5)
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


def picture(number, count=3):
    return Picture(number, number % 30 == 0, (), list(small_clip()[number % 30][:count]))


def test_relays_share_their_webm_only_if_they_have_the_same_bytes():
    def watch(shown):
        audience = Audience(muxer, lambda *_: None)
        audience.join(Viewer(tape := Tape(), 0, 3, Place(websocket=False), ceiling=3), 0)
        audience.show([shown], 0)
        return tape

    muxer, damaged = Muxer(SMALL_LAYERS), picture(0)
    damaged.layers[2] = damaged.layers[2][:-9] + b"different"
    assert watch(picture(0)) == watch(picture(0))
    assert muxer.mux.cache_info().misses == 1
    assert b"different" in watch(damaged)[0] and b"different" not in watch(picture(0))[0]


def test_relays_share_a_picture_only_if_they_hand_over_the_same_bytes():
    def take(video, early_ms=0):
        label = Label(7, 23, True, early_ms, (1, 2, 2, 3, 1, 7))
        return picture_cache.take(News("run", 2, [], [label], payload_bytes=8), b"news" + video, 4)[0]

    picture_cache = PictureCache()
    first = take(b"abc....de")
    assert first.layers == [b"ab", b"cde"] and take(b"abc....de") is first
    assert take(b"abc....de", early_ms=20).label.early_ms == 20
    assert take(b"abc....dX").layers == [b"ab", b"cdX"]
    assert take(b"abc....de").layers == first.layers == [b"ab", b"cde"]


def test_a_server_that_reads_slowly_gets_every_picture_whole():
    packetizer, relay = Packetizer(SLOW_RADIO, SMALL_LAYERS, 0), Reassembler(SLOW_RADIO, 3, 0.5)
    signer = new_signer()
    relay.playout.launch()
    near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    heard, deframer = [], Deframer()
    server = RelayLine(PictureCache(), Proofs(PUBLIC_KEY), lambda _, pictures: heard.extend(pictures))

    def has_all():
        line.tend()
        for message in deframer.read(far):
            server.take(message)
        return len(heard) == 16

    with near, far:
        upstream = SimpleNamespace(pictures=relay, ask_state=str)
        line = ViewerLine(upstream, "run", 1, lambda: near, Poller(id, id), lambda *_: None)
        line.tend()
        far.sendall(packed({0: (0, 0, 1)}))
        line.read()
        for frame in range(200):
            if (tick := tick_at(SLOW_RADIO, frame)) > tick_at(SLOW_RADIO, frame - 1) and 30 <= tick < 46:
                packetizer.add(signer.signed(EncodedPicture(tick, frame, *shoot_in_a_loop(tick))))
            for packet in packetizer.take(frame):
                relay.push(*packet)
            relay.poll(frame)
        eventually(has_all)
    assert [each.layers for each in heard] == [shoot_in_a_loop(tick)[1] for tick in range(30, 46)]


def test_each_viewer_gets_each_picture_once_with_the_layers_that_it_wants_and_the_relay_has():
    def watch(*counts):
        audience, tapes = Audience(Muxer(SMALL_LAYERS), lambda *_: None), [Tape(), Tape(), Tape()]
        for wants, tape in enumerate(tapes, 1):
            audience.join(Viewer(tape, 0, wants, Place(websocket=False), ceiling=3), 1)
        audience.show([picture(number, 1) for number in range(30)], 1)
        for count in counts:
            audience.show([picture(number, count) for number in (30, 31, 32)], 2)
        return tapes

    risen = watch(3)
    assert len({tuple(tape) for tape in risen}) == 3
    assert watch(1) == [risen[0]] * 3 and watch(2) == [risen[0], risen[1], risen[1]]
    assert watch(3, 3) == risen and watch(1, 3) == watch(1)


def test_a_newcomer_starts_at_once_from_the_last_keyframe_and_on_the_base_if_that_was_long_ago():
    def join(now_s, wants=2):
        audience.join(Viewer(tape := Tape(), 0, wants, Place(websocket=False), ceiling=3), now_s)
        return tape

    audience = Audience(Muxer(SMALL_LAYERS), lambda *_: None)
    early, base = join(0), join(0, wants=1)
    audience.show([picture(number) for number in range(FRESH_PICTURES)], 0.1)
    prompt = join(0.2)
    assert len(early) == 1 and prompt == early
    audience.show([picture(FRESH_PICTURES)], 0.3)
    late, after_a_break = join(0.4), join(0.31 + STALE_S)
    assert prompt == early and late == [b"".join(base)] and not after_a_break
    audience.show([picture(30)], 1)
    assert late[1] == early[2] and after_a_break[0].endswith(early[2])


def test_the_first_viewer_is_told_at_once_what_the_relay_has(roof, monkeypatch):
    async def first_status():
        async with aiohttp.ClientSession() as session, session.ws_connect(roof.url("/socket/ap0")) as ws:
            await ws.receive_json()
            return await ws.receive_json()

    monkeypatch.setattr("lanterncast.nodes.relay.viewers.server.SILENT_S", 0.5)
    eventually(lambda: roof.pictures.layers == 3)
    time.sleep(1.5)
    assert asyncio.run(first_status())["available"] == 3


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


@pytest.mark.parametrize(
    ("query", "status"),
    [
        ("codec=h264", 400),
        ("Format=MP4", 400),
        ("codecs=vp9,aac", 400),
        ("codec=VP9", 200),
        ("fbclid=x", 200),
    ],
)
def test_w83_a_format_that_is_not_served_is_refused(roof, query, status):
    with connect(roof, f"GET /watch/ap0?{query} HTTP/1.1\r\nHost: roof\r\n\r\n".encode()) as viewer:
        assert viewer.recv(12).endswith(b" %d" % status)
