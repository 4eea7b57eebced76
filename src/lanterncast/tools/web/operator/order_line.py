"""A page's orders on their way to the store, one at a time. `model.outbox` says what becomes of each.

Invariant: a waiting order is refused by this page only once a receipt has shown that it is in touch with a
working store. Until then its beliefs may be those of the outage.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import force_setattr, replace

from lanterncast.model import annex
from lanterncast.model.errors import UserError
from lanterncast.model.outbox import Order, Pending, outcome
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.waiting_orders import NOT_STORED_YET, STORED_S, Outcome, WaitingOrders
from lanterncast.system.disk_threads import DiskQueue
from lanterncast.tools.web.operator.network_clock import NetworkClock
from lanterncast.tools.web.operator.order_files import OrderFile, OrderFiles

MOST_WAITING = 256
DISK_S = 3
NOT_STORED = "the controllers have not stored it yet, and the page goes on asking while it is needed"

Wish = tuple[StandingOrders, tuple[str, ...] | None]
"""The `orders` and `may_darken` of a request."""

log = logging.getLogger(__name__)


class OrderLine:
    def __init__(
        self, wish: Callable[[Pending, StandingOrders], Wish], send: Callable[[Request | None], None]
    ) -> None:
        """`wish` raises UserError to refuse an order. `send` is given None once nothing is asked for."""
        self.waiting = WaitingOrders()
        self.stored: StandingOrders | None = None
        """Unpacked."""
        self.frame = 0
        """Air time, or a little less."""
        self.clock: NetworkClock | None = None
        """Air time as all pages have it. Unlike `frame`, it does not drift."""
        self._wish, self._send = wish, send
        self._line: list[Pending] = []
        self._answers: dict[int, asyncio.Future[str]] = {}
        self._due_s: dict[int, float] = {}
        """By when each of those answers is to be given. A page that was stopped gives it late."""
        self._places: dict[int, int] = {}
        """By sender, of those in line or listed."""
        self._asked: tuple[int, int] | None = None
        """The sender of the order that was last asked for, and the serial that the request follows."""
        self._number = 0
        self._files: OrderFiles | None = None
        self._disk = DiskQueue()

    @property
    def orders(self) -> list[Order]:
        return [pending.order for pending in self._line]

    @property
    def told_to_wait(self) -> list[Order]:
        return [pending.order for pending in self._line if pending.is_told_to_wait]

    def keep_in(self, files: OrderFiles) -> None:
        """Takes up what an earlier page has left there. Call before any is given."""
        self._files = files
        for file in files.read():
            self._places[file.sender] = file.place
            self.waiting.note(file.sender, file.outcome)
            self._line += [replace(file.pending, is_sent=True)] if file.pending else []
        if self.stored:
            self.hear(self.stored)

    def hear(self, stored: StandingOrders) -> None:
        self.stored = stored
        for pending in [each for each in self._line if self._date(each)]:
            earlier = {each for each, place in self._places.items() if place < self._places[pending.sender]}
            earlier.update([*map(_probe_of, earlier), _probe_of(pending.sender)])
            pending.is_told_to_wait |= time.monotonic() > self._due_s.get(pending.sender, 0)
            if (refusal := outcome(pending, stored, earlier)) is not None:
                self._end(pending, refusal)
        if self._line:  # Later commits may have come with this one.
            asyncio.get_running_loop().call_soon(self._ask)

    def hear_time(self) -> None:
        """Call when the clock has heard a survey."""
        if self.stored and any(pending.undated_s for pending in self._line):
            self.hear(self.stored)

    def _date(self, pending: Pending) -> bool:
        """Returns whether it has a date. Without one, nothing can tell which stored orders are later."""
        if pending.undated_s and self.clock and self.clock.frame():
            given_s, pending.undated_s = self.clock.corrected(pending.undated_s), 0
            pending.given_frame = self.clock.frame_at(given_s)
            pending.frame = 0 if pending.against else pending.given_frame
            force_setattr(pending.order, "given_s", given_s)  # The page knows an order by its identity.
        return not pending.undated_s

    async def give(self, order: Order) -> None:
        """Raises UserError unless it is stored in time. It goes on waiting after an answer that says so.

        The end of a watch does not wait, since the page judges that anew.
        """
        if len(self._line) >= MOST_WAITING:
            raise UserError(f"{MOST_WAITING} orders are waiting already, so this one is not taken")
        pending = Pending(2 * secrets.randbits(61), order)
        if self.clock:
            pending.given_frame = self.clock.frame()
            pending.undated_s = 0 if pending.given_frame else self.clock()
        pending.against, pending.frame = (self.stored.serial, 0) if self.stored else (0, self.frame)
        self._places[pending.sender] = max(self._places.values(), default=0) + 1
        self._line.append(pending)
        answer = self._answers[pending.sender] = asyncio.get_running_loop().create_future()
        self._due_s[pending.sender] = time.monotonic() + STORED_S
        self._ask()
        try:
            await asyncio.wait([answer], timeout=STORED_S)
        finally:
            pending.is_told_to_wait = True  # Or its giver has gone.
        if order.ends and not answer.done():
            self._end(pending, NOT_STORED)
            self._ask()
        trouble = "" if answer.done() else await self._keep(pending)
        if refusal := answer.result() if answer.done() else NOT_STORED_YET + trouble:
            raise UserError(refusal)

    async def _keep(self, pending: Pending) -> str:
        """Returns a sentence if the disk does not take it."""
        self.waiting.note(pending.sender, Outcome(str(pending.order)))
        try:
            await asyncio.wait_for(asyncio.shield(self._write(pending.sender, replace(pending))), DISK_S)
        except OSError as error:
            return f". It is lost if the page stops, since that cannot save it: {str(error) or 'no answer'}"
        return ""

    def _write(self, sender: int, pending: Pending | None) -> asyncio.Future[None]:
        file, files = (
            OrderFile(sender, self._places[sender], self.waiting.listed[sender], pending),
            self._files,
        )
        return asyncio.wrap_future(self._disk.submit(lambda: files.write(file) if files else None))

    def _end(self, pending: Pending, refusal: str) -> None:
        sender, listed = pending.sender, self.waiting.listed
        self._line.remove(pending)
        self._due_s.pop(sender, None)
        if answer := self._answers.pop(sender, None):
            answer.set_result(refusal)
        if self._asked and self._asked[0] == sender:
            self._send(None)
        if sender in listed:
            self._write_outcome(sender, refusal)
        if not self._line:
            self._places = {each: self._places[each] for each in self.waiting.listed}

    def _write_outcome(self, sender: int, refusal: str) -> None:
        def complain(writing: asyncio.Future[None]) -> None:
            with suppress(asyncio.CancelledError):
                if error := writing.exception():
                    log.warning("the outcome of a waiting order cannot be saved: %s", error)

        before = self.waiting.listed
        self.waiting.end(sender, refusal)
        if sender in self.waiting.listed:
            self._write(sender, None).add_done_callback(complain)
        for old in before.keys() - self.waiting.listed.keys() if self._files else ():
            assert self._files
            self._disk.submit(partial(self._files.remove, old))

    def _ask(self) -> None:
        while (stored := self.stored) and self._line and self._asked != (self._line[0].sender, stored.serial):
            pending, self._number = self._line[0], self._number + 1
            if pending.undated_s:
                return
            try:
                orders, may_darken = self._wish(pending, stored)
                request = Request(pending.sender, self._number, stored.serial, orders, may_darken)
                request = replace(request, about=pending.order.subjects, given_frame=pending.given_frame)
                pending.is_sent = True
            except Exception as error:  # A fault of the page's must not hold up the line for ever.
                if not isinstance(error, UserError):
                    log.exception("the page has failed on the order `%s`", pending.order)
                probe = _probe_of(pending.sender)
                if not pending.is_told_to_wait or any(each.sender == probe for each in stored.receipts):
                    self._end(pending, str(error) or repr(error))
                    continue
                request = Request(probe, self._number, stored.serial)
            self._asked = pending.sender, stored.serial
            self._send(annex.to_send(request, stored, self.frame))


def _probe_of(sender: int) -> int:
    """Returns the sender of its request for a mere receipt."""
    return sender + 1
