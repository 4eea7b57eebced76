"""One of two head-ends, as it stands for the right to be active, holds it, and gives it up.

Invariant: it is `ACTIVE` only in frames that a quorum's grants cover (`messages.tenure`). Each time that it
stands it takes a new nonce, so a tenure has no gaps, and nobody else can have been active within one.

When to stand, and who gives way to whom, decide only how soon somebody is active.
"""

import math
from enum import Enum, auto

from msgspec import UNSET
from msgspec.structs import replace

from lanterncast.protocol.messages.cable import HEAD_END, Claim, Grant, Legacy, Removals
from lanterncast.protocol.messages.copies import Mark
from lanterncast.protocol.messages.tenure import CLAIM_EVERY_FRAMES, Arbiter, Arbiters


class Standing(Enum):
    STANDBY = auto()
    CANDIDATE = auto()
    ACTIVE = auto()


class Tenure:
    def __init__(self, arbiters: Arbiters, head_end_index: int, nonce: int, first_frame: int) -> None:
        self.standing = Standing.STANDBY
        self.nonce = nonce
        self.inherited: Legacy | None = None
        """What its predecessors left, unless too few arbiters remembered."""
        self.inherited_mark: Mark | None = None
        """No later picture has left any of them. It is None if that is not known."""
        self.have_both_forgotten = False
        """Whether both head-ends have granted this tenure with no legacy, and it has left none since. Each
        needs its own to inherit one, so every later tenure begins as a lone head-end's restart does."""
        self.vouched = frozenset[str]()
        """Every gateway that there is or was, once a fallback rescue of this tenure has learnt that."""
        self.arbiter = Arbiter(f"{HEAD_END} {head_end_index}", arbiters.term_frames, first_frame)
        self._arbiters, self._head_end_index = arbiters, head_end_index
        self._grants: dict[str, Grant] = {}
        self._added = frozenset[str]()
        self._mark: Mark | None = None
        """Of its last claim."""
        self._marked_frame = -1
        """That of its last claim with one."""
        self._outranked = False
        self._stood_frame = self._rest_until = self._next_claim = 0
        self._said: tuple[Standing, int] | None = None

    @property
    def approved_epoch(self) -> int:
        """The newest that a quorum knows it may stamp."""
        known = {name: grant.legacy.epoch for name, grant in self._grants.items() if grant.legacy}
        approved = (e for e in set(known.values()) if self._is_quorum({n for n in known if known[n] >= e}))
        return max(approved, default=0)

    @property
    def approved_picture(self) -> float:
        """The newest of its own that may leave, in whole or in part."""
        if (own := self._mark) is None:
            return math.inf if self.is_backed_since(self._marked_frame + 1) else -1
        known = {name: m.picture for name, m in self._marks().items() if m.tenure_frame == own.tenure_frame}
        approved = (p for p in set(known.values()) if self._is_quorum({n for n in known if known[n] >= p}))
        return max(approved, default=-1)

    def is_backed_since(self, frame: int) -> bool:
        """Whether a quorum has granted a claim of this frame or a later one."""
        return self._is_quorum({name for name, grant in self._grants.items() if grant.frame >= frame})

    def hear_claim(self, claim: Claim, frame: int) -> Grant:
        """From the other head-end."""
        self._outranked = claim.stands and (
            claim.legacy is not None or claim.head_end_index < self._head_end_index
        )
        return self.arbiter.answer(claim, frame)

    def add_gateways(self, names: frozenset[str]) -> None:
        """From now on "all the gateways" include these."""
        if not names <= self._added:
            self._added |= names
            self._arbiters = self._arbiters._replace(gateways=self._arbiters.gateways | names)

    @property
    def removals(self) -> Removals:
        return self._arbiters.removals

    def remove_gateways(self, names: frozenset[str], frame: int) -> None:
        """Call in every active frame. It moves on toward quorums that leave out just these."""
        before = self.removals
        if not (names or before.leaving or before.frame):
            return
        is_own = before.frame > self._stood_frame
        told = {
            name for name, grant in self._grants.items() if grant.legacy and grant.legacy.removals == before
        }
        if is_own and self._is_quorum(told):
            leaving, gone = names | before.gone, names & before.leaving
        else:
            leaving, gone = names | before.leaving, names & before.gone
        if not is_own or (leaving, gone) != (before.leaving, before.gone):
            self._take(Removals(frame, leaving, gone))

    def doubt(self, added: frozenset[str], frame: int, removed: frozenset[str] = frozenset()) -> None:
        """While it has no legacy, a commit names these. If they are news, the other may be active too."""
        safest = Removals(self.removals.frame, self.removals.leaving | removed)
        if not added <= self._added or safest != self.removals:
            self.add_gateways(added)
            self._take(safest)
            self._stand_down(frame)

    def _take(self, removals: Removals) -> None:
        self._arbiters = self._arbiters._replace(removals=removals)

    def hear_grant(self, grant: Grant) -> None:
        if grant.legacy and self.standing is Standing.CANDIDATE:
            self.add_gateways(grant.legacy.gateways)
            if grant.legacy.removals.frame > self.removals.frame:
                self._take(grant.legacy.removals)
        known = self._grants.get(grant.arbiter, grant)
        ours = grant.nonce == self.nonce and self.standing is not Standing.STANDBY
        if ours and grant.granted and grant.frame >= known.frame:
            self._grants[grant.arbiter] = grant

    def begin(self, frame: int, *, may_stand: bool) -> None:
        """Call first in each frame. It settles `standing` for that frame."""
        term = self._arbiters.term_frames
        self._grants = {name: g for name, g in self._grants.items() if frame < g.frame + g.late_frames + term}
        backed = self._is_quorum(set(self._grants))
        if self.standing is Standing.STANDBY:
            if may_stand and frame >= self._rest_until and self.arbiter.is_free(frame):
                self.standing, self._stood_frame, self._outranked = Standing.CANDIDATE, frame, False
                self.nonce += 1
        elif self.standing is Standing.CANDIDATE and backed:
            self.standing, self.inherited = Standing.ACTIVE, self._legacy()
            self.inherited_mark = self._greatest_mark()
        elif self.standing is Standing.CANDIDATE:
            lags = [grant.late_frames for name, grant in self._grants.items() if name != self.arbiter.name]
            blocks_the_other = bool(lags) and frame >= self._stood_frame + max(lags) + term
            if self._outranked or blocks_the_other or not may_stand:
                self._stand_down(frame + (1 + self._head_end_index) * term // 3)
        elif not backed or (self.have_both_forgotten and not self._is_sure_to_be_alone()):
            self._stand_down(frame + term // 3)
        grants = [
            grant for head_end_index in (0, 1) if (grant := self._grants.get(f"{HEAD_END} {head_end_index}"))
        ]
        both = self.standing is Standing.ACTIVE and (self.have_both_forgotten or len(grants) == 2)
        self.have_both_forgotten = both and not any(grant.legacy for grant in grants)

    def resign(self, frame: int) -> None:
        """Call before it has acted in this frame. It stays out for a whole term, as a new process would."""
        self._stand_down(frame + self._arbiters.term_frames)

    def claim(self, frame: int, legacy: Legacy | None, mark: Mark | None = None) -> Claim | None:
        """Call last in each frame. News goes out at once, and otherwise a claim every few frames.

        `mark` is that of its newest picture, `NO_PICTURE` until this tenure has one, or None to mark none.
        """
        said = self.standing, legacy.epoch if legacy else 0
        if said == self._said and 0 < frame < self._next_claim:
            return None
        self._said, self._next_claim = said, frame + CLAIM_EVERY_FRAMES
        if legacy and (self._added or self.removals.frame):
            legacy = replace(legacy, gateways=legacy.gateways | self._added, removals=self.removals)
        stands = self.standing is not Standing.STANDBY
        self._mark, self._marked_frame = mark, frame if mark else self._marked_frame
        claim = Claim(
            self._head_end_index, self.nonce, frame, stands, legacy, mark if stands and mark else UNSET
        )
        self.hear_grant(self.arbiter.answer(claim, frame))
        return claim

    def _stand_down(self, rest_until: int) -> None:
        self.standing, self._rest_until, self._grants = Standing.STANDBY, rest_until, {}
        self.have_both_forgotten, self.vouched = False, frozenset()

    def _is_sure_to_be_alone(self) -> bool:
        """With no legacy, a quorum is not enough: the other's may rest on a gateway that was added."""
        return (
            self.arbiter.legacy is not None
            or f"{HEAD_END} {1 - self._head_end_index}" in self._grants
            or frozenset() < self.vouched <= set(self._grants)
        )

    def _legacy(self) -> Legacy | None:
        remembered = {name: grant.legacy for name, grant in self._grants.items() if grant.legacy}
        if not self._is_quorum(set(remembered)):
            return None
        return max(remembered.values(), key=lambda legacy: (legacy.epoch, legacy.is_running))

    def _marks(self) -> dict[str, Mark]:
        return {name: grant.mark for name, grant in self._grants.items() if isinstance(grant.mark, Mark)}

    def _greatest_mark(self) -> Mark | None:
        marks = self._marks()
        return max(marks.values()) if self._is_quorum(set(marks)) else None

    def _is_quorum(self, names: set[str]) -> bool:
        return self._arbiters.is_quorum(names, self._head_end_index)
