"""The requests that a controller has heard, and the standing orders that it plans by.

Invariant: `orders` are the newest that it has seen in the store, or were made from those by one step of
`controller.rollout`. tests/faults/test_orders_model.py tries every interleaving.
"""

from msgspec.structs import replace

from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.protocol.messages.formats import FIRST

SERIALS_PER_GENERATION = 1 << 20
"""A store's generations are numbered by the clock's seconds, and it takes far fewer orders in one."""


class Inbox:
    def __init__(self, first_format: int = FIRST, *, keeps_format: bool = False) -> None:
        """An empty store begins in `first_format`. With `keeps_format`, older orders are raised to it."""
        self.stored = StandingOrders(format=first_format)
        self._least_format = first_format if keeps_format else FIRST
        self.generation = 0
        """Of the store."""
        self.old_generation = 0
        """The last in which release 0.5.0 wrote to a real network's store."""
        self._next: StandingOrders | None = None
        self._requests: dict[int, Request] = {}
        """The last of each sender, in the order in which the senders came."""

    @property
    def orders(self) -> StandingOrders:
        return self._next or self.stored

    @property
    def basis(self) -> StandingOrders:
        """The stored orders, numbered so that the next are later than any that a restore has given up."""
        return replace(self.stored, serial=max(self.stored.serial, self.generation * SERIALS_PER_GENERATION))

    @property
    def floor(self) -> int:
        """Release 0.5.0 has gone on after all orders below this, though its own serials do not leap."""
        return self.old_generation * SERIALS_PER_GENERATION

    @property
    def request(self) -> Request | None:
        """The one to answer now. Once one is answered, only its sender's next may take its place."""
        request = next((each for each in self._requests.values() if each.follows == self.stored.serial), None)
        if request is None or self._next is None:
            return request
        is_by_request = self._next.receipts != self.stored.receipts
        is_replaced = is_by_request and self._next.receipts[-1].sender == request.sender
        return request if is_replaced and not self._next.receipt_for(request) else None

    def hear_request(self, request: Request) -> None:
        last = self._requests.get(request.sender)
        if request.follows >= self.stored.serial and not (last and last.number >= request.number):
            self._requests = self._requests | {request.sender: request}

    def hear_store(self, orders: StandingOrders) -> None:
        """From the store or from any copy. A store that has lost commits is given the newest again."""
        if orders.serial > self.stored.serial:
            is_older = orders.format < self._least_format
            self.stored, self._next = replace(orders, format=self._least_format) if is_older else orders, None
            self._requests = {n: each for n, each in self._requests.items() if each.follows >= orders.serial}

    def propose(self, orders: StandingOrders) -> None:
        assert orders.serial == self.basis.serial + 1
        self._next = orders
