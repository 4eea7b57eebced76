"""For how many frames a relay may leave its radio alone.

A picture is late after a fixed time, however long the frames are. So with frames longer than the standard
ones a nap has fewer of them, and is no longer in time.
"""

from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.radio import MAX_ORDER_FRAMES
from lanterncast.protocol.messages.leases import SENDER_ORDER_FRAMES

SHORTEST_FRAMES = 3


class Naps(NamedTuple):
    longest: int
    troubled: int
    """A sender's, unless all is calm."""
    shortest: int
    """While a picture is at its last moment."""

    @property
    def prompt(self) -> int:
        """While a picture is nearly late, the relay looks at it at least this often."""
        return max(self.shortest, self.troubled)

    @staticmethod
    def of(radio: Radio) -> "Naps":
        share = min(1, Radio().frame_ms / radio.frame_ms)
        usual = MAX_ORDER_FRAMES, SENDER_ORDER_FRAMES, SHORTEST_FRAMES
        return Naps(*(max(1, int(frames * share)) for frames in usual))
