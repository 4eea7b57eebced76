"""Plays one schedule on real processes, with viewers and outside signals, and writes witness.json."""

import asyncio
import contextlib
import json
import re
import signal
import subprocess
import time
import zlib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import aiohttp
import psutil

from .crowd import KEPT_STREAMS, Viewer, watch
from .launch import COMMAND, Launch, write_inputs
from .schedule import Schedule

POLL_S = 0.05
HUNG_S = 240


def play(
    folder: Path,
    mesh: dict,
    schedule: Schedule,
    crowd: list[Viewer],
    options: list[str],
    captions: Sequence[dict] = (),
) -> None:
    write_inputs(folder, mesh, schedule.header, schedule.events)
    with Launch(folder, "--scenario", "scenario.jsonl", *options) as launch:
        witness = _Witness(launch, mesh)
        asyncio.run(witness.attend(schedule.signals, crowd, captions))
        seen = {
            "exit_code": launch.launcher.poll(),
            "left_behind": launch.left_behind(),
            "status": witness.status_log,
            "signals": witness.signals,
            "captions": witness.captions,
            "dark": witness.dark_log,
            "source_up": witness.source_log,
            "plans": witness.plans,
            "viewers": [vars(viewer) for viewer in crowd if viewer.joined],
        }
    (folder / "witness.json").write_text(json.dumps(seen))


def simulate(folder: Path, mesh: dict, schedule: Schedule) -> None:
    """The scenario alone, on the virtual clock. It has no witness, but repeats exactly."""
    write_inputs(folder, mesh, schedule.header, schedule.events)
    with (folder / "record.log").open("w") as log:
        words = ["simulate", "city.json", "--scenario", "scenario.jsonl", "--out", "record"]
        subprocess.run([COMMAND, *words], cwd=folder, stdout=log, stderr=log, check=False)


def metric(text: str, name: str) -> float | None:
    found = re.search(rf"^lanterncast_{name} (\S+)$", text, re.M)
    return float(found[1]) if found else None


class _Witness:
    def __init__(self, launch, mesh):
        self.launch, self.frames_per_s = launch, 1000 / mesh["radio"]["frame_ms"]
        self.status, self.first_frame = {}, None
        self.status_log, self.signals = [], []  # (wall time, ready, frame, epoch); what was sent to whom
        self.captions = []  # the lines that were sent, each with its wall time
        self.dark_log = []  # (page, frame, the dark access points that it showed)
        self.source_log = []  # (frame, lanterncast_source_up)
        self.plans = {}  # each epoch's checksum when its file first appeared

    async def attend(self, signals, crowd, captions):
        connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
        async with aiohttp.ClientSession(self.launch.url, connector=connector, timeout=timeout) as http:
            tasks = [asyncio.create_task(self._send(order)) for order in signals]
            tasks += [asyncio.create_task(self._caption(http, line)) for line in captions]
            tasks += [asyncio.create_task(self._view(http, *numbered)) for numbered in enumerate(crowd)]
            tasks.append(asyncio.create_task(self._count_processes()))
            tasks.append(asyncio.create_task(self._scrape(http)))
            await self._poll(http)
            for task in tasks:
                task.cancel()
            for outcome in await asyncio.gather(*tasks, return_exceptions=True):
                if isinstance(outcome, Exception):
                    raise outcome

    async def _poll(self, http):
        moved = time.monotonic()
        while self.launch.launcher.poll() is None and time.monotonic() - moved < HUNG_S:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with http.get("/status", timeout=aiohttp.ClientTimeout(total=10)) as response:
                    status = await response.json()
                if status["frame"] != self.status.get("frame"):
                    moved = time.monotonic()
                    self.status_log.append((moved, status["ready"], status["frame"], status["epoch"]))
                    self.dark_log.append(("status", status["frame"], status.get("dark_access_points")))
                if status["ready"] and self.first_frame is None:
                    self.first_frame = status.get("first_frame", status["frame"])
                self.status = status
                self._note_plans()
            await asyncio.sleep(POLL_S)

    async def _scrape(self, http):
        await self._until(0)
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with http.get("/metrics") as response:
                    text = await response.text()
                self.dark_log.append(("metrics", self.status["frame"], metric(text, "access_points_dark")))
                self.source_log.append((self.status["frame"], metric(text, "source_up")))
            await asyncio.sleep(1)

    def _note_plans(self):
        for path in self.launch.record.glob("epochs/*.json"):
            if path.name not in self.plans:
                with contextlib.suppress(json.JSONDecodeError):  # it is still being written
                    json.loads(text := path.read_bytes())
                    self.plans[path.name] = zlib.crc32(text)

    async def _count_processes(self):
        await self._until(0)
        while True:
            await asyncio.to_thread(self.launch.descendants)
            await asyncio.sleep(5)

    async def _until(self, at_s):
        while self.first_frame is None or self.status["frame"] < self.first_frame + at_s * self.frames_per_s:
            await asyncio.sleep(POLL_S)

    async def _view(self, http, number, viewer):
        await self._until(viewer.join_s)
        keep_as = self.launch.record.with_name(f"viewer-{number}.webm") if number < KEPT_STREAMS else None
        watching = asyncio.create_task(watch(http, viewer, keep_as))
        try:
            await self._until(viewer.leave_s)
        finally:
            watching.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await watching

    async def _caption(self, http, line):
        await self._until(line["at"])
        self.captions.append({"wall": time.monotonic(), "text": line["text"]})
        with contextlib.suppress(aiohttp.ClientError):
            (await http.post("/captions", json={"text": line["text"]})).release()

    async def _send(self, order):
        await self._until(order["at"])
        name = self._name(order["target"])
        process = await asyncio.to_thread(self.launch.node, name)
        if process is None:  # the scenario got there first
            return
        self._signal(process, name, order["signal"])
        if "for_s" in order:
            await asyncio.sleep(order["for_s"])
            self._signal(process, name, "SIGCONT")

    def _signal(self, process, name, signal_name):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal.Signals[signal_name])
            self.signals.append({"wall": time.monotonic(), "signal": signal_name, "node": name})

    def _name(self, target):
        if target == "leader":
            return f"controller {self.status.get('leader') or 0}"
        if target == "active":
            return "head-end 1" if self.status.get("active_head_end") else "head-end"
        if target == "sender":
            plan = json.loads((self.launch.record / "epochs" / f"{self.status['epoch']}.json").read_text())
            children = Counter(row["parent"] for row in plan["relays"].values() if row["parent"])
            busiest = [relay for relay, _ in children.most_common(4)]
            return f"relay {busiest[len(self.signals) % len(busiest)]}"
        return target
