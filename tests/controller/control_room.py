"""Controllers and the store's model with no radio: the test speaks for the gateway and the head-end."""

import random

from msgspec.structs import replace

from lanterncast.emulator.simulation.agenda import Agenda
from lanterncast.emulator.simulation.controllers import Controllers
from lanterncast.emulator.simulation.store import EMPTY, Store
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event
from lanterncast.model.world import World
from lanterncast.nodes.controller.effects import PlanFailed
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job
from lanterncast.protocol.messages.cable import Alarm, HeadEndStatus, Heartbeat, Report
from lanterncast.tools.maps.generate import generate_city
from tests.controller.facts import DOWN, about, page

GRID = generate_city(36, seed=1, shape="grid")
WAITING = HeadEndStatus(nonce=1, epoch=0, start=0)


class ControlRoom:
    def __init__(
        self,
        mesh=GRID,
        count=3,
        seed=0,
        stored=EMPTY,
        run_id="this run",
        method="search",
        aired=0,
        head_end=WAITING,
    ):
        """`aired` is the epoch that the gateways report. With no `head_end`, none is heard."""
        self.mesh, self.frame = mesh, 0
        self.commits, self.told, self.alarms, self.jobs, self.facts = [], [], [], [], []
        self.head_end, self.aired = head_end, aired
        self.head_end_listens = True
        self.planner = run_job
        self.feed_lags = {mesh.gateways[0]: None}
        """By the gateways that report."""
        self.world, self.agenda = World(mesh, count), Agenda(mesh.radio)
        self.options = PlannerOptions(method=method, first_steps=200)
        self.store = Store(count, self.agenda, random.Random(seed), self.commits.append, stored)
        self.controllers = Controllers(
            install(mesh),
            self.world,
            self.agenda,
            self.store,
            run_id,
            plan=self._plan,
            to_head_end=self._tell,
        )
        for _ in range(50):  # The air is held at frame 0.
            self._tick()

    @property
    def newest(self):
        return self.store.contents.commit

    @property
    def head(self):
        return self.store.contents.head

    def leaders(self):
        everyone = range(len(self.world.controllers))
        return [index for index in everyone if self.controllers[index] and self.controllers[index].leading]

    def wait(self, frames):
        for _ in range(frames):
            self.frame += 1
            self._tick()

    def do(self, verb, *who):
        action = resolve(self.world, Event(0, verb, controllers=who), leader=self.controllers.leader)
        self.world.apply(action)
        self.controllers.carry_out(action)

    def light_up(self):
        self.facts += [page(self.mesh, relay, self.frame) for relay in range(len(self.mesh.relays))]
        self.wait(100)

    def cut_a_tree_link(self, first=0):
        """Returns the relay that has lost its parent, and that parent."""
        child, row = [each for each in enumerate(self.newest.plan.rows) if each[1].parent is not None][first]
        self.facts.append(about(self.mesh, child, row.parent, self.frame, DOWN))
        return child, row.parent

    def _tick(self):
        self.controllers.frame = self.frame
        if self.frame % 5 == 0 or self.facts:
            for gateway, lag in self.feed_lags.items():
                self.controllers.broadcast(
                    Report(
                        gateway, self.frame, self.facts, fed_frame=self.frame, epoch=self.aired, feed_lag=lag
                    )
                )
            if self.head_end:
                self.controllers.broadcast(self.head_end)
            self.facts = []
        self.agenda.advance()
        self.controllers.tick()

    def _plan(self, job):
        self.jobs.append((self.frame, job))
        try:
            return self.planner(self.mesh, job, self.options)
        except ZeroDivisionError as error:
            return PlanFailed(job, repr(error))

    def _tell(self, message):
        if isinstance(message, Heartbeat):
            return None
        if isinstance(message, Alarm):
            return self.alarms.append(message.frame) if message.rescue else None
        self.told.append(message)
        status = self.head_end
        if status and self.head_end_listens and (status.epoch or message.nonce == status.nonce):
            epoch = max(status.epoch, message.commit.plan.epoch)
            self.head_end = replace(status, epoch=epoch, running_epoch=epoch)
