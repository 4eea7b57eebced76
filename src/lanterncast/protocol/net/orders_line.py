"""A copy of the stored orders on its way to a controller, in parts that fit its keeper's line.

A keeper hands it to each new life of its controller, so that the orders outlive the loss of the whole store.
"""

import msgspec

from lanterncast.model.standing_orders import StandingOrders
from lanterncast.protocol.net.reporting import MAX_NOTE_BYTES, Ordered, passed_on

PART_BYTES = MAX_NOTE_BYTES // 2


def in_parts(orders: StandingOrders) -> list[Ordered]:
    whole = msgspec.msgpack.encode(orders)
    starts = range(0, len(whole), PART_BYTES)
    return [
        Ordered(orders.serial, n, len(starts), whole[at : at + PART_BYTES]) for n, at in enumerate(starts)
    ]


class OrdersLine:
    def __init__(self) -> None:
        self._parts: dict[int, Ordered] = {}

    def read(self) -> StandingOrders | None:
        """The newest orders, if their last part has just come."""
        news = passed_on(Ordered)
        self._parts |= {note.part: note for note in news}
        if not (news and (first := self._parts.get(0))):
            return None
        parts = [note.packed for _, note in sorted(self._parts.items()) if note.serial == first.serial]
        return (
            msgspec.msgpack.decode(b"".join(parts), type=StandingOrders)
            if len(parts) == first.parts
            else None
        )
