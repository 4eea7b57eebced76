"""A whole cluster on a virtual clock: the production state machines and air.

Nothing here reads the wall clock or an unseeded source of chance, so a seed fixes the whole record.
"""

import logging
import random
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial

from msgspec import Struct

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.faults.installer import Installer
from lanterncast.emulator.faults.order_client import OrderClient
from lanterncast.emulator.machines.misconfiguring import misconfigured
from lanterncast.emulator.machines.naps import has_long_naps
from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda, Process
from lanterncast.emulator.simulation.commit_log import CommitLog
from lanterncast.emulator.simulation.controllers import Controllers
from lanterncast.emulator.simulation.head_ends import HeadEnds
from lanterncast.emulator.simulation.rooftops import Rooftops
from lanterncast.emulator.simulation.store import Store
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import ORDERS, Event, Scenario, Verb, parse_event
from lanterncast.model.world import Action, World
from lanterncast.nodes.controller.effects import PlanDone, PlanJob
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.controller.jobs import PlannerOptions, run_job, vet
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.gateway import Gateway
from lanterncast.nodes.relay.relay import Relay
from lanterncast.planner.methods import METHODS
from lanterncast.planner.own_scheduler import name_of
from lanterncast.planner.turns import Turns
from lanterncast.protocol.messages.cable import CONTROLLER, Commit, Grant, Message, Voucher, is_rescue
from lanterncast.record.record import LINGER_S, RecordWriter
from lanterncast.system.garbage import collect_rarely
from lanterncast.video.stream.picture import DELAY_S

WARM_UP_LIMIT_S = 15
"""Well past the promised 10 s. The run then counts anyway, so that `audit` can say who is dark."""

log = logging.getLogger(__name__)


class Options(Struct, frozen=True, kw_only=True):
    planner: PlannerOptions = PlannerOptions()
    first_plan: Plan | None = None
    """Run this instead of searching for one."""
    delay_s: float = DELAY_S
    keep_plan: bool = False
    """Never replace the first plan, even to repair it or by the rescue."""
    discipline: bool = True
    """False leaves the relays' clocks uncorrected, to show the collisions that follow."""
    cores: int = 1
    """Over 1, relays other than gateways live in processes of their own. The record is the same."""
    helpers: int = 0
    """Each of those shares its relays' thinking with so many more. The record is the same."""
    planner_processes: int = 0
    """So many may plan while the simulation goes on. The record is the same."""
    compiled: bool = False
    """On one core too, use the compiled relay if it has been made. Tests cannot look inside or patch it."""
    long_naps: bool | None = None
    """Whether relays take them (`relay.long_stands`). By default they do in a crowded city, as in a run."""


class _RelayNode(Process):
    has_started = False
    gateway: Gateway | None = None


