"""Simulates each way of losing the active head-end, and says for how long pictures stop at the relays.

    python -m benchmarks.takeovers MESH [--seeds 5] [--first-seed 1]

The freeze is the longest time between two pictures that any relay hands its viewers. `none` shows what
its naps alone cause. Exits 1 if a promise is broken, or a freeze is over its limit.
"""

import argparse
import random
import sys
import tempfile
from functools import partial
from pathlib import Path

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import Scenario
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit
from lanterncast.video.stream.picture import DELAY_S
from lanterncast.video.stream.reassembly import WholePicture

PLANNED_S, UNPLANNED_S = 0.5, 1.5
WATCH_S = 4 + DELAY_S
WAYS = ("none", "hand_over", "kill", "pause", "isolate", "cut")
UNDO = {"kill": "restart", "pause": "resume", "isolate": "rejoin"}


class Freezes:
    """Watches at every relay that has an access point."""

    def __init__(self, city: Simulation) -> None:
        self._city, self._longest_frames = city, 0
        self._last: dict[int, tuple[int, int]] = {}
        for index, points in enumerate(city.mesh.access_points_at):
            if points and (relay := city.relay(index)):
                relay.pictures.on_picture = partial(self._see, index)

    def take_longest_s(self) -> float:
        """Since the last call. One that is still going on counts too."""
        frames = max([self._longest_frames, *(self._city.frame - frame for frame, _ in self._last.values())])
        self._longest_frames = 0
        return frames * self._city.mesh.radio.frame_ms / 1000

    def _see(self, index: int, picture: WholePicture) -> None:
        frame, number = self._last.get(index, (self._city.frame, -1))
        if picture.number > number:
            self._longest_frames = max(self._longest_frames, self._city.frame - frame)
            self._last[index] = self._city.frame, picture.number


def lose_the_active_one(city: Simulation, way: str) -> None:
    if way == "cut":
        gateways = (city.mesh.relays[relay].id for relay in city.mesh.gateways)
        city.do("cut", cables=[[city.head_ends.active, gateway] for gateway in gateways])
    elif way != "none":
        city.do(way, head_end=way in UNDO)  # type: ignore[arg-type]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mesh", type=Path)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=1)
    args = parser.parse_args()
    mesh, ok, rescues = load_mesh(args.mesh), True, 0
    freezes: dict[str, list[float]] = {way: [] for way in WAYS}
    for seed in range(args.first_seed, args.first_seed + args.seeds):
        with tempfile.TemporaryDirectory() as folder:
            with RecordWriter(folder, mesh, mode="simulate") as record:
                city = Simulation(mesh, Scenario(3600, seed, head_ends=2), record)
                city.warm_up()
                watch, chance = Freezes(city), random.Random(seed)
                for way in WAYS:
                    city.wait(2 + chance.random())
                    watch.take_longest_s()
                    lose_the_active_one(city, way)
                    city.wait(WATCH_S)
                    freezes[way].append(watch.take_longest_s())
                    city.do("mend", cables=["all"])
                    city.do(UNDO.get(way, "rejoin"), head_end=True)  # type: ignore[arg-type]
                city.finish()
            report, rescues = run_audit(Path(folder)), rescues + len(city.rescues)
        ok &= report.all_kept
        print(f"seed {seed}: {[str(breach) for breach in report.breaches] or 'no breach'}", flush=True)
    for way, seconds in freezes.items():
        print(f"{way:>9}: from {min(seconds):.2f} to {max(seconds):.2f} s")
        ok &= max(seconds) <= (PLANNED_S if way in WAYS[:2] else UNPLANNED_S)
    print(f"{rescues} rescues")
    return int(not ok)


if __name__ == "__main__":
    sys.exit(main())
