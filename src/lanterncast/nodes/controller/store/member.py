"""One etcd member, from its start to its end: its health, its tunnels, and its duties as leader."""

import asyncio
import contextlib
import itertools
import socket
from collections.abc import Callable, Collection, Coroutine
from typing import Any

from lanterncast.nodes.controller.store.borrowing import borrow, lend
from lanterncast.nodes.controller.store.client import Client
from lanterncast.nodes.controller.store.command import peer_socket
from lanterncast.nodes.controller.store.copying import Copying
from lanterncast.nodes.controller.store.disk import Disk, Unwritable
from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION, Contents
from lanterncast.nodes.controller.store.membership import Membership
from lanterncast.nodes.controller.store.peers import (
    Admission,
    AskEtcd,
    AskToKeep,
    AskToLeave,
    AskToRise,
    Peers,
)
from lanterncast.nodes.controller.store.roll import POLL_S
from lanterncast.nodes.controller.store.statuses import Running, majority
from lanterncast.nodes.controller.store.witness import Witnesses
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.watermark import Watermark

START_POLL_S = 0.01
CATCH_UP_S = 0.25
PROBE_S = 1
MISSED_PROBES = 3
NEWS_S = 0.5
RISE_S = KEEP_S = 1
ADMISSION_S = 2
COMPACT_EVERY = 64


async def _first(count: int, works: list[Coroutine[Any, Any, None]]) -> None:
    """Returns once `count` of them have, and gives up the rest."""
    tasks = [asyncio.create_task(work) for work in works]
    try:
        for done in itertools.islice(asyncio.as_completed(tasks), count):
            await done
    finally:
        for task in tasks:
            task.cancel()


