"""How many layers a gateway behind a thin line may put on the air. Any above those are only on trial.

Invariant: they rise only while the minute's four changes have room for that, and after its first rise, for a
fall as well. But a guarantee does not wait. Its rise is *rationed*: relays keep it from other viewers.
"""

from collections import deque

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.head_end.backlog import born
from lanterncast.protocol.messages.cable import STEADY_S
from lanterncast.video.stream.packets import Packet

MOST_CHANGES = 4
KEYFRAME_S = 1.0
"""Viewers may see a rise so much later."""
DOUBLING_S = 0.6
"""A trial swells slowly, so that one that is too much ends before it has held up the base layer."""


class Offering:
    def __init__(self, mesh: Mesh) -> None:
        self.layers, self.rationed_until = len(mesh.layers), 0
        self._slots = [layer.slots for layer in mesh.layers]
        self._span_frames = mesh.radio.frames(STEADY_S + KEYFRAME_S)
        self._doubling_frames = mesh.radio.frames(DOUBLING_S)
        self._changes: deque[int] = deque(maxlen=MOST_CHANGES)
        self._risen_at, self._risen_from, self._credit = -self._span_frames, self.layers, 0.0
        self._keyframe_frames = mesh.radio.frames(KEYFRAME_S)

    def fall(self, frame: int) -> None:
        if self.layers > 1:
            self.layers = 1
            self._changes.append(frame)

    def follow(self, frame: int, layers: int) -> None:
        """Another head-end has offered so many. If those are not all, it has probably cost a change."""
        self.layers = layers
        if layers < len(self._slots) and self._room(frame) == MOST_CHANGES:
            self._changes.append(frame)

    def note_break(self, frame: int) -> None:
        self._changes += [frame, frame]

    def rise(self, frame: int, layers: int, *, is_guaranteed: bool = False) -> None:
        if layers <= self.layers:
            return
        has_room = self._room(frame) >= 1 + (self._risen_at > frame - self._span_frames)
        if has_room or is_guaranteed:
            if not has_room:
                self.rationed_until = frame + self._span_frames
            self._risen_from, self.layers, self._risen_at = self.layers, layers, frame
            self._changes.append(frame)

    def has_all(self, frame: int) -> bool:
        """Whether every layer is on offer, and none has just risen."""
        return self.layers == len(self._slots) and frame > self._risen_at + self._keyframe_frames

    def align(self, packets: list[Packet], frame: int) -> list[Packet]:
        """Layers that have just risen begin with one picture, or viewers would get them in two steps."""
        if frame > self._risen_at + self._keyframe_frames:
            return packets
        return [each for each in packets if each[0] <= self._risen_from or born(each, frame) > self._risen_at]

    def swell(self, packets: list[Packet], top: int, tried_frames: int, frames: int) -> list[Packet]:
        """The packets of so many `frames`, with only as many of layer `top` as its trial has reached."""
        if top <= self.layers:
            return packets
        below, trial = sum(self._slots[: top - 1]), [packet for packet in packets if packet[0] == top]
        doublings = min(tried_frames / self._doubling_frames, self._slots[top - 1] + 1)
        self._credit = self._credit % 1 + frames * below * (2**doublings - 1)
        return [packet for packet in packets if packet[0] < top] + trial[: max(0, int(self._credit))]

    def _room(self, frame: int) -> int:
        return MOST_CHANGES - sum(at > frame - self._span_frames for at in self._changes)
