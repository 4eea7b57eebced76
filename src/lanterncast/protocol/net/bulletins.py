"""What the controllers and head-ends know, as they tell it to any observer that holds the cluster's secret.

Invariant: observing changes nothing in a node, and no node waits for an observer. Each bulletin stands alone,
so one that is dropped costs only time.
"""

import asyncio
import socket
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from msgspec import Struct

from lanterncast.model.backhaul import ACROSS, is_backhaul
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.protocol.messages.accounts import HoldingFact, ServedFact
from lanterncast.protocol.messages.cable import SpellFact
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import dial
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.reporting import Note
from lanterncast.protocol.net.transport import Channel

OBSERVER = "observer"
"""What one dials a node's cable port as."""
EVERY_S = 0.5
LOSS_STEPS = 1000
RELAY = "relay"


class Stated(Struct, frozen=True, array_like=True):
    """What a node has lately said that it runs."""

    node: str
    """Its name on the cables, or `RELAY` and its number."""
    release: Release
    joined_frame: int | None = None
    """When a relay came on the air, if that was within about a minute."""
    site_digest: int | None = None
    """Of a relay's site file."""

    @property
    def relay(self) -> int | None:
        """Its number, if the node is a relay."""
        kind, _, number = self.node.partition(" ")
        return int(number) if kind == RELAY and number.isdecimal() else None


class Verdicts(Struct, frozen=True, array_like=True):
    """What a controller that hears a gateway works out."""

    dead: frozenset[int]
    cut: frozenset[Link]
    unfed: frozenset[int]
    """The gateways that are alive, but get no video by cable."""
    losses: list[int]
    """In `LOSS_STEPS`. For each link in sorted order, from its first relay and then back."""
    backhaul_losses: list[int] = []
    """The same for each of `backhaul_ways`."""


def ways_of(name: Link) -> tuple[Way, Way]:
    """Returns a link's directions, from its first relay and back. A sender on backhaul has `ACROSS`."""
    (a, b), across = name, ACROSS * is_backhaul(name)
    return (a + across, b), (b + across, a)


def backhaul_ways(mesh: Mesh) -> list[Way]:
    return [way for name in sorted(each.name for each in mesh.backhaul) for way in ways_of(name)]


class Survey(Struct, frozen=True, array_like=True):
    """What a controller has heard of the mesh."""

    mesh_digest: str
    frame: int
    epoch: int
    """The newest that a gateway has run."""
    is_fed: bool
    """Whether any gateway has video."""
    dark: frozenset[int]
    """The relays whose last word was that they have none."""
    asks: tuple[int, ...]
    viewers: tuple[int, ...]
    """For each access point, roughly."""
    verdicts: Verdicts | None
    is_cabled: bool = True
    """Whether it hears any gateway. Nobody leads who does not."""
    releases: tuple[Stated, ...] = ()
    spells: tuple[SpellFact, ...] = ()
    thin_lines: tuple[tuple[int, int], ...] = ()
    """Only a page of 0.5.0 reads these two."""
    served: tuple[ServedFact, ...] = ()
    holding: tuple[HoldingFact, ...] = ()
    """The newest of each relay. One's age is the time from its frame to the survey's."""
    last_digests: tuple[tuple[int, int, int], ...] = ()
    """From format 2, for each roof whose site digest is not in `releases`: its number, and the frame and the
    digest of its last statement."""
    key_serial: int = 0
    """The highest that a standing roof has lately stated."""


class Bulletin(Struct, frozen=True, array_like=True):
    run_id: str
    notes: list[Note]
    """The node's last on each subject."""
    survey: Survey | None


_decode = msgspec.msgpack.Decoder(Bulletin).decode


async def publish(connection: socket.socket, write: Callable[[], Awaitable[Bulletin | None]]) -> None:
    """Until the observer has gone."""

    async def keep_sending() -> None:
        while True:
            if not channel.unsent_bytes and (bulletin := await write()):
                channel.send(zlib.compress(msgspec.msgpack.encode(bulletin), 1))
            await asyncio.sleep(EVERY_S)

    channel = Channel[None](None, lambda _: None)
    await channel.open(connection)
    await first_of(channel.until_closed(), keep_sending())


async def subscribe(
    node: Address, secret: str, hear: Callable[[Bulletin], None], is_wanted: Callable[[], bool] = lambda: True
) -> None:
    """Until cancelled, through any restart of the node. One that is not wanted as it comes is not decoded."""

    def take(data: bytes) -> None:
        if is_wanted():
            with suppress(zlib.error, msgspec.DecodeError):
                hear(_decode(zlib.decompress(data)))

    while True:
        channel = Channel[bytes](bytes, take)
        await channel.open(await dial(node, secret, OBSERVER))
        await channel.until_closed()
        await asyncio.sleep(EVERY_S)
