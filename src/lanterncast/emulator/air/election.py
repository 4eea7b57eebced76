"""A place where a hub may run, and its lines to the voters (`net.hub_voting`).

A quorum is most voters or, since the show needs no controller, most of the others with a head-end among them.
A deputy claims a term when a quorum has lost its hub, or when it hears a quorum and could give the show the
head-end that the hub lacks. It claims none while every shard and head-end that it hears is content.

Invariants: no two candidates claim the same term, and no deputy claims one while a voter tells it of a hub
with more `Reach`. Two quorums of one kind share a voter, but one of each kind need not. So it is the second
rule that keeps two deputies from deposing each other for ever.
"""

import asyncio
import socket
from collections import Counter
from collections.abc import Collection

from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END, kind_of
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import CONNECT_S
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.hub_voting import BEAT_S, LOST_BEATS, Claim, HubTerm, Reach, Vote, hub_addresses
from lanterncast.protocol.net.inquiries import Outlook, Show
from lanterncast.protocol.net.transport import Channel

_FRESH_BEATS = 3
_STRAY_BEATS = round(2 * CONNECT_S / BEAT_S)
"""For a head-end that has come back, and has found a deputy, to find its hub too. Each candidate after the
first waits `_FRESH_BEATS` longer than the one before."""


class HubCandidate:
    def __init__(self, cluster: Cluster, number: int) -> None:
        self.number = number
        self.hub_term: HubTerm | None = None
        """The one that it claims."""
        self.deposed = asyncio.Event()
        self.is_vacant = False
        """It tells the voters of no claim meanwhile, so that they turn to a deputy."""
        self.is_alone = len(hub_addresses(cluster)) == 1
        kinds = {"shard": cluster.groups, HEAD_END: cluster.head_ends, CONTROLLER: cluster.controllers}
        self._silent_beats = {f"{kind} {n}": 0 for kind, places in kinds.items() for n in range(len(places))}
        self._votes: dict[str, Vote] = {}
        self._lines: dict[FecChannel[Vote], Vote | None] = {}
        """With the last vote on each, however old: a voter that is only held up is still there."""
        self._voters: dict[FecChannel[Vote], str] = {}
        self._voted = asyncio.Event()
        self._last_claim, self._stray_beats = HubTerm(""), 0

    def claim(self, hub_term: HubTerm | None) -> None:
        if not hub_term:  # The wishes that it has granted are spent. Whoever still has one says so again.
            self._votes = {voter: vote for voter, vote in self._votes.items() if not self._has_granted(vote)}
        self.hub_term, self._last_claim, self._stray_beats = hub_term, hub_term or self._last_claim, 0
        self.deposed.clear()
        self._tell()

    def hears(self, voter: str) -> bool:
        return self.is_alone or self._silent_beats[voter] < LOST_BEATS

    @property
    def heard(self) -> frozenset[str]:
        return frozenset(filter(self.hears, self._silent_beats))

    @property
    def is_backed(self) -> bool:
        """Most voters follow it."""
        return self._is_most(len(self._loyal))

    @property
    def _loyal(self) -> list[str]:
        return [
            voter for voter, vote in self._votes.items() if vote.follows == self.hub_term and not vote.wish
        ]

    @property
    def furthest_frame(self) -> int:
        """Of those who follow it, or wish to."""
        ours = (v for v in self._votes.values() if v.follows == self.hub_term or self._has_granted(v))
        return max((vote.frame for vote in ours), default=0)

    @property
    def run_id(self) -> str:
        """The run that most of the voters whom it hears are in, if any has begun."""
        runs = Counter(vote.follows.run_id for vote in self._votes.values() if vote.follows.term)
        return max(sorted(runs), key=runs.__getitem__, default="")

    @property
    def running_epoch(self) -> int:
        return max((vote.epoch for vote in self._votes.values() if vote.follows == self.hub_term), default=0)

    def oldest_epoch(self, run_id: str) -> int:
        """In the air of any shard that it hears, whichever hub that follows."""
        return min(
            (v.epoch for v in self._votes.values() if v.epoch and v.follows.run_id == run_id), default=0
        )

    def physics_reported_by_followers(self, run_id: str) -> bytes:
        """What its followers know of a run's physics, unless a shard knows better."""
        votes = [vote for vote in self._lines.values() if vote and vote.follows.run_id == run_id]
        return b"" if any(vote.holds_air for vote in votes) else max((v.physics for v in votes), default=b"")

    def _has_granted(self, vote: Vote) -> bool:
        return vote.wish == self.number and self.hub_term is not None and self.hub_term.is_after(vote.follows)

    @property
    def hears_air(self) -> bool:
        return any(vote and vote.holds_air and vote.follows.term for vote in self._lines.values())

    @property
    def can_go_on(self) -> bool:
        """Some shard holds the air of a run, and enough voters are in that run to elect a hub for it."""
        begun = [
            (self._voters[line], vote) for line, vote in self._lines.items() if vote and vote.follows.term
        ]
        return any(
            self._is_quorum({voter for voter, vote in begun if vote.follows.run_id == run_id})
            for run_id in {vote.follows.run_id for _, vote in begun if vote.holds_air}
        )

    def elected(self) -> HubTerm | None:
        """What it may claim now."""
        is_due = self._stray_beats > _STRAY_BEATS + (self.number - 1) * _FRESH_BEATS
        run_id = self._wished_run() or (is_due and self._has_a_stray() and self.run_id)
        if not run_id or self._reach(self._votes) < self._hub_serves:
            return None
        known = self._last_claim, *(vote.follows for vote in self._votes.values())
        return HubTerm(run_id, max(r.term for r in known if r.run_id == run_id)).succeeded_by(self.number)

    def _wished_run(self) -> str | None:
        """One in which a quorum wishes for it. A wish that was made before its claim has been granted.

        A voter that has heard no hub since it started knows of nothing to wish for, and sides with the rest.
        """
        votes = self._votes.items()
        wishes = {n: v.follows.run_id for n, v in votes if v.wish == self.number and not self._has_granted(v)}
        for run_id in dict.fromkeys(wishes.values()):
            backers = {
                n for n, v in votes if wishes.get(n) == run_id or v.follows in (HubTerm(""), HubTerm(run_id))
            }
            in_run = [vote for _, vote in votes if vote.follows.is_after(HubTerm(run_id))]
            serves_shards = {vote.wish for vote in in_run if vote.holds_air} == {None}
            serves_head_ends = not any(
                v.wish for voter, v in self._votes.items() if voter.startswith(HEAD_END)
            )
            if self._is_quorum(backers) and not (serves_shards and serves_head_ends):
                return run_id
        return None

    @property
    def _hub_serves(self) -> Reach:
        return max((vote.hub_serves for vote in self._votes.values()), default=Reach.NO_HEAD_END)

    def _has_a_stray(self) -> bool:
        """The hub serves no head-end, while this candidate hears one with no hub, and a quorum besides."""
        if self.hub_term or self._hub_serves or not (run_id := self.run_id):
            return False
        votes = {voter: vote for voter, vote in self._votes.items() if vote.follows.run_id == run_id}
        head_ends = (vote for voter, vote in votes.items() if kind_of(voter) == HEAD_END)
        return any(vote.wish or not vote.follows.term for vote in head_ends) and self._is_quorum(votes)

    async def until_elected(self) -> HubTerm:
        while not (hub_term := self.elected()):
            self._voted.clear()
            await self._voted.wait()
        return hub_term

    async def run(self) -> None:
        """Never returns. It counts its own steps, so time for which it was held up counts against nobody."""
        while True:
            await asyncio.sleep(BEAT_S)
            self.beat()

    def beat(self) -> None:
        for voter in self._silent_beats:
            self._silent_beats[voter] += 1
            if self._silent_beats[voter] > _FRESH_BEATS:
                self._votes.pop(voter, None)
        self._stray_beats = self._stray_beats + 1 if self._has_a_stray() else 0
        self._voted.set()
        self._tell()

    async def admit(self, voter: str, connection: socket.socket) -> None:
        if voter not in self._silent_beats:
            connection.close()
            return

        def hear(vote: Vote) -> None:
            if line in self._lines:
                self._lines[line] = vote
            self.hear(voter, vote)

        await (line := FecChannel[Vote](Vote, hear)).open(connection)
        self._lines[line], self._voters[line] = None, voter
        line.send(self._as_told())
        await line.until_closed()
        del self._lines[line], self._voters[line]

    async def answer(self, connection: socket.socket, show: Show | None = None) -> None:
        """To an inquirer."""
        await (line := Channel[None](None, lambda _: None)).open(connection)
        is_vacant = self.is_vacant or self.deposed.is_set() or not self.hub_term
        line.send(Outlook(show, self.can_go_on, self.hears_air, is_vacant))
        await line.until_closed()

    def hear(self, voter: str, vote: Vote) -> None:
        self._votes[voter], self._silent_beats[voter] = vote, 0
        if self.hub_term and vote.follows.is_after(self.hub_term):
            self.deposed.set()
        if vote.wish == self.number:
            self._voted.set()

    def _reach(self, voters: Collection[str]) -> Reach:
        if HEAD_END not in map(kind_of, voters):
            return Reach.NO_HEAD_END
        needed = {voter for voter in self._silent_beats if kind_of(voter) != CONTROLLER}
        return Reach.MOST if 2 * len(needed.intersection(voters)) > len(needed) else Reach.HEAD_END

    def _is_quorum(self, voters: Collection[str]) -> bool:
        return self._reach(voters) is Reach.MOST or self._is_most(len(voters))

    def _is_most(self, voters: int) -> bool:
        return 2 * voters > len(self._silent_beats)

    def _as_told(self) -> Claim:
        return Claim(None if self.is_vacant else self.hub_term, self._reach(self._loyal))

    def _tell(self) -> None:
        claim = self._as_told()
        for line in self._lines:
            line.send(claim)
