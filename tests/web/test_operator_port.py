import asyncio
import dataclasses
import http.client
import json
import re
import threading
import urllib.request
from unittest.mock import AsyncMock, Mock
from urllib.parse import quote

import pytest
from aiohttp import ClientSession, Fingerprint, web
from aiohttp.test_utils import make_mocked_request

from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import AccessPoint
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.protocol.net.config import Settings
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.web.front.certificate import Certificate
from lanterncast.tools.web.operator.guard import guard
from tests.viewers.rooftop import eventually
from tests.web.staged_run import StagedRun, front_port, serving

ODD_ID = "café/2 50%?#\r\nX: y"
CITY = generate_city(12)
MESH = dataclasses.replace(CITY, access_points=(*CITY.access_points, AccessPoint(ODD_ID, 3, 1)))
SECRET = "s" * 32
KILL = '{"do": "kill", "relays": ["r3"]}'
JSON = {"Content-Type": "application/json"}


@pytest.fixture
def run():
    return StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))


@pytest.fixture
def ask(run):
    def request(path, body=None, headers=None):
        connection = http.client.HTTPConnection(address.removeprefix("http://"))
        connection.request("POST" if body else "GET", path, body, headers or {})
        response = connection.getresponse()
        response.text = response.read().decode()
        connection.close()
        return response

    with serving(run, SECRET) as address:
        request.port = int(address.rpartition(":")[2])
        yield request


def test_status_says_when_the_run_is_counting(run, ask):
    run.first_frame, run.frame = None, 42
    assert json.loads(ask("/status").text).items() >= {"ready": False, "frame": 42, "epoch": 1}.items()
    run.first_frame = 0
    assert json.loads(ask("/status").text)["ready"] is True


def test_the_page_opens_on_a_lit_access_point():
    """W78."""
    hops = CITY.hops()
    far = max(CITY.access_points, key=lambda point: hops[point.relay]).relay
    mesh = dataclasses.replace(CITY, link_loss=tuple((pair, 0.7) for pair in sorted(CITY.links_at([far]))))
    with serving(StagedRun(mesh, find_plan(mesh, method="greedy-backbone")), SECRET) as address:
        opens_on = json.load(urllib.request.urlopen(f"{address}/page/mesh"))["opens_on"]
    assert mesh.access_points[opens_on].relay not in (far, *mesh.gateways)


def test_every_metric_of_release_0_1_is_still_given(ask):
    released = (
        "ready frames_total real_time_factor committed_epoch running_epoch leader controllers head_end_up "
        "relays links_cut collisions_total access_points_reachable access_points_short viewers "
        "lowest_rate_bytes_per_second worst_served_bytes_per_second longest_outage_seconds promise_broken"
    )
    assert set(released.split()) <= set(re.findall(r"# TYPE lanterncast_(\w+)", ask("/metrics").text))


def test_every_metric_is_declared_and_well_formed(ask):
    lines = ask("/metrics").text.splitlines()
    declared = [line.split()[2] for line in lines if line.startswith("# TYPE")]
    samples = [re.fullmatch(r'(\w+)(\{\w+="[\w -]+"\})? [\d.e+]+', line) for line in lines if line[0] != "#"]
    assert len(set(declared)) == len(declared) and {sample[1] for sample in samples} <= set(declared)
    assert 'lanterncast_relays{state="live"} 12.0' in lines


@pytest.mark.parametrize("door", ["watch", "view"])
def test_a_viewer_is_sent_to_the_relay_with_its_path_and_query_intact(run, ask, door):
    path = f"/{door}/{quote(ODD_ID, safe='')}?layers=2"
    run.address = "0.0.0.0", 4567
    response = ask(path, headers={"Host": "localhost:80"})
    assert (response.status, response.headers["Location"]) == (307, f"http://localhost:4567{path}")
    assert ask(f"/{door}/nowhere").status == 404
    run.do("kill", relays=["r3"])
    assert ask(path).status == 503


def test_an_action_is_a_scenario_event_and_a_bad_one_is_explained(run, ask):
    assert json.loads(ask("/actions", KILL, JSON).text)["relays"] == ["r3"]
    assert run.world.down_relays() == {3}
    refused = ask("/actions", KILL.replace("r3", "r99"), JSON)
    assert (refused.status, "'r99' is not in mesh" in refused.text) == (400, True)
    assert ask("/actions", "[", JSON).status == 400
    assert ask("/page/state?relay=12").status == 400


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({"Content-Type": "text/plain"}, 415),
        (JSON | {"Origin": "http://elsewhere.example"}, 403),
        (JSON | {"Origin": "null"}, 403),
        (JSON | {"Host": "localhost:1", "Origin": "http://localhost:2"}, 403),
        (JSON | {"Host": "rebound.example", "Origin": "http://rebound.example"}, 403),
        (JSON | {"X-Forwarded-For": "192.0.2.1"}, 401),
    ],
)
def test_other_sites_cannot_act(run, ask, headers, status):
    assert ask("/actions", KILL, headers).status == status
    assert run.world.down_relays() == set()


