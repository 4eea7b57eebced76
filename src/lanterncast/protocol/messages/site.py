"""A relay's site configuration: all that it is installed with, besides its neighbours and its radio.

Invariant: it holds for every later revision of its mesh (`model.lineage`).
"""

from struct import Struct
from typing import NamedTuple

from lanterncast.model.row import Turn

_HEAD = Struct("<HHQBBHB")
"""Its number, its ward, the fingerprint, the cycle, its turn, and how many rescue slots."""
_SLOT = Struct("<H")
_BIRTH = Struct("<I")
_NO_PHASE, _ADDED = 0xFF, 0x80
"""The second is a flag in the count of slots, for a birth epoch before them."""
SITE_BYTES = 64
"""At most, and one more for each neighbour."""
MOST_RESCUE_SLOTS = (SITE_BYTES - _HEAD.size) // _SLOT.size
MOST_ADDED_SLOTS = MOST_RESCUE_SLOTS - _BIRTH.size // _SLOT.size


class SiteConfig(NamedTuple):
    relay: int
    ward: int
    fingerprint: int
    """Of its lineage: the founding mesh, and every founder's turn and rescue slots."""
    cycle_frames: int
    turn: Turn | None
    """None if the mesh does not join it to a gateway."""
    rescue_slots: tuple[int, ...]
    rescuers: tuple[bool, ...]
    """For each neighbour that it had when it was installed, whether that has rescue slots."""
    birth_epoch: int = 0
    """For a relay that a revision added. No earlier plan leaves its turn free."""

    def pack(self) -> bytes:
        turn = self.turn or (_NO_PHASE, 0)
        birth = _BIRTH.pack(self.birth_epoch) if self.birth_epoch else b""
        head = _HEAD.pack(*self[:4], *turn, len(self.rescue_slots) | _ADDED * bool(birth))
        return b"".join([head, birth, *map(_SLOT.pack, self.rescue_slots), bytes(self.rescuers)])

    @staticmethod
    def unpack(data: bytes) -> "SiteConfig":
        relay, ward, fingerprint, cycle_frames, phase, slot, count = _HEAD.unpack_from(data)
        start = _HEAD.size + _BIRTH.size * (count >= _ADDED)
        birth_epoch, end = (
            int.from_bytes(data[_HEAD.size : start], "little"),
            start + count % _ADDED * _SLOT.size,
        )
        slots = tuple(each for (each,) in _SLOT.iter_unpack(data[start:end]))
        turn = None if phase == _NO_PHASE else (phase, slot)
        return SiteConfig(
            relay, ward, fingerprint, cycle_frames, turn, slots, tuple(map(bool, data[end:])), birth_epoch
        )