class Member:
    def __init__(
        self,
        etcd: Etcd,
        disk: Disk,
        watermark: Watermark,
        witnesses: Witnesses,
        peers: Peers,
        member_index: int,
        admission: Admission,
        on_learnt: Callable[[Contents], None],
    ) -> None:
        self.etcd = etcd
        self.status = Running(admission.founding, starting=True)
        self.client = Client(etcd, self._settle)
        self.is_open = False
        self.awaiting_others = 0
        """How many of its requests wait for other controllers' disks."""
        self.dismissal: asyncio.Future[str] = asyncio.Future()
        """Why another controller has asked it to end."""
        self._disk = disk
        self._watermark = watermark
        self._witnesses = witnesses
        self._peers = peers
        self._member_index = member_index
        self._member_count = len(admission.founding.waits)
        self._member_id = admission.member_id
        self._copying = Copying(etcd, disk, member_index, on_learnt)
        self._membership = Membership(etcd, self._member_count)
        self._borrows = asyncio.Event()
        self._admitting = asyncio.Lock()
        self._compacted = self._missed_probes = 0

    @property
    def disk_trouble(self) -> str | None:
        """etcd can go on in space that it has set aside, while this disk counts toward no commit."""
        return self._copying.trouble

    @property
    def bulk(self) -> float:
        """Of the largest plan that it holds."""
        return self._copying.bulk

    @property
    def is_silent(self) -> bool:
        return self._missed_probes > 0

    @property
    def hangs(self) -> bool:
        """Counting probes, not time, keeps a pause of the whole controller from looking like this."""
        return self._missed_probes >= MISSED_PROBES

    async def open(self, seed: Contents | None) -> None:
        """Returns once the member has caught up with a leader."""
        announced = False
        while not self.is_open:
            try:
                if seed is not None and not announced:
                    await self._announce(0)  # The generation, before anything is written under it.
                    announced = True
                await first_of(self.etcd.call("maintenance/status"), self._borrows.wait())
                if seed is not None:
                    base_revision = self.status.founding.generation * REVISIONS_PER_GENERATION
                    await self.client.seed(seed, base_revision, self._member_count)
                await self.client.open()
                self.is_open = True
            except EtcdError:
                await asyncio.sleep(START_POLL_S)

    async def borrow_if_slow(self) -> None:
        """For a newcomer, beside `open`. Its etcd must at least have been accepted by the others."""
        while not self._disk.has_log:
            await asyncio.sleep(START_POLL_S)
        await asyncio.sleep(CATCH_UP_S * self._peers.stretch)
        if not self.is_open:
            others = [
                member_index
                for member_index in range(self._member_count)
                if member_index != self._member_index
            ]
            self._borrows.set()
            await borrow(self.etcd, self._peers, self.status.founding.cluster, others)

    async def lend(self, question: AskEtcd) -> tuple[bytes, str] | None:
        if self.is_open and question.cluster == self.status.founding.cluster:
            return await lend(self.etcd, self._peers, question)
        return None

    def dismiss(self, question: AskToLeave) -> bool:
        if question.cluster == self.status.founding.cluster and not self.dismissal.done():
            self.dismissal.set_result(question.why)
        return self.dismissal.done()

    async def probe(self) -> None:
        """Brings `status` up to date. A leader also drops the history that has built up."""
        leader, own_id, revision, was_open = None, None, 0, self.is_open
        with contextlib.suppress(EtcdError, TimeoutError):
            if was_open:
                self._missed_probes += 1
                async with asyncio.timeout(PROBE_S * self._peers.stretch):
                    answer = await self.etcd.call("maintenance/status")
                self._missed_probes = 0
                leader, own_id = answer.get("leader"), str(self._member_id or answer["header"]["member_id"])
                revision = int(answer["header"]["revision"])
                async with asyncio.timeout(PROBE_S * self._peers.stretch):
                    await self._copying.retry()
        leads = bool(leader) and leader == own_id
        self.status = Running(self.status.founding, bool(leader), leads, starting=not was_open)
        if self.status.leads and revision >= self._compacted + COMPACT_EVERY:
            self._compacted = revision
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(PROBE_S * self._peers.stretch):
                    await self.etcd.call("kv/compaction", revision=revision)

    async def rise(self, question: AskToRise) -> bool:
        """Refused once the member has ended, when the watermark may have been read for a founding."""
        if self.etcd.ended.done() or question.cluster != self.status.founding.cluster:
            return False
        level = Level(question.revision, self.status.founding.generation)
        if question.on_disk:
            try:
                await self._disk.raise_mark(level, self._member_count, self._witnesses.count)
            except Unwritable:
                return False  # The witness may yet answer.
            if self.etcd.ended.done():
                return False
        self._watermark.rise(level)
        return True

    async def keep(self, question: AskToKeep) -> bool:
        if question.cluster == self.status.founding.cluster:
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(KEEP_S * self._peers.stretch * question.bulk):
                    await self._copying.keep(question.revision)
                return True
        return False

    async def catch_up(self) -> Level:
        """Announces, and returns, a level no lower than any that was reached before this call."""
        level = Level(await self.client.catch_up(), self.status.founding.generation)
        self._watermark.trust()
        if level.revision:
            with contextlib.suppress(Unwritable):
                await self._disk.drop_released_data()
        return level

    async def _settle(self, revision: int) -> None:
        """Returns once a majority of disks, this one among them, have `revision`, and it is announced."""
        cluster, others = self.status.founding.cluster, majority(self._member_count) - 1

        async def keep_elsewhere() -> None:
            self.awaiting_others += 1
            try:
                await self._convince(lambda: AskToKeep(cluster, revision, self.bulk), others)
            finally:
                self.awaiting_others -= 1

        await _first(2, [self._copying.keep(revision), keep_elsewhere()])
        await self._announce(revision)

    async def _announce(self, revision: int) -> None:
        """Returns once the witness or every disk has `revision`, and after that a majority of watermarks."""
        founding = self.status.founding

        async def mark_every_disk() -> None:
            await asyncio.sleep(POLL_S if self._witnesses.present else 0)
            await self._raise(AskToRise(founding.cluster, revision, on_disk=True), self._member_count)

        if founding.resizes and not revision:
            await mark_every_disk()
        await _first(1, [self._witnesses.tell(Level(revision, founding.generation)), mark_every_disk()])
        await self._raise(AskToRise(founding.cluster, revision), majority(self._member_count))

    async def _raise(self, question: AskToRise, count: int) -> None:
        """Returns once that many members, this one among them, have risen."""
        while not await self.rise(question):
            if self.etcd.ended.done():
                raise EtcdError("the member has ended")
            await asyncio.sleep(POLL_S)
        await self._convince(lambda: question, count - 1)

    async def _convince(self, question: Callable[[], AskToRise | AskToKeep], others: int) -> None:
        async def convince(member_index: int) -> None:
            while not await self._peers.ask(member_index, question(), bool, RISE_S * self.bulk):
                await asyncio.sleep(POLL_S)

        await _first(
            others,
            [
                convince(member_index)
                for member_index in range(self._member_count)
                if member_index != self._member_index
            ],
        )

    async def admit(self, member_index: int) -> Admission | None:
        if (
            not self.status.leads
            or member_index == self._member_index
            or not 0 <= member_index < self._member_count
        ):
            return None
        with contextlib.suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(ADMISSION_S * self._peers.stretch), self._admitting:
                # Proves that there is a majority, and that the list of members is not stale.
                await self.client.barrier()
                if member_id := await self._membership.replace(member_index):
                    return Admission(self.status.founding, member_id)
        return None

    async def tunnel_out(self, member_index: int, local: socket.socket, answering: Collection[int]) -> None:
        """A newcomer learns its own id from the first peer that it reaches. One that lags would tell it the
        id of its forerunner, so until then it talks only to members that know of its admission.

        A founder talks to nobody until then: founders that ask each other wait a second for each answer.
        """
        label = self.status.founding.cluster
        if not self._disk.has_log:
            label += f" {self._member_id:x}"
            if not self._member_id or member_index not in answering:
                local.close()
                return
        await self._peers.tunnel_to(member_index, label, local)

    async def tunnel_in(self, label: str, remote: socket.socket) -> None:
        cluster, _, newcomer = label.partition(" ")
        with remote, socket.socket(socket.AF_UNIX) as local, contextlib.suppress(EtcdError, OSError):
            if cluster == self.status.founding.cluster and (not newcomer or await self._knows(newcomer)):
                local.setblocking(False)
                await asyncio.get_running_loop().sock_connect(
                    local, self._disk.socket(peer_socket(self._member_index))
                )
                await self._peers.splice(local, remote)

    async def _knows(self, member_id: str) -> bool:
        """Waits a little for the news, and for every place to be filled, which the newcomer insists on."""
        if not self.is_open:
            return False
        async with asyncio.timeout(NEWS_S * self._peers.stretch):
            while True:
                ids = await self._membership.member_ids()
                if len(ids) == self._member_count and member_id in (f"{known:x}" for known in ids.values()):
                    return True
                await asyncio.sleep(START_POLL_S)