@pytest.mark.parametrize(
    ("secret", "offered", "status"),
    [
        (SECRET, "", 401),
        (SECRET, "Bearer wrong", 401),
        ("", "Bearer ", 401),
        (SECRET, f"Bearer {SECRET}", 200),
    ],
)
def test_beyond_loopback_anyone_may_look_but_only_the_credential_acts(run, secret, offered, status):
    async def visit():
        async with (
            front_port(run, "127.0.0.1", 0, secret, as_if_on="mesh.example") as port,
            ClientSession(f"http://127.0.0.1:{port}") as client,
        ):
            assert (await client.get("/status", headers={"Host": "mesh.example"})).status == 200
            return (
                await client.post("/actions", data=KILL, headers=JSON | {"Authorization": offered})
            ).status

    assert asyncio.run(visit()) == status
    assert bool(run.world.down_relays()) == (status == 200)


def test_the_same_port_takes_the_credential_over_tls_with_a_certificate_that_never_changes(run):
    """G1."""

    async def visit():
        pinned = Fingerprint(bytes.fromhex(Certificate("c" * 32).fingerprint))
        async with (
            front_port(run, "127.0.0.1", 0, SECRET, as_if_on="mesh.example") as port,
            ClientSession() as client,
        ):
            headers = JSON | {"Authorization": f"Bearer {SECRET}", "X-Forwarded-Proto": "http"}
            return [
                (
                    await client.post(
                        f"{scheme}://127.0.0.1:{port}/actions", data=KILL, headers=headers, ssl=pinned
                    )
                ).status
                for scheme in ("http", "https")
            ]

    assert asyncio.run(visit()) == [403, 200]


@pytest.mark.parametrize("offered", ["", f"Bearer {SECRET}"])
def test_in_the_clear_from_another_machine_the_credential_is_neither_asked_for_nor_taken(offered):
    """G1."""
    ends = {"peername": ("192.0.2.7", 50000), "sockname": ("192.0.2.1", 8800)}
    headers = JSON | {"Host": "mesh.example", "Authorization": offered}
    request = make_mocked_request("POST", "/actions", headers, transport=Mock(get_extra_info=ends.get))
    with pytest.raises(web.HTTPForbidden) as refusal:
        asyncio.run(guard(on_loopback=False, credential=SECRET)(request, AsyncMock()))
    assert "https://mesh.example/" in refusal.value.text


def test_g1_the_clusters_secret_does_not_act_and_is_not_the_pages_credential():
    with on_this_machine(MESH, 1, Settings(), "127.0.0.1", 0, None) as cluster:
        check = guard(on_loopback=False, credential=cluster.page_credential)

    def act(bearer):
        headers = JSON | {"Host": "mesh.example", "Authorization": f"Bearer {bearer}"}
        request = make_mocked_request("POST", "/actions", headers, sslcontext=Mock())
        return asyncio.run(check(request, AsyncMock(return_value="done")))

    assert act(cluster.page_credential) == "done"
    with pytest.raises(web.HTTPUnauthorized):
        act(cluster.secret)


def test_w18_the_page_admits_a_fault_in_its_sampling_and_outlives_it(run, ask):
    def label():
        return json.loads(ask("/status").text)["health"]["text"]

    run.ailments = Mock(side_effect=ZeroDivisionError)
    eventually(lambda: label() == "The page has lost track of the run")
    del run.ailments
    run.do("kill", controllers=[2])
    eventually(lambda: "Controller 2 down" in ask("/status").text)
    assert "lanterncast_monitor_up 1.0" in ask("/metrics").text


@pytest.mark.parametrize("slow", ["log.Log.sample", "port.status"])
def test_t56_the_conductors_loop_turns_however_long_the_pages_sums_take(run, monkeypatch, slow):
    began, turned, seen = threading.Event(), threading.Event(), []

    def until_it_has_turned(*_):
        began.set()
        seen.append(turned.wait(0 if seen else 20))
        return {}

    monkeypatch.setattr(f"lanterncast.tools.web.operator.{slow}", until_it_has_turned)

    async def conduct():
        async with front_port(run, "127.0.0.1", 0) as port:
            asking = asyncio.create_task(
                asyncio.to_thread(urllib.request.urlopen, f"http://127.0.0.1:{port}/status")
            )
            await asyncio.to_thread(began.wait, 60)
            turned.set()
            (await asking).close()

    asyncio.run(conduct())
    assert seen[0]


def test_a_busy_port_is_one_clear_line(run):
    async def listen_twice():
        async with front_port(run, "127.0.0.1", 0) as port, front_port(run, "127.0.0.1", port):
            pass

    with pytest.raises(UserError, match=r":\d+: Address already in use"):
        asyncio.run(listen_twice())


def test_the_first_status_that_says_ready_counts_nobody_dark_from_before(run, monkeypatch):
    monkeypatch.setattr("lanterncast.tools.web.operator.port.SAMPLE_S", 3600)
    lit, run.served, run.first_frame = run.served, [0] * len(run.served), None

    def status():
        with urllib.request.urlopen(f"{address}/status") as answer:
            return json.load(answer)

    with serving(run) as address:
        assert status()["dark_access_points"] == len(MESH.access_points)
        run.served, run.first_frame = lit, 0
        assert status().items() >= {"ready": True, "dark_access_points": 0}.items()
