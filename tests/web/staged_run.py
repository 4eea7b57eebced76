"""A run with no processes: a real world and real plans, whose relays serve whatever the plan brings them."""

import asyncio
import contextlib
import socket
import threading
from collections import deque

import msgspec
from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import link
from lanterncast.model.plan import Conditions, padded
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.score import heard_layers
from lanterncast.model.world import State, World
from lanterncast.nodes.controller.installation import install
from lanterncast.planner.local.repair import repair
from lanterncast.protocol.net.config import Address, Settings
from lanterncast.protocol.net.connections import listen
from lanterncast.record.shows import SourceState
from lanterncast.tools.web.front.certificate import Certificate
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.front.process import door_to
from lanterncast.tools.web.operator.believed import Belief
from lanterncast.tools.web.operator.port import operator_server
from lanterncast.tools.web.operator.run import Boards


class StagedRun:
    is_emulated, belief, settings = True, Belief(), Settings()

    def __init__(self, mesh, plan):
        self.world = World(mesh)
        self.world.admit = lambda grown: install(mesh).admit(grown)
        self.frame = self.first_frame = self.collisions = self.leader = self.active_head_end = 0
        self.real_time_factor, self.longest_still_s = 1.0, 0.0
        self.commits, self.running_epoch = [plan], plan.epoch
        self.reasons, self.typed, self.boards = [], [], Boards(0, {})
        self.out_of_reach, self.unasked, self.rescue, self.misconfigured = {}, {}, None, set()
        self.ending, self.store_waits = False, None
        self.watching, self.events = {}, deque()
        self.restarts, self.ailing, self.source = (), [], SourceState("up", 0, 30, 0)
        self.address, self.late_frames, self.delay_s = None, 0, 0
        self.unserved, self.losses, self.beyond_reach = set(), {}, None
        self._serve()

    @property
    def way_losses(self):
        return {way: loss for ends, loss in self.losses.items() for way in (ends, ends[::-1])}

    @property
    def served_since(self):
        return [self.frame - self.late_frames] * len(self.served)

    def ailments(self):
        return self.ailing

    def take_events(self):
        return [self.events.popleft() for _ in range(len(self.events))]

    def source_state(self):
        return self.source

    def choose_source(self, source):
        self.source = self.source._replace(
            lineup=self.source.lineup._replace(chosen=source, on_air=source or 0)
        )

    @property
    def notices(self):
        return self.world.notices

    async def caption(self, line):
        self.typed.append(line)

    def viewer_address(self, relay):
        return self.address

    async def perform(self, event):
        if (action := self._apply(event)).refusal:
            raise UserError(action.refusal[1])
        return action

    def do(self, verb, cause=None, **fields):
        self._apply(Event(0, verb, **fields), cause)

    def commit(self, plan, epoch=None, reason=()):
        self.running_epoch = epoch or self.running_epoch + 1
        self.reasons.append((self.running_epoch, reason))
        self.commits.append(msgspec.structs.replace(plan, epoch=self.running_epoch))
        self._serve()

    def unserve(self, *relays):
        self.unserved = set(relays)
        self._serve()

    def repair(self):
        conditions = msgspec.structs.replace(Conditions.of(self.world.mesh), down_links=self._down_links())
        self.commit(repair(self.world.mesh, self.commits[-1], conditions))

    def _apply(self, event, cause=None):
        action = resolve(self.world, event, self.commits[-1], self.leader)
        self.world.apply(action)
        self.commits = [padded(plan, self.world.mesh) for plan in self.commits]
        self.events.append((action, cause))
        self._serve()
        return action

    def _down_links(self):
        neighbours = self.world.mesh.neighbours
        dead = {link(relay, other) for relay in self.world.down_relays() for other in neighbours[relay]}
        return frozenset(self.world.unusable_links() | dead)

    def _serve(self):
        heard = heard_layers(self.world.mesh, self.commits[-1], self._down_links())
        heard = [layers * (relay not in self.unserved) for relay, layers in enumerate(heard)]
        self.served = heard if self.world.head_end is State.LIVE else [0] * len(heard)


class PlayingRun(StagedRun):
    """Its air plays a tenth of a second each time that the page looks."""

    def take_events(self):
        self.frame += 10
        return super().take_events()


@contextlib.asynccontextmanager
async def front_port(run, host, port, secret="", as_if_on=None, fault_buttons=True, **options):
    """The front port's process and the conductor's part, on one event loop. Yields the port."""

    async def dial_page():
        ours, theirs = socket.socketpair()
        await serve_page(theirs)
        return ours

    door = door_to(
        run.world.mesh,
        lambda: Ways.of(run),
        dial_page,
        as_if_on or host,
        secret,
        Certificate("c" * 32),
        **options,
    )
    with listen(Address(host, port)) as listener:
        serving = asyncio.create_task(door.serve(listener))
        try:
            async with operator_server(
                run, settings=replace(run.settings, fault_buttons=fault_buttons)
            ) as serve_page:
                yield listener.getsockname()[1]
        finally:
            serving.cancel()
            await asyncio.wait([serving])


@contextlib.contextmanager
def serving(run, secret="", as_if_on=None, **options):
    """The front port on a thread of its own. Yields its address."""
    loop = asyncio.new_event_loop()
    front = front_port(run, "127.0.0.1", 0, secret, as_if_on, **options)
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield f"http://127.0.0.1:{asyncio.run_coroutine_threadsafe(front.__aenter__(), loop).result()}"
    finally:
        asyncio.run_coroutine_threadsafe(front.__aexit__(None, None, None), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
