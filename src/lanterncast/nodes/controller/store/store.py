"""A controller's part of the store: it waits, runs a member until that ends, and waits again.

`rules` says when each step is safe.
"""

import asyncio
import contextlib
import logging
import socket
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

from lanterncast.model.errors import Unavailable
from lanterncast.nodes.controller.effects import ReadStore, StoreFailed, StoreRead, StoreSwapped, SwapStore
from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.binary import Binary, NoEtcd
from lanterncast.nodes.controller.store.disk import Disk, Unwritable
from lanterncast.nodes.controller.store.etcd import EtcdError, running_etcd
from lanterncast.nodes.controller.store.keys import Contents, Entry, bulk_of, revision_of
from lanterncast.nodes.controller.store.leaving import reason_to_stop
from lanterncast.nodes.controller.store.member import Member
from lanterncast.nodes.controller.store.patience import MOST_FACTOR, Patience
from lanterncast.nodes.controller.store.peer_sockets import tunnel_peer_sockets
from lanterncast.nodes.controller.store.peers import (
    QUESTION,
    READER,
    TUNNEL,
    AskAdmission,
    AskEtcd,
    AskSalvage,
    AskStatus,
    AskToKeep,
    AskToLeave,
    AskToRise,
    Peers,
    Question,
)
from lanterncast.nodes.controller.store.reader import Readers
from lanterncast.nodes.controller.store.roll import POLL_S, Roll
from lanterncast.nodes.controller.store.statuses import Running, Status
from lanterncast.nodes.controller.store.waiting import Place, Wait, WayIn
from lanterncast.nodes.controller.store.waits import report_waits
from lanterncast.nodes.controller.store.witness import Witnesses
from lanterncast.protocol.messages.store import WITNESS, Awaited, Level
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import listen, serve
from lanterncast.protocol.net.transport import packed, receive
from lanterncast.protocol.net.watermark import Watermark

DEADLINE_S = 1.0
WATCH_S = 0.25
MAX_FALSE_STARTS = 10
NO_SYNC = "--unsafe-no-fsync"
"""Safe here, since no member's data is read again. A start would otherwise wait for some fifty syncs."""

log = logging.getLogger(__name__)


