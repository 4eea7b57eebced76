"""The video that a head-end owes one gateway: what a break in its cable lost, and what was held back.

It goes as a radio's does, the base layer first and then the oldest, and little faster than the air can pass
it on. So catching up floods neither the line nor the gateway.

Invariant: a packet is dropped only if it is too old to be of use, or its layer does not fit the line.
"""

import heapq
from collections import deque

from lanterncast.model.mesh import Mesh
from lanterncast.stream.packets import Packet
from lanterncast.stream.picture import MOST_DELAY_S
from lanterncast.wire.cable import Intake


class Arrears:
    def __init__(self, mesh: Mesh) -> None:
        self._slots = [layer.slots for layer in mesh.layers]
        self._kept_frames = mesh.radio.frames(MOST_DELAY_S)
        self._sent: deque[tuple[int, list[Packet]]] = deque(maxlen=self._kept_frames)
        """By frame, what the gateway has not spoken of yet."""
        self._owed: list[tuple[bool, int, Packet]] = []
        """A heap, by whether the packet is above the base layer and by its frame."""

    def hear(self, intake: Intake) -> None:
        while self._sent and self._sent[0][0] <= intake.newest:
            frame, packets = self._sent.popleft()
            if any(after < frame < before for after, before in intake.gaps):
                self._owe(frame, packets)
        self._keep(intake.wanted_from, len(self._slots))

    def take(self, frame: int, packets: list[Packet], layers: int, *, stalled: bool) -> list[Packet]:
        """What to send, on a line that carries so many `layers`. A `stalled` one gets only the base now."""
        if layers < len(self._slots):
            packets = [packet for packet in packets if packet[0] <= layers]
        if self._owed or stalled:
            room = max(sum(self._slots[:layers]), len(packets)) + 1
            self._owe(frame, packets)
            self._keep(frame - self._kept_frames, layers)
            packets = []
            while self._owed and len(packets) < room and not (stalled and self._owed[0][0]):
                packets.append(heapq.heappop(self._owed)[2])
        self._sent.append((frame, packets))
        return packets

    def forgive(self) -> None:
        self._sent.clear()
        self._owed.clear()

    def _owe(self, frame: int, packets: list[Packet]) -> None:
        for packet in packets:
            heapq.heappush(self._owed, (packet[0] > 1, frame, packet))

    def _keep(self, first_frame: int, layers: int) -> None:
        self._owed = [owed for owed in self._owed if owed[1] >= first_frame and owed[2][0] <= layers]
        heapq.heapify(self._owed)
