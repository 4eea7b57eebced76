"""A relay's backhaul links as UDP: one socket, and one datagram for each packet.

Where a datagram came from means nothing, since the packet's tag says who sent it. A relay sends only to the
addresses in its site file.
"""

import asyncio
import logging
import socket
from collections.abc import Mapping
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

log = logging.getLogger(__name__)


class BackhaulSocket:
    """It is made before the fork, so that the port stays the relay's through its restarts."""

    def __init__(self, port: int, far_ends: Mapping[int, Address]) -> None:
        family = socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET
        self.socket = with_timestamps(socket.socket(family, socket.SOCK_DGRAM))
        self.arrivals = Arrivals(self.socket)
        self._far_ends, self._places = far_ends, dict[int, Any]()
        if family == socket.AF_INET6:
            self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            self.socket.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
        try:
            self.socket.bind(("", port))
        except OSError as error:
            self.socket.close()
            raise UserError(f"cannot take UDP port {port} for backhaul: {error.strerror}") from error
        names.learn(address.host for address in far_ends.values())

    def send(self, far_end: int, packet: bytes) -> None:
        """A packet that cannot leave is lost, like any other."""
        if place := self._places.get(far_end):
            try:  # noqa: SIM105, since `suppress` would take as long as the sending.
                self.socket.sendto(packet, place)
            except OSError:
                pass

    async def follow_names(self) -> None:
        """Runs until it is cancelled. A replacement machine may have taken a far end's name."""
        await asyncio.gather(*(self._follow(far, address) for far, address in self._far_ends.items()))

    async def _follow(self, far_end: int, address: Address) -> None:
        has_warned = False
        while True:
            with suppress(OSError, UnicodeError):
                for family, (host, *rest) in reversed(await names.places(address)):
                    if family == self.socket.family:
                        self._places[far_end] = host, *rest
                    elif family == socket.AF_INET:
                        self._places[far_end] = f"::ffff:{host}", *rest
            if far_end not in self._places and not has_warned:
                has_warned = True
                log.warning("%s has no address that this machine can use, so that link is down", address.host)
            await asyncio.sleep(LOOK_UP_S if far_end in self._places else names.LEARNING_S)
