"""Real store processes on loopback, to kill, pause, isolate and restart. Shared by the store's tests.

Each place is a process with its own etcd, as in a controller, but it reads and swaps only when told to.
The head-end is only its witness, and runs in the rig's own process.
"""

import asyncio
import contextlib
import functools
import logging
import os
import re
import shutil
import signal
import socket
import sys
from collections.abc import AsyncIterator, Container
from pathlib import Path

import msgspec

from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.controller.effects import (
    Head,
    ReadStore,
    StoreFailed,
    StoreRead,
    StoreSwapped,
    SwapStore,
)
from lanterncast.nodes.controller.store.binary import Binary, find_etcd
from lanterncast.nodes.controller.store.store import Store
from lanterncast.nodes.head_end.witness import bear_witness
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.net.config import (
    LOOPBACK,
    Address,
    Cluster,
    ControllerPlace,
    GroupPlace,
    new_secret,
)
from lanterncast.protocol.net.connections import bind
from lanterncast.protocol.net.processes import fork
from lanterncast.protocol.net.transport import packed, receive
from lanterncast.protocol.net.watermark import Watermark

Answer = StoreRead | StoreSwapped | StoreFailed
NO_ANSWER = StoreFailed(refused=False)
PATIENCE_S = 90


def copy_disk(source: Path, destination: Path) -> None:
    """Makes `destination` a copy of the folder of a controller that is stopped or dead."""

    def passed_over(folder: str, names: list[str]) -> list[str]:
        scratch = ["sockets", "member"] if Path(folder) == source else []
        return scratch + [name for name in names if name.endswith(".tmp")]

    shutil.rmtree(destination, ignore_errors=True)
    if source.exists():
        shutil.copytree(source, destination, ignore=passed_over)


class Order(msgspec.Struct):
    swap: SwapStore | None = None
    isolated: bool | None = None


class Reply(msgspec.Struct):
    read: StoreRead | None = None
    swapped: StoreSwapped | None = None
    failed: StoreFailed | None = None


def commit_of(epoch: int, mark: int = 0, rows: int = 1) -> Commit:
    """Commits with different marks differ. The rows compress no better than a real plan's."""
    table = tuple(
        Row(relay * 7919 % rows, ((relay * mark % 113,), (relay % 109, relay % 107)), ((relay % 32, 119),))
        for relay in range(rows)
    )
    return Commit(Plan(epoch, 32, table), str(mark), 60, 60)


