"""One relay's row of a plan."""

from msgspec import Struct

Slots = tuple[tuple[int, ...], ...]
"""For each layer that a relay sends, the slots in which it may send it."""

Turn = tuple[int, int]
"""A phase of the control cycle, and a slot."""


class Row(Struct, frozen=True, array_like=True, gc=False):
    parent: int | None = None
    slots: Slots = ()
    turns: tuple[Turn, ...] = ()
    drained: bool = False
    """It has no stream slots, and leaves those of the rescue unused."""
    backhaul: tuple[tuple[int, int], ...] = ()
    """The far end of each backhaul link on which it sends, in order, with the layers that it sends there."""

    def layers_to(self, far_end: int) -> int:
        """On a backhaul link."""
        return next((layers for other, layers in self.backhaul if other == far_end), 0)

    @property
    def most_layers(self) -> int:
        """That it sends, in slots or on backhaul."""
        return max(len(self.slots), *(n for _, n in self.backhaul)) if self.backhaul else len(self.slots)
