"""Viewers and an operator, who note all that they send and get back, by their own clock."""

import asyncio
import json
import os
import random
import subprocess
import sys
import time
from contextlib import suppress
from itertools import count
from pathlib import Path

import aiohttp

from ..crowd import WebmReader
from .network import PAGE, PORT, ROOFS, Network, address

RETRY_S, SILENCE_S, KEPT_BYTES = 0.1, 2, 1 << 20
FAILURES = aiohttp.ClientError, OSError, TimeoutError


class Clients:
    def __init__(self, network: Network, http: aiohttp.ClientSession, seed: int):
        self._network, self._http, self._dice = network, http, random.Random(f"clients {seed}")
        self.status = {}
        self.viewers = []  # roof, layers, door, stays, and connections with their pictures and texts
        self.orders = []  # what was asked, `sent`, `answered`, `code` and `said`
        self.readings = []  # (sent, answered, /status)
        self.boards = []  # (sent, answered, roof, its /notices)
        self.counters = []  # (time, bytes by way)
        self.cpu = []  # (time, the longest that this process was late, idle and stolen core-seconds)

    async def watch(self, roof: str, layers: int, door: str, stay_s: float | None = None) -> None:
        """Reconnects as a player would. One that is told nothing for 2 s opens a connection to find out."""
        viewer = {"roof": roof, "layers": layers, "door": door, "stays": not stay_s, "connections": []}
        self.viewers.append(viewer := viewer | {"joined": time.time()})
        url = f"http://{address(roof)}:{PORT}/{door}/at-{roof}?layers={layers}"
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(stay_s):
                    while True:
                        seen = {"opened": time.time(), "pictures": [], "texts": [], "kept": bytearray()}
                        with suppress(*FAILURES):
                            await (self._read_socket if door == "socket" else self._read)(url, viewer, seen)
                        seen["closed"] = time.time()
                        await asyncio.sleep(RETRY_S)
        finally:
            viewer["left"] = time.time()

    async def _read(self, url, viewer, seen):
        async with self._http.get(url, raise_for_status=True) as answer:
            viewer["connections"].append(seen)
            reader = WebmReader()
            async for data in answer.content.iter_any():
                seen["pictures"] += [(time.time(), *block, 0) for block in reader.feed(data)]
                if viewer["stays"] and len(seen["kept"]) < KEPT_BYTES:
                    seen["kept"] += data
                    seen["whole"] = reader.bytes_to_last_block

    async def _read_socket(self, url, viewer, seen):
        async with self._http.ws_connect(url + "&text=1", max_msg_size=0) as socket:
            viewer["connections"].append(seen)
            reader = WebmReader()
            async for message in socket:
                if isinstance(data := message.data, str):
                    if "wants" not in (text := json.loads(data)) or len(
                        text.keys() & {"notices", "captions"}
                    ):
                        seen["texts"].append((time.time(), text))
                elif isinstance(data, bytes) and data[0] < 254:
                    seen["pictures"] += [(time.time(), *block, data[0]) for block in reader.feed(data[1:])]

    async def come_and_go(self) -> None:
        """Half of these viewers go to one roof."""
        while True:
            roof = self._dice.choice([*ROOFS[:-1], *["quay"] * 10])
            door = self._dice.choice(["watch", "socket"])
            await self.watch(roof, self._dice.randint(1, 5), door, self._dice.uniform(0.5, 12))

    async def post(self, ask: dict, path: str = "/actions") -> dict:
        self.orders.append(order := {"ask": ask, "path": path, "sent": time.time(), "code": None})
        try:
            async with self._http.post(PAGE + path, json=ask, timeout=aiohttp.ClientTimeout(20)) as answer:
                order |= {"said": await answer.text(), "code": answer.status}
        except FAILURES as error:
            order["said"] = type(error).__name__
        order["answered"] = time.time()
        return order

    async def command(self, name: str, *words: object) -> dict:
        self.orders.append(order := {"words": [name, *map(str, words)], "sent": time.time(), "code": None})
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "lanterncast", name, f"--url={PAGE}", *order["words"][1:]),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        said = (await process.communicate())[0].decode()
        order |= {"said": said, "code": process.returncode, "answered": time.time()}
        return order

    async def announce(self) -> None:
        """Keeps replacing the notice for everywhere and those for two places, and now and then ends them."""
        for number in count():
            await asyncio.sleep(self._dice.uniform(4, 14))
            where = self._dice.choice([{}, {}, {"aps": ["at-leaf"]}, {"aps": ["at-quay"]}])
            text = {"en": f"Notice {number} <b>&", "es": f"Aviso nº {number}"}
            text = {} if self._dice.random() < 0.2 else text
            await self.post(
                {"do": "notice", "text": text, "seconds": self._dice.choice([12, 600, 600])} | where
            )

    async def caption(self) -> None:
        for number in count():
            await asyncio.sleep(self._dice.uniform(1, 2))
            await self.post({"text": {"en": f"Line {number}"}, "seconds": 5}, "/captions")

    async def read_status(self) -> None:
        while True:
            if (got := await self._get(PAGE + "/status")) and "frame" in got[2]:
                self.readings.append(got)
            self.status = got[2] if got else {}
            await asyncio.sleep(0.25)

    async def read_board(self, roof: str) -> None:
        while True:
            if got := await self._get(f"http://{address(roof)}:{PORT}/notices/at-{roof}", True):
                self.boards.append((*got[:2], roof, got[2]))
            await asyncio.sleep(0.5)

    async def _get(self, url, needs_200=False):
        sent, patience = time.time(), aiohttp.ClientTimeout(SILENCE_S)
        with suppress(*FAILURES):
            async with self._http.get(url, timeout=patience, raise_for_status=needs_200) as answer:
                body = await answer.json()
                return sent, time.time(), body

    async def count_bytes(self) -> None:
        while True:
            sent = await self._network.sent_bytes()
            self.counters.append((time.time(), sent))
            await asyncio.sleep(1)

    async def feel_the_cpu(self) -> None:
        """So that a breach can be told from a machine that had no time to keep the promise."""
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        while True:
            late_s = 0
            for _ in range(10):
                before = time.time()
                await asyncio.sleep(0.025)
                late_s = max(late_s, time.time() - before - 0.025)
            rows = [
                row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores
            ]
            idle, stolen = (sum(int(row[at]) for row in rows) / 100 for at in (4, 8))
            self.cpu.append((time.time(), late_s, idle, stolen))