class Controller:
    def __init__(self, pid: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.pid = pid
        self.paused = self.isolated = False
        self.writer = writer
        self._reader = reader
        self._turn = asyncio.Lock()

    async def order(self, order: Order) -> Answer:
        async def exchange() -> Reply:
            async with self._turn:
                if not self.writer.is_closing():
                    self.writer.write(packed(order))
                return await receive(self._reader, Reply)

        [reply] = await asyncio.shield(asyncio.gather(exchange(), return_exceptions=True))
        return (isinstance(reply, Reply) and (reply.read or reply.swapped or reply.failed)) or NO_ANSWER


class Rig:
    def __init__(self, folder: Path, count: int, binary: Path | None = None) -> None:
        self.folder = folder
        self.binary = Binary(binary) if binary else find_etcd()
        self.members: dict[int, Controller] = {}
        self.ports = [bind(Address(LOOPBACK, 0)) for _ in range(count)]
        self.all = range(count)
        self._watermarks = [Watermark() for _ in self.all]
        self.witnessed = Watermark()
        self._head_end: asyncio.Task[None] | None = None
        unused = Address(LOOPBACK, 0)
        places = tuple(ControllerPlace(LOOPBACK, 0, port.getsockname()[1]) for port in self.ports)
        groups = (GroupPlace(unused, LOOPBACK, LOOPBACK),)
        self.cluster = Cluster(
            front=unused, hub=unused, conductor=unused, head_end=unused, controllers=places, groups=groups
        )
        self.cluster = msgspec.structs.replace(self.cluster, secret=new_secret(), run_id="first run")

    def disk(self, member_index: int) -> Path:
        return self.folder / f"controller{member_index}"

    async def start(self, *members: int, disk: str = "kept") -> None:
        for member_index in members:
            if disk != "kept":
                copy_disk(self.folder / f"{disk}{member_index}", self.disk(member_index))
            near, far = socket.socketpair()
            with far:
                pid = fork(f"member {member_index}", functools.partial(self._be, member_index, far), far)
            self.members[member_index] = Controller(pid, *await asyncio.open_connection(sock=near))

    def kill(self, *members: int) -> None:
        self._signal(members, signal.SIGKILL)
        for member_index in [self.members.pop(member_index) for member_index in members]:
            os.waitpid(member_index.pid, 0)
            member_index.writer.close()

    def reboot(self, *members: int) -> None:
        """Of the machines of dead members, which lose all but what was synced to their disks."""
        for member_index in members:
            shutil.rmtree(self.disk(member_index) / "member", ignore_errors=True)
            self._watermarks[member_index] = Watermark()

    @property
    def head_end_runs(self) -> bool:
        return self._head_end is not None

    def start_head_end(self) -> None:
        self._head_end = self._head_end or asyncio.create_task(bear_witness(self.cluster, self.witnessed))

    def kill_head_end(self, *, reboot: bool = False) -> None:
        if self._head_end:
            self._head_end.cancel()
        self._head_end = None
        if reboot:
            self.witnessed = Watermark()

    async def until_witness_is_trusted(self) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while self.witnessed.level is None:
                await asyncio.sleep(0.01)

    def log(self, member_index: int) -> Path:
        return self.folder / f"controller{member_index}.log"

    def pause(self, *members: int, paused: bool = True) -> None:
        self._signal(members, signal.SIGSTOP if paused else signal.SIGCONT)
        for member_index in members:
            self.members[member_index].paused = paused

    async def isolate(self, *members: int, isolated: bool = True) -> None:
        for member_index in members:
            self.members[member_index].isolated = isolated
            await self.members[member_index].order(Order(isolated=isolated))

    def remember_disks(self, *members: int) -> None:
        """For a later start with `disk="old"`."""
        running = [
            member_index
            for member_index in members
            if member_index in self.members and not self.members[member_index].paused
        ]
        self.pause(*running)
        for member_index in members:
            copy_disk(self.disk(member_index), self.folder / f"old{member_index}")
        self.pause(*running, paused=False)

    async def read(self, member_index: int) -> Answer:
        return await self.members[member_index].order(Order()) if member_index in self.members else NO_ANSWER

    async def swap(self, member_index: int, seen: StoreRead, commit: Commit) -> Answer:
        swap = SwapStore(seen.revision, Head(self.cluster.run_id, 1, member_index, commit.plan.epoch), commit)
        return (
            await self.members[member_index].order(Order(swap)) if member_index in self.members else NO_ANSWER
        )

    async def try_commit(self, member_index: int, mark: int = 0, rows: int = 1) -> Commit | None:
        """The next epoch, if the store acknowledges it."""
        if not isinstance(seen := await self.read(member_index), StoreRead):
            return None
        commit = commit_of(seen.head.epoch + 1 if seen.head else 1, mark, rows)
        return commit if isinstance(await self.swap(member_index, seen, commit), StoreSwapped) else None

    async def commit(self, member_index: int, mark: int = 0, rows: int = 1) -> Commit:
        async with asyncio.timeout(PATIENCE_S):
            while not (commit := await self.try_commit(member_index, mark, rows)):
                await asyncio.sleep(0.01)
        return commit

    async def outcome(self) -> Commit | str | None:
        """The newest commit that the store starts with, or else the line with which it stops."""
        while True:
            logs = "".join(map(Path.read_text, self.folder.glob("*.log")))
            if stop := re.search("(?:UserError|Unavailable): (.*)\n", logs):
                return stop[1]
            if isinstance(read := await self.read(self.all[-1]), StoreRead):
                return read.commit
            await asyncio.sleep(0.01)

    def _be(self, member_index: int, connection: socket.socket) -> None:
        sys.stderr = self.log(member_index).open("a", buffering=1)
        logging.root.handlers = []
        logging.basicConfig(level=logging.INFO, format="%(created).3f %(message)s")
        logging.getLogger("lanterncast.nodes.controller.store").setLevel(logging.DEBUG)
        try:
            store = Store(
                self.cluster,
                member_index,
                self.disk(member_index),
                self._watermarks[member_index],
                self.binary,
            )
            asyncio.run(_obey(store, connection))
        except Exception:
            logging.exception("member %d has failed", member_index)

    def _signal(self, members: tuple[int, ...], number: int) -> None:
        for member_index in members:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.members[member_index].pid, number)


@contextlib.asynccontextmanager
async def running_rig(
    folder: Path, count: int, binary: Path | None = None, absent: Container[int] = ()
) -> AsyncIterator[Rig]:
    rig = Rig(folder, count, binary)
    try:
        await rig.start(*(member_index for member_index in rig.all if member_index not in absent))
        rig.start_head_end()
        yield rig
    finally:
        rig.kill_head_end()
        rig.kill(*rig.members)
        for port in rig.ports:
            port.close()


async def _obey(store: Store, connection: socket.socket) -> None:
    orders, replies = await asyncio.open_connection(sock=connection)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(store.run())
        while True:
            order, reply = await receive(orders, Order), Reply()
            if order.isolated is not None:
                store.peers.isolated = order.isolated
            else:
                match await store.perform(order.swap or ReadStore()):
                    case StoreRead() as read:
                        reply.read = read
                    case StoreSwapped() as swapped:
                        reply.swapped = swapped
                    case StoreFailed() as failed:
                        reply.failed = failed
            replies.write(packed(reply))
