"""E2066: what the page of a network over plain IP links to, and logs."""

import re

from aiohttp.test_utils import make_mocked_request

from lanterncast.cli.main import main
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.tools.web.front.entrance import Entrance
from lanterncast.tools.web.operator.process import Page
from tests.web.test_operator_monitor import told, wait
from tests.web.test_plain_words import DIAMOND, watched
from tests.web.test_real_roofs import OVER_IP


def test_its_player_is_sent_to_the_roofs_backhaul_address_which_is_never_printed(tmp_path):
    (tmp_path / "mesh.json").write_bytes(mesh_json(OVER_IP))
    lines = (f"{site.id} 192.0.2.{at + 1}:9000" for at, site in enumerate(OVER_IP.relays))
    (tmp_path / "addresses.txt").write_text("\n".join(lines))
    options = f"--out {tmp_path}/net --addresses {tmp_path}/addresses.txt --head-end studio --controllers a"
    assert main(["setup", f"{tmp_path}/mesh.json", *options.split()]) == 0
    mesh = load_mesh(tmp_path / "net/mesh.json")
    page = Page(CabledNodes(tmp_path / "net", mesh).cluster, mesh, tmp_path / "net")
    entrance = Entrance(
        mesh, lambda: page._ways, "127.0.0.1", has_real_roofs=True, by_backhaul=lambda: page._by_backhaul
    )
    point = mesh.access_points[-1]
    answer = entrance.quick_answer(f"/view/{point.id}", "embed=1", "localhost", {}, str).decode()
    assert (
        re.search("Location: (.*)\r", answer)[1]
        == f"http://192.0.2.{point.relay + 1}:9000/view/{point.id}?embed=1"
    )
    assert "192.0.2" not in "".join(entrance._parts_of_sheet(make_mocked_request("GET", "/links")))


def test_a_notice_is_logged_as_one_and_not_as_an_epoch_that_changed_nothing():
    run, monitor, log = watched(DIAMOND)
    run.is_emulated, run.take_events = False, tuple
    wait(monitor, 2, log)
    before = len(told(log))
    for order in (
        {"text": {"en": "Go"}, "seconds": 60, "aps": ["at-a", "at-d"]},
        {"text": {}, "aps": ["at-d"]},
    ):
        run.do("notice", **order)
        run.commit(run.commits[-1])
        wait(monitor, 1, log)
    assert told(log)[before:] == [
        "Ordered: a notice for 60 s at at-a, at-d",
        "Ordered: withdraw the notices at at-d",
    ]
