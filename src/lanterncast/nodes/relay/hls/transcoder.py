"""One relay's transcoder, as its viewer server sees it: one more viewer, which gives segments back.

Invariant: the server never waits for it. One that falls behind gets fewer layers, like any slow viewer.
"""

import asyncio
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable

import msgspec
import psutil

from lanterncast.model.errors import UserError
from lanterncast.nodes.relay.viewers.audience import Audience, Viewer
from lanterncast.nodes.relay.viewers.outlet import Outlet, Outlets
from lanterncast.nodes.relay.viewers.showing import Muxer, Place
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import claim
from lanterncast.protocol.net.transport import Deframer

CORES_EACH = 2
"""A transcoder uses up to one, and the rest are the cluster's."""
STUCK_S = 10
"""With no segment for so long, it is replaced. One that a signal has stopped is not waited for."""


def most_transcoders() -> int:
    return max(len(os.sched_getaffinity(0)) // CORES_EACH, 1)


def take_permit(cluster: str) -> socket.socket | None:
    """One of the places that a cluster's viewer servers on this machine share. Closing it gives it back."""
    for number in range(most_transcoders()):
        try:
            return claim(Address("127.0.0.1", number), cluster, "a transcoder")
        except UserError:
            continue
    return None


class Transcoder:
    def __init__(
        self,
        audience: Audience,
        muxer: Muxer,
        first_number: int,
        last_segment_s: float,
        give: Callable[[bytes], None],
    ) -> None:
        self._loop, self._audience, self._give = asyncio.get_running_loop(), audience, give
        self._line, theirs = socket.socketpair()
        with theirs:
            self._process = subprocess.Popen(
                [
                    sys.executable,
                    "-P",
                    "-m",
                    f"{__package__}.transcoding",
                    *map(str, (*muxer.size, first_number, last_segment_s)),
                ],
                stdin=theirs.fileno(),
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                process_group=0,  # Ctrl-C is for the run, which closes the line.
            )
        self._line.setblocking(False)
        self._outlets, self._deframer, self._heard_s = Outlets(), Deframer(), self._loop.time()
        place, layers = Place(websocket=False, is_player=True, has_sound=True), muxer.layer_count
        self._viewer = Viewer(Outlet(self._line, self._outlets), 0, layers, place, layers)
        self._loop.add_reader(self._outlets, self._outlets.flush)
        self._loop.add_reader(self._line, self._read)
        self._is_closed = False

    @property
    def works(self) -> bool:
        if self._is_closed or self._loop.time() - self._heard_s >= STUCK_S:
            return False
        try:
            return bool(psutil.Process(self._process.pid).status() != psutil.STATUS_STOPPED)
        except psutil.NoSuchProcess:
            return False
        except (OSError, psutil.AccessDenied):  # A crowd may have taken every descriptor.
            return True

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._audience.viewers.discard(self._viewer)
            self._loop.remove_reader(self._line)
            self._loop.remove_reader(self._outlets)
            self._outlets.close()
            self._line.close()
            self._process.kill()
            threading.Thread(target=self._process.wait, daemon=True).start()

    def _read(self) -> None:
        try:
            for message in self._deframer.read(self._line):
                self._heard_s = self._loop.time()
                if segment := msgspec.msgpack.decode(message, type=bytes):
                    self._give(segment)
                else:
                    self._audience.admit(self._viewer, self._heard_s)
        except OSError:
            self.close()
