"""Starting some or all of a cluster's roles on this machine, and leaving no process behind.

Every process is forked, from this one or from a keeper, and dies with its parent.
"""

import asyncio
import dataclasses
import logging
import math
import signal
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from lanterncast.emulator.air.air_messages import COPY, RECORDER, Physics
from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.machines.briefing import Briefing
from lanterncast.emulator.machines.compilation import Compilation, planners_parts
from lanterncast.emulator.machines.posts import AddedServers, viewer_addresses, viewer_servers
from lanterncast.emulator.machines.priority import going_second
from lanterncast.emulator.machines.role_keepers import run_keeper, run_relays
from lanterncast.emulator.machines.servers import Server
from lanterncast.emulator.machines.supervisor import Main, Supervisor
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.nodes.hosting.log_pipe import log_never_waits
from lanterncast.nodes.hosting.machine import check_memory, claim_file_descriptors
from lanterncast.nodes.hosting.restarts import LONGEST_WAIT_S
from lanterncast.nodes.hosting.roles import Role
from lanterncast.nodes.hosting.watchdog import WATCHDOG, run_watchdog
from lanterncast.nodes.relay.compiled import compiling
from lanterncast.protocol.net import names
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.connections import REDIAL_S, listens_at
from lanterncast.protocol.net.hub_voting import hub_addresses
from lanterncast.protocol.net.inquiries import running_show
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.system.interrupts import heed, interrupted_by

if TYPE_CHECKING:
    from lanterncast.emulator.cluster.conductor import Conductor
    from lanterncast.emulator.cluster.record_place import RecordPlace

SAVING_S = 20
"""For the recorder's last rows, from when the disk has taken the rest of the record."""
HUB, FRONT, SIDE_FRONT, AUDITS = "hub", "front", "side-front", "audits"
_OF_ONE_RUN = HUB, RECORDER, AUDITS
_PAUSES_S = {HUB: 0.25, "deputy": 0.25, COPY: 0, RECORDER: 0, "head-end": 0, "controller": 0, "relays": 0}
"""The air waits for the first four. The rest are keepers, whose nodes would run on and count as paused."""
_TERMS_AHEAD = 1000
"""More than deputies can use up while the air's command starts."""

log = logging.getLogger(__name__)


class Ending(NamedTuple):
    out: Path
    """Where the record was written."""
    record: Path | None
    """Leads to it, even once the next run has moved it. None if it never had a folder."""
    counted: bool
    """The run became ready, so there is a record worth auditing."""
    interrupted: bool
    suspended: bool
    """A service was sent SIGTERM."""
    breach_seen: str | None
    last_frame: int = -1
    """The last counted one."""
    outage_s: float = 0
    """The longest that the page is sure of. The audit knows better."""


@contextmanager
def conduct(
    cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path, job: Job
) -> Iterator[Callable[[], Ending]]:
    """Runs the air's hub, its recorder and the conductor here, together with `roles`.

    Those run on when one run follows another, since the show may be going on under a deputy.

    Then it yields what waits for the record's end to be saved. Free all that the next run needs first.
    """
    supervisor = Supervisor()

    @cache
    def place() -> "RecordPlace":
        from lanterncast.emulator.cluster.record_place import RecordPlace

        made = afterwards.enter_context(_named_in_errors(RecordPlace(job, afterwards)))
        afterwards.callback(_await_record, made, supervisor)
        job.on_record(made.path)
        return made

    with ExitStack() as afterwards:
        with log_never_waits(), ExitStack() as held:
            job = _joining_any_show(cluster, mesh, job)
            mains = _compiling_relays(
                mesh, roles, _mains(cluster, mesh, roles, state_dir, held, supervisor, job, place)
            )
            with _forked(mains, supervisor), going_second(mesh):
                supervisor.servers_for = _added_servers(cluster, mesh, roles, state_dir, held)
                while (conductor := _conduct_once(cluster, mesh, job, supervisor, place())).needs_sequel:
                    supervisor.close(sparing=RECORDER, only=_OF_ONE_RUN)
                    afterwards.close()
                    place.cache_clear()
                    job = _joining_any_show(cluster, mesh, _next_job(job, conductor))
                    _fork_each(
                        [_hub(cluster, mesh, job), *_recording(cluster, mesh, job, place())], supervisor
                    )
        yield partial(_finish, conductor, place(), supervisor)


