"""A forked process that does part of a simulation's work.

Invariant: it does not outlive the simulation, and its failure or death is raised where its answer is read.
"""

import gc
import multiprocessing
import signal
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from lanterncast.emulator.simulation.shared_pipe import SharedPipe
from lanterncast.model.errors import UserError
from lanterncast.protocol.net.processes import die_with_parent


class _Killed(UserError):
    """A worker that finds another dead passes this on as it is."""


class Worker:
    def __init__(self, serve: Callable[[SharedPipe], None]) -> None:
        """`serve` runs in the new process, and may answer with anything but text.

        A later worker may send to this one and read its answers, if the caller does not.
        """
        self._line, theirs = SharedPipe.pair()
        self._process = multiprocessing.get_context("fork").Process(
            target=_work, args=(serve, theirs), daemon=True
        )
        self._process.start()
        theirs.close()

    def send(self, message: object) -> None:
        try:
            self._line.send(message)
        except OSError:
            self.answer()

    def has_answered(self, wait_s: float) -> bool:
        return self._line.poll(wait_s)

    def answer(self) -> Any:
        try:
            answer = self._line.recv()
        except (EOFError, OSError):
            raise _Killed(
                "one of the simulation's processes was killed, perhaps for want of memory"
            ) from None
        if isinstance(answer, _Killed):
            raise answer
        if isinstance(answer, str):
            raise RuntimeError(f"one of the simulation's processes has failed:\n{answer}")
        return answer

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._line.close()


def _work(serve: Callable[[SharedPipe], None], line: SharedPipe) -> None:
    die_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    gc.freeze()  # Or the collector would copy every page that it shares with its parent.
    try:
        serve(line)
    except Exception as error:
        with suppress(OSError):
            line.send(error if isinstance(error, _Killed) else traceback.format_exc())
