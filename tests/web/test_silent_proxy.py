"""G2013: a proxy on the page's own machine that sets no forwarding header."""

import json
import os
import socket

import pytest

from lanterncast.planner.search.first_plan import find_plan
from lanterncast.system.peer_users import is_own_users
from lanterncast.tools.maps.generate import generate_city
from tests.web.staged_run import StagedRun, serving

MESH, SECRET, NOBODY = generate_city(12), "s" * 32, 65534
KILL = json.dumps({"do": "kill", "relays": ["r3"]})
AS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a socket to another user")


def status_of(port, line, user, credential=""):
    body = KILL * line.startswith("POST")
    head = f"Host: 127.0.0.1:{port}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    head += f"Authorization: Bearer {credential}\r\n" * bool(credential)
    with socket.socket() as proxy:
        os.fchown(proxy.fileno(), user, -1)
        proxy.connect(("127.0.0.1", port))
        proxy.sendall(f"{line}\r\n{head}\r\n{body}".encode())
        return int(proxy.recv(100).split()[1])


@pytest.mark.parametrize(
    ("version", "user"),
    [("HTTP/1.0", os.geteuid()), pytest.param("HTTP/1.1", NOBODY, marks=AS_ROOT)],
    ids=["as nginx asks", "as another user"],
)
def test_whoever_comes_through_it_needs_the_credential(version, user):
    with serving(run := StagedRun(MESH, find_plan(MESH, method="greedy-backbone")), SECRET) as address:
        port = int(address.rpartition(":")[2])
        asked = ("GET /status", "GET /mesh", "POST /actions")
        assert [status_of(port, f"{words} {version}", user) for words in asked] == [200, 401, 401]
        assert not run.world.down_relays()
        assert status_of(port, "GET /mesh HTTP/1.1", os.geteuid()) == 200
        assert status_of(port, f"POST /actions {version}", user, SECRET) == 200


def test_one_that_has_hung_up_is_nobodys():
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = socket.create_connection(server.getsockname())
        with server.accept()[0] as served:
            ends = served.getsockname(), served.getpeername()
            assert is_own_users(*ends)
            client.close()
            assert not is_own_users(*ends)


@pytest.mark.xfail(strict=True, reason="G2013: such a proxy sends exactly what a local program does")
def test_so_does_whoever_comes_through_one_that_runs_as_the_pages_user_and_speaks_http_1_1():
    with (
        serving(StagedRun(MESH, find_plan(MESH, method="greedy-backbone")), SECRET) as address,
        socket.create_server(("127.0.0.1", 0)) as proxy,
        socket.create_connection(proxy.getsockname()) as stranger,
        socket.create_connection(("127.0.0.1", port := int(address.rpartition(":")[2]))) as onward,
    ):
        stranger.sendall(f"GET /mesh HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n\r\n".encode())
        with proxy.accept()[0] as inward:
            onward.sendall(inward.recv(1000))
        assert onward.recv(100).split()[1] == b"401"
