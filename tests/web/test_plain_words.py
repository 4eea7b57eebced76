"""What the page says of roofs that are new, removed, without a path or without an address, and its shares."""

import dataclasses
import json
import re
from urllib.request import Request, urlopen

import pytest

from lanterncast.cli.main import main
from lanterncast.model.actions import Action
from lanterncast.model.world import State
from lanterncast.record.shows import SourceState
from lanterncast.tools.web.operator import restoring
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.metrics import metrics_text
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.reasons import verdict
from tests.faults.test_order_client import with_roof
from tests.simulation.stories import running, sketch
from tests.simulation.test_maintenance import DIAMOND, document
from tests.web.staged_run import serving
from tests.web.test_changed_mesh import staged
from tests.web.test_operator_monitor import look, told, wait
from tests.web.test_private_map import get
from tests.web.test_report_pages import Page


def watched(mesh):
    monitor = Monitor(run := staged(mesh))
    wait(monitor, 1, log := Log(monitor))
    return run, monitor, log


def metric(monitor, name):
    return float(re.search(rf"^lanterncast_{name} (.*)", metrics_text(monitor), re.MULTILINE)[1])


def test_w1009_one_request_undoes_the_faults_and_nothing_else():
    filed = (((0, 1), 0.15), ((1, 2), 0.1), ((2, 3), 0.02))
    mesh = dataclasses.replace(DIAMOND, link_loss=filed, lesser_loss=(((2, 1), 0.01),))
    run = staged(mesh)
    run.do("drain", relays=["a"])
    run.do("kill", relays=["a", "d"])
    run.do("loss", rate=0.02, links=[("g", "a"), ("a", "c")], burst_ms=20)
    run.events.clear()
    with serving(run) as url:
        done = json.load(urlopen(Request(f"{url}/restore", b"{}", {"Content-Type": "application/json"})))
    assert (run.world.way_loss, run.world.way_bursts) == (mesh.way_loss, {})
    assert (run.world.down_relays(), run.world.drained) == ({1}, {1}) and not restoring.has_faults(run)
    assert {name for event in done for ends in event.get("links", ()) for name in ends} == {"g", "a", "c"}


def test_w1009_going_back_to_the_mesh_files_loss_is_logged_as_no_failure():
    run, monitor, log = watched(dataclasses.replace(DIAMOND, link_loss=(((0, 1), 0.15),)))
    run.do("loss", rate=0)
    wait(monitor, 1, log)
    for event in restoring.remedies(run):
        run._apply(event)
    wait(monitor, 1, log)
    assert told(log)[-1] == "Loss is as in the mesh file" and not log.costs()


def test_w1010_an_added_roof_is_starting():
    run, monitor, log = watched(DIAMOND)
    run.do("apply", mesh=with_roof(document(DIAMOND, points=[("tent", "n")]), "n", "d"))
    wait(monitor, 0.5, log)
    seen = look(monitor, log)
    assert (seen["health"]["text"], seen["dark"][0]["why"]) == ("1 starting on a new roof", "starting")
    assert (
        verdict(monitor, monitor.mesh.access_point_index["tent"]).reason
        == "Its roof, n, is new, and is starting."
    )


def test_w1154_an_added_roof_that_is_paused_is_down_and_not_starting():
    run, monitor, log = watched(DIAMOND)
    run.do("apply", mesh=with_roof(document(DIAMOND, points=[("tent", "n")]), "n", "d"))
    for verb in ("restart", "pause"):
        run.world.apply(Action(verb, relays=(run.world.mesh.relay_index["n"],)))
    wait(monitor, 0.5, log)
    assert look(monitor, log)["health"]["text"] == f"1 of {len(monitor.homes)} dark"


def test_w1008_w1010_the_report_tells_each_guarantee_and_a_new_roofs_start_as_they_were(tmp_path):
    with running(DIAMOND, tmp_path) as city:
        city.do("apply", mesh=with_roof(document(DIAMOND, points=[("tent", "n")]), "n", "d"))
        city.wait(7)
        for mbps in (1.2, 3.6, 0):
            city.do("guarantee", ap="at-d", least_mbps=mbps)
            city.wait(2)
    assert main(["report", str(tmp_path)]) == 0
    text = " ".join(Page(tmp_path / "report.html").texts)
    each = "1.2 Mbps, and had less for 0 s of 2; then 3.6 Mbps but asked for at most 2, and had less"
    assert f"at-d was guaranteed {each}" in text
    assert "joined the mesh, and had a first picture within" in text and "Who was dark" not in text
    assert "Base-only share" in text and "Frozen share" in text


