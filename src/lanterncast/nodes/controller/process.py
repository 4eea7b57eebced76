"""A controller's process: its state machine, on cables, a member of the store and planner processes."""

import asyncio
import logging
import sys
import time
from functools import partial
from pathlib import Path

from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Request
from lanterncast.nodes.controller import jobs
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.effects import Answer, Effect, PlanJob, ReadStore, StoreRead, SwapStore
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.planner_worker import PlannerWorker
from lanterncast.nodes.controller.step_thread import StepThread
from lanterncast.nodes.controller.store.binary import find_etcd
from lanterncast.nodes.controller.store.store import Store
from lanterncast.nodes.controller.survey import Surveyor
from lanterncast.nodes.controller.turnover import Turnover
from lanterncast.planner.methods import METHODS
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    HEAD_END,
    Alarm,
    Choice,
    Claim,
    Committed,
    Detour,
    HeadEndStatus,
    Heartbeat,
    Message,
    Report,
    Rise,
)
from lanterncast.protocol.messages.formats import SPOKEN
from lanterncast.protocol.messages.signing import is_signed, signed, signing_key
from lanterncast.protocol.messages.tenure import Bystander
from lanterncast.protocol.net.bulletins import Survey
from lanterncast.protocol.net.cables import Cables, places_of
from lanterncast.protocol.net.clocks import CableFilter, Clock
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.orders_line import OrdersLine
from lanterncast.protocol.net.polling import Poller
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.reporting import Leading, MemberState, StoreWaits, tell_conductor
from lanterncast.protocol.net.watermark import Watermark
from lanterncast.system.garbage import collect_in_short_pauses

NICENESS = {"first": 0, "repair": None, "patch": None, "improve": 10, "search": 10, "renew": 19}
"""Each kind of job has a process to itself, so a repair waits behind no other kind. Trials take that of the
first plan, which is idle by then. Only repairs and patches share a priority that the controller has."""
TURNOVER_LOOK_S = 0.5
SWITCH_S = 0.0003
"""For so long the state machine may keep the interpreter from the loop, which asks after each system call."""

log = logging.getLogger(__name__)


def preload(mesh: Mesh) -> None:
    find_etcd()
    jobs.warm_up()
    install(mesh)


async def run_controller(
    cluster: Cluster,
    mesh: Mesh,
    index: int,
    state_dir: Path,
    watermark: Watermark,
    clock: Clock,
    cable_filter: CableFilter,
    turnover: Turnover | None = None,
    first_format: int | None = None,
) -> None:
    """Until killed, or a `UserError` says that no plan fits the mesh or that the store cannot be used."""
    collect_in_short_pauses(handles_plans=True)
    sys.setswitchinterval(SWITCH_S)
    store = Store(cluster, index, state_dir, watermark, find_etcd())
    await _Shell(cluster, mesh, index, store, clock, cable_filter, turnover, first_format).run()


