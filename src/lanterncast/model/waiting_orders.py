"""Orders that were not stored in time, as the operator is shown them, under the emulator and on real roofs.

Invariant: an order that was told to wait is listed until it has ended, and then with its outcome.
"""

import logging
from typing import Literal

from msgspec import Struct

from lanterncast.model.alteration import named
from lanterncast.model.notices import texts_of
from lanterncast.model.scenario import Event

STORED_S = 7
"""For which an answer waits for an order to be committed. A rescue or a failover is over sooner."""
NOT_STORED_YET = (
    "the controllers have not stored this order yet; it is carried out as soon as a majority can, "
    "unless a later order overtakes it. The operator's page lists it, and then its outcome"
)
KEPT_OUTCOMES = 20

log = logging.getLogger(__name__)


class Outcome(Struct, frozen=True):
    order: str
    state: Literal["waiting", "carried out", "refused"] = "waiting"
    why: str = ""


class WaitingOrders:
    def __init__(self) -> None:
        self.listed: dict[int, Outcome] = {}
        """Oldest first, by any key. Each change makes a new one, so any thread may read it."""

    def note(self, key: int, outcome: Outcome) -> None:
        listed = self.listed | {key: outcome}
        ended = [each for each in listed if listed[each].state != "waiting"]
        self.listed = {each: listed[each] for each in listed if each not in ended[:-KEPT_OUTCOMES]}

    def end(self, key: int, refusal: str) -> None:
        """One that was answered in time is passed over."""
        if waiting := self.listed.get(key):
            state: Literal["carried out", "refused"] = "refused" if refusal else "carried out"
            words = f"the waiting order `{waiting.order}` was {state}" + f": {refusal}" * bool(refusal)
            log.log(logging.WARNING if refusal else logging.INFO, "%s", words)
            self.note(key, Outcome(waiting.order, state, refusal))


def in_words(order: Event) -> str:
    if order.do == "notice":
        texts, where = texts_of(order.text or {}), named(order.aps or ()) or "every access point"
        return f"notice at {where}: {texts[0][1][:80]}" if texts else f"withdraw the notices at {where}"
    if order.do == "guarantee":
        return f"guarantee {order.ap} {order.least_mbps or 0:g} Mbps"
    return f"{order.do} {named(order.relays or ()) or 'another mesh'}"
