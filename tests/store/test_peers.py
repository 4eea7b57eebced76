"""T17: a question costs one round trip, not also those of a new connection and its handshake."""

import asyncio
import socket

from lanterncast.nodes.controller.store.peers import AskStatus, Peers, Question
from lanterncast.protocol.net.transport import packed, receive


class Counted(Peers):
    """Every place answers True, once `may_answer` is set."""

    def __init__(self):
        super().__init__(None)
        self.may_answer, self.ends = asyncio.Event(), []

    async def _dial(self, member_index, name, within_s):
        near, far = socket.socketpair()
        reader, writer = await asyncio.open_connection(sock=far)
        self.ends.append((writer, asyncio.create_task(self._answer(reader, writer))))
        return near

    async def _answer(self, reader, writer):
        while not reader.at_eof() and await asyncio.gather(receive(reader, Question), return_exceptions=True):
            await self.may_answer.wait()
            writer.write(packed(True))

    async def ask_once(self):
        return await self.ask(1, AskStatus(), bool, 60)


def test_a_line_is_kept_for_the_next_question_even_if_the_asker_has_given_up():
    async def story():
        peers = Counted()
        impatient = asyncio.create_task(peers.ask_once())
        while not peers.ends:
            await asyncio.sleep(0)
        impatient.cancel()
        peers.may_answer.set()
        await asyncio.gather(*peers._exchanges)
        assert [await peers.ask_once() for _ in range(3)] == [True] * 3
        assert len(peers.ends) == 1

        peers.ends[0][0].transport.abort()  # The other controller restarts.
        peers.ends[0][1].cancel()
        assert await peers.ask_once()
        peers.isolated = True
        assert await Peers.ask(peers, 1, AskStatus(), bool, 60) is None

    asyncio.run(story())
