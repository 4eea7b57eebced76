"""A network interface as a radio: packets leave at given times, and arrive with the kernel's timestamps.

The transmitter is a process of its own, above the relay in priority, so that no thinking holds it up.

Invariant: a packet never leaves early, and one that would leave late is dropped (`gate`).
"""

import gc
import logging
import mmap
import os
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from struct import Struct

import psutil

from lanterncast.model.errors import UserError
from lanterncast.nodes.standalone.arrivals import MOST_BYTES, Arrivals, with_timestamps
from lanterncast.nodes.standalone.gate import ETHER_TYPE, HEAD, open_gate, unwrapped, wrapped
from lanterncast.protocol.net.own_time import steady_ns

SPIN_NS = 220_000
"""The transmitter wakes so early, and then watches the clock."""
WAY_NS = 20_000
"""What the kernel may need from the gate to the air. Measured in journal/bugs/bug-Z860-between-gates.md."""
TRANSMITTER_PRIORITY, RELAY_PRIORITY = 50, 10

_START = Struct("q")
_EVERYONE = b"\xff" * 6

log = logging.getLogger(__name__)


class Interface:
    """Made before the fork. All its times are by `steady_ns`."""

    def __init__(self, name: str, slot_bytes: int, lateness_ns: int) -> None:
        self._name, self._lateness_ns = name, lateness_ns
        if not (found := psutil.net_if_stats().get(name)):
            raise UserError(f"this machine has no interface {name!r}")
        if found.mtu < HEAD.size + slot_bytes:
            raise UserError(f"{name} has an MTU of {found.mtu}, and slots need {HEAD.size + slot_bytes}")
        try:
            self.socket = stamping_socket(name, socket.SOCK_DGRAM)
            os.close(open_gate(name))
        except OSError as error:
            needs = "Linux 6.6, and root or CAP_NET_RAW, CAP_NET_ADMIN and CAP_BPF"
            raise UserError(f"cannot send on {name}: {error.strerror}; a relay needs {needs}") from error
        self._arrivals = Arrivals(self.socket)
        self._claim = socket.socket(socket.AF_UNIX)
        try:
            self._claim.bind(f"\0lanterncast-relay-on-{name}")
        except OSError as error:
            raise UserError(f"another relay is already running on {name}") from error
        self.queue = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._sent = memoryview(mmap.mmap(-1, 8)).cast("Q")

    @property
    def sent(self) -> int:
        """How many packets have left in time."""
        return self._sent[0]

    def check(self) -> None:
        """Another of the same name would have no gate."""
        if self.socket.getsockname()[0] != self._name:
            raise UserError(f"the interface {self._name} has gone")

    def send_at(self, start_ns: int, packet: bytes) -> None:
        data = wrapped(packet, start_ns + self._lateness_ns)
        with suppress(BlockingIOError):
            self.queue[0].send(_START.pack(start_ns) + data, socket.MSG_DONTWAIT)

    def transmit(self) -> None:
        """Until killed."""
        raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
        raw.bind((self._name, 0))
        ethernet = _EVERYONE + raw.getsockname()[4] + ETHER_TYPE.to_bytes(2)
        open_gate(self._name, margin_ns=min(WAY_NS, self._lateness_ns // 4))
        gc.disable()
        run_in_real_time(TRANSMITTER_PRIORITY)
        while job := self.queue[1].recv(MOST_BYTES):
            (start_ns,), data = _START.unpack_from(job), ethernet + job[_START.size :]
            if (wait_ns := start_ns - SPIN_NS - steady_ns()) > 0:
                time.sleep(wait_ns / 1e9)
                if steady_ns() < start_ns:
                    with suppress(OSError):  # The gate drops this one, but the caches are then warm.
                        raw.send(ethernet + wrapped(data[-100:], 0))
            with suppress(OSError):
                while steady_ns() < start_ns:
                    pass
                raw.send(data)
                self._sent[0] += 1

    def arrivals(self) -> Iterator[tuple[bytes, int]]:
        """The packets that wait, each with when it was due to leave, give or take half the lateness."""
        for data, at_ns in self._arrivals.take():
            yield unwrapped(data), at_ns - self._lateness_ns // 2


def run_in_real_time(priority: int) -> None:
    """Ahead of all ordinary work. Later threads are too, so none waits for a core with Python's lock."""
    try:
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(priority))
    except PermissionError:
        log.warning("a real-time priority (CAP_SYS_NICE) was refused, so other work will cost packets")


def stamping_socket(interface: str, kind: socket.SocketKind) -> socket.socket:
    made = with_timestamps(socket.socket(socket.AF_PACKET, kind))
    made.bind((interface, ETHER_TYPE))
    return made
