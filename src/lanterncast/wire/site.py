"""A relay's site configuration: all that it is installed with, besides its neighbours and its radio."""

from struct import Struct
from typing import NamedTuple

from lanterncast.model.plan import Turn

_HEAD = Struct("<HHQBBHB")
"""Its number, how many relays there are, the fingerprint, the cycle, its turn, and how many rescue slots."""
_SLOT = Struct("<H")
_NO_PHASE = 0xFF
SITE_BYTES = 64
"""At most, and one more for each neighbour."""
MOST_RESCUE_SLOTS = (SITE_BYTES - _HEAD.size) // _SLOT.size


class SiteConfig(NamedTuple):
    relay: int
    relays: int
    fingerprint: int
    """Of the city that it was worked out for: the mesh, and every relay's turn and rescue slots."""
    cycle_frames: int
    turn: Turn | None
    """None if the mesh does not join it to a gateway."""
    rescue_slots: tuple[int, ...]
    rescuers: tuple[bool, ...]
    """For each neighbour, whether that has rescue slots."""

    def pack(self) -> bytes:
        turn = self.turn or (_NO_PHASE, 0)
        head = _HEAD.pack(*self[:4], *turn, len(self.rescue_slots))
        return b"".join([head, *map(_SLOT.pack, self.rescue_slots), bytes(self.rescuers)])

    @staticmethod
    def unpack(data: bytes) -> "SiteConfig":
        relay, relays, fingerprint, cycle_frames, phase, slot, count = _HEAD.unpack_from(data)
        end = _HEAD.size + count * _SLOT.size
        slots = tuple(each for (each,) in _SLOT.iter_unpack(data[_HEAD.size : end]))
        turn = None if phase == _NO_PHASE else (phase, slot)
        return SiteConfig(relay, relays, fingerprint, cycle_frames, turn, slots, tuple(map(bool, data[end:])))
