"""The neighbours that depend on this relay for video which they pass on. Its radio awaits their echoes.

Tables name no parents, so a follower makes itself known by asking this relay, and no other, for a packet.

Invariant: one that stops asking is soon forgotten, so a flow that has turned wastes few idle slots.
"""

from lanterncast.mac.radio import FOLLOWER_BITS, MOST_FOLLOWERS

MEMORY_FRAMES = 200


class Followers:
    def __init__(self) -> None:
        self.relays = self.layers = 0
        """As `followers` and `followed` in an `Order`."""
        self._asked: dict[tuple[int, int], int] = {}
        """By neighbour and layer: the frame of its last request, the oldest first."""
        self._places = [0] * MOST_FOLLOWERS

    def known(self) -> set[int]:
        return {asker for asker, _ in self._asked}

    def hear(self, asker: int, layer: int, frame: int) -> None:
        known = self._asked.pop((asker, layer), None) is not None
        self._asked[asker, layer] = frame
        if not known:
            self._pack()

    def forget(self, frame: int) -> None:
        while self._asked and frame - self._asked[oldest := next(iter(self._asked))] > MEMORY_FRAMES:
            del self._asked[oldest]
            self._pack()

    def _pack(self) -> None:
        """A follower keeps its place, since the radio knows the echoes that it awaits by that."""
        layers: dict[int, int] = {}
        for asker, layer in self._asked:
            layers[asker] = layers.get(asker, 0) | 1 << layer
        self.relays = self.layers = 0
        for place, relay in enumerate(self._places):
            if relay not in layers:
                relay = self._places[place] = next((r for r in layers if r not in self._places), relay)
            self.relays |= relay << FOLLOWER_BITS * place
            self.layers |= layers.pop(relay, 0) << FOLLOWER_BITS * place
