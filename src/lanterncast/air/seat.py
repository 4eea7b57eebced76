"""A place where a hub may run, and its lines to the voters (`net.allegiance`).

Invariant: a deputy claims a term only when a quorum has lost its hub, and no two seats claim the same.
That is most voters or, since the show needs no controller, most of the others with a head-end among them.
It claims none while every shard and head-end that it hears is content, since it could only take the air from
a hub that is serving them.
"""

import asyncio
import socket
from collections import Counter

from lanterncast.net.allegiance import BEAT_S, LOST_BEATS, Reign, Vote, hub_seats
from lanterncast.net.braid import Braid
from lanterncast.net.config import Cluster
from lanterncast.net.inquiries import Outlook, Show
from lanterncast.net.transport import Channel
from lanterncast.wire.cable import CONTROLLER, HEAD_END, kind_of

_FRESH_BEATS = 3


class Seat:
    def __init__(self, cluster: Cluster, number: int) -> None:
        self.number = number
        self.reign: Reign | None = None
        """The one that it claims."""
        self.deposed = asyncio.Event()
        self.is_vacant = False
        """It tells the voters of no claim meanwhile, so that they turn to a deputy."""
        self.is_alone = len(hub_seats(cluster)) == 1
        kinds = {"shard": cluster.groups, HEAD_END: cluster.head_ends, CONTROLLER: cluster.controllers}
        self._silent_beats = {f"{kind} {n}": 0 for kind, places in kinds.items() for n in range(len(places))}
        self._votes: dict[str, Vote] = {}
        self._lines: dict[Braid[Vote], Vote | None] = {}
        """With the last vote on each, however old: a voter that is only held up is still there."""
        self._voters: dict[Braid[Vote], str] = {}
        self._voted = asyncio.Event()

    def claim(self, reign: Reign | None) -> None:
        self.reign = reign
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
        loyal = [vote for vote in self._votes.values() if (vote.follows, vote.wish) == (self.reign, None)]
        return self.reign is not None and self._is_most(len(loyal))

    @property
    def furthest_frame(self) -> int:
        """Of those who follow it, or wish to."""
        ours = (v for v in self._votes.values() if v.follows == self.reign or self._has_granted(v))
        return max((vote.frame for vote in ours), default=0)

    @property
    def run_id(self) -> str:
        """The run that most of the voters whom it hears are in, if any has begun."""
        runs = Counter(vote.follows.run_id for vote in self._votes.values() if vote.follows.term)
        return max(sorted(runs), key=runs.__getitem__, default="")

    @property
    def running_epoch(self) -> int:
        return max((vote.epoch for vote in self._votes.values() if vote.follows == self.reign), default=0)

    def hearsay(self, run_id: str) -> bytes:
        """What its followers know of a run's physics, unless a shard knows better."""
        votes = [vote for vote in self._lines.values() if vote and vote.follows.run_id == run_id]
        return b"" if any(vote.holds_air for vote in votes) else max((v.physics for v in votes), default=b"")

    def _has_granted(self, vote: Vote) -> bool:
        return vote.wish == self.number and self.reign is not None and self.reign.is_after(vote.follows)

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

    def elected(self) -> Reign | None:
        """What it may claim now. A wish that was made before its last claim has been granted.

        A voter that has heard no hub since it started knows of nothing to wish for, and sides with the rest.
        """
        votes = self._votes.items()
        wishes = {n: v.follows.run_id for n, v in votes if v.wish == self.number and not self._has_granted(v)}
        for run_id in dict.fromkeys(wishes.values()):
            backers = {
                n for n, v in votes if wishes.get(n) == run_id or v.follows in (Reign(""), Reign(run_id))
            }
            in_run = [vote for _, vote in votes if vote.follows.is_after(Reign(run_id))]
            serves_shards = {vote.wish for vote in in_run if vote.holds_air} == {None}
            serves_head_ends = not any(
                v.wish for voter, v in self._votes.items() if voter.startswith(HEAD_END)
            )
            if self._is_quorum(backers) and not (serves_shards and serves_head_ends):
                return Reign(run_id, max(vote.follows.term for vote in in_run)).succeeded_by(self.number)
        return None

    async def until_elected(self) -> Reign:
        while not (reign := self.elected()):
            self._voted.clear()
            await self._voted.wait()
        return reign

    async def run(self) -> None:
        """Never returns. It counts its own steps, so time for which it was held up counts against nobody."""
        while True:
            await asyncio.sleep(BEAT_S)
            for voter in self._silent_beats:
                self._silent_beats[voter] += 1
                if self._silent_beats[voter] > _FRESH_BEATS:
                    self._votes.pop(voter, None)
            self._tell()

    async def admit(self, voter: str, connection: socket.socket) -> None:
        if voter not in self._silent_beats:
            connection.close()
            return

        def hear(vote: Vote) -> None:
            if line in self._lines:
                self._lines[line] = vote
            self.hear(voter, vote)

        await (line := Braid[Vote](Vote, hear)).open(connection)
        self._lines[line], self._voters[line] = None, voter
        line.send(None if self.is_vacant else self.reign)
        await line.until_closed()
        del self._lines[line], self._voters[line]

    async def answer(self, connection: socket.socket, show: Show | None = None) -> None:
        """To an inquirer."""
        await (line := Channel[None](None, lambda _: None)).open(connection)
        is_vacant = self.is_vacant or self.deposed.is_set() or not self.reign
        line.send(Outlook(show, self.can_go_on, self.hears_air, is_vacant))
        await line.until_closed()

    def hear(self, voter: str, vote: Vote) -> None:
        self._votes[voter], self._silent_beats[voter] = vote, 0
        if self.reign and vote.follows.is_after(self.reign):
            self.deposed.set()
        if vote.wish == self.number:
            self._voted.set()

    def _is_quorum(self, voters: set[str]) -> bool:
        needed = {voter for voter in self._silent_beats if kind_of(voter) != CONTROLLER}
        has_a_show = HEAD_END in map(kind_of, voters) and 2 * len(voters & needed) > len(needed)
        return has_a_show or self._is_most(len(voters))

    def _is_most(self, voters: int) -> bool:
        return 2 * voters > len(self._silent_beats)

    def _tell(self) -> None:
        for line in self._lines:
            line.send(None if self.is_vacant else self.reign)
