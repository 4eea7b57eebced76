"""What is known of a running cluster: gathered from the hub, the keepers and the store, and recorded."""

import asyncio
import logging
import socket
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, partial

from msgspec import structs

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.followers import STALL_S
from lanterncast.emulator.air.pace import Pace
from lanterncast.emulator.cluster.attendance import Attendance
from lanterncast.emulator.cluster.fronts import Fronts
from lanterncast.emulator.cluster.hub_line import HubLine
from lanterncast.emulator.cluster.recorder_watch import RecorderWatch
from lanterncast.emulator.cluster.source_watch import SourceWatch
from lanterncast.emulator.cluster.throttle import Throttle
from lanterncast.emulator.cluster.waiting_viewers import count_waiting_viewers
from lanterncast.emulator.faults.acting import Acting
from lanterncast.emulator.faults.cable_watch import CableWatch
from lanterncast.emulator.faults.failure_count import FailureCount
from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.faults.forecast import Forecast
from lanterncast.emulator.faults.nodes import action_on
from lanterncast.emulator.faults.notes import Notes
from lanterncast.emulator.machines.keeper_messages import (
    LAUNCHER,
    Changed,
    FromKeeper,
    Obeyed,
    Posts,
    Replace,
    Roster,
    Trouble,
    Welcome,
)
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import descends_from
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.model.notices import Notices
from lanterncast.model.plan import Plan, padded
from lanterncast.model.reason import Reason
from lanterncast.model.scenario import Cause, Event, Verb
from lanterncast.model.world import Action, State
from lanterncast.nodes.controller.installation import Installation, install
from lanterncast.nodes.controller.recovery import delay_warning, recovery_warning
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.cable import Commit, Typed, is_rescue
from lanterncast.protocol.messages.store import Awaited
from lanterncast.protocol.net.bulletins import Bulletin, subscribe
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.reporting import (
    Cabled,
    Chosen,
    Failed,
    HeadEndWaits,
    Lined,
    MemberState,
    Recording,
    Sourced,
)
from lanterncast.protocol.net.ticks import Pictures
from lanterncast.record.record import RecordWriter
from lanterncast.record.shows import SourceState
from lanterncast.tools.audit.outages import MAX_OUTAGE_S
from lanterncast.tools.web.front.entrance import Ways
from lanterncast.tools.web.operator.ailments import Ailments
from lanterncast.tools.web.operator.believed import Belief, Believed
from lanterncast.tools.web.operator.captions import CaptionLine
from lanterncast.tools.web.operator.run import Ailment, Boards, has_majority, running_rescue

RECORDER_S = 1.5
"""For which the air stands still for a recorder that does nothing. A busy one gets `STALL_S`."""

log = logging.getLogger(__name__)


