"""A front port's process."""

import asyncio
import hashlib
import logging
import signal
import socket
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.signage import Signage
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial, dial_once, listen
from lanterncast.protocol.net.ledger import Ledger, follow_ledgers
from lanterncast.protocol.net.processes import die_if_stuck, first_of, give_way
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.protocol.net.transport import Channel
from lanterncast.system.garbage import collect_rarely
from lanterncast.system.hosts import is_loopback
from lanterncast.tools.web.front.certificate import Certificate
from lanterncast.tools.web.front.door import Door
from lanterncast.tools.web.front.entrance import Entrance, Ways
from lanterncast.tools.web.front.snapshots import Snapshots
from lanterncast.tools.web.operator.guard import HEADERS, guard

FRONT, PAGE = "front", "page"
"""What it dials the conductor as: to hear the `Ways`, and for each of the operator's requests."""
REBIND_S = 5

log = logging.getLogger(__name__)


def door_to(
    mesh: Mesh,
    ways: Callable[[], Ways],
    dial_page: Callable[[], Awaitable[socket.socket]] | None,
    host: str,
    credential: str,
    certificate: Certificate | None = None,
    *,
    is_published: bool = False,
    has_real_roofs: bool = False,
    by_backhaul: Callable[[], Mapping[int, tuple[str, int]]] = dict,
    signage: Signage | None = None,
) -> Door:
    """Beyond loopback, actions need `credential`, and so does the map unless it `is_published`."""
    on_loopback = is_loopback(host)
    entrance = Entrance(mesh, ways, host, signage, has_real_roofs=has_real_roofs, by_backhaul=by_backhaul)
    points = len(mesh.access_points)  # Real roofs may be playing long before their page starts.
    at_launch = (
        {"dark_access_points": 0, "unknown_access_points": points}
        if has_real_roofs
        else {"dark_access_points": points}
    )
    snapshots = dial_page and Snapshots(dial_page, HEADERS, at_launch)
    check = guard(
        on_loopback=on_loopback, credential=credential, is_published=is_published, lost=entrance.lost
    )
    tls = certificate.context if certificate else None
    return Door(entrance, snapshots, check, tls, on_loopback=on_loopback)


def say_how_to_unlock(listener: socket.socket, host: str, certificate: Certificate) -> None:
    if not is_loopback(host):
        log.info(
            "from another machine, open https://%s/; the certificate's SHA-256 is %s, curl's pin %s",
            Address(host, listener.getsockname()[1]),
            certificate.fingerprint,
            certificate.pin,
        )


async def run_front(cluster: Cluster, mesh: Mesh, kept: RestartMemory[bytes]) -> None:
    """On the air's machine. Asked to end, it waits for the conductor to say farewell to the page."""
    listener, line = listen(cluster.front), _Line(cluster, mesh, kept=kept)
    dial_page = partial(dial_once, cluster.conductor, cluster.secret, PAGE, near=True)
    host, certificate = cluster.front.host, Certificate(cluster.secret)
    door = door_to(
        mesh,
        lambda: line.ways,
        dial_page,
        host,
        cluster.page_credential,
        certificate,
        is_published=cluster.settings.publish_map,
        signage=cluster.settings.signage,
    )
    say_how_to_unlock(listener, host, certificate)
    stopping = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopping.set)

    async def until_over() -> None:
        await stopping.wait()
        if line.channel.is_open:
            await line.channel.until_closed()

    following = line.follow(f"{FRONT} {listener.getsockname()[1]}", near=True)
    await first_of(_serve(door, listener), following, follow_ledgers(cluster, line.hear_ledger), until_over())


async def run_side_front(cluster: Cluster, mesh: Mesh, host: str, kept: RestartMemory[bytes]) -> None:
    """On a relay machine, with the front port's number, for viewers only."""
    line, address = _Line(cluster, mesh, host, kept), Address(host, cluster.front.port)
    door = door_to(mesh, lambda: line.ways, None, host, "", signage=cluster.settings.signage)

    async def serve_when_free() -> None:
        warned = False
        while True:
            try:
                listener = listen(address)
            except UserError as error:
                if not warned:
                    log.warning("%s; until it can, this machine directs no viewers", error)
                warned = True
                await asyncio.sleep(REBIND_S)
            else:
                await _serve(door, listener)

    await first_of(
        serve_when_free(), line.follow(FRONT, near=False), follow_ledgers(cluster, line.hear_ledger)
    )


async def _serve(door: Door, listener: socket.socket) -> None:
    give_way()
    die_if_stuck()
    collect_rarely()
    await door.serve(listener)


class _Line:
    """The show may go on without the conductor. So who is down stands only while that sees this machine."""

    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        side_host: str | None = None,
        kept: RestartMemory[bytes] | None = None,
    ) -> None:
        """It leaves the stored mesh's ways in `kept`, for a successor that finds no conductor."""
        self.ways, self._kept, self._saved = Ways.planned(cluster, mesh), kept, kept and kept.load()
        self._set_up = hashlib.sha256(msgspec.msgpack.encode((mesh.digest, self.ways))).digest()
        if self._saved and self._saved.startswith(self._set_up):
            with suppress(msgspec.DecodeError):
                self.ways = msgspec.msgpack.decode(self._saved.removeprefix(self._set_up), type=Ways)
        self.channel = Channel[Ways](Ways, self._hear_conductor)
        self._cluster, self._mesh, self._side_host = cluster, mesh, side_host
        self._conductors_ways, self._by_hub_index = self.ways, 0
        """The second is that of the deputy by whose word it goes, if any."""

    async def follow(self, name: str, *, near: bool) -> None:
        while True:
            connection = await dial(self._cluster.conductor, self._cluster.secret, name, near=near)
            self.channel = Channel[Ways](Ways, self._hear_conductor)
            await self.channel.open(connection)
            await self.channel.until_closed()
            self._forget_who_is_down()
            await asyncio.sleep(REDIAL_S)

    def hear_ledger(self, ledger: Ledger) -> None:
        works, orders = ledger.works, ledger.orders
        if works and works.is_current and works.show.agreement == self._cluster.agreement(self._mesh):
            self._by_hub_index = ledger.hub_index
            self._hear(Ways.stored(self._cluster, orders.settled_in(self._mesh)))
        elif not works and ledger.hub_index == self._by_hub_index and self.channel.is_open:
            self._hear_conductor(self._conductors_ways)  # It spoke before it knew that it was deposed.

    def _hear_conductor(self, ways: Ways) -> None:
        self._conductors_ways, self._by_hub_index = ways, 0
        self._hear(ways)

    def _hear(self, ways: Ways) -> None:
        self.ways = ways.after(self.ways)
        if self._kept and ways.is_stored:
            before, self._saved = (
                self._saved,
                self._set_up + msgspec.msgpack.encode(replace(self.ways, down={})),
            )
            if self._saved != before:
                self._kept.save(self._saved)
        if all(host != self._side_host for host, _ in ways.addresses.values()):
            self._forget_who_is_down()

    def _forget_who_is_down(self) -> None:
        if self._side_host:
            self.ways = replace(self.ways, down={})
