"""One etcd process, and calls to it through its JSON gateway.

It listens only on Unix sockets in its controller's folder. To etcd, the socket of each other place is the
member there; it is really the socket of a tunnel (see `peers`).
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from lanterncast.nodes.controller.store.command import (
    CLIENT_SOCKET,
    blames_the_disk,
    etcd_arguments,
    etcd_environment,
)
from lanterncast.nodes.controller.store.disk import Disk
from lanterncast.protocol.net.processes import die_with_parent

Json = dict[str, Any]
"""In etcd's answers 64-bit numbers are strings, bytes are base64, and zeros and empty lists are left out."""


class EtcdError(Exception):
    """No answer, or an error for one. A write may still have happened."""


class Etcd:
    def __init__(self, process: asyncio.subprocess.Process, session: aiohttp.ClientSession) -> None:
        self._process = process
        self._session = session
        self._complaint = ""
        self.ended = asyncio.create_task(self._follow())
        self.post: Callable[[str, bytes], Awaitable[bytes]] = self.post_locally
        """Where calls go. See `borrowing`."""

    @property
    def last_words(self) -> str:
        return f"exit status {self._process.returncode}; last complaint: {self._complaint[:300] or 'none'}"

    @property
    def lacked_room(self) -> bool:
        return blames_the_disk(self._complaint)

    @property
    def was_too_old(self) -> bool:
        """A cluster takes on the version of its oldest member, and then admits none that is older."""
        return "incompatible with current running cluster" in self._complaint

    async def call(self, method: str, **request: object) -> Json:
        """Has no deadline of its own. etcd answers nothing until it has caught up with a leader."""
        if self.ended.done():
            raise EtcdError(f"{method}: etcd has ended")
        return msgspec.json.decode(await self.post(method, msgspec.json.encode(request)), type=Json)

    async def post_locally(self, method: str, body: bytes) -> bytes:
        try:
            async with self._session.post(f"http://etcd/v3/{method}", data=body) as response:
                answer = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"{method}: {error!r}") from error
        if not response.ok:
            raise EtcdError(f"{method}: {answer.decode(errors='replace')}")
        return answer

    async def _follow(self) -> None:
        assert self._process.stderr
        while line := await self._process.stderr.readline():
            with contextlib.suppress(msgspec.DecodeError):
                logged = msgspec.json.decode(line, type=Json)
                self._complaint = f"{logged.get('msg')} {logged.get('error', '')}".strip()
            if line.startswith((b"panic:", b"flag ", b"fatal error:")):
                words = line.decode(errors="replace").strip()
                if not self._complaint.startswith(words.removeprefix("panic: ")):  # The log also says why.
                    self._complaint = words
        await self._process.wait()


@contextlib.asynccontextmanager
async def running_etcd(
    binary: Path,
    disk: Disk,
    member_index: int,
    member_indices: Sequence[int],
    *flags: str,
    stretch: float = 1,
) -> AsyncIterator[Etcd]:
    """Ends in SIGKILL, which etcd must be able to bear anyway. The disk must have made room."""
    process = await asyncio.create_subprocess_exec(
        binary,
        *etcd_arguments(disk.scratch, member_index, member_indices, stretch),
        *flags,
        cwd=disk.sockets,
        env=etcd_environment(),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        limit=1 << 20,
        preexec_fn=die_with_parent,
    )
    connector = aiohttp.UnixConnector(disk.socket(CLIENT_SOCKET))
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
        etcd = Etcd(process, session)
        try:
            yield etcd
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await etcd.ended
