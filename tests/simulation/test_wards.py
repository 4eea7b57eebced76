"""A city of several wards, in which no relay holds the whole slot table."""

from collections import Counter

import pytest

from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.relay.pieces import Pieces
from lanterncast.protocol.messages import wards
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
