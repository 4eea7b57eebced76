"""Runs a mesh and a scenario with real processes, and prints the audit with what the run cost.

    python -m benchmarks.festival                                   # lantern-bay's festival
    python -m benchmarks.festival --mesh MESH --scenario FILE       # any other
    python -m benchmarks.festival --relays 1000 --seconds 1800      # a generated city and festival
    python -m benchmarks.festival --watched 2400                    # with real viewers; see watchers.py
    python -m benchmarks.festival --probes FOLDER                   # with where the time goes

Other options go to `lanterncast run`. Cores are CPU seconds for each second of air time while the run counts,
which is what real time takes even if this run was slower. It exits 1 unless every promise is kept.
"""

import argparse
import json
import math
import os
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.model.scenario import load_scenario, scenario_jsonl
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.scenarios import generate_scenario

CITIES = Path(__file__).parent / "cities"
CPU_EVERY_S = 2
MEMORY_SAMPLES = 6
RELAYS_SAMPLED = 50
"""Only this many relays' PSS is read, and the rest are estimated."""


class Meter:
    """CPU time and memory of a process tree, by role."""

    def __init__(self, root: psutil.Process) -> None:
        self._root = root
        self._first_s: dict[int, np.ndarray] | None = None
        self._spent_s: dict[int, tuple[str, np.ndarray]] = {}
        """By process: its role, and its seconds of computing, in the kernel, and waiting for a core."""
        self._first_disk_s = self._disk_s = _stalled_on_disk_s()
        self._roles: dict[str, list[psutil.Process]] = {}
        self._began_s = self._ended_s = self._sampled_s = 0.0
        self.stretches: list[tuple[float, float, list[tuple[str, float]]]] = []
        """Between two samples: the factor, the air's time, and each process's role and cores."""
        self.pss_mb: list[tuple[float, Counter[str]]] = []

    def sample_cpu(self, air_s: float) -> None:
        self._roles, before, now_s = {}, dict(self._spent_s), time.monotonic()
        for process in [self._root, *self._root.children(recursive=True)]:
            with suppress(psutil.Error, OSError), process.oneshot():
                role = "conductor" if process == self._root else _role(process)
                queued_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
                self._spent_s[process.pid] = role, np.array([*process.cpu_times()[:2], queued_ns / 1e9])
                self._roles.setdefault(role, []).append(process)
        if before:
            wall_s = now_s - self._sampled_s
            used = [
                (role, sum((spent_s - before.get(pid, (role, 0))[1])[:2]) / wall_s)
                for pid, (role, spent_s) in self._spent_s.items()
            ]
            self.stretches.append(((air_s - self._ended_s) / wall_s, air_s, used))
        self._ended_s, self._sampled_s, self._disk_s = air_s, now_s, _stalled_on_disk_s()
        if self._first_s is None:
            self._first_s = {pid: spent_s for pid, (_, spent_s) in self._spent_s.items()}
            self._began_s = self._ended_s

    def sample_memory(self) -> None:
        found: Counter[str] = Counter()
        for role, processes in self._roles.items():
            sizes = []
            for process in processes[:: max(len(processes) // RELAYS_SAMPLED, 1)]:
                with suppress(psutil.Error):
                    sizes.append(process.memory_full_info().pss / 1e6)
            found[role] = round(sum(sizes) / max(len(sizes), 1) * len(processes))
        self.pss_mb.append((self._ended_s - self._began_s, found))

    def cores(self) -> dict[str, np.ndarray]:
        """By role: those that computed, those in the kernel, and those that it waited for."""
        used_s: dict[str, np.ndarray] = {}
        for pid, (role, spent_s) in self._spent_s.items():
            used_s[role] = used_s.get(role, 0) + spent_s - (self._first_s or {}).get(pid, 0)
        return {role: each_s / max(self._ended_s - self._began_s, 1e-9) for role, each_s in used_s.items()}

    @property
    def disk_s(self) -> float:
        return self._disk_s - self._first_disk_s


def _stalled_on_disk_s() -> float:
    """For which any process of this machine has waited for a disk."""
    with suppress(OSError):
        return int(Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")) / 1e6
    return math.nan


def _by_role(used: list[tuple[str, float]]) -> str:
    """With the busiest process of each, since one that fills its core holds the air up."""
    roles: dict[str, list[float]] = {}
    for role, cores in used:
        roles.setdefault(role, []).append(cores)
    return ", ".join(
        f"{role} {sum(each):.1f} ({max(each):.2f})" for role, each in roles.items() if sum(each) > 0.1
    )


def _role(process: psutil.Process) -> str:
    if (name := process.name()).startswith("controller") and process.parent().name() == name:
        return "planner"
    if name.startswith("lc "):
        kind = name[3:].partition(":")[0]
        return kind if kind in ("shard", "hub", "recorder", "viewers", "front", "watch") else "keeper"
    return name.split()[0]


def _status(port: int, waits_s: list[float]) -> dict:
    """Notes how long each answer of a run that counts took. A slow one is waited for, and so shows."""
    asked_s = time.monotonic()
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/status", timeout=60) as answer:
            status = json.load(answer)
    except OSError:
        return {}
    waits_s += [time.monotonic() - asked_s] * status["ready"]
    return status


def _inputs(args: argparse.Namespace, folder: Path) -> tuple[Path, Path]:
    mesh_path, scenario_path = args.mesh, args.scenario
    if args.relays:
        mesh_path = folder / "city.json"
        mesh_path.write_bytes(mesh_json(generate_city(args.relays, seed=args.seed)))
    if args.relays or args.seconds:
        scenario_path = folder / "festival.jsonl"
        scenario = generate_scenario(load_mesh(mesh_path), "festival", args.seconds or 60, args.seed)
        scenario_path.write_bytes(scenario_jsonl(scenario))
    return mesh_path, scenario_path


def _start_watchers(mesh: Path, scenario: Path, record: Path, port: int, places: int) -> psutil.Popen:
    words = [*(path.resolve() for path in (mesh, scenario, record)), f"http://127.0.0.1:{port}", places]
    command = [sys.executable, "-m", "benchmarks.watchers", *map(str, words)]
    return psutil.Popen(command, stdin=subprocess.PIPE, cwd=CITIES.parents[1])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--mesh", type=Path, default=CITIES / "lantern-bay.json")
    parser.add_argument("--scenario", type=Path, default=CITIES / "lantern-bay.festival.jsonl")
    parser.add_argument("--relays", type=int, help="generate a city of this size")
    parser.add_argument("--seconds", type=float, help="generate a festival of this length")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--out", type=Path, help="keep the record here")
    parser.add_argument(
        "--cores", type=int, help="pin the run, but not this meter or the viewers, to so many"
    )
    parser.add_argument("--watched", type=int, help="put a real viewer at so many access points")
    parser.add_argument("--pss", action="store_true", help="read each role's memory, which holds up the air")
    parser.add_argument("--probes", type=Path, help="say where the time goes, from notes in this new folder")
    args, run_options = parser.parse_known_args()

    with tempfile.TemporaryDirectory() as scratch, socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        port, out = held.getsockname()[1], args.out or Path(scratch) / "record"
        mesh_path, scenario_path = _inputs(args, Path(scratch))
        mesh = load_mesh(mesh_path)
        seconds = load_scenario(scenario_path, mesh).seconds
        command = ["run", mesh_path, "--scenario", scenario_path, "--out", out, "--port", port, *run_options]

        launched_s = time.monotonic()
        free = least_free = psutil.virtual_memory().available
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: args.cores]))
        if args.probes:
            args.probes.mkdir()
        program = ["-P", CITIES.with_name("probes.py"), args.probes] if args.probes else ["-m", "lanterncast"]
        run = psutil.Popen(["taskset", "-c", cores, sys.executable, *map(str, [*program, *command])])
        watchers = args.watched and _start_watchers(mesh_path, scenario_path, out, port, args.watched)
        if watchers and args.cores and (others := sorted(os.sched_getaffinity(0))[args.cores :]):
            watchers.cpu_affinity(others)
        waits_s: list[float] = []
        while run.poll() is None and not (status := _status(port, waits_s)).get("ready"):
            time.sleep(0.1)
        ready_s = time.monotonic() - launched_s
        if run.poll() is not None:
            if watchers:
                for process in [*watchers.children(), watchers]:
                    process.kill()
            return run.returncode

        meter, first_frame, counted = Meter(run), status["first_frame"], mesh.radio.frames(seconds)
        while (frames := _status(port, waits_s).get("frame", math.inf) - first_frame) < counted:
            air_s = frames * mesh.radio.frame_ms / 1000
            meter.sample_cpu(air_s)
            least_free = min(least_free, psutil.virtual_memory().available)
            if args.pss and air_s / seconds * MEMORY_SAMPLES >= len(meter.pss_mb) + 0.5:
                meter.sample_memory()
            with suppress(subprocess.TimeoutExpired, psutil.TimeoutExpired):
                run.wait(CPU_EVERY_S)
        exit_code = run.wait()
        if not exit_code and json.loads((out / "report.json").read_text())["not_shown"]:
            exit_code = 1
        if watchers:
            watchers.communicate()
            exit_code = exit_code or watchers.returncode
        record_mb = sum(path.stat().st_size for path in out.rglob("*")) / 1e6

    cores = {role: each[0] + each[1] for role, each in meter.cores().items()}
    print(f"\n{'Launch to ready':<28}{ready_s:.1f} s")
    print(f"{'/status':<28}{np.median(waits_s):.2f} s typically, and {max(waits_s):.2f} s at worst")
    print(f"{'Cores':<28}{sum(cores.values()):.2f}:", ", ".join(f"{r} {n:.2f}" for r, n in cores.items()))
    for factor, air_s, used in sorted(meter.stretches)[:2]:
        print(f"{f'Factor {factor:.2f} before {air_s:.0f} s':<28}{_by_role(used)}")
    for at_s, sizes in sorted(meter.pss_mb, key=lambda sample: sample[1].total())[-1:]:
        print(
            f"{f'Most PSS, after {at_s:.0f} s':<28}{sizes.total()} MB:",
            ", ".join(f"{r} {n}" for r, n in sizes.items()),
        )
    print(f"{'Machine memory taken':<28}{(free - least_free) / 1e6:.0f} MB")
    print(f"{'Record':<28}{record_mb:.0f} MB")
    print(f"{'Load average at the end':<28}{psutil.getloadavg()[0]:.1f} on {psutil.cpu_count()} cores")
    if args.probes:
        parts = (f"{role} {a:.1f}+{b:.1f}+{c:.1f}" for role, (a, b, c) in meter.cores().items() if a > 0.1)
        print("Cores computing + in the kernel + waited for:", ", ".join(parts))
        print(f"Some process waited for a disk for {meter.disk_s:.1f} s")
        sys.stdout.flush()
        subprocess.run([sys.executable, "-P", CITIES.with_name("time_spent.py"), args.probes], check=False)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
