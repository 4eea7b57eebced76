"""The line on which an operator's service reaches the controllers and head-ends, at their cable ports.

Invariant: each node is sent the newest message when that changes, and when a connection to it is made.
The answer to a request is read in the store. Only the fate of a caption comes back on the line.
"""

import asyncio
import socket
from collections.abc import Callable, Iterable
from typing import Literal

from msgspec import Struct

from lanterncast.model.standing_orders import Request
from lanterncast.protocol.messages.cable import Choice, Typed
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import Channel, packed

OPERATOR = "operator"
"""What it dials as."""

FromOperator = Request | Choice | Typed


class Fate(Struct, frozen=True):
    """A head-end's answer to a `Typed` line. It is refused if it would wait too long."""

    at_ns: int
    state: Literal["waiting", "aired", "refused"]


class RequestLine:
    def __init__(self) -> None:
        self._newest = b""
        self._channels: set[Channel[Fate]] = set()

    def send(self, message: FromOperator | None) -> None:
        """With none, the last is not sent again."""
        self._newest = packed(message) if message else b""
        for channel in self._channels:
            channel.send_packed(self._newest)

    def send_once(self, message: FromOperator) -> None:
        """Only to the nodes that it reaches now."""
        for channel in self._channels:
            channel.send(message)

    def hear(self, fate: Fate) -> None:
        """Only a line that sends captions is told any."""

    async def run(self, cluster: Cluster, nodes: Iterable[Address]) -> None:
        """Until cancelled, through any restart of the nodes."""

        async def keep_open(node: Address) -> None:
            while True:
                channel = Channel[Fate](Fate, self.hear)
                await channel.open(await dial(node, cluster.secret, cluster.caller_name(OPERATOR)))
                self._channels.add(channel)
                try:
                    channel.send_packed(self._newest)
                    await channel.until_closed()
                finally:
                    self._channels.discard(channel)
                await asyncio.sleep(REDIAL_S)

        await first_of(*map(keep_open, nodes))


async def listen_to_operator(
    connection: socket.socket, hear: Callable[[FromOperator, Callable[[Fate], None]], None]
) -> None:
    """Until it has gone. `hear` gets each message, and a way to answer it."""
    channel: Channel[FromOperator] = Channel(FromOperator, lambda message: hear(message, channel.send))
    await channel.open(connection)
    await channel.until_closed()
