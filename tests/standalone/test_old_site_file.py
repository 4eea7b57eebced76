"""G2013: a relay whose site file has no plan key runs, but only in format 1."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.nodes.controller.releases import Releases
from lanterncast.nodes.standalone import rooftop
from lanterncast.nodes.standalone.network import load_site
from lanterncast.protocol.messages.cable import ReleaseFact
from lanterncast.protocol.net.releases import keep_to_format, own_release
from tests.standalone.ip_street import MESH, IpStreet
from tests.standalone.test_apply import Roofs


@pytest.mark.parametrize("is_old", [False, True])
def test_it_runs_with_a_warning_and_states_only_format_1(tmp_path, monkeypatch, caplog, is_old):
    site, stated = load_site(Roofs(tmp_path).folder / "sites/a.json"), []
    if is_old:
        site = structs.replace(site, config=replace(site.config, plan_key=None))
    monkeypatch.setattr(rooftop, "keep", lambda *_, **__: stated.append(own_release()[1:]))
    monkeypatch.setattr(rooftop, "claim_file_descriptors", lambda _: None)
    rooftop.run_rooftop(structs.replace(site, backhaul_port=0), None, tmp_path / "state")
    assert stated == [(1, 1) if is_old else (1, 2)] and ("before 0.4.0" in caplog.text) == is_old


@pytest.mark.parametrize("in_format", [1, 2])
def test_it_passes_video_on_only_in_format_1(tmp_path, monkeypatch, in_format):
    street = IpStreet(tmp_path, monkeypatch, in_format=in_format)
    keep_to_format(1)
    old = street.boot(2).relay
    street.wait(8)
    assert old.unread_format == 2 * (in_format == 2)
    assert street.layers[1] and bool(street.layers[3]) == (in_format == 1)


def test_the_leader_names_it_and_its_file_as_what_holds_format_2_up():
    heard = Releases(MESH)
    for relay, release in enumerate([("0.6.0", 1, 2), ("0.5.0", 1, 1), ("0.6.0", 1, 1), ("0.6.0", 1, 2)]):
        heard.hear_fact(ReleaseFact(relay, 5, *release, 0))
    assert heard.objection(5, MESH, 2) == (
        "format 2 is not used, since a cannot read it, "
        "and b cannot read it with a site file from before 0.4.0"
    )
    assert not heard.objection(5, MESH, 1)
