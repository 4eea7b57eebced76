"""A packet capture of the air, and the search for overlaps in it.

The search reads only the kernel's timestamps and the senders' Ethernet addresses, and nothing of a packet.
"""

import math
import socket
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import chain
from pathlib import Path
from struct import Struct, pack, unpack

from msgspec import Struct as Result

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.standalone.arrivals import take_stamped
from lanterncast.nodes.standalone.gate import ETHER_TYPE
from lanterncast.nodes.standalone.interface import stamping_socket

KEPT_BYTES = 64
_FILE_HEAD = pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, KEPT_BYTES, 1)
"""pcap, with nanoseconds, of Ethernet."""
_RECORD = Struct("<IIII")
_SO_RCVBUFFORCE, _SOL_PACKET, _PACKET_STATISTICS = 33, 263, 6
_PACKET_IGNORE_OUTGOING, _EVERY_TYPE = 23, 3


class Capture:
    def __init__(self, interfaces: Sequence[str], path: Path, *, before_gates: bool = False) -> None:
        """Of what comes in. Only a socket for every type of frame is served before a gate."""
        self._sockets = [stamping_socket(name, socket.SOCK_RAW) for name in interfaces]
        for name, each in zip(interfaces, self._sockets, strict=True):
            each.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 256 << 20)
            if before_gates:
                each.setsockopt(_SOL_PACKET, _PACKET_IGNORE_OUTGOING, 1)
                each.bind((name, _EVERY_TYPE))
        self._file = path.open("wb")
        self._file.write(_FILE_HEAD)
        self.senders = set[int]()
        """Of all that has been saved."""

    def save(self, end_ns: float = math.inf) -> None:
        for data, at_ns in chain.from_iterable(map(take_stamped, self._sockets)):
            if int.from_bytes((kept := data[:KEPT_BYTES])[12:14]) == ETHER_TYPE and at_ns <= end_ns:
                self.senders.add(_sender(kept))
                self._file.write(_RECORD.pack(*divmod(at_ns, 10**9), len(kept), len(data)) + kept)

    def close(self, end_ns: float = math.inf) -> None:
        with self._file:
            self.save(end_ns)
        missed = 0
        for each in self._sockets:
            with each:
                missed += unpack("II", each.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8))[1]
        if missed:
            raise UserError(f"the capture missed {missed} packets, so it shows nothing")


@contextmanager
def ending_together(*captures: Capture) -> Iterator[None]:
    """Closing one takes a while, in which the relays go on sending."""
    try:
        yield
    finally:
        end_ns = time.time_ns()
        with ExitStack() as stack:
            for capture in captures:
                stack.callback(capture.close, end_ns)


def _sender(frame: bytes) -> int:
    return int.from_bytes(frame[10:12])


class Overlaps(Result):
    packets: int
    senders: int
    overlaps: int
    """The packets that began while an interfering relay was sending."""
    least_gap_us: float | None
    """From the end of one to the start of an interfering relay's."""


def read_capture(path: Path) -> Iterator[tuple[int, int]]:
    """When each packet began, and its relay."""
    with path.open("rb") as file:
        file.read(len(_FILE_HEAD))
        while head := file.read(_RECORD.size):
            seconds, nanoseconds, kept, _ = _RECORD.unpack(head)
            yield seconds * 10**9 + nanoseconds, _sender(file.read(kept))


def find_overlaps(mesh: Mesh, path: Path) -> Overlaps:
    """A virtual link takes no time, so each packet is taken to last a slot less the guard."""
    radio, packets = mesh.radio, sorted(read_capture(path))
    lasts_ns = radio.frame_ns / radio.slots - radio.guard_us * 1000
    interferers = mesh.interference.tolil().rows
    began_ns, gaps_ns = dict[int, int](), []
    for at_ns, relay in packets:
        if before := [began_ns[other] for other in interferers[relay] if other in began_ns]:
            gaps_ns.append(at_ns - max(before) - lasts_ns)
        began_ns[relay] = at_ns
    least_us = round(min(gaps_ns) / 1000, 1) if gaps_ns else None
    return Overlaps(len(packets), len(began_ns), sum(gap < 0 for gap in gaps_ns), least_us)
