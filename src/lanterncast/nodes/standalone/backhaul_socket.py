"""A relay's backhaul links as UDP: one port, and one datagram for each packet.

Each link sends from a socket of its own. The kernel charges a socket for the packets that wait for a dead
neighbour's ARP or a slow interface, so a shared one would let one link silence the others.

Where a datagram came from means nothing, since the packet's tag says who sent it. A relay sends only to the
addresses in its site file.
"""

import asyncio
import logging
import socket
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from lanterncast.model.errors import UserError
from lanterncast.nodes.standalone.arrivals import Arrivals, with_timestamps
from lanterncast.protocol.net import names
from lanterncast.protocol.net.config import Address

PATH_BYTES = 1500
MOST_PACKET_BYTES = PATH_BYTES - 48
"""That leaves room for the headers of IPv6 and UDP."""
OVERHEAD_BYTES = 62
"""Those headers and Ethernet's, which count against a link's `mbps` with each packet."""
BUFFER_BYTES = 1 << 21
LOOK_UP_S = 5
QUIET_S = 60
"""An error is logged again only if it has stayed away for so long."""

log = logging.getLogger(__name__)


class BackhaulSocket:
    """It is made before the fork, so that the port stays the relay's through its restarts."""

    def __init__(self, port: int, far_ends: Mapping[int, Address]) -> None:
        self._family = socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET
        self.sockets = [_new_socket(self._family) for _ in range(max(1, len(far_ends)))]
        self.arrivals = Arrivals(*self.sockets)
        self._far_ends, self._places = far_ends, dict[int, Any]()
        self._senders = dict(zip(far_ends, self.sockets, strict=False))
        self._failed_s: dict[tuple[int, int | None], float] = {}
        """By far end and error number, when that last happened."""
        try:
            _share_port(self.sockets, port)
        except OSError as error:
            for each in self.sockets:
                each.close()
            raise UserError(f"cannot take UDP port {port} for backhaul: {error.strerror}") from error
        names.learn(address.host for address in far_ends.values())

    def send(self, far_end: int, packet: bytes) -> None:
        """A packet that cannot leave is lost, like any other."""
        if place := self._places.get(far_end):
            try:
                self._senders[far_end].sendto(packet, place)
            except OSError as error:
                self._note_failure(far_end, error)

    def _note_failure(self, far_end: int, error: OSError) -> None:
        now_s, failure = time.monotonic(), (far_end, error.errno)
        if failure not in self._failed_s or now_s - self._failed_s[failure] > QUIET_S:
            why = "it is off, or its link is full" if isinstance(error, BlockingIOError) else error.strerror
            log.warning("packets cannot leave for %s: %s", self._far_ends[far_end], why)
        self._failed_s[failure] = now_s

    async def follow_names(self) -> None:
        """Runs until it is cancelled. A replacement machine may have taken a far end's name."""
        await asyncio.gather(*(self._follow(far, address) for far, address in self._far_ends.items()))
        await asyncio.Event().wait()  # It has no far ends.

    async def _follow(self, far_end: int, address: Address) -> None:
        has_warned = False
        while True:
            with suppress(OSError, UnicodeError):
                for family, (host, *rest) in reversed(await names.places(address)):
                    if family == self._family:
                        self._places[far_end] = host, *rest
                    elif family == socket.AF_INET:
                        self._places[far_end] = f"::ffff:{host}", *rest
            if far_end not in self._places and not has_warned:
                has_warned = True
                log.warning("%s has no address that this machine can use, so that link is down", address.host)
            await asyncio.sleep(LOOK_UP_S if far_end in self._places else names.LEARNING_S)


def _new_socket(family: socket.AddressFamily) -> socket.socket:
    made = with_timestamps(socket.socket(family, socket.SOCK_DGRAM))
    if family == socket.AF_INET6:
        made.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        made.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
    return made


def _share_port(sockets: Sequence[socket.socket], port: int) -> None:
    """The port must be free, and no other program can take it afterwards. Packets may come to any of them."""
    first, *others = sockets
    first.bind(("", port))
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    for each in others:
        each.bind(("", first.getsockname()[1]))
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
