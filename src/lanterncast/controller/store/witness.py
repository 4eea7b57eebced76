"""A controller's line to the store's witness, the head-end, which dials it."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable

from lanterncast.controller.store.peers import Peers
from lanterncast.controller.store.roll import ANSWER_S
from lanterncast.net.transport import packed, receive
from lanterncast.wire.store import Level, Testify


class _Line:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.closed = asyncio.Event()
        self._reader, self._writer = reader, writer
        self._turn = asyncio.Lock()

    async def ask(self, question: Testify) -> Level | None:
        """Raises `OSError` if there is no answer. A caller that gives up leaves the line in step."""
        [answer] = await asyncio.shield(asyncio.gather(self._exchange(question), return_exceptions=True))
        if isinstance(answer, BaseException):
            raise ConnectionError from answer
        return answer

    async def _exchange(self, question: Testify) -> Level | None:
        async with self._turn:
            if self.closed.is_set() or self._writer.is_closing():
                self.closed.set()
                raise ConnectionResetError
            try:
                async with asyncio.timeout(ANSWER_S):
                    self._writer.write(packed(question))
                    answer: Level | None = await receive(self._reader, Level | None)
                    return answer
            except OSError:
                self.closed.set()
                raise


class Witness:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._line: _Line | None = None
        self._dialled = asyncio.Event()

    @property
    def is_there(self) -> bool:
        """A line is hung up when a question goes unanswered."""
        return self._line is not None

    async def serve(self, connection: socket.socket) -> None:
        if self._line:
            self._line.closed.set()
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sock=connection)
            with self._peers.cuttable(writer.transport):
                line = self._line = _Line(reader, writer)
                self._dialled.set()
                await line.closed.wait()
                if self._line is line:
                    self._line = None
                    self._dialled.clear()

    async def level(self) -> Level | None:
        """None unless it answers, and trusts its watermark."""
        with contextlib.suppress(OSError):
            return await self._line.ask(Testify()) if self._line else None
        return None

    async def tell(self, level: Level) -> None:
        """Returns once it has risen, however long it stays away."""
        while True:
            await self._dialled.wait()
            with contextlib.suppress(OSError):
                if self._line:
                    await self._line.ask(Testify(level))
                    return

    async def keep_trusted(self, catch_up: Callable[[], Awaitable[Level]]) -> None:
        """The line is older than the catching up, and the witness's watermark is older than the line."""
        with contextlib.suppress(OSError):
            if (line := self._line) and await line.ask(Testify()) is None:
                await line.ask(Testify(await catch_up(), complete=True))
