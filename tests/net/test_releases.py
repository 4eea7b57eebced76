"""T1026: two ends go on only if their releases speak some format in common."""

import asyncio
import socket
import sys
from types import SimpleNamespace

import pytest

from lanterncast.protocol.net import connections, releases, tls
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import dial_once, listen, serve
from lanterncast.protocol.net.releases import GREETING_BYTES, Release, WrongRelease, release_in

HOST = "127.0.0.2"
OURS = Release("1.0.0", 3, 4)
OTHERS = [
    (Release("0.9.0", 2, 3), True),
    (Release("1.1.0", 4, 6), True),
    (Release("0.8.0", 1, 2), False),
    (Release("2.0.0", 5, 5), False),
]


@pytest.fixture(autouse=True)
def ours(monkeypatch):
    for module in (connections, releases):
        monkeypatch.setattr(module, "own_release", lambda: OURS)


def call_with(opening):
    """Returns the answer, the names that were admitted, and the refusals."""
    admitted, refusals = [], []

    async def on_peer(name, connection):
        admitted.append(name)
        connection.close()

    async def story():
        listener = listen(Address(HOST, 0))
        serving = asyncio.create_task(serve(listener, "secret", on_peer, refusals.append))
        context = tls.context("secret", server=False)
        reader, writer = await asyncio.open_connection(*listener.getsockname(), ssl=context)
        writer.write(opening)
        answer = await reader.read()
        writer.close()
        serving.cancel()
        return answer

    return asyncio.run(story()), admitted, [str(refusal) for refusal in refusals]


def dial_one_that_answers(answer):
    async def respond(reader, writer):
        await reader.readexactly(GREETING_BYTES)
        writer.write(answer)

    async def story():
        async with await asyncio.start_server(
            respond, HOST, ssl=tls.context("secret", server=True)
        ) as server:
            (await dial_once(Address(*server.sockets[0].getsockname()), "secret", "head-end 1")).close()

    asyncio.run(story())


@pytest.mark.parametrize(("theirs", "fits"), OTHERS)
def test_a_caller_is_admitted_only_if_it_fits_and_learns_our_release_either_way(theirs, fits):
    answer, admitted, refusals = call_with(theirs.greeting + b"head-end 1@run".ljust(64))
    refusal = f"head-end 1 is refused, because it runs {theirs.version}, which cannot work with 1.0.0"
    assert (admitted, refusals) == ((["head-end 1@run"], []) if fits else ([], [refusal]))
    assert release_in(answer) == OURS


def test_a_caller_from_before_greetings_is_refused_by_name_and_given_no_answer():
    refusal = "head-end 1 is refused, because it runs 0.4.0 or earlier, which cannot work with 1.0.0"
    assert call_with(b"head-end 1@run".ljust(64)) == (b"", [], [refusal])


@pytest.mark.parametrize(("theirs", "fits"), [*OTHERS, (releases.BEFORE_GREETINGS, False)])
def test_a_caller_goes_on_only_with_a_listener_that_fits(theirs, fits):
    answer = b"\n" if theirs is releases.BEFORE_GREETINGS else theirs.greeting
    if fits:
        dial_one_that_answers(answer)
    else:
        with pytest.raises(WrongRelease, match=theirs.version):
            dial_one_that_answers(answer)


def test_a_relay_that_is_refused_says_why_and_waits_before_it_dials_again(monkeypatch, caplog):
    ours, theirs = socket.socketpair()
    theirs.sendall(Release("2.0.0", 5, 5).greeting)
    monkeypatch.setattr(connections, "_connect_beside", lambda *_: ours)
    monkeypatch.setattr(connections, "time", SimpleNamespace(sleep=sys.exit))
    connections._warn_once.cache_clear()
    with theirs, pytest.raises(SystemExit) as waited:
        connections.dial_blocking(Address(HOST, 1), "secret", "relay 1", near=True)
    assert waited.value.code == connections.REFUSED_S and "it runs 2.0.0, which cannot work" in caplog.text
