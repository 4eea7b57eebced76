"""Which port each relay serves its viewers on, in a run on one machine.

A viewer's address should outlast the run, and any change to the mesh. So, as in DHCP, the machine remembers
what it gave to each relay behind each front port, and gives it to another run only when nothing else is left.
"""

import fcntl
import os
import socket
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import cache

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.machine import passing_ports
from lanterncast.protocol.net.config import Address
from lanterncast.protocol.net.connections import bind
from lanterncast.system.cache import cache_folder, keep
from lanterncast.system.durable import write_durably

VIEWER_PORTS = range(20_000, 65_500)
BLOCK = 100
"""Runs share out ports so many at a time."""

Memory = dict[int, dict[str, int]]
"""By front port, with the last used last: the port of each relay."""


def claim_among_runs(name: str, held: ExitStack) -> bool:
    """False if another run has it. Holding a port does not keep another run from holding it."""
    with suppress(OSError), ExitStack() as claiming:
        claiming.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0lanterncast-{name}")
        held.enter_context(claiming.pop_all())
        return True
    return False


def claim_viewer_ports(
    front: Address, relays: Sequence[str], held: ExitStack, batch: int = 0
) -> dict[str, int]:
    """By id. Once no port is left, a relay gets 0. Each of a run's batches is remembered by itself."""

    @cache
    def claim(block: int) -> bool:
        return claim_among_runs(f"ports-{block}", held)

    def is_free(port: int) -> bool:
        if port not in passing and port != front.port and claim(_block(port)):
            with suppress(UserError), bind(Address(front.host, port)):
                return True
        return False

    passing, key = passing_ports(), batch << 16 | front.port
    with _remembered() as memory:
        before = memory.pop(key, {})
        ports = {name: before[name] for name in relays if name in before and is_free(before[name])}
        taken = set(ports.values())
        offered = (p for block in _by_preference(front, taken, memory) for p in range(block, block + BLOCK))
        free = (port for port in offered if port not in taken and is_free(port))
        ports = {name: ports.get(name) or next(free, 0) for name in relays}
        blocks = set(map(_block, ports.values()))
        for other in [other for other, its in memory.items() if blocks & set(map(_block, its.values()))]:
            del memory[other]
        if front.port:
            memory[key] = {name: port for name, port in ports.items() if port}
    return ports


def ports_for_added_roofs(front: Address, held: ExitStack) -> Callable[[int, str], int]:
    """Gives the port of the first roof that `apply` adds, of the second, and so on. It is
    remembered by the roof's id too, since the next run may begin with that roof."""

    @cache
    def batch(number: int) -> list[int]:
        return [*claim_viewer_ports(front, list(map(str, range(BLOCK))), held, number + 1).values()]

    @cache
    def port_of(number: int, name: str) -> int:
        if (port := batch(number // BLOCK)[number % BLOCK]) and front.port:
            scribe.submit(remember, name, port)  # The conductor must not wait for a disk.
        return port

    def remember(name: str, port: int) -> None:
        with _remembered() as memory:
            memory.setdefault(front.port, {})[name] = port

    scribe = held.enter_context(ThreadPoolExecutor(1, "ports"))
    return port_of


def _block(port: int) -> int:
    return port - port % BLOCK


def _by_preference(front: Address, taken: set[int], memory: Memory) -> list[int]:
    """Its own blocks, then nobody's from one that depends on the front port, then those longest unused."""
    ranks = {_block(port): age for age, ports in enumerate(memory.values(), 1) for port in ports.values()}
    ranks |= dict.fromkeys(map(_block, taken), -1)
    passing = passing_ports()
    blocks = [first for first in VIEWER_PORTS[::BLOCK] if first not in passing]
    favourite = zlib.crc32(str(front.port).encode()) % max(len(blocks), 1)
    return sorted(blocks[favourite:] + blocks[:favourite], key=lambda block: ranks.get(block, 0))


@contextmanager
def _remembered() -> Iterator[Memory]:
    """One run at a time. A memory that cannot be read or written is no reason not to run."""
    memory: Memory = {}
    path, before = None, b""
    with ExitStack() as locked:
        with suppress(OSError, UserError):
            path = cache_folder() / "viewer-ports.json"
            locked.callback(os.close, folder := os.open(path.parent, os.O_RDONLY))
            fcntl.flock(folder, fcntl.LOCK_EX)
        with suppress(OSError, msgspec.DecodeError):
            memory = msgspec.json.decode(before := path.read_bytes(), type=Memory) if path else {}
        yield memory
        if path and (now := msgspec.json.encode(memory)) != before:
            keep(lambda: write_durably(path, now))
