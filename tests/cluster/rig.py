"""Real `lanterncast` processes for a test to start, watch and disturb."""

import json
import signal
import socket
import subprocess
import sys
import time
import urllib.request
import uuid
from contextlib import suppress
from pathlib import Path

import psutil

from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import load_plan

PATIENCE_S = 400
"""Only a hang gets here: the first run on a small machine compiles the planner and the air."""
QUICK = ("--encoding", "replay", "--plan-seconds", "0.2")
LEAN = (*QUICK, "--controllers", "1")


def eventually(look, what):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return found


def write_ladder(folder: Path, rungs: int = 3) -> Path:
    """Two rails of relays, a0 (the gateway), a1... and b0, b1..., so that any one other relay may fail."""
    names = [(rail, rung) for rung in range(rungs) for rail in "ab"]
    links = [[f"a{n}", f"b{n}"] for n in range(rungs)]
    links += [[f"{low}{n}", f"{high}{n + 1}"] for n in range(rungs - 1) for low in "ab" for high in "ab"]
    mesh = {
        "radio": {},
        "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}],
        "relays": [
            {"id": f"{rail}{n}", "x": 300 * n, "y": 200 * (rail == "b"), "gateway": (rail, n) == ("a", 0)}
            for rail, n in names
        ],
        "links": links,
        "access_points": [{"id": f"at-{rail}{n}", "relay": f"{rail}{n}", "asks": 1} for rail, n in names],
    }
    (folder / "ladder.json").write_text(json.dumps(mesh))
    return folder / "ladder.json"


def write_scenario(folder: Path, seconds: float, *events: dict, **header) -> Path:
    lines = [{"seconds": seconds, **header}, *events]
    (folder / "scenario.jsonl").write_text("\n".join(map(json.dumps, lines)))
    return folder / "scenario.jsonl"


class Command:
    """One `lanterncast` command."""

    def __init__(self, folder: Path, *words, program=("-m", "lanterncast"), **popen) -> None:
        name = uuid.uuid4().hex
        self._out, self._err = (folder / f"{name}.{kind}" for kind in ("out", "err"))
        with self._out.open("w") as out, self._err.open("w") as err:
            self.process = subprocess.Popen(
                [sys.executable, *program, *map(str, words)],
                stdout=out,
                stderr=err,
                **popen,
            )

    @property
    def stdout(self) -> str:
        return self._out.read_text()

    @property
    def stderr(self) -> str:
        return self._err.read_text()

    def family(self) -> list[psutil.Process]:
        return psutil.Process(self.process.pid).children(recursive=True)

    def named(self, name: str) -> psutil.Process:
        def look():
            with suppress(psutil.NoSuchProcess):
                return still_running(process for process in self.family() if process.name() == name)

        return eventually(look, name)[0]

    def wait(self) -> int:
        return self.process.wait(PATIENCE_S)

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


def still_running(processes) -> list[psutil.Process]:
    found = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found


class Run(Command):
    """A command that serves the front port and leaves a record."""

    def __init__(self, folder: Path, *words, port: int | None = None, record=None, **popen) -> None:
        self.record = record or folder / f"record-{uuid.uuid4().hex[:8]}"
        self._held = socket.socket()
        if port is None:
            self._held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._held.bind(("127.0.0.1", 0))
            port = self._held.getsockname()[1]
            words = (*words, "--port", port)
        self.url = f"http://127.0.0.1:{port}"
        super().__init__(folder, *words, "--out", self.record, **popen)

    def status(self) -> dict:
        assert self.process.poll() is None, self.stderr
        try:
            with urllib.request.urlopen(f"{self.url}/status", timeout=30) as answer:
                return json.load(answer)
        except OSError:
            return {}

    def until_ready(self) -> "Run":
        eventually(lambda: self.status().get("ready"), "the run to count")
        return self

    def let_frames_pass(self, frames: int) -> None:
        goal = eventually(self.status, "the status")["frame"] + frames
        eventually(lambda: self.status().get("frame", 0) >= goal, f"frame {goal}")

    def let_viewers_see(self, frames: int) -> None:
        """So many frames from now on. What happens now reaches viewers only after the run's delay."""
        self.let_frames_pass(frames + round(100 * eventually(self.status, "the status")["delay_s"]))

    def events(self) -> list[dict]:
        whole_lines = (self.record / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, whole_lines) if event["do"] != "viewers"]

    def until_recorded(self, do: str, **fields) -> dict:
        def look():
            assert self.process.poll() is None, self.stderr
            return [
                e for e in self.events() if e["do"] == do and all(e.get(k) == v for k, v in fields.items())
            ]

        return eventually(look, f"{do} {fields}")[-1]

    def act(self, **event) -> dict:
        request = urllib.request.Request(
            f"{self.url}/actions", json.dumps(event).encode(), {"Content-Type": "application/json"}
        )
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return json.load(answer)

    def story(self) -> list[tuple]:
        """The events, each as its verb, its nodes and its cause."""
        return [
            (e["do"], *e["relays"], *e["controllers"], *["head-end"] * e.get("head_end", 0), e.get("cause"))
            for e in self.events()
        ]

    def epochs(self) -> list[int]:
        return sorted(int(path.stem) for path in (self.record / "epochs").iterdir())

    def plan(self):
        return load_plan(
            self.record / f"epochs/{(self.epochs()[-1] - 1) | 1}.json", load_mesh(self.record / "mesh.json")
        )

    def report(self, exit_code: int = 0) -> dict:
        assert self.wait() == exit_code, self.stdout + self.stderr
        assert "Traceback" not in self.stderr, self.stderr
        return json.loads((self.record / "report.json").read_text())

    def stop(self, exit_code: int = 0) -> dict:
        self.process.send_signal(signal.SIGINT)
        return self.report(exit_code)

    def close(self) -> None:
        super().close()
        self._held.close()
