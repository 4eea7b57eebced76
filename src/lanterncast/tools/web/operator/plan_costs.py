"""What each new plan takes from the access points, charged to what that plan was for.

An access point is *owed* the rate that a plan took from it, until a later plan gives that back, it asks for
less, or the cause is undone. These are the rates that plans give, whatever the air then makes of them.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan, ladder_of
from lanterncast.model.reason import Reason
from lanterncast.model.score import received_layers
from lanterncast.tools.web.causes import Cause, Causes
from lanterncast.tools.web.operator.moves import Moves

MOST_DEBTS = 32
Rates = NDArray[np.float64]


class Debt(NamedTuple):
    cause: Cause
    had_mbps: Rates
    """For each access point, its rate before the fall, or 0 if it is owed nothing."""
    lowest_before_mbps: float
    """In the whole city."""


class Taken(NamedTuple):
    """By one epoch."""

    epoch: int
    reason: Reason
    cause: Cause | None
    access_points: int
    most_mbps: float


class PlanCosts:
    def __init__(self) -> None:
        self.latest: deque[Taken] = deque(maxlen=MOST_DEBTS)
        self._causes = Causes()
        self._debts: list[Debt] = []
        self._ladder_mbps: Rates = np.zeros(1)
        self._received: NDArray[np.intp] = np.zeros(0, np.intp)
        self._rates: Rates = np.zeros(0)

    def move(self, move: Moves) -> None:
        self._debts = [debt._replace(had_mbps=move(debt.had_mbps)) for debt in self._debts]
        self._rates = move(self._rates) if len(self._rates) else self._rates

    def follow(
        self, mesh: Mesh, plan: Plan, reason: Reason, homes: NDArray[np.intp], asks: NDArray[np.intp]
    ) -> None:
        """Takes the next plan. `homes` and `asks` are the access points' relays and asks."""
        received = np.pad(self._received, (0, max(0, len(mesh.relays) - len(self._received))))
        before = self._ladder_mbps[np.minimum(received[homes], asks)]
        self._ladder_mbps = np.array(mesh.rates_mbps(ladder_of(mesh, plan)))
        self._received = np.array(received_layers(mesh, plan), np.intp)
        self._rates = now = self._ladder_mbps[np.minimum(self._received[homes], asks)]
        cause, fell = self._causes.take(plan.epoch, reason), (now < before) & (now > 0)
        if cause and fell.any():
            whole = np.array(mesh.rates_mbps(mesh.whole_ladder))
            rated = np.where(before < whole[asks], before, whole[-1])  # All that is asked counts as the top.
            self._debts.append(Debt(cause, before * fell, float(rated[before > 0].min())))
        asked = np.array(mesh.rates_mbps(mesh.whole_ladder))[asks]
        for debt in self._debts:
            np.minimum(debt.had_mbps, asked, out=debt.had_mbps)
            debt.had_mbps[debt.had_mbps <= now] = 0
        self._debts = [d for d in self._debts if d.had_mbps.any() and self._causes.stands(d.cause)]
        del self._debts[:-MOST_DEBTS]
        most_mbps = round(float((before - now)[fell].max(initial=0)), 2)
        self.latest.append(Taken(plan.epoch, reason, cause, int(fell.sum()) if cause else 0, most_mbps))

    def owed(self) -> Iterator[tuple[Debt, Rates]]:
        """Each debt, the newest first, with the Mbps that it alone keeps from each access point."""
        rates = self._rates
        for debt in reversed(self._debts):
            yield debt, np.maximum(debt.had_mbps - rates, 0)
            rates = np.maximum(rates, debt.had_mbps)

    def owed_at(self, point: int) -> dict[Cause, float]:
        """The largest first."""
        found: dict[Cause, float] = {}
        for debt, mbps in self.owed():
            if mbps[point]:
                found[debt.cause] = round(found.get(debt.cause, 0) + float(mbps[point]), 2)
        return dict(sorted(found.items(), key=lambda each: -each[1]))