class LiveRun:
    """It is also the `RunView` of the operator's page, with the truth laid over what the nodes know."""

    is_emulated = True
    record: RecordWriter
    """Set by `begin`."""

    def __init__(self, cluster: Cluster, mesh: Mesh) -> None:
        self._captions = CaptionLine()
        self.hub = HubLine(cluster, self._hear_hub)
        self.attendance = Attendance(
            cluster, self, self._hear_keeper, self._follow_role, self._record_server_death
        )
        self.keepers, self.launchers = self.attendance.keepers, self.attendance.launchers
        self.faults = Faults(
            cluster,
            mesh,
            to_hub=self.hub.send,
            to_keeper=self.keepers.send,
            on_event=self._record_event,
            later=self._later,
        )
        self.forecast = Forecast(self.faults, self.hub.send)
        self.throttle = Throttle(self, mesh, self.faults.books, self.forecast, self.hub.send)
        self.fronts = Fronts(self, lambda: self.faults.order_client.mesh_is_stored)
        self.world = self.faults.world
        self._pace = Pace(mesh.radio)
        self._notes = notes = Notes(self.faults, lambda: self.record, lambda: self.frame)
        self.received, self.unserved = notes.service.received, notes.service.unserved
        self.served, self.served_since = notes.service.served, notes.service.served_since
        self.watching, self.misconfigured = notes.watching, notes.misconfigured
        self.count_waiting_viewers = partial(count_waiting_viewers, notes, self.viewer_address)
        self.long_dark_after = notes.long_dark_after
        self.acting = Acting(self.faults, notes, self._running_plan, self._has_majority)
        self._ailments = Ailments(self.world)
        self._believed = Believed(mesh)
        self.faults.on_new_mesh, self.faults.on_housing = self._take_mesh, self.fronts.look_again
        self.cable_watch = CableWatch(cluster, self.faults, self._later)
        self.delay_s = cluster.settings.delay_s
        self.frame: int = 0
        self.first_frame: int | None = None
        self.commits: deque[Plan] = deque(maxlen=16)
        """The newest ordinary ones."""
        self.reasons: deque[tuple[int, Reason]] = deque(maxlen=self.commits.maxlen)
        self.planned = False
        """Whether an epoch has been committed in this run."""
        self.running_epoch = 0
        self.collisions = 0
        self.source = SourceWatch(mesh.radio)
        self.changed = asyncio.Event()
        """Set by each frame."""
        self._failures = FailureCount(mesh.radio)
        self.unasked = self._failures.by_cause
        """How many nodes have been killed or paused with nobody asking, by cause."""
        self.restarts: Sequence[float] = ()
        self.ending = self.halted = False

        self._cluster, self._mesh = cluster, mesh
        self._untaken_events: list[tuple[Action, Cause | None]] = []
        self._commit_frame = self._saved_frame = 0
        self._recorder = RecorderWatch(mesh.radio, lambda: self._replace_recorder(unless_busy=True))
        self._first_fault: str | None = None
        self._viewer_ports = {relay: at[1] for relay, at in Ways.planned(cluster, mesh).addresses.items()}
        self._paused_servers: set[str] = set()
        self._run_id, self._spares_masts = "", cluster.spares_masts

    @cached_property
    def installation(self) -> Installation:
        return install(self._mesh, spares_masts=self._spares_masts)

    @property
    def rescue(self) -> Plan | None:
        plan = self.installation.revised(self.world.mesh).rescue if is_rescue(self.running_epoch) else None
        return running_rescue(plan, self.running_epoch, self.commits)

    @property
    def out_of_reach(self) -> Mapping[str, str]:
        """Each keeper or shard that is away, such as "shard:3", and why."""
        return {str(role): why for role, why in self.faults.books.out_of_reach.items()}

    @property
    def beyond_reach(self) -> Action | None:
        nodes = (node for kept in self.faults.books.kept.values() for node in kept.values())
        return (
            self.faults.healing.beyond_reach(action_on(nodes, "resume", 0))
            if self.faults.books.out_of_reach
            else None
        )

    async def admit(self, name: str, connection: socket.socket) -> None:
        await (self.launchers.admit(connection) if name == LAUNCHER else self.keepers.admit(name, connection))

    def begin(self, record: RecordWriter, welcome: Welcome) -> None:
        self.record, self._run_id = record, welcome.run_id
        self.attendance.begin(welcome)

    @property
    def real_time_factor(self) -> float | None:
        return self._pace.real_time_factor

    @property
    def longest_still_s(self) -> float:
        return self._pace.longest_still_s

    @property
    def breach_seen(self) -> str | None:
        """In words. A full disk or the cap may keep it out of the record."""
        stood = self.longest_still_s > MAX_OUTAGE_S and not self.hub.deposed
        standstill = f"a standstill of {self.longest_still_s:.1f} s" if stood else None
        return "a collision" if self.collisions else self._first_fault or standstill

    @property
    def leader(self) -> int | None:
        return self._notes.standing.leader

    @property
    def active_head_end(self) -> int | None:
        return self._notes.standing.active_head_end

    @property
    def store_waits(self) -> Awaited | None:
        return self._notes.standing.store_waits

    @property
    def losses(self) -> Mapping[Link, float]:
        return self._believed.losses

    @property
    def way_losses(self) -> Mapping[Way, float]:
        return self._believed.way_losses

    @property
    def belief(self) -> Belief:
        return self._believed.belief

    async def follow_beliefs(self) -> None:
        def hear(bulletin: Bulletin) -> None:
            if bulletin.run_id == self._run_id and bulletin.survey:
                self._believed.hear(bulletin.survey)

        def may_lead(controller: int) -> bool:
            return self.leader in (controller, None)

        places, secret = enumerate(self._cluster.controllers), self._cluster.secret
        await first_of(*(subscribe(at.cable, secret, hear, partial(may_lead, n)) for n, at in places))

    async def send_requests(self) -> None:
        cluster = structs.replace(self._cluster, run_id=self._run_id)
        await first_of(
            self.faults.requests.run(cluster, (place.cable for place in cluster.controllers)),
            self._captions.run(cluster, cluster.head_ends),
        )

    @property
    def notices(self) -> Notices:
        return self.faults.stored_orders.notices

    @property
    def boards(self) -> Boards:
        return Boards(self.faults.stored_orders.serial, self._notes.service.boards)

    async def caption(self, line: Typed) -> None:
        await self._captions.send_line(line)

    def ailments(self) -> list[Ailment]:
        found = self._ailments.look(self.frame, store_waits=self.store_waits is not None)
        if why := self.attendance.has_begun and (self.record.trouble or self._recorder.trouble):
            unsaved_s = (self.frame - self._saved_frame) * self._mesh.radio.frame_ms / 1000
            found.append(Ailment("record", "", why, unsaved_s))
        else:
            self._saved_frame = self.frame
        return found + [self._ailment_of(trouble) for trouble in self.launchers.troubles if not self.ending]

    def _ailment_of(self, trouble: Trouble) -> Ailment:
        mesh, why = self.world.mesh, ""
        if trouble.state == "full":
            points = (
                mesh.access_points[p].id for relay in trouble.relays for p in mesh.access_points_at[relay]
            )
            why = f"it has had no place for viewers at {', '.join(points)}"
        return Ailment("server", trouble.server, why, trouble.for_s, state=trouble.state)

    def take_events(self) -> list[tuple[Action, Cause | None]]:
        events, self._untaken_events = self._untaken_events, []
        return events

    def source_state(self) -> SourceState:
        return self.source.at(self.frame)

    def choose_source(self, source: int | None) -> None:
        self.source.chosen = Chosen(source)
        if self.attendance.has_begun and not self.ending:
            self.record.source_chosen(self.frame, None if source is None else source + 1)
        self._tell_head_ends_of_sources()

    def _tell_head_ends_of_sources(self) -> None:
        for role in self.attendance.rostered:
            if role.kind == "head-end":
                self.keepers.send(role, self.source.chosen)

    def viewer_address(self, relay: int) -> tuple[str, int] | None:
        group, away = self.faults.books.relays[relay].keeper.number, self.faults.books.out_of_reach
        if relay not in self._viewer_ports or Role("relays", group) in away or Role("shard", group) in away:
            return None
        return self._cluster.groups[group].viewer_host, self._viewer_ports[relay]

    def _running_plan(self) -> Plan | None:
        plans = [plan for plan in self.commits if plan.epoch <= self.running_epoch] or self.commits
        return plans[-1] if plans else None

    def _has_majority(self) -> bool:
        return has_majority(self.world, self.ailments(), self.store_waits)

    async def perform(self, event: Event) -> Action:
        if self.first_frame is None or self.ending:
            raise UserError("the run is not counting")
        return await self.acting.perform(event, self.record)

    def hear_commit(self, commit: Commit, seen_frame: int | None) -> None:
        """A stored plan for another mesh is no part of this run. No earlier run's epoch airs in this one,
        so only the very last is recorded, to show where this run goes on from."""
        if commit.mesh_fingerprint == (mesh := commit.orders.mesh_in(self._mesh)).fingerprint:
            self.planned |= commit.run_id == self._run_id
            if self.planned:
                self.faults.hear_stored(commit.plan.epoch, commit.orders, self.record)
                self.fronts.look_again()
            if descends_from(self.world.mesh, mesh):
                if not self.commits:
                    too_short = delay_warning(mesh, commit.plan, self.delay_s)
                    for warning in filter(None, (recovery_warning(mesh, commit.plan), too_short)):
                        log.warning("%s", warning)
                self.commits.append(padded(commit.plan, self.world.mesh))
                self.reasons.append((commit.plan.epoch, commit.reason))
            frame = self.frame if seen_frame is None else min(seen_frame, self.frame)
            self._commit_frame = max(frame, self._commit_frame)
            plans = self.installation.plans_of(commit)
            if commit.run_id != self._run_id and (mesh.revisions or mesh.uncabled):
                self.record.mesh_from(plans[-1].epoch, mesh)
            for plan in plans if commit.run_id == self._run_id else plans[-1:]:
                self.record.commit(self._commit_frame, plan, commit.reason)
            log.debug("frame %d: epoch %d is committed", self.frame, commit.plan.epoch)

    def _take_mesh(self) -> None:
        mesh, ports = self.world.mesh, self.faults.roofs.viewer_ports
        self.commits = deque((padded(plan, mesh) for plan in self.commits), self.commits.maxlen)
        self._notes.take_mesh()
        self._believed.take_mesh(mesh)
        self._viewer_ports.update(each for group in ports.values() for each in group.items())
        in_use = {g: {r: port for r, port in at.items() if r not in mesh.retired} for g, at in ports.items()}
        self.launchers.post(Posts(in_use))

    def _hear_hub(self, message: air.ToConductor) -> None:
        match message:
            case air.Began():
                self._begin_frame(message)
            case Pictures(rows):
                self.record.add_pictures(rows)
                self.source.hear(rows)
            case air.Halt():
                self.halted = True
            case _ if self.ending:
                pass
            case air.RecorderLate(for_s) if for_s >= RECORDER_S:
                self._replace_recorder(unless_busy=for_s < STALL_S)
            case air.RadioNews():
                self.faults.healing.hear_radio(message)
            case air.FollowerNews():
                self.faults.healing.hear_follower(message)
            case air.ShardNews():
                self.attendance.hear_shard(message)
        self.changed.set()

    def _replace_recorder(self, *, unless_busy: bool) -> None:
        self.launchers.send_all(Replace(air.RECORDER, unless_busy))

    def _begin_frame(self, began: air.Began) -> None:
        self.frame, self.throttle.behind_s = began.frame, time.monotonic() - began.wall_s
        self.running_epoch, self.collisions = began.recorded.epoch, began.recorded.collisions
        self._recorder.hear(began)
        if self.first_frame is not None:
            self.faults.books.at = round(
                max(self.frame + 1 - self.first_frame, 0) * self._mesh.radio.frame_ms / 1000, 4
            )
        self.faults.in_force(began.frame, began.applied)
        self.forecast.follow(began.frame)
        self._failures.begin_frame(began.frame)
        if not self.ending:
            self._follow_servers(self.launchers.troubles)
            self.faults.match_mesh(self.running_epoch)
        self.record.pace(began.frame, began.wall_s)
        self._pace.hear(began.frame, began.wall_s)
        self.throttle.allow_frames()

    def _follow_servers(self, troubles: Sequence[Trouble]) -> None:
        """One that is stopped from outside has failed, though it has no nodes for the event to name."""
        self._notes.service.begin_frame(self.frame, troubles)
        paused = {trouble.server for trouble in troubles if trouble.is_paused}
        for server in sorted(paused ^ self._paused_servers):
            ended = server not in paused and any(
                t.server == server and t.state == "stopped" for t in troubles
            )
            if not ended:
                verb: Verb = "pause" if server in paused else "resume"
                self._record_event(self.frame + 1, Action(verb, self.faults.books.at), "outside")
        self._paused_servers = paused

    def _record_event(self, frame: int, action: Action, cause: Cause | None) -> None:
        self.record.event(frame, action, cause)
        if cause in ("crash", "stall"):
            self._first_fault = self._first_fault or f"a {cause} in frame {frame}"
        self._untaken_events.append((action, cause))
        if action.relays or action.mesh:
            self.fronts.look_again()
        self._failures.hear(frame, action.do, self.faults.books.named(action), cause)
        if action.do == "kill":
            self._notes.forget(frame, action)
            self._ailments.forget(action)
        for relay in action.relays if action.do == "restart" else ():  # It may have been running already.
            self._notes.count_watchers(relay)

    def _hear_keeper(self, role: Role, message: FromKeeper) -> None:
        nodes = self.faults.books.kept[role]
        match message:
            case Cabled(peers) if role.kind == "head-end" and not self.ending:
                self._ailments.hear(role, message)
                self.cable_watch.hear(role.number, peers)
            case Cabled() | MemberState() | Recording() | HeadEndWaits():
                self._ailments.hear(role, message)
                if self._run_id:
                    self._notes.hear(role, message, ending=self.ending)
            case Lined(change) if role.kind == "head-end" and not self.ending:
                self._ailments.hear(role, message)
                self.record.line(role.number, change)
            case Sourced(lineup, standing_by) if role.kind == "head-end":
                self.source.hear_lineup(self.frame, message)
                if not standing_by and not self.ending:
                    self.record.source_on_air(self.frame, lineup.on_air + 1)
            case Failed(reason, is_local=True) if not self.ending:
                self.attendance.count_as_absent(role, reason)
                if not self.attendance.failure:
                    log.error("%s", reason)
            case Failed(reason):
                self.attendance.fail(reason)
            case Changed(state=state, cause=cause) if not self.ending:
                if state is State.DEAD and cause == "crash":
                    self.attendance.count_as_absent(role, f"a process of {role} has crashed")
                self.faults.healing.hear_keeper(role, message)
            case Obeyed(number):
                for order in self.faults.books.orders.confirm(role, number):
                    if order.do == "kill":
                        self._notes.forget(self.frame, action_on((nodes[n] for n in order.nodes), "kill", 0))
            case Roster() if not self.ending:
                self._take_roster(role, message)
            case _:
                self._notes.hear(role, message, ending=self.ending)

    def _take_roster(self, role: Role, roster: Roster) -> None:
        self._viewer_ports.update(roster.viewer_ports)
        if role.kind == "head-end":
            self.keepers.send(role, self.source.chosen)
        self.attendance.take_roster(role, roster)

    def _follow_role(self, role: Role) -> None:
        self._notes.recount_watchers(role)
        self.fronts.look_again()

    def _record_server_death(self, cause: Cause) -> None:
        """It served viewers and had no nodes, so the event names none."""
        self._record_event(self.frame + 1, Action("kill", self.faults.books.at), cause)
        self.unasked[cause] += 1

    def _later(self, seconds: float, call: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(seconds, lambda: None if self.ending else call())
