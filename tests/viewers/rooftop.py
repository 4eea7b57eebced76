"""A relay's real viewer server and reassembler, fed a real clip at live pace, without a mesh."""

import asyncio
import io
import secrets
import socket
import socketserver
import threading
import time
from contextlib import suppress
from functools import partial

import av

from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notice
from lanterncast.model.signage import Signage
from lanterncast.nodes.head_end.announcer import Announcer
from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.nodes.relay.hls.transcoder import Transcoders
from lanterncast.nodes.relay.viewers.line import Poller, ViewerLine
from lanterncast.nodes.relay.viewers.poster import Poster
from lanterncast.nodes.relay.viewers.process import Post, serve_viewers
from lanterncast.nodes.relay.viewers.server import Shared, ViewerServer
from lanterncast.nodes.relay.viewers.showing import Muxer
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import connect_near
from lanterncast.video.sources.pattern import read_tick
from lanterncast.video.stream import slices
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import LEAST_DELAY_S, EncodedPicture, tick_at
from lanterncast.video.stream.reassembly import Reassembler
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, small_clip
from tests.stream.signed import PRIVATE_KEY, PUBLIC_KEY, new_signer

ACCESS_POINTS = ("ap0", "café/<b>roof</b> 50%")


def shoot_in_a_loop(tick, clip=None):
    clip = clip or small_clip()
    base, *upper = clip[tick % len(clip)]
    return tick % 30 == 0, [slices.pack_base(tick, *slices.unpack_base(base)[1:]), *upper]


def lone_server(crowd=0):
    """One that nothing connects to. Call on an event loop."""
    muxer, poster = Muxer(SMALL_LAYERS), Poster(Signage())
    shared = Shared(SMALL_LAYERS, PUBLIC_KEY, muxer, Transcoders(), poster, lambda: crowd, dict)
    return ViewerServer(["ap0"], shared, None)


