"""The front port under more requests than the conductor should hear of."""

import asyncio
import socket
import time
from argparse import Namespace
from collections import Counter
from contextlib import ExitStack
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest
from aiohttp import ClientSession
from aiohttp.test_utils import make_mocked_request

from lanterncast.cli.remote import Remote
from lanterncast.model.errors import UserError
from lanterncast.model.world import State
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import listen
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.web.front import connection_limiter, door, pending_connections, quotas, snapshots
from lanterncast.tools.web.front.entrance import Entrance, Ways
from lanterncast.tools.web.front.process import door_to
from lanterncast.tools.web.operator import port as page
from tests.web.staged_run import StagedRun, serving

MESH = generate_city(12)
POINT = MESH.access_points[0].id


@pytest.fixture
def front():
    run = StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))
    run.address = ("127.0.0.1", 9)
    with serving(run) as url:
        run.port = urlsplit(url).port
        yield run


@pytest.fixture
def rationed(monkeypatch):
    """One request of each kind, and no more until the test is long over."""
    monkeypatch.setattr(quotas, "REQUESTS_PER_S", 0.001)
    monkeypatch.setattr(snapshots, "SNAPSHOT_S", 1000)


def ask(front, *pieces):
    with socket.create_connection(("127.0.0.1", front.port), 30) as peer:
        for piece in pieces:
            peer.sendall(piece.encode())
            time.sleep(0.1 * (len(pieces) > 1))
        return b"".join(iter(lambda: peer.recv(1 << 16), b"")).decode()


def get(front, path, method="GET", host="localhost"):
    return ask(front, f"{method} {path} HTTP/1.1\r\nHost: {host}\r\n\r\n")


@pytest.fixture
def shut(monkeypatch):
    """The first connection uses up the port's whole allowance."""
    monkeypatch.setattr(connection_limiter, "BURST", 0)
    monkeypatch.setattr(connection_limiter, "CONNECTIONS_PER_S", 0.001)


