"""Backhaul as UDP: relays with no radio, whose clocks and links are nothing like the mesh file's."""

from collections import Counter

import pytest

from lanterncast.nodes.standalone.backhaul_socket import OVERHEAD_BYTES
from lanterncast.nodes.standalone.replay_mark import Mark
from lanterncast.protocol.messages.cable import LinksFact
from tests.standalone.ip_street import FRAME_NS, MBPS, MESH, IpStreet

ALL = [len(MESH.layers)] * len(MESH.relays)


@pytest.mark.parametrize(("delay_ms", "jitter_ms"), [(0.2, 0), (7, 15), (60, 10)])
def test_every_layer_crosses_links_that_are_slower_than_their_file_says(
    delay_ms, jitter_ms, tmp_path, monkeypatch
):
    street = IpStreet(tmp_path, monkeypatch, delay_ms, jitter_ms)
    street.wait(6)
    street.reports.clear()
    for _ in range(8):
        street.wait(0.5)
        assert street.layers == ALL
    facts = [fact for report in street.reports for fact in report.facts if isinstance(fact, LinksFact)]
    assert facts and not [link for fact in facts for link in fact.links if link and link.loss == 1]
    for hops, roof in street.roofs.items():
        behind_ms = (street.frame - roof.top._roof.radio.frame) * MESH.radio.frame_ms
        assert 0 <= behind_ms <= hops * (delay_ms + jitter_ms) + 20


def test_a_relay_that_was_held_up_catches_up_within_its_links_rates(tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch)
    street.wait(4)
    street.roofs[1].wake_ns += 150_000_000
    street.wait(4)
    sent = Counter()
    for at_ns, sender, far, data in street.sent:
        sent[sender, far, at_ns // (10 * FRAME_NS)] += len(data) + OVERHEAD_BYTES
    most_mbps = max(sent.values()) * 8 / (10 * MESH.radio.frame_ms) / 1000
    assert (
        street.layers == ALL and 0.95 * MBPS < most_mbps <= 1.11 * MBPS
    )  # Ten frames may hold eleven turns.


def test_a_restarted_relay_takes_no_recording_and_then_joins_its_live_neighbour(tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch)
    street.wait(4)
    recording = [(at_ns, n, data) for n, (at_ns, _, far, data) in enumerate(street.sent) if far == 3]
    street.cut, roof = {3}, street.boot(3)
    roof.waiting = [(at_ns + 4 * 10**9, n, data) for at_ns, n, data in recording]
    street.wait(4)
    assert not roof.waiting and not roof.relay.epoch and not roof.top._media[0]._handshake.is_sure
    street.cut = set()
    street.wait(2)
    assert roof.relay.pictures.layers >= 1
    roof.top._roof.radio.dropped.clear()
    roof.waiting += [(street.now_ns, n, data) for _, n, data in recording[-50:]]
    street.wait(0.1)
    assert roof.top._roof.radio.dropped.total() == 50


def test_a_gateway_that_has_lost_its_mark_takes_no_recording(tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch)
    street.wait(2)
    recording = [data for _, _, far, data in street.sent if far == 0][-50:]
    street.wait(4)
    street.cut, gateway = {1}, street.boot(0)
    gateway.waiting = [(street.now_ns, n, data) for n, data in enumerate(recording)]
    street.wait(0.1)
    assert gateway.top._roof.radio.dropped["replayed"] and gateway.top._roof.radio.dropped.total() == 50


@pytest.mark.parametrize("remembering", [0, 3], ids=["the gateway", "the last roof"])
def test_clocks_that_are_set_back_bring_a_fresh_key_if_any_roof_remembers(remembering, tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch)
    street.wait(2)
    for number, roof in street.roofs.items():
        roof.mark.write(roof.top._roof.mark_now()._replace(sure_ns=0) if number == remembering else Mark())
    street.start(50)
    street.wait(6)
    assert street.layers == ALL
    assert [roof.top._roof.radio.authenticator.lap.number for roof in street.roofs.values()] == [1] * 4


def test_any_bytes_are_passed_over(tmp_path, monkeypatch):
    street = IpStreet(tmp_path, monkeypatch)
    junk = [b"", b"\xff" * 8, b"\xff" * 31, b"\xff" * 8 + b"A" + bytes(22), bytes(2000), b"\x01" * 40]
    for _ in range(8):
        for roof in street.roofs.values():
            roof.waiting += [(street.now_ns, -n, data) for n, data in enumerate(junk)]
        street.wait(0.75)
    assert street.layers == ALL
