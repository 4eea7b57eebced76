"""Continues a command that has been stopped, as by Ctrl-Z.

A command's processes lead their own groups, so they run on while it is stopped. But only the command can
restart them, so its machine would heal nothing. The command in turn restarts its watchdog.
"""

import asyncio
import logging
import os
import signal

from lanterncast.protocol.net.processes import state_of

WATCHDOG = "watchdog"
LOOK_S = 0.1
STOPPED_LOOKS = 5
"""A machine that is being frozen whole, a process at a time, has stopped the watchdog too by then."""

log = logging.getLogger(__name__)


def is_command_stopped() -> bool:
    """Whether a signal has stopped this process's parent. A debugger's hold does not count."""
    return state_of(os.getppid())[0] == "T"


def continue_command() -> None:
    os.kill(os.getppid(), signal.SIGCONT)
    log.warning("this command was stopped, and the show cannot do without it, so it is continued")


async def run_watchdog() -> None:
    """Runs in a child of the command. It counts its own looks, so its own pauses are left out."""
    looks = 0
    while True:
        await asyncio.sleep(LOOK_S)
        looks = looks + 1 if is_command_stopped() else 0
        if looks >= STOPPED_LOOKS:
            continue_command()
