"""A head-end and a line of relays with real keys, which swap only bytes, on a virtual clock."""

from collections import deque
from dataclasses import replace

from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.mac.authentication import tagged_words
from lanterncast.protocol.mac.keyring import mac_of
from lanterncast.protocol.mac.one_radio import OneRadio
from lanterncast.protocol.messages.cable import Commit, Committed
from lanterncast.protocol.messages.signing import public_key
from lanterncast.video.encoding.synthetic import SyntheticSource
from tests.mac.reference_codec import Packet, Stamped, encode
from tests.mac.shadow import KEY, config_of
from tests.simulation.stories import sketch

MESH, STOLEN, PLAN_KEY = sketch("gabc", asks=1), 3, bytes(range(100, 132))
"""The last roof is off the air, but for what a test says in its name."""
FRAME_NS = MESH.radio.frame_ns


class Roof:
    def __init__(self, number, keys, boot=1, not_before_frame=0):
        config = replace(config_of(MESH, number, delay_s=0.5), plan_key=public_key(PLAN_KEY))
        self.relay, self.radio = Relay(config), OneRadio(config, keys, boot, not_before_frame)
        self.boot, self.order = boot, b""


class Street:
    def __init__(self, keys):
        self.frame, self.sent, self._keys = 0, deque(maxlen=200), keys
        self.roofs = [Roof(number, keys) for number in range(STOLEN)]
        self.plan, self.fingerprint = install(MESH).rescue, install(MESH).site(0).fingerprint
        self._head_end = HeadEnd(MESH, 1, 0, plan_key=PLAN_KEY)
        self._source = SyntheticSource(MESH.radio, MESH.layers, 0, seed=1)
        self.commit(self.plan, 1)

    def commit(self, plan, epoch):
        plan = type(plan)(epoch, plan.cycle_frames, plan.rows)
        self._head_end.hear(
            Committed(Commit(plan, MESH.fingerprint, 30, 30, site_fingerprint=self.fingerprint), 1)
        )

    @property
    def is_lit(self):
        return all(roof.relay.pictures.layers for roof in self.roofs)

    def wait(self, frames):
        for _ in range(frames):
            for picture in self._source.pictures(self.frame):
                self._head_end.add_picture(picture)
            if feed := self._head_end.tick(self.frame):
                self.roofs[0].relay.feed(feed)
            for number in range(STOLEN):
                self._think(number)
            for slot, number in sorted(
                (s, n) for n, roof in enumerate(self.roofs) for s in roof.radio.slots()
            ):
                if data := self.roofs[number].radio.send(slot):
                    self.sent.append((number, slot.slot, data))
                    for near in set(MESH.neighbours[number]) - {STOLEN}:
                        self.roofs[near].radio.hear(data, slot.start_ns)
            self.frame += 1

    def say(self, **fields):
        """As the stolen roof, under the first key, at the end of the frame that has just been played."""
        packet = Packet(STOLEN, 1, self.frame % 256, 0, 0, 1, 0, False, 255, 0, Stamped(0, 0, 0, 0xFFF))
        packet = packet._replace(**fields | {"sender": STOLEN, "frame": self.frame - 1, "slot": 119})
        data = encode(packet)
        self.roofs[-1].radio.hear(
            data + mac_of(KEY, tagged_words(packet, data)), self.frame * FRAME_NS - FRAME_NS // 120
        )

    def _think(self, number):
        if (roof := self.roofs[number]).radio.is_spent:
            roof = self.roofs[number] = Roof(number, self._keys, roof.boot + 1, roof.radio.not_before_frame)
        inbox = roof.radio.begin_frame(self.frame * FRAME_NS, roof.order)
        roof.order = roof.relay.step(inbox) if inbox else b""
        roof.radio.expect(roof.order)
        if report := roof.relay.take_report():
            self._head_end.hear_report(report)
