"""The `lanterncast` command, with probes that note when each of its processes does what.

    python -m benchmarks.probes FOLDER run MESH ...

Each process writes lines to a file of its own in FOLDER, which `benchmarks.time_spent` reads. A probe goes
into a module as that is imported, so no process loads more than it would have.
"""

import functools
import inspect
import os
import sys
import time
from importlib.machinery import PathFinder
from pathlib import Path

PROBES = {
    "emulator.air.hub": [("Hub._begin", "begin", lambda hub, *_: hub._frame)],
    "emulator.air.waits": [("Waits._note", "wait", lambda _, who, waited_s: f"{waited_s:.6f} {who}")],
    "emulator.air.shard": [
        ("Shard.attach", "attach", lambda _, name, __: name),
        ("Shard._play", "play", lambda shard, *_: shard.air.frame),
    ],
    "emulator.air.air": [("Air.compact", "batch", lambda air, orders: f"{air._order_frame} {len(orders)}")],
    "emulator.cluster.live_run": [("LiveRun._begin_frame", "conduct", lambda _, began: began.frame)],
    "emulator.cluster.conductor": [("Conductor._count", "count", lambda _, first_frame: first_frame)],
    "nodes.head_end.process": [("_Shell._play", "tick", lambda _, frame: frame)],
    "nodes.controller.process": [
        ("_Shell._isolate", "follow", lambda shell, _: getattr(shell, "_frame", None)),
        ("_Shell._perform", "beat", lambda _, frame, effect: f"{frame} {type(effect).__name__}"),
        ("_Shell._announce", "lead", lambda shell, term: term if term != shell._announced_term else None),
    ],
    "nodes.controller.planner_worker": [("PlannerWorker._outcome", "plan", lambda _, job: job.kind)],
    "nodes.controller.store.store": [("Store.perform", "store", lambda _, request: type(request).__name__)],
    "cli.cluster_options": [("audit_and_report", "audit", lambda *_: "")],
}
"""By module: a function, the name of its lines, and what they say of its arguments. None writes no line."""


EACH_FRAME, EVERY_S = {"begin", "wait", "play", "batch", "conduct", "tick", "follow", "beat"}, 0.1
"""Lines of these kinds are written only so often, since writing each took a tenth of a shard's time."""


class _Notes:
    def __init__(self, folder: Path, pid: int) -> None:
        name = Path("/proc/self/comm").read_text().strip()
        self._file = os.open(folder / f"{name}.{pid}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self._lines, self._due_s = [], 0.0

    def add(self, kind: str, began_s: float, cpu_s: float, subject: object) -> None:
        self._lines.append(
            f"{kind}\t{began_s:.6f}\t{(now_s := time.monotonic()):.6f}\t{cpu_s:.6f}\t{subject}\n"
        )
        if kind not in EACH_FRAME or now_s > self._due_s:
            os.write(self._file, "".join(self._lines).encode())
            self._lines, self._due_s = [], now_s + EVERY_S


_notes_of = functools.cache(_Notes)


def _probed(function, kind, describe, folder):
    cpu_time = time.thread_time if kind == "play" else float

    def note(subject, began_s, cpu_s):
        if subject is not None:
            _notes_of(folder, os.getpid()).add(kind, began_s, cpu_time() - cpu_s, subject)

    def plain(*arguments, **options):
        before = describe(*arguments), time.monotonic(), cpu_time()
        result = function(*arguments, **options)
        note(*before)
        return result

    async def awaited(*arguments, **options):
        before = describe(*arguments), time.monotonic(), cpu_time()
        result = await function(*arguments, **options)
        note(*before)
        return result

    return awaited if inspect.iscoroutinefunction(function) else plain


class _Prober:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def find_spec(self, name, path, target=None):
        if not (probes := PROBES.get(name.removeprefix("lanterncast."))):
            return None
        spec = PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module

        def exec_module(module):
            execute(module)
            for place, kind, describe in probes:
                *owners, function = place.split(".")
                owner = functools.reduce(getattr, owners, module)
                setattr(owner, function, _probed(getattr(owner, function), kind, describe, self._folder))

        spec.loader.exec_module = exec_module
        return spec


def main() -> int:
    folder = Path(sys.argv.pop(1))
    _notes_of(folder, os.getpid()).add("launch", time.monotonic(), 0, "")
    sys.meta_path.insert(0, _Prober(folder))
    from lanterncast.cli.main import main

    return main()


if __name__ == "__main__":
    sys.exit(main())
