"""A network without the emulator: each node is on a machine of its own, with its own copy of its files.

A machine is a network namespace with its own boot id and shared memory. Everything here must run inside the
namespaces that `enclose` makes, so that nothing touches the host and nothing outlives the check.
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from contextlib import suppress
from pathlib import Path

PROGRAMS = {"old": "lanterncast", "new": "benchmarks.next_release"}
FORMAT = 2
"""In which a new network begins. The new program also speaks the next."""
GATEWAYS, HEAD_ENDS, CONTROLLERS = ("g0", "g1"), ("h0", "h1"), ("c0", "c1", "c2")
ROOFS = (*GATEWAYS, "mill", "hall", "dock", "park", "quay", "pier", "leaf", "thin", "barn")
ADDED = "barn"
"""Only an `apply` brings this roof in."""
LINKS = {
    **dict.fromkeys(["g0-mill", "g1-hall", "hall-mill", "dock-mill", "hall-park", "dock-park"], 100),
    **dict.fromkeys(["dock-quay", "park-quay", "pier-quay", "dock-pier", "leaf-pier"], 20),
    **{"hall-thin": 2, "barn-quay": 20, "barn-leaf": 20},
}
"""Each link's Mbps, by its ends in alphabetical order."""
LOSS, PORT, PAGE = 0.05, 17000, "http://127.0.0.1:17001"
_HAS_VIDEO = "udp length > 64 @th,160,8 & 0x78 != 0"
"""A packet's layer is bits 99 to 102 of its header, and 0 without video. A handshake is shorter than this."""
_BOOT = 'mount --bind "$0/shm" /dev/shm && mount --bind "$0/id" /proc/sys/kernel/random/boot_id && exec "$@"'


def enclose(command: list[str]) -> int:
    inside = 'mount -t tmpfs none /run && ip link set lo up && "$@"; exit $?'
    alone = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    return subprocess.run(
        ["setpriv", "--pdeathsig=KILL", *alone, "sh", "-c", inside, "sh", *command]
    ).returncode


def address(roof: str) -> str:
    return f"10.1.0.{ROOFS.index(roof) + 1}"


def mesh_file(without: tuple[str, ...] = (ADDED,)) -> dict:
    """`without` names roofs or links. Each roof has one access point, of the same name after `at-`."""
    roofs = [roof for roof in ROOFS if roof not in without]
    links = [link for link in LINKS if link not in without and set(link.split("-")) <= set(roofs)]
    layers = zip((0.4, 1.2, 2.0, 3.6, 6.0), (1, 2, 2, 4, 6), strict=True)
    return {
        "name": "outside",
        "radio": {"frame_ms": 25, "slots": 120, "slot_bytes": 1290, "guard_us": 8, "interference_m": 1200},
        "layers": [{"mbps": mbps, "slots": slots} for mbps, slots in layers],
        "relays": [{"id": r, "x": 500 * ROOFS.index(r), "y": 0, "gateway": r in GATEWAYS} for r in roofs],
        "links": [],
        "backhaul": [{"ends": link.split("-"), "mbps": LINKS[link], "loss": LOSS} for link in links],
        "access_points": [{"id": f"at-{roof}", "relay": roof, "asks": 1} for roof in roofs],
    }


async def shell(*words: object, text: str = "") -> str:
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    process = await asyncio.create_subprocess_exec(*map(str, words), **pipes)
    out, error = await process.communicate(text.encode())
    if process.returncode:
        raise RuntimeError(f"{words}: {error.decode()[:500]}")
    return out.decode()


