"""Packets from sockets, each with the time at which the kernel took it in."""

import select
import socket
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from struct import Struct

from lanterncast.protocol.net.own_time import STEP_NS, wall_lead_ns

MOST_BYTES = 1 << 14
_SO_TIMESTAMPNS_NEW = 64
_TIMESTAMP = Struct("qq")
_ROOM = socket.CMSG_SPACE(_TIMESTAMP.size)
_MOST_AT_ONCE = 4096
"""More than a socket holds, but an end to a flood."""


def with_timestamps(made: socket.socket) -> socket.socket:
    made.setblocking(False)
    made.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS_NEW, 1)
    return made


def take_stamped(stamping: socket.socket) -> Iterator[tuple[bytes, int]]:
    """Gives all that waits, each with its arrival by the wall clock."""
    with suppress(OSError):
        while True:
            data, [(_, _, stamp)], _, _ = stamping.recvmsg(MOST_BYTES, _ROOM)
            seconds, nanoseconds = _TIMESTAMP.unpack(stamp)
            yield data, seconds * 10**9 + nanoseconds


class Arrivals:
    def __init__(self, *stamping: socket.socket) -> None:
        self._sockets, self._lead_ns = {each.fileno(): each for each in stamping}, wall_lead_ns()
        self._poll = select.poll()
        for each in stamping:
            self._poll.register(each, select.POLLIN)

    def take(self) -> list[tuple[bytes, int]]:
        """Returns the packets that wait, each with its arrival by `steady_ns`.

        Timestamps are by the wall clock, so those that may be from before a step of it are dropped.
        """
        ready = (take_stamped(self._sockets[descriptor]) for descriptor, _ in self._poll.poll(0))
        waiting = [packet for packets in ready for packet in islice(packets, _MOST_AT_ONCE)]
        before_ns, self._lead_ns = self._lead_ns, wall_lead_ns()
        if abs(self._lead_ns - before_ns) > STEP_NS:
            return []
        return [(data, at_ns - self._lead_ns) for data, at_ns in waiting]
