"""What a picture shows, as the head-end knows it and the record's `pictures` table keeps it."""

from enum import IntEnum
from typing import Literal, NamedTuple

SOURCE_DOWN_S = 0.5
"""A feed that comes over a network is often a few pictures late, and is not down for that."""
MAX_SOURCES = 8

Standing = Literal["up", "lossy", "back", "frozen", "down"]
"""A source is "back" while it is up after a failure, and not yet steady. A "lossy" one is up, with holes."""


class Shows(IntEnum):
    NEW = 0
    PACED = 1
    """The last picture again, because the source has fewer than 30 a second."""
    REPEAT = 2
    """The last picture in place of a new one, because the encoder was short of CPU."""
    HELD = 3
    """The last picture again, because the source has given nothing since."""
    SLATE = 4


class Lineup(NamedTuple):
    """A head-end's sources, in order of preference."""

    names: tuple[str, ...]
    standings: tuple[Standing, ...]
    on_air: int = 0
    chosen: int | None = None
    """By the operator."""
    slates: tuple[int, ...] = ()
    """The backups that are one still picture."""
    shows_slate: bool = False

    @property
    def order(self) -> list[int]:
        """The most wanted first."""
        return sorted(range(len(self.names)), key=lambda at: (at != self.chosen, at in self.slates))

    @property
    def state(self) -> Literal["up", "held", "slate"]:
        """For whoever cannot see the pictures."""
        return "slate" if self.shows_slate else "held" if self.rank == MAX_SOURCES else "up"

    @property
    def rank(self) -> int:
        """0 while the most wanted source is on the air, and `MAX_SOURCES` while none that works is."""
        if not self.standings or self.standings[self.on_air] in ("frozen", "down"):
            return MAX_SOURCES
        return self.order.index(self.on_air)


class Places(NamedTuple):
    """How far a head-end had played each of its films, after a tick."""

    tick: int
    on_air: int
    ticks_in: tuple[int | None, ...]


class LivePlaylist(NamedTuple):
    """An HLS source that has been seen live. Once it has ended, nothing in it says so."""

    address: int
    """A checksum, since another source may later be given its position."""
    has_stopped: bool


class SourceState(NamedTuple):
    state: Literal["up", "held", "slate", "none"]
    """It is "none" while the head-end makes no pictures at all."""
    for_s: float
    """How long it has not been up."""
    new_per_s: float
    repeats_per_s: float
    """New pictures that the encoder left out for want of CPU."""
    lineup: Lineup | None = None
    """The active head-end's, unless it replays a clip."""
    standby_lineup: Lineup | None = None
