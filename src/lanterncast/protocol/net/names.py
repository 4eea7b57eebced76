"""The addresses of the cluster's machines.

A name is looked up each time that it is used, since a replacement machine may have taken it. If the name
server fails or is slow, the last answer stands. A child process inherits those answers.

Invariant: an old answer costs time and nothing else, since each role has its own port and demands the secret.
"""

import asyncio
import itertools
import os
import socket
import threading
import time
from collections.abc import Iterable
from concurrent import futures
from contextlib import suppress
from typing import Any, NamedTuple

from lanterncast.protocol.net.config import LOOPBACK, Address

PROMPT_S = 0.1
"""A name with a known address waits no longer for a new one. A later answer serves the next caller."""
LEARNING_S = 1
RELEARNING_ROUNDS = 10

Place = tuple[socket.AddressFamily, Any]
"""What a socket is made with, and bound or connected to."""


class _Question(NamedTuple):
    answer: futures.Future[list[Place]]
    asked_s: float


_known: dict[str, list[Place]] = {}
_questions: dict[str, _Question] = {}
"""One at a time for each name, however often it is dialled while the name server is silent."""
os.register_at_fork(after_in_child=_questions.clear)


def learn(hosts: Iterable[str]) -> None:
    """Call before forking, so that a child that starts while the name server is away knows these."""
    futures.wait([_ask(host).answer for host in set(hosts)], LEARNING_S)


async def keep_learning(hosts: Iterable[str]) -> None:
    """Until cancelled, for a process that goes on forking. What its children find dies with them."""
    wanted = set(hosts)
    for turn in itertools.count(1):
        await asyncio.sleep(LEARNING_S)
        for host in wanted - _known.keys() if turn % RELEARNING_ROUNDS else wanted:
            _ask(host)


def places_blocking(address: Address) -> list[Place]:
    """Raises `OSError` or `UnicodeError` for a name that has never been found."""
    if address.host == LOOPBACK:  # Asking would cost each relay 0.3 MB.
        return [(socket.AF_INET, (LOOPBACK, address.port))]
    question = _ask(address.host)
    futures.wait([question.answer], _patience_s(address.host, question))
    return _places(address, question)


async def places(address: Address) -> list[Place]:
    """As `places_blocking`."""
    question = _ask(address.host)
    if not question.answer.done():
        with suppress(OSError):
            await asyncio.wait_for(asyncio.wrap_future(question.answer), _patience_s(address.host, question))
    return _places(address, question)


def _patience_s(host: str, question: _Question) -> float | None:
    return max(0, question.asked_s + PROMPT_S - time.monotonic()) if host in _known else None


def _places(address: Address, question: _Question) -> list[Place]:
    found = _known.get(address.host) or question.answer.result()
    return [(family, (place[0], address.port, *place[2:])) for family, place in found]


def _ask(host: str) -> _Question:
    if (question := _questions.get(host)) and not question.answer.done():
        return question
    question = _questions[host] = _Question(futures.Future(), time.monotonic())
    question.answer.set_running_or_notify_cancel()  # One caller that gives up must not end it for the rest.

    def look_up(flags: int = 0) -> None:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM, flags=flags)
        _known[host] = [(family, place) for family, *_, place in found]
        question.answer.set_result(_known[host])

    def ask_server() -> None:
        try:
            look_up()
        except (OSError, UnicodeError) as error:
            question.answer.set_exception(error)

    try:
        look_up(socket.AI_NUMERICHOST)
    except (OSError, UnicodeError):
        threading.Thread(target=ask_server, daemon=True).start()
    return question