def _joining_any_show(cluster: Cluster, mesh: Mesh, job: Job) -> Job:
    if job.looks_for_a_show(cluster) and (show := asyncio.run(running_show(cluster, mesh))):
        log.info("the show is running, so this run joins it")
        hub_term = show.hub_term.succeeded_by(0, _TERMS_AHEAD)
        return dataclasses.replace(job, run_id=hub_term.run_id, term=hub_term.term)
    return job


def _next_job(job: Job, last: "Conductor") -> Job:
    if not last.live.attendance.has_begun:
        return dataclasses.replace(
            job.sequel(may_join=True), on_ready=job.on_ready, launched_s=job.launched_s
        )
    if not last.live.hub.deposed:
        log.warning("the run has lasted as long as one can, so another takes over with a new record")
    return job.sequel(may_join=bool(last.live.hub.deposed))


def _conduct_once(
    cluster: Cluster, mesh: Mesh, job: Job, supervisor: Supervisor, place: "RecordPlace"
) -> "Conductor":
    with ExitStack() as ending:
        ending.callback(place.leave)
        for number in _interrupts():  # The loop leaves the system's own handlers behind.
            ending.callback(signal.signal, number, signal.getsignal(number))
        return asyncio.run(_conduct(replace(cluster, run_id=job.run_id), mesh, job, supervisor, place))


def _finish(conductor: "Conductor", place: "RecordPlace", supervisor: Supervisor) -> Ending:
    _await_record(place, supervisor)
    live = conductor.live
    counted = live.first_frame is not None
    return Ending(
        place.out,
        place.kept,
        counted,
        conductor.interrupted,
        conductor.suspended,
        live.breach_seen,
        (live.record.info.last_frame if counted else None) or -1,
        conductor.outage_s,
    )


@contextmanager
def _named_in_errors(place: "RecordPlace") -> Iterator["RecordPlace"]:
    try:
        yield place
    except UserError as error:
        raise UserError(str(error).replace(str(place.path), str(place.out))) from error


def _await_record(place: "RecordPlace", supervisor: Supervisor) -> None:
    """An interrupt would lose the rows that wait, and could not end a process that is inside a disk."""
    with ExitStack() as deaf:
        for number in _interrupts():
            deaf.callback(signal.signal, number, signal.signal(number, signal.SIG_IGN))
        place.release(partial(supervisor.close, SAVING_S, only=[RECORDER]))


def take_part(cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path) -> None:
    """Runs `roles` for an air that is elsewhere, until it ends a run or this process is interrupted."""
    supervisor = Supervisor()
    with (
        log_never_waits(),
        ExitStack() as held,
        _forked(
            _compiling_relays(mesh, roles, _mains(cluster, mesh, roles, state_dir, held, supervisor)),
            supervisor,
        ),
    ):
        supervisor.servers_for = _added_servers(cluster, mesh, roles, state_dir, held)
        supervisor.agreement = cluster.agreement(mesh)
        supervisor.start(WATCHDOG, run_watchdog, pause_s=0)
        asyncio.run(_outlast(cluster, supervisor))


