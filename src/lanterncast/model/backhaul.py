"""A backhaul link: a fibre, dish or tunnel that joins two relays off the shared channel.

Two relays may have a link of each kind. So a set of links names a backhaul link with its *higher* end first,
and a relay names the neighbour at the far end of one by that relay's number plus `ACROSS`.
"""

import math
from collections.abc import Container, Iterable, Iterator, Sequence
from typing import Annotated

from msgspec import Meta, Struct

MAX_DELAY_MS = 2000
ACROSS = 0x8000
"""It is above every relay's number, and leaves that within 16 bits."""
USABLE_BASES = 2
"""A backhaul link is usable only if it carries so many times the base layer."""


def backhaul_link(a: int, b: int) -> tuple[int, int]:
    """Returns the name of the backhaul link between two relays."""
    return (a, b) if a > b else (b, a)


def is_backhaul(name: tuple[int, int]) -> bool:
    return name[0] > name[1]


class Backhaul(Struct, frozen=True, omit_defaults=True):
    """It takes no slot and adds no interference, and only its two ends hear it."""

    ends: tuple[int, int]
    """As the file lists them."""
    mbps: float
    """What it carries each way, repairs and control included."""
    loss: float = 0
    """From the first end to the second."""
    loss_back: float = 0
    delay_ms: float = 0
    assumed: bool = False
    """Nobody gave its `mbps`, so that is a guess."""

    @property
    def pair(self) -> tuple[int, int]:
        """Its ends, the lower first."""
        return min(self.ends), max(self.ends)

    @property
    def name(self) -> tuple[int, int]:
        return backhaul_link(*self.ends)

    @property
    def worse_loss(self) -> float:
        return max(self.loss, self.loss_back)

    def loss_from(self, sender: int) -> float:
        return self.loss if sender == self.ends[0] else self.loss_back

    def delay_frames(self, frame_ms: float) -> int:
        """What is sent in frame f is heard in frame f + 1 plus this."""
        return math.ceil(round(self.delay_ms / frame_ms, 6))


_Share = Annotated[float, Meta(ge=0, le=1)]


class BackhaulEntry(Struct, omit_defaults=True):
    """One as the mesh file has it."""

    ends: tuple[str, str]
    mbps: Annotated[float, Meta(gt=0, le=1e6)]
    loss: _Share = 0
    loss_back: _Share | None = None
    """From the second end to the first, if that differs."""
    delay_ms: Annotated[float, Meta(ge=0, le=MAX_DELAY_MS)] = 0
    assumed: bool = False


def read_backhaul(entries: Iterable[BackhaulEntry], index: dict[str, int]) -> tuple[Backhaul, ...]:
    return tuple(
        Backhaul(
            (index[entry.ends[0]], index[entry.ends[1]]),
            entry.mbps,
            entry.loss,
            entry.loss if entry.loss_back is None else entry.loss_back,
            entry.delay_ms,
            entry.assumed,
        )
        for entry in entries
    )


def backhaul_entries(links: Iterable[Backhaul], ids: Sequence[str]) -> list[BackhaulEntry]:
    return [
        BackhaulEntry(
            (ids[each.ends[0]], ids[each.ends[1]]),
            each.mbps,
            each.loss or 0,
            None if each.loss_back == each.loss else each.loss_back,
            each.delay_ms or 0,
            each.assumed,
        )
        for each in links
    ]


def backhaul_problems(entries: Iterable[BackhaulEntry], ids: Container[str]) -> Iterator[str]:
    seen: set[frozenset[str]] = set()
    for a, b in (entry.ends for entry in entries):
        if a == b:
            yield f"a backhaul link joins relay {a!r} to itself"
        for end in (end for end in (a, b) if end not in ids):
            yield f"backhaul link {a!r} to {b!r} names unknown relay {end!r}"
        if (ends := frozenset((a, b))) in seen:
            yield f"backhaul link {a!r} to {b!r} is listed twice; give it once, with what it carries in all"
        seen.add(ends)
