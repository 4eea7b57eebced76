"""Carrying facts to a gateway, on a fixed budget.

Invariant: facts use only turns, idle spare slots and the bytes that video leaves in a packet, alerts always
go first, and a relay holds at most one fact on each subject. So a storm of asks can delay nothing but itself.

The route needs no tree. Every beacon says how old its sender's latest *pulse* from a gateway is, and facts
go to the neighbour that last brought a newer one. Pulses only come from gateways, so the route has no
loops that last, and it mends itself as fast as pulses travel. Nothing is acknowledged: origins repeat.
"""

from collections import OrderedDict, deque

from lanterncast.mac.radio import NOTE
from lanterncast.relay.neighbours import Neighbours
from lanterncast.wire.cable import Fact, Report
from lanterncast.wire.facts import frame_of, is_grave, read_fact, split_facts, subject
from lanterncast.wire.notes import ALERTS, ALL_GOOD, ASKS, MAX_BODY_BYTES, ROSTER, note

URGENT = (ALERTS,)
BY_PRIORITY = (ALERTS, ALL_GOOD, ROSTER, ASKS)
UNHURRIED_FACTS = 8
MAX_HELD_FACTS = 1 << 16
REPORT_EVERY_FRAMES = 4
REPLAY_FRAMES = 100


class Uplink:
    def __init__(self, layer_count: int) -> None:
        self.waiting = 0
        self._layer_count = layer_count
        self._held: dict[int, OrderedDict[bytes, bytes]] = {kind: OrderedDict() for kind in BY_PRIORITY}

    def add(self, kind: int, body: bytes, frame: int) -> None:
        held = self._held[kind]
        for fact in split_facts(kind, body, self._layer_count):
            key = subject(kind, fact)
            if key in held:
                if frame_of(fact, frame) >= frame_of(held[key], frame):
                    held[key] = fact
            elif len(held) < MAX_HELD_FACTS:
                held[key] = fact
                self.waiting += 1
            if kind == ALERTS and is_grave(fact) and key in held:
                held.move_to_end(key, last=False)  # After heavy loss, thousands of lesser alerts are queued.

    def take(self, room: int, neighbour: int, kinds: tuple[int, ...] = BY_PRIORITY) -> bytes:
        """Notes of at most `room` bytes in all."""
        notes = b""
        room = min(room, MAX_BODY_BYTES)
        for kind in kinds:
            held, body = self._held[kind], b""
            while held and len(notes) + NOTE.size + len(body) + len(held[key := next(iter(held))]) <= room:
                body += held.pop(key)
                self.waiting -= 1
                if kind == ROSTER:  # of no fixed size, so each is a note
                    notes, body = notes + note(kind, neighbour, body), b""
            if body:
                notes += note(kind, neighbour, body)
        return notes

    def pressing(self) -> bool:
        """Whether what waits should not wait for the next pulse."""
        return self.waiting > UNHURRIED_FACTS or bool(self._held[ALERTS])

    def drain(self) -> list[tuple[int, bytes]]:
        facts = [(kind, fact) for kind, held in self._held.items() for fact in held.values()]
        for held in self._held.values():
            held.clear()
        self.waiting = 0
        return facts


class Reporter:
    """A gateway's end of the uplink. It keeps replaying what it knows, for controllers that were away."""

    def __init__(self, gateway: int, layer_count: int) -> None:
        self._gateway = gateway
        self._layer_count = layer_count
        self._known: dict[tuple[int, bytes], Fact] = {}
        self._replay: deque[tuple[int, bytes]] = deque()
        self._report_frame = -REPORT_EVERY_FRAMES
        self._loss = 0.0

    def report(self, uplink: Uplink, frame: int, neighbours: Neighbours) -> Report | None:
        facts: list[Fact] = []
        for kind, data in uplink.drain() if uplink.waiting else ():
            key, fact = (kind, subject(kind, data)), read_fact(kind, data, frame, self._layer_count)
            if key not in self._known or fact.frame > self._known[key].frame:
                self._known[key] = fact
                facts.append(fact)
        if frame - self._report_frame >= REPORT_EVERY_FRAMES:
            self._loss = neighbours.least_loss(frame - self._report_frame)
            self._report_frame = frame
            self._replay = self._replay or deque(self._known)
            share = min(len(self._replay), len(self._known) * REPORT_EVERY_FRAMES // REPLAY_FRAMES + 1)
            facts += [self._known[self._replay.popleft()] for _ in range(share)]
        elif not facts:
            return None
        return Report(self._gateway, frame, facts, loss=self._loss)
