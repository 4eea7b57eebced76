"""Runs the audit beside a run, in a process of its own that reads only the record's files.

Nothing waits for it until the run has ended. If it is killed, another takes its place. If it has no report
by the end, or gets no CPU then, the command audits the record itself.

A small process waits until the record is large enough to be worth following, and only then forks the audit.
The command replaces that one, and that one the audit.
"""

import os
import select
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Self

import psutil

from lanterncast.protocol.net.processes import die_with_parent, name_process

LEAST_BYTES = 2_000_000
"""Of transmissions. A smaller record takes less time to audit than a follower takes to start."""
ROUND_S = 0.5
READING_SHARE, LONGEST_PAUSE_SHARE = 0.1, 0.005
"""So much of the time goes into reading logs, unless a pause would pass the second share of the show."""
PATIENCE_S, LEAST_CPU_SHARE = 3.0, 0.1
MOST_PAUSE_S = 60
"""Between followers that end at once."""


class Follower:
    def __init__(self, cap_bytes: int | None, *, gives_way: bool = True) -> None:
        """Make it before any process that takes its siblings for orphans of its own, and would kill it.

        One that `gives_way` takes only CPU that nothing else wants.
        """
        self._cap_bytes, self._gives_way, self._directory = cap_bytes or 0, gives_way, b""
        self._process: subprocess.Popen[bytes] | None = None
        self._is_over, self._is_closed, self._lock = threading.Event(), threading.Event(), threading.Lock()
        self._start()
        self._thread = threading.Thread(target=self._replace, name="follower", daemon=True)
        self._thread.start()

    def follow(self, directory: Path) -> None:
        """It need not be a record yet. It takes the place of any earlier one."""
        with self._lock:
            self._directory = bytes(directory.absolute())
            self._tell(self._directory)

    def report(self) -> bytes | None:
        """Call when the record's writers have ended. Returns the report as JSON, if there is one."""
        with self._lock:
            self._is_over.set()
        used_s, answer, output = self._cpu_s(), b"", self._process and self._process.stdout
        self._tell(b"")
        while output and used_s:
            if select.select([output], [], [], PATIENCE_S)[0]:
                if not (more := output.read(1 << 20)):
                    break
                answer += more
                continue
            before_s, used_s = used_s, self._cpu_s()
            if used_s - before_s < LEAST_CPU_SHARE * PATIENCE_S:
                break
        self.close()
        return answer if answer.endswith(b"\n") else None

    def close(self) -> None:
        with self._lock:
            self._is_over.set()
            self._end()
        self._is_closed.set()
        self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start(self) -> None:
        numbers = os.getpid(), self._cap_bytes, int(self._gives_way)
        with suppress(OSError):
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, *map(str, numbers)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                bufsize=0,
                process_group=0,
            )
        if self._directory:
            self._tell(self._directory)

    def _end(self) -> None:
        process, self._process = self._process, None
        if process and process.stdin and process.stdout:
            with suppress(OSError, subprocess.TimeoutExpired), process.stdin, process.stdout:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait(1)  # It may be stuck in a disk.

    def _replace(self) -> None:
        """Starts the small process again when it has ended. That would die with this thread, so it stays."""
        pause_s = ROUND_S
        while not self._is_over.wait(pause_s):
            with self._lock:
                if self._is_over.is_set() or (self._process and self._process.poll() is None):
                    pause_s = ROUND_S
                    continue
                self._end()
                self._start()
            pause_s = min(2 * pause_s, MOST_PAUSE_S)
        self._is_closed.wait()

    def _tell(self, line: bytes) -> None:
        if self._process and self._process.stdin:
            with suppress(OSError):
                self._process.stdin.write(line.hex().encode() + b"\n")

    def _cpu_s(self) -> float:
        with suppress(psutil.Error):
            if self._process:
                return sum(
                    sum(child.cpu_times()[:2]) for child in psutil.Process(self._process.pid).children()
                )
        return 0


class _Watch:
    """The small process."""

    def __init__(self, cap_bytes: int) -> None:
        self._cap_bytes, self._directory = cap_bytes, Path(os.devnull)
        self._audit, self._ending = 0, -1
        """Its process, and a pipe whose closing tells it that the record has ended."""
        self._pause_s, self._next_s = ROUND_S, 0.0

    def run(self) -> None:
        with open(0, "rb", buffering=0) as orders:
            while True:
                if not select.select([orders], [], [], ROUND_S)[0]:
                    self._look()
                elif line := orders.readline().strip():
                    self._stop()
                    self._directory = Path(os.fsdecode(bytes.fromhex(line.decode())))
                else:
                    break
        if self._audit:
            os.close(self._ending)
            os.waitpid(self._audit, 0)

    def _look(self) -> None:
        if self._audit and os.waitid(os.P_PID, self._audit, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            self._stop()
            self._pause_s = min(2 * self._pause_s, MOST_PAUSE_S)
            self._next_s = time.monotonic() + self._pause_s
        with suppress(OSError):
            if not self._audit and time.monotonic() >= self._next_s and self._is_worth_following():
                self._start()

    def _is_worth_following(self) -> bool:
        files = (
            path for table in ("sent", "backhaul") for path in self._directory.glob(f"{table}/*.parquet")
        )
        return sum(path.stat().st_size for path in files) >= min(
            LEAST_BYTES, self._cap_bytes // 20 or LEAST_BYTES
        )

    def _start(self) -> None:
        ended, self._ending = os.pipe()
        if not (child := os.fork()):
            try:
                die_with_parent()
                os.close(self._ending)
                folder = os.open(self._directory, os.O_PATH)  # The name may come to mean the next record.
                _audit(Path(f"/proc/self/fd/{folder}"), bool(self._cap_bytes), ended)
            finally:
                os._exit(0)
        self._audit = child
        os.close(ended)

    def _stop(self) -> None:
        if self._audit:
            os.kill(self._audit, signal.SIGKILL)
            os.waitpid(self._audit, 0)
            os.close(self._ending)
            self._audit = 0


def pause_after(reading_s: float, followed_s: float) -> float:
    """Reading takes longer as a show goes on, and so is done less often.

    A busy city's also takes longer the longer the last pause was. So without a limit each would be several
    times the last, and most of the record would be left for the end.
    """
    return max(ROUND_S, min(reading_s / READING_SHARE, followed_s * LONGEST_PAUSE_SHARE))


def _audit(directory: Path, is_capped: bool, ended: int) -> None:
    from msgspec import json

    from lanterncast.system.garbage import collect_rarely
    from lanterncast.tools.audit.following import Following

    collect_rarely()
    following, pause_s, first_s = Following(directory, is_capped=is_capped), 0.0, time.monotonic()
    while not select.select([ended], [], [], pause_s)[0]:
        began_s = time.process_time()
        following.read()
        pause_s = pause_after(time.process_time() - began_s, time.monotonic() - first_s)
        following.play()
    audit = following.finish()
    with suppress(OSError):
        audit.keep()
    if "/proc/self/fd/" not in (audit.report.not_shown or ""):  # That would name a file by the wrong path.
        with open(1, "wb") as output:
            output.write(json.encode(audit.report) + b"\n")


if __name__ == "__main__":
    die_with_parent()
    if os.getppid() == int(sys.argv[1]):
        if int(sys.argv[3]):
            os.nice(19)
            with suppress(OSError):
                os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        name_process("lc audit")
        _Watch(int(sys.argv[2])).run()
