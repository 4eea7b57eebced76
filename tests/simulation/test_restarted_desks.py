"""The swarm's orders and faults, while the air's command restarts, often just after an order.

The next desk begins with the founding mesh, and reads the store from any commit on. The air and the record go
on, so the audit judges the whole show. `LANTERNCAST_DESK_SEEDS` asks for more runs.
"""

import os
import random

import pytest

from lanterncast.faults.desk import Desk
from lanterncast.model.scenario import ORDERS
from lanterncast.model.world import World
from lanterncast.simulation import swarm
from lanterncast.simulation.simulation import Simulation


class Restarting(Simulation):
    def __init__(self, mesh, scenario, *rest):
        self._luck, self._held, self._last_desk = random.Random(f"restarts {scenario.seed}"), [], None
        self._restart_frames, self.joins = set(), 0
        super().__init__(mesh, scenario, *rest)

    def perform(self, event):
        if event.do in ORDERS and self._last_desk:
            return self._held.append(event)
        if event.do in ORDERS and (not self.joins or self._luck.random() < 0.4):
            self._restart_frames.add(self.frame + self._luck.choice((0, 5, 30, 100)))
        return super().perform(event)

    def step(self):
        desk = self.controllers.desk
        can_be_undone = len(desk.births) == len(self.world.mesh.revisions)  # One record cannot shrink.
        if desk.is_open and can_be_undone and any(frame <= self.frame for frame in self._restart_frames):
            self._restart_frames, self._last_desk = set(), desk
            self._was_confirmed = desk.is_stored
            new = self.controllers.desk = Desk(World(self.mesh), desk._tell_controllers)
            new.term, new.works_due = desk.term + 1, lambda *_: []
            for epoch in sorted(self.commits)[self._luck.randrange(len(self.commits)) :]:
                self._read(self.commits[epoch])
        elif desk.is_open and self._last_desk:
            self._take_over(desk)
        super().step()

    def finish(self):
        desk = self.controllers.desk
        assert not desk.is_stored or desk.orders.contents == self.commits[max(self.commits)].orders.contents
        assert self.joins or not self.world.has_majority() or not self.world.reachable()
        super().finish()

    def _committed(self, commit):
        if self._last_desk:
            if mesh := self._last_desk.hear_stored(commit.plan.epoch, commit.orders):
                self.record.mesh_from(commit.plan.epoch, mesh)
            self._read(commit)
        super()._committed(commit)

    def _read(self, commit):
        (desk := self.controllers.desk).hear_stored(commit.plan.epoch, commit.orders)
        for action in desk.inherited():
            desk._world.apply(action)

    def _take_over(self, desk):
        last, self._last_desk, self.joins = self._last_desk, None, self.joins + 1
        del desk.works_due
        desk._world, desk.births = self.world, last.births
        desk._begun, desk.returning = last._begun, last.returning  # A real one is told so by the keepers.
        for action in desk._differences():
            assert not self._was_confirmed, f"a confirmed order was undone by {action.do}"
            self._carry_out(action)
        held, self._held = self._held, []
        for event in held:
            self.perform(event)


@pytest.mark.parametrize("seed", range(int(os.environ.get("LANTERNCAST_DESK_SEEDS", "2"))))
def test_d108_confirmed_orders_and_every_promise_outlive_restarts_of_the_desk(seed, monkeypatch):
    monkeypatch.setattr(swarm, "Simulation", Restarting)
    assert not swarm.run_seed(seed, 20, maintenance=not seed % 2, growth=bool(seed % 2)).problems
