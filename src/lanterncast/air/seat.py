"""A place where a hub may run, and its lines to the voters (`net.allegiance`).

Invariant: a deputy claims a term only when most voters have lost their hub, and no two seats claim the same.
"""

import asyncio
import socket
from collections import Counter

from lanterncast.net.allegiance import BEAT_S, LOST_BEATS, Reign, Vote, hub_seats
from lanterncast.net.braid import Braid
from lanterncast.net.config import Cluster
from lanterncast.wire.cable import CONTROLLER, HEAD_END

_FRESH_BEATS = 3


class Seat:
    def __init__(self, cluster: Cluster, number: int) -> None:
        self.number = number
        self.reign: Reign | None = None
        """The one that it claims."""
        self.deposed = asyncio.Event()
        self._is_alone = len(hub_seats(cluster)) == 1
        kinds = {"shard": cluster.groups, HEAD_END: cluster.head_ends, CONTROLLER: cluster.controllers}
        self._silent_beats = {f"{kind} {n}": 0 for kind, places in kinds.items() for n in range(len(places))}
        self._votes: dict[str, Vote] = {}
        self._lines: dict[Braid[Vote], Vote | None] = {}
        """With the last vote on each, however old: a voter that is only held up is still there."""
        self._voted = asyncio.Event()

    def claim(self, reign: Reign | None) -> None:
        self.reign = reign
        self.deposed.clear()
        self._tell()

    def hears(self, voter: str) -> bool:
        return self._is_alone or self._silent_beats[voter] < LOST_BEATS

    @property
    def heard(self) -> frozenset[str]:
        return frozenset(filter(self.hears, self._silent_beats))

    @property
    def is_backed(self) -> bool:
        """Most voters follow it, so no other has taken over."""
        loyal = [vote for vote in self._votes.values() if (vote.follows, vote.wish) == (self.reign, None)]
        return self.reign is not None and self._is_most(len(loyal))

    @property
    def can_go_on(self) -> bool:
        """Some shard holds the air of a run, and enough voters are in that run to elect a hub for it."""
        begun = [vote for vote in self._lines.values() if vote and vote.follows.term]
        runs = Counter(vote.follows.run_id for vote in begun)
        return any(vote.holds_air and self._is_most(runs[vote.follows.run_id]) for vote in begun)

    def elected(self) -> Reign | None:
        """What it may claim now. A wish that was made before its last claim has been granted."""
        wishing = [vote.follows for vote in self._votes.values() if vote.wish == self.number]
        runs = Counter(lost.run_id for lost in wishing if not (self.reign and self.reign.is_after(lost)))
        for run_id in (run_id for run_id, count in runs.items() if self._is_most(count)):
            terms = (vote.follows.term for vote in self._votes.values() if vote.follows.run_id == run_id)
            return Reign(run_id, max(terms)).succeeded_by(self.number)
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
        self._lines[line] = None
        line.send(self.reign)
        await line.until_closed()
        del self._lines[line]

    def hear(self, voter: str, vote: Vote) -> None:
        self._votes[voter], self._silent_beats[voter] = vote, 0
        if self.reign and vote.follows.is_after(self.reign):
            self.deposed.set()
        if vote.wish == self.number:
            self._voted.set()

    def _is_most(self, voters: int) -> bool:
        return 2 * voters > len(self._silent_beats)

    def _tell(self) -> None:
        for line in self._lines:
            line.send(self.reign)
