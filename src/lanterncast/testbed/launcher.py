"""Starting some or all of a cluster's roles on this machine, and leaving no process behind.

Every process is forked, from this one or from a keeper, and dies with its parent. The forks come first,
before this process has an event loop or threads of its own.
"""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.net.config import Cluster
from lanterncast.net.processes import end_groups, fork, signal_group
from lanterncast.net.reporting import Failed, read_notes
from lanterncast.testbed.air_messages import Physics
from lanterncast.testbed.hub import run_hub
from lanterncast.testbed.job import Job
from lanterncast.testbed.machine import check_memory, claim_file_descriptors
from lanterncast.testbed.roles import Role, run_keeper

GRACE_S = 5
EXPLAIN_AFTER_S = 5
INTERRUPTS = (signal.SIGINT, signal.SIGTERM)

Main = Callable[[], Coroutine[Any, Any, None]]

log = logging.getLogger(__name__)


class Ending(NamedTuple):
    counted: bool
    """The run became ready, so there is a record worth auditing."""
    interrupted: bool


def conduct(cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path, job: Job) -> Ending:
    """Runs the air's hub, its recorder and the conductor here, together with `roles`."""
    with _forked(_mains(cluster, mesh, roles, state_dir, job)) as lines:
        return asyncio.run(_conduct(cluster, mesh, job, lines))


def take_part(cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path) -> None:
    """Runs `roles` for an air that is elsewhere, until its run ends or this process is interrupted."""
    with _forked(_mains(cluster, mesh, roles, state_dir, None)) as lines:
        asyncio.run(_outlast(lines))


def _mains(
    cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path, job: Job | None
) -> Iterator[tuple[str, Main]]:
    """What to fork, in an order that keeps the relays small and lets the rest share compiled code."""
    check_memory(sum(len(role.nodes(cluster, mesh)) for role in roles if role.kind == "relays"))
    claim_file_descriptors(max((len(role.nodes(cluster, mesh)) for role in roles), default=0))
    shards = [role for role in roles if role.kind == "shard"]
    controllers = [role for role in roles if role.kind == "controller"]
    for role in roles:
        if role not in shards + controllers:
            yield str(role), partial(run_keeper, cluster, mesh, role, state_dir)
    if job:
        scenario = job.scenario
        physics = Physics(mesh.fingerprint, scenario.seed, scenario.offset_ms, scenario.drift_ppm)
        yield "hub", partial(run_hub, cluster, mesh, physics)

        from lanterncast.model.record import check_unused

        check_unused(job.out)
    if controllers:
        from lanterncast.controller.process import preload

        with _explaining_a_wait("compiling the planner; later runs will not need to"):
            preload()
        for role in controllers:
            yield str(role), partial(run_keeper, cluster, mesh, role, state_dir)
    if job or shards:
        from lanterncast.testbed.replica import warm_up
        from lanterncast.testbed.shard import run_shard

        with _explaining_a_wait("compiling the air; later runs will not need to"):
            warm_up(mesh)
        for role in shards:
            yield str(role), partial(run_shard, cluster, mesh, role.number)
    if job:
        from lanterncast.testbed.recorder import run_recorder

        yield "recorder", partial(run_recorder, cluster, mesh, job.out, job.cap_bytes)


@contextmanager
def _explaining_a_wait(line: str) -> Iterator[None]:
    """By an alarm, since a thread would not be safe to fork beside."""
    before = signal.signal(signal.SIGALRM, lambda *_: log.info(line))
    signal.alarm(EXPLAIN_AFTER_S)
    try:
        yield
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, before)


@contextmanager
def _forked(mains: Iterable[tuple[str, Main]]) -> Iterator[dict[str, socket.socket]]:
    """Yields, for each process, a line that carries its last words and closes when it ends."""
    # SIGINT too, since a script's background job begins deaf to it.
    handlers = {number: signal.signal(number, signal.default_int_handler) for number in INTERRUPTS}
    pids, lines = [], {}
    try:
        for name, main in mains:
            lines[name], theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                pids.append(fork(f"lc {name}", partial(_run, main), theirs))
        yield lines
    finally:
        _end(pids)
        for line in lines.values():
            line.close()
        for number, handler in handlers.items():
            signal.signal(number, handler)


def _run(main: Main) -> None:
    asyncio.run(main())


def _end(pids: Sequence[int]) -> None:
    """Asks first, so that each keeper sees its own nodes gone."""
    for pid in pids:
        signal_group(pid, signal.SIGTERM)
        signal_group(pid, signal.SIGCONT)
    deadline_s = time.monotonic() + GRACE_S
    for pid in pids:
        while (
            not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            and time.monotonic() < deadline_s
        ):
            time.sleep(0.01)
    end_groups(pids)


def _watch(lines: Mapping[str, socket.socket], on_end: Callable[[str, str | None], None]) -> None:
    """Calls `on_end(name, reason)` once for each process that ends or gives up."""
    loop = asyncio.get_running_loop()

    def read(name: str) -> None:
        notes, _ = read_notes(lines[name])
        loop.remove_reader(lines[name])
        on_end(name, msgspec.msgpack.decode(notes[0], type=Failed).reason if notes else None)

    for name, line in lines.items():
        loop.add_reader(line, read, name)


def _on_interrupt(handler: Callable[[], object]) -> None:
    for number in INTERRUPTS:
        asyncio.get_running_loop().add_signal_handler(number, handler)


async def _conduct(cluster: Cluster, mesh: Mesh, job: Job, lines: Mapping[str, socket.socket]) -> Ending:
    from lanterncast.testbed.conductor import Conductor

    conductor = Conductor(cluster, mesh, job)
    _on_interrupt(conductor.interrupt)
    _watch(lines, lambda name, reason: conductor.live.fail(reason or f"the process of {name} has ended"))
    await conductor.run()
    return Ending(conductor.live.first_frame is not None, conductor.interrupted)


async def _outlast(lines: Mapping[str, socket.socket]) -> None:
    running, reasons, over = set(lines), [], asyncio.Event()

    def note_end(name: str, reason: str | None) -> None:
        log.info("%s has ended", name)
        running.remove(name)
        if reason:
            reasons.append(reason)
        if reason or not running:
            over.set()

    _on_interrupt(over.set)
    _watch(lines, note_end)
    await over.wait()
    if reasons:
        raise UserError(reasons[0])
