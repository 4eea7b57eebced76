"""From format 2, what lets one of two head-ends go on with the other's stream (`head_end.copies`)."""

from msgspec import Struct

from lanterncast.model.plan import Ladder
from lanterncast.video.stream.packets import PictureRow


class Mark(Struct, frozen=True, array_like=True, order=True):
    """How far the stream may have come: to this picture of the tenure that began in this frame."""

    tenure_frame: int
    picture: int


NO_PICTURE = Mark(-1, -1)
"""From a head-end that marks its pictures, and has none yet."""


class Copy(Struct, frozen=True, tag=True):
    """Active head-end to standby: the base of its newest pictures."""

    tenure_frame: int
    rows: tuple[PictureRow, ...]
    payloads: tuple[bytes, ...]
    """Of each packet that those name."""
    wanted_seq: int
    """Earlier packets left so long ago that the gateways have them."""
    ladder: Ladder
    unsigned: bytes
    """As in a `Baton`."""
    signature: bytes = b""

    @property
    def mark(self) -> Mark:
        return Mark(self.tenure_frame, self.rows[-1].picture)
