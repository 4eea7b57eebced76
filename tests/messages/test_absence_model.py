"""Every history of one relay that is paused or cut off for minutes or days, within bounds (D4, D5, F6).

The other models count whole frames. Here a production `Relay` reads a production inbox, in which a header has
only 16 bits of the frame number. In each move its radio hears a neighbour, with or without a stamp, or it
thinks, or a new epoch starts, or it is away for one of `GAPS`. Its oscillator is as fast or slow as any.

Whatever it believes of the leases from now on must be true, as `test_switch_model` takes for granted. Its
frame must never be ahead or step back, and must be right once it has heard a stamp.
"""

import os
from itertools import product

import numpy as np
import pytest

from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay.clock import FASTEST_DRIFT, Clock
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.relay import Relay
from lanterncast.protocol.mac import inboxes, state
from lanterncast.protocol.messages.leases import Lessor
from lanterncast.protocol.messages.stamps import pack_stamp
from lanterncast.video.stream.picture import DELAY_S
from tests.messages.test_switch_model import BreachError
from tests.simulation.stories import sketch

DEEPER = int(os.environ.get("LANTERNCAST_MODEL_FRAMES", "5")) - 5
WRAP, LEASE, LEAF = 1 << 16, 10, np.array([1])
GAPS = (WRAP // 4 + 5, WRAP // 2 + 100, WRAP + 2, *(round(n * WRAP / FASTEST_DRIFT) for n in (0.6, 1.2)))
"""Past where a stamp is fresh, past half a wrap and a whole one, and until a clock is as far out."""
SHORT_MOVES = [("hear", False), ("hear", True), ("think",), ("switch",)]
ABSENCES = [(way, gap) for way in ("pause", "cut") for gap in GAPS]

MESH = sketch("ga", asks=1)
FRAME_NS = MESH.radio.frame_ns


class World:
    def __init__(self, config, radios, rate):
        self.relay, self.radios, self.rate = Relay(config), radios, rate
        self.inboxes = inboxes.new_inboxes(radios, FRAME_NS, LEAF)
        self.frame, self.lessor, self.promised = 1000, Lessor(1, 0, LEASE, LEASE), {}
        self.has_fresh_stamp = False
        radios.each["stamp"] = radios.each["stamp_rest"] = 0
        inboxes.start_listening(self.inboxes, 1, booted=True)

    def local_ns(self):
        return round(self.frame * FRAME_NS * (1 + self.rate))

    def hear(self, with_stamp):
        self.lessor.renew(self.frame)
        stamp, packet = self.lessor.stamp, np.zeros(1, state.PACKET)[0]
        self.promised[stamp.epoch] = stamp.start, stamp.horizon
        packet["frame"], packet["clock_ns"] = self.frame, self.frame * FRAME_NS
        packet["order"]["epoch"], packet["order"]["lease"] = stamp.epoch, stamp.horizon - self.frame
        if with_stamp:
            radio, self.has_fresh_stamp = self.radios.each[1], True
            packed = pack_stamp(stamp, self.frame, self.relay.config.site.fingerprint)
            radio["stamp"], radio["stamp_rest"] = packed
        inbox, link = self.inboxes.each[0], self.inboxes.links[self.inboxes.first_link[1]]
        inboxes.tally(inbox, link, packet, self.local_ns(), with_stamp, FRAME_NS)
        self.frame += 1

    def think(self):
        out, ends, before = np.zeros(1024, np.uint8), np.zeros(1, np.int64), self.relay.frame
        clock_ns = np.array([self.local_ns()])
        inboxes.write_inboxes(self.radios, self.inboxes, LEAF, clock_ns, self.frame, 1, out, ends)
        self.relay.step(out[: ends[0]].tobytes())
        for epoch, (start, end) in self.relay._leases._spans.items():
            if end > self.promised[epoch][1] or max(start, self.frame) < min(end, self.promised[epoch][0]):
                raise BreachError("a false lease")
        if not before <= self.relay.frame <= self.frame:
            raise BreachError("a frame that is ahead, or steps back")
        if self.has_fresh_stamp and self.relay.frame != self.frame:
            raise BreachError("a wrong frame beside a fresh stamp")

    def switch(self):
        self.lessor.renew(self.frame)
        old = self.lessor.stamp
        self.lessor.switch(old.epoch + 2, self.frame, LEASE)
        self.frame = self.lessor.stamp.start
        self.promised[old.epoch] = old.start, self.frame

    def pause(self, frames):
        self.frame, self.has_fresh_stamp = self.frame + frames, False
        inboxes.start_listening(self.inboxes, 1, booted=False)

    def cut(self, frames):
        self.think()
        self.frame, self.has_fresh_stamp = self.frame + frames, False
        self.think()


def explore(moves=4 + DEEPER, absences=1 + (DEEPER > 0)):
    """Returns the number of histories."""
    config, radios, count = RelayConfig.of(MESH, install(MESH).site(1)), state.new_radios(MESH, DELAY_S), 0
    for history in product(SHORT_MOVES + ABSENCES, repeat=moves):
        for rate in (FASTEST_DRIFT, -FASTEST_DRIFT) * (sum(move in ABSENCES for move in history) <= absences):
            world, count = World(config, radios, rate), count + 1
            for verb, *arguments in (*[("hear", True), ("think",)] * 2, *history, ("think",)):
                try:
                    getattr(world, verb)(*arguments)
                except BreachError as breach:
                    raise BreachError(f"{breach}: {rate}, {history}") from None
    return count


def test_no_absence_leaves_a_relay_with_a_false_lease_or_frame():
    assert explore() > 5000


def test_the_model_catches_a_radio_that_keeps_a_lease_through_a_pause(monkeypatch):
    """D4."""

    def forgetting_less(boxes, relay, *, booted, start=inboxes.start_listening):
        kept = boxes.each[["epoch", "lease"]].copy()
        start(boxes, relay, booted=booted)
        boxes.each[["epoch", "lease"]] = kept

    monkeypatch.setattr(inboxes, "start_listening", forgetting_less)
    with pytest.raises(BreachError, match="false lease"):
        explore()


def test_the_model_catches_a_relay_that_counts_frames_by_its_bare_oscillator(monkeypatch):
    """D5, F6."""
    monkeypatch.setattr(Clock, "frame_at", lambda self, ns: round((ns - self._offset_ns) / FRAME_NS))
    with pytest.raises(BreachError, match="ahead"):
        explore()
