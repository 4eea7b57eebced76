"""What keepers and the air say of the nodes' processes, and the orders that stop and start those.

Invariant: a node that dies or hangs unasked is restarted, and one that was killed on purpose is not.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from itertools import count
from typing import Literal

from lanterncast.emulator.air.air_messages import Apply, FollowerNews, RadioNews
from lanterncast.emulator.faults.bookkeeping import Bookkeeping
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.roofs import Roofs
from lanterncast.emulator.machines.keeper_messages import Changed, Order, Roster, ToKeeper
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Cause, Disk, Verb
from lanterncast.model.world import Action, State
from lanterncast.nodes.hosting.restarts import when
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.config import Cluster

HUNG_S = 1
"""For a node that has stalled to answer after all, before it is restarted."""

RESULTS: dict[Verb, State] = {
    "kill": State.DEAD,
    "pause": State.PAUSED,
    "resume": State.LIVE,
    "restart": State.LIVE,
}

log = logging.getLogger(__name__)


class Healing(Bookkeeping):
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        *,
        to_hub: Callable[[Apply], None],
        to_keeper: Callable[[Role, ToKeeper], None],
        on_event: Callable[[int, Action, Cause | None], None],
        later: Callable[[float, Callable[[], None]], object],
    ) -> None:
        super().__init__(cluster, mesh, to_hub=to_hub, to_keeper=to_keeper, on_event=on_event)
        self._later = later
        self.installer = Installer(self.world)
        self.roofs = Roofs(cluster, self.world, self.installer)
        self._lives = count(1)
        self._rosters: dict[Role, Roster] = {}

    def lose(self, role: Role, why: str, cause: Cause = "outside") -> None:
        """Its machine may be dead or only cut off. Either way its nodes are not live until it is back."""
        self.out_of_reach.setdefault(role, why)
        nodes = self._nodes_of(role)
        for node in nodes if role.kind == "shard" else ():
            node.attached = node.stalled = False
        self._blame([node for node in nodes if node.state_on_record(self.world) is State.LIVE], cause)
        self._settle(nodes, f"{role}: {self.out_of_reach[role]}")

    def blame_crash(self, role: Role) -> None:
        """Its line may have closed already, and then only its nodes' next event can have the true cause."""
        self.lose(role, "it has crashed", "crash")
        self._blame(self._nodes_of(role), "crash")

    def regain(self, role: Role) -> None:
        if self.out_of_reach.pop(role, None):
            self._settle(self._nodes_of(role), f"{role} is back")

    def beyond_reach(self, action: Action) -> Action | None:
        """The part of it whose nodes could not follow now, if any."""
        nodes = [node for node in self.named(action) if node.stalled or node.is_away(self.out_of_reach)]
        return (
            action_on(nodes, action.do, action.at) if nodes and action.do in ("resume", "restart") else None
        )

    def keep_dead(self, named: Action) -> Action:
        """A `kill` holds too for nodes that are dead already, and would be restarted. Returns which."""
        nodes = [node for node in self.named(named) if not node.killed]
        for role, order in self._order("kill", nodes, by_hand=True):
            self.orders.give(role, order)
        return action_on(nodes, "kill", named.at)

    def running_unseen(self, named: Action) -> Action:
        """Those of its nodes that have been started, and would run on once their machine is back."""
        nodes = (n for n in self.named(named) if n.life and n.process is State.LIVE and not n.stalled)
        return action_on((node for node in nodes if node.is_away(self.out_of_reach)), named.do, named.at)

    def hear_keeper(self, role: Role, change: Changed) -> None:
        node = self.kept[role].get(change.node)
        if node is None and role in self._rosters:  # It is started afresh once the store has named it.
            self._rosters[role].processes.pop(change.node, None)
        if node is None or change.life != node.life or node.process is State.DEAD:
            return
        node.process, node.stalled = change.state, False
        why = "it crashed" if change.cause == "crash" else "signalled from outside"
        if change.state is State.DEAD:
            node.end_life()
            if disk := self.orders.disks_awaited(role).get(node.life):
                node.owed_disk, why = disk, "its disk could not be replaced"
        self._blame([node], change.cause)
        self._settle([node], why)
        self._heal([node] if change.state is State.DEAD else [])

    def hear_radio(self, news: RadioNews) -> None:
        node = self.relays[news.relay] if 0 <= news.relay < len(self.relays) else None
        if node is None or news.life != node.life or node.process is State.DEAD:
            return
        if news.news in ("stalled", "answering"):
            self._hear_of_stall(node, news.news == "stalled")
        else:
            # If its process has died, the keeper will say why.
            node.hear_of_radio(attached=news.news == "attached")
            self._settle([node], "")

    def hear_follower(self, news: FollowerNews) -> None:
        for node in self._followers:
            if node.follower_name == news.name:
                self._hear_of_stall(node, news.stalled)

    def _hear_of_stall(self, node: Node, stalled: bool) -> None:
        if stalled and node.state(self.out_of_reach) is State.LIVE:
            node.stalled, node.cause = True, "stall"
            self._settle([node], "no answer to the air")
            self._heal([node], HUNG_S)
        elif not stalled and node.stalled:
            node.stalled = False
            self._settle([node], "answering the air again")

    def _heal(self, nodes: Iterable[Node], least_wait_s: float = 0) -> None:
        waiting: dict[float, dict[Node, int]] = defaultdict(dict)
        for node in nodes:
            if not node.killed:
                waiting[max(node.back_off.next_wait_s(), least_wait_s)][node] = node.life
        for wait_s, lives in waiting.items():
            log.warning("will %s %s", self.in_words(action_on(lives, "restart", 0)), when(wait_s))
            self._later(wait_s, lambda lives=lives: self._restart(lives))  # type: ignore[misc]

    def _restart(self, lives: dict[Node, int]) -> None:
        """Unless something else has happened to them meanwhile."""
        nodes = [node for node, life in lives.items() if node.life == life and not node.killed]
        nodes = [
            n for n in nodes if (n.process is State.DEAD or n.stalled) and n.keeper not in self.out_of_reach
        ]
        for node in nodes:
            node.end_life()
        self._settle(nodes, "it hangs")
        self._start(nodes)
        self._settle(nodes, "nobody had asked for its end")

    def _start(self, nodes: Sequence[Node]) -> None:
        """Without waiting for a frame, since the air may be held. No radio comes on before its turn."""
        by_disk: dict[Disk, list[Node]] = defaultdict(list)
        for node in nodes:
            by_disk[node.owed_disk].append(node)
        for disk, some in by_disk.items():
            for role, order in self._order("restart", some, disk):
                self.orders.give(role, order)

    def _order(
        self,
        do: Literal["kill", "pause", "resume", "restart"],
        nodes: Sequence[Node],
        disk: Disk = "kept",
        *,
        by_hand: bool = False,
        misconfigured: bool = False,
    ) -> list[tuple[Role, ToKeeper]]:
        """A keeper that is away obeys when it is back."""
        life = next(self._lives)
        numbers: dict[Role, list[int]] = defaultdict(list)
        for node in nodes:
            if by_hand:
                node.killed, node.cause = do == "kill", "outside"
            if do == "kill":
                node.end_life()
            elif do == "restart":
                node.begin_life(life, disk, misconfigured)
            node.process = RESULTS[do]
            numbers[node.keeper].append(node.number)
        messages: list[tuple[Role, ToKeeper]] = []
        for role, some in numbers.items():
            messages += ((role, news) for news in self.roofs.news_for(role, some * (do == "restart")))
            messages.append((role, Order(do, tuple(some), disk, life, misconfigured)))
        return messages

    def _nodes_of(self, role: Role) -> Collection[Node]:
        return self.kept[Role("relays", role.number) if role.kind == "shard" else role].values()

    @staticmethod
    def _blame(nodes: Iterable[Node], cause: Cause) -> None:
        for node in nodes:
            node.cause = cause