def test_past_its_rate_the_port_does_not_even_shake_hands_with_other_machines(front, shut, monkeypatch):
    monkeypatch.setattr(connection_limiter, "LOOPBACK", 0)
    with socket.create_connection(("127.0.0.1", front.port), 30) as earlier:
        assert get(front, f"/watch/{POINT}")[9:12] == "307"
        with pytest.raises(TimeoutError):
            socket.create_connection(("127.0.0.1", front.port), 0.3)
        earlier.sendall(b"GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert earlier.recv(12).endswith(b" 200")


def test_its_own_machine_gets_in_past_that_rate(front, shut):
    assert {get(front, f"/watch/{POINT}")[9:12] for _ in range(5)} == {"307"}


def test_a_try_that_was_ignored_gets_in_by_itself_later(front, monkeypatch):
    monkeypatch.setattr(connection_limiter, "LOOPBACK", 0)
    monkeypatch.setattr(connection_limiter, "BURST", 0)
    monkeypatch.setattr(connection_limiter, "CONNECTIONS_PER_S", 2)
    began_s = time.monotonic()
    assert [get(front, f"/watch/{POINT}")[9:12] for _ in range(3)] == ["307"] * 3
    assert time.monotonic() - began_s >= 1


def test_viewers_are_directed_however_many_there_are_and_a_flood_of_one_kind_spares_the_rest(front, rationed):
    """T15."""
    assert [get(front, f"/nothing/{n}")[9:12] for n in range(3)] == ["404", "503", "503"]
    assert {get(front, f"/watch/{POINT}")[9:12] for _ in range(300)} == {"307"}
    assert get(front, "/metrics")[9:12] == "200"


def test_a_crowd_whose_relay_is_dead_is_sent_to_wait_there_and_the_page_is_not(front, rationed):
    """T15."""
    front.do("kill", relays=[MESH.relays[MESH.access_points[0].relay].id])
    assert [get(front, f"/watch/{POINT}")[9:12] for _ in range(3)] == ["503", "307", "307"]
    assert get(front, f"/view/{POINT}")[9:12] == "503"


def test_the_relays_of_a_machine_that_is_away_keep_their_addresses_until_it_is_back():
    whole = Ways({0: ("near", 1), 1: ("far", 2)})
    parted = Ways({0: ("near", 1)}, {1: State.PAUSED}).after(whole)
    assert parted == Ways(whole.addresses, {1: State.DEAD})
    assert whole.after(parted) == whole


def test_past_its_ration_the_status_comes_from_a_snapshot_but_never_for_a_foreign_name(front, rationed):
    front.frame = 41
    assert '"frame":41' in get(front, "/status")
    front.frame = 42
    assert '"frame":41' in get(front, "/status?again")
    assert get(front, "/status", "HEAD").endswith("\r\n\r\n")
    assert get(front, "/status", host="rebound.example")[9:12] == "503"


def test_a_request_that_comes_in_pieces_gets_the_same_answer(front):
    pieces = f"GET /watch/{POINT}?layers=2 HT", "TP/1.1\r\nHost: localhost\r\n\r\n"
    location = f"Location: http://127.0.0.1:9/watch/{POINT}?layers=2\r\n"
    assert location in ask(front, *pieces) and location in ask(front, "".join(pieces))
    assert get(front, f"/watch/{POINT}", host="rebound.example")[9:12] == "403"


def test_those_who_ask_together_cost_the_conductor_few_answers(front, monkeypatch):
    """T15."""
    made, status = Counter(), page.status
    monkeypatch.setattr(page, "status", lambda *args: made.update(["status"]) or status(*args))

    async def crowd():
        lines = await asyncio.gather(*(asyncio.open_connection("127.0.0.1", front.port) for _ in range(150)))
        for _, writer in lines:
            writer.write(b"GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        answers = [await reader.read() for reader, _ in lines]
        for _, writer in lines:
            writer.close()
        return answers

    assert all(b'"ready":true' in answer for answer in asyncio.run(crowd()))
    assert made["status"] < 75


def test_idle_connections_give_way_to_newer_ones(front, monkeypatch):
    """G2."""
    monkeypatch.setattr(door, "MAX_OPEN", 2)
    with socket.create_connection(("127.0.0.1", front.port), 30) as idle:
        idle.sendall(b"GET /sta")
        assert [get(front, "/status")[9:12] for _ in range(3)] == ["200"] * 3
        assert idle.recv(1) == b""


@pytest.fixture
def overflowing(monkeypatch):
    """The kernel hands over silent connections at once, as it does when its queue is full of them."""
    monkeypatch.setattr(door, "SILENT_S", 0)


def test_a_request_that_lags_behind_its_connection_is_rationed_as_what_it_is(overflowing, front, rationed):
    """T57."""
    paths = {f"/watch/{POINT}": b"307", "/metrics": b"200", "/nothing": b"503"}
    with ExitStack() as stack:
        peers = [stack.enter_context(socket.create_connection(("127.0.0.1", front.port), 30)) for _ in paths]
        assert get(front, "/nothing")[9:12] == "404"  # It is accepted after them.
        for peer, (path, status) in zip(peers, paths.items(), strict=True):
            peer.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            assert peer.recv(12)[9:] == status


def test_silent_connections_give_way_to_newer_ones(overflowing, front, monkeypatch):
    monkeypatch.setattr(pending_connections, "MAX_SILENT", 1)
    address = "127.0.0.1", front.port
    with socket.create_connection(address, 30) as older, socket.create_connection(address, 30) as newer:
        assert older.recv(12).endswith(b" 503")
        newer.sendall(b"GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert newer.recv(12).endswith(b" 200")


def test_g7_sheets_of_links_do_not_queue_without_bound():
    async def ask_together():
        entrance = Entrance(MESH, Ways, "127.0.0.1")
        request = make_mocked_request(
            "GET", "/links", {"Host": "localhost"}, transport=Mock(get_extra_info={}.get)
        )
        return await asyncio.gather(*(entrance._sheet(request) for _ in range(50)))

    assert Counter(answer.status for answer in asyncio.run(ask_together())) == {200: 4, 503: 46}


def test_a_mangled_request_leaves_nothing_in_the_log(front, caplog):
    """G2."""
    assert ask(front, "GET / HTTP/1.1\r\nno colon\r\n\r\n")[9:12] == "400"
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


def test_status_is_json_even_while_the_conductor_is_out_of_reach():
    """W25: programs poll it for `ready` from the moment that they start a run."""

    async def refused():
        raise ConnectionRefusedError

    async def poll():
        with listen(Address("127.0.0.1", 0)) as listener:
            serving = asyncio.create_task(door_to(MESH, Ways, refused, "127.0.0.1", "").serve(listener))
            async with ClientSession(f"http://127.0.0.1:{listener.getsockname()[1]}") as client:
                status = await (await client.get("/status")).json()
            serving.cancel()
            await asyncio.wait([serving])
        return status

    starting = {"ready": False, "frame": 0, "epoch": 0, "dark_access_points": len(MESH.access_points)}
    assert asyncio.run(poll()).items() >= starting.items()


def test_w2780_a_page_of_real_roofs_that_is_starting_calls_nobody_dark_and_commands_say_so_in_words():
    async def refused():
        raise ConnectionRefusedError

    async def ask():
        with listen(Address("127.0.0.1", 0)) as listener:
            door = door_to(MESH, Ways, refused, "127.0.0.1", "", has_real_roofs=True)
            serving, url = (
                asyncio.create_task(door.serve(listener)),
                f"http://127.0.0.1:{listener.getsockname()[1]}",
            )
            async with ClientSession(url) as client:
                status = await (await client.get("/status")).json()
            with pytest.raises(UserError, match=r"^the page at \S+ does not know how the network stands"):
                await asyncio.to_thread(Remote(Namespace(url=url, pin=None, credential=None)).get, "/status")
            serving.cancel()
            await asyncio.wait([serving])
        return status

    status = asyncio.run(ask())
    assert (status["dark_access_points"], status["unknown_access_points"]) == (0, len(MESH.access_points))
