"""What keepers and the air say of the nodes' processes, and the orders that stop and start those.

Invariant: a node that dies or hangs unasked is restarted, and one that was killed on purpose is not.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import count
from typing import Literal

from lanterncast.emulator.air.air_messages import FollowerNews, RadioNews
from lanterncast.emulator.faults.bookkeeping import Bookkeeping
from lanterncast.emulator.faults.nodes import Node, action_on
from lanterncast.emulator.faults.orders import processes_after
from lanterncast.emulator.faults.roofs import Roofs
from lanterncast.emulator.machines.keeper_messages import Changed, Order, Roster, ToKeeper
from lanterncast.model.scenario import Cause, Disk, Verb
from lanterncast.model.world import Action, State
from lanterncast.nodes.hosting.restarts import when
from lanterncast.nodes.hosting.roles import Role

HUNG_S = 1
"""For a node that has stalled to answer after all, before it is restarted."""

RESULTS: dict[Verb, State] = {
    "kill": State.DEAD,
    "pause": State.PAUSED,
    "resume": State.LIVE,
    "restart": State.LIVE,
}

log = logging.getLogger(__name__)


class Healing:
    def __init__(
        self, books: Bookkeeping, roofs: Roofs, later: Callable[[float, Callable[[], None]], object]
    ) -> None:
        self._books, self._roofs, self._later = books, roofs, later
        self.rosters: dict[Role, Roster] = {}
        """The newest from each keeper that has ever sent one."""
        self._lives = count(1)

    def join(self, term: int) -> None:
        """The show is running, so its relays are presumed to be."""
        self._lives = count(term << 20)  # Past those of earlier conductors.
        for node in self._books.relays:
            node.presume_running()

    def adopt(self, nodes: Iterable[Node]) -> None:
        """Takes on those that an earlier conductor has started, as their keepers' rosters have them."""
        adopted: dict[Role, list[int]] = defaultdict(list)
        for node in nodes:
            roster = self.rosters.get(node.keeper)
            if not node.life and roster and node.number in roster.processes:
                node.adopt(*roster.processes[node.number], self._books.out_of_reach)
                adopted[node.keeper].append(node.number)
        for role, numbers in adopted.items():  # Its successor must be able to start them with no conductor.
            for news in self._roofs.news_for(role, numbers):
                self._books.orders.give(role, news)

    def catch_up(self, role: Role, roster: Roster) -> list[Node]:
        """Puts a keeper within reach, and gives it what it has missed. Returns its nodes that never ran."""
        nodes = self._books.nodes_of(role)
        first = [node for node in nodes if not node.life and node.process is State.LIVE]
        if not (roster.obeyed or roster.processes):  # It is a new keeper, and no life is given twice.
            for order in self._books.orders.withdraw(role):
                for number in order.nodes if order.disk != "kept" else ():
                    self._books.kept[role][number].owed_disk = order.disk
        missed = self._books.orders.give_again(role, roster, first=self._roofs.news_for(role))
        processes = processes_after(roster, missed + self._books.pending_orders(role))
        for node in nodes:
            life, state = processes.get(node.number, (None, State.DEAD))
            if life == node.life and node.process is not State.DEAD:
                node.process = state
            elif node.life:
                node.end_life()
        self._books.out_of_reach.pop(role, None)
        return first

    def revive(self, role: Role, never_ran: Sequence[Node]) -> None:
        """After `catch_up`, it starts the nodes that never ran, and heals those that failed meanwhile."""
        nodes = self._books.nodes_of(role)
        self._start(never_ran)
        self._books.settle(nodes, f"{role} is back")
        self._heal([node for node in nodes if node.process is State.DEAD or node.stalled])

    def lose(self, role: Role, why: str, cause: Cause = "outside") -> None:
        """Its machine may be dead or only cut off. Either way its nodes are not live until it is back."""
        self._books.out_of_reach.setdefault(role, why)
        nodes = self._books.nodes_of(role)
        for node in nodes if role.kind == "shard" else ():
            node.attached = node.stalled = False
        self._blame([node for node in nodes if node.state_on_record(self._books.world) is State.LIVE], cause)
        self._books.settle(nodes, f"{role}: {self._books.out_of_reach[role]}")

    def blame_crash(self, role: Role) -> None:
        """Its line may have closed already, and then only its nodes' next event can have the true cause."""
        self.lose(role, "it has crashed", "crash")
        self._blame(self._books.nodes_of(role), "crash")

    def regain(self, role: Role) -> None:
        if self._books.out_of_reach.pop(role, None):
            self._books.settle(self._books.nodes_of(role), f"{role} is back")

    def beyond_reach(self, action: Action) -> Action | None:
        """The part of it whose nodes could not follow now, if any."""
        nodes = [
            node
            for node in self._books.named(action)
            if node.stalled or node.is_away(self._books.out_of_reach)
        ]
        return (
            action_on(nodes, action.do, action.at) if nodes and action.do in ("resume", "restart") else None
        )

    def keep_dead(self, named: Action) -> Action:
        """A `kill` holds too for nodes that are dead already, and would be restarted. Returns which."""
        nodes = [node for node in self._books.named(named) if not node.killed]
        for role, order in self.order("kill", nodes, by_hand=True):
            self._books.orders.give(role, order)
        return action_on(nodes, "kill", named.at)

    def running_unseen(self, named: Action) -> Action:
        """Those of its nodes that have been started, and would run on once their machine is back."""
        nodes = (n for n in self._books.named(named) if n.life and n.process is State.LIVE and not n.stalled)
        return action_on(
            (node for node in nodes if node.is_away(self._books.out_of_reach)), named.do, named.at
        )

    def hear_keeper(self, role: Role, change: Changed) -> None:
        node = self._books.kept[role].get(change.node)
        if node is None and role in self.rosters:  # It is started afresh once the store has named it.
            self.rosters[role].processes.pop(change.node, None)
        if node is None or change.life != node.life or node.process is State.DEAD:
            return
        node.process, node.stalled = change.state, False
        why = "it crashed" if change.cause == "crash" else "signalled from outside"
        if change.state is State.DEAD:
            node.end_life()
            if disk := self._books.orders.disks_awaited(role).get(node.life):
                node.owed_disk, why = disk, "its disk could not be replaced"
        self._blame([node], change.cause)
        self._books.settle([node], why)
        self._heal([node] if change.state is State.DEAD else [])

    def hear_radio(self, news: RadioNews) -> None:
        node = self._books.relays[news.relay] if 0 <= news.relay < len(self._books.relays) else None
        if node is None or news.life != node.life or node.process is State.DEAD:
            return
        if news.news in ("stalled", "answering"):
            self._hear_of_stall(node, news.news == "stalled")
        else:
            # If its process has died, the keeper will say why.
            node.hear_of_radio(attached=news.news == "attached")
            self._books.settle([node], "")

    def hear_follower(self, news: FollowerNews) -> None:
        for node in self._books.followers:
            if node.follower_name == news.name:
                self._hear_of_stall(node, news.stalled)

    def _hear_of_stall(self, node: Node, stalled: bool) -> None:
        if stalled and node.state(self._books.out_of_reach) is State.LIVE:
            node.stalled, node.cause = True, "stall"
            self._books.settle([node], "no answer to the air")
            self._heal([node], HUNG_S)
        elif not stalled and node.stalled:
            node.stalled = False
            self._books.settle([node], "answering the air again")

    def _heal(self, nodes: Iterable[Node], least_wait_s: float = 0) -> None:
        waiting: dict[float, dict[Node, int]] = defaultdict(dict)
        for node in nodes:
            if not node.killed:
                waiting[max(node.back_off.next_wait_s(), least_wait_s)][node] = node.life
        for wait_s, lives in waiting.items():
            log.warning("will %s %s", self._books.in_words(action_on(lives, "restart", 0)), when(wait_s))
            self._later(wait_s, lambda lives=lives: self._restart(lives))  # type: ignore[misc]

    def _restart(self, lives: dict[Node, int]) -> None:
        """Unless something else has happened to them meanwhile."""
        nodes = [node for node, life in lives.items() if node.life == life and not node.killed]
        nodes = [
            n
            for n in nodes
            if (n.process is State.DEAD or n.stalled) and n.keeper not in self._books.out_of_reach
        ]
        for node in nodes:
            node.end_life()
        self._books.settle(nodes, "it hangs")
        self._start(nodes)
        self._books.settle(nodes, "nobody had asked for its end")

    def _start(self, nodes: Sequence[Node]) -> None:
        """Without waiting for a frame, since the air may be held. No radio comes on before its turn."""
        by_disk: dict[Disk, list[Node]] = defaultdict(list)
        for node in nodes:
            by_disk[node.owed_disk].append(node)
        for disk, some in by_disk.items():
            for role, order in self.order("restart", some, disk):
                self._books.orders.give(role, order)

    def order(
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
            messages += ((role, news) for news in self._roofs.news_for(role, some * (do == "restart")))
            messages.append((role, Order(do, tuple(some), disk, life, misconfigured)))
        return messages

    @staticmethod
    def _blame(nodes: Iterable[Node], cause: Cause) -> None:
        for node in nodes:
            node.cause = cause