def _mains(
    cluster: Cluster,
    mesh: Mesh,
    roles: Sequence[Role],
    state_dir: Path,
    held: ExitStack,
    supervisor: Supervisor,
    job: Job | None = None,
    find_place: "Callable[[], RecordPlace | None]" = lambda: None,
) -> Iterator[tuple[str, Main]]:
    """What to fork, in an order that keeps the relays small and lets the rest share compiled code."""
    file_of = partial(_show_file, cluster, state_dir)
    check_memory(sum(len(role.nodes(cluster, mesh)) for role in roles if role.kind == "relays"))
    claim_file_descriptors(max((len(role.nodes(cluster, mesh)) for role in roles), default=0))
    names.learn(cluster.hosts)
    shards = [role for role in roles if role.kind == "shard"]
    controllers = [role for role in roles if role.kind == "controller"]
    servers: dict[str, Main] = {}
    for role in roles:
        if role.kind == "head-end":
            apart = len(controllers) < len(cluster.controllers)
            yield (
                str(role),
                partial(run_keeper, cluster, mesh, role, state_dir, Briefing(file_of(role)), apart=apart),
            )
        elif role.kind == "relays":
            addresses = viewer_addresses(cluster, mesh, role.number, held)
            yield str(role), partial(run_relays, cluster, mesh, role, addresses, Briefing(file_of(role)))
            for number, server in enumerate(viewer_servers(cluster, mesh, addresses, held)):
                servers[f"viewers:{role.number}.{number}"] = server
    if keepers := [str(role) for role in roles if role.kind == "relays"]:
        supervisor.keep_small(keepers)
    if servers:
        import lanterncast.nodes.relay.viewers.process  # noqa: F401
    yield from servers.items()
    for host in _side_front_hosts(cluster, roles):
        yield (
            SIDE_FRONT,
            Server(
                partial(
                    _run_side_front,
                    cluster,
                    mesh,
                    host,
                    RestartMemory[bytes](bytes, file_of(f"front-{host}")),
                )
            ),
        )
    if job:
        yield FRONT, Server(partial(_run_front, cluster, mesh, RestartMemory[bytes](bytes, file_of(FRONT))))
        yield _hub(cluster, mesh, job)
    place = find_place()  # It loads pyarrow, and may refuse, which should not wait for the compiler.
    if controllers or job or shards:
        from lanterncast.emulator.air.deputy import hubs_beside, run_copy
        from lanterncast.emulator.air.loading import airs_parts
        from lanterncast.emulator.air.relay_history import RelayHistory
        from lanterncast.emulator.air.shard import run_shard
        from lanterncast.emulator.faults.deputy_conductor import Stored, run_deputy_conductor
        from lanterncast.model.districts import district_count

        parts = planners_parts() if controllers else {}
        parts |= airs_parts(mesh) if job or shards else {}
        compilation = held.enter_context(closing(Compilation(parts)))
    if controllers:
        from lanterncast.nodes.controller.process import preload
        from lanterncast.nodes.controller.store.binary import find_etcd

        find_etcd()
        compilation.load(*planners_parts())
        preload(mesh)
        for role in controllers:
            yield str(role), partial(run_keeper, cluster, mesh, role, state_dir, Briefing(file_of(role)))
    if job or shards:
        compilation.load(*airs_parts(mesh))
        for role in shards:
            yield str(role), partial(run_shard, cluster, mesh, role.number, RelayHistory(file_of(role)))
        for hub_index in hubs_beside(cluster, [role.number for role in shards]):
            stored = RestartMemory[Stored](Stored, file_of(f"deputy-{hub_index}"))
            yield f"deputy:{hub_index}", partial(run_deputy_conductor, cluster, mesh, hub_index, stored)
            if district_count(mesh) > 1:
                yield f"{COPY}:{hub_index}", partial(run_copy, cluster, mesh, hub_index)
    if job and place:
        yield from _recording(cluster, mesh, job, place)


def _show_file(cluster: Cluster, state_dir: Path, role: Role | str) -> Path | None:
    """For a reboot under a deputy."""
    name = role if isinstance(role, str) else f"{role.kind}-{role.number}"
    return state_dir / f"{name}.show" if len(hub_addresses(cluster)) > 1 else None


def _added_servers(
    cluster: Cluster, mesh: Mesh, roles: Sequence[Role], state_dir: Path, held: ExitStack
) -> AddedServers:
    groups = _groups_in(roles)
    file = _show_file(cluster, state_dir, f"viewers-{groups[0]}") if groups else None
    return AddedServers(cluster, mesh, groups, held, file)


def _hub(cluster: Cluster, mesh: Mesh, job: Job) -> tuple[str, Main]:
    from lanterncast.emulator.air.hub import run_hub

    clocks = job.scenario.offset_ms, job.scenario.drift_ppm
    physics = Physics(job.run_id, mesh.digest, job.scenario.seed, *clocks, cluster.settings.delay_s)
    return HUB, partial(run_hub, replace(cluster, run_id=job.run_id), mesh, physics, job.term)


