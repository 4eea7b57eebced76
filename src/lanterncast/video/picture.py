"""An encoded picture, and when pictures and keyframes are due."""

from typing import NamedTuple

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.plan import Ladder

PICTURES_PER_S = 30
LATE_S = 1.0
"""A picture that is handed over later than this after it left the encoder is missing."""
GAP_S = 0.25
"""A longer gap between two pictures is a break, which only a keyframe ends."""
TARGET_SHARE = 0.84
"""The share of each layer's budget that the encoder aims for. The rest is for bursts and repair."""
MOST_EXTRA_KEYFRAMES = 2
_KEYFRAME_SPACING_TICKS = 7
"""A forced keyframe keeps this far from its neighbours, so that two bursts never queue up together."""


class EncodedPicture(NamedTuple):
    number: int
    """One more than the picture before. It jumps ahead when the head-end restarts, and never repeats."""
    frame: int
    """When it left the encoder."""
    keyframe: bool
    layers: list[bytes]
    """From the base up. The mesh does not look inside."""
    ladder: Ladder | None = None
    """The slots that each layer was encoded for; None if all are whole."""


def budget_bytes_per_s(radio: Radio, layer: Layer) -> float:
    return layer.slots * radio.payload_bytes * 1000 / radio.frame_ms


def tick_at(radio: Radio, frame: int) -> int:
    """Air time in picture intervals."""
    return frame * radio.frame_ns * PICTURES_PER_S // 1_000_000_000


def spaces_keyframes_evenly(tick: int) -> bool:
    """Whether an extra keyframe here leaves the shortest gaps, if all that are allowed are wanted."""
    return tick % PICTURES_PER_S != 0 and tick % (PICTURES_PER_S // (MOST_EXTRA_KEYFRAMES + 1)) == 0


class KeyframeSchedule:
    """A keyframe on every whole second of air time, and at most two more in between, on request."""

    def __init__(self) -> None:
        self._tick: int | None = None
        self._keyframe_tick = 0
        self._requested = False
        self._forced = 0
        self.until = PICTURES_PER_S
        """Ticks from the last picture asked about to the next regular keyframe. A keyframe that someone is
        waiting for is given fewer, which makes it small and quick."""

    def request(self) -> None:
        self._requested = True

    def is_keyframe(self, tick: int) -> bool:
        """Call once for each picture, in order."""
        previous, self._tick = self._tick, tick
        self.until = PICTURES_PER_S - tick % PICTURES_PER_S
        if previous is None or tick // PICTURES_PER_S != previous // PICTURES_PER_S:
            self._forced = 0
        elif tick - previous > GAP_S * PICTURES_PER_S or (self._requested and self._may_force(tick)):
            self._forced += 1
        else:
            return False
        if self._requested or previous != tick - 1:
            self.until = min(self.until, PICTURES_PER_S // 2)
        self._keyframe_tick, self._requested = tick, False
        return True

    def _may_force(self, tick: int) -> bool:
        nearest = min(tick - self._keyframe_tick, -tick % PICTURES_PER_S)
        return self._forced < MOST_EXTRA_KEYFRAMES and nearest >= _KEYFRAME_SPACING_TICKS
