"""A relay's real viewer server and reassembler, fed a real clip at live pace, without a mesh."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

from lanterncast.relay.viewers.server import ViewerServer
from lanterncast.video import slices
from lanterncast.video.packets import Packetizer
from lanterncast.video.picture import EncodedPicture, tick_at
from lanterncast.video.reassembly import Reassembler
from tests.video.clips import SLOW_RADIO, SMALL_LAYERS, small_clip

ACCESS_POINTS = ("ap0", "café/<b>roof</b> 50%")


class Rooftop:
    def __init__(self, speed=1):
        self.brings = len(SMALL_LAYERS)
        """How many layers the mesh brings."""
        self.state = "waiting"
        self.counts = {}
        self.port = 0
        self._speed, self._clip, self._frame = speed, small_clip(), 0
        self.start()

    def start(self):
        self.pictures = Reassembler(SLOW_RADIO, len(SMALL_LAYERS))
        self._listener = socket.create_server(("127.0.0.1", self.port), backlog=1024)
        self.port = self._listener.getsockname()[1]
        self._running = True
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def stop(self):
        self._running = False
        self._thread.join()
        self._listener.close()

    def url(self, path, host="127.0.0.1"):
        return f"http://{host}:{self.port}{path}"

    def ask_state(self, access_point):
        return self.state

    def ask(self, access_point=0):
        return max((n for n, count in enumerate(self.counts.get(access_point, ()), 1) if count), default=0)

    def _run(self):
        server = ViewerServer(self, ACCESS_POINTS, self.counts.__setitem__, SMALL_LAYERS)
        server.start(self._listener)
        packetizer = Packetizer(SLOW_RADIO, SMALL_LAYERS, self._frame)
        due_s = time.monotonic()
        while self._running:
            frame = self._frame = self._frame + 1
            if (tick := tick_at(SLOW_RADIO, frame)) > tick_at(SLOW_RADIO, frame - 1):
                base, *upper = self._clip[tick % 30]
                base = slices.pack_base(tick, *slices.unpack_base(base)[1:])
                packetizer.add(EncodedPicture(tick, frame, tick % 30 == 0, [base, *upper]))
            for layer, _, payload in packetizer.take(frame):
                if layer <= self.brings:
                    self.pictures.push(layer, [payload], frame)
                else:
                    self.pictures.skip(layer)
            self.pictures.poll(frame)
            server.tend()
            due_s += 0.01 / self._speed
            time.sleep(max(0, due_s - time.monotonic()))
        server.close()


class ThinLink(socketserver.ThreadingTCPServer):
    """Passes a port on at a limited rate, behind deep buffers, as a poor wireless link does."""

    daemon_threads = True

    def __init__(self, port, bytes_per_s):
        super().__init__(("127.0.0.1", 0), None)
        self._port, self._bytes_per_s = port, bytes_per_s
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, viewer, _):
        with socket.create_connection(("127.0.0.1", self._port)) as relay:
            threading.Thread(target=self._carry, args=(viewer, relay), daemon=True).start()
            self._carry(relay, viewer)

    def _carry(self, source, target):
        with suppress(OSError):
            while data := source.recv(2000):
                target.sendall(data)
                time.sleep(len(data) / self._bytes_per_s)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def eventually(condition, patience_s=30):
    give_up_s = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < give_up_s, "it never happened"
        time.sleep(0.02)
