"""Keeps a head-end from putting on record the packet numbers that its successor may use.

A head-end that starts in frame `f` numbers a layer from `f * slots`, which no earlier one can have sent. But
a picture's row names its last packet as soon as the first is taken, and in a head-end's first moments that
can lie further ahead. So the row waits until no successor can begin that low, and its layer waits with it.
"""

from collections.abc import Iterable, Sequence

from lanterncast.model.mesh import Layer
from lanterncast.video.packets import Packetizer, PictureRow

Packet = tuple[int, int, bytes]
"""Layer, seq and payload."""


class Sluice:
    def __init__(self, layers: Sequence[Layer]) -> None:
        self._layers = layers
        self._held: list[Packet] = []

    def pass_on(
        self, frame: int, packetizer: Packetizer, taken: Iterable[Packet]
    ) -> tuple[list[PictureRow], list[Packet]]:
        """The rows to record now, which it takes from the packetizer, and the packets that may follow."""
        rows, packets = packetizer.rows[:], [*self._held, *taken]
        early = {row.layer for row in rows if row.last_seq >= (frame + 1) * self._layers[row.layer - 1].slots}
        packetizer.rows[:] = [row for row in rows if row.layer in early]
        self._held = [packet for packet in packets if packet[0] in early]
        return [row for row in rows if row.layer not in early], [p for p in packets if p[0] not in early]
