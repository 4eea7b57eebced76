"""Why a process has ended, and how soon it is started again."""

import math
import os
import signal
import time

from lanterncast.model.scenario import Cause

FIRST_WAIT_S = 0.25
LONGEST_WAIT_S = 10
_SENT_BY_OTHERS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)


def cause_of_end(wait_status: int) -> Cause:
    return "outside" if -os.waitstatus_to_exitcode(wait_status) in _SENT_BY_OTHERS else "crash"


class BackOff:
    """No wait after a first failure, and then one that doubles until a process has lasted for a while."""

    def __init__(self, longest_wait_s: float = LONGEST_WAIT_S) -> None:
        self._wait_s, self._longest_wait_s = 0.0, longest_wait_s
        self._started_s = -math.inf

    def next_wait_s(self) -> float:
        now_s = time.monotonic()
        lasted = now_s - self._started_s > LONGEST_WAIT_S
        self._wait_s = 0 if lasted else min(max(2 * self._wait_s, FIRST_WAIT_S), self._longest_wait_s)
        self._started_s = now_s + self._wait_s
        return self._wait_s


def when(wait_s: float) -> str:
    return f"in {wait_s:g} s" if wait_s else "at once"
