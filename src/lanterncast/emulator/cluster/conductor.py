"""The course of a run: gather the roles, start the air, count, play the scenario, and stop in good order."""

import asyncio
import gc
import logging
import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, suppress

from lanterncast.emulator.air.air_messages import Halt, Release
from lanterncast.emulator.air.pace import WINDOW_S
from lanterncast.emulator.cluster.folders import (
    OPEN_ENDED,
    empty_record,
    is_inside_another,
    numbered_mark,
)
from lanterncast.emulator.cluster.gathering import REJOIN_S, REMIND_S, Gathering
from lanterncast.emulator.cluster.job import Job, last_frame_of_any_run
from lanterncast.emulator.cluster.live_run import LiveRun
from lanterncast.emulator.cluster.record_place import RecordPlace
from lanterncast.emulator.faults.cable_watch import FIRST_DIAL_S
from lanterncast.emulator.faults.forecast import split_foreseeable
from lanterncast.emulator.machines.keeper_messages import SaveDisk, Stop, Terms, Welcome
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.world import Action, State
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.store.reader import committed
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import listen, serve
from lanterncast.protocol.net.hub_voting import hub_addresses
from lanterncast.protocol.net.processes import first_of
from lanterncast.record.breach_mark import breach_mark
from lanterncast.record.record import LINGER_S, RecordWriter
from lanterncast.system.garbage import collect_in_short_pauses
from lanterncast.tools.web.front.process import FRONT, PAGE
from lanterncast.tools.web.operator.port import operator_server

START_S = 180
"""Wall time for the nodes to start and the first plan to be committed, beyond the search itself."""
DEPOSED_S = 2
"""For a machine that was frozen to learn that the air did not stand still with it."""
COLD_START_S = 30
"""Air time for the base layer to reach everyone. The promise is 10."""
AIR_STUCK_S = 60
STOP_S = 20
REAL_TIME = 0.98

_LOOK_S = 0.05
_LINGER_WALL_S = 3

log = logging.getLogger(__name__)


