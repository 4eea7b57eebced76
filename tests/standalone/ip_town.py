"""A whole network of real roofs over IP on a virtual clock, with its head-end and controllers, on `wires`."""

import random
from collections import Counter
from dataclasses import replace
from itertools import pairwise

from lanterncast.emulator.simulation import costs
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.standalone import roof_radio
from lanterncast.protocol.messages.cable import Alarm, Committed, is_rescue
from lanterncast.protocol.net import own_time
from lanterncast.tools.maps.importing.backhaul import IP_RADIO
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.picture import DELAY_S
from tests.controller.control_room import ControlRoom
from tests.simulation.stories import sketch
from tests.standalone.ip_street import Roof
from tests.standalone.wires import Wire

ALL = len(DEFAULT_LAYERS)
FIRST_S = 10
LATEST_WAKE_NS = 2_000_000
"""A roof's process wakes up to so late."""


def ip_mesh(*paths, gateways="g", **stated_ms):
    """As `import --over-ip` makes it of a `sketch`, with the delays that its map gives, such as `ga=20`."""
    mesh = sketch(*paths, gateways=gateways, asks=ALL, radio=IP_RADIO)
    names = [site.id for site in mesh.relays]
    links = (
        Backhaul(
            (a, b), 100, delay_ms=stated_ms.get(names[a] + names[b], stated_ms.get(names[b] + names[a], 0))
        )
        for a, b in mesh.links
    )
    return replace(mesh, layers=DEFAULT_LAYERS, links=(), backhaul=tuple(links))


class _Room(ControlRoom):
    def __init__(self, mesh, head_end):
        self.real = head_end
        super().__init__(mesh, head_end=None)

    def _tick(self):
        self.controllers.frame = self.frame
        self.agenda.advance()
        self.controllers.tick()

    def _tell(self, message):
        if isinstance(message, Committed | Alarm):
            self.agenda.after(costs.CABLE_S, lambda: self.real.hear(message))