class Store:
    def __init__(
        self, cluster: Cluster, member_index: int, folder: Path, watermark: Watermark, binary: Binary
    ) -> None:
        self.peers = Peers(cluster)
        """Set `peers.isolated` to cut this controller's member off."""
        self._cluster = cluster
        self._member_index = member_index
        self._member_count = len(cluster.controllers)
        self._others = [other for other in range(self._member_count) if other != member_index]
        self._binary = binary
        self._disk = Disk(folder)
        self._watermark = watermark
        self.witnesses = Witnesses(self.peers, len(cluster.head_ends))
        self._roll = Roll(self.peers, self._others)
        self.readers = Readers(cluster.run_id)
        self._place = Place(
            member_index, self._member_count, binary, self._disk, watermark, self.witnesses, self._roll
        )
        self._wait = Wait(self._place)
        self._way_in: WayIn | None = None
        """From the end of a wait until its member has ended."""
        self._member: Member | None = None
        self._opened, self._patience = asyncio.Event(), Patience()
        self._left_because = ""
        self._slow_starts = self._proposed_bytes = 0

    @property
    def stretch(self) -> float:
        """By how much longer than usual a request may take."""
        bulk = max(bulk_of(self._proposed_bytes), self._member.bulk if self._member else 1)
        return self.peers.stretch * bulk * self._patience.factor

    @property
    def has_slow_disk(self) -> bool:
        return self._disk.is_slow

    @property
    def status(self) -> Status:
        if self._member:
            return self._member.status
        return Running(self._way_in.admission.founding, starting=True) if self._way_in else self._wait.status

    async def perform(self, request: ReadStore | SwapStore) -> StoreRead | StoreSwapped | StoreFailed:
        """Answers within `DEADLINE_S`, stretched for far controllers, a very large plan or a slow store."""
        swap = request if isinstance(request, SwapStore) else None
        commit = swap.commit if swap else None
        entry = await asyncio.to_thread(Entry.of, commit, swap.head.run_id) if swap and commit else None
        self._proposed_bytes = len(entry.packed_commit) if entry else 0
        now_s, allowed_s = asyncio.get_running_loop().time, DEADLINE_S * self.stretch
        began_s, deadline = now_s(), asyncio.timeout(allowed_s)
        with contextlib.suppress(EtcdError, TimeoutError):
            async with deadline, self._allowing_for_the_disk(deadline, began_s + allowed_s):
                while not (self._member and self._member.is_open):
                    await self._opened.wait()
                client = self._member.client
                with self.readers.proposing(commit):
                    answer = await (client.swap(swap, entry) if swap else client.read())
                    # The record hears of a commit before anything can act on it.
                    await self.readers.update(client)
                self._patience.hear(answer, (now_s() - began_s) / allowed_s)
                return answer
        if swap and deadline.expired():
            self._patience.give_up(swap)
        return StoreFailed(refused=False)

    @contextlib.asynccontextmanager
    async def _allowing_for_the_disk(self, deadline: asyncio.Timeout, due_s: float) -> AsyncIterator[None]:
        """Puts the deadline off while this disk is slow, unless the others could do better without it."""
        loop, last_s = asyncio.get_running_loop(), due_s + MOST_FACTOR * DEADLINE_S
        looking: asyncio.TimerHandle

        def look(at_s: float) -> None:
            nonlocal looking
            is_common = at_s > due_s or not self._others or (self._member and self._member.awaiting_others)
            if is_common and self._disk.is_slow and at_s < last_s and not deadline.expired():
                deadline.reschedule(at_s := max(at_s, loop.time()) + WATCH_S)
                looking = loop.call_at(at_s - POLL_S, look, at_s)

        looking = loop.call_at(due_s - POLL_S, look, due_s)
        try:
            yield
        finally:
            looking.cancel()

    async def run(self, on_wait: Callable[[Awaited | None], None] = lambda awaited: None) -> None:
        """Until cancelled. `on_wait` hears whom the store waits for, and None when that is over."""
        listener = listen(self._cluster.controllers[self._member_index].store)
        with contextlib.closing(self._disk):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(serve(listener, self._cluster.store_secret, self._on_connection))
                roll = Roll(self.peers, self._others)
                tasks.create_task(
                    report_waits(
                        self._member_index,
                        self._member_count,
                        lambda: self.status,
                        roll,
                        self.witnesses,
                        on_wait,
                    )
                )
                await self._take_part(tasks)

    def is_disks(self, trouble: str | None) -> bool:
        """Whether it is a trouble of this member's disk. Each of those begins with the path."""
        return trouble is not None and trouble.startswith(str(self._disk.folder))

    async def report_member(self, tell: Callable[[str | None], None]) -> None:
        """Until cancelled. `tell` hears why this member takes no part in the store, and None when it does."""
        told: str | None = ""
        while True:
            trouble: str | None = self._disk.stall or self._left_because or "it has not joined a majority"
            if self._member and self._member.status.has_leader:
                trouble, self._left_because = self._member.disk_trouble, ""
            if trouble != told:
                tell(told := trouble)
            await asyncio.sleep(WATCH_S)

    async def _take_part(self, tasks: asyncio.TaskGroup) -> None:
        false_starts = 0
        while True:
            try:
                way_in = await self._wait.way_in()
                complaint = await self._serve(way_in, tasks)
            except (Unwritable, NoEtcd) as trouble:
                if str(trouble) != self._left_because:
                    log.warning(
                        "controller %d can take no part in the store: %s", self._member_index, trouble
                    )
                self._left_because = str(trouble)
                self._wait.stand_aside(str(trouble))
                continue
            false_starts = false_starts + 1 if complaint else 0
            if false_starts and false_starts % MAX_FALSE_STARTS == 0:
                if way_in.seed is not None:
                    raise Unavailable(f"{self._binary.path} does not start: {complaint}")
                log.warning("controller %d cannot rejoin the store: %s", self._member_index, complaint)

    async def _serve(self, way_in: WayIn, tasks: asyncio.TaskGroup) -> str | None:
        """Runs a member until it ends. If etcd ended by itself before it was of any use, says why."""
        (admission, seed), disk, member_index = way_in, self._disk, self._member_index
        if seed is None:
            flags = ["--initial-cluster-state=existing"]
            log.info("controller %d rejoins the store", member_index)
        else:
            flags = ["--initial-cluster-state=new", f"--initial-cluster-token={admission.founding.cluster}"]
            level_of_log = logging.INFO if self._left_because else logging.DEBUG  # Its leaving was logged.
            words = "controller %d founds the store at revision %#x"
            log.log(level_of_log, words, member_index, revision_of(seed))

        def tunnel_out(other: int, local: socket.socket) -> None:
            if self._member:
                tasks.create_task(self._member.tunnel_out(other, local, self._roll.answering))
            else:
                local.close()

        async with contextlib.AsyncExitStack() as running:
            self._way_in, self._wait = way_in, Wait(self._place)
            running.callback(self._leave)
            level = Level(generation=admission.founding.generation)
            self._watermark.rise(level)
            self.readers.generation = level.generation
            if seed and admission.founding.resizes:  # Or the mark would vouch for folders that may now go.
                await disk.keep(seed)
            await disk.raise_mark(level, self._member_count, self.witnesses.count, admitted=seed is None)
            running.enter_context(tunnel_peer_sockets(disk, self._others, tunnel_out))
            program, member_count = await self._binary.program(), range(self._member_count)
            etcd = await running.enter_async_context(
                running_etcd(
                    program,
                    disk,
                    member_index,
                    member_count,
                    NO_SYNC,
                    *flags,
                    stretch=self.peers.election_stretch,
                )
            )
            member = self._member = Member(
                etcd,
                disk,
                self._watermark,
                self.witnesses,
                self.peers,
                member_index,
                admission,
                self.readers.learn,
            )
            running.callback(self._leave)  # At once, since an etcd on a hung disk is slow to die.
            async with asyncio.TaskGroup() as duties:
                using = [duties.create_task(self._use(member, seed))]
                if seed is None:
                    using.append(duties.create_task(member.borrow_if_slow()))
                reason = await self._watch(member)
                for duty in using:
                    duty.cancel()
            self._slow_starts = 0 if member.is_open else self._slow_starts + 1
            false_start = etcd.ended.done() and not member.is_open
        if false_start and etcd.lacked_room:
            raise Unwritable(f"{disk.folder}: {etcd.last_words}")
        if false_start and etcd.was_too_old:
            plea = AskToLeave(admission.founding.cluster, f"controller {member_index} has an older etcd")
            await asyncio.gather(*(self.peers.ask(other, plea, bool, DEADLINE_S) for other in self._others))
        log.info("controller %d leaves the store: %s", member_index, reason)
        self._left_because = reason
        return reason if false_start else None

    def _leave(self) -> None:
        self._way_in = self._member = None
        self._opened.clear()

    async def _use(self, member: Member, seed: Contents | None) -> None:
        await member.open(seed)
        self._opened.set()
        caught_up = None
        while True:
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(DEADLINE_S * self.stretch):
                    caught_up = caught_up or await member.catch_up()
                    await self.witnesses.keep_trusted(self._watermark.level, member.catch_up)
                    await self.readers.update(member.client)
            await asyncio.sleep(2 * WATCH_S)

    async def _watch(self, member: Member) -> str:
        """Returns why the member has ended, or should."""
        held, since = None, 0.0
        while not member.etcd.ended.done():
            if member.dismissal.done():
                return member.dismissal.result()
            await member.probe()
            if member.hangs and not member.etcd.ended.done():
                return "etcd does not answer"
            verdict = None
            if member.status.has_leader:
                self._roll.forget()
            else:
                statuses = await self._roll.call() | {self._member_index: member.status}
                verdict = reason_to_stop(
                    member.status,
                    statuses,
                    self._member_count,
                    self._roll.stragglers,
                    self._slow_starts,
                    self.witnesses.present,
                    silent=member.is_silent,
                )
            if verdict != held:
                held, since = verdict, time.monotonic()
            if verdict and time.monotonic() - since >= verdict[1] * self.peers.stretch:
                return verdict[0]
            ends: list[asyncio.Future[Any]] = [member.etcd.ended, member.dismissal]
            await asyncio.wait(ends, timeout=WATCH_S if member.status.has_leader else POLL_S)
        return f"etcd ended: {member.etcd.last_words}"

    async def _on_connection(self, name: str, connection: socket.socket) -> None:
        purpose, _, label = name.partition(" ")
        if purpose == READER:
            await self.readers.serve(connection)
        elif purpose == WITNESS:
            await self.witnesses.serve(label, connection)
        elif purpose == TUNNEL and self._member:
            await self._member.tunnel_in(label, connection)
        elif purpose == QUESTION:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(sock=connection)
                with self.peers.cuttable(writer.transport):
                    while True:
                        answer = await self._answer(await receive(reader, Question))
                        writer.write(packed(answer))
        else:
            connection.close()

    async def _answer(self, question: Question) -> object:
        status = self.status
        match question:
            case AskStatus():
                return status
            case AskAdmission(member_index):
                return await self._member.admit(member_index) if self._member else None
            case AskToRise():
                return await self._member.rise(question) if self._member else None
            case AskToKeep():
                return await self._member.keep(question) if self._member else None
            case AskEtcd():
                return await self._member.lend(question) if self._member else None
            case AskToLeave():
                return self._member.dismiss(question) if self._member else None
            case AskSalvage(wait):
                if not rules.may_hand_over(status, self._member_index, wait):
                    return None
                return (self._way_in.seed or {}) if self._way_in else await self._wait.hand_over(question)
