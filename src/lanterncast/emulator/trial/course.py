"""The course of a trial, inside its `enclosure`: light the mesh, play, drain a relay and kill one."""

import asyncio
import logging
import os
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import chain
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Any, NoReturn
from urllib.parse import quote

import aiohttp
import msgspec
from msgspec import Struct

from lanterncast.emulator.trial.capture import Capture, Overlaps, ending_together, find_overlaps
from lanterncast.emulator.trial.namespaces import end_with_outside, run_enclosed
from lanterncast.emulator.trial.nodes import PAGE_PORT, PROGRAM, Nodes
from lanterncast.emulator.trial.player import Player
from lanterncast.emulator.trial.wiring import AIR, Wiring
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.store.reader import committed
from lanterncast.nodes.standalone.cabled import CabledNodes
from lanterncast.nodes.standalone.network import NETWORK_FILE, Network, load
from lanterncast.nodes.standalone.setup import with_radios
from lanterncast.protocol.net.config import LOOPBACK, MESH_FILE
from lanterncast.protocol.net.processes import first_of

CAPTURE_FILE, SENT_FILE = "air.pcap", "sent.pcap"
PLANNED_FILE = "planned.json"
"""A mesh with roofs that are yet to be added. If the folder has one, its machines are wired too."""
PATIENCE_S, LAUNCH_S = 30, 150
LOOK_S = 0.25

log = logging.getLogger("lanterncast.emulator.trial")


class Wishes(Struct):
    out: str
    """The folder, which has the mesh file."""
    seconds: float
    settings: list[str] = []
    window: bool = False
    head_ends: int = 1


class Outcome(Struct):
    capture: Overlaps
    sent: Overlaps
    """The same of all that left the relays, even too late for the links to carry."""
    access_point: str
    pictures: int
    longest_pause_s: float
    killed: str | None
    path_before: list[str]
    path_after: list[str]
    status: dict[str, Any]
    """The page's, at the end."""
    trouble: str | None
    """What it waited for in vain."""
    drained: str | None = None
    drained_s: float = 0
    """From the start of `lanterncast drain` until it said that the relay was safe to switch off."""
    over_rate_packets: int = 0
    """Those that backhaul links dropped because a relay sent more than their `mbps`."""


class GaveUp(Exception):
    pass


def run_trial(wishes: Wishes, module: str = __name__) -> Outcome:
    """`module` is run inside, and calls `conduct`."""
    said = run_enclosed([sys.executable, "-m", module, msgspec.json.encode(wishes).decode()])
    outcome: Outcome | str = msgspec.json.Decoder(Outcome | str).decode(said or b'"the trial broke off"')
    if isinstance(outcome, str):
        raise UserError(outcome)
    return outcome


