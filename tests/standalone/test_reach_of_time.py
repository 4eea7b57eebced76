"""On radio interfaces each hop adds half the allowed lateness to a clock's bound, of half a guard."""

import asyncio
import random
from dataclasses import replace
from types import SimpleNamespace

import pytest
from msgspec import structs

from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Layer, Mesh, Radio, Site
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.lease_length import sender_hops
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.standalone import roof_radio, rooftop
from lanterncast.nodes.standalone.allowance import READING_NS, Allowance
from lanterncast.nodes.standalone.gate import allowed_ns, stating, unwrapped, wrapped
from lanterncast.nodes.standalone.network import NOWHERE, SiteFile
from lanterncast.nodes.standalone.replay_mark import ReplayMark
from lanterncast.nodes.standalone.setup import lateness_ns
from lanterncast.protocol.messages.cable import Commit, Committed
from lanterncast.protocol.net import own_time
from lanterncast.protocol.net.config import Cluster
from lanterncast.video.encoding.synthetic import SyntheticSource
from tests.mac.shadow import KEY, config_of

RADIO = Radio(frame_ms=40, slots=40, slot_bytes=1290, guard_us=820)


def street(count, *, has_mast=False):
    """A mast is the last relay, and sees all the others."""
    sites = [Site(f"r{n}", 300 * n, 0, gateway=not n) for n in range(count + has_mast)]
    links = [(n, n + 1) for n in range(count - 1)] + [(n, count) for n in range(count) if has_mast]
    return Mesh("street", RADIO, (Layer(0.25, 1),), tuple(sites), tuple(sorted(links)), ())


class Row:
    """Real roofs on a virtual clock. Their site files have the allowance of the mesh that was `first`."""

    def __init__(self, mesh, first, late_share, folder, monkeypatch):
        self.mesh, self.now_ns, self.frame, self._late_share = mesh, 0, 0, late_share
        for module in (rooftop, roof_radio, own_time):
            monkeypatch.setattr(module, "steady_ns", lambda: self.now_ns)
        monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 0)
        self.roofs = [self._boot(n, lateness_ns(founding(first)), folder) for n in range(len(mesh.relays))]
        plan, fingerprint = structs.replace(install(mesh).rescue, epoch=1), install(mesh).site(0).fingerprint
        commit = Commit(plan, mesh.fingerprint, 60, 60, site_fingerprint=fingerprint)
        self._head_end, self._source = HeadEnd(mesh, 1, 0), SyntheticSource(RADIO, mesh.layers, 0, seed=1)
        self._head_end.hear(Committed(structs.replace(commit, hops=sender_hops(mesh, plan)), 1))

    def _boot(self, number, late_ns, folder):
        config = replace(config_of(self.mesh, number, delay_s=2.5), lateness_ns=late_ns)
        site = SiteFile("", NOWHERE, (), config, 0, {0: KEY}, None)
        mark, interface = ReplayMark(folder / f"{number}.state", site), SimpleNamespace()

        async def boot():
            return rooftop._Rooftop(site, Cluster(*[NOWHERE] * 4, (), ()), interface, mark, 0)

        top = asyncio.run(boot())
        return SimpleNamespace(radio=top._roof.radio, relay=top._relay, air=top._media[0], order=b"")

    def wait(self, seconds):
        for _ in range(RADIO.frames(seconds)):
            self.now_ns = self.frame * RADIO.frame_ns
            for picture in self._source.pictures(self.frame):
                self._head_end.add_picture(picture)
            if feed := self._head_end.tick(self.frame):
                self.roofs[0].relay.feed(feed)
            for roof in self.roofs:
                inbox = roof.radio.begin_frame(self.now_ns, roof.order)
                roof.order = roof.relay.step(inbox) if inbox else b""
                roof.radio.expect(roof.order)
            if report := self.roofs[0].relay.take_report():
                self._head_end.hear_report(report)
            for slot, number in sorted(
                (s, n) for n, roof in enumerate(self.roofs) for s in roof.radio.slots()
            ):
                self._send(number, slot)
            self.frame += 1

    def _send(self, number, slot):
        air = self.roofs[number].air
        if data := air._fill(slot):
            late_ns = air._allowance.own_ns(self.roofs[number].relay.planned_hops)
            left_ns = slot.start_ns + round(late_ns * self._late_share())
            frames, rest = divmod(left_ns * RADIO.slots + RADIO.frame_ns // 2, RADIO.frame_ns)
            assert abs(rest - RADIO.frame_ns // 2) / RADIO.slots <= RADIO.guard_us * 500 + late_ns / 2
            assert frames % RADIO.slots == slot.slot
            for near in self.mesh.neighbours[number]:
                hearer = self.roofs[near].air
                hearer._interface.arrivals = [(data, left_ns - air._config.lateness_ns // 2, late_ns)].copy
                hearer.end_frame()


@pytest.mark.parametrize(
    ("count", "first", "late_share"),
    [
        (12, street(12, has_mast=True), random.Random(1).random),
        (16, street(2), lambda: 0),
        (16, street(2), lambda: 1),
    ],
    ids=["F2203, its mast is off", "F2204, no packet is late", "F2204, all are as late as they may be"],
)
def test_time_crosses_a_street_that_is_far_deeper_than_the_mesh_that_was_set_up(
    count, first, late_share, tmp_path, monkeypatch
):
    row = Row(street(count), first, late_share, tmp_path, monkeypatch)
    row.wait(30)
    for _ in range(10):
        row.wait(1)
        assert all(roof.relay.pictures.layers for roof in row.roofs)


def test_a_hearer_allows_for_a_larger_allowance_for_as_long_as_a_reading_may_rest_on_it():
    allowance = Allowance(replace(config_of(street(2), 0, 2.5), lateness_ns=100_000), heard := {})
    assert allowance.own_ns(0) == allowance.own_ns(3) == 100_000 > allowance.own_ns(4)
    for at_ns, said, allowed in ((0, 90, 90), (9, 60, 90), (READING_NS, 40, 60), (2 * READING_NS, 40, 40)):
        allowance.hear(1, said, at_ns)
        assert heard == {1: allowed}


@pytest.mark.parametrize("size", [100, 1488, 1489, 1490])
def test_a_frame_that_states_its_allowance_holds_the_same_packet_and_fits_the_interface(size):
    plain = wrapped(packet := random.Random(1).randbytes(size), 0)
    stated = stating(plain, 40, 1500)
    assert (unwrapped(stated), allowed_ns(stated)) == (packet, 40_000) and len(stated) <= 1500
    assert stating(plain, 0, 1500) == plain and allowed_ns(plain) == allowed_ns(b"") == 0
