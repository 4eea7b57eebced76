"""A small model of the replicated store, with the habits that a controller must cope with.

Writes need a majority and pause for elections. A read is answered from the member's own copy, however
stale. A write that times out may still take effect. A restarted member does not vote until a majority has
let it in again or, with no majority, until every member is back or most are and one has the newest write.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from lanterncast.controller.effects import ReadStore, StoreFailed, StoreRead, StoreSwapped, SwapStore
from lanterncast.model.scenario import Disk
from lanterncast.testbed.simulation import costs
from lanterncast.testbed.simulation.agenda import Agenda
from lanterncast.wire.cable import Commit

Reply = Callable[[StoreRead | StoreSwapped | StoreFailed], None]
EMPTY = StoreRead(0, None, None)


@dataclass
class _Member:
    copy: StoreRead
    connected: bool = True
    """Running, and not isolated."""
    joined: bool = True
    joins_at: int | None = None
    revision_on_disk: int = 0


@dataclass
class _Request:
    member: int
    asked: ReadStore | SwapStore
    reply: Reply | None
    """None once it has timed out."""
    ready_at: int
    deadline: int


class Store:
    def __init__(
        self,
        members: int,
        agenda: Agenda,
        chance: random.Random,
        on_commit: Callable[[Commit], None],
        contents: StoreRead = EMPTY,
    ) -> None:
        self.contents = contents
        self._members = [_Member(contents, revision_on_disk=contents.revision) for _ in range(members)]
        self._agenda, self._chance, self._on_commit = agenda, chance, on_commit
        self._requests: list[_Request] = []
        self._leader: int | None = chance.randrange(members)
        self._elected_at: int | None = None

    @property
    def has_majority(self) -> bool:
        return 2 * sum(member.joined and member.connected for member in self._members) > len(self._members)

    def connect(self, member: int, connected: bool) -> None:
        self._members[member].connected = connected

    def crash(self, member: int) -> None:
        on_disk = self._members[member].revision_on_disk
        self._members[member] = _Member(EMPTY, connected=False, joined=False, revision_on_disk=on_disk)
        self._requests = [request for request in self._requests if request.member != member]

    def swap_disk(self, member: int, disk: Disk) -> None:
        if disk != "kept":
            self._members[member].revision_on_disk = 0

    def submit(self, member: int, asked: ReadStore | SwapStore, reply: Reply) -> None:
        now, ticks = self._agenda.now, self._agenda.ticks
        cost_s = costs.STORE_READ_S if isinstance(asked, ReadStore) else costs.STORE_WRITE_S
        deadline = now + ticks(costs.STORE_DEADLINE_S)
        self._requests.append(_Request(member, asked, reply, now + ticks(cost_s), deadline))

    def tick(self) -> None:
        voters = [index for index, m in enumerate(self._members) if m.connected and m.joined]
        self._elect(voters)
        self._admit()
        # Members hear of a write one tick late, so even a healthy one can give a stale read.
        for index in voters if self._leader is not None else ():
            self._members[index].copy = self.contents
        requests, self._requests = self._requests, []
        for request in requests:
            if not self._serve(request, self._leader is not None and request.member in voters):
                self._requests.append(request)
        for index in voters if self._leader is not None else ():
            self._members[index].revision_on_disk = self.contents.revision

    def _elect(self, voters: list[int]) -> None:
        if not self.has_majority:
            self._leader = self._elected_at = None
        elif self._leader not in voters:
            self._leader = None
            if self._elected_at is None:
                self._elected_at = self._after(costs.STORE_ELECTION_S)
            elif self._agenda.now >= self._elected_at:
                self._leader, self._elected_at = self._chance.choice(voters), None

    def _admit(self) -> None:
        voting = self._leader is not None
        disks = [member.revision_on_disk for member in self._members if member.connected]
        proven = 2 * len(disks) > len(self._members) and self.contents.revision in disks
        possible = voting or proven or len(disks) == len(self._members)
        for member in self._members:
            if member.joined or not (member.connected and possible):
                member.joins_at = None
            elif member.joins_at is None:
                member.joins_at = self._after(costs.STORE_REJOIN_S if voting else costs.STORE_RECOVERY_S)
            elif self._agenda.now >= member.joins_at:
                member.joined, member.copy = True, self.contents
                member.revision_on_disk = self.contents.revision

    def _serve(self, request: _Request, writable: bool) -> bool:
        """Whether the request is done with."""
        member, asked = self._members[request.member], request.asked
        answer: StoreRead | StoreSwapped | StoreFailed
        if self._agenda.now < request.ready_at:
            return False
        if isinstance(asked, ReadStore) and member.joined:
            answer = member.copy
        elif isinstance(asked, SwapStore) and writable:
            answer = self._swap(asked)
            member.copy = self.contents
        elif self._agenda.now >= request.deadline and request.reply:
            reply, request.reply = request.reply, None
            reply(StoreFailed(refused=False))
            return isinstance(asked, ReadStore) or not member.joined or self._chance.random() < 0.5
        else:
            return False
        if request.reply:
            request.reply(answer)
        return True

    def _swap(self, swap: SwapStore) -> StoreSwapped | StoreFailed:
        if swap.revision != self.contents.revision:
            return StoreFailed(refused=True)
        self.contents = StoreRead(swap.revision + 1, swap.head, swap.commit or self.contents.commit)
        if swap.commit:
            self._on_commit(swap.commit)
        return StoreSwapped(self.contents.revision)

    def _after(self, range_s: tuple[float, float]) -> int:
        return self._agenda.now + self._agenda.ticks(self._chance.uniform(*range_s))