def _recording(cluster: Cluster, mesh: Mesh, job: Job, place: "RecordPlace") -> Iterator[tuple[str, Main]]:
    from lanterncast.emulator.air.recorder import run_recorder

    in_run = replace(cluster, run_id=job.run_id)
    yield RECORDER, partial(run_recorder, in_run, mesh, place.path, job.cap_bytes, place.await_claim)
    if place.owes_audits:
        yield AUDITS, place.audit_earlier


def _compiling_relays(
    mesh: Mesh, roles: Sequence[Role], mains: Iterable[tuple[str, Main]]
) -> Iterator[tuple[str, Main]]:
    """The same, while another core compiles the relay."""
    with compiling(len(mesh.relays) * any(role.kind == "relays" for role in roles)):
        yield from mains


def _groups_in(roles: Sequence[Role]) -> list[int]:
    return [role.number for role in roles if role.kind == "relays"]


def _side_front_hosts(cluster: Cluster, roles: Sequence[Role]) -> set[str]:
    """The air's machine has the front port itself, whatever name its viewers know it by."""
    groups = (cluster.groups[group] for group in _groups_in(roles))
    apart = (
        group for group in groups if not listens_at(cluster.front, replace(cluster.front, host=group.host))
    )
    return {group.viewer_host for group in apart} - {cluster.front.host}


async def _run_front(cluster: Cluster, mesh: Mesh, kept: RestartMemory[bytes], _on_full: object) -> None:
    from lanterncast.tools.web.front.process import run_front

    await run_front(cluster, mesh, kept)


async def _run_side_front(
    cluster: Cluster, mesh: Mesh, host: str, kept: RestartMemory[bytes], _on_full: object
) -> None:
    from lanterncast.tools.web.front.process import run_side_front

    await run_side_front(cluster, mesh, host, kept)


@contextmanager
def _forked(mains: Iterable[tuple[str, Main]], supervisor: Supervisor | None = None) -> Iterator[Supervisor]:
    """The recorder is left to save its last rows."""
    supervisor = supervisor or Supervisor()
    with interrupted_by(_interrupts()), ExitStack() as ending:
        ending.callback(supervisor.close, sparing=RECORDER)
        _fork_each(mains, supervisor)
        yield supervisor


def _fork_each(mains: Iterable[tuple[str, Main]], supervisor: Supervisor) -> None:
    for name, main in mains:
        heed()
        pause_s = _PAUSES_S.get(name.partition(":")[0], math.inf)
        supervisor.start(name, main, pause_s=pause_s, wait_s=REDIAL_S if name == HUB else LONGEST_WAIT_S)
    heed()


def _interrupts() -> list[signal.Signals]:
    """SIGINT even in a script's background job, which begins deaf to it, but not SIGHUP under `nohup`."""
    hang_up = [] if signal.getsignal(signal.SIGHUP) is signal.SIG_IGN else [signal.SIGHUP]
    return [signal.SIGINT, signal.SIGTERM, *hang_up]


def _on_interrupt(handler: Callable[[signal.Signals], object]) -> None:
    for number in _interrupts():
        asyncio.get_running_loop().add_signal_handler(number, handler, number)


async def _conduct(
    cluster: Cluster, mesh: Mesh, job: Job, supervisor: Supervisor, place: "RecordPlace"
) -> "Conductor":
    from lanterncast.emulator.cluster.conductor import Conductor

    async def supervise() -> None:
        await supervisor.run(cluster, conductor.live.attendance.fail, near=True)
        await asyncio.Event().wait()

    conductor = Conductor(cluster, mesh, job, place)
    _on_interrupt(lambda number: conductor.interrupt(suspend=job.is_service and number == signal.SIGTERM))
    await first_of(conductor.run(), supervise())
    return conductor


async def _outlast(cluster: Cluster, supervisor: Supervisor) -> None:
    reasons: list[str] = []
    over = asyncio.Event()

    def fail(reason: str) -> bool:
        reasons.append(reason)
        over.set()
        return True

    _on_interrupt(lambda _: over.set())
    await first_of(over.wait(), supervisor.run(cluster, fail, near=False))
    if reasons:
        raise UserError(reasons[0])