class Rooftop:
    delay_s = LEAST_DELAY_S
    """So that no test waits long for its first picture."""
    socket_store = signage = None

    def __init__(self, speed=1, radio=SLOW_RADIO, layers=SMALL_LAYERS, shoot=shoot_in_a_loop, front=None):
        self.ladder = tuple(layer.slots for layer in layers)
        self.brings = len(layers)
        """How many layers the mesh brings."""
        self.state = "waiting"
        self.counts, self.times_full = {}, 0
        self.port, self._front = 0, front
        self._speed, self._radio, self._layers, self._shoot, self._frame = speed, radio, layers, shoot, 0
        self.signer, self.orders = new_signer(), (0, ())
        mesh = Mesh("", radio, layers, (), (), ())
        self.announcer, self.captioner = Announcer(mesh), Captioner(mesh)
        self.announcer.key = PRIVATE_KEY
        shoot(0)
        self.start()

    def start(self):
        self._listener = socket.create_server(("127.0.0.1", self.port), backlog=1024)
        self.port, self._secret = self._listener.getsockname()[1], secrets.token_hex()
        self._post = Post(Address("127.0.0.1", self.port), ACCESS_POINTS, self._front, self._note_full)
        self._loop = asyncio.new_event_loop()
        self._is_over = asyncio.Event()
        serving = serve_viewers(
            [self._post],
            [self._listener],
            self._layers,
            self._secret,
            PUBLIC_KEY,
            self.socket_store,
            self._is_over.wait,
            self.signage,
        )
        self._serving = self._loop.create_task(serving)
        self._server = threading.Thread(target=self._serve)
        self._server.start()
        self.start_relay()

    def stop(self):
        self.stop_relay()
        self._loop.call_soon_threadsafe(self._serving.cancel)
        self._server.join()
        self._listener.close()

    def end_show(self):
        """Returns once its server has gone."""
        self.stop_relay()
        self._loop.call_soon_threadsafe(self._is_over.set)
        self._server.join()
        self._listener.close()

    def start_relay(self, run_id="run"):
        self.pictures = Reassembler(self._radio, len(self._layers), self.delay_s)
        self.pictures.playout.launch()
        self._running = True
        self._relay = asyncio.run_coroutine_threadsafe(self._run(run_id), self._loop)

    def stop_relay(self):
        self._running = False
        self._relay.result()

    def url(self, path, host="127.0.0.1"):
        return f"http://{host}:{self.port}{path}"

    @property
    def air_ms(self):
        return self._frame * 10

    def ask_state(self, access_point):
        return self.state

    def subtitles_at(self, tick):
        return ()

    def post(self, *notices):
        """Each is a text by language, its seconds and its access points."""
        now_s = self.air_ms / 1000
        standing = [
            Notice(tuple(text.items()), aps, seconds, now_s + seconds) for text, seconds, aps in notices
        ]
        self.orders = self.orders[0] + 1, (*standing, Notice((), ends_s=now_s + 900))

    def ask(self, access_point=0):
        return max((n for n, count in enumerate(self.counts.get(access_point, ()), 1) if count), default=0)

    def _note_full(self):
        self.times_full += 1

    def _serve(self):
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(asyncio.wait([self._serving]))

    async def _run(self, run_id):
        connect = partial(connect_near, self._post.address, self._secret)
        poller = Poller(lambda peer: self._loop.add_reader(peer, line.read), self._loop.remove_reader)
        line = self.line = ViewerLine(
            self, run_id, len(ACCESS_POINTS), connect, poller, self.counts.__setitem__
        )
        packetizer = Packetizer(self._radio, self._layers, self._frame)
        due_s = time.monotonic()
        while self._running:
            frame = self._frame = self._frame + 1
            if (tick := tick_at(self._radio, frame)) > tick_at(self._radio, frame - 1):
                keyframe, (base, *upper) = self._shoot(tick)
                layers = [self.captioner.add_to(base, self.subtitles_at(tick), keyframe=keyframe), *upper]
                self.announcer.follow(frame, *self.orders, 0)
                picture = self.announcer.add_to(EncodedPicture(tick, frame, keyframe, layers, self.ladder))
                packetizer.add(self.signer.signed(picture))
            for layer, seq, payload in packetizer.take(frame):
                if layer <= self.brings:
                    self.pictures.push(layer, seq, payload)
            self.pictures.expected = self.brings
            self.pictures.poll(frame)
            line.tend()
            due_s += 0.01 / self._speed
            await asyncio.sleep(due_s - time.monotonic())
        line.close()


class ThinLink(socketserver.ThreadingTCPServer):
    """Passes a port on at a limited rate, behind deep buffers, as a poor wireless link does.

    After a lull it lets `burst_bytes` through at once. `delay_s` is added on the way to the relay.
    """

    daemon_threads = True

    def __init__(self, port, mbps, burst_bytes=1500, delay_s=0.0):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.mbps = self.server_address[1], mbps
        self._relay_port, self._burst_bytes, self._delay_s = port, burst_bytes, delay_s
        self._free_at_s = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def hiccup(self, seconds):
        self._free_at_s = time.monotonic() + seconds

    def finish_request(self, viewer, _):
        viewer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError), socket.create_connection(("127.0.0.1", self._relay_port)) as relay:
            relay.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._carry_up, args=(viewer, relay), daemon=True).start()
            while data := relay.recv(1500):
                byte_s, now_s = 8 / self.mbps / 1e6, time.monotonic()
                self._free_at_s = (
                    max(self._free_at_s, now_s - self._burst_bytes * byte_s) + len(data) * byte_s
                )
                time.sleep(max(0, self._free_at_s - now_s))
                viewer.sendall(data)

    def _carry_up(self, viewer, relay):
        with suppress(OSError):
            while data := viewer.recv(1 << 16):
                time.sleep(self._delay_s)
                relay.sendall(data)
            relay.shutdown(socket.SHUT_WR)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def tick_in(screenshot):
    with av.open(io.BytesIO(screenshot)) as png:
        return read_tick(next(png.decode()).to_ndarray(format="gray"))


def eventually(condition, patience_s=30):
    give_up_s = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < give_up_s, "it never happened"
        time.sleep(0.02)
