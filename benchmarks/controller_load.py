"""What a large city costs its controllers, measured without the city.

    python -m benchmarks.controller_load keep MESH SCENARIO FILE    # simulates, and keeps the reports
    python -m benchmarks.controller_load play MESH FILE [--controllers 5] [--seconds 25] [--kill-at 12]

`play` starts real controllers with their store and planners, and sends them those reports in real time, each
on its gateway's own cable. The reports take no notice of the plans, so only costs and delays mean anything.
"""

import argparse
import asyncio
import mmap
import os
import signal
import socket
import struct
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.store_rig import Rig
from lanterncast.cli.main import main as lanterncast
from lanterncast.emulator.simulation.controllers import Controllers
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.controller import process
from lanterncast.nodes.controller.effects import SwapStore
from lanterncast.nodes.controller.planner_worker import PlannerWorker
from lanterncast.nodes.controller.store.store import Store
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    HEAD_END,
    STATUS_EVERY_FRAMES,
    Alarm,
    Committed,
    HeadEndStatus,
    Heartbeat,
    Report,
)
from lanterncast.protocol.net.cables import Cables
from lanterncast.protocol.net.clocks import CableFilter
from lanterncast.protocol.net.config import LOOPBACK, Address, ControllerPlace, Settings
from lanterncast.protocol.net.connections import bind, dial
from lanterncast.protocol.net.processes import fork
from lanterncast.protocol.net.reporting import report_through
from lanterncast.protocol.net.transport import Deframer, packed
from lanterncast.protocol.net.watermark import Watermark

FRAME_S = 0.01
WARM_FRAMES = 400
"""The reports of a launch are not counted."""


class SharedClock:
    """It stays at frame 0 until it is started, in every process that has it."""

    def __init__(self) -> None:
        self._began = mmap.mmap(-1, 8)

    def start(self) -> None:
        struct.pack_into("d", self._began, 0, time.monotonic())

    @property
    def frame(self) -> int:
        (began_s,) = struct.unpack_from("d", self._began)
        return int((time.monotonic() - began_s) / FRAME_S) if began_s else 0

    async def frames(self):
        frame = 0
        while True:
            (began_s,) = struct.unpack_from("d", self._began)
            frame += bool(began_s)
            await asyncio.sleep(began_s + frame * FRAME_S - time.monotonic() if began_s else FRAME_S)
            yield frame

    def admits(self, message: object) -> bool:
        return True


def keep(args: argparse.Namespace) -> int:
    broadcast = Controllers.broadcast
    with args.file.open("wb") as kept, tempfile.TemporaryDirectory() as scratch:

        def keeping(controllers, message, sender=None):
            if isinstance(message, Report):
                kept.write(packed(message))
            broadcast(controllers, message, sender)

        Controllers.broadcast = keeping
        sys.argv[1:] = map(str, ["simulate", args.mesh, "--scenario", args.scenario, "--out", f"{scratch}/r"])
        return lanterncast()


def note_durations(owner: type, name: str, kind_of, clock: SharedClock, notes: Path) -> None:
    function = getattr(owner, name)

    def note(subject, began_s):
        if clock.frame > WARM_FRAMES and (kind := kind_of(subject)):
            with notes.open("a") as lines:
                print(kind, time.monotonic() - began_s, file=lines)

    def plain(self, subject):
        began_s, result = time.monotonic(), function(self, subject)
        note(subject, began_s)
        return result

    async def awaited(self, subject):
        began_s, result = time.monotonic(), await function(self, subject)
        note(subject, began_s)
        return result

    setattr(owner, name, awaited if asyncio.iscoroutinefunction(function) else plain)


