"""Which relays say that they are short of layers, and the *margin* that plans add to the weather for them.

Bursts delay video a little at every hop, so in a deep city they cost more than the links' prices add up to.
No link's measurement shows that. A large part of the city that stays short in bad weather does.

Invariant: there is a margin only while there is weather, so no failure or squall thins the ladder by it.
"""

from lanterncast.model.mesh import Mesh

WIDE_SHARE, STOOD_S = 0.2, 1.0
"""So many of the relays must have been short for so long."""
MARGIN_SHARE, FIRST_HOLD_S = 0.75, 30.0
"""Of the weather, and for so long. Each time that it is needed again in the same weather, that doubles."""


class Hardship:
    def __init__(self, mesh: Mesh) -> None:
        self.short: set[int] = set()
        self.margin = 0.0
        self._mesh = mesh
        self._coping_at = self._held_until = self._hold_frames = 0

    def note(self, relay: int, short: bool) -> None:
        (self.short.add if short else self.short.discard)(relay)

    def review(self, frame: int, weather: float) -> None:
        frames = self._mesh.radio.frames
        if not weather:
            self._held_until = self._hold_frames = 0
        if not weather or frame < self._held_until or len(self.short) <= WIDE_SHARE * len(self._mesh.relays):
            self._coping_at = frame
        if frame >= self._coping_at + frames(STOOD_S):
            self._hold_frames = 2 * self._hold_frames or frames(FIRST_HOLD_S)
            self._held_until = frame + self._hold_frames
        self.margin = round(MARGIN_SHARE * weather, 3) * (frame < self._held_until)