class Course:
    def __init__(self, wishes: Wishes) -> None:
        self._wishes, self._out = wishes, Path(wishes.out)
        self.mesh = mesh = load_mesh(self._out / MESH_FILE)
        self.wired = wired = (
            load_mesh(self._out / PLANNED_FILE) if (self._out / PLANNED_FILE).exists() else mesh
        )
        self.nodes, self.player = Nodes(wired, self._out, wishes.settings, wishes.head_ends), Player()
        self.status: dict[str, Any] = {}
        self._capture = Capture([AIR], self._out / CAPTURE_FILE)
        ports = [*map(Wiring.of_relay, with_radios(wired))]
        self._sent = Capture(ports, self._out / SENT_FILE, before_gates=True)
        self._cluster, hops = CabledNodes(self.nodes.folder, mesh).cluster, mesh.hops()
        self._far = max(mesh.access_points, key=lambda point: hops.get(point.relay, -1))
        self._plan: Plan | None = None
        self._metrics = b""
        self._killed: int | None = None
        self._drained: tuple[str | None, float] = None, 0
        self._path_before: list[int] = []
        self._path_after: list[int] = []

    async def run(self) -> Outcome:
        trouble = None
        with ending_together(self._capture, self._sent):
            self.nodes.start_all()
            try:
                await first_of(self.tell_story(), self._follow_page(), self._follow_plans(), self._watch())
            except GaveUp as error:
                trouble = str(error)
        (self._out / "metrics.txt").write_bytes(self._metrics)
        sites, pause_s = self.mesh.relays, round(self.player.longest_pause_s, 2)
        return Outcome(
            capture=find_overlaps(self.wired, self._out / CAPTURE_FILE),
            sent=find_overlaps(self.wired, self._out / SENT_FILE),
            access_point=self._far.id,
            pictures=self.player.pictures,
            longest_pause_s=pause_s,
            killed=None if self._killed is None else sites[self._killed].id,
            path_before=[sites[relay].id for relay in self._path_before],
            path_after=[sites[relay].id for relay in self._path_after],
            status=self.status,
            trouble=trouble,
            drained=self._drained[0],
            drained_s=self._drained[1],
            over_rate_packets=Wiring.over_rate_packets() if self.mesh.backhaul else 0,
        )

    async def tell_story(self) -> None:
        mesh, far = self.mesh, self._far
        await self.until(
            lambda: self.player.pictures and self.status.get("ready"), f"no video reached {far.id}", LAUNCH_S
        )
        log.info("ffplay is playing at %s", far.id)
        joined = with_radios(mesh).intersection(mesh.hops())
        try:  # Video can find its way round relays that are still loading.
            await self.until(lambda: joined <= self._capture.senders, "not every relay has sent")
        except GaveUp as error:  # Its links may lose everything.
            log.warning("%s", error)
        await self.play_for(self._wishes.seconds / 2)
        await self.until(self._path, f"no plan led to {far.id}")
        await self._drain_and_undrain()
        await self.until(self._path, f"no plan led to {far.id}")
        self._path_before = self._path()
        spare = (relay for relay in self._path_before[1:-1] if far.relay in mesh.hops(down_relays={relay}))
        self._killed = killed = next(spare, None)
        if killed is not None:
            log.info("killing %s, which carries its video", name := mesh.relays[killed].id)
            self.nodes.kill(Wiring.of_relay(killed))
            await self.until(lambda: self._path() and killed not in self._path(), f"no plan led round {name}")
            self._path_after = self._path()
            await self.until(lambda: name in self.missed(), f"the page did not list {name}")
        await self.play_for(max(self._wishes.seconds / 2, 2 * self._cluster.settings.delay_s))

    async def _drain_and_undrain(self) -> None:
        """A relay on the way to the player, if there is one that everybody can do without."""
        mesh, joined = self.mesh, self.mesh.hops().keys()
        spare = (relay for relay in self._path()[1:-1] if mesh.hops(drained={relay}).keys() == joined)
        if (relay := next(spare, None)) is None:
            return
        log.info("draining %s, which carries its video", name := mesh.relays[relay].id)
        began_s = time.monotonic()
        if refusal := await self.order("drain", "--", name):
            log.warning("%s", refusal)
        else:
            self._drained = name, round(time.monotonic() - began_s, 2)
            await self.until(
                lambda: self._path() and relay not in self._path()[:-1], f"no plan led round {name}"
            )
        if refusal := await self.order("undrain", "--", name):
            raise GaveUp(refusal)

    async def order(self, command: str, *words: str, more_s: float = 0) -> str:
        """Gives it as an operator would, through the page. Returns why that failed, if it did."""
        url = f"--url=http://{LOOPBACK}:{PAGE_PORT}"
        process = await asyncio.create_subprocess_exec(
            *PROGRAM, command, url, *words, stdout=PIPE, stderr=STDOUT
        )
        saying = asyncio.create_task(process.communicate())
        await self.until(saying.done, f"`{command}` did not end", more_s)
        return saying.result()[0].decode().strip() if process.returncode else ""

    async def play_for(self, seconds: float) -> None:
        end_s = time.monotonic() + seconds
        await self.until(lambda: self.player.last_s > end_s, "the video stopped", seconds)

    async def until(self, holds: Callable[[], object], complaint: str, more_s: float = 0) -> None:
        give_up_s = time.monotonic() + PATIENCE_S + more_s
        while not holds():
            self.nodes.check()
            self._capture.save()
            self._sent.save()
            if time.monotonic() > give_up_s:
                raise GaveUp(f"{complaint}, though the trial waited {PATIENCE_S + more_s:.0f} s")
            await asyncio.sleep(LOOK_S)

    def missed(self) -> list[str]:
        """The relays that the page shows as dead, or with every link cut."""
        believed, mesh = self.status["believed"], self.mesh
        cuts = Counter(chain.from_iterable(believed["cut"]))
        names = ((site.id, near) for site, near in zip(mesh.relays, mesh.links_from, strict=True))
        return [name for name, near in names if name in believed["dead"] or cuts[name] == len(near)]

    def _path(self) -> list[int]:
        """From a gateway to the far end, if the newest plan has one."""
        path = [self._far.relay]
        while self._plan and (parent := self._plan.rows[path[0]].parent) is not None:
            path.insert(0, parent)
        return path if path[0] in self.mesh.gateways else []

    async def _watch(self) -> None:
        while not self._plan:
            await asyncio.sleep(LOOK_S)
        far, viewers = self._far, load(self.nodes.folder / NETWORK_FILE, Network).viewers
        url = (
            f"http://{LOOPBACK}:{viewers[self.mesh.relays[far.relay].id].port}/watch/{quote(far.id, safe='')}"
        )
        await self.player.play(self.nodes.inside(Wiring.of_relay(far.relay)), url, window=self._wishes.window)

    async def _follow_plans(self) -> None:
        async for commit, _ in committed(self._cluster):
            self._plan = commit.plan

    async def _follow_page(self) -> None:
        async with aiohttp.ClientSession(raise_for_status=True) as http:
            while True:
                with suppress(aiohttp.ClientError):
                    async with http.get(f"http://{LOOPBACK}:{PAGE_PORT}/status") as answer:
                        self.status = await answer.json()
                    async with http.get(f"http://{LOOPBACK}:{PAGE_PORT}/metrics") as answer:
                        self._metrics = await answer.read()
                await asyncio.sleep(2 * LOOK_S)


def conduct(kind: type[Course]) -> NoReturn:
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    log.setLevel(logging.INFO)
    try:
        end_with_outside()
        result: object = asyncio.run(kind(msgspec.json.decode(sys.argv[1], type=Wishes)).run())
    except (UserError, OSError) as error:
        result = str(error)
    print(msgspec.json.encode(result).decode(), flush=True)
    os._exit(0)


if __name__ == "__main__":
    conduct(Course)
