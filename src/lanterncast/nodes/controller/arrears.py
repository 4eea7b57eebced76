"""What each relay has lately gone without, and so what the rest of the city gives up or forgoes for it.

On lossy links most needs pass within seconds, or a search meets them at nobody's cost. A thinner ladder would
meet them at once, but every access point would pay for every such need. The worst-served rate is an average
over time, so a few relays may go without upper layers until their rate is `MOST_MEGABITS` behind the floor's.

A relay that only weak links reach is *faint*. It is owed no upper layer, and gets those in slots that nobody
needs. Most such links are soon usable again, so a district's slots do not go at once to a wider ladder.

Invariant: a relay that goes without a layer of the floor is *pressing* after a bounded time, and stays so
until it has lacked nothing for a minute. The city is never held below the rate that it had when a district
turned faint, nor for longer than `FAINT_S`.
"""

import math
from collections.abc import Set

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder, Patience
from lanterncast.nodes.controller.darkness import MANY_RELAYS
from lanterncast.planner.local.draft import ASKED_SHARE
from lanterncast.protocol.messages.cable import PROMISE_S, STEADY_S

MOST_MEGABITS = 10.0
"""A sixth of a Mbps over a minute, which is less than a restart costs a relay."""
DISTRICT_SHARE, FAINT_S = 0.05, 12.0
"""So much of the city keeps its slots, for so long after usable links last reached it."""

_ACCOUNT = np.dtype(
    [
        ("is_usable", bool),
        ("is_faint", bool),
        ("lacking_mbps", float),
        ("megabits", float),
        ("lacked_at", np.int64),
        ("raised_until", np.int64),
        ("had_mbps", float),
        ("had_at", np.int64),
        ("kept_until", np.int64),
    ]
)
"""One relay's. It `had` the floor's highest rate of late while it was usable, since the first repairs may
thin the ladder before it is known to be faint."""


class Arrears:
    def __init__(self, mesh: Mesh) -> None:
        self.patience = Patience(0, frozenset())
        self.most_mbps = math.inf
        """No search is to pass this. It is finite only while a faint district keeps its slots."""
        self._frame, self._accounts = 0, np.zeros(0, _ACCOUNT)
        self._reach: tuple[Set[int], Set[int]] = frozenset(), frozenset()
        self.take_mesh(mesh)

    def take_mesh(self, mesh: Mesh) -> None:
        """Opens an account for each relay that the mesh has gained."""
        opened = np.zeros(len(mesh.relays) - len(self._accounts), _ACCOUNT)
        opened["is_usable"] = True
        self._mesh, self._accounts = mesh, np.append(self._accounts, opened)

    def note_reach(self, frame: int, reachable: Set[int], usable: Set[int]) -> None:
        """Takes the relays that any links reach, and those that usable ones do."""
        if reachable is not self._reach[0] or usable is not self._reach[1]:
            self._reach = reachable, usable
            for column, relays in ("is_usable", usable), ("is_faint", reachable - usable):
                self._accounts[column] = False
                self._accounts[column][list(relays)] = True
            self._keep_for_the_faint(frame)

    def note_service(self, ladder: Ladder, asks: NDArray[np.uint8], received: NDArray[np.uint8]) -> None:
        """By relay: the most layers that it is asked for, and those that the newest plan gives it."""
        accounts, frames = self._accounts, self._mesh.radio.frames
        lit, layers = (received > 0) & accounts["is_usable"], 1
        while layers < len(ladder) and _is_usual(layers + 1, asks[lit], received[lit]):
            layers += 1
        rates = np.array(self._mesh.rates_mbps(ladder))
        is_short = lit & (received < np.minimum(asks, layers))
        accounts["lacking_mbps"] = (rates[layers] - rates[received]) * is_short
        is_old = accounts["had_at"] + frames(PROMISE_S) < self._frame
        renewed = lit & (is_old | (accounts["had_mbps"] <= rates[layers]))
        accounts["had_mbps"][renewed], accounts["had_at"][renewed] = rates[layers], self._frame
        accounts["kept_until"][lit] = self._frame + frames(FAINT_S)
        self.patience = self.patience._replace(layers=layers)

    def press(self, relays: NDArray[np.int64]) -> None:
        """Somebody there is waiting for a raise."""
        self._accounts["raised_until"][relays] = self._frame + self._mesh.radio.frames(PROMISE_S)

    def advance(self, frame: int) -> bool:
        """Says whether any relay has become pressing."""
        accounts, radio, before = self._accounts, self._mesh.radio, self.patience.pressing
        accounts["megabits"] += accounts["lacking_mbps"] * (frame - self._frame) / radio.frames(1)
        self._frame = accounts["lacked_at"][accounts["lacking_mbps"] > 0] = frame
        accounts["megabits"][accounts["lacked_at"] < frame - radio.frames(STEADY_S)] = 0
        is_pressing = (accounts["megabits"] >= MOST_MEGABITS) | (frame < accounts["raised_until"])
        self.patience = self.patience._replace(pressing=frozenset(np.flatnonzero(is_pressing).tolist()))
        self._keep_for_the_faint(frame)
        return not self.patience.pressing <= before

    def _keep_for_the_faint(self, frame: int) -> None:
        accounts = self._accounts
        had_mbps = accounts["had_mbps"][accounts["is_faint"] & (frame < accounts["kept_until"])]
        is_district = len(had_mbps) >= max(MANY_RELAYS, DISTRICT_SHARE * len(accounts))
        self.most_mbps = float(had_mbps.max()) if is_district else math.inf


def _is_usual(layer: int, asks: NDArray[np.uint8], received: NDArray[np.uint8]) -> bool:
    served = received[asks >= layer] >= layer
    return bool(len(served) and served.mean() >= ASKED_SHARE)
