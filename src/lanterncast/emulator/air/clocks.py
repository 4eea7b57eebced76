"""The radios' oscillators. Only the air knows how wrong they are."""

import json
import math
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.mesh import Mesh
from lanterncast.system.native import native_borrowing

WANDER_PER_ROOT_SECOND = 0.05e-6
NOISE_NS = 100
NOISE_CUT_OFF = 4
SKIP_STEPS = 1000
OSCILLATOR = np.dtype([("relay", "<i8"), ("life", "<i8"), ("offset_ns", "<f8"), ("rate", "<f8")])

Floats = NDArray[np.float64]


class Clocks:
    """A clock reads true time plus `offset_ns` at the start of the frame, and gains `rate` from there."""

    def __init__(self, mesh: Mesh, seed: int, offset_ms: float, drift_ppm: float) -> None:
        self._random = np.random.default_rng(seed)
        self._frame_ns = mesh.radio.frame_ns
        self._half_spread_ns = offset_ms * 1e6 / 2
        self._drift = drift_ppm * 1e-6
        self.offset_ns: NDArray[np.float64] = np.zeros(0)
        self.rate: NDArray[np.float64] = np.zeros(0)
        self.take_mesh(mesh, mesh.gateways)
        draws = self._random.standard_normal(1 << 16)
        draws = draws[np.abs(draws) <= NOISE_CUT_OFF]
        self.noise_ns: NDArray[np.int16] = np.rint(NOISE_NS * draws).astype(np.int16)
        """A table of reading errors, which each reception indexes by a hash."""

    def take_mesh(self, mesh: Mesh, cabled: Collection[int]) -> None:
        """It may have more relays, or fewer. `offset_ns` and `rate` are then new arrays."""
        count = len(mesh.relays)
        self.offset_ns, self.rate = (np.pad(each, (0, count))[:count] for each in (self.offset_ns, self.rate))
        self.plug_in(cabled)

    def plug_in(self, cabled: Collection[int]) -> None:
        """These keep true time. Any other goes on from where it is."""
        self._inexact = np.isin(np.arange(len(self.rate)), list(cabled), invert=True).astype(float)
        self._wander = self._inexact * WANDER_PER_ROOT_SECOND * math.sqrt(self._frame_ns / 1e9)
        self._set_the_cabled()

    def _set_the_cabled(self) -> None:
        self.offset_ns *= self._inexact
        self.rate *= self._inexact

    def restart(self, relay: int) -> None:
        offset, rate = self._random.uniform(-1, 1, 2) * self._inexact[relay]
        self.offset_ns[relay] = offset * self._half_spread_ns
        self.rate[relay] = rate * self._drift

    def carry_on(self, oscillators: NDArray[np.void], frames: int) -> None:
        """They were so that many frames ago, and have wandered since."""
        relays, rate = oscillators["relay"], oscillators["rate"]
        wander = self._wander[relays] * math.sqrt(max(frames, 0))
        later = np.clip(rate + wander * self._random.standard_normal(len(relays)), -self._drift, self._drift)
        self.offset_ns[relays] = oscillators["offset_ns"] + (rate + later) / 2 * (self._frame_ns * frames)
        self.rate[relays] = later
        self._set_the_cabled()

    def oscillators(self, lives: NDArray[np.int64]) -> NDArray[np.void]:
        rows = np.empty(len(self.rate), OSCILLATOR)
        return rows[: _list_oscillators(self.offset_ns, self.rate, lives, rows)]

    def state(self) -> dict[str, NDArray[Any]]:
        random = np.array(json.dumps(self._random.bit_generator.state))
        return {"offset_ns": self.offset_ns, "rate": self.rate, "random": random}

    def restore(self, state: Mapping[str, NDArray[Any]]) -> None:
        self.offset_ns[:], self.rate[:] = state["offset_ns"], state["rate"]
        self._random.bit_generator.state = json.loads(state["random"].item())

    def skip(self, frames: int) -> None:
        for _ in range(SKIP_STEPS):
            self.advance(frames / SKIP_STEPS)

    def advance(self, frames: float = 1) -> None:
        draws, span_ns = self._random.standard_normal(len(self.rate)), float(self._frame_ns * frames)
        _advance(self.offset_ns, self.rate, self._wander, draws, span_ns, math.sqrt(frames), self._drift)


@native_borrowing
def _advance(
    offset_ns: Floats, rate: Floats, wander: Floats, draws: Floats, span_ns: float, root: float, most: float
) -> None:
    for relay in range(len(rate)):
        offset_ns[relay] += rate[relay] * span_ns
        rate[relay] = min(max(rate[relay] + wander[relay] * root * draws[relay], -most), most)


@native_borrowing
def _list_oscillators(
    offset_ns: Floats, rate: Floats, lives: NDArray[np.int64], rows: NDArray[np.void]
) -> int:
    count = 0
    for relay in range(min(len(rate), len(lives))):
        if lives[relay]:
            row, count = rows[count], count + 1
            row["relay"], row["life"] = relay, lives[relay]
            row["offset_ns"], row["rate"] = offset_ns[relay], rate[relay]
    return count
