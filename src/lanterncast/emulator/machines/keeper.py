"""A keeper: the parent of a group of relays, a controller or the head-end, on the machine where they run.

It has done the slow imports once, so a node starts in the time of a fork. It carries out the conductor's
orders on its `ChildProcesses`. Its nodes carry on while the conductor is out of reach, and only then does it
restart one unasked. Under a deputy it starts and stops them to match the ledger (`net.ledger`).
"""

import asyncio
import logging
import secrets
import signal
import socket
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial

import msgspec

from lanterncast.emulator.machines import keeper_messages as messages
from lanterncast.emulator.machines.briefing import Briefing
from lanterncast.emulator.machines.children import ChildProcesses, Passed
from lanterncast.emulator.machines.stuck import watch_main_threads
from lanterncast.model.errors import Unavailable, UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Cause, Disk
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.world import State
from lanterncast.protocol.messages.cable import CONTROLLER
from lanterncast.protocol.net import names
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.hub_voting import HubTerm
from lanterncast.protocol.net.inquiries import Show, show_after
from lanterncast.protocol.net.ledger import Ledger, Works, follow_ledgers
from lanterncast.protocol.net.orders_line import in_parts
from lanterncast.protocol.net.processes import (
    adopt_orphans,
    first_of,
    one_signal_for_all_children,
    signal_group,
)
from lanterncast.protocol.net.reporting import Chosen, Failed, Housed, Ordered, Scripted
from lanterncast.protocol.net.transport import Channel, packed

MAX_KEPT_NOTES = 20_000
GOODBYE_S = 5
ALONE_S = 0.5
"""A node that has died is restarted within so long under a deputy, and within twice that with no hub."""

_OWN_LIFE = 1 << 32
"""More than a conductor gives out."""

log = logging.getLogger(__name__)


