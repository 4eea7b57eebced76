"""G1006: beyond loopback, where the roofs stand is only for the operator."""

import http.client
import json
import re

import pytest

from lanterncast.cli.main import main
from lanterncast.tools.web.front.certificate import Certificate
from lanterncast.tools.web.front.quotas import Quota
from tests.simulation.test_maintenance import document
from tests.web.staged_run import serving
from tests.web.test_operator_port import MESH, SECRET, run  # noqa: F401

BEARER = {"Authorization": f"Bearer {SECRET}"}
PRIVATE = (
    "/mesh",
    "/mesh?installed",
    "/mesh?alteration",
    "/page/mesh",
    "/page/plan",
    "/page/state",
    "/drain",
)
DISGUISED = (
    "//mesh",
    "/%6desh",
    "/static/../mesh",
    "/static/%2e%2e/mesh",
    "/view/../mesh",
    "/status/../mesh",
)
ELSEWHERE = [({"as_if_on": "mesh.example"}, {}), ({}, {"X-Forwarded-Proto": "https"})]
"""A port that listens beyond loopback, and one on loopback behind a proxy."""


def get(address, path, headers):
    connection = http.client.HTTPConnection(address.removeprefix("http://"))
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    answer = response.status, response.read().decode()
    connection.close()
    return answer


@pytest.mark.parametrize(("where", "headers"), ELSEWHERE)
def test_a_stranger_reads_only_what_is_public(run, where, headers):  # noqa: F811
    run.address = "mesh.example", 9
    position = re.compile(r'"[xy]" ?:|"origin"')
    with serving(run, SECRET, **where) as address:
        for path in PRIVATE:
            assert [get(address, path, headers | more)[0] for more in ({}, BEARER)] == [401, 200], path
        assert position.search(get(address, "/mesh", headers | BEARER)[1])
        assert {get(address, path, headers)[0] for path in DISGUISED} == {404}
        for path in ("/", "/static/operator.js", "/status", "/metrics", "/alerts.yml", "/links"):
            status, text = get(address, path, headers)
            assert status == 200 and (path.endswith(".js") or not position.search(text)), path
        assert {get(address, path, headers)[0] for path in ("/view/ap0", "/hls/ap0/index.m3u8")} == {307}
        assert "Watch at ap0" in get(address, "/veiw/ap0", headers)[1]


@pytest.mark.parametrize(("where", "headers"), ELSEWHERE)
def test_in_a_flood_a_stranger_is_not_given_the_operators_last_answer(run, monkeypatch, where, headers):  # noqa: F811
    monkeypatch.setattr("lanterncast.tools.web.front.snapshots.SNAPSHOT_S", 3600)
    with serving(run, SECRET, **where) as address:
        assert [get(address, path, headers | BEARER)[0] for path in ("/mesh", "/status")] == [200, 200]
        monkeypatch.setattr(Quota, "take", lambda *_: False)
        assert [get(address, path, headers)[0] for path in ("/mesh", "/status")] == [503, 200]


def test_a_published_map_is_for_anybody(run):  # noqa: F811
    with serving(run, SECRET, "mesh.example", is_published=True) as address:
        assert {get(address, path, {})[0] for path in PRIVATE} == {200}


def test_apply_reads_the_mesh_with_its_credential(run, tmp_path):  # noqa: F811
    (tmp_path / "credential").write_text(SECRET)
    (tmp_path / "mesh.json").write_text(json.dumps(document(MESH, points=[("tent", "r3")])))
    keys = ["--credential", str(tmp_path / "credential"), "--pin", Certificate("c" * 32).pin]
    with serving(run, SECRET, "mesh.example") as address:
        main(["apply", str(tmp_path / "mesh.json"), "--url", address.replace("http:", "https:"), *keys])
    assert "tent" in run.world.mesh.access_point_index
