"""A controller's lines to the store's witnesses, the head-ends, which dial it."""

import asyncio
import contextlib
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Container

from lanterncast.nodes.controller.store.peers import Peers
from lanterncast.nodes.controller.store.roll import ANSWER_S
from lanterncast.nodes.controller.store.rules import testimony
from lanterncast.protocol.messages.store import Level, Testify, Testimony
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import packed, receive

ROUND_S = 0.05
"""After so long with no answer on a line, a witness is also asked by way of other nodes."""
HEARD_S = 0.6
"""How long it is awaited that way, and then counts as present."""


class _Line:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peers: Peers) -> None:
        self.closed = asyncio.Event()
        self._reader, self._writer, self._peers = reader, writer, peers
        self._turn = asyncio.Lock()

    async def ask(self, question: Testify) -> Testimony:
        """Raises `OSError` if there is no answer. A caller that gives up leaves the line in step."""
        [answer] = await asyncio.shield(asyncio.gather(self._exchange(question), return_exceptions=True))
        if isinstance(answer, BaseException):
            raise ConnectionError from answer
        return answer

    async def _exchange(self, question: Testify) -> Testimony:
        async with self._turn:
            if self.closed.is_set() or self._writer.is_closing():
                self.closed.set()
                raise ConnectionResetError
            try:
                async with asyncio.timeout(ANSWER_S * self._peers.stretch):
                    self._writer.write(packed(question))
                    answer: Testimony = await receive(self._reader, Testimony)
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
        self.send_round: Callable[[int, Testify], None] = lambda nonce, question: None
        """Asks the head-ends by any path that works. Give their answers to `hear_round`."""
        self._rounds: dict[int, asyncio.Queue[tuple[int, Testimony]]] = {}
        self._heard_s: dict[int, float] = {}

    @property
    def present(self) -> int:
        """How many there are now. A line is hung up when a question goes unanswered."""
        return sum(map(self._is_present, range(self.count)))

    def _is_present(self, member_index: int) -> bool:
        return (
            member_index in self._lines
            or time.monotonic() < self._heard_s.get(member_index, -HEARD_S) + HEARD_S
        )

    async def serve(self, label: str, connection: socket.socket) -> None:
        """`label` is the head-end's number."""
        member_index = int(label) if label.isdecimal() else 0
        if member_index >= self.count:
            connection.close()
            return
        if member_index in self._lines:
            self._lines[member_index].closed.set()
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sock=connection)
            with self._peers.cuttable(writer.transport):
                line = self._lines[member_index] = _Line(reader, writer, self._peers)
                async with self._dialled:
                    self._dialled.notify_all()
                await line.closed.wait()
                if self._lines.get(member_index) is line:
                    del self._lines[member_index]

    async def level(self) -> Level | None:
        """None unless each answers, and trusts its watermark. It also calls for those that have no line."""
        if len(self._lines) < self.count:
            self.send_round(0, Testify())
        answers = await asyncio.gather(
            *(self._ask(member_index, Testify()) for member_index in range(self.count))
        )
        return testimony([answer.level if answer else None for answer in answers])

    async def tell(self, level: Level) -> None:
        """Returns once one has risen, however long they stay away."""

        async def tell_one(member_index: int) -> None:
            while True:
                async with self._dialled:
                    await self._dialled.wait_for(lambda: member_index in self._lines)
                    line = self._lines[member_index]
                with contextlib.suppress(OSError):
                    await line.ask(Testify(level))
                    return

        async def tell_round() -> None:
            await asyncio.sleep(ROUND_S)
            await self._ask_round(Testify(level), range(self.count))

        await first_of(*map(tell_one, range(self.count)), tell_round())

    async def keep_trusted(self, own: Level | None, catch_up: Callable[[], Awaitable[Level]]) -> None:
        """For a member of a working store. Each watermark's name is heard before the catching up begins.

        One that is ahead even then is of a store that was deleted or put back, and would stop every founding.
        """
        for member_index in range(self.count):
            said = await self._ask(member_index, Testify())
            if said and (said.level is None or (own and said.level.revision > own.revision)):
                level = await catch_up()
                if said.level is None:
                    await self._ask(member_index, Testify(level, trusts=said.name))
                elif said.level.revision > level.revision:
                    await self._ask(member_index, Testify(forgets=said.name))

    def hear_round(self, nonce: int, member_index: int, answer: Testimony) -> None:
        if member_index not in self._lines:
            self._heard_s[member_index] = time.monotonic()
        if nonce in self._rounds:
            self._rounds[nonce].put_nowait((member_index, answer))

    async def _ask(self, member_index: int, question: Testify) -> Testimony | None:
        with contextlib.suppress(OSError):
            if member_index in self._lines:
                return await self._lines[member_index].ask(question)
            if self._is_present(member_index):
                return await asyncio.wait_for(self._ask_round(question, [member_index]), HEARD_S)
        return None

    async def _ask_round(self, question: Testify, member_indices: Container[int]) -> Testimony:
        """Only an answer to this very question counts, so it proves what a slow one on a line would."""
        nonce = secrets.randbits(62) + 1
        answers = self._rounds[nonce] = asyncio.Queue()
        try:
            while True:
                self.send_round(nonce, question)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(ROUND_S):
                        while (heard := await answers.get())[0] not in member_indices:
                            pass
                        return heard[1]
        finally:
            del self._rounds[nonce]
