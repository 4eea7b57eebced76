"""What goes wrong, and what the operator does meanwhile. Each story begins with a whole, lit network."""

import asyncio
import json
import random
import time
from asyncio import sleep
from contextlib import asynccontextmanager

from .clients import Clients
from .network import ADDED, CONTROLLERS, FORMAT, GATEWAYS, HEAD_ENDS, LINKS, ROOFS, Network, mesh_file

STORIES = "backhaul", "orders", "upgrade", "notices", "chance"
NEW_RELEASE = "0.99.0"


class Stories:
    def __init__(self, network: Network, clients: Clients, tasks: asyncio.TaskGroup, seed: int):
        self.net, self.clients, self._tasks = network, clients, tasks
        self.dice = random.Random(f"story {seed}")
        self.unmet = []  # (time, promise, what did not happen)
        self.background = []
        self._release, self._after_restart = "", {}

    def meanwhile(self, work) -> asyncio.Task:
        self.background.append(task := self._tasks.create_task(work))
        return task

    async def tell(self, name: str) -> None:
        net, clients = self.net, self.clients
        for work in (clients.read_status, clients.feel_the_cpu, clients.count_bytes, self._serve_restarts):
            self.meanwhile(work())
        if await self.expect("launch", "the page says Live", self.is_well, 120):
            for roof in ROOFS[:-1]:
                self.view(roof)
            for work in (clients.announce, clients.caption, *[clients.come_and_go] * 12):
                self.meanwhile(work())
            net.note("begin", name, planned=True)
            await sleep(10)
            await getattr(self, name)()
            await self.expect("P108", "the page says Live at the end", self.is_well)
            await sleep(5)
        net.note("end", name, planned=True)
        for task in self.background:
            task.cancel()

    def view(self, roof: str) -> None:
        self.meanwhile(self.clients.watch(roof, 5, "socket"))
        self.meanwhile(self.clients.watch(roof, self.dice.randint(1, 4), "watch"))
        self.meanwhile(self.clients.read_board(roof))

    def is_well(self, status: dict) -> bool:
        return status["health"]["state"] == "live" and not status["down"]

    async def expect(self, promise: str, what: str, holds, seconds: float = 30) -> bool:
        end_s, self.clients.status = time.time() + seconds, {}
        while not ((status := self.clients.status).get("ready") and holds(status)):
            if time.time() > end_s:
                shown = {key: status.get(key) for key in ("health", "down", "dark", "applying")}
                self.unmet.append((time.time(), promise, f"{what}: not in {seconds} s; {shown}"))
                return False
            await sleep(0.1)
        return True

    async def must(self, promise: str, *words: object) -> None:
        if (order := await self.clients.command(*words))["code"]:
            self.unmet.append((time.time(), promise, f"{words} exited {order['code']}: {order['said']}"))

    @property
    def leader(self) -> str:
        return CONTROLLERS[self.clients.status.get("leader") or 0]

    @property
    def active(self) -> str:
        return HEAD_ENDS[self.clients.status.get("active_head_end") or 0]

    @asynccontextmanager
    async def down(self, how: str, *names: str):
        """Those machines, or for `cut` those links, are away while the block runs."""
        net = self.net
        for name in names:
            match how:
                case "kill" | "freeze":
                    getattr(net, how)(name)
                case "stop":
                    await net.stop(name)
                case "power" | "wipe":
                    await net.power_off(name, loses_disk=how == "wipe")
                case "unplug":
                    await net.plug(name, False)
                case "cut":
                    await net.set_link(name, 1)
        yield
        for name in names:
            match how:
                case "kill" | "stop":
                    net.start(name)
                case "freeze":
                    net.thaw(name)
                case "power" | "wipe":
                    await net.power_on(name)
                case "unplug":
                    await net.plug(name, True)
                case "cut":
                    await net.set_link(name)

    async def fail(self, how: str, *names: str, seconds: float = 4, rest_s: float = 5) -> None:
        async with self.down(how, *names):
            await sleep(seconds + self.dice.random())
        await sleep(rest_s)

    async def backhaul(self) -> None:
        net = self.net
        await self.fail("cut", "leaf-pier", seconds=0.2)
        await self.fail("cut", "g0-mill", "dock-quay", rest_s=2)
        await self.fail("power", "dock")
        await self.fail("freeze", "mill")
        await self.fail("cut", "leaf-pier")
        await self.fail("kill", self.leader, "park")
        await self.fail("power", "g0")
        await self.fail("unplug", "g1", rest_s=3)
        await self.fail("power", self.active, rest_s=8)
        for link in LINKS:
            await net.set_link(link, 0.2)
        await self.fail("kill", "dock", rest_s=6)
        for link in LINKS:
            await net.set_link(link, mbps=1.6 * (link == "leaf-pier"))
        await self.fail("wipe", "pier", rest_s=6)
        await net.set_link("leaf-pier")
        await self.fail("power", "g0", "g1", seconds=1)

    async def orders(self) -> None:
        command = self.clients.command
        await self.must("P69", "drain", "mill")
        await self.fail("power", "mill", seconds=2, rest_s=3)
        await self.must("P72", "guarantee", "at-leaf", 3.6)
        if not (await command("drain", "pier"))["code"]:
            self.unmet.append((time.time(), "P70", "a drain that strands at-leaf was carried out"))
        await self.fail("wipe", self.leader, seconds=1, rest_s=0)
        await self.must("P66", "undrain", "mill")
        await self.expect("P35", "the wiped controller is back", self.is_well)
        drain = self.meanwhile(self.clients.post({"do": "drain", "relays": ["park"]}))
        await sleep(self.dice.uniform(0, 0.05))
        await self.fail("kill", self.leader, seconds=1, rest_s=0)
        await drain
        await self.fail("kill", "page", seconds=0, rest_s=0)
        await self.expect("P35", "all is back", self.is_well)
        async with self.down("freeze", *self.dice.sample(CONTROLLERS, 2)):
            first = self.meanwhile(command("drain", "g0"))
            await sleep(2)
            await asyncio.gather(command("undrain", "g0"), command("undrain", "park"), first)
        await self.expect("P35", "the majority is back", self.is_well)
        await self.expect("O2", "the orders that waited are carried out", lambda s: not s["drained"], 5)
        await self.must("P66", "drain", "park")
        await self._add_roof()
        await self.fail("power", *CONTROLLERS, seconds=1, rest_s=0)
        await self.expect("P35", "the store is back", self.is_well)
        await self.must("P66", "undrain", "park")
        removal = self.meanwhile(self.must("P74", "apply", self._file("pier")))
        await self.fail("power", self.active, seconds=2, rest_s=0)
        await removal
        self.net.note("remove", "pier", planned=True)
        await self.net.stop("pier")
        await self.expect("P74", "all is well without the roof", self.is_well)
        await self.must("P66", "drain", "mill")
        await self._cut_all_power()
        await self.expect("P66", "the mesh is as applied", lambda s: s["access_points"] == len(ROOFS) - 1)

    async def _cut_all_power(self) -> None:
        await self.fail("power", *(name for name in self.net.running if name != "page"), seconds=2, rest_s=0)
        self.net.note("launch", "all")
        await self.expect("P66", "the network is back after a power cut", self.is_well)

    def _file(self, *without: str) -> object:
        (file := self.net.out / f"without-{'-'.join(without)}.json").write_text(
            json.dumps(mesh_file(without))
        )
        return file

    async def _add_roof(self) -> None:
        adding = self.must("P74", "apply", self._file(), f"--addresses={self.net.out / 'added.txt'}")
        await asyncio.gather(adding, self.fail("kill", self.leader, seconds=1, rest_s=0))
        due = {ADDED, "quay", "leaf"}
        await self.expect("P74", "three files are due", lambda s: s["applying"]["files_due"].keys() == due)
        await self.fail("kill", "page", seconds=0, rest_s=0)
        await self.expect("P74", "they are still due", lambda s: s["applying"]["files_due"].keys() == due)
        await self.roll("--due")
        self.view(ADDED)
        await self.expect("P74", "no file is due", lambda status: not status["applying"]["files_due"])

    async def roll(self, *which: str, release: str = "", may_stop: bool = False) -> bool:
        self._release = release
        words = "restart", "--json", "--patience=12", *which, "--", "touch", self.net.out / "{roof}.wish"
        if may_stop:
            return not (await self.clients.command(*words))["code"]
        return await self.must("upgrade", *words)

    async def _serve_restarts(self) -> None:
        """Stands in for each roof's service manager."""
        while True:
            await sleep(0.05)
            for wish in self.net.out.glob("*.wish"):
                wish.unlink()
                await self.net.stop(roof := wish.stem)
                self.net.install(roof)
                if instead := self._after_restart.pop(roof, None):
                    self.meanwhile(instead())
                else:
                    self.net.start(roof, self._release)

    async def replace(self, name: str, release: str = "new", fault=None) -> None:
        """As the manual says, it then waits until the page lists the node anew, and nothing as down."""
        await self.net.stop(name)
        self.net.start(name, release)
        if fault:
            await fault
        node = {"c": "controller ", "h": "head-end "}.get(name[0], "") + name[1]

        def is_back(status):
            runs = {node: each["release"] for each in status["releases"] for node in each["nodes"]}
            is_listed = node in runs and (runs[node] == NEW_RELEASE) == (release == "new")
            return (name == "page" or is_listed) and self.is_well(status)

        await self.expect("upgrade", f"{name} is back on the {release} release", is_back)

    async def upgrade(self) -> None:
        net, rest = self.net, f"--unless-release={NEW_RELEASE}"
        await self.must("P66", "guarantee", "at-quay", 2)
        await self.replace("c0", fault=self.fail("power", "dock", seconds=2, rest_s=0))
        await self.replace("h0")
        await self.fail("power", self.active, seconds=1, rest_s=0)
        await self.expect("upgrade", "both head-ends are back", self.is_well)
        await self.replace("page")

        async def loses_the_leader(roof):
            net.start(roof, "new")
            await self.fail("power", self.leader, seconds=2, rest_s=0)

        async def loses_a_link(roof):
            net.start(roof, "new")
            await self.fail("cut", "g1-hall", seconds=2, rest_s=0)

        self._after_restart = {"mill": lambda: loses_the_leader("mill"), "quay": lambda: loses_a_link("quay")}
        self._after_restart["park"] = lambda: sleep(0)
        if await self.roll(rest, release="new", may_stop=True):
            self.unmet.append((time.time(), "upgrade", "`restart` went on past a roof that stayed away"))
        if not (await self.clients.command("releases", f"--use-format={FORMAT + 1}"))["code"]:
            self.unmet.append((time.time(), "formats", "the new format was taken while old nodes ran"))
        net.start("park", "new")
        await self.must("upgrade", "undrain", "park")
        await self.expect("upgrade", "the roof is back", self.is_well)
        await self.roll(rest, release="new")
        await self.replace("c1", fault=self.fail("freeze", "c2", seconds=2, rest_s=0))
        await self.replace("c1", "old")
        await self.replace("h1", fault=self.fail("unplug", "g0", seconds=2, rest_s=0))
        await self.replace("c2")
        await self.replace("c1")
        await self.must("formats", "releases", f"--use-format={FORMAT + 1}")
        await self.fail("wipe", self.leader, seconds=0, rest_s=0)
        await self.fail("wipe", "dock", seconds=0, rest_s=4)
        await self.fail("kill", self.active, seconds=0, rest_s=0)
        await self.expect("formats", "it stands", lambda s: s["format"] == FORMAT + 1 and self.is_well(s))
        await self.must("formats", "releases", f"--use-format={FORMAT}")
        await self.roll("--roofs", "dock", release="old")

    async def notices(self) -> None:
        async def notice(words: str, *aps: str) -> None:
            text = {"en": words} if words else {}
            await self.clients.post(
                {"do": "notice", "text": text, "seconds": 600} | ({"aps": aps} if aps else {})
            )

        await notice("Through every restart", "at-park")
        await self.fail("wipe", "park", seconds=1)
        async with self.down("freeze", "pier"):
            await notice("While the roof is frozen", "at-pier")
            await sleep(4)
        await sleep(5)
        async with self.down("cut", "hall-thin"):
            await notice("While the roof is dark", "at-thin")
            await notice("", "at-pier")
            await sleep(4)
        await sleep(5)
        await self.fail("stop", self.active, seconds=0, rest_s=8)
        await self.fail("kill", *HEAD_ENDS, seconds=0, rest_s=8)
        async with self.down("kill", *CONTROLLERS[1:]):
            await asyncio.gather(
                notice("With no majority", "at-dock"), self.fail("kill", self.active, seconds=0)
            )
        await self.expect("P35", "the majority is back", self.is_well)
        await notice("", "at-thin")
        await self.fail("kill", "page", *CONTROLLERS, seconds=0, rest_s=0)
        await self.expect("P35", "the store is back", self.is_well)
        await sleep(4)
        await self._cut_all_power()
        await sleep(8)

    async def chance(self) -> None:
        """Three hands at once: one at the roofs and links, one at the studio, and one that gives drains."""
        dice, end_s = self.dice, time.time() + 120

        async def at_the_roofs():
            how = dice.choice(["kill", "freeze", "power", "wipe", "stop", "cut", "cut", "unplug"])
            among = {"cut": list(LINKS), "unplug": GATEWAYS}.get(how, ROOFS[:-1])
            names = dice.sample(among, dice.randint(1, 2))
            await self.fail(how, *names, seconds=dice.uniform(0, 5), rest_s=dice.uniform(2, 7))

        async def at_the_studio():
            name = dice.choice([self.leader, self.active, *CONTROLLERS, *HEAD_ENDS])
            how = dice.choice(["kill", "freeze", "power", "wipe", "stop", "unplug"])
            await self.fail(how, name, seconds=dice.uniform(0, 5), rest_s=2)
            await self.expect("P35", f"{name} is back", lambda s: not any(map(_is_in_the_studio, s["down"])))
            await sleep(dice.uniform(0, 5))

        async def at_the_page():
            roof = dice.choice(ROOFS[:8])
            await self.clients.command("drain", roof)
            await sleep(dice.uniform(0, 8))
            await self.clients.command("undrain", roof)
            await sleep(dice.uniform(3, 8))

        async def repeat(hand):
            while time.time() < end_s:
                await hand()

        await asyncio.gather(*map(repeat, (at_the_roofs, at_the_studio, at_the_page)))


def _is_in_the_studio(down: dict) -> bool:
    return down["text"].lower().startswith(("controller", "head-end"))