async def feed(args: argparse.Namespace, rig: Rig, clock: SharedClock, pids: list[int], gateways) -> None:
    """Stands in for the head-end and the gateways."""
    by_frame, decode = defaultdict(list), msgspec.msgpack.Decoder(Report).decode
    for report in map(decode, Deframer().feed(args.file.read_bytes())):
        by_frame[report.frame].append((report.gateway, packed(msgspec.structs.replace(report, epoch=0))))
    epoch, terms, alarms = 0, {}, set()

    def hear(message):
        nonlocal epoch
        if isinstance(message, Committed):
            epoch = max(epoch, message.commit.plan.epoch)
        elif isinstance(message, Heartbeat):
            terms[message.term] = message.controller
        elif isinstance(message, Alarm) and message.rescue:
            alarms.add(message.frame)

    cables, cluster = Cables(rig.cluster, HEAD_END, 0, hear), rig.cluster
    rig.start_head_end()
    carrying = asyncio.create_task(cables.run())
    lines: dict[int, list[socket.socket]] = {
        g: [
            await dial(c.cable, cluster.secret, cluster.caller_name(f"gateway {g}"))
            for c in cluster.controllers
        ]
        for g in gateways
    }
    while not epoch:
        cables.send(CONTROLLER, HeadEndStatus(1, 0, 0))
        await asyncio.sleep(STATUS_EVERY_FRAMES * FRAME_S)
    clock.start()
    print("playing to the controllers", *pids, flush=True)
    last_frame, spent_s = min(max(by_frame), WARM_FRAMES + round(args.seconds / FRAME_S)), {}
    async for frame in clock.frames():
        for gateway, data in by_frame[frame]:
            for line in lines[gateway]:
                with suppress(OSError):
                    line.send(data)
        if frame % STATUS_EVERY_FRAMES == 0:
            cables.send(CONTROLLER, HeadEndStatus(1, epoch, 0, running_epoch=epoch))
        if frame == WARM_FRAMES:
            spent_s, first_term = {pid: sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids}, max(terms)
        if args.kill_at and frame == WARM_FRAMES + round(args.kill_at / FRAME_S):
            del spent_s[leader := pids[terms[max(terms)]]]
            os.killpg(leader, signal.SIGKILL)
        if frame >= last_frame:
            break
    carrying.cancel()
    seconds = (last_frame - WARM_FRAMES) * FRAME_S
    cores = ((sum(psutil.Process(pid).cpu_times()[:2]) - then_s) / seconds for pid, then_s in spent_s.items())
    print("Cores of each controller:", *(f"{each:.2f}" for each in cores))
    print(f"New leaders: {max(terms) - first_term}; frames with a call for the rescue: {len(alarms)}")


def play(args: argparse.Namespace) -> int:
    mesh, clock = load_mesh(args.mesh), SharedClock()
    process.preload(mesh)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        rig, notes = Rig(Path(scratch), args.controllers), Path(scratch) / "notes"
        held = [bind(Address(LOOPBACK, 0)) for _ in range(args.controllers + 1)]
        *ports, head_end = (each.getsockname()[1] for each in held)
        stores = (place.store_port for place in rig.cluster.controllers)
        rig.cluster = msgspec.structs.replace(
            rig.cluster,
            head_end=Address(LOOPBACK, head_end),
            controllers=tuple(map(partial(ControllerPlace, LOOPBACK), ports, stores)),
            settings=Settings(first_plan_seconds=2),
        )
        note_durations(
            Store, "perform", lambda asked: isinstance(asked, SwapStore) and "commit", clock, notes
        )
        note_durations(PlannerWorker, "_outcome", lambda job: job.kind, clock, notes)

        def controller(index):
            report_through(None)
            setting = rig.cluster, mesh, index, rig.disk(index), Watermark(), clock, CableFilter()
            asyncio.run(process.run_controller(*setting))

        pids = [fork(f"controller {index}", partial(controller, index), held[-1]) for index in rig.all]
        try:
            asyncio.run(feed(args, rig, clock, pids, mesh.gateways))
        finally:
            for pid in pids:
                os.killpg(pid, signal.SIGKILL)
        durations = defaultdict(list)
        for kind, seconds in map(str.split, notes.read_text().splitlines()):
            durations[kind].append(1000 * float(seconds))
    for kind, ms in sorted(durations.items()):
        print(f"{len(ms):4} of {kind}, ms: typically {np.median(ms):.0f}, at most {max(ms):.0f}")
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    keeping, playing = verbs.add_parser("keep"), verbs.add_parser("play")
    for name in ("mesh", "scenario", "file"):
        keeping.add_argument(name, type=Path)
    for name in ("mesh", "file"):
        playing.add_argument(name, type=Path)
    playing.add_argument("--controllers", type=int, default=5)
    playing.add_argument("--seconds", type=float, default=25)
    playing.add_argument("--kill-at", type=float, help="the leader dies after so many of those seconds")
    keeping.set_defaults(run=keep)
    playing.set_defaults(run=play)
    args = parser.parse_args()
    return args.run(args)


if __name__ == "__main__":
    sys.exit(main())
