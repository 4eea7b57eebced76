"""Which of a cluster's roles are there, and what the absence of one means for the run.

Invariant: a run that is starting ends if it cannot do without a role. One that counts always carries on, with
that role's nodes out of reach.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from typing import Protocol

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.cluster.hub_line import HubLine
from lanterncast.emulator.cluster.keepers import Keepers
from lanterncast.emulator.cluster.launchers import Launchers
from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.machines.keeper_messages import FromKeeper, Replace, Roster, Welcome
from lanterncast.model.scenario import Cause
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.releases import WrongRelease

log = logging.getLogger(__name__)


class Run(Protocol):
    hub: HubLine
    faults: Faults
    changed: asyncio.Event
    first_frame: int | None
    ending: bool


class Attendance:
    def __init__(
        self,
        cluster: Cluster,
        run: Run,
        on_message: Callable[[Role, FromKeeper], None],
        on_change: Callable[[Role], None],
        on_server_death: Callable[[Cause], None],
    ) -> None:
        """`on_change` gets each role that has come or gone."""
        self.keepers = Keepers(cluster, on_message, self.lose)
        self.launchers = Launchers(cluster, self._give_up_on, self._hear_of_death)
        self.failure: str | None = None
        """Why the run cannot go on."""
        self.can_do_without: Callable[[Sequence[Role]], bool] = lambda roles: False
        """Whether the run may start though these roles are missing."""
        self.rostered: set[Role] = set()
        self.has_begun = False
        self._run, self._on_change, self._on_server_death = run, on_change, on_server_death
        self._absent_shards = {Role("shard", number) for number in range(len(cluster.groups))}
        self._failing: set[Role] = set()
        self._whys: dict[Role, str] = {}
        """Why the conductor has hung up on a role, or refused it."""

    @property
    def absent(self) -> list[Role]:
        return self.keepers.absent + sorted(self._absent_shards, key=lambda shard: shard.number)

    @property
    def awaited(self) -> list[Role]:
        """The absent, less the shards that run and only wait for the hub to claim the air."""
        running = () if self._run.hub.is_open else self.launchers.roles
        return [role for role in self.absent if not (role.kind == "shard" and str(role) in running)]

    def begin(self, welcome: Welcome) -> None:
        """Has every keeper start its nodes, now or when it comes."""
        self.has_begun = True
        if welcome.term:
            self._run.faults.join(welcome.term)
        for role in (
            self.keepers.absent if welcome.term else self.absent
        ):  # The hub has yet to tell of shards.
            self._run.faults.healing.lose(role, self._whys.get(role, "it has not come"))
        self.keepers.welcome(welcome)

    def note_refusal(self, refusal: WrongRelease) -> None:
        """A keeper of the wrong release stays absent, and that becomes the reason given for it."""
        out_of_reach = self._run.faults.books.out_of_reach
        for role in self.keepers.absent:
            if str(role) == refusal.peer.partition(" ")[0]:
                self._whys[role] = refusal.why
                if role in out_of_reach:
                    out_of_reach[role] = refusal.why

    def fail(self, reason: str) -> bool:
        """Ends a run that is still starting, and says if it did. One that counts carries on."""
        run = self._run
        if run.first_frame is None:
            self.failure = self.failure or reason
            run.changed.set()
        elif not run.ending:
            log.error("%s", reason)
        return run.first_frame is None

    def count_as_absent(self, failing: Role, reason: str) -> None:
        """Ends a run that is starting, unless it can do without this controller or head-end too."""
        if self._run.first_frame is None:
            self._failing.add(failing)
            is_spare = failing.kind in ("controller", "head-end")
            if not (is_spare and self.can_do_without([*self._failing.union(self.absent)])):
                self.fail(reason)

    def take_roster(self, role: Role, roster: Roster) -> None:
        self._whys.pop(role, None)
        self.rostered.add(role)
        self._run.faults.take_roster(role, roster)
        self._on_change(role)

    def hear_shard(self, news: air.ShardNews) -> None:
        match news:
            case air.ShardNews(number, "joined"):
                self._absent_shards.discard(shard := Role("shard", number))
                self._whys.pop(shard, None)
                self._run.faults.healing.regain(shard)
                self._on_change(shard)
            case air.ShardNews(number, "left"):
                self.lose(Role("shard", number))
            case air.ShardNews(number, "stalled"):
                self._whys[shard := Role("shard", number)] = "no answer to the air"
                self.lose(shard, "stall")
                self.launchers.send_all(Replace(str(shard)))

    def lose(self, role: Role, cause: Cause = "outside") -> None:
        if role.kind == "shard":
            self._absent_shards.add(role)
        if self.has_begun and not self._run.ending:
            self._run.faults.healing.lose(role, self._whys.get(role, "its connection has closed"), cause)
            self._on_change(role)

    def _give_up_on(self, role: Role, why: str) -> None:
        self._whys[role] = why
        if role.kind == "shard":
            self._run.hub.send(air.Leave(role.number))
        else:
            self.keepers.hang_up(role)

    def _hear_of_death(self, role: Role | str, cause: Cause) -> None:
        """This news races that of the role's line closing, and even that of its successor joining.

        So a role that seems to be in reach is made to join again, and its return is recorded as a crash's.
        """
        run = self._run
        if run.first_frame is None and cause == "crash":
            self.fail(f"the process of {role} has crashed")
        elif run.first_frame is None or run.ending:
            pass
        elif isinstance(role, str):
            log.warning("%6.2f s: %s has died (%s)", run.faults.books.at, role, cause)
            self._on_server_death(cause)
        else:
            in_reach = role not in run.faults.books.out_of_reach
            run.faults.healing.blame_crash(role)
            if in_reach:
                self._give_up_on(role, "it has crashed")