class Keeper:
    """A role gives `main`, and may give its nodes a disk or scripted viewers."""

    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        name: str,
        nodes: Sequence[int],
        how_to_fork: Callable[[], int] | None = None,
    ) -> None:
        self.cluster, self.mesh = cluster, mesh
        self.viewer_ports: dict[int, int] = {}
        self.misconfigured: set[int] = set()
        """The nodes whose last start was to be with a wrong site configuration."""
        self.retiring_s = 0.0
        """If not 0, a keeper that is told to end passes SIGTERM on, and gives its nodes so long to go."""
        self._name, self._nodes, self._founders = name, nodes, nodes
        self._welcome: messages.Welcome | None = None
        self._children = ChildProcesses(
            title=self.title,
            main_of=self._main_of,
            passed=lambda node: self._scripted.get(node, {}).values(),
            tell=self._tell,
            on_death=self._hear_of_death,
            how_to_fork=how_to_fork,
        )
        self._started: set[int] = set()
        self._removed: set[int] = set()
        """The nodes that it has started in this run, and the roofs that have not run since their removal."""
        self._ledgers: dict[int, Ledger] = {}
        self._unheard_deaths: dict[int, int] = {}
        """The life of each that has died unasked, until a conductor gives an order for it."""
        self._show: Show | None = None
        """The last that it has found under a deputy."""
        self._obeyed = 0
        self._conductor: Channel[messages.ToKeeper] | None = None
        self._welcomed = False
        self._stopping = asyncio.Event()
        self._failure: UserError | None = None
        self._kept: deque[bytes] = deque(maxlen=MAX_KEPT_NOTES)
        """The last notes told, since those on their way are lost with a line."""
        self._told = 0
        self._scripted: dict[int, dict[int, Passed]] = {}
        self._added: list[messages.Added] = []
        """The last, with the site configurations of all. A new conductor issues only its own."""
        self._briefing: Briefing | None = None
        self._saving: asyncio.Handle | None = None

    def main(self, node: int, life: int, welcome: messages.Welcome, line: socket.socket) -> None:
        """One life of one node, in its own process."""
        raise NotImplementedError

    def prepared(self, node: int, life: int, welcome: messages.Welcome) -> Callable[[socket.socket], None]:
        """Returns its `main`, of which a part may have been done here already."""
        return partial(self.main, node, life, welcome)

    def title(self, node: int) -> str:
        """What `ps` calls the node."""
        raise NotImplementedError

    def in_starting_order(self, nodes: Iterable[int]) -> Iterable[int]:
        return nodes

    def check(self, welcome: messages.Welcome) -> None:
        """Raises a `UserError` if its nodes could be of no use in that run."""

    def add(self, added: messages.Added) -> None:
        """Called with the relays that it has besides those of the cluster file."""

    def news_in(
        self, orders: StandingOrders, works: Works, housed: Mapping[int, Housed]
    ) -> Iterable[messages.ToKeeper]:
        """What a conductor would tell it of the mesh, beyond how its relays are `housed` already."""
        return ()

    def switched_off(self, works: Works) -> frozenset[int]:
        """Its nodes that must not run. The ledger numbers only relays, so no other role has any."""
        return frozenset()

    def check_disk(self, disk: Disk) -> None:
        """Raises `OSError` or `Unavailable` if the nodes cannot start with such a disk yet."""

    def save_disk(self) -> None:
        """Called while the nodes are stopped."""

    def swap_disk(self, disk: Disk) -> None:
        """Called while the nodes are dead."""

    @property
    def issued(self) -> dict[int, bytes]:
        """The site configurations that it has been given for added roofs."""
        return self._added[0].sites if self._added else {}

    def stopped(self) -> frozenset[int]:
        return frozenset(self._children.pids(State.PAUSED))

    async def run(self, briefing: Briefing | None = None) -> None:
        """Returns on SIGINT or SIGTERM."""
        self._briefing = briefing
        adopt_orphans(True)
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGCHLD, self._children.notice_changes)
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, self._stopping.set)
        try:
            stuck = watch_main_threads(
                self._with_a_disk, lambda _, status: self._children.notice(self._nodes[0], status)
            )
            await first_of(
                self._stay_in_touch(),
                follow_ledgers(self.cluster, self._hear_ledger) if briefing else asyncio.Event().wait(),
                self._restart_alone(),
                self._wind_up(),
                stuck,
                names.keep_learning(self.cluster.hosts),
            )
        finally:
            self._kill(self._nodes)
            self._children.await_remains(self._nodes)
        if self._failure:
            raise self._failure

    async def _stay_in_touch(self) -> None:
        name = f"{self._name} {secrets.token_hex(8)}"
        while True:
            channel = Channel[messages.ToKeeper](messages.ToKeeper, self._obey)
            self._conductor, self._welcomed = channel, False
            await channel.open(await dial(self.cluster.conductor, self.cluster.secret, name))
            await channel.until_closed()
            self._welcomed = False
            await asyncio.sleep(REDIAL_S)

    def _hear_ledger(self, ledger: Ledger) -> None:
        self._ledgers[ledger.hub_index], works = ledger, ledger.works
        if works and not self._welcome and works.show.agreement == self.cluster.agreement(self.mesh):
            with self._ending_on_error():
                self._join_alone(works)
        if not (welcome := self._welcome):
            return
        self._learn_orders()
        if not (works and works.show.hub_term.is_after(HubTerm(welcome.run_id, welcome.term))):
            return
        if not (self._show and self._show.hub_term.is_after(works.show.hub_term)):
            self._show = works.show
            self._match(ledger.orders, works)

    def _join_alone(self, works: Works) -> None:
        """What its predecessor was told in the same run goes first, since no ledger has the positions."""
        show, places = works.show, (works.head_ends, works.groups)
        match self._briefing.load() if self._briefing else None:
            case [messages.Welcome(show.hub_term.run_id, show.agreement) as welcome, *rest]:
                pass
            case _:
                rest = []
                welcome = messages.Welcome(
                    show.hub_term.run_id, show.agreement, 0, works.founders, *places, show.delay_s
                )
                self.check(welcome)
        self._begin_run(welcome)
        for message in rest:
            self._obey(message)

    def _learn_orders(self) -> None:
        """A controller may be about to start on a store that has been lost whole."""
        for ledger in self._ledgers.values() if self._name.startswith(CONTROLLER) else ():
            held = self._scripted.get(self._nodes[0], {}).get(0)
            serial = held.serial if isinstance(held, Ordered) else 0
            if ledger.run_id == self.cluster.run_id and ledger.orders.serial > serial:
                for part in in_parts(ledger.orders):
                    self._obey(part)

    def _match(self, orders: StandingOrders, works: Works) -> None:
        """A roof that was removed may be a gateway, so it comes back only once its mesh is on the air."""
        removed, off = set(self._removed), self.switched_off(works)
        for message in self.news_in(orders, works, {housed.relay: housed for housed in self._housed()}):
            self._obey(message)
        if works.is_current:
            self._kill(off)
        due = {*self._founders, *self.issued} - self._started - removed
        due |= removed if works.is_current and works.has_aired else set()
        if due := due.intersection(self._nodes) - off - self._children.processes.keys():
            self._restart(tuple(sorted(due)), time.time_ns() // 1_000_000)  # Its life need only be new.

    def _restart(self, nodes: tuple[int, ...], life: int) -> None:
        with self._ending_on_error():
            self._carry_out(messages.Order("restart", nodes, life=life))

    @contextmanager
    def _ending_on_error(self) -> Iterator[None]:
        try:
            yield
        except UserError as error:
            self._failure = UserError(f"{self._name}: {error}")
            self._stopping.set()

    def _save_briefing(self) -> None:
        self._saving = None
        if self._briefing and self._welcome:
            passed = (message for node in self._scripted.values() for message in node.values())
            self._briefing.save(
                [self._welcome, *self._added, *(m for m in passed if not isinstance(m, Ordered))]
            )

    async def _wind_up(self) -> None:
        await self._stopping.wait()
        with suppress(TimeoutError):
            async with asyncio.timeout(self.retiring_s):
                for child in self._children.children.values() if self.retiring_s else ():
                    signal_group(child.pid, signal.SIGTERM)
                while any(child.state is State.LIVE for child in self._children.children.values()):
                    await asyncio.sleep(0.01)
        self._kill(self._nodes)
        with suppress(TimeoutError):
            async with asyncio.timeout(GOODBYE_S):
                while self._conductor and self._conductor.unsent_bytes:
                    await asyncio.sleep(0.01)

    def _obey(self, message: messages.ToKeeper) -> None:
        if not (self._saving or isinstance(message, Scripted | messages.Order)):
            self._saving = asyncio.get_running_loop().call_soon(self._save_briefing)
        with self._ending_on_error():
            match message:
                case Scripted():
                    self._scripted.setdefault(message.relay, {})[message.position] = message
                    self._children.pass_on(message.relay, [message])
                case Housed():
                    if message.is_removed:
                        self._removed.add(message.relay)
                    elif message.relay in self._children.children:
                        self._removed.discard(message.relay)
                    self._scripted.setdefault(message.relay, {})[-1] = message
                    self._children.pass_on(message.relay, [message])
                case Chosen():
                    for node in self._nodes:
                        self._scripted[node] = {0: message}
                        self._children.pass_on(node, [message])
                case Ordered():
                    for node in self._nodes:
                        self._scripted.setdefault(node, {})[message.part] = message
                        self._children.pass_on(node, [message])
                case messages.Welcome():
                    self._join(message)
                case messages.Added():
                    self._nodes = sorted({*self._nodes, *message.viewer_ports})
                    self._added = [msgspec.structs.replace(message, sites=self.issued | message.sites)]
                    self.add(message)
                case messages.Taken():
                    raise UserError("another process already has this role in the run")
                case messages.Order() if not self._is_outranked():
                    with one_signal_for_all_children():
                        self._carry_out(message)
                    self._obeyed = message.number
                    self._tell(packed(messages.Obeyed(message.number)))
                case messages.SaveDisk():
                    self._save_disk_at_rest()

    def _is_outranked(self) -> bool:
        """Its conductor has yet to learn that it is deposed, and would restart nodes that run again."""
        show, welcome = self._show, self._welcome
        return bool(show and welcome and show.hub_term.is_after(HubTerm(welcome.run_id, welcome.term)))

    def _carry_out(self, order: messages.Order) -> None:
        nodes = [node for node in order.nodes if node in self._nodes]
        if order.do != "restart":
            {"kill": self._kill, "pause": self._children.pause, "resume": self._children.resume}[order.do](
                nodes
            )
            return
        self._kill(nodes)
        self._started.update(nodes)
        self._removed -= set(nodes) - {housed.relay for housed in self._housed() if housed.is_removed}
        self.misconfigured.difference_update(nodes)
        self.misconfigured.update(nodes * order.misconfigured)
        try:
            self.check_disk(order.disk)
            if order.disk != "kept":
                self._children.await_remains(nodes)
            self.swap_disk(order.disk)
        except (OSError, Unavailable) as error:
            if isinstance(error, Unavailable):
                self._tell(packed(Failed(str(error), is_local=True)))
            self._children.give_up(dict.fromkeys(nodes, order.life), error)
        else:
            self._children.start(dict.fromkeys(self.in_starting_order(nodes), order.life))

    def _save_disk_at_rest(self) -> None:
        running = self._children.pids(State.LIVE)
        self._children.pause(running)
        try:
            self.save_disk()
        except OSError as error:
            log.warning("%s cannot keep a copy of its disk: %s", self._name, error)
        self._children.resume(running)

    def _join(self, welcome: messages.Welcome) -> None:
        if welcome.agreement != self.cluster.agreement(self.mesh):
            raise UserError(messages.DISAGREEMENT)
        self.check(welcome)
        if welcome.run_id != self.cluster.run_id:
            self._begin_run(welcome)
        elif self._welcome and welcome.term != self._welcome.term:
            self._brief_a_new_conductor(welcome)
        if not self._is_outranked():
            self._unheard_deaths.clear()
        unheard = list(self._kept)[max(len(self._kept) - (self._told - welcome.heard), 0) :]
        roster = packed(
            messages.Roster(
                self._children.processes, self.viewer_ports, self._told, self._obeyed, self._housed()
            )
        )
        if self._conductor:
            self._conductor.send_packed(b"".join([*unheard, roster]))
        self._welcomed = True

    def _begin_run(self, welcome: messages.Welcome) -> None:
        self._kill(self._nodes)
        self._kept.clear()
        self._scripted.clear()
        self._started, self._removed = set(), set()
        self._welcome, self._added, self._told, self._obeyed = welcome, [], 0, 0
        self.cluster = msgspec.structs.replace(self.cluster, run_id=welcome.run_id)

    def _brief_a_new_conductor(self, welcome: messages.Welcome) -> None:
        """It hears each node's last words. The last one's faults end, and its scenario's viewers leave."""
        self._kill(self.misconfigured)
        self._children.resume(self._children.paused_by_order)
        self._kept.clear()
        self._welcome, self._told, self._obeyed = welcome, 0, 0
        for child in self._children.children.values():
            for note in child.last_notes.values():
                self._tell(note)
        for node, passed in self._scripted.items():
            crowds = [each for each in passed.values() if isinstance(each, Scripted)]
            gone = {each.position: Scripted(node, each.position, (0,) * len(each.counts)) for each in crowds}
            passed.update(gone)
            self._children.pass_on(node, gone.values())

    def _tell(self, data: bytes) -> None:
        self._kept.append(data)
        self._told += 1
        if self._conductor and self._welcomed:
            self._conductor.send_packed(data)

    def _main_of(self, node: int, life: int) -> Callable[[socket.socket], None] | None:
        if self._welcome and not self._stopping.is_set():
            return self.prepared(node, life, self._welcome)
        return None

    def _kill(self, nodes: Collection[int]) -> None:
        for node in nodes:
            self._unheard_deaths.pop(node, None)
        self._children.kill(nodes)

    def _with_a_disk(self) -> list[int]:
        """A controller or a head-end has a keeper to itself. Relays have no disk, and are many."""
        return [child.pid for child in self._children.children.values()] if len(self._nodes) == 1 else []

    def _hear_of_death(self, node: int, life: int, cause: Cause) -> None:
        if not self._stopping.is_set():  # Or the conductor would order a restart that cannot come.
            self._tell(packed(messages.Changed(node, life, State.DEAD, cause)))
            self._unheard_deaths[node] = life

    async def _restart_alone(self) -> None:
        """Never returns. A line to a conductor that is frozen, or has lost power, may still look open."""
        hung: set[int] = set()
        while True:
            dead, show = dict(self._unheard_deaths), None
            await asyncio.sleep(ALONE_S)
            if self._welcome and (self._unheard_deaths or not self._welcomed):
                show = await show_after(self.cluster, HubTerm(self._welcome.run_id, self._welcome.term))
                self._show = show or self._show
            if show or not self._welcomed:
                due = (self._unheard_deaths if show else dead).items() & self._unheard_deaths.items()
                for node, life in due:
                    self._restart((node,), life + _OWN_LIFE)
            before, hung = hung, self._running_among(show.hung if show else ())
            for pid in before & hung:
                log.warning("a process of %s hangs, so it is killed", self._name)
                signal_group(pid, signal.SIGKILL)

    def _running_among(self, names: Collection[str]) -> set[int]:
        kind = self._name.partition(":")[0].removesuffix("s")
        return {pid for node, pid in self._children.pids(State.LIVE).items() if f"{kind} {node}" in names}

    def _housed(self) -> tuple[Housed, ...]:
        passed = (message for node in self._scripted.values() for message in node.values())
        return tuple(message for message in passed if isinstance(message, Housed))
