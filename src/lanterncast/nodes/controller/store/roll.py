"""Who is there: the status of each other controller, asked for only while this one needs to know."""

import asyncio
import time
from typing import Any

from lanterncast.nodes.controller.store.peers import AskStatus, Peers, Question
from lanterncast.nodes.controller.store.statuses import Status

POLL_S = 0.05
ANSWER_S = 1


class Roll:
    def __init__(self, peers: Peers, others: list[int]) -> None:
        self._peers = peers
        self._others = others
        self._answers: dict[int, tuple[float, Status]] = {}
        self._asking: dict[int, asyncio.Task[None]] = {}

    @property
    def stretch(self) -> float:
        return self._peers.stretch

    @property
    def answering(self) -> dict[int, Status]:
        stale = time.monotonic() - 2 * ANSWER_S * self.stretch
        return {
            member_index: status for member_index, (asked, status) in self._answers.items() if asked > stale
        }

    @property
    def stragglers(self) -> int:
        return sum(
            not self._asking[member_index].done()
            for member_index in self._asking.keys() - self.answering.keys()
        )

    async def ask_while_there(
        self, member_index: int, question: Question, shape: Any, within_s: float
    ) -> Any:
        """As `Peers.ask`, for an answer that may take long: gives up if that controller falls silent."""
        answer = asyncio.create_task(self._peers.ask(member_index, question, shape, within_s))
        try:
            while True:
                await asyncio.wait([answer], timeout=POLL_S)
                if answer.done():
                    return answer.result()
                if member_index not in await self.call():
                    return None
        finally:
            answer.cancel()

    async def call(self) -> dict[int, Status]:
        """Does not wait long for a silent controller, whose question stays open for a later call."""
        for member_index in self._others:
            if member_index not in self._asking or self._asking[member_index].done():
                self._asking[member_index] = asyncio.create_task(self._ask(member_index))
        if self._asking:
            await asyncio.wait(self._asking.values(), timeout=POLL_S)
        return self.answering

    def forget(self) -> None:
        for question in self._asking.values():
            question.cancel()
        self._asking.clear()
        self._answers.clear()

    async def _ask(self, member_index: int) -> None:
        asked = time.monotonic()
        if status := await self._peers.ask(member_index, AskStatus(), Status, ANSWER_S):
            self._answers[member_index] = asked, status
        else:
            self._answers.pop(member_index, None)
