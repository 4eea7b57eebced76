"""What a relay and its viewers' server tell each other."""

from typing import Annotated

from msgspec import Meta, Struct

from lanterncast.video.stream.packets import PREFIX_BYTES
from lanterncast.video.stream.picture import PICTURES_PER_S

NEWS_EVERY_S = 0.25
"""Even with no picture, while anyone watches. It is also how often a missing server is looked for."""
MAX_WAITING_PICTURES = 2 * PICTURES_PER_S
SERVED_PATH = "/served"


class Label(Struct, array_like=True, frozen=True, gc=False):
    """Of a `WholePicture`."""

    number: int
    frame: int
    keyframe: bool
    early_ms: int
    """How much sooner it is due than the delay would have it."""
    shape: Annotated[tuple[int, ...], Meta(min_length=3)]
    """For each of its records in turn: the slots, the room, and how many bytes it lends."""


class News(Struct, array_like=True, gc=False):
    """Relay to server. Its length goes before it, and its pictures' bytes follow, end to end."""

    run_id: str
    available: int
    """The layers that the relay has."""
    refused: list[bool]
    """For each access point, whether its ask is."""
    pictures: list[Label]
    missed: int = 0
    """For the first viewer, so many of those are the base of the pictures since the last keyframe."""
    point_ids: tuple[str | None, ...] | None = None
    """The access points by position, if `apply` has changed them. One that has left leaves a gap."""
    payload_bytes: Annotated[int, Meta(ge=PREFIX_BYTES)] = PREFIX_BYTES
    ahead: int = 0
    """The last so many pictures are only the bases of those that come next, for their signature."""
    board: tuple[bytes, int] | None = None
    """The notices and the air time in ms, if this server has yet to be given them."""


Counts = dict[int, tuple[int, ...]]
"""Server to relay: for each access point that has changed, by position, its viewers of 1, 2, ... layers."""


class Held(Struct, array_like=True, frozen=True):
    """Server to relay."""

    board: int
    """The serial of the notices that it has taken."""


class Service(Struct, frozen=True, omit_defaults=True):
    """What a server says of one relay at `SERVED_PATH`."""

    layers: Annotated[int, Meta(ge=0)]
    viewers: Counts
    """Only where there are any."""
    point_ids: tuple[str | None, ...] | None = None
    """As in `News`."""
