"""Beside each radio of a simulation, a `OneRadio` that gets the same orders and hears only the others' bytes.

They are told what the air lost and nothing else of it, and must send and hand over just what its radios do.
"""

from collections import Counter, defaultdict

import numpy as np
import pytest

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.repeats import Repeats
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.protocol.mac.layout import SEQ_BITS, TAG_BYTES
from lanterncast.protocol.mac.one_radio import OneRadio
from lanterncast.protocol.mac.radio import BACKLOG, ENVELOPE, FLOW, HEARD, INBOX, READING, RUN
from tests.air.rig import covers
from tests.mac.reference_codec import decode

KEY = bytes(range(32))
WRAP = 1 << SEQ_BITS


def config_of(mesh, relay, delay_s):
    return RelayConfig.of(mesh, install(mesh).site(relay), delay_s=delay_s)


def contents(inbox, layer_count):
    """Less the readings of clocks, and the part of a seq that each radio counts for itself."""
    _, heard, *head = INBOX.unpack_from(inbox)
    flows_at = INBOX.size + READING.size + BACKLOG.size
    heard_at = flows_at + layer_count * FLOW.size
    flows = [flow[:2] + flow[3:] for flow in FLOW.iter_unpack(inbox[flows_at:heard_at])]
    at = heard_at + heard * HEARD.size
    parts = [head, BACKLOG.unpack_from(inbox, flows_at - BACKLOG.size), flows, inbox[heard_at:at]]
    parts.append(heard and READING.unpack_from(inbox, INBOX.size)[:8])
    while at < len(inbox):
        route, kind, target, size = RUN.unpack_from(inbox, at)
        at += RUN.size + size
        parts.append((route, kind, target % WRAP, inbox[at - size : at]))
    return parts


class Shadow:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, mesh, delay_s):
        self.packets, self.dropped, self.handed_bytes = [], Counter(), 0
        self._mesh, self._delay_s, self._radios, self._boots = mesh, delay_s, {}, Counter()
        self._on_air, self._lost = [], set()
        self.across, self._on_backhaul = [], defaultdict(list)
        for name in ("boot", "silence", "compact", "wakes", "step"):
            monkeypatch.setattr(Air, name, self._following(getattr(Air, name), getattr(self, f"_{name}")))

    @staticmethod
    def _following(real, own):
        return lambda air, *arguments: own(air, real(air, *arguments), *arguments)

    def _boot(self, air, _, relay):
        self._boots[relay] += 1
        self._radios[relay] = OneRadio(
            config_of(self._mesh, relay, self._delay_s),
            {0: KEY},
            self._boots[relay],
            backhaul=tuple(self._mesh.backhaul_at.get(relay, {}).values()),
        )
        self._radios[relay].dropped = self.dropped
        self._radios[relay].keep_time(0)

    def _silence(self, air, _, relay):
        self._radios.pop(relay, None)

    def _compact(self, air, batch, orders):
        self._answers = list(orders)
        return batch

    def _wakes(self, air, wakes):
        self._answers = []
        self._inboxes = {relay: bytes(inbox) for relay, inbox in wakes}
        return self._inboxes.items()

    def _step(self, air, _, batch, borders=None):
        orders, at, everybody = {}, 0, np.ones(air.relay_count, np.bool_)
        batch = Repeats().restore(np.frombuffer(batch, np.uint8), everybody, everybody).tobytes()
        while at < len(batch):
            relay, size = ENVELOPE.unpack_from(batch, at)
            at += ENVELOPE.size + size
            orders[relay] = batch[at - size : at]
        mesh, frame, layers = self._mesh, air.frame - 1, len(self._mesh.layers)
        for relay, radio in self._radios.items():
            inbox = radio.begin_frame(frame * mesh.radio.frame_ns, orders.get(relay, b""))
            ours, theirs = (each and contents(each, layers) for each in (inbox, self._inboxes.get(relay)))
            assert ours == theirs, (frame, relay, ours, theirs)
            self.handed_bytes += len(inbox or b"")
        for relay, order in self._answers:
            self._radios[relay].expect(order)
        self._lost = set(air.lost().tolist())
        rows = {(row["slot"], row["relay"]): row for row in air.sent()}
        for at, relay, slot in sorted(
            (s.slot, r, s) for r, radio in self._radios.items() for s in radio.slots()
        ):
            self._deliver(frame, at)
            if data := self._radios[relay].send(slot):
                self._check(data, row := rows.pop((at, relay)))
                hearers = {r: self._radios[r] for r in mesh.neighbours[relay] if r in self._radios}
                self._on_air.append((frame, at, relay, int(row["error_ns"]), data, hearers))
        self._deliver(frame + 1, 0)
        assert not rows
        self._cross_backhaul(air, frame)

    def _cross_backhaul(self, air, frame):
        radio, rows = self._mesh.radio, air.backhaul()
        for far, data, arrival_ns in self._on_backhaul.pop(frame, ()):
            if far in self._radios:
                self._radios[far].hear_across(data, arrival_ns)
        sent = [
            (relay, *each) for relay in sorted(self._radios) for each in self._radios[relay].send_across()
        ]
        for (relay, far, data), row in zip(sent, rows, strict=True):
            self.across.append(
                packet := decode(data[:-TAG_BYTES], radio, len(self._mesh.layers), frame, int(row["epoch"]))
            )
            video = ((row["layer"], row["seq"] % WRAP),) if row["layer"] else None
            ours = relay, far, packet.frame, packet.epoch, len(data), packet.video and packet.video.covers
            assert ours == (row["relay"], row["to"], frame, row["epoch"], row["bytes"], video)
            if not row["lost"]:
                delay_frames = self._mesh.backhaul_at[relay][far].delay_frames(radio.frame_ms)
                self._on_backhaul[frame + 1 + delay_frames].append(
                    (far, data, (frame + delay_frames) * radio.frame_ns)
                )

    def _check(self, data, row):
        radio, frame, epoch = self._mesh.radio, int(row["frame"]), int(row["epoch"])
        self.packets.append(packet := decode(data[:-TAG_BYTES], radio, len(self._mesh.layers), frame, epoch))
        assert (packet.sender, packet.frame, packet.slot, packet.epoch) == (
            row["relay"],
            frame,
            row["slot"],
            epoch,
        )
        named = tuple((layer, seq % WRAP) for layer, seq in covers(row))
        assert (packet.video.covers if packet.video else ()) == named, row
        assert len(data) == row["bytes"] <= radio.slot_bytes, (row, packet)

    def _deliver(self, frame, slot):
        """What ended a whole slot before this one."""
        radio, on_air = self._mesh.radio, self._on_air
        while on_air and (frame - on_air[0][0]) * radio.slots + slot - on_air[0][1] >= 2:
            then, at, sender, error_ns, data, hearers = on_air.pop(0)
            for relay, hearer in hearers.items():
                if (then, at, relay, sender) not in self._lost:
                    hearer.hear(data, then * radio.frame_ns + at * radio.frame_ns // radio.slots + error_ns)