class Conductor:
    def __init__(self, cluster: Cluster, mesh: Mesh, job: Job, place: RecordPlace) -> None:
        self.live = LiveRun(cluster, mesh)
        if job.port_of:
            self.live.faults.roofs.port_of = job.port_of
        self._gathering = Gathering(cluster, mesh, job, self.live, self._wait_wall, self._begin_again)
        if job.open_ended:
            self.live.attendance.can_do_without = self._gathering.can_do_without
        self.needs_sequel = False
        """A run without a scenario has lasted as long as one can, or the show is not where it had thought."""
        self.outage_s = 0.0
        """The longest that the page is sure of, once the run has ended."""
        self._place = place
        self.interrupted = self.suspended = False
        self._cluster, self._mesh, self._job = cluster, mesh, job
        self._foreseeable, self._other_events = split_foreseeable(job.scenario.events, mesh)
        self._url = ""
        self._released = self._marked_breach = False

    def interrupt(self, *, suspend: bool) -> None:
        """`suspend`: another run will follow, so the other machines should wait for it."""
        self.interrupted, self.suspended, self.needs_sequel = True, suspend, False
        self.live.changed.set()

    async def run(self) -> None:
        self.live.launchers.post(Terms(self._cluster.agreement(self._mesh)))
        cluster, live = self._cluster, self.live

        async def admit(name: str, connection: socket.socket) -> None:
            purpose, _, port = name.partition(" ")
            if purpose == PAGE and connection.family == socket.AF_UNIX:
                await serve_page(connection)
            elif purpose == FRONT:
                await live.fronts.admit(port, connection)
            else:
                await live.admit(name, connection)

        async def conduct() -> None:
            async with page:  # Its farewell needs the lines to be served still.
                await self._conduct()

        page = AsyncExitStack()
        server = operator_server(
            live,
            self._note_outage,
            settings=self._cluster.settings,
            give_way=live.throttle.until_calm,
            waiting=live.acting.waiting,
        )
        serve_page = await page.enter_async_context(server)
        roles = serve(listen(cluster.conductor), cluster.secret, admit, live.attendance.note_refusal)
        await first_of(conduct(), roles, live.launchers.watch(), live.fronts.keep_told())

    async def _conduct(self) -> None:
        live = self.live
        installation, _ = await asyncio.gather(
            asyncio.to_thread(install, self._mesh, spares_masts=self._cluster.spares_masts),
            self._gather_roles(),
        )
        if self.interrupted or self.needs_sequel:
            return
        scenario = self._job.scenario
        self._place.writers.callback(self._discard_empty_record)
        record = self._place.writers.enter_context(
            RecordWriter(
                self._place.path,
                self._mesh,
                mode="run",
                controllers=len(self._cluster.controllers),
                seed=scenario.seed,
                head_ends=len(self._cluster.head_ends),
                cap_bytes=self._job.cap_bytes,
                delay_s=self._cluster.settings.delay_s,
                take_folder=self._place.claim,
                was_writable=is_inside_another(self._place.out),
            )
        )
        record.info.method = self._cluster.settings.method
        if is_inside_another(self._place.out):
            record.mark(numbered_mark(self._place.out))
        if self._job.open_ended:
            record.mark(OPEN_ENDED)
            live.restarts = self._place.restarts
        sites = installation.packed_sites()
        agreement = self._cluster.agreement(self._mesh)
        places = self._cluster.head_ends, self._cluster.groups
        live.begin(
            record, Welcome(self._job.run_id, agreement, 0, sites, *places, live.delay_s, self._job.term)
        )
        try:
            watching = self._read_commits(), live.follow_beliefs(), self._watch_air(), live.hub.keep_open()
            serving = live.count_waiting_viewers(), live.send_requests()
            await first_of(*watching, *serving, self._play(), self._until_deposed())
        except BaseException:
            await self._stop(everywhere=live.first_frame is None and not (self._job.term or live.hub.deposed))
            raise
        await self._stop(everywhere=not (self.suspended or self.needs_sequel), has_ended=True)

    async def _until_deposed(self) -> None:
        while (frame := self._leave_if_deposed()) is None:
            await asyncio.sleep(_LOOK_S)
        why = f"the show has gone on without this machine since frame {frame}, where its record ends"
        if not self._job.open_ended:
            raise UserError(why)
        log.warning("%s; another record follows", why)
        self._begin_again()

    def _begin_again(self) -> None:
        self.needs_sequel = not self.interrupted

    def _leave_if_deposed(self) -> int | None:
        """Returns the frame at which the record then ends."""
        live = self.live
        if not (news := live.hub.deposed):
            return None
        live.record.leave_show(frame := min(news.frame or live.frame, live.frame, live.record.info.left_at))
        return frame

    def _discard_empty_record(self) -> None:
        """If the air never ran, the same command may be tried again."""
        if self._place.kept and not self._released:
            empty_record(self._place.path)

    def _note_outage(self, outage_s: float) -> None:
        self.outage_s = outage_s

    def _mark_breach(self) -> None:
        if not self._marked_breach and (breach := self.live.breach_seen):
            self._marked_breach = True
            self.live.record.mark(breach_mark(breach))

    async def _gather_roles(self) -> None:
        cluster, live = self._cluster, self.live

        async def reach_hub() -> None:
            await self._wait_wall(lambda: live.fronts.port is not None, float("inf"))
            self._url = f"http://{Address(cluster.front.host, live.fronts.port or 0)}/"
            await self._gathering.run()

        async def give_up() -> None:
            await self._wait_wall(lambda: False, float("inf"))

        await first_of(reach_hub(), give_up(), live.hub.keep_open())

    def _reaches_a_gateway(self) -> bool:
        faults = self.live.faults
        return not all(
            faults.books.relays[relay].is_away(faults.books.out_of_reach) for relay in faults.world.gateways
        )

    async def _read_commits(self) -> None:
        live = self.live
        # Until its keeper has answered, a controller may be one of an earlier run.
        while not all(
            role in live.attendance.rostered or role in live.attendance.absent
            for role in live.faults.books.kept
        ):
            await asyncio.sleep(_LOOK_S)
        while self._job.term and not live.frame:
            await asyncio.sleep(_LOOK_S)
        await self._wait_wall(lambda: not self._job.term or live.running_epoch > 0, DEPOSED_S)
        on_air = live.running_epoch
        async for commit, frame in committed(self._cluster, self._job.run_id if self._job.term else ""):
            if commit.plan.epoch + 1 >= on_air:  # This record has nothing of earlier ones.
                live.hear_commit(commit, frame)

    async def _play(self) -> None:
        live = self.live
        doing = "joining" if self._job.term else "planning, and starting"
        log.info("%s %d relays; the operator's page is at %s", doing, len(live.served), self._url)
        # Walking numba's and pyarrow's objects would hold up this loop for 0.1 to 0.3 s at a time.
        gc.freeze()
        collect_in_short_pauses(handles_plans=True)
        await (self._join_air() if self._job.term else self._start_air())
        state = "the show is on record again" if self._job.term else await self._warm_up()
        if self.interrupted:
            return
        live.first_frame = await self._begin_forecast()
        live.record.start_counting(live.first_frame)
        log.info("ready %.1f s after launch: %s", self._wall_s(), state)
        asyncio.get_running_loop().run_in_executor(None, self._job.on_ready, self._url)  # It may print.
        await self._count(live.first_frame)

    async def _begin_forecast(self) -> int:
        """Returns the first frame to be counted, which is the first whose weather can still be on time."""
        live, frames = self.live, self._mesh.radio.frames
        foreseeable, others = self._foreseeable, self._other_events
        first_loss = next((event for event in foreseeable if event.do == "loss"), None)
        first = (
            max(live.frame, live.throttle.furthest_allowed - frames(first_loss.at) if first_loss else 0) + 1
        )
        live.forecast.add((first + frames(event.at), event) for event in foreseeable)
        live.throttle.expect_event(first + frames(others[0].at) if others else None)
        while live.frame + 1 < first and not self.interrupted:
            await self._next_frame()
        return first

    async def _join_air(self) -> None:
        """The record answers for a frame once it has the pictures and packets that are then being played."""
        live = self.live
        live.throttle.expect_event(None)
        await self._wait_wall(
            lambda: live.faults.books.kept.keys() <= {*live.attendance.rostered, *live.keepers.absent},
            REJOIN_S,
        )
        await live.hub.open(joins=True)
        self._released = True
        while not (live.frame or self.interrupted):
            await self._next_frame()
        await self._wait_wall(lambda: live.running_epoch > 0, AIR_STUCK_S)  # The recorder tells of it.
        live.record.join_show(since := live.frame + self._mesh.radio.frames(live.delay_s + LINGER_S))
        while live.frame < since and not self.interrupted:
            await self._next_frame()
        live.cable_watch.doubt_the_unconnected()

    async def _start_air(self) -> None:
        live = self.live

        def unattached() -> list[int]:
            relays = enumerate(live.world.relays)
            return [
                r for r, state in relays if state is State.LIVE and not live.faults.books.relays[r].attached
            ]

        def is_ready() -> bool:
            return live.planned and not unattached()

        def awaits_store() -> bool:
            """The log and the page say for whom, and starting again would not bring them."""
            return self._job.open_ended and not live.planned and live.store_waits is not None

        patience_s = START_S + self._cluster.settings.first_plan_seconds
        while not (is_ready() or self.interrupted):
            await self._wait_wall(lambda: not awaits_store(), float("inf"))
            if await self._wait_wall(lambda: is_ready() or awaits_store(), patience_s):
                continue
            if live.planned:
                raise UserError(f"{len(unattached())} relays did not reach their shard in {patience_s:g} s")
            why = f": {live.store_waits}" if live.store_waits else ""
            raise UserError(f"the controllers committed no plan in {patience_s:g} s{why}")
        while not await self._wait_wall(self._reaches_a_gateway, REMIND_S):
            log.info("waiting for a gateway of %s", ", ".join(map(str, live.faults.books.out_of_reach)))
        await self._wait_wall(is_ready, patience_s)
        if not self.interrupted:
            live.hub.send(Release())
            self._released = True

    async def _warm_up(self) -> str:
        """Says who has video. A run without a scenario starts without a cable that is cut, as it does without
        a machine, and does not end the show for those who have it because others are dark."""
        live, mesh = self.live, self.live.world.mesh
        next_doubt = mesh.radio.frames(FIRST_DIAL_S)
        while not self.interrupted:
            live.throttle.expect_event(
                live.frame + 1
            )  # The count may begin with any frame, and an event with it.
            await self._next_frame()
            reachable = live.world.reachable()
            dark = [p.id for p in mesh.access_points if p.relay in reachable and not live.received[p.relay]]
            is_whole = not live.faults.awaits_new_roofs
            if live.frame and is_whole and not dark and live.world.head_end is State.LIVE:
                break
            if self._job.open_ended and live.frame >= next_doubt:
                next_doubt = live.frame + mesh.radio.frames(FIRST_DIAL_S)
                live.cable_watch.doubt_the_unconnected()
            if live.frame > mesh.radio.frames(COLD_START_S):
                who = f"{len(dark)} access points, such as {dark[0]!r}, have" if dark else "the mesh has"
                trouble = f"after {COLD_START_S} s of air time, {who} no video"
                if self._job.open_ended and dark and any(live.received[p.relay] for p in mesh.access_points):
                    return trouble
                raise UserError(trouble)
        return "every reachable access point has video"

    async def _count(self, first_frame: int) -> None:
        live, scenario, frames = self.live, self._job.scenario, self._mesh.radio.frames
        events = deque(self._other_events)
        last_frame, linger = first_frame + max(frames(scenario.seconds), 1) - 1, frames(LINGER_S)
        last_frame = (
            min(last_frame, last_frame_of_any_run(self._mesh.radio)) if self._job.open_ended else last_frame
        )
        live.acting.has_old_disks = any(event.disk == "old" for event in events)
        if live.acting.has_old_disks:
            live.keepers.send_all(SaveDisk())

        def next_due() -> int | None:
            return first_frame + frames(events[0].at) if events else None

        def is_due() -> bool:
            return (frame := next_due()) is not None and frame <= live.frame + 1

        def due() -> Iterator[Action]:
            while is_due():
                if (event := events.popleft()).may_strand is None:
                    yield live.acting.resolve(event)
                else:
                    live.acting.order_later(event, live.record)

        is_cut_short = False
        while live.frame < last_frame + linger:
            if self.interrupted:
                events.clear()
                live.forecast.cancel()
                if not is_cut_short and live.long_dark_after(live.frame - linger):
                    await self._linger(linger)
                is_cut_short, last_frame = True, min(last_frame, max(live.frame - linger, first_frame))
            elif is_due():
                live.faults.carry_out(due())
            live.throttle.expect_event(next_due())
            await self._next_frame()
        live.record.stop_counting(last_frame)
        self.needs_sequel = self._job.open_ended and not self.interrupted

    async def _linger(self, frames: int) -> None:
        """The last frames of a run are not counted, so an interrupt would cut an outage short."""
        live, until = self.live, self.live.frame + frames
        live.throttle.expect_event(None)
        with suppress(TimeoutError):
            async with asyncio.timeout(_LINGER_WALL_S):
                while live.frame < until:
                    await self._next_frame()

    async def _watch_air(self) -> None:
        live, frame, running_s, stuck_s, seen_s, said_slow = self.live, 0, 0, 0, 0, False
        while True:
            await asyncio.sleep(1)
            seen_s = seen_s + 1 if live.breach_seen else 0
            if seen_s > DEPOSED_S * (len(hub_addresses(self._cluster)) > 1):
                self._mark_breach()
            running_s += self._released
            stuck_s = stuck_s + self._released if live.frame == frame else 0
            frame, factor = live.frame, live.real_time_factor
            if stuck_s:  # So that a standstill is on record, however the run ends.
                live.record.pace(frame, time.monotonic())
            if stuck_s >= AIR_STUCK_S:
                raise UserError(f"the air has been stuck in frame {frame} for {AIR_STUCK_S} s")
            if factor and factor < REAL_TIME and running_s > WINDOW_S and not said_slow:
                said_slow = True
                log.warning("the air has slowed to %.2f of real time, which leaves it as correct", factor)

    async def _stop(self, *, everywhere: bool, has_ended: bool = False) -> None:
        """The air stops first, so that the record does not show the nodes' ends as failures.

        If a broadcast has been broken off, the other machines are left to wait for the next.
        """
        live = self.live
        live.ending = True
        if self._released and self.interrupted:
            live.record.pace(live.frame, time.monotonic())
        live.hub.send(Halt())
        waited_s = 0.0
        while not live.halted and live.hub.is_open and waited_s < STOP_S:
            await asyncio.sleep(_LOOK_S)
            waited_s += _LOOK_S
        self._leave_if_deposed()
        self._mark_breach()
        if everywhere:
            live.launchers.send_all(Stop(has_ended))
            with suppress(TimeoutError):
                async with asyncio.timeout(STOP_S):
                    await live.keepers.until_all_left()
        live.hub.close()

    async def _next_frame(self) -> None:
        await self.live.changed.wait()
        self.live.changed.clear()
        self._raise_failure()

    async def _wait_wall(self, holds: Callable[[], bool], seconds: float) -> bool:
        """False if the time runs out first. An interrupt ends the wait too."""
        while not (holds() or self.interrupted):
            self._raise_failure()
            if seconds <= 0:
                return False
            await asyncio.sleep(_LOOK_S)
            seconds -= _LOOK_S
        return True

    def _raise_failure(self) -> None:
        if self.live.attendance.failure:
            raise UserError(self.live.attendance.failure)

    def _wall_s(self) -> float:
        return time.monotonic() - self._job.launched_s
