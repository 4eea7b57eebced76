"""What one of two head-ends knows of the other and of its own cables, and how each helps the other.

Nothing here bears on safety. It decides when a hand-over is worth making, and keeps video flowing to a
gateway that only the standby can reach.
"""

import math
from collections.abc import Iterator, Mapping, Set

from msgspec.structs import replace

from lanterncast.protocol.messages.cable import GATEWAY, HEAD_END, Feed, Forward, Grant, Report, Word, kind_of
from lanterncast.protocol.messages.tenure import CLAIM_EVERY_FRAMES, Arbiters, is_usable

WORSE_FOR_TERMS = 3
"""Both lose a gateway, or a camera, at about the same moment, and that should move nothing."""
RESTING_TERMS = 100
"""Copies may be what made the other's answers slow, so they stop for this long."""


class Peer:
    def __init__(self, arbiters: Arbiters) -> None:
        self._arbiters = arbiters
        self._silence_frames = arbiters.term_frames // 2
        self._word: Word | None = None
        self._answered: dict[str, int] = {}
        """By arbiter, the frame of the newest claim that it has answered."""
        self._answering_until: dict[str, int] = {}
        self._gateways: set[str] = set()
        self._answering_in: tuple[int, set[str]] | None = None
        """Who answered as of a frame, until the next grant. A frame asks many times, of hundreds."""
        self.far_gateways: set[str] = set()
        """Those whose grants take so long that they must be sent every claim."""
        self._slow_since: dict[str, int] = {}
        """By arbiter, since when each of its answers has taken over a third of a term."""
        self._is_near, self._copies_from = True, 0
        self._forwarded: dict[str, int] = {}
        self._as_good_frame = self._word_age = 0
        self._word_until = self._direct_until = self._silence_frames

    def has_missed_a_word(self, word: Word) -> bool:
        """Call before `hear_word`. The other has then probably missed something too."""
        return self._word is None or word.frame - self._word.frame > 2 * CLAIM_EVERY_FRAMES

    def hear_word(self, word: Word, frame: int, *, direct: bool) -> None:
        self._word, self._word_until = word, self._fresh_until(word.frame, frame)
        self._word_age = max(0, frame - word.frame)
        self._direct_until = self._word_until if direct else self._direct_until

    def hear_grant(self, grant: Grant, frame: int) -> None:
        if grant.arbiter not in self._answered and kind_of(grant.arbiter) == GATEWAY:
            self._gateways.add(grant.arbiter)
        self._answered[grant.arbiter], self._answering_in = grant.frame, None
        is_far = frame - grant.frame > self._silence_frames // 2 and grant.arbiter in self._gateways
        (self.far_gateways.add if is_far else self.far_gateways.discard)(grant.arbiter)
        self._answering_until[grant.arbiter] = self._fresh_until(grant.frame, frame)
        if frame - grant.frame > self._arbiters.term_frames // 3:
            self._slow_since.setdefault(grant.arbiter, frame)
        else:
            self._slow_since.pop(grant.arbiter, None)

    def _hears_a_quorum(self, frame: int, head_end_index: int, without: Set[str] = frozenset()) -> bool:
        names = self._answering(frame) - without | {f"{HEAD_END} {head_end_index}"}
        return self._arbiters.is_quorum(names, head_end_index)

    def may_copy(self, frame: int, head_end_index: int) -> bool:
        """Whether the line to the other bears copies, and pictures can afford to wait for a quorum.

        While no quorum answers, the second stays as it was.
        """
        far = {name for name, at in self._slow_since.items() if frame > at + self._arbiters.term_frames}
        if (other := f"{HEAD_END} {1 - head_end_index}") in far and frame <= self._answering_until[other]:
            self._copies_from = frame + RESTING_TERMS * self._arbiters.term_frames
        if not far:
            self._is_near = True
        elif self._hears_a_quorum(frame, head_end_index):
            self._is_near = self._hears_a_quorum(frame, head_end_index, without=far)
        return self._is_near and frame >= self._copies_from

    def word(self, frame: int) -> Word | None:
        """The other's, unless it has fallen silent."""
        return self._word if frame <= self._word_until else None

    def go_betweens(self, frame: int) -> list[str]:
        """While nothing comes on the other's own cable: a controller that answers both, or else all."""
        if frame <= self._direct_until:
            return []
        ours, word = self.controllers(frame), self.word(frame)
        return sorted(ours & word.controllers)[:1] if word and ours & word.controllers else sorted(ours)

    def controllers(self, frame: int) -> frozenset[str]:
        """Those that answer this head-end."""
        return self._arbiters.controllers & self._answering(frame)

    def gateways(self, frame: int) -> frozenset[str]:
        """Those that answer this head-end."""
        return frozenset(self._answering(frame) & self._gateways)

    def answered(self) -> dict[str, int]:
        """As `Word.answered`."""
        return {name: at for name, at in self._answered.items() if name in self._gateways}

    def fitness(self, frame: int, source_rank: int) -> tuple[int, ...]:
        """The greater, the better a head-end would serve."""
        led = self._arbiters.has_majority(self._answering(frame))
        return min(1, len(self.gateways(frame))), -source_rank, int(led)

    def is_fitter(self, frame: int, source_rank: int, *, is_catching_up: bool = False) -> bool:
        """Whether the other has been so for a while. Call in every frame.

        A hand-over would lose the backlog. So while they get through, no gateway's silence calls for one.
        """
        word, (has_gateway, *rest) = self.word(frame), self.fitness(frame, source_rank)
        if word is None or word.active or word.fitness <= (has_gateway or is_catching_up, *rest):
            self._as_good_frame = frame
        return frame - self._as_good_frame > WORSE_FOR_TERMS * self._arbiters.term_frames

    def forwards(self, frame: int, feeds: Mapping[str, Feed]) -> Iterator[Forward]:
        """For each gateway that answers only the other. `feeds` are by whom they are sent to.

        If the other's claims get no further than its own, both wait in one queue, which copies would double.
        """
        if (word := self.word(frame)) is None:
            return
        for gateway in sorted(word.gateways - self.gateways(frame)):
            is_further = word.answered[gateway] > self._answered.get(gateway, -math.inf) + CLAIM_EVERY_FRAMES
            if is_further and (feed := feeds.get(gateway) or feeds.get(GATEWAY)):
                self._forwarded[gateway] = frame
                yield Forward(gateway, feed)

    def less_the_way_round(self, report: Report) -> Report:
        """A feed that goes by a far standby is late by about the age of its word, and that is no queue."""
        forwarded = self._forwarded.get(f"{GATEWAY} {report.gateway}", -math.inf)
        if report.feed_lag is None or report.frame > forwarded + self._word_age + self._silence_frames:
            return report
        return replace(report, feed_lag=max(0, report.feed_lag - self._word_age))

    def _answering(self, frame: int) -> Set[str]:
        if not self._answering_in or self._answering_in[0] != frame:
            self._answering_in = (
                frame,
                {name for name, last in self._answering_until.items() if frame <= last},
            )
        return self._answering_in[1]

    def _fresh_until(self, dated: int, frame: int) -> int:
        """A far node counts as answering, as long as each grant would last until the next comes.

        A far head-end learns the time one trip late, so its word is a round trip old, as a grant is.
        """
        round_trip = frame - dated
        usable = is_usable(round_trip, self._arbiters.term_frames)
        return dated + max(self._silence_frames, usable * (round_trip + self._silence_frames // 2))
