"""The replicated store: the product's own rules for leaving and founding it, on a small model of etcd.

Writes need a majority and pause for elections. A read is answered from the member's own copy, however
stale. A write that times out may still take effect. Each member has a disk of its own, and a founding goes on
from the best one present, so rules that trusted an old disk would lose commits here too. A controller whose
disk is swapped has lost its watermark as well, as its machine must have been off.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda
from lanterncast.model.scenario import Disk
from lanterncast.nodes.controller.effects import ReadStore, StoreFailed, StoreRead, StoreSwapped, SwapStore
from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.controller.store.leaving import reason_to_stop
from lanterncast.nodes.controller.store.statuses import Founding, Running, Salvaged, Status, Waiting, majority
from lanterncast.protocol.messages.cable import Commit
from lanterncast.protocol.messages.store import Level

Reply = Callable[[StoreRead | StoreSwapped | StoreFailed], None]
EMPTY = StoreRead(0, None, None)
LOST_COMMIT = "promise 2: the store has lost a commit, though most disks were kept"


class _Disk(NamedTuple):
    held: StoreRead = EMPTY
    mark: Level = Level()


@dataclass
class _Member:
    founding: Founding | None
    """Of the cluster in which it runs. None while it waits."""
    disk: _Disk
    watermark: Level | None
    copy: StoreRead | None
    """What a read gives, a tick behind the disk. None until its cluster has shown it something."""
    old_disk: _Disk = field(default_factory=_Disk)
    connected: bool = True
    """Running, and not isolated."""
    dead: bool = False
    joins_at: int | None = None

    @property
    def status(self) -> Status:
        salvaged = Salvaged(self.disk.held.revision, "", self.watermark, self.disk.mark)
        return Running(self.founding) if self.founding else Waiting("now", salvaged)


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
        *,
        witnesses: int = 1,
    ) -> None:
        self.contents = contents
        self.witnesses_answer = [True] * witnesses
        """For each head-end, whether it runs and can be reached."""
        self._founding = Founding("", (), contents.revision // REVISIONS_PER_GENERATION + 1)
        level = self._level
        self._witnessed = [level] * witnesses
        self._members = [_Member(self._founding, _Disk(contents), level, contents) for _ in range(members)]
        self._agenda, self._chance, self._on_commit = agenda, chance, on_commit
        self._requests: list[_Request] = []
        self._leader: int | None = chance.randrange(members)
        self._elected_at: int | None = None
        self._noticed_at: int | None = None
        """When the survivors of a lost majority find that they have no leader."""
        self._founded_at: int | None = None
        self._doomed_since: dict[int, int] = {}
        self._forgetful: set[int] = set()
        self._log_entries = 0

    def connect(self, member: int, connected: bool) -> None:
        self._members[member].connected = connected
        self._members[member].dead &= not connected

    def crash(self, member: int) -> None:
        crashed = self._members[member]
        crashed.founding, crashed.connected, crashed.dead = None, False, True
        self._requests = [request for request in self._requests if request.member != member]

    def save_disks(self) -> None:
        """What `old` means from now on."""
        for member in self._members:
            member.old_disk = member.disk

    def swap_disk(self, member: int, disk: Disk) -> None:
        if disk != "kept":
            self._forgetful.add(member)
            swapped = self._members[member]
            swapped.disk, swapped.watermark = swapped.old_disk if disk == "old" else _Disk(), None

    def submit(self, member: int, asked: ReadStore | SwapStore, reply: Reply) -> None:
        now, ticks = self._agenda.now, self._agenda.ticks
        cost_s = costs.STORE_READ_S if isinstance(asked, ReadStore) else costs.store_write_s(asked)
        deadline = now + ticks(costs.STORE_DEADLINE_S)
        self._requests.append(_Request(member, asked, reply, now + ticks(cost_s), deadline))

    def tick(self) -> None:
        voters = [i for i, m in enumerate(self._members) if m.connected and m.founding is self._founding]
        self._elect(voters)
        if len(voters) < majority(len(self._members)):
            self._noticed_at = self._noticed_at or self._after(costs.STORE_ELECTION_S)
            if self._agenda.now >= self._noticed_at:
                self._stop_hopeless_members()
            self._found()
        else:
            self._noticed_at, self._founded_at, self._doomed_since = None, None, {}
        self._admit()
        shows = self._leader is not None and (any(self.witnesses_answer) or len(voters) == len(self._members))
        if shows:
            self._announce(voters)
            # Members hear of a write one tick late, so even a healthy one can give a stale read.
            for index in voters:
                self._members[index].copy = self.contents
        requests, self._requests = self._requests, []
        for request in requests:
            if not self._serve(request, voters if shows else []):
                self._requests.append(request)

    @property
    def _level(self) -> Level:
        return Level(self.contents.revision, self._founding.generation)

    def _elect(self, voters: list[int]) -> None:
        if len(voters) < majority(len(self._members)):
            self._leader = self._elected_at = None
        elif self._leader not in voters:
            self._leader = None
            if self._elected_at is None:
                self._elected_at = self._after(costs.STORE_ELECTION_S)
            elif self._agenda.now >= self._elected_at:
                self._leader, self._elected_at = self._chance.choice(voters), None

    def _statuses(self) -> dict[int, Status]:
        return {index: member.status for index, member in enumerate(self._members) if member.connected}

    def _stop_hopeless_members(self) -> None:
        statuses, member_count, now = self._statuses(), len(self._members), self._agenda.now
        silent = sum(not (member.connected or member.dead) for member in self._members)
        doomed_since, self._doomed_since = self._doomed_since, {}
        for index, own in statuses.items():
            if isinstance(own, Running) and (verdict := reason_to_stop(own, statuses, member_count, silent)):
                self._doomed_since[index] = doomed_since.get(index, now)
                if now + 1 - self._doomed_since[index] >= self._agenda.ticks(verdict[1]):
                    self._members[index].founding = None

    def _found(self) -> None:
        heard = zip(self._witnessed, self.witnesses_answer, strict=True)
        statuses, witnessed = (
            self._statuses(),
            rules.testimony([level if up else None for level, up in heard]),
        )
        if not (founding := rules.founding("", statuses, len(self._members), witnessed)):
            self._founded_at = None
        elif self._founded_at is None:
            self._founded_at = self._after(costs.STORE_RECOVERY_S)
        elif self._agenda.now >= self._founded_at:
            founders = [self._members[index] for index in statuses]
            seed = max((founder.disk.held for founder in founders), key=lambda held: held.revision)
            # The leader would leap over the lost epochs, which the audit cannot call a breach.
            if seed.commit != self.contents.commit and 2 * len(self._forgetful) < len(self._members):
                raise AssertionError(LOST_COMMIT)
            self._founding, self._founded_at, self._log_entries = replace(founding, waits=()), None, 0
            self.contents = replace(seed, revision=self._base_revision if seed.head else 0)
            for founder in founders:
                self._member_index(founder, seed)

    def _admit(self) -> None:
        for member in self._members:
            if member.founding is self._founding or not member.connected or self._leader is None:
                member.joins_at = None
            elif member.joins_at is None:
                self._log_entries += costs.REJOIN_ENTRIES
                replays = self._log_entries < costs.SNAPSHOT_ENTRIES
                member.joins_at = self._after(costs.STORE_REJOIN_S if replays else costs.SNAPSHOT_REJOIN_S)
            elif self._agenda.now >= member.joins_at:
                self._member_index(member, self.contents)

    def _member_index(self, member: _Member, held: StoreRead) -> None:
        member.founding, member.copy = self._founding, None
        member.disk = _Disk(held, member.disk.mark.joined(Level(0, self._founding.generation)))

    def _announce(self, voters: list[int]) -> None:
        level, witnesses = (
            self._level,
            [member_index for member_index, up in enumerate(self.witnesses_answer) if up],
        )
        for member_index in witnesses[:1]:  # One is enough, and the other may never hear.
            self._witnessed[member_index] = self._witnessed[member_index].joined(level)
        for member in (self._members[index] for index in voters):
            mark = member.disk.mark if witnesses else member.disk.mark.joined(level)
            member.disk, member.watermark = (
                _Disk(self.contents, mark),
                level.joined(member.watermark or level),
            )

    def _serve(self, request: _Request, writers: list[int]) -> bool:
        """Whether the request is done with."""
        member, asked = self._members[request.member], request.asked
        answer: StoreRead | StoreSwapped | StoreFailed
        if self._agenda.now < request.ready_at:
            return False
        if isinstance(asked, ReadStore) and member.founding and member.copy:
            answer = member.copy
        elif isinstance(asked, SwapStore) and request.member in writers:
            answer = self._swap(asked)
            member.copy = self.contents
            self._announce(writers)
        elif self._agenda.now >= request.deadline and request.reply:
            reply, request.reply = request.reply, None
            reply(StoreFailed(refused=False))
            return isinstance(asked, ReadStore) or not member.founding or self._chance.random() < 0.5
        else:
            return False
        if request.reply:
            request.reply(answer)
        return True

    @property
    def _base_revision(self) -> int:
        return self._founding.generation * REVISIONS_PER_GENERATION

    def _swap(self, swap: SwapStore) -> StoreSwapped | StoreFailed:
        if swap.revision != self.contents.revision:
            return StoreFailed(refused=True)
        revision = max(swap.revision + 1, self._base_revision)
        self._log_entries += 1
        self.contents = StoreRead(revision, swap.head, swap.commit or self.contents.commit)
        if swap.commit:
            self._on_commit(swap.commit)
        return StoreSwapped(self.contents.revision)

    def _after(self, range_s: tuple[float, float]) -> int:
        return self._agenda.now + self._agenda.ticks(self._chance.uniform(*range_s))
