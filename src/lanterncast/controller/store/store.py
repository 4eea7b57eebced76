"""A controller's part of the store: it waits, runs a member until that ends, and waits again.

`rules` says when each step is safe.
"""

import asyncio
import contextlib
import logging
import secrets
import socket
import time
from collections.abc import Callable
from pathlib import Path

from lanterncast.controller.effects import ReadStore, StoreFailed, StoreRead, StoreSwapped, SwapStore
from lanterncast.controller.store import rules
from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.etcd import EtcdError, peer_socket, running_etcd
from lanterncast.controller.store.keys import Contents, revision_of
from lanterncast.controller.store.member import ADMISSION_S, Member
from lanterncast.controller.store.peers import (
    QUESTION,
    READER,
    TUNNEL,
    Admission,
    AskAdmission,
    AskSalvage,
    AskStatus,
    AskToKeep,
    AskToRise,
    Peers,
    Question,
)
from lanterncast.controller.store.reader import Readers
from lanterncast.controller.store.roll import POLL_S, Roll
from lanterncast.controller.store.rules import Founding, Status, Waiting
from lanterncast.controller.store.salvage import salvage
from lanterncast.controller.store.waits import report_waits
from lanterncast.controller.store.witness import Witnesses
from lanterncast.model.errors import UserError
from lanterncast.net.config import Cluster
from lanterncast.net.connections import listen, serve
from lanterncast.net.transport import packed, receive
from lanterncast.net.watermark import Watermark
from lanterncast.wire.store import WITNESS, Awaited, Level

DEADLINE_S = 1.0
WATCH_S = 0.25
EAGER_POLL_S = 0.005
TRANSFER_S = 10
MAX_FALSE_STARTS = 10
NO_SYNC = "--unsafe-no-fsync"
"""Safe here, since no member's data is read again. A start would otherwise wait for some fifty syncs."""

log = logging.getLogger(__name__)


