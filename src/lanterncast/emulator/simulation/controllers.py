"""The controllers' processes: each production state machine with its store member, planner and cables."""

from collections.abc import Callable
from functools import partial

from lanterncast.emulator.simulation import costs
from lanterncast.emulator.simulation.agenda import Agenda, Process
from lanterncast.emulator.simulation.planners import Planner, Planners
from lanterncast.emulator.simulation.store import Store
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.world import Action, World
from lanterncast.nodes.controller.controller import Controller
from lanterncast.nodes.controller.effects import Answer, PlanJob
from lanterncast.nodes.controller.installation import Installation
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    Alarm,
    Claim,
    Committed,
    Detour,
    Heartbeat,
    Message,
    Report,
)
from lanterncast.protocol.messages.tenure import Bystander


class _Node(Process):
    controller: Controller | None = None
    """None while the process starts."""
    arbiter: Bystander


class Controllers:
    def __init__(
        self,
        installation: Installation,
        world: World,
        agenda: Agenda,
        store: Store,
        run_id: str,
        *,
        plan: Planner,
        to_head_end: Callable[[Message], None],
        planner_processes: int = 0,
    ) -> None:
        self.frame = 0
        self._installation, self._mesh = installation, installation.mesh
        self._world, self._agenda, self._store, self._run_id = world, agenda, store, run_id
        self._to_head_end = to_head_end
        self.planners = Planners(self._mesh, agenda, plan, planner_processes)
        self._orders = StandingOrders()
        """The copy that the controllers' keepers hold."""
        self._requests: dict[int, Request] = {}
        """Each sender's newest, which it sends whenever it has a connection."""
        self._nodes = [_Node() for _ in world.controllers]
        for index, node in enumerate(self._nodes):
            self._boot(index, node)

    def __getitem__(self, index: int) -> Controller | None:
        return self._nodes[index].controller

    @property
    def leader(self) -> int | None:
        """The last to have taken the lead, even if it has since died."""
        head = self._store.contents.head
        return head.leader if head else None

    def tick(self) -> None:
        self._store.tick()
        for index, node in enumerate(self._nodes):
            if node.live and node.controller:
                node.controller.hear_stored(self._orders)
                for request in self._requests.values():
                    node.controller.hear_request(request)
                self._step(index, node, None)

    def broadcast(self, message: Message, sender: int | None = None) -> None:
        self._agenda.after(costs.CABLE_S, partial(self.hear, message, sender))

    def hear(self, message: Message, sender: int | None = None, to: str = CONTROLLER) -> None:
        for index, node in enumerate(self._nodes):
            is_addressed = to == CONTROLLER or to == f"{CONTROLLER} {index}"
            if not is_addressed or index == sender or index in self._world.isolated:
                continue
            if isinstance(message, Report) and node.live and node.controller:
                node.controller.step(self.frame, message)  # It has no effects.
            else:
                node.run(partial(self._step, index, node, message), droppable=True)

    def carry_out(self, action: Action) -> None:
        """Call after the world has taken the action."""
        for index in action.controllers:
            node = self._nodes[index]
            match action.do:
                case "kill":
                    node.kill()
                    node.controller = None
                    self._store.crash(index)
                case "pause":
                    node.pause()
                case "restart":
                    self._store.swap_disk(index, action.disk)
                    node = self._nodes[index] = _Node()
                    self._agenda.after(
                        costs.CONTROLLER_START_S, partial(node.run, partial(self._boot, index, node))
                    )
                case "resume":
                    node.resume()
            self._connect(index, node)

    def send(self, request: Request) -> None:
        self._agenda.after(costs.CABLE_S, partial(self._requests.__setitem__, request.sender, request))

    def keep(self, stored: StandingOrders) -> None:
        self._agenda.after(costs.CABLE_S, partial(setattr, self, "_orders", stored))

    def _boot(self, index: int, node: _Node) -> None:
        node.controller = Controller(index, len(self._nodes), self._installation, self._run_id)
        node.arbiter = Bystander(CONTROLLER, index, self._mesh.radio)
        self._connect(index, node)

    def _connect(self, index: int, node: _Node) -> None:
        connected = node.live and node.controller is not None and index not in self._world.isolated
        self._store.connect(index, connected)

    def _answer(self, index: int, node: _Node, answer: Answer) -> None:
        node.run(partial(self._step, index, node, answer))

    def _step(self, index: int, node: _Node, event: Message | Answer | None) -> None:
        if node.controller and isinstance(event, Claim | Detour):
            answer = node.arbiter.answer(event, self.frame)
            self._agenda.after(costs.CABLE_S, partial(self._to_head_end, answer))
            return
        for effect in node.controller.step(self.frame, event) if node.controller else ():
            if isinstance(effect, PlanJob):
                self.planners.submit(effect, partial(self._answer, index, node))
            elif isinstance(effect, Request):
                if index not in self._world.isolated:
                    self.broadcast(effect, index)
            elif not isinstance(effect, Heartbeat | Committed | Alarm):
                self._store.submit(index, effect, partial(self._answer, index, node))
            elif index not in self._world.isolated:
                if isinstance(effect, Heartbeat):
                    self.broadcast(effect, index)
                self._agenda.after(costs.CABLE_S, partial(self._to_head_end, effect))
