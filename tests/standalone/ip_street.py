"""Standalone relays with only backhaul, whose own loops run on a virtual clock and a virtual network."""

import asyncio
import random
from dataclasses import replace
from types import SimpleNamespace, coroutine

from msgspec import structs

from lanterncast import api
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.standalone import roof_radio, rooftop
from lanterncast.nodes.standalone.network import NOWHERE, FarEnd, SiteFile
from lanterncast.nodes.standalone.replay_mark import ReplayMark
from lanterncast.protocol.messages.cable import Commit, Committed
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.net import own_time
from lanterncast.protocol.net.config import Cluster
from lanterncast.video.encoding.synthetic import SyntheticSource
from tests.mac.shadow import KEY, config_of
from tests.simulation.stories import sketch

MBPS = 6
_LINE = sketch("gabc")
MESH = replace(_LINE, links=(), backhaul=tuple(Backhaul(ends, MBPS) for ends in _LINE.links))
FRAME_NS = MESH.radio.frame_ns


class Roof:
    def __init__(self, street, number, offset_ns, drift):
        self.offset_ns, self.waiting, self.wake_ns = offset_ns, [], street.now_ns
        far_ends = tuple(FarEnd(far, NOWHERE, link) for far, link in street.mesh.backhaul_at[number].items())
        config = config_of(street.mesh, number, street.delay_s)
        site = SiteFile("", NOWHERE, (), config, 0, {0: KEY}, None, far_ends=far_ends)
        self.mark, street.current = ReplayMark(street.folder / f"{number}.state", site), self
        udp = SimpleNamespace(send=lambda far, data: street.send(number, far, data), arrivals=self)

        async def boot():
            return rooftop._Rooftop(site, Cluster(*[NOWHERE] * 4, (), ()), None, self.mark, drift, udp)

        @coroutine
        def until(local_ns, _):
            yield top._roof.steady(local_ns) - offset_ns

        self._street, self.top = street, (top := asyncio.run(boot()))
        self.relay, top._roof.until, top._shell.tend = top._relay, until, lambda: None
        if top._uplink:
            top._uplink = SimpleNamespace(
                report=street.report, check_time=lambda: None, must_follow_wall=False
            )
        self.loop = top._play()

    def take(self):
        due = sorted(each for each in self.waiting if each[0] <= self._street.now_ns)
        self.waiting = [each for each in self.waiting if each[0] > self._street.now_ns]
        return [(data, at_ns + self.offset_ns) for at_ns, _, data in due]


class IpStreet:
    """Its links lose 5%, and take `delay_ms` and up to `jitter_ms` more, which the mesh file does not say."""

    mesh, delay_s = MESH, 1.5

    def __init__(self, folder, monkeypatch, delay_ms=0.2, jitter_ms=0, start_s=100, in_format=SECOND):
        self._orders = StandingOrders(format=in_format)
        self.folder, self.delay_ms, self.jitter_ms, self._dice = folder, delay_ms, jitter_ms, random.Random(1)
        self.sent, self.cut, self.reports, self._last_ns = [], set(), [], {}
        for module in (roof_radio, own_time):
            monkeypatch.setattr(module, "steady_ns", lambda: self.now_ns + self.current.offset_ns)
        monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 0)
        self.start(start_s)

    def start(self, start_s):
        self.now_ns, self.frame, self.roofs = start_s * 10**9, MESH.radio.frames(start_s), {}
        for number in range(len(MESH.relays)):
            self.boot(number)
        installation, self._last_ns = install(MESH), {}
        plan = structs.replace(api.plan(MESH, steps=1), cycle_frames=installation.turns.cycle_frames)
        self._head_end = HeadEnd(MESH, 1, self.frame)
        self._source = SyntheticSource(MESH.radio, MESH.layers, self.frame, seed=1)
        fingerprint = installation.site(0).fingerprint
        commit = Commit(plan, MESH.fingerprint, 60, 60, site_fingerprint=fingerprint, orders=self._orders)
        self._head_end.hear(Committed(commit, 1))

    def boot(self, number):
        offset_ns, drift = self._dice.randrange(10**14), self._dice.uniform(-1e-4, 1e-4)
        self.roofs[number] = Roof(self, number, offset_ns * (number > 0), drift)
        return self.roofs[number]

    def send(self, sender, far, data):
        self.sent.append((self.now_ns, sender, far, data))
        at_ns = self.now_ns + round((self.delay_ms + self._dice.uniform(0, self.jitter_ms)) * 1e6)
        at_ns = self._last_ns[sender, far] = max(at_ns, self._last_ns.get((sender, far), 0))
        if self._dice.random() > 0.05 and {sender, far}.isdisjoint(self.cut):
            self.roofs[far].waiting.append((at_ns, len(self.sent), data))

    def report(self):
        if report := self.roofs[0].relay.take_report():
            self.reports.append(report)
            self._head_end.hear_report(report)

    def wait(self, seconds):
        for _ in range(MESH.radio.frames(seconds)):
            for picture in self._source.pictures(self.frame):
                self._head_end.add_picture(picture)
            if feed := self._head_end.tick(self.frame):
                self.roofs[0].relay.feed(feed)
            self.frame += 1
            while (due := min(self.roofs.items(), key=lambda it: it[1].wake_ns))[
                1
            ].wake_ns < self.frame * FRAME_NS:
                number, self.current = due
                self.now_ns = max(self.now_ns, self.current.wake_ns)
                try:
                    self.current.wake_ns = self.current.loop.send(None)
                except own_time.StartAfresh:
                    self.current.mark.write(self.current.top._roof.mark_now())
                    self.boot(number)

    @property
    def layers(self):
        return [roof.relay.pictures.layers for roof in self.roofs.values()]
