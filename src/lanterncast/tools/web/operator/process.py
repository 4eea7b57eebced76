"""The operator's page as a process of its own, which dials only controllers, head-ends and viewer servers."""

import asyncio
import logging
import socket
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from msgspec import structs

from lanterncast.model.lineage import descends_from
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.store.reader import committed
from lanterncast.nodes.standalone.network import KEYS_FILE, NETWORK_FILE, Keys, Network, load
from lanterncast.nodes.standalone.site_folder import SiteFolder
from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END, PROMISE_S
from lanterncast.protocol.net.bulletins import EVERY_S, Bulletin, subscribe
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.processes import first_of
from lanterncast.tools.web.front.certificate import Certificate
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.front.process import door_to, say_how_to_unlock
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.captions import never_answers
from lanterncast.tools.web.operator.issuing import Issuing
from lanterncast.tools.web.operator.logbook_writer import LogbookWriter
from lanterncast.tools.web.operator.network_clock import NetworkClock
from lanterncast.tools.web.operator.order_files import OrderFiles
from lanterncast.tools.web.operator.port import operator_server
from lanterncast.tools.web.operator.reported_view import SILENT_S, ReportedView
from lanterncast.tools.web.operator.run_choice import RunChoice
from lanterncast.tools.web.operator.viewer_poll import ViewerPoll

log = logging.getLogger(__name__)


class Page:
    def __init__(self, cluster: Cluster, mesh: Mesh, network: Path | None = None) -> None:
        """`network` is the folder of one that has no emulator."""
        self._network, self._has_hub = network, network is None
        self._cluster, self._mesh, self._rescue = (
            cluster,
            mesh,
            install(mesh, spares_masts=cluster.spares_masts).rescue,
        )
        self._ways, self._runs = Ways.planned(cluster, mesh), RunChoice(cluster, mesh.digest)
        self._roofs = network and load(network / NETWORK_FILE, Network)
        self._by_backhaul = _by_backhaul(self._roofs, mesh) if self._roofs else {}
        self._viewer_poll = ViewerPoll(self._ways.addresses)
        self._take: Callable[[socket.socket], Awaitable[object]] | None = None

    async def serve(self, listener: socket.socket, host: str) -> None:
        """Until cancelled, through any number of runs."""

        async def follow_runs() -> None:
            while True:
                await self._follow_a_run()

        cluster, certificate = self._cluster, Certificate(self._cluster.store_secret)  # No roof has that.
        door = door_to(
            self._mesh,
            lambda: self._ways,
            self._dial,
            host,
            cluster.page_credential,
            certificate,
            is_published=cluster.settings.publish_map,
            signage=cluster.settings.signage,
            has_real_roofs=not self._has_hub,
            by_backhaul=lambda: self._by_backhaul,
        )
        say_how_to_unlock(listener, host, certificate)
        await first_of(door.serve(listener), self._viewer_poll.run(), follow_runs())

    async def _dial(self) -> socket.socket:
        if not self._take:
            raise ConnectionError("no controller has been heard")
        ours, theirs = socket.socketpair()
        await self._take(theirs)
        return ours

    async def _follow_a_run(self) -> None:
        """Until another is chosen, since each counts its frames from 0.

        It also begins again after a restore of the store, whose epochs, orders and roofs may be earlier ones.
        """
        cluster, reported_view = (
            self._cluster,
            ReportedView(self._cluster, self._mesh, self._rescue, has_hub=self._has_hub),
        )
        bulletins = asyncio.Queue[tuple[Node, Bulletin]]()
        surveyed, ordering = asyncio.Event(), reported_view.ordering
        issuing = clock = logbook = None
        if ordering and self._network:
            issuing = Issuing(SiteFolder(self._network, self._mesh), self._mesh, cluster.run_id)
            ordering.issuing = issuing
            began_s = load(self._network / KEYS_FILE, Keys).began_s
            reported_view.world.clock = clock = NetworkClock(self._mesh.radio, began_s)
            ordering.line.clock = clock
            ordering.has_mute_head_end = lambda: never_answers(
                reported_view.active_head_end, reported_view.belief.releases
            )
            logbook = LogbookWriter(self._network, began_s)
            reported_view.own_ailments = logbook.ailments
        restored = asyncio.Event()

        def hear(node: Node, bulletin: Bulletin) -> None:
            bulletins.put_nowait((node, bulletin))

        async def read_bulletins() -> None:
            run_id = None
            while True:
                node, bulletin = await bulletins.get()
                chosen = self._runs.hear(node, bulletin, heard_s := time.monotonic())
                if run_id not in (None, chosen):
                    return
                if bulletin.run_id == chosen:
                    run_id = chosen
                    reported_view.hear(node, bulletin, heard_s)
                    if issuing and bulletin.survey:
                        issuing.hear_survey(node.number, bulletin.survey)
                    if clock and ordering and bulletin.survey:
                        clock.hear(bulletin.survey)
                        ordering.line.hear_time()
                    if bulletin.survey:
                        surveyed.set()

        async def read_commits() -> None:
            async for commit, _ in committed(cluster, on_restore=restored.set):
                mesh = commit.mesh_in(self._mesh)
                if restored.is_set() or (mesh and not descends_from(mesh, reported_view.world.mesh)):
                    restored.set()
                    return
                reported_view.hear_commit(commit)
                if issuing:
                    issuing.hear_commit(commit)
                self._ways = structs.replace(Ways.of(reported_view), down={})
                self._viewer_poll.ask_at(self._ways.addresses)
                if self._roofs and mesh:
                    self._by_backhaul = _by_backhaul(self._roofs.grown(mesh, commit.orders.addresses), mesh)

        def look() -> None:
            reported_view.look(time.monotonic(), self._viewer_poll.fresh())
            if ordering:
                ordering.line.frame = reported_view.frame

        async def show() -> None:
            await surveyed.wait()
            await asyncio.sleep(SILENT_S / 2)  # Or all who have yet to answer would be shown as down.
            look()
            until_s = time.monotonic() + PROMISE_S
            while reported_view.awaits_the_store and time.monotonic() < until_s:
                await asyncio.sleep(EVERY_S / 10)
                look()
            if ordering and self._network:
                ordering.keep_in(OrderFiles(self._network))
            on_sample = logbook.sample if logbook else lambda monitor, log: None
            async with operator_server(
                reported_view,
                settings=cluster.settings,
                takes_orders=bool(ordering),
                ordering=ordering,
                on_sample=on_sample,
            ) as self._take:
                try:
                    while True:
                        await asyncio.sleep(EVERY_S / 2)
                        look()
                finally:
                    self._take = None

        places = {
            Node(HEAD_END, head_end_index): address
            for head_end_index, address in enumerate(cluster.head_ends)
        }
        places |= {Node(CONTROLLER, number): place.cable for number, place in enumerate(cluster.controllers)}
        lines = (subscribe(address, cluster.secret, partial(hear, node)) for node, address in places.items())
        await first_of(
            read_bulletins(),
            read_commits(),
            show(),
            restored.wait(),
            *lines,
            *([ordering.run()] if ordering else []),
        )
        if restored.is_set():
            log.warning("the store has gone back, as after a restore, so this page begins again")


def _by_backhaul(network: Network, mesh: Mesh) -> dict[int, tuple[str, int]]:
    """A roof serves viewers on all its addresses, and so on its backhaul's."""
    return {
        relay: (network.addresses[site.id].host, network.viewers[site.id].port)
        for relay, site in enumerate(mesh.relays)
        if site.id in network.addresses and site.id in network.viewers
    }
