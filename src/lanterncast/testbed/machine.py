"""What this machine can spare: cores, memory and file descriptors."""

import math
import os
import resource
from contextlib import suppress
from pathlib import Path

import psutil

from lanterncast.model.errors import UserError

BYTES_PER_RELAY = 4_300_000
FILES_PER_RELAY = 2
SPARE_FILES = 128
WANTED_FILES = 65_536


def usable_cores() -> int:
    """Those that this process may run on, or fewer if its container has a quota."""
    cores = len(os.sched_getaffinity(0))
    try:
        quota_us, period_us = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        return max(1, min(cores, math.ceil(int(quota_us) / int(period_us))))
    except (OSError, ValueError):
        return cores


def passing_ports() -> range:
    """Those that the system hands out to whoever asks for any port."""
    try:
        lowest, highest = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()
        return range(int(lowest), int(highest) + 1)
    except (OSError, ValueError):
        return range(32_768, 61_000)


def check_memory(relays: int) -> None:
    """Refuses a run that would only end with the system killing processes at random."""
    available = psutil.virtual_memory().available
    with suppress(OSError, ValueError):
        available = min(available, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    if (needed := relays * BYTES_PER_RELAY) > available:
        raise UserError(
            f"{relays} relays need {needed / 1e9:.1f} GB of memory, and {available / 1e9:.1f} GB is free;"
            " use `simulate`, or several machines"
        )


def claim_file_descriptors(relays_in_group: int) -> None:
    """Raises this process's limit, which its children inherit, as far as is allowed and of use."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed = FILES_PER_RELAY * relays_in_group + SPARE_FILES
    if hard < needed:
        raise UserError(f"too few file descriptors: this run needs {needed}, and `ulimit -Hn` allows {hard}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, max(needed, WANTED_FILES))), hard))
