"""How each link lost packets, by the mesh file and the events."""

from bisect import bisect_right
from typing import NamedTuple

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link
from lanterncast.model.world import World
from lanterncast.tools.audit.shelf import BlobShelf
from lanterncast.tools.audit.spans import FOREVER, Span, union
from lanterncast.tools.audit.timeline import Timeline

LINKS_A_BLOCK = 16
"""So many links together hold as many changes in memory as a timeline with a shelf of its own."""


class LinkLoss(NamedTuple):
    """How a link loses. Up is from the first relay of its name to the second, and down is the reverse."""

    up: float
    down: float
    up_burst_ms: float
    down_burst_ms: float

    @staticmethod
    def of(world: World, ends: Link) -> "LinkLoss":
        rates, bursts = (
            (world.backhaul_loss, world.backhaul_bursts)
            if is_backhaul(ends)
            else (world.way_loss, world.way_bursts)
        )
        back = ends[::-1]
        return LinkLoss(rates.get(ends, 0), rates.get(back, 0), bursts.get(ends, 0), bursts.get(back, 0))

    @property
    def rate(self) -> float:
        return max(self.up, self.down)

    @property
    def burst_ms(self) -> float:
        return max(self.up_burst_ms, self.down_burst_ms)


class Weather:
    def __init__(self, at_launch: World) -> None:
        self.at_launch = at_launch.loss
        """The rate of each link that lost anything, in its worse direction."""
        self._launched = at_launch.copy()
        self._shelf = BlobShelf()
        self._changes: dict[Link, Timeline[LinkLoss]] = {}
        """For each link whose loss an event has changed, how it lost from each such frame on."""
        self.worst_change: dict[Link, float] = {}
        """The highest rate that each of those has changed to."""
        self.bursty: dict[Link, None] = {}
        """The links that have ever lost in bursts, in the order in which they began to."""
        self.notes = 0

    def note(self, frame: int, ends: Link, loss: LinkLoss) -> None:
        if ends not in self._changes:
            self._changes[ends] = Timeline(self._shelf, LINKS_A_BLOCK)
        self._changes[ends].append(frame, loss)
        self.notes += 1
        self.worst_change[ends] = max(self.worst_change.get(ends, 0), loss.rate)
        if loss.burst_ms:
            self.bursty[ends] = None

    def during(self, ends: Link, span: Span) -> list[tuple[int, LinkLoss]]:
        """Returns the last change up to the span's first frame, and those after it up to its end."""
        if (changes := self._changes.get(ends)) is None:
            return []
        first, end = bisect_right(changes.frames, span[0]), bisect_right(changes.frames, span[1])
        return list(changes.of(range(max(first - 1, 0), end)))

    def loss_of(self, ends: Link, frame: int) -> float:
        """In the link's worse direction."""
        return self.worst_loss(ends, (frame, frame))

    def worst_loss(self, ends: Link, span: Span) -> float:
        changes = self.during(ends, span)
        at_first = 0 if changes and changes[0][0] <= span[0] else self.at_launch.get(ends, 0)
        return max([at_first, *(loss.rate for _, loss in changes)])

    def throughout(self, ends: Link, span: Span) -> list[tuple[int, LinkLoss]]:
        """The same, beginning with the loss from launch if that still held in the span."""
        if (changes := self.during(ends, span)) and changes[0][0] <= span[0]:
            return changes
        return [(-FOREVER, LinkLoss.of(self._launched, ends)), *changes]

    def has_bursts(self, ends: Link, span: Span) -> bool:
        return any(loss.burst_ms for _, loss in self.during(ends, span))

    def changed_loss(self, ends: Link, span: Span) -> bool:
        return any(frame > span[0] for frame, _ in self.during(ends, span))

    def uneven(self, ends: Link, span: Span) -> list[Span]:
        """Returns the parts of the span in which the link lost in bursts, or changed its loss."""
        changes = self.during(ends, span)
        following = [frame for frame, _ in changes[1:]] + [FOREVER]
        return union(
            (max(start, span[0]), min(end if loss.burst_ms else start + 1, span[1]))
            for (start, loss), end in zip(changes, following, strict=False)
        )
