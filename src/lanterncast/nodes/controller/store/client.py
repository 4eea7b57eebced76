"""Reads and swaps, through one etcd member.

Invariant: nothing leaves this module until it is *settled*, which is more than committed. etcd only puts the
writes in order, and syncs nothing. A revision is settled once a majority of controllers have it on their
disks and it has been announced, so that a later founding can tell whether it has it.

No method has a deadline; callers set their own.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable

import msgspec

from lanterncast.nodes.controller.effects import StoreFailed, StoreRead, StoreSwapped, SwapStore
from lanterncast.nodes.controller.store import keys, parts
from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError, Json
from lanterncast.nodes.controller.store.keys import Contents, Entry, Version

FIRST_REPEAT_S = (0.05, 0.3)
"""A write is first repeated after twice the time that the last one took, within these bounds."""
REPEAT_GROWTH = 1.2
SLOWEST_BYTES_PER_S = 2e6
"""A large write is given longer, or its repeats would be what holds it up."""


class Client:
    def __init__(self, etcd: Etcd, settle: Callable[[int], Awaitable[None]]) -> None:
        self._etcd = etcd
        self._settle = settle
        self._base_revision = 0
        self._write_s = 0.0
        self._settled: Version | None = None
        self._last_read = StoreRead(0, None, None)

    async def seed(self, contents: Contents, base_revision: int, member_count: int) -> None:
        """Fills a newly founded cluster. Every founder tries, and only the first has any effect."""
        if not await self._range(keys.REVISION):
            seed = keys.rebased(contents, base_revision, member_count)
            await self._write(
                "kv/txn",
                compare=[{"key": keys.REVISION, "target": "VERSION", "version": 0}],
                success=list(parts.puts(seed)),
            )

    async def open(self) -> None:
        """For a cluster that has been seeded."""
        self._base_revision = int((await self._range(keys.BASE_REVISION))[keys.BASE_REVISION])

    async def catch_up(self) -> int:
        """Settles a revision no lower than any that was committed before this call."""
        await self.barrier()
        version = await self._version()
        return version.revision if version else 0

    async def read(self) -> StoreRead:
        version = await self._version()
        if version and version.revision != self._last_read.revision:
            head, commit = version.head, self._last_read.commit
            if commit is None or commit.plan.epoch != head.epoch:
                entries = await self._entries(head.epoch, head.epoch)
                if head.epoch and not entries:
                    raise EtcdError(f"epoch {head.epoch} is no longer kept")
                commit = entries[0].commit() if entries else None
            self._last_read = StoreRead(version.revision, head, commit, await self._old_generation(version))
        return self._last_read

    async def entries_after(self, epoch: int) -> list[Entry]:
        version = await self._version()
        if version is None or version.head.epoch <= epoch:
            return []
        return await self._entries(epoch + 1, version.head.epoch)

    async def swap(self, swap: SwapStore, entry: Entry | None) -> StoreSwapped | StoreFailed:
        """`entry` is that of its commit."""
        is_known = self._settled and self._settled.revision >= swap.revision
        before = self._settled if is_known else await self._version()
        swap_id = os.urandom(keys.SWAP_ID_BYTES) + b"%d" % (
            await self._old_generation(before) if before else 0
        )
        version = Version(max(swap.revision + 1, self._base_revision), swap.head, swap_id)
        written = msgspec.msgpack.encode(version)
        changes = list(parts.puts({keys.REVISION: b"%d" % version.revision, keys.HEAD: written}))
        if entry:
            kept_from = keys.epoch_key(max(entry.epoch - keys.KEPT_EPOCHS + 1, 0))
            changes += [
                *parts.puts({keys.epoch_key(entry.epoch): msgspec.msgpack.encode(entry)}),
                {"request_delete_range": {"key": keys.epoch_key(0), "range_end": kept_from}},
            ]
        answer, attempts = await self._write(
            "kv/txn",
            compare=[{"key": keys.REVISION, "target": "VALUE", "value": b"%d" % swap.revision}],
            success=changes,
            failure=[{"request_range": {"key": keys.HEAD}}],
        )
        if not answer.get("succeeded"):
            found = parts.joined(answer["responses"][0].get("response_range", {}).get("kvs", []))
            if found.get(keys.HEAD) != written:
                return StoreFailed(refused=attempts == 1)
        await self._note_settled(version)
        return StoreSwapped(version.revision)

    async def barrier(self) -> None:
        """Returns once the member has applied all that was committed before, and has a majority."""
        await self._write("kv/deleterange", key=b"nothing")

    async def _version(self) -> Version | None:
        """The member's own, which may lag: a linearizable read can stall for seconds after an election."""
        if value := (await self._range(keys.HEAD)).get(keys.HEAD):
            version = msgspec.msgpack.decode(value, type=Version)
            if self._settled is None or self._settled.revision < version.revision:
                await self._note_settled(version)
        return self._settled

    async def _old_generation(self, version: Version) -> int:
        """A founding renumbers the last revision, so then the ancestry says when it was written."""
        if digits := version.swap_id[keys.SWAP_ID_BYTES :]:
            return int(digits)
        past = (*keys.ancestry_of(await self._range(keys.ANCESTRY)), version.revision)
        return max((keys.generation_of(n) for n in past if n % keys.REVISIONS_PER_GENERATION), default=0)

    async def _note_settled(self, version: Version) -> None:
        await self._settle(version.revision)
        if self._settled is None or self._settled.revision < version.revision:
            self._settled = version

    async def _entries(self, first_epoch: int, last_epoch: int) -> list[Entry]:
        found = await self._range(keys.epoch_key(first_epoch), keys.epoch_key(last_epoch + 1))
        return [msgspec.msgpack.decode(value, type=Entry) for value in found.values()]

    async def _range(self, key: bytes, end: bytes = b"") -> Contents:
        return (await parts.read_range(self._etcd, key, end))[0]

    async def _write(self, method: str, **request: object) -> tuple[Json, int]:
        """The first answer, and how many attempts were made.

        A write that reaches a dying leader hangs for over 5 s, so it is sent again, and again. The earlier
        attempts stay open, since on a busy machine they are merely slow.
        """
        attempts: list[asyncio.Task[None]] = []
        patience_s = min(max(2 * self._write_s, FIRST_REPEAT_S[0]), FIRST_REPEAT_S[1])
        patience_s += len(msgspec.msgpack.encode(request)) / SLOWEST_BYTES_PER_S
        answered: asyncio.Future[Json] = asyncio.get_running_loop().create_future()

        async def attempt() -> None:
            began = time.monotonic()
            with contextlib.suppress(EtcdError):
                answer = await self._etcd.call(method, **request)
                if not answered.done():
                    self._write_s = time.monotonic() - began
                    answered.set_result(answer)

        try:
            while not answered.done():
                if self._etcd.ended.done():
                    raise EtcdError("the member has ended")
                attempts.append(asyncio.create_task(attempt()))
                await asyncio.wait([answered], timeout=patience_s)
                patience_s *= REPEAT_GROWTH
            return answered.result(), len(attempts)
        finally:
            for unanswered in attempts:
                unanswered.cancel()


async def changes_in(etcd: Etcd, since: int) -> tuple[Contents, int]:
    """What a member holds that is newer than etcd's own revision `since`, settled or not, and its latest."""
    return await parts.read_range(etcd, b"\0", b"\0", since)
