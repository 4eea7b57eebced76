"""One etcd member, from its start to its end: its health, its tunnels, and its duties as leader."""

import asyncio
import contextlib
import itertools
import socket
from collections.abc import Collection

from lanterncast.controller.store.client import Client
from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.etcd import Etcd, EtcdError, peer_socket
from lanterncast.controller.store.keys import Contents
from lanterncast.controller.store.peers import Admission, AskToRise, Peers
from lanterncast.controller.store.roll import POLL_S
from lanterncast.controller.store.rules import REVISIONS_PER_GENERATION, Running, majority
from lanterncast.controller.store.seating import Seating
from lanterncast.controller.store.watermark import Watermark

START_POLL_S = 0.01
PROBE_S = 1
NEWS_S = 0.5
RISE_S = 1
ADMISSION_S = 2
COMPACT_EVERY = 64


class Member:
    def __init__(
        self, etcd: Etcd, disk: Disk, watermark: Watermark, peers: Peers, seat: int, admission: Admission
    ) -> None:
        self.etcd = etcd
        self.status = Running(admission.founding)
        self.client = Client(etcd, self._announce)
        self.is_open = False
        self._disk = disk
        self._watermark = watermark
        self._peers = peers
        self._seat = seat
        self._seats = len(admission.founding.waits)
        self._member_id = admission.member_id
        self._seating = Seating(etcd, self._seats)
        self._admitting = asyncio.Lock()
        self._compacted = 0

    async def open(self, seed: Contents | None) -> None:
        """Returns once the member has caught up with a leader."""
        while not self.is_open:
            try:
                await self.etcd.call("maintenance/status")
                if seed is not None:
                    await self.client.seed(seed, self.status.founding.generation * REVISIONS_PER_GENERATION)
                await self.client.open()
                self.is_open = True
            except EtcdError:
                await asyncio.sleep(START_POLL_S)
        self._disk.mark_served()

    async def probe(self) -> None:
        """Brings `status` up to date. A leader also drops the history that has built up."""
        leader, own_id, revision = None, None, 0
        with contextlib.suppress(EtcdError, TimeoutError):
            if self.is_open:
                async with asyncio.timeout(PROBE_S):
                    answer = await self.etcd.call("maintenance/status")
                leader, own_id = answer.get("leader"), answer["header"]["member_id"]
                revision = int(answer["header"]["revision"])
        self.status = Running(self.status.founding, bool(leader), bool(leader) and leader == own_id)
        if self.status.leads and revision >= self._compacted + COMPACT_EVERY:
            self._compacted = revision
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(PROBE_S):
                    await self.etcd.call("kv/compaction", revision=revision)

    def rise(self, question: AskToRise) -> bool:
        """Refused once the member has ended, when the watermark may have been read for a founding."""
        if self.etcd.ended.done() or question.cluster != self.status.founding.cluster:
            return False
        self._watermark.rise(revision=question.revision)
        return True

    async def _announce(self, revision: int) -> None:
        """Returns once a majority of watermarks, this one among them, have risen to `revision`."""
        question = AskToRise(self.status.founding.cluster, revision)
        if not self.rise(question):
            raise EtcdError("the member has ended")

        async def convince(seat: int) -> None:
            while not await self._peers.ask(seat, question, bool, RISE_S):
                await asyncio.sleep(POLL_S)

        asking = [asyncio.create_task(convince(seat)) for seat in range(self._seats) if seat != self._seat]
        try:
            for risen in itertools.islice(asyncio.as_completed(asking), majority(self._seats) - 1):
                await risen
        finally:
            for unanswered in asking:
                unanswered.cancel()

    async def admit(self, seat: int) -> Admission | None:
        if not self.status.leads or seat == self._seat or not 0 <= seat < self._seats:
            return None
        with contextlib.suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(ADMISSION_S), self._admitting:
                # Proves that there is a majority, and that the list of members is not stale.
                await self.client.settle()
                if member_id := await self._seating.reseat(seat):
                    return Admission(self.status.founding, member_id)
        return None

    async def tunnel_out(self, seat: int, local: socket.socket, answering: Collection[int]) -> None:
        """A newcomer learns its own id from the first peer that it reaches. One that lags would tell it the
        id of its forerunner, so until then it talks only to members that know of its admission.

        A founder talks to nobody until then: founders that ask each other wait a second for each answer.
        """
        label = self.status.founding.cluster
        if not self._disk.has_log:
            label += f" {self._member_id:x}"
            if not self._member_id or seat not in answering:
                local.close()
                return
        await self._peers.tunnel_to(seat, label, local)

    async def tunnel_in(self, label: str, remote: socket.socket) -> None:
        cluster, _, newcomer = label.partition(" ")
        with remote, socket.socket(socket.AF_UNIX) as local, contextlib.suppress(EtcdError, OSError):
            if cluster == self.status.founding.cluster and (not newcomer or await self._knows(newcomer)):
                local.setblocking(False)
                await asyncio.get_running_loop().sock_connect(
                    local, self._disk.socket(peer_socket(self._seat))
                )
                await self._peers.splice(local, remote)

    async def _knows(self, member_id: str) -> bool:
        """Waits a little for the news, and for every seat to be filled, which the newcomer insists on."""
        if not self.is_open:
            return False
        async with asyncio.timeout(NEWS_S):
            while True:
                ids = await self._seating.member_ids()
                if len(ids) == self._seats and member_id in (f"{known:x}" for known in ids.values()):
                    return True
                await asyncio.sleep(START_POLL_S)
