"""How many layers a gateway behind a thin line may put on the air. Any above those are only on trial.

Invariant: they rise only while the minute's four changes have room for that, and after its first rise, for a
fall as well.
"""

from collections import deque

from lanterncast.model.mesh import Mesh
from lanterncast.stream.packets import Packet
from lanterncast.wire.cable import STEADY_S

MOST_CHANGES = 4
KEYFRAME_S = 1.0
"""Viewers may see a rise so much later."""
DOUBLING_S = 0.6
"""A trial swells slowly, so that one that is too much ends before it has held up the base layer."""


class Offering:
    def __init__(self, mesh: Mesh) -> None:
        self.layers = len(mesh.layers)
        self._slots = [layer.slots for layer in mesh.layers]
        self._span_frames = mesh.radio.frames(STEADY_S + KEYFRAME_S)
        self._doubling_frames = mesh.radio.frames(DOUBLING_S)
        self._changes: deque[int] = deque(maxlen=MOST_CHANGES)
        self._risen_at, self._credit = -self._span_frames, 0.0

    def fall(self, frame: int) -> None:
        if self.layers > 1:
            self.layers = 1
            self._changes.append(frame)

    def note_break(self, frame: int) -> None:
        self._changes += [frame, frame]

    def rise(self, frame: int, layers: int) -> None:
        since = frame - self._span_frames
        room = MOST_CHANGES - sum(at > since for at in self._changes)
        if layers > self.layers and room >= 1 + (self._risen_at > since):
            self.layers, self._risen_at = layers, frame
            self._changes.append(frame)

    def swell(self, packets: list[Packet], top: int, tried_frames: int) -> list[Packet]:
        """A frame's packets, with only as many of layer `top` as its trial has reached."""
        if top <= self.layers:
            return packets
        below, trial = sum(self._slots[: top - 1]), [packet for packet in packets if packet[0] == top]
        doublings = min(tried_frames / self._doubling_frames, self._slots[top - 1] + 1)
        self._credit = self._credit % 1 + below * (2**doublings - 1)
        return [packet for packet in packets if packet[0] < top] + trial[: max(0, int(self._credit))]
