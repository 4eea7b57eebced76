"""One sender's orders, from when they are given until the store shows what became of them. No I/O.

Only the first is asked for. Each order sends under a number of its own, which its receipt and the list of
last orders (`subjects`) repeat. So whoever holds a copy of an order can tell that it has been carried out.

While its giver waits for the answer, an order is made anew on top of whatever is stored, since it is no older
than that. Once the giver has been told that it waits, or its receipt may have been missed, it gives way.

Invariant: an order takes effect at most once, and never over an order on the same subject that was stored
after its giver had been answered, unless that one is known to have been given earlier.
tests/model/test_outbox.py tries every interleaving.
"""

from collections.abc import Container

from msgspec import Struct

from lanterncast.model.notices import texts_of
from lanterncast.model.scenario import Event
from lanterncast.model.standing_orders import KEPT_RECEIPTS, StandingOrders
from lanterncast.model.subjects import Subject, each_of
from lanterncast.model.waiting_orders import in_words
from lanterncast.model.watches import WATCH_OF, TakenBack, Watch

OVERTAKEN = "another order on the same thing has been stored since this one was given, and that one stands"
MAYBE_OVERTAKEN = (
    "other orders have been stored since this one was given, and they may be on the same thing; "
    "give it again if it does not stand"
)


class Order(Struct, frozen=True, omit_defaults=True):
    """An event, a choice of source, a format, or the end of a watch."""

    event: Event | None = None
    addresses: str = ""
    """The lines of an addresses file, for an `apply`."""
    is_by_restart: bool = False
    """A drain that `lanterncast restart` is to end again, or an undrain of only such drains."""
    given_s: float = 0
    """Of an event, by the clock that notices end by."""
    choice: tuple[int | None, int] | None = None
    """As `StandingOrders.choice`. Its time says whether another has overtaken it."""
    format: int = 0
    takes_back: bool = False
    """It is to be undone if its detour brings no video (`watches`)."""
    ends: Watch | None = None
    taken_back: TakenBack | None = None
    """With that, the watched order is undone. Without, its detour has been seen to work."""
    is_overdue: bool = False
    """The detour failed well before any proof was stored, so that no page can have called it safe."""

    def __str__(self) -> str:
        if self.ends:
            return "end a watch"
        if self.choice:
            return f"source {'auto' if self.choice[0] is None else self.choice[0] + 1}"
        return in_words(self.event) if self.event else f"use format {self.format}"

    @property
    def subjects(self) -> tuple[Subject, ...]:
        if self.ends:
            return tuple(
                Subject(WATCH_OF * (not self.taken_back) + kind, name) for kind, name in self.ends.subjects
            )
        if not (event := self.event):
            return (Subject("source" if self.choice else "format"),)
        if event.relays is not None:
            is_vague = not {"all", "busiest"}.isdisjoint(event.relays)
            return (Subject("drain"),) if is_vague else each_of("drain", event.relays)
        if event.do == "notice" and not event.aps:
            return Subject("notice everywhere"), *[Subject("notice")] * (not texts_of(event.text or {}))
        return each_of(event.do, event.aps or [event.ap or ""])


class Pending(Struct):
    sender: int
    order: Order
    against: int = 0
    """The serial up to which the store is known to hold neither it nor anything that overtakes it."""
    frame: int = 0
    """When it was given, if no orders had been read by then."""
    is_told_to_wait: bool = False
    is_sent: bool = False
    """Whether a request for it may follow `against`."""
    given_frame: int = 0
    """When it was given, or 0 if the air time was not known."""
    undated_s: float = 0
    """When it was given by the page's own clock, until the page has learnt the network's time."""


def outcome(pending: Pending, stored: StandingOrders, earlier: Container[int]) -> str | None:
    """Returns why it is refused, or "" if it has been carried out, or None if it must be asked for.

    Call with all the orders that are read, unpacked. `earlier` are the senders of those before it in line.
    """
    for receipt in (each for each in stored.receipts if each.sender == pending.sender):
        return receipt.refusal
    if any(last.sender == pending.sender for last in stored.last_orders):
        return ""
    if stored.serial <= pending.against:
        return None
    gives_way = pending.is_told_to_wait or (
        pending.is_sent and not _has_all_receipts(stored, pending.against)
    )
    if gives_way and not pending.order.choice and (why := _overtaken(pending, stored, earlier)):
        return why
    pending.against, pending.is_sent = stored.serial, False
    return None


def _has_all_receipts(stored: StandingOrders, since: int) -> bool:
    return len(stored.receipts) < KEPT_RECEIPTS or stored.receipts[0].follows <= since


def _overtaken(pending: Pending, stored: StandingOrders, earlier: Container[int]) -> str:
    rivals = {
        last.subject
        for last in stored.last_orders
        if last.serial > pending.against and last.sender not in earlier
        if not 0 < last.frame < pending.frame and not 0 < last.given_frame < pending.given_frame
        if any(map(last.subject.overlaps, pending.order.subjects))
    }
    return OVERTAKEN if rivals - {Subject()} else MAYBE_OVERTAKEN * bool(rivals)