class _Shell:
    def __init__(
        self,
        cluster: Cluster,
        mesh: Mesh,
        index: int,
        store: Store,
        clock: Clock,
        cable_filter: CableFilter,
        turnover: Turnover | None = None,
        first_format: int | None = None,
    ) -> None:
        self._clock, self._filter, self._turnover = clock, cable_filter, turnover
        self._index, self._signing_key = index, signing_key(cluster.plan_key, mesh)
        self._controller = Controller(
            index,
            len(cluster.controllers),
            install(mesh, spares_masts=cluster.spares_masts),
            cluster.run_id,
            cluster.settings.planned_with,
            first_format,
        )
        self._cables = Cables(cluster, "controller", index, self._hear)
        self._arbiter = Bystander(CONTROLLER, index, mesh.radio)
        self._store = store
        store.witnesses.send_round = lambda nonce, question: self._cables.send(
            HEAD_END, Rise(index, nonce, question)
        )
        self._isolate(cable_filter.is_isolated)
        self._cables.poller = self._gateways = Poller()
        self._reports: list[Report] = []
        """Those that the state machine's thread has yet to be given."""
        settings = cluster.settings
        options = jobs.PlannerOptions(
            method=settings.method,
            whole_layers=settings.whole_layers,
            reserve=settings.reserve,
            first_seconds=settings.first_plan_seconds,
        )
        plan = partial(jobs.run_job, mesh, options=options)
        waits = settings.method not in METHODS
        self._workers = {
            kind: PlannerWorker(plan, self._step, nice, may_wait=waits) for kind, nice in NICENESS.items()
        }
        self._tasks, self._orders = asyncio.TaskGroup(), OrdersLine()
        self._frame: int | None = None
        self._announced_term, self._surveyor = 0, Surveyor(mesh, self._controller)
        self._cables.hear_operator = self._hear_operator
        self._cables.survey, self._cables.hear_release = self._survey, self._hear_release
        self._controller.releases.cabled = [*places_of(cluster)]
        self._unread_format = 0
        self._awaits_store, self._store_idle_at = False, 0
        self._thread, self._has_led = StepThread(mesh.radio), False

    async def run(self) -> None:
        async with self._tasks as tasks:
            for worker in self._workers.values():
                tasks.create_task(worker.run())
            tasks.create_task(self._thread.run())  # It begins once the planners have been forked.
            tasks.create_task(self._store.run(lambda whom: tell_conductor(StoreWaits(self._index, whom))))
            is_disks = self._store.is_disks
            tasks.create_task(
                self._store.report_member(lambda why: tell_conductor(MemberState(why, is_disks(why))))
            )
            tasks.create_task(self._cables.run())
            async for frame in self._clock.frames():
                await self._tick(frame)

    async def _tick(self, frame: int) -> None:
        def step() -> None:
            self._controller.note_reach(kin, stretch, has_slow_disk=has_slow_disk)
            self._controller.note_idle_store(store_idle_at)
            self._think(frame, None)

        self._frame = self._store.readers.frame = frame
        self._gateways.read()
        self._hand_reports_on()
        self._isolate(self._filter.is_isolated)
        store_idle_at = self._store_idle_at = self._store_idle_at if self._awaits_store else frame
        kin, stretch, has_slow_disk = self._cables.kin, self._store.stretch, self._store.has_slow_disk
        if orders := self._orders.read():
            self._thread.do(partial(self._controller.hear_stored, orders))
        if heartbeat := self._thread.overdue_heartbeat(frame):
            self._cables.send(CONTROLLER, heartbeat)  # The head-end is left to watch for darkness meanwhile.
        await self._thread.tick(frame, step)

    def _hand_reports_on(self) -> None:
        """They are dated by the clock, or the ticks that are still to be caught up with would age them."""

        def take(frame: int, heard_frame: int, reports: list[Report]) -> None:
            for report in reports:
                self._controller.step(heard_frame, report)
            self._surveyor.hear(frame, *reports)

        if self._reports and self._frame is not None:
            self._thread.do(partial(take, self._frame, self._clock.frame, self._reports))
            self._reports = []

    async def _survey(self) -> Survey | None:
        return await self._thread.ask(partial(self._surveyor.answer, self._frame or 0))

    def _isolate(self, isolated: bool) -> None:
        self._cables.isolated = self._store.peers.isolated = isolated

    def _hear_operator(self, message: Request | Choice) -> None:
        if isinstance(message, Request) and is_signed(message, self._signing_key):
            self._thread.do(partial(self._controller.hear_request, message))

    def _hear_release(self, name: str, release: Release) -> None:
        self._thread.do(partial(self._controller.releases.hear_cable, self._clock.frame, name, release))

    def _hear(self, message: Message) -> None:
        if not self._clock.admits(message) or self._frame is None:
            return
        if isinstance(message, Rise):
            if message.answer:
                self._store.witnesses.hear_round(message.nonce, *message.answer)
        elif isinstance(message, Request):
            self._hear_operator(message)
        elif isinstance(message, Claim | Detour):
            self._cables.send(
                f"{HEAD_END} {message.head_end_index}", self._arbiter.answer(message, self._frame)
            )
        elif self._thread.is_overrun:
            return
        elif isinstance(message, Report):
            if not self._reports:
                asyncio.get_running_loop().call_soon(self._hand_reports_on)
            self._reports.append(message)
        else:
            self._step(message)

    def _is_genuine(self, status: HeadEndStatus) -> bool:
        """A stolen gateway must not bring any orders. A serial that is no news needs no signature."""
        is_news = status.orders or status.serial > self._controller.stored_serial
        is_readable = not status.orders or status.orders.format in SPOKEN
        return not is_news or (is_readable and is_signed(status, self._signing_key))

    def _step(self, event: Message | Answer) -> None:
        assert self._frame is not None
        self._thread.do(partial(self._think, self._frame, event))

    def _think(self, frame: int, event: Message | Answer | None) -> None:
        """This runs on the state machine's thread."""
        if isinstance(event, HeadEndStatus) and not self._is_genuine(event):
            return
        if self._turnover and isinstance(event, HeadEndStatus):
            self._thread.on_loop(partial(self._turnover.hear, event))
        effects, leading = self._controller.step(frame, event), self._controller.leading
        if effects or leading != self._has_led:
            self._thread.on_loop(partial(self._act, frame, effects, leading=leading))
        self._has_led = leading

    def _act(self, frame: int, effects: list[Effect], *, leading: bool) -> None:
        for effect in effects:
            self._perform(frame, effect)
        if not leading:
            self._thread.note_heartbeat(frame, None)
            self._announce(0)

    def _perform(self, frame: int, effect: Effect) -> None:
        match effect:
            case Heartbeat():
                self._cables.send(CONTROLLER, effect)
                self._cables.send(HEAD_END, effect)
                self._thread.note_heartbeat(frame, effect)
                self._announce(effect.term)
            case Committed():
                self._cables.send(HEAD_END, signed(effect, self._signing_key))
            case Alarm():
                self._cables.send(HEAD_END, effect)
            case Request():
                self._cables.send(CONTROLLER, effect)
            case PlanJob():
                self._workers["first" if effect.is_trial else effect.kind].submit(effect)
            case ReadStore() | SwapStore():
                self._awaits_store = True
                self._tasks.create_task(self._ask_store(effect))

    async def _ask_store(self, request: ReadStore | SwapStore) -> None:
        while self._cannot_read(answer := await self._store.perform(request)) or self._awaits_turnover(
            answer
        ):
            await asyncio.sleep(TURNOVER_LOOK_S)
        self._awaits_store = False
        self._step(answer)

    def _cannot_read(self, answer: Answer) -> bool:
        """It never leads on a commit of another format, though its member of the store goes on voting."""
        if not (isinstance(answer, StoreRead) and answer.commit) or answer.commit.orders.format in SPOKEN:
            return False
        if self._unread_format != (in_use := answer.commit.orders.format):
            self._unread_format = in_use
            log.warning("this controller stands aside, since its release cannot read format %d", in_use)
        return True

    def _awaits_turnover(self, answer: Answer) -> bool:
        """A controller stands only on what it has read, so that is kept from it meanwhile."""
        if not ((turnover := self._turnover) and isinstance(answer, StoreRead)):
            return False
        cables, before = self._cables, turnover.awaited
        holds = turnover.holds(answer.commit, cables.reached, cables.take_strangers(), time.monotonic())
        if turnover.awaited and turnover.awaited != before:
            words = "the new set-up waits for %s; restart each with its new files, or take it out and stop it"
            log.warning(words, ", ".join(turnover.awaited))
        return holds

    def _announce(self, term: int) -> None:
        if term != self._announced_term:
            self._announced_term = term
            tell_conductor(Leading(self._index, term))
