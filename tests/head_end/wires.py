"""A simulated line to gateway 0 that is charged what `net.fec_channel` puts on a real one."""

import math
from collections import deque

import msgspec

from lanterncast.protocol.messages.cable import DRAINING, LEAN, Feed
from lanterncast.protocol.net import fec_datagrams
from lanterncast.protocol.net.routes import BEAT_S

SEGMENT_BYTES, TCP_BYTES, UDP_BYTES, SEAL_BYTES, NOTE_BYTES, BEAT_BYTES = 1448, 66, 42, 16, 35, 18


class Wires:
    """Each head-end has one, with a buffer that has no end. Set `mbps` at any time."""

    def __init__(self, city, monkeypatch):
        self.mbps, self._city, self._head_end_index, self._is_lean = 100, city, 0, False
        self._queues = [deque() for _ in range(city.scenario.head_ends)]
        self._deliver, self._arrive = city.head_ends._to_gateway, city.head_ends._arrive
        monkeypatch.setattr(city.head_ends, "_arrive", self._note_head_end_index)
        monkeypatch.setattr(city.head_ends, "_to_gateway", self._put)
        self._carry()
        self._beat()

    def play(self, *stretches):
        for mbps, seconds in stretches:
            self.mbps = mbps
            self._city.wait(seconds)

    def _note_head_end_index(self, head_end_index, to, message):
        self._head_end_index = head_end_index
        self._arrive(head_end_index, to, message)

    def _put(self, gateway, message):
        if gateway:
            self._deliver(gateway, message)
            return
        once = message.cap == LEAN if isinstance(message, Feed) else self._is_lean
        self._queues[self._head_end_index].append(
            [_on_the_wire(len(msgspec.msgpack.encode(message)), once), message]
        )

    def _beat(self):
        """With the acknowledgement of what the gateway has sent."""
        for queue in self._queues:
            queue.append([_on_the_wire(BEAT_BYTES, self._is_lean) + TCP_BYTES, None])
        self._city._agenda.after(BEAT_S, self._beat)

    def _carry(self):
        frame_s = self._city.mesh.radio.frame_ms / 1000
        for queue in self._queues:
            room = self.mbps * 1e6 / 8 * frame_s
            while queue and queue[0][0] <= room:
                size, message = queue.popleft()
                room -= size
                if isinstance(message, Feed):
                    self._is_lean = message.cap in (DRAINING, LEAN)
                if message:
                    self._deliver(0, message)
            if queue:
                queue[0][0] -= room
        self._city._agenda.after(frame_s, self._carry)


def _on_the_wire(size, once):
    by_tcp = size + NOTE_BYTES + TCP_BYTES * math.ceil((size + NOTE_BYTES) / SEGMENT_BYTES)
    if once:
        return by_tcp
    data, each = fec_datagrams.cut(1, bytes(size + SEAL_BYTES), SEGMENT_BYTES)
    count = len(data) // each
    return len(data) + count * UDP_BYTES + (by_tcp if count == 1 else NOTE_BYTES + TCP_BYTES)