class Network:
    def __init__(self, out: Path):
        self.out, self.running, self.releases = out, {}, {}
        self.events = []  # (time, what, whom, whether an operator planned it)
        self._boots = {}

    def note(self, what: str, whom: object, planned: bool = False) -> None:
        self.events.append((time.time(), what, whom, planned))

    async def build(self) -> None:
        cabled = {name: f"10.0.0.{n}" for n, name in enumerate((*HEAD_ENDS, *CONTROLLERS, *GATEWAYS), 1)}
        steps = ["link add cables up type bridge", "address add 10.0.0.254/24 dev cables"]
        steps += ["link add links up type bridge", "address add 10.1.0.254/24 dev links"]
        steps += [f"netns add {name}" for name in {*cabled, *ROOFS}]
        await shell("ip", "-batch", "-", text="\n".join(steps) + "\n")
        for bridge, hosts in (("cables", cabled), ("links", {roof: address(roof) for roof in ROOFS})):
            for name, host in hosts.items():
                cable = f"{bridge}-{name} up master {bridge} type veth peer {bridge} netns {name}"
                await shell("ip", "link", "add", *cable.split())
                steps = f"link set lo up\naddress add {host}/24 dev {bridge}\nlink set {bridge} up\n"
                await shell("ip", "-netns", name, "-batch", "-", text=steps)
        ways = [way for link in LINKS for way in (link.split("-"), link.split("-")[::-1])]
        chains = " ".join(
            f"counter {a}_{b} {{}}; counter {a}_{b}_video {{}}; chain {a}_{b} {{}};" for a, b in ways
        )
        jumps = ", ".join(f'"links-{a}" . "links-{b}" : goto {a}_{b}' for a, b in ways)
        forward = f"ether type arp accept; iifname cables-* accept; iifname . oifname vmap {{ {jumps} }};"
        hook = "type filter hook forward priority 0; policy drop;"
        await shell(
            "nft", "-f", "-", text=f"table bridge city {{ {chains} chain ways {{ {hook} {forward} }}; }}\n"
        )
        for link in LINKS:
            await self.set_link(link)
        (self.out / "mesh.json").write_text(json.dumps(mesh_file()))
        for file, roofs in (("addresses.txt", set(ROOFS) - {ADDED}), ("added.txt", {ADDED})):
            (self.out / file).write_text("".join(f"{roof} {address(roof)}:{PORT}\n" for roof in roofs))
        await shell(
            *(
                sys.executable,
                "-m",
                "lanterncast",
                "setup",
                self.out / "mesh.json",
                "--out",
                self.out / "page",
            ),
            *("--addresses", self.out / "addresses.txt", "--encoding=replay", "--whole-layers"),
            *("--head-end", *map(cabled.get, HEAD_ENDS), "--controllers", *map(cabled.get, CONTROLLERS)),
            f"--first-port={PORT + 10}",
        )
        for name in (*HEAD_ENDS, *CONTROLLERS, *ROOFS[:-1]):
            self.install(name)
        for name in (*HEAD_ENDS, *CONTROLLERS, *ROOFS[:-1], "page"):
            self.start(name)

    def install(self, name: str) -> None:
        """Copies its files from the page's folder, as an operator would."""
        if name in ROOFS:
            (self.out / name).mkdir(exist_ok=True)
            shutil.copy(self.out / "page" / "sites" / f"{name}.json", self.out / name / "site.json")
        else:
            shutil.copytree(self.out / "page", self.out / name, dirs_exist_ok=True)

    def start(self, name: str, release: str = "") -> None:
        release = self.releases[name] = release or self.releases.get(name, "old")
        folder, words = self.out / name, [sys.executable, "-m", PROGRAMS[release]]
        if name == "page":
            words += ["page", folder, f"--port={PORT + 1}"]
        elif name in ROOFS:
            words += ["relay", folder / "site.json"]
        else:
            words += [
                "node",
                folder,
                {"h0": "head-end", "h1": "head-end:1"}.get(name, f"controller:{name[1]}"),
            ]
        if name != "page":
            if name not in self._boots:
                (boot := self._boots.setdefault(name, Path("/run", str(uuid.uuid4())))).mkdir()
                (boot / "shm").mkdir()
                (boot / "id").write_text(f"{boot.name}\n")
            words = ["ip", "netns", "exec", name, "sh", "-c", _BOOT, self._boots[name], *words]
        with (self.out / f"{name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen(
                [*words, "-v"], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.note("start", name, planned=True)

    async def stop(self, name: str) -> None:
        """As a service manager does: SIGTERM to the command, and SIGKILL to whatever it leaves."""
        if process := self.running.pop(name, None):
            self.note("stop", name, planned=True)
            process.terminate()
            while process.poll() is None:
                await asyncio.sleep(0.01)
            self._signal(name, signal.SIGKILL)

    def kill(self, name: str) -> None:
        if process := self.running.pop(name, None):
            self.note("kill", name)
            process.kill()
            self._signal(name, signal.SIGKILL)
            process.wait()

    def freeze(self, name: str) -> None:
        self.note("freeze", name)
        self._signal(name, signal.SIGSTOP)

    def thaw(self, name: str) -> None:
        self._signal(name, signal.SIGCONT)
        self.note("thaw", name)

    async def plug(self, name: str, is_in: bool, bridge: str = "cables") -> None:
        """A gateway keeps its links when its cable is out."""
        if not is_in:
            self.note("unplug", name)
        await shell("ip", "link", "set", f"{bridge}-{name}", *(["master", bridge] if is_in else ["nomaster"]))
        if is_in:
            self.note("plug", name)

    async def power_off(self, name: str, loses_disk: bool = False) -> None:
        """No peer is told that its connections have ended, and the next start is another boot."""
        if name not in ROOFS or name in GATEWAYS:
            await self.plug(name, False)
        self.kill(name)
        self._boots.pop(name, None)
        if loses_disk:
            await asyncio.sleep(0.2)
            shutil.rmtree(self.out / name)
            self.install(name)

    async def power_on(self, name: str, release: str = "") -> None:
        if name not in ROOFS or name in GATEWAYS:
            await self.plug(name, True)
        self.start(name, release)

    async def set_link(self, link: str, loss: float = LOSS, mbps: float = 0) -> None:
        """Each way loses that share, and carries at most `mbps` if that is given."""
        rules, ends = [], link.split("-")
        for a, b in (ends, ends[::-1]):
            add = f"add rule bridge city {a}_{b}"
            rules += [f"flush chain bridge city {a}_{b}", f"{add} ip daddr {address(b)} counter name {a}_{b}"]
            rules += [f"{add} ip daddr {address(b)} {_HAS_VIDEO} counter name {a}_{b}_video"]
            rules += [f"{add} limit rate over {round(mbps * 125_000)} bytes/second drop"] * bool(mbps)
            rules += [f"{add} numgen random mod 1000 >= {round(loss * 1000)} accept"] * (loss < 1)
        await shell("nft", "-f", "-", text="\n".join(rules) + "\n")
        self.note("link", (link, loss, mbps))

    async def sent_bytes(self) -> dict[str, int]:
        """By way, all that was offered to it, and with `_video` after the name, all that had video."""
        listed = json.loads(await shell("nft", "--json", "list", "counters"))["nftables"]
        return {each["counter"]["name"]: each["counter"]["bytes"] for each in listed if "counter" in each}

    def _signal(self, name: str, number: int) -> None:
        if name == "page":
            return
        own = os.stat(f"/run/netns/{name}").st_ino
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == own:
                    os.kill(int(pid), number)