class IpTown:
    def __init__(self, mesh, folder, monkeypatch, seed=1, ahead_s=None, delay_s=DELAY_S):
        """`ahead_s` has the errors of gateways' clocks, by name."""
        self.mesh, self.folder, self.delay_s, self._dice = mesh, folder, delay_s, random.Random(seed)
        self.names, self._ahead_s = [site.id for site in mesh.relays], ahead_s or {}
        self.wires = {
            self.names[a] + self.names[b]: Wire() for a in mesh.backhaul_at for b in mesh.backhaul_at[a]
        }
        self.now_ns, self.frame, self._sent = FIRST_S * 10**9, mesh.radio.frames(FIRST_S), 0
        for module in (roof_radio, own_time):
            monkeypatch.setattr(module, "steady_ns", lambda: self.now_ns + self.current.offset_ns)
        monkeypatch.setattr(own_time, "wall_lead_ns", lambda: 0)
        self.head_end = HeadEnd(mesh, 1, self.frame)
        self._source = SyntheticSource(mesh.radio, mesh.layers, self.frame, seed=seed)
        self.room, self.roofs, self.rescues = _Room(mesh, self.head_end), {}, set()
        self.uncabled, self.boots = set(), Counter()
        self.pictures = {name: [] for name in self.names}
        """By roof: when each was due there, when it left the encoder, and its layers."""
        for name in self.names:
            self.boot(name)

    @property
    def now_s(self):
        return self.frame * self.mesh.radio.frame_ms / 1000

    @property
    def beliefs(self):
        return self.room.controllers[self.room.controllers.leader].beliefs

    @property
    def layers(self):
        return {self.names[number]: roof.relay.pictures.layers for number, roof in self.roofs.items()}

    def named(self, links):
        return {"".join(sorted(self.names[end] for end in link)) for link in links}

    def wire(self, ends, one_way=False, **how):
        for way in (ends, ends[::-1])[: 2 - one_way]:
            vars(self.wires[way]).update(how)

    def boot(self, name):
        number, frame_s = self.names.index(name), self.mesh.radio.frame_ms / 1000
        offset_ns, drift = self._dice.randrange(10**14), self._dice.uniform(-1e-4, 1e-4)
        if number in self.mesh.gateways:
            offset_ns = round(self._ahead_s.get(name, 0) * 1e9)
        roof = self.roofs[number] = Roof(self, number, offset_ns, drift)
        self.boots[name] += 1

        def note(picture):
            born_s = picture.frame * frame_s
            due_s = self.now_s + max(0, born_s + picture.lag_ms / 1000 - roof.relay.frame * frame_s)
            self.pictures[name].append((due_s, born_s, len(picture.records)))

        roof.relay.pictures.on_picture = note

    def kill(self, name):
        del self.roofs[self.names.index(name)]

    def ahead_s(self, name):
        """How far a roof's clock is ahead of the head-end's."""
        roof = self.roofs[self.names.index(name)]
        return (roof.top._roof.radio.frame + 1 - self.frame) * self.mesh.radio.frame_ms / 1000

    def starved_s(self, name, since_s):
        """The longest time since then in which no unbroken second of pictures began."""
        runs = [[since_s, since_s]]
        for (was_s, before_s, _), (due_s, born_s, _) in pairwise(self.pictures[name]):
            if due_s >= since_s and max(born_s - before_s, due_s - was_s) > 0.2:
                runs.append([due_s, due_s])
            elif due_s >= since_s:
                runs[-1][1] = due_s
        whole = [runs[0], *(run for run in runs[1:] if run[1] - run[0] >= 1), [self.now_s] * 2]
        return max(later[0] - earlier[1] for earlier, later in pairwise(whole))

    def fewest_layers(self, since_s):
        return {
            name: min((layers for due_s, _, layers in pictures if due_s >= since_s), default=0)
            for name, pictures in self.pictures.items()
        }

    def send(self, sender, far, data):
        wire = self.wires[self.names[sender] + self.names[far]]
        self._sent += 1
        if (at_s := wire.carry(self._dice, self.now_ns / 1e9, len(data))) and far in self.roofs:
            self.roofs[far].waiting.append((round(at_s * 1e9), self._sent, data))

    def report(self):
        if (report := self.current.relay.take_report()) and report.gateway not in self.uncabled:
            self.head_end.hear_report(report)
            self.room.controllers.broadcast(report)

    def wait(self, seconds):
        """Returns when it began."""
        began_s = self.now_s
        for _ in range(self.mesh.radio.frames(seconds)):
            self.room.frame = self.frame - 1
            self.room.wait(1)
            self._feed()
            self.frame += 1
            self._play_roofs()
        return began_s

    def _feed(self):
        head_end = self.head_end
        for picture in self._source.pictures(self.frame, head_end.ladder):
            head_end.add_picture(picture)
        if feed := head_end.tick(self.frame):
            for gateway in (self.roofs.keys() & self.mesh.gateways) - self.uncabled:
                self.roofs[gateway].relay.feed(feed)
            if is_rescue(head_end.running_epoch) and head_end.running_epoch > 2:  # It starts in one.
                self.rescues.add(head_end.running_epoch)
        for request in head_end.take_keyframe_requests():
            self._source.request_keyframe(request)
        if status := head_end.take_status():
            self.room.controllers.broadcast(status)
        head_end.packetizer.rows.clear()

    def _play_roofs(self):
        while True:
            number, self.current = min(self.roofs.items(), key=lambda each: each[1].wake_ns)
            if self.current.wake_ns >= self.frame * self.mesh.radio.frame_ns:
                return
            self.now_ns = max(self.now_ns, self.current.wake_ns)
            try:
                self.current.wake_ns = self.current.loop.send(None) + self._dice.randrange(LATEST_WAKE_NS)
            except own_time.StartAfresh:
                self.current.mark.write(self.current.top._roof.mark_now())
                self.boot(self.names[number])
