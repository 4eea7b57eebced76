"""What this machine can spare: cores, memory and file descriptors."""

import math
import os
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from lanterncast.model.errors import UserError

BYTES_PER_RELAY = 4_300_000
FILES_PER_RELAY = 2
SPARE_FILES = 128
WANTED_FILES = 65_536
GROUPS, OWN_GROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")


def usable_cores() -> int:
    """Those that this process may run on, or fewer if its container or its unit has a quota."""
    cores = len(os.sched_getaffinity(0))
    for group in _control_groups("cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with suppress(OSError, ValueError):
                quota_us, period_us = (
                    int(word) for name in names for word in (group / name).read_text().split()
                )
                cores = min(cores, math.ceil(quota_us / period_us)) if quota_us > 0 else cores
    return cores


def free_memory() -> int:
    """Cached files count as free, since they make way."""
    free: int = psutil.virtual_memory().available
    for group in _control_groups("memory"):
        for limit, used, prefix in (("max", "current", ""), ("limit_in_bytes", "usage_in_bytes", "total_")):
            with suppress(OSError, ValueError):
                most, now = (int((group / f"memory.{name}").read_text()) for name in (limit, used))
                figures = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
                cached = sum(int(figures.get(f"{prefix}{kind}_file", 0)) for kind in ("active", "inactive"))
                free = min(free, max(most - now + cached, 0))
    return free


def _control_groups(resource_name: str) -> Iterator[Path]:
    """The folders of this process's own and of all above it, in either version of cgroups."""
    with suppress(OSError):
        for line in OWN_GROUPS.read_text().splitlines():
            _, resources, place = line.split(":", 2)
            if not resources or resource_name in resources.split(","):
                own = Path(place.lstrip("/"))
                yield from (GROUPS / resources / each for each in (own, *own.parents))


def passing_ports() -> range:
    """Those that the system hands out to whoever asks for any port."""
    try:
        lowest, highest = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()
        return range(int(lowest), int(highest) + 1)
    except (OSError, ValueError):
        return range(32_768, 61_000)


def relays_in_memory() -> int:
    return free_memory() // BYTES_PER_RELAY


def check_memory(relays: int) -> None:
    """Refuses a run that would only end with the system killing processes at random."""
    available = free_memory()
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
