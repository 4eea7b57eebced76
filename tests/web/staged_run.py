"""A run with no processes: a real world and real plans, whose relays serve whatever the plan brings them."""

import asyncio
import contextlib
import threading

import msgspec

from lanterncast.model.mesh import link
from lanterncast.model.plan import Conditions
from lanterncast.model.scenario import Event
from lanterncast.model.score import heard_layers
from lanterncast.model.world import State, World
from lanterncast.planner.local.repair import repair
from lanterncast.web.operator.port import front_port


class StagedRun:
    def __init__(self, mesh, plan):
        self.world = World(mesh)
        self.frame = self.first_frame = self.collisions = self.leader = 0
        self.real_time_factor = 1.0
        self.commits, self.running_epoch = [plan], plan.epoch
        self.districts, self.out_of_reach, self.unasked = {}, {}, {}
        self.ending, self.store_waits = False, None
        self.watching = {}
        self.address, self.late_frames = None, 0
        self._serve()

    @property
    def served_since(self):
        return [self.frame - self.late_frames] * len(self.served)

    def viewer_address(self, relay):
        return self.address

    async def perform(self, event):
        return self._apply(event)

    def do(self, verb, **fields):
        self._apply(Event(0, verb, **fields))

    def commit(self, plan, epoch=None):
        self.running_epoch = epoch or self.running_epoch + 1
        self.commits.append(msgspec.structs.replace(plan, epoch=self.running_epoch))
        self._serve()

    def repair(self):
        conditions = msgspec.structs.replace(Conditions.of(self.world.mesh), down_links=self._down_links())
        self.commit(repair(self.world.mesh, self.commits[-1], conditions))

    def _apply(self, event):
        action = self.world.resolve(event, self.commits[-1], self.leader)
        self.world.apply(action)
        self._serve()
        return action

    def _down_links(self):
        neighbours = self.world.mesh.neighbours
        dead = {link(relay, other) for relay in self.world.down_relays() for other in neighbours[relay]}
        return frozenset(self.world.unusable_links() | dead)

    def _serve(self):
        heard = heard_layers(self.world.mesh, self.commits[-1], self._down_links())
        self.served = heard if self.world.head_end is State.LIVE else [0] * len(heard)


@contextlib.contextmanager
def serving(run, secret=""):
    """The front port on a thread of its own. Yields its address."""
    loop = asyncio.new_event_loop()
    front = front_port(run, "127.0.0.1", 0, secret=secret)
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield f"http://127.0.0.1:{asyncio.run_coroutine_threadsafe(front.__aenter__(), loop).result()}"
    finally:
        asyncio.run_coroutine_threadsafe(front.__aexit__(None, None, None), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
