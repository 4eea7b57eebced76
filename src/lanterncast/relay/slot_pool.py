"""A sender's stream slots as one pool: what each layer can count on, and how many layers fit.

When loss outgrows the pool and no new plan comes, every layer would be short of repairs and break in turn. So
the sender stops its top layers, and their slots mend the rest.

Invariant: it stops a layer only with far less room than the planner gives, and only after longer than a new
plan takes. So while the controllers can plan, it hardly ever does.
"""

from collections.abc import Sequence
from itertools import accumulate

from lanterncast.mac.radio import SPARE_BITS
from lanterncast.model.mesh import Radio
from lanterncast.model.world import USABLE_LOSS
from lanterncast.stream.picture import TARGET_SHARE

BEARABLE_LOSS, REPAIRS_A_LOSS = 0.055, 2.2
"""What a layer's own slots can make up for, and what each loss beyond that takes. With less room, pictures
break every few seconds."""
PATIENCE_S = 2.0
SEEMING_USABLE_LOSS = 1.15 * USABLE_LOSS
"""Over a second, a usable link seldom seems to lose more."""


class SlotPool:
    def __init__(self, radio: Radio) -> None:
        self.layers = 0
        """How many are sent."""
        self.spare = 0
        """As in an `Order`."""
        self._held: list[int] = []
        self._ladder: list[int] = []
        self._patience_frames = radio.frames(PATIENCE_S)
        self._fitted_frame: int | None = None

    def bearable_loss(self, layer: int) -> float:
        """The most that a listener may lose and be served ahead of video. The base has first call on room."""
        video = self._ladder[0] / self.slots_for(1) if layer == 1 else self._ladder_share()
        return min(1 - TARGET_SHARE * video, SEEMING_USABLE_LOSS)

    def slots_for(self, layer: int) -> float:
        """Those that the other layers' video leaves."""
        return sum(self._held) - TARGET_SHARE * (sum(self._ladder[: self.layers]) - self._ladder[layer - 1])

    def hold(self, held: list[int], ladder: Sequence[int]) -> bool:
        """Takes the row's slots and the ladder's (0 if unknown) by layer, and says whether that is news."""
        ladder = [min(slots or most, most) for slots, most in zip(ladder, held, strict=False)]
        if (held, ladder) == (self._held, self._ladder):
            return False
        self._held, self._ladder, self.layers, self._fitted_frame = held, ladder, len(held), None
        self.spare = sum(
            min(held[index] - slots, (1 << SPARE_BITS) - 1) << SPARE_BITS * index
            for index, slots in enumerate(ladder)
        )
        return True

    def bear(self, frame: int, loss: float) -> bool:
        """Takes the loss that it must make up for, and says whether `layers` has changed.

        A layer returns only once it would fit with twice the loss.
        """
        if not loss and self.layers == len(self._held):
            wanted = self.layers
        elif (wanted := self._fitting(loss if loss <= USABLE_LOSS else 0)) >= self.layers:
            wanted = max(self.layers, self._fitting(2 * loss))
        if wanted == self.layers or self._fitted_frame is None:
            self._fitted_frame = frame
        if frame - self._fitted_frame < self._patience_frames:
            return False
        self.layers, self._fitted_frame = wanted, frame
        return True

    def _ladder_share(self) -> float:
        return sum(self._ladder[: self.layers]) / sum(self._held)

    def _fitting(self, loss: float) -> int:
        load, slots = 1 + REPAIRS_A_LOSS * (loss - BEARABLE_LOSS), sum(self._held)
        return max(1, sum(total * load <= slots for total in accumulate(self._ladder)))
