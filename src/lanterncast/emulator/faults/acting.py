"""Turning an event of a scenario, or of the operator's, into what is done to the running cluster."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from lanterncast.emulator.faults.faults import Faults
from lanterncast.emulator.faults.notes import Notes
from lanterncast.emulator.faults.order_client import Applied
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import NO_MAJORITY, resolve, why_nothing_is_stored
from lanterncast.model.scenario import ORDERS, Event, Verb
from lanterncast.model.waiting_orders import NOT_STORED_YET, STORED_S, Outcome, WaitingOrders, in_words
from lanterncast.model.world import Action
from lanterncast.nodes.hosting.roles import Role
from lanterncast.record.record import RecordWriter

WRITTEN_S = 2
OPEN_S = 3
"""For which an `apply` waits for its turn and for the leader's trial of it, before it is refused."""
STARTED_S = 3
"""For which its answer then waits for new roofs to run, so that they need this machine no longer."""
BEHIND = "an earlier apply was still under way, so nothing was changed; give this one again"
UNANSWERED = "the controllers have not planned it in time, so nothing was changed"
DISK_S = 7
"""For which an answer waits for a disk, and so does the next action that may name its controller."""
_LOOK_S = 0.01


class Acting:
    def __init__(
        self,
        faults: Faults,
        notes: Notes,
        running_plan: Callable[[], Plan | None],
        has_majority: Callable[[], bool],
    ) -> None:
        self.waiting, self._told_to_wait = WaitingOrders(), 0
        self._has_majority = has_majority
        self._at_the_order_client = asyncio.Lock()
        self._waiting: set[asyncio.Task[Action]] = set()
        self._refusals: dict[int, tuple[str, bool]] = {}
        """By the `id` of each order that waits for its answer, why it has been taken back, if it has, and
        whether the store may have been told to keep it."""
        faults.order_client.on_refusal = self._hear_refusal
        self.has_old_disks = False
        self._faults, self._world, self._notes, self._running_plan = faults, faults.world, notes, running_plan
        self._in_turn = asyncio.Lock()
        """Actions are carried out in the order in which they came, or an earlier could undo a later."""
        self._replacing: dict[int, asyncio.Event] = {}
        """The controllers whose disks an action that has no answer yet is replacing, and whether that is in
        force. Only then does their keeper get the order."""

    def resolve(self, event: Event) -> Action:
        self._keep_dead(event)
        action = self._resolve(event, self._running_plan())
        if event.do == "pause":  # Those whose machine is away are paused only on record.
            action = _joined(
                action, self._faults.healing.running_unseen(self._named_already(event, "resume"))
            )
        if action.mesh and (
            why := self._why_nothing_is_stored()
            or self._faults.roofs.why_they_cannot_start(action.mesh, self._faults.books.out_of_reach)
        ):
            action = Action("apply", event.at, refusal=(event, why))
        return action

    def _why_nothing_is_stored(self) -> str | None:
        """By the controllers' own word."""
        if not self._has_majority():
            return NO_MAJORITY
        awaited = self._notes.standing.store_waits
        return str(awaited) if awaited else why_nothing_is_stored(self._world, self._notes.bad_disks)

    def _resolve(self, event: Event, plan: Plan | None) -> Action:
        notes = self._notes
        leader = notes.standing.last_leader if notes.standing.leader is None else notes.standing.leader
        return resolve(self._world, event, plan, leader, notes.standing.last_active)

    def _keep_dead(self, event: Event) -> Action:
        if event.do != "kill":
            return Action(event.do)
        return self._faults.healing.keep_dead(self._named_already(event, "restart"))

    def _named_already(self, event: Event, undo: Verb) -> Action:
        """The nodes that a `kill` or `pause` names, and that are in that state on record."""
        named = event.head_ends or ("active",) * event.head_end
        return self._resolve(replace(event, do=undo, head_end=False, head_ends=named), None)

    async def perform(self, event: Event, record: RecordWriter) -> Action:
        """Returns what was really done, once it is in force and on record. It leaves out no node."""
        faults = self._faults
        async with self._in_turn:
            while self._must_wait(event):
                await asyncio.sleep(_LOOK_S)
        if event.do in ORDERS:
            return await self._order(event, record)
        if event.disk == "old" and not self.has_old_disks:
            raise UserError("old disks are kept only for a scenario that uses them")
        if event.do == "hand_over" and len(self._world.working_head_ends()) < len(self._world.head_ends):
            raise UserError("a hand-over needs both head-ends, and one is down")
        held = self._keep_dead(event)
        asked = self.resolve(replace(event, at=faults.books.at))
        if beyond := faults.healing.beyond_reach(asked):
            away = ", ".join(f"{role} ({why})" for role, why in faults.books.out_of_reach.items())
            rest = ", so none of this action was carried out" * (
                faults.books.named(beyond) != faults.books.named(asked)
            )
            raise UserError(
                f"cannot {faults.books.in_words(beyond)} now{rest}; out of reach: {away or 'its process'}"
            )
        [action], in_force = faults.carry_out([asked])
        try:
            await self._until_done(action.controllers if action.disk != "kept" else (), in_force)
        except UserError as error:
            rest = "; the rest of this action goes ahead" * (len(faults.books.named(action)) > 1)
            raise UserError(f"{error}{rest}") from None
        await _until_written(record)
        if action.refusal:
            raise UserError(action.refusal[1])
        return asked if event.do == "pause" else _joined(action, held)

    def order_later(self, event: Event, record: RecordWriter) -> asyncio.Task[Action]:
        """For one that must be planned first. Any refusal goes on record."""
        self._waiting.add(storing := asyncio.create_task(self._store(event, record)))
        storing.add_done_callback(self._waiting.discard)
        return storing

    async def _order(self, event: Event, record: RecordWriter) -> Action:
        """The order goes on waiting after an answer that says so."""
        await asyncio.wait([storing := self.order_later(event, record)], timeout=STORED_S)
        if not storing.done():
            self._told_to_wait += 1
            self.waiting.note(self._told_to_wait, Outcome(in_words(event)))
            storing.add_done_callback(partial(self._end_wait, self._told_to_wait))
            raise UserError(f"{NOT_STORED_YET}. It is dropped if this run ends first")
        if refusal := (action := storing.result()).refusal:
            raise UserError(refusal[1])
        with suppress(TimeoutError):
            async with asyncio.timeout(STARTED_S):
                while action.mesh and (
                    self._faults.awaits_new_roofs or self._faults.installer.awaits_a_gateway
                ):
                    await asyncio.sleep(_LOOK_S)
        return action

    def _end_wait(self, key: int, storing: asyncio.Task[Action]) -> None:
        if storing.cancelled():
            self.waiting.end(key, "the run ended first")
        else:
            self.waiting.end(key, refusal[1] if (refusal := storing.result().refusal) else "")

    async def _store(self, event: Event, record: RecordWriter) -> Action:
        """Orders are judged one at a time, each against all before it and all that the store holds."""
        faults, order_client = self._faults, self._faults.order_client
        event, asked, is_behind = replace(event, at=faults.books.at), None, bool(order_client.applies)
        with suppress(TimeoutError):
            async with asyncio.timeout(OPEN_S if event.do == "apply" else None), self._at_the_order_client:
                while not (
                    asked := order_client.judged(
                        event, lambda it: self.resolve(replace(it, at=faults.books.at))
                    )
                ):
                    await asyncio.sleep(_LOOK_S)
        asked = asked or Action(
            "apply",
            event.at,
            refusal=(event, self._why_nothing_is_stored() or (BEHIND if is_behind else UNANSWERED)),
        )
        closings, ([action], in_force) = order_client.closings, faults.carry_out([asked])
        self._refusals[id(action)] = "", False
        try:
            await in_force.wait()
            await _until_written(record)
            while not (action.refusal or self._is_decided(action)):
                await asyncio.sleep(_LOOK_S)
        finally:
            why, _ = self._refusals.pop(id(action))
        if why:
            await _until_written(record)
        elif order_client.closings != closings:
            why = "the store has been given other orders meanwhile, so this one may not stand; give it again"
        return Action("apply", event.at, refusal=(event, why)) if why else action

    def _hear_refusal(self, applied: Applied, why: str) -> None:
        if id(applied.action) in self._refusals:
            self._refusals[id(applied.action)] = why, bool(applied.epoch)

    def _is_decided(self, action: Action) -> bool:
        """An `apply` that was taken back before it was confirmed needs no store to stay so."""
        faults, order_client = self._faults, self._faults.order_client
        if not faults.books.orders_are_on_record or order_client.is_pending(action):
            return False
        why, was_confirmed = self._refusals[id(action)]
        if why:
            return order_client.is_stored or not was_confirmed
        return order_client.is_open if action.mesh else order_client.is_answered

    def _must_wait(self, event: Event) -> bool:
        """Or neither action could be told whether the disk was replaced. A `kill` may come between tries."""
        named = event.controllers or ()
        by_name = any(isinstance(controller, str) for controller in named)
        return any(
            event.do != "kill"
            or not in_force.is_set()
            or self._faults.books.orders.disks_awaited(Role("controller", controller))
            for controller, in_force in self._replacing.items()
            if by_name or controller in named
        )

    async def _until_done(self, disks: Sequence[int], in_force: asyncio.Event) -> None:
        self._replacing |= dict.fromkeys(disks, in_force)
        try:
            await in_force.wait()
            async with asyncio.timeout(DISK_S):
                for controller in disks:
                    await self._until_disk_replaced(controller)
        except TimeoutError:
            raise UserError(
                f"the disk of controller {controller} cannot be replaced yet; "
                "that is tried until it works, unless you kill the controller"
            ) from None
        finally:
            for controller in disks:
                self._replacing.pop(controller, None)

    async def _until_disk_replaced(self, controller: int) -> None:
        """It is tried again and again, unless the controller is killed."""
        role = Role("controller", controller)
        node = self._faults.books.kept[role][controller]
        while self._faults.books.orders.disks_awaited(role) or node.owed_disk != "kept":
            if node.killed and node.owed_disk != "kept":
                raise UserError(f"controller {controller} was killed before its disk could be replaced")
            await asyncio.sleep(_LOOK_S)


def _joined(action: Action, more: Action) -> Action:
    return replace(
        action,
        relays=action.relays + more.relays,
        controllers=action.controllers + more.controllers,
        head_ends=action.head_ends + more.head_ends,
    )


async def _until_written(record: RecordWriter) -> None:
    """So that whoever is answered finds the event on record, unless the disk is held up."""
    is_written = record.written()
    with suppress(TimeoutError):
        async with asyncio.timeout(WRITTEN_S):
            while not is_written():
                await asyncio.sleep(0.002)
