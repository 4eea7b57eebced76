"""A trial's nodes. Each is started by the command that an operator would give, on a machine of its own."""

import json
import random
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from lanterncast.emulator.trial.wiring import INTERFACE, Wiring, backhaul_address
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.nodes.standalone.setup import site_path, with_radios
from lanterncast.protocol.net.config import MESH_FILE

CONTROLLERS = 3
PAGE, PAGE_PORT = "page", 8801
MOST_OFFSET_S, MOST_DRIFT_PPM = 86_400, 100
WITHOUT_RIGHTS = "setpriv", "--bounding-set=-all", "--inh-caps=-all"
PROGRAM = sys.executable, "-m", "lanterncast"


class Nodes:
    def __init__(self, mesh: Mesh, out: Path, settings: Sequence[str], head_ends: int) -> None:
        """`settings` are options for `setup`."""
        self.folder, self._logs, wiring = out / "network", out / "logs", Wiring(mesh)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.commands = {PAGE: [*PROGRAM, "page", str(self.folder), f"--port={PAGE_PORT}"]}
        hosts = []
        for role in (
            *("head-end", "head-end:1")[:head_ends],
            *(f"controller:{number}" for number in range(CONTROLLERS)),
        ):
            wiring.add_machine(name := role.replace(":", ""))
            hosts.append(wiring.add_cable(name))
            self.commands[name] = [*self.inside(name), *PROGRAM, "node", str(self.folder), role]
        founders = load_mesh(out / MESH_FILE).backhaul_at
        lines = (f"{mesh.relays[relay].id} {backhaul_address(relay)}\n" for relay in founders)
        (addresses := out / "addresses.txt").write_text("".join(lines), "utf-8")
        places = (
            *[f"--interface={INTERFACE}"] * bool(mesh.links or not mesh.backhaul),
            *[f"--addresses={addresses}"] * bool(mesh.backhaul),
            "--head-end",
            *hosts[:head_ends],
            "--controllers",
            *hosts[head_ends:],
        )
        self._setup = (
            *PROGRAM,
            "setup",
            str(out / MESH_FILE),
            f"--out={self.folder}",
            *places,
            *settings,
            "--json",
        )
        installed = self.set_up()
        self._unbuilt = {wiring.of_relay(r) for r, site in enumerate(mesh.relays) if site.id not in installed}
        for relay, site in enumerate(mesh.relays):
            name, is_on_air = wiring.of_relay(relay), relay in with_radios(mesh)
            self.commands[name] = [
                *(*self.inside(name), "unshare", "--time", f"--boottime={random.randrange(MOST_OFFSET_S)}"),
                *(() if is_on_air else WITHOUT_RIGHTS),
                *(
                    *PROGRAM,
                    "relay",
                    str(site_path(self.folder, site.id)),
                    *[f"--interface={INTERFACE}"] * is_on_air,
                ),
                f"--drift-ppm={random.uniform(-MOST_DRIFT_PPM, MOST_DRIFT_PPM):.3f}",
            ]
        self._logs.mkdir()

    def set_up(self, *options: str) -> dict[str, str]:
        """Returns each relay's site file."""
        written = json.loads(subprocess.run([*self._setup, *options], capture_output=True).stdout)
        if "error" in written:
            raise UserError(written["error"])
        return dict(written["sites"])

    def start_all(self) -> None:
        """Starts all but the roofs that are yet to be added."""
        for name in self.commands:
            if name not in self._unbuilt:
                self.start(name)

    @staticmethod
    def inside(name: str) -> tuple[str, ...]:
        return "ip", "netns", "exec", name

    def start(self, name: str) -> None:
        with (self._logs / f"{name}.log").open("ab") as log:
            command = [*self.commands[name], "--verbose"]
            self.running[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, name: str) -> None:
        (process := self.running.pop(name)).kill()
        process.wait()

    def check(self) -> None:
        for name, process in self.running.items():
            if process.poll() is not None:
                last_words = (self._logs / f"{name}.log").read_text().strip().rpartition("\n")[2]
                raise UserError(f"{name} has ended: {last_words.removeprefix('lanterncast: ')}")
