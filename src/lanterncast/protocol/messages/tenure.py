"""Which of two head-ends is active in a frame: the rules that every arbiter keeps.

Invariant: no frame has two active head-ends, and no epoch is stamped that a successor would not learn of.

Every gateway, controller and head-end is an *arbiter*. It grants one claim at a time, for a term that counts
from the claim's arrival, so a far head-end's is as long as a near one's. The grant says when that ends, so a
late message or a paused process can only lose time. A head-end is active in a frame if grants from a *quorum*
cover it. A quorum is that head-end together with one of these:

- the other head-end;
- all the gateways;
- most controllers and one gateway.

Any two quorums share an arbiter. So the stream outlives the other head-end and all the controllers at once.

An active head-end's claims carry its `Legacy`, and it stamps a new epoch only once a quorum has that. So a
successor learns of the epoch from any quorum that remembers. An arbiter has no disk. When it starts it waits
out whatever it may have granted before, and remembers nothing until an active head-end has told it.

Pictures are kept in the same way. Claims carry a `Mark`, and a picture leaves only once a quorum has its
mark. So none has left beyond the greatest mark of any quorum in which each has one. A head-end that will not
wait claims without a mark. Its pictures leave freely once a quorum has granted that, and so has no mark.

A gateway may be added. It starts only once its epoch has run, and the legacy names it from that epoch on. So
a head-end that relies on all the gateways has learnt of it by then, or has no legacy and waits for a commit.

A gateway may be removed, in two steps (`Removals`), and comes back by the same two. The quorums before and
after a step share an arbiter, and a step that makes them smaller waits until a quorum has heard of the last
from this very tenure. A gateway that comes back starts as an added one does, or while all others are dead.

A relay that gains or loses its cable is added or removed in just that way: to be plugged in is its start.
"""

from collections.abc import Set
from functools import lru_cache
from typing import NamedTuple

from msgspec import UNSET, UnsetType

from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh, Radio
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    GATEWAY,
    HEAD_END,
    Claim,
    Detour,
    Grant,
    Legacy,
    Removals,
    kind_of,
)
from lanterncast.protocol.messages.copies import NO_PICTURE, Mark

TERM_S = 0.3
CLAIM_EVERY_FRAMES = 3


def term_frames(radio: Radio) -> int:
    """How long a grant lasts, which is also how long a standby waits for a silent head-end."""
    return max(radio.frames(TERM_S), 6 * CLAIM_EVERY_FRAMES)


def is_usable(round_trip_frames: int, term_frames: int) -> bool:
    """Whether each grant lasts until the next comes."""
    return round_trip_frames / 2 + CLAIM_EVERY_FRAMES < term_frames


@lru_cache(2)
def added_gateways(mesh: Mesh) -> frozenset[str]:
    return frozenset(
        f"{GATEWAY} {relay}" for relay in set(mesh.gateways_ever).difference(founding(mesh).gateways)
    )


def removed_gateways(mesh: Mesh) -> frozenset[str]:
    return frozenset(
        f"{GATEWAY} {relay}" for relay in mesh.retired.intersection(mesh.gateways) | mesh.uncabled
    )


class Arbiters(NamedTuple):
    """By the names that they have on the cables."""

    gateways: frozenset[str]
    controllers: frozenset[str]
    term_frames: int
    removals: Removals = Removals()

    @staticmethod
    def of(mesh: Mesh, controllers: int) -> "Arbiters":
        return Arbiters(
            frozenset(f"{GATEWAY} {relay}" for relay in mesh.gateways),
            frozenset(f"{CONTROLLER} {number}" for number in range(controllers)),
            term_frames(mesh.radio),
        )

    def has_majority(self, names: Set[str]) -> bool:
        return 2 * len(self.controllers & names) > len(self.controllers)

    def is_quorum(self, names: Set[str], head_end_index: int) -> bool:
        return f"{HEAD_END} {head_end_index}" in names and (
            f"{HEAD_END} {1 - head_end_index}" in names
            or frozenset() < self.gateways - self.removals.gone <= names
            or (self.has_majority(names) and GATEWAY in map(kind_of, names - self.removals.leaving))
        )


class Arbiter:
    def __init__(self, name: str, term_frames: int, first_frame: int) -> None:
        """No claim that an earlier process of this node answered came after `first_frame`."""
        self.name = name
        self.legacy: Legacy | None = None
        self._mark: Mark | UnsetType = UNSET
        self._term_frames = term_frames
        self._nonce = 0
        self._claimed, self._until = first_frame, first_frame + term_frames

    def is_free(self, frame: int) -> bool:
        """In frame 0 only head-end 0 claims, so there is no other's grant to wait out."""
        return frame >= self._until or not (frame or self._claimed or self._nonce)

    def answer(self, claim: Claim, frame: int) -> Grant:
        """`frame` has begun. A claim that took over a term to come is given no more for that."""
        late_frames = min(max(0, frame - claim.frame), self._term_frames)
        renews = claim.nonce == self._nonce and self._claimed <= claim.frame < self._until
        granted = claim.stands and (renews or self.is_free(claim.frame))
        if granted:
            self._nonce, self._claimed = claim.nonce, claim.frame
            self._until = max(self._until, claim.frame + late_frames + self._term_frames)
            self.legacy = claim.legacy or self.legacy
            self._mark = self._mark if claim.mark == NO_PICTURE else claim.mark
        elif renews:  # It has given up, and never stands under that nonce again.
            self._until = claim.frame
        return Grant(
            self.name,
            claim.head_end_index,
            claim.nonce,
            claim.frame,
            granted,
            self.legacy,
            late_frames,
            self._mark,
        )


class Bystander:
    """The arbiter in a gateway or a controller, which begins its wait with the first claim that it hears."""

    def __init__(self, kind: str, number: int, radio: Radio) -> None:
        self._name, self._term_frames = f"{kind} {number}", term_frames(radio)
        self._arbiter: Arbiter | None = None

    def answer(self, message: Claim | Detour, frame: int, ahead_frames: int = 0) -> Grant | Detour:
        """For the head-end with the answer's `head_end_index`. This node has seen `frame` since it started,
        and no head-end is more than `ahead_frames` further on."""
        if isinstance(message, Detour):
            return message
        self._arbiter = self._arbiter or Arbiter(self._name, self._term_frames, frame + ahead_frames)
        return self._arbiter.answer(message, frame)
