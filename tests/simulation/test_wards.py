"""A city of several wards, in which no relay holds the whole slot table."""

from collections import Counter
from dataclasses import replace

import pytest
from msgspec import UNSET
from msgspec.structs import replace as changed

from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.relay.pieces import Pieces
from lanterncast.nodes.standalone.network import NOWHERE, Keys, Network
from lanterncast.nodes.standalone.setup import site_files
from lanterncast.protocol.messages import wards
from lanterncast.protocol.net.config import ControllerPlace
from lanterncast.tools.maps.generate import generate_city
from tests.simulation.stories import running
from tests.simulation.watching import dark


@pytest.mark.parametrize(("shape", "gateways"), [("town", 1), ("ring", 3), ("hub-and-spoke", 2)])
def test_no_ward_is_too_large_and_each_hangs_together(shape, gateways):
    mesh = generate_city(3000, 1, shape, gateways=gateways)
    of_relay = wards.assign_wards(mesh)
    for ward, size in Counter(of_relay).items():
        reached = [of_relay.index(ward)]
        for relay in reached:
            reached += [
                near for near in mesh.neighbours[relay] if of_relay[near] == ward and near not in reached
            ]
        assert len(reached) == size <= wards.WARD_RELAYS


@pytest.mark.parametrize(
    ("forgets", "answers"),
    [(False, True), (True, True), (True, False)],
    ids=["as it is", "if no neighbour had kept them", "if the head-end did not answer either"],
)
def test_whole_wards_that_reboot_under_loss_get_their_pages_from_the_head_end(
    forgets, answers, tmp_path, monkeypatch
):
    monkeypatch.setattr(wards, "WARD_RELAYS", 15)
    with running(generate_city(50, 4, "strip"), tmp_path, clean=answers, keep_plan=True) as city:
        of_relay = city.installation.wards
        rebooted = [r for r, ward in enumerate(of_relay) if ward != of_relay[city.mesh.gateways[0]]]
        assert len(set(of_relay)) > 3
        for sync in (city.relay(relay)._sync for relay in range(len(of_relay)) if forgets):
            sync._pieces = Pieces(sync._table.low, sync._table.high)  # Here one chunk has several pages.
            sync._offers.clear()
        if not answers:
            monkeypatch.setattr(HeadEnd, "hear_report", lambda head_end, report: None)
        city.do("loss", rate=0.1)
        city.do("kill", relays=[city.mesh.relays[relay].id for relay in rebooted])
        city.do("restart", relays=["all"])
        city.wait(2.9)
        assert all(city.relay(relay)._table.whole_epoch for relay in rebooted) == answers
        assert bool(dark(city)) != answers


def test_t2056_many_gateways_share_wards_so_that_the_table_repeats_few_rows():
    mesh = generate_city(800, 1, gateways=160)
    of_relay = wards.assign_wards(mesh)
    assert max(Counter(of_relay).values()) <= wards.SHARED_RELAYS and len(set(of_relay)) < 30
    assert sum(map(len, wards.pages_of(mesh, of_relay))) < 2 * len(mesh.relays)


@pytest.mark.parametrize("first_format", [UNSET, 2])
def test_roofs_that_0_5_0_set_up_keep_a_ward_for_each_gateway(first_format):
    mesh = generate_city(420, 1, gateways=40)
    mesh = replace(mesh, radio=changed(mesh.radio, frame_ms=1200, guard_us=5000))
    viewers, place = dict.fromkeys(mesh.relay_index, NOWHERE), ControllerPlace("127.0.0.1", 1, 2)
    network = Network((NOWHERE,), (place,), viewers=viewers, first_format=first_format)
    sites = site_files(network, mesh, Keys(1, "secret", {0: bytes(32)}, bytes(32)))
    installed = tuple(site.config.site.ward for site in sites)
    assert installed == wards.assign_wards(network.as_installed(mesh))
    assert (len({installed[gateway] for gateway in mesh.gateways}) == 40) == (first_format is UNSET)
