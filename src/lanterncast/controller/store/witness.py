"""A controller's lines to the store's witnesses, the head-ends, which dial it."""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import Awaitable, Callable

from lanterncast.controller.store.peers import Peers
from lanterncast.controller.store.roll import ANSWER_S
from lanterncast.controller.store.rules import testimony
from lanterncast.net.processes import first_of
from lanterncast.net.transport import packed, receive
from lanterncast.wire.store import Level, Testify

ROUND_S = 0.05
"""After so long with no answer on a line, a witness is also asked by way of other nodes."""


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


class Witnesses:
    def __init__(self, peers: Peers, count: int) -> None:
        self.count = count
        self._peers = peers
        self._lines: dict[int, _Line] = {}
        self._dialled = asyncio.Condition()
        self.send_round: Callable[[int, Level], None] = lambda nonce, level: None
        """Asks the head-ends to rise, by any path that works. Give their answers to `hear_risen`."""
        self._awaited: dict[int, asyncio.Event] = {}
        self._answered = False

    @property
    def present(self) -> int:
        """How many there are now. A line is hung up when a question goes unanswered."""
        return len(self._lines)

    async def serve(self, label: str, connection: socket.socket) -> None:
        """`label` is the head-end's number."""
        seat = int(label) if label.isdecimal() else 0
        if seat >= self.count:
            connection.close()
            return
        if seat in self._lines:
            self._lines[seat].closed.set()
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sock=connection)
            with self._peers.cuttable(writer.transport):
                line = self._lines[seat] = _Line(reader, writer)
                async with self._dialled:
                    self._dialled.notify_all()
                await line.closed.wait()
                if self._lines.get(seat) is line:
                    del self._lines[seat]

    async def level(self) -> Level | None:
        """None unless each answers, and trusts its watermark."""

        async def ask(seat: int) -> Level | None:
            with contextlib.suppress(OSError):
                return await self._lines[seat].ask(Testify()) if seat in self._lines else None
            return None

        return testimony(await asyncio.gather(*map(ask, range(self.count))))

    async def tell(self, level: Level) -> None:
        """Returns once one has risen, however long they stay away."""

        async def tell_one(seat: int) -> None:
            while True:
                async with self._dialled:
                    await self._dialled.wait_for(lambda: seat in self._lines)
                    line = self._lines[seat]
                with contextlib.suppress(OSError):
                    await line.ask(Testify(level))
                    return

        async def keep_sending_round() -> None:
            while True:
                await asyncio.sleep(ROUND_S)
                self.send_round(nonce, level)

        # Only an answer to this very question counts, so it proves what a slow one on a line would.
        nonce = secrets.randbits(62)
        risen = self._awaited[nonce] = asyncio.Event()
        try:
            await first_of(*map(tell_one, range(self.count)), keep_sending_round(), risen.wait())
        finally:
            del self._awaited[nonce]

    def can_be_told(self) -> bool:
        """For the operator. Without a line, it goes by whether the last call's question was answered."""
        answered, self._answered = self._answered, False
        if not self.present:
            self.send_round(0, Level())
        return answered or self.present > 0

    def hear_risen(self, nonce: int) -> None:
        self._answered = True
        if risen := self._awaited.get(nonce):
            risen.set()

    async def keep_trusted(self, catch_up: Callable[[], Awaitable[Level]]) -> None:
        """The line is older than the catching up, and the witness's watermark is older than the line."""
        for line in list(self._lines.values()):
            with contextlib.suppress(OSError):
                if await line.ask(Testify()) is None:
                    await line.ask(Testify(await catch_up(), complete=True))
