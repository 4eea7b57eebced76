"""A network interface as a radio: packets leave at given times, and arrive with the kernel's timestamps.

The transmitter is a process of its own, above the relay in priority, so that no thinking holds it up. An
interface that vanishes, as when its radio is unplugged, is taken up again once it is back.

Invariant: a packet never leaves early, and one that would leave late is dropped (`gate`).
"""

import gc
import logging
import mmap
import os
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from struct import Struct

import psutil

from lanterncast.model.errors import UserError
from lanterncast.nodes.standalone.arrivals import MOST_BYTES, Arrivals, with_timestamps
from lanterncast.nodes.standalone.gate import (
    ETHER_TYPE,
    HEAD,
    MOST_US,
    allowed_ns,
    open_gate,
    stating,
    unwrapped,
    wrapped,
)
from lanterncast.protocol.net.own_time import steady_ns

SPIN_NS = 220_000
"""The transmitter wakes so early, and then watches the clock."""
WAY_NS = 20_000
"""What the kernel may need from the gate to the air. Measured in journal/bugs/bug-Z860-between-gates.md."""
TRANSMITTER_PRIORITY, RELAY_PRIORITY = 50, 10

_JOB = Struct("qq")
"""Before a frame in the queue: when it is to leave, and the margin that its allowance leaves the gate."""
_SENT, _BINDINGS = range(2)
"""What the processes of a roof count together."""
_EVERYONE = b"\xff" * 6

log = logging.getLogger(__name__)


class Interface:
    """Made before the fork. All its times are by `steady_ns`."""

    def __init__(self, name: str, slot_bytes: int, lateness_ns: int, may_be_missing: bool = False) -> None:
        self._name, self._slot_bytes, self._lateness_ns = name, slot_bytes, lateness_ns
        self._shared = memoryview(mmap.mmap(-1, 16)).cast("Q")
        self._told, self._mtu = "", 0
        if not may_be_missing or name in psutil.net_if_stats():
            self._check_fit()
        try:
            self.socket = with_timestamps(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
            if name in psutil.net_if_stats():
                self._bind()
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

    @property
    def sent(self) -> int:
        """How many packets have left in time."""
        return self._shared[_SENT]

    def follow(self) -> bool:
        """Returns whether it is there. If it has gone, any that has its name now takes its place."""
        if self.socket.getsockname()[0] == self._name:
            return True
        try:
            self._check_fit()
            self._bind()
        except (UserError, OSError) as error:
            if self._told != (told := str(error)):
                log.warning("this roof is off the air, and waits for its radio: %s", told)
            self._told = told
            return False
        log.info("the interface %s is back", self._name)
        self._told = ""
        return True

    def _check_fit(self) -> None:
        name, least = self._name, HEAD.size + self._slot_bytes
        if not (found := psutil.net_if_stats().get(name)):
            raise UserError(f"this machine has no interface {name!r}")
        if found.mtu < least:
            raise UserError(f"{name} has an MTU of {found.mtu}, and slots need {least}")
        self._mtu = found.mtu

    def _bind(self) -> None:
        os.close(open_gate(self._name))
        self.socket.bind((self._name, ETHER_TYPE))
        self._shared[_BINDINGS] += 1

    def send_at(self, start_ns: int, packet: bytes, lateness_ns: int = 0) -> None:
        """It may leave so late, if that is less than usual."""
        us = min(lateness_ns // 1000, MOST_US) * (lateness_ns < self._lateness_ns)
        lateness_ns = 1000 * us or self._lateness_ns
        data = stating(wrapped(packet, start_ns + lateness_ns), us, self._mtu)
        job = _JOB.pack(start_ns, _margin_ns(lateness_ns)) + data
        with suppress(BlockingIOError):
            self.queue[0].send(job, socket.MSG_DONTWAIT)

    def transmit(self) -> None:
        """Until killed."""
        gc.disable()
        run_in_real_time(TRANSMITTER_PRIORITY)
        margin_ns = _margin_ns(self._lateness_ns)
        while True:
            bindings, kind = self._shared[_BINDINGS], socket.SOCK_RAW | socket.SOCK_NONBLOCK
            with ExitStack() as held:
                try:
                    (raw := held.enter_context(socket.socket(socket.AF_PACKET, kind))).bind((self._name, 0))
                    gate = open_gate(self._name, margin_ns=margin_ns)
                except OSError:  # It has gone. It is tried again for the next packet, which is lost.
                    self.queue[1].recv(MOST_BYTES)
                    continue
                held.callback(os.close, gate)
                margin_ns = self._transmit_on(raw, bindings, margin_ns)

    def _transmit_on(self, raw: socket.socket, bindings: int, margin_ns: int) -> int:
        """Until the interface has been replaced, or the gate needs another margin. Returns that margin."""
        ethernet = _EVERYONE + raw.getsockname()[4] + ETHER_TYPE.to_bytes(2)
        while self._shared[_BINDINGS] == bindings:
            job = self.queue[1].recv(MOST_BYTES)
            (start_ns, wanted_ns), data = _JOB.unpack_from(job), ethernet + job[_JOB.size :]
            if wanted_ns != margin_ns:
                return int(wanted_ns)
            if (wait_ns := start_ns - SPIN_NS - steady_ns()) > 0:
                time.sleep(wait_ns / 1e9)
                if steady_ns() < start_ns:
                    with suppress(OSError):  # The gate drops this one, but the caches are then warm.
                        raw.send(ethernet + wrapped(data[-100:], 0))
            with suppress(OSError):
                while steady_ns() < start_ns:
                    pass
                raw.send(data)
                self._shared[_SENT] += 1
        return margin_ns

    def arrivals(self) -> Iterator[tuple[bytes, int, int]]:
        """The packets that wait, each with when it was due to leave if half the usual lateness is taken off,
        and the lateness that it was allowed."""
        for data, at_ns in self._arrivals.take():
            lateness_ns = min(allowed_ns(data) or self._lateness_ns, self._lateness_ns)
            yield unwrapped(data), at_ns - self._lateness_ns // 2, lateness_ns


def _margin_ns(lateness_ns: int) -> int:
    """The gate shuts so early. It must leave most of a small allowance to the packet."""
    return min(WAY_NS, lateness_ns // 4)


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
