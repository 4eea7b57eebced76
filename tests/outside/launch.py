"""One `lanterncast run`, and the processes that descend from it."""

import contextlib
import json
import random
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil

COMMAND = shutil.which("lanterncast", path=Path(sys.executable).parent) or "lanterncast"


def write_inputs(folder: Path, mesh: dict, header: dict, events: list[dict]) -> None:
    folder.mkdir(parents=True)
    (folder / "city.json").write_text(json.dumps(mesh))
    (folder / "scenario.jsonl").write_text("".join(json.dumps(line) + "\n" for line in (header, *events)))


class Launch:
    """Signals go only to descendants of the launcher that this object started."""

    def __init__(self, folder: Path, *words: str, record: str = "record"):
        port = free_port()
        self.url, self.record = f"http://127.0.0.1:{port}", folder / record
        with (folder / f"{record}.log").open("w") as log:
            self.launcher = psutil.Popen(
                [COMMAND, "run", "city.json", "--out", record, "--port", str(port), *words],
                cwd=folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._seen: set[psutil.Process] = set()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.descendants(), *self._seen, self.launcher]:
            with contextlib.suppress(psutil.Error):
                process.kill()  # psutil refuses if the id now belongs to another process
        self.launcher.wait()

    def descendants(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.Error):
            found = self.launcher.children(recursive=True)
            self._seen.update(found)
            return found
        return []

    def node(self, name: str) -> psutil.Process | None:
        """The node of that name, not the planners that it forked."""
        if name == "launcher":
            return psutil.Process(self.launcher.pid)
        for process in self.descendants():
            with contextlib.suppress(psutil.Error):
                if process.name() == name and _running(process) and process.parent().name() != name:
                    return process
        return None

    def left_behind(self, wait_s: float = 10) -> list[str]:
        deadline = time.monotonic() + wait_s
        while (left := list(filter(_running, self._seen))) and time.monotonic() < deadline:
            time.sleep(0.1)
        return [str(process) for process in left]


def free_port() -> int:
    """Below the ports that the kernel hands out and those of viewers, so that no relay takes it first."""
    for port in random.SystemRandom().sample(range(16_000, 17_000), 100):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError("no free port")


def _running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.Error:
        return False