class Simulation:
    def __init__(
        self, mesh: Mesh, scenario: Scenario, record: RecordWriter, options: Options | None = None
    ) -> None:
        collect_rarely()
        self.mesh, self.scenario, self.record = mesh, scenario, record
        record.info.head_ends = scenario.head_ends
        self.world = World(mesh, scenario.controllers, head_ends=scenario.head_ends)
        self.commits = CommitLog()
        self.first_frame: int | None = None
        self.first_plan_left_frame: int | None = None
        """When a second epoch began to run."""
        self._options = options or Options()
        record.info.delay_s, given = self._options.delay_s, self._options.first_plan
        record.info.method = "kept plan" if self._options.keep_plan else name_of(self._options.planner.method)
        self.installation = install(mesh, Turns.of(given) if given else None)
        if self._options.keep_plan:
            self.installation = replace(self.installation, rescue=None, rescue_lease_frames=0)
        self.world.admit = self.installation.admit
        self.world.clock = lambda: self.frame * mesh.radio.frame_ms / 1000
        self.installer = Installer(self.world)
        self.order_client = OrderClient(self.world, lambda request: self.controllers.send(request))
        self._unjudged: deque[Event] = deque()
        """Orders that wait for the leader's trial of the first of them."""
        self._judged: Action | None = None
        self._aired_epoch = 0
        """The newest that a gateway has run."""
        self.rescues: list[int] = []
        """The rescue epochs that have run."""
        self._chance = random.Random(scenario.seed)
        self._agenda = Agenda(mesh.radio)
        how = self._options
        self._roofs = Rooftops(mesh, scenario, record, how.delay_s, how.cores, how.compiled, how.helpers)
        self.misconfigured = self._roofs.misconfigured
        self._has_long_naps = has_long_naps(mesh) if how.long_naps is None else how.long_naps
        self._starts: list[int] = []
        """The ticks at which restarting relays will be up."""
        self._relays = [_RelayNode() for _ in mesh.relays]
        for index, node in enumerate(self._relays):
            self._boot_relay(index, node)
        self._roofs.get_ready()
        self.head_ends = HeadEnds(
            self.world,
            self._agenda,
            self._chance,
            to_controllers=lambda to, message: self.controllers.hear(message, to=to),
            to_gateway=self._to_gateway,
            on_line=record.line,
            on_takeover=record.takeover,
        )
        self._store = Store(
            scenario.controllers, self._agenda, self._chance, self._committed, witnesses=scenario.head_ends
        )
        # A user's scheduler may keep state, and a kept plan leaves nothing to wait for.
        is_pure = self._options.planner.method in METHODS and not self._options.keep_plan
        self.controllers: Controllers = Controllers(
            self.installation,
            self.world,
            self._agenda,
            self._store,
            run_id=f"seed {scenario.seed}",
            plan=self._plan,
            planner_processes=self._options.planner_processes * is_pure,
            to_head_end=partial(self.head_ends.deliver, CONTROLLER),
        )

    @property
    def frame(self) -> int:
        """The next to be played."""
        return self._roofs.frame

    @property
    def _air(self) -> Air:
        return self._roofs.air

    @property
    def plan(self) -> Plan:
        """The ordinary one that runs, or last ran."""
        return self.commits[self.head_ends.running_epoch - self.rescuing or min(self.commits)].plan

    @property
    def rescuing(self) -> bool:
        return is_rescue(self.head_ends.running_epoch)

    def relay(self, index: int) -> Relay | None:
        """On several cores, only a gateway."""
        return self._roofs.relay(index) if self._relays[index].has_started else None

    def layers(self, index: int) -> int:
        """What a relay hands its viewers now."""
        node = self._relays[index]
        return self._roofs.layers(index) if node.live and node.has_started else 0

    def dark(self) -> list[int]:
        """The relays that have a reachable access point but no base layer."""
        return sorted(self._dark())

    def _dark(self) -> Iterator[int]:
        at = self.world.mesh.access_points_at
        return (relay for relay in self.world.reachable() if at[relay] and not self.layers(relay))

    def play(
        self,
        progress: Callable[[float], None] = lambda seconds: None,
        skip: tuple[float, float] | None = None,
    ) -> None:
        """The whole scenario, but for the seconds of `skip`. `progress` is told the seconds played."""
        first_frame = self.warm_up()
        frames = self.mesh.radio.frames
        due = list(reversed(self.scenario.events))
        while (elapsed := self.frame - first_frame) < frames(self.scenario.seconds):
            if skip and elapsed == frames(skip[0]):
                self.skip(frames(skip[1]) - elapsed)
            while due and first_frame + frames(due[-1].at) <= self.frame:
                self.perform(due.pop())
            self.step()
            progress(elapsed * self.mesh.radio.frame_ms / 1000)
        self.finish()

    def warm_up(self) -> int:
        """Plays until every reachable access point has the base layer, and starts counting there."""
        while not self.commits:
            self._tick_cables()
        limit = self.mesh.radio.frames(WARM_UP_LIMIT_S)
        while self.frame < limit and (self._awaits_pictures() or next(self._dark(), None) is not None):
            self.step()
        self.first_frame = self.frame
        self._store.save_disks()
        self.record.start_counting(self.frame)
        return self.frame

    def _awaits_pictures(self) -> bool:
        """Among thousands of relays with long naps, one or another always has a change of layers ahead."""
        return self.frame < (self._roofs.lit_frame if self._has_long_naps else self._roofs.due_frame)

    def wait(self, seconds: float) -> None:
        for _ in range(self.mesh.radio.frames(seconds)):
            self.step()

    def skip(self, frames: int) -> None:
        """So many frames pass in which nobody thinks or sends, and every oscillator runs on."""
        self._roofs.skip(frames)

    def finish(self) -> None:
        self.record.stop_counting(self.frame - 1)
        self.wait(LINGER_S)
        self.controllers.planners.finish()
        self._roofs.finish()
        self.close()

    def close(self) -> None:
        """Ends its processes, whether or not it has finished."""
        self._roofs.close()
        self.controllers.planners.close()

    def do(self, verb: Verb, **fields: object) -> Action:
        """A scenario's event, now: `do("kill", relays=["busiest"], controllers=["leader"])`."""
        at = (self.frame - (self.first_frame or 0)) * self.mesh.radio.frame_ms / 1000
        line = {"at": at, "do": verb, **fields}
        event = parse_event(line, self.world.mesh, self.scenario.controllers, verb, self.scenario.head_ends)
        action, last_frame = self.perform(event), self.frame + self.mesh.radio.frames(WARM_UP_LIMIT_S)
        while action is None and self._unjudged and self.frame < last_frame:
            self.step()
        action = action or self._judged
        assert action, "no leader has planned it"
        return action

    def perform(self, event: Event) -> Action | None:
        """None for an order that the leader must plan first. It is then carried out, or refused."""
        if event.do not in ORDERS:
            return self._carry_out(self._resolve(event))
        self._unjudged.append(event)
        self._judge_orders()
        return None if self._unjudged else self._judged

    def _resolve(self, event: Event) -> Action:
        return resolve(self.world, event, self.plan, self.controllers.leader, self.head_ends.active)

    def _judge_orders(self) -> None:
        self._judged = None
        while self._unjudged and (action := self.order_client.judged(self._unjudged[0], self._resolve)):
            self._unjudged.popleft()
            self._judged = action
            self._carry_out_orders([action])

    def _carry_out_orders(self, actions: Iterable[Action]) -> None:
        if taken := [(self.frame, self._carry_out(action)) for action in actions]:
            self.order_client.follow_world(taken)

    def _carry_out(self, action: Action) -> Action:
        self.world.apply(action)
        self.record.event(self.frame, action)
        if action.do == "viewers":
            self._tell_viewers(action.access_point)
        elif action.mesh:
            self._relays += [_RelayNode() for _ in action.mesh.relays[len(self._relays) :]]
            self._roofs.grow(action.mesh, self.installer.births)
            self._roofs.on_air(Air.rerate, action.mesh.standing_backhaul)
            for index in self.world.point_ids:
                self._place_viewers(index)
        elif action.do == "loss":
            ways = action.ways, action.backhaul_ways
            self._roofs.on_air(Air.set_loss, action.rate, action.links, action.burst_ms, *ways)
        elif action.do == "throttle":
            self._roofs.on_air(Air.throttle, action.links or (), action.mbps)
        elif action.do in ("cut", "mend"):
            self._roofs.on_air(Air.set_cut, action.links or (), action.do == "cut")
        self.controllers.carry_out(action)
        for index in action.relays:
            self._act_on_relay(action.do, index)
        self.head_ends.carry_out(action)
        return action

    def step(self) -> None:
        """Plays one frame."""
        at = max(0, self.frame - (self.first_frame or 0)) * self.mesh.radio.frame_ms / 1000
        running_epoch = min(self.head_ends.running_epoch, self._aired_epoch)
        if self._unjudged:
            self._judge_orders()
        if self.order_client.applies:
            awaits = self.installer.awaits_a_gateway
            self._carry_out_orders(self.order_client.overdue(running_epoch, at, awaits))
        for action in self.installer.works_due(running_epoch, at):
            self._carry_out(action)
        self._roofs.recable(self.installer.recabling)
        self._tick_cables()
        self._feed_gateways()
        for index in self._roofs.step():
            node, relay = self._relays[index], self._roofs.relay(index)
            node.gateway = (node.gateway or Gateway(relay)) if relay.is_gateway else None
            if report := relay.take_report():
                self._aired_epoch = max(self._aired_epoch, report.epoch)
                self.controllers.broadcast(report)
                self._agenda.after(costs.CABLE_S, partial(self.head_ends.deliver, f"gateway {index}", report))

    def _tick_cables(self) -> None:
        self.controllers.frame = self.head_ends.frame = self.frame
        self.controllers.planners.catch_up()
        self._agenda.advance()
        self._store.witnesses_answer = self.head_ends.answering
        self.controllers.tick()

    def _feed_gateways(self) -> None:
        if rows := self.head_ends.tick():
            self.record.add_pictures(rows)
        if self.first_plan_left_frame is None and self.head_ends.running_epoch > 1:
            self.first_plan_left_frame = self.frame
        if self.rescuing and self.head_ends.running_epoch not in self.rescues[-1:]:
            self.rescues.append(self.head_ends.running_epoch)

    def _to_gateway(self, index: int, message: Message) -> None:
        node = self._relays[index]
        if node.gateway:
            node.run(partial(self._hear_at_gateway, node.gateway, message), droppable=True)

    def _hear_at_gateway(self, gateway: Gateway, message: Message) -> None:
        if isinstance(answer := gateway.hear(message), Grant | Voucher):
            sender = answer.arbiter if isinstance(answer, Grant) else answer.gateway
            self._agenda.after(costs.CABLE_S, partial(self.head_ends.deliver, sender, answer))

    def _plan(self, job: PlanJob) -> PlanDone:
        if job.plan is None and self._options.first_plan:
            return vet(self.mesh, job, self._options.first_plan)
        if job.plan and self._options.keep_plan and not job.outgrown:
            return vet(job.orders.mesh_in(self.mesh), job, job.plan)
        return run_job(self.mesh, job, self._options.planner)

    def _committed(self, commit: Commit) -> None:
        self.commits.add(commit)
        if mesh := self.installer.hear_stored(commit.plan.epoch, commit.orders):
            self.record.mesh_from(commit.plan.epoch, mesh)
            self._roofs.grow(self.world.mesh, self.installer.births)
        if commit.orders.serial != self.order_client.stored.serial:
            self.controllers.keep(commit.orders)
        self.order_client.hear_stored(commit.plan.epoch, commit.orders)
        for action in self.order_client.inherited():
            self._carry_out(action)
        for plan in self.installation.plans_of(commit):
            self.record.commit(self.frame, plan, commit.reason)

    def _act_on_relay(self, verb: Verb, index: int) -> None:
        node = self._relays[index]
        if verb == "restart":
            node = self._relays[index] = _RelayNode()
            start_s = self._start_s()
            boot = partial(self._boot_relay, index, node, start_s - costs.RELAY_START_S)
            self._agenda.after(start_s, partial(node.run, boot))
        elif verb == "resume":
            if node.has_started:
                self._roofs.on_air(Air.resume, index)
            node.resume()
        else:
            self._roofs.on_air(Air.silence, index)
            node.kill() if verb == "kill" else node.pause()

    def _start_s(self) -> float:
        """A keeper starts its relays one after another."""
        self._starts = [tick for tick in self._starts if tick > self._agenda.now]
        start_s = costs.relay_start_s(len(self._starts))
        self._starts.append(self._agenda.now + self._agenda.ticks(start_s))
        return start_s

    def _boot_relay(self, index: int, node: _RelayNode, waited_s: float = 0) -> None:
        mesh = self.world.mesh
        birth_epoch = self.installer.birth_of(index) if mesh.revisions else 0
        installation = self.installation.revised(mesh)
        site = installation.site(index, birth_epoch)
        if index in self.world.misconfigured:
            site = misconfigured(mesh, index, partial(installation.site, birth_epoch=birth_epoch or 1))
        options, node.has_started = self._options, True
        config = RelayConfig.of(
            mesh,
            site,
            delay_s=options.delay_s,
            discipline=options.discipline,
            long_naps=self._has_long_naps,
            waited_s=waited_s,
        )
        self._roofs.boot(index, config)
        node.gateway = Gateway(self._roofs.relay(index)) if config.gateway else None
        self._place_viewers(index)

    def _place_viewers(self, index: int) -> None:
        if index in self.world.point_ids and self._relays[index].has_started:
            self._roofs.on_relay(index, "set_access_points", self.world.asks_by_position(index))
        for point in self.world.mesh.access_points_at[index]:
            if point in self.world.viewers:
                self._tell_viewers(point)

    def _tell_viewers(self, point: int) -> None:
        at = self.world.mesh.access_points[point]
        if self._relays[at.relay].has_started:
            position = [name for name in self.world.point_ids_at(at.relay) if name is not None].index(at.id)
            self._roofs.on_relay(at.relay, "set_viewers", position, self.world.viewers[point])