class Store:
    def __init__(self, cluster: Cluster, seat: int, folder: Path, watermark: Watermark, binary: Path) -> None:
        self.peers = Peers(cluster)
        """Set `peers.isolated` to cut this controller's member off."""
        self._cluster = cluster
        self._seat = seat
        self._seats = len(cluster.controllers)
        self._others = [other for other in range(self._seats) if other != seat]
        self._binary = binary
        self._disk = Disk(folder)
        self._watermark = watermark
        self._witnesses = Witnesses(self.peers, len(cluster.head_ends))
        self._roll = Roll(self.peers, self._others)
        self.readers = Readers(cluster.run_id)
        self._waiting = Waiting(secrets.token_hex(8))
        self._member: Member | None = None
        self._opened = asyncio.Event()
        self._left_because = ""

    @property
    def status(self) -> Status:
        return self._member.status if self._member else self._waiting

    async def perform(self, request: ReadStore | SwapStore) -> StoreRead | StoreSwapped | StoreFailed:
        """Answers within `DEADLINE_S`."""
        answer: StoreRead | StoreSwapped | StoreFailed = StoreFailed(refused=False)
        with contextlib.suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(DEADLINE_S):
                while not (self._member and self._member.is_open):
                    await self._opened.wait()
                client = self._member.client
                if isinstance(request, SwapStore) and request.commit:
                    self.readers.writing = request.commit.plan.epoch
                answer = await (client.swap(request) if isinstance(request, SwapStore) else client.read())
                # The record hears of a commit before anything can act on it.
                await self.readers.update(client)
        return answer

    async def run(self, on_wait: Callable[[Awaited | None], None] = lambda awaited: None) -> None:
        """Until cancelled. `on_wait` hears whom the store waits for, and None when that is over."""
        listener = listen(self._cluster.controllers[self._seat].store)
        with contextlib.closing(self._disk):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(serve(listener, self._cluster.secret, self._on_connection))
                roll = Roll(self.peers, self._others)
                tasks.create_task(
                    report_waits(self._seat, self._seats, lambda: self.status, roll, self._witnesses, on_wait)
                )
                for other in self._others:
                    tasks.create_task(self._keep_tunnel_mouth(other, tasks))
                false_starts = 0
                while True:
                    way_in = await self._wait()
                    complaint = await self._serve(way_in)
                    false_starts = false_starts + 1 if complaint else 0
                    if false_starts and false_starts % MAX_FALSE_STARTS == 0:
                        if isinstance(way_in, Founding):
                            raise UserError(f"{self._binary} does not start: {complaint}")
                        log.warning("controller %d cannot rejoin the store: %s", self._seat, complaint)

    async def report_member(self, tell: Callable[[str | None], None]) -> None:
        """Until cancelled. `tell` hears why this member takes no part in the store, and None when it does."""
        told: str | None = ""
        while True:
            trouble: str | None = self._left_because or "it has not joined a majority"
            if self._member and self._member.status.has_leader:
                trouble, self._left_because = self._member.disk_trouble, ""
            if trouble != told:
                tell(told := trouble)
            await asyncio.sleep(WATCH_S)

    async def _wait(self) -> Admission | Founding:
        self._roll.forget()
        known, changed_s = None, 0.0
        while True:
            statuses = await self._roll.call() | {self._seat: self._waiting}
            if statuses != known:
                known, changed_s = statuses, time.monotonic()
            if offer := rules.offered_founding(self._waiting, statuses):
                if await self._fetch_salvage(offer[0], self._waiting.wait):
                    return offer[1]
            elif sponsors := rules.sponsors(statuses):
                sponsor, question = secrets.choice(sponsors), AskAdmission(self._seat)
                admission = await self._roll.ask_while_there(sponsor, question, Admission, ADMISSION_S + 1)
                if isinstance(admission, Admission):
                    return admission
            elif not self._waiting.salvaged and rules.should_salvage(statuses, self._seats):
                salvaged = await salvage(self._binary, self._disk, self._seat, self._watermark.level)
                self._waiting = Waiting(self._waiting.wait, salvaged)
                continue
            elif self._seat == min(statuses) and (founding := await self._found(statuses)):
                return founding
            # One change is soon followed by the next, and a long wait should cost little.
            await asyncio.sleep(min(max((time.monotonic() - changed_s) / 4, EAGER_POLL_S), POLL_S))

    async def _found(self, statuses: rules.Statuses) -> Founding | None:
        cluster = secrets.token_hex(4)
        founding = rules.founding(cluster, statuses, self._seats)
        if not founding and rules.all_salvaged(statuses):
            founding = rules.founding(cluster, statuses, self._seats, await self._witnesses.level())
        if not founding:
            return None
        if rules.mostly_damaged(statuses, self._seats):
            raise UserError(
                f"most controllers' stores are damaged, so epochs could be lost; to start afresh, remove "
                f"{self._disk.folder} and the other controllers' folders"
            )
        # Each answer also proves that its wait has lasted until all the others had begun.
        for other in self._others:
            if (wait := founding.waits[other]) and not await self._fetch_salvage(other, wait):
                return None
        return founding

    async def _fetch_salvage(self, seat: int, wait: str) -> bool:
        contents = await self._roll.ask_while_there(seat, AskSalvage(wait), Contents, TRANSFER_S)
        if contents is not None:
            await self._disk.keep(contents)
        return contents is not None

    async def _serve(self, way_in: Admission | Founding) -> str | None:
        """Runs a member until it ends. If etcd ended by itself before it was of any use, says why."""
        if isinstance(way_in, Founding):
            admission, seed = Admission(way_in), self._disk.salvage() or {}
            flags = ["--initial-cluster-state=new", f"--initial-cluster-token={way_in.cluster}"]
            log.debug("controller %d founds the store at revision %#x", self._seat, revision_of(seed))
        else:
            admission, seed = way_in, None
            flags = ["--initial-cluster-state=existing"]
            log.info("controller %d rejoins the store", self._seat)
        self._disk.wipe_member()
        level = Level(generation=admission.founding.generation)
        self._watermark.rise(level)
        self._disk.raise_mark(level)
        seats, disk = range(self._seats), self._disk
        async with running_etcd(self._binary, disk, disk.scratch, self._seat, seats, NO_SYNC, *flags) as etcd:
            member = self._member = Member(
                etcd, self._disk, self._watermark, self._witnesses, self.peers, self._seat, admission
            )
            self._waiting = Waiting(secrets.token_hex(8))
            try:
                async with asyncio.TaskGroup() as tasks:
                    using = tasks.create_task(self._use(member, seed))
                    reason = await self._watch(member)
                    using.cancel()
                false_start = etcd.ended.done() and not member.is_open
            finally:
                self._member = None
                self._opened.clear()
        await disk.flush()
        log.info("controller %d leaves the store: %s", self._seat, reason)
        self._left_because = reason
        return reason if false_start else None

    async def _use(self, member: Member, seed: Contents | None) -> None:
        await member.open(seed)
        self._opened.set()
        caught_up = None
        while True:
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(DEADLINE_S):
                    caught_up = caught_up or await member.catch_up()
                    await self._witnesses.keep_trusted(member.catch_up)
                    await self.readers.update(member.client)
            await asyncio.sleep(2 * WATCH_S)

    async def _watch(self, member: Member) -> str:
        """Returns why the member has ended, or should."""
        held, since = None, 0.0
        while not member.etcd.ended.done():
            await member.probe()
            verdict = None
            if member.status.has_leader:
                self._roll.forget()
            else:
                statuses = await self._roll.call() | {self._seat: member.status}
                verdict = rules.reason_to_stop(member.status, statuses, self._seats, self._roll.stragglers)
            if verdict != held:
                held, since = verdict, time.monotonic()
            if verdict and time.monotonic() - since >= verdict[1]:
                return verdict[0]
            await asyncio.wait([member.etcd.ended], timeout=WATCH_S if member.status.has_leader else POLL_S)
        return f"etcd ended: {member.etcd.last_words}"

    async def _keep_tunnel_mouth(self, seat: int, tasks: asyncio.TaskGroup) -> None:
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(self._disk.socket(peer_socket(seat)))
            listener.listen()
            listener.setblocking(False)
            while True:
                local, _ = await asyncio.get_running_loop().sock_accept(listener)
                if self._member:
                    tasks.create_task(self._member.tunnel_out(seat, local, self._roll.answering))
                else:
                    local.close()

    async def _on_connection(self, name: str, connection: socket.socket) -> None:
        purpose, _, label = name.partition(" ")
        if purpose == READER:
            await self.readers.serve(connection)
        elif purpose == WITNESS:
            await self._witnesses.serve(label, connection)
        elif purpose == TUNNEL and self._member:
            await self._member.tunnel_in(label, connection)
        elif purpose == QUESTION:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(sock=connection)
                with self.peers.cuttable(writer.transport):
                    async with asyncio.timeout(TRANSFER_S):
                        writer.write(packed(await self._answer(await receive(reader, Question))))
                        await reader.read(1)
        else:
            connection.close()

    async def _answer(self, question: Question) -> Status | Admission | Contents | bool | None:
        status = self.status
        match question:
            case AskStatus():
                return status
            case AskAdmission(seat):
                return await self._member.admit(seat) if self._member else None
            case AskToRise():
                return self._member.rise(question) if self._member else None
            case AskToKeep():
                return await self._member.keep(question) if self._member else None
            case AskSalvage(wait):
                return (self._disk.salvage() or {}) if rules.may_hand_over(status, self._seat, wait) else None
