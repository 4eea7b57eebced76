"""The swarm's orders and faults, while the air's command restarts, often just after an order.

The next order client begins with the founding mesh, and reads the store from any commit on. The air and the
record go on, so the audit judges the whole show. `LANTERNCAST_ORDER_CLIENT_SEEDS` asks for more runs.
"""

import os
import random

import pytest

from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.emulator.simulation import swarm
from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.intent import steps_to
from lanterncast.model.scenario import ORDERS
from lanterncast.model.world import World


class Restarting(Simulation):
    def __init__(self, mesh, scenario, *rest):
        self._luck, self._held, self._last_order_client = random.Random(f"restarts {scenario.seed}"), [], None
        self._restart_frames, self.joins = set(), 0
        super().__init__(mesh, scenario, *rest)

    def perform(self, event):
        if event.do in ORDERS and self._last_order_client:
            return self._held.append(event)
        if event.do in ORDERS and (not self.joins or self._luck.random() < 0.4):
            self._restart_frames.add(self.frame + self._luck.choice((0, 5, 30, 100)))
        return super().perform(event)

    def step(self):
        order_client = self.order_client
        can_be_undone = len(self.installer.births) == len(
            self.world.mesh.revisions
        )  # One record cannot shrink.
        if (
            order_client.is_open
            and can_be_undone
            and any(frame <= self.frame for frame in self._restart_frames)
        ):
            self._restart_frames, self._last_order_client, self._was_confirmed = (
                set(),
                order_client,
                order_client.is_stored,
            )
            self._joiner = OrderClient(World(self.mesh), self.controllers.send)
            self._joiner.term, order_client._send, order_client.applies = (
                order_client.term + 1,
                lambda _: None,
                [],
            )
            for epoch in sorted(self.commits)[self._luck.randrange(len(self.commits)) :]:
                self._read(self.commits[epoch])
        elif self._last_order_client and self._joiner.is_open:
            self._take_over(self._joiner)
        super().step()

    def finish(self):
        assert (
            not self.order_client.is_stored
            or self._last_order_client
            or not list(steps_to(self.order_client.stored, self.world.copy()))
        )
        assert self.joins or not self.world.has_majority() or not self.world.reachable()
        super().finish()

    def _committed(self, commit):
        if self._last_order_client:
            self._read(commit)
            self.order_client.hear_stored, self.order_client.inherited = (
                lambda *_: None,
                tuple,
            )  # It has ended.
        super()._committed(commit)

    def _read(self, commit):
        (order_client := self._joiner).hear_stored(commit.plan.epoch, commit.orders)
        for action in order_client.inherited():
            order_client._world.apply(action)

    def _take_over(self, order_client):
        self.order_client, self._last_order_client, self.joins, order_client._world = (
            order_client,
            None,
            self.joins + 1,
            self.world,
        )
        for action in steps_to(order_client.stored, self.world):
            assert not self._was_confirmed, f"a confirmed order was undone by {action.do}"
            self._carry_out(action)
        held, self._held = self._held, []
        for event in held:
            self.perform(event)


@pytest.mark.parametrize("seed", range(int(os.environ.get("LANTERNCAST_DESK_SEEDS", "2"))))
def test_d108_confirmed_orders_and_every_promise_outlive_restarts_of_the_desk(seed, monkeypatch):
    monkeypatch.setattr(swarm, "Simulation", Restarting)
    assert not swarm.run_seed(seed, 20, maintenance=not seed % 2, growth=bool(seed % 2)).problems