@pytest.mark.parametrize("loss", [None, 0.9])
def test_w1011_roofs_that_never_had_a_path_hide_nothing(loss):
    mesh = sketch("gab", "bz" if loss else "yz")
    run, monitor, log = watched(dataclasses.replace(mesh, link_loss=(((2, 3), loss),) if loss else ()))
    pathless = 1 if loss else 2
    assert look(monitor, log)["health"] == {"state": "live", "text": f"Live, but for {pathless} with no path"}
    assert metric(monitor, "access_points_dark") == metric(monitor, "access_points_without_path") == pathless
    run.do("kill", relays=["b"])
    wait(monitor, 0.2, log)
    assert look(monitor, log)["health"] == {"state": "failing", "text": f"1 of {3 + pathless} dark"}
    run.source = SourceState("slate", 1, 0, 0)
    wait(monitor, 0.2, log)
    assert look(monitor, log)["health"]["text"] == "No source: viewers see a slate"


def test_w1017_after_a_removal_a_link_is_named_by_the_mesh_in_force():
    run, monitor, log = watched(DIAMOND)
    run.do("apply", mesh=document(DIAMOND, without="a"))
    run.losses = {(2, 3): 0.1, (1, 2): 0.3}
    run.belief = run.belief._replace(dead=frozenset({1}), cut=frozenset({(0, 1)}))
    wait(monitor, 0.2, log)
    assert re.findall(r'link_loss_ratio\{link="(.*)"', metrics_text(monitor)) == ["1-2"]
    assert look(monitor, log)["believed"] == {"dead": [], "dark": [], "cut": []}


def test_the_shares_count_only_reachable_time():
    """Of five access points, one is dark for 1 s, has the base layer for 2 s, and is down for 1 s."""
    run, monitor, log = watched(DIAMOND)
    for layers, seconds in ((0, 1), (1, 2), (3, 1)):
        run.served = [3, 3, 3, layers, 3]
        wait(monitor, seconds, log)
    run.do("kill", relays=["d"])
    wait(monitor, 1, log)
    assert run.world.relays[3] is State.DEAD
    assert metric(monitor, "base_only_share") == pytest.approx(3 / 29)
    assert metric(monitor, "frozen_share_p99") == pytest.approx(1 / 5)


def test_w1005_without_the_emulator_links_lead_to_the_roofs_and_an_unknown_address_is_no_dead_relay():
    run = staged(DIAMOND)
    run.viewer_address = {1: ("10.1.0.7", 8800)}.get
    with serving(run, has_real_roofs=True) as url:
        assert get(url, "/view/at-a", {})[0] == 307
        for path in ("/view/at-d", "/watch/at-d", "/hls/at-d/index.m3u8"):
            status, text = get(url, path, {})
            assert status == 404 and "network.json" in text and "not running" not in text
        named, all_of_them = (
            get(url, f"/links{query}", {})[1] for query in ("", "?address=192.168.1.1:8800")
        )
    assert re.findall("<p>(http.*?)</p>", named) == ["http://10.1.0.7:8800/view/at-a"]
    assert all_of_them.count("<svg") == 5 and "http://192.168.1.1:8800/view/at-d" in all_of_them


@pytest.mark.parametrize(
    ("failure", "text"),
    [
        ({"verb": "cut", "links": [["b", "c"]]}, "1 of 4 dark"),
        ({"verb": "loss", "links": [["b", "c"]], "rate": 1}, "1 of 4 dark"),
        ({"verb": "kill", "relays": ["b"]}, "2 of 4 dark"),
        ({"verb": "drain", "relays": ["b"]}, "1 dark for maintenance"),
    ],
)
def test_w1155_who_loses_the_way_round_a_drained_roof_is_dark_for_that_failure(failure, text):
    run, monitor, log = watched(sketch("gac", "gbc"))
    run.do("drain", relays=["a"])
    run.do(**failure)
    run.served[run.world.mesh.relay_index["c"]] = 0
    wait(monitor, 0.2, log)
    assert look(monitor, log)["health"]["text"] == text
