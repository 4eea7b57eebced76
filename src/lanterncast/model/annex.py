"""How format 1 carries the parts of the orders that release 0.5.0 has no fields for. No I/O.

They are packed into one more entry of `addresses`, the *annex*, whose id no roof has. 0.5.0 stores that and
plans nothing by it. Everything else is written for format 2, and works on orders that have been `unpacked`.

A leader of 0.5.0 lists no last orders, so in format 1 a sender lists its own. A page of 0.5.0 does not.

Invariant: an annex names the request that wrote it. Any other that has been granted since counts as an order
about everything, which ends every watch.
"""

from itertools import takewhile

from msgspec import Struct, json
from msgspec.structs import replace

from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.model.subjects import LastOrder, Subject, with_latest
from lanterncast.model.watches import NO_WATCHES, Watches

_ID = "\0annex"


class _Annex(Struct, frozen=True, omit_defaults=True):
    writer: tuple[int, int] | None = None
    """The `sender` and `follows` of that request."""
    last_orders: tuple[LastOrder, ...] = ()
    drained_by_restart: tuple[str, ...] = ()
    watches: Watches = NO_WATCHES


def is_needed(stored: StandingOrders, request: Request) -> bool:
    """A store that only 0.5.0 has given orders to is left without one."""
    both = stored, request.orders or stored
    return any(each.format > 1 or any(name == _ID for name, *_ in each.addresses) for each in both)


def unpacked(stored: StandingOrders) -> StandingOrders:
    """Returns stored orders as format 2 would have them."""
    if stored.format > 1:
        return stored
    orders, writer = _opened(stored)
    since = [*takewhile(lambda each: (each.sender, each.follows) != writer, reversed(stored.receipts))]
    if not since or (len(since) < len(stored.receipts) and all(each.refusal for each in since)):
        return orders
    unknown = LastOrder(Subject(), stored.last_followed + 1, 0)
    return _unwatched(replace(orders, last_orders=with_latest(orders.last_orders, [unknown])))


def packed(orders: StandingOrders, writer: Request) -> StandingOrders:
    """Returns unpacked orders as their format stores them."""
    return orders if orders.format > 1 else _closed(orders, writer)


def to_send(request: Request, stored: StandingOrders, frame: int) -> Request:
    """Returns a request as the format of those unpacked orders has it."""
    if stored.format > 1:
        return request
    listed = stored.listing(request, request.follows + 1, frame)
    orders = _closed(replace(request.orders or stored.intent, last_orders=listed), request)
    return replace(request, orders=orders, about=(), given_frame=0)


def as_meant(request: Request, stored: StandingOrders) -> Request:
    """Undoes `to_send`."""
    if stored.format > 1 or not request.orders:
        return request
    orders, writer = _opened(request.orders)
    if writer != (request.sender, request.follows):
        orders = replace(orders, drained_by_restart=stored.drained_by_restart, watches=stored.watches)
        return replace(request, orders=_unwatched(orders), about=(Subject(),))
    own = [last for last in orders.last_orders if (last.sender, last.serial - 1) == writer]
    given_frame = min((last.given_frame for last in own), default=0)
    return replace(request, orders=orders, about=tuple(last.subject for last in own), given_frame=given_frame)


def without_addresses(stored: StandingOrders) -> StandingOrders:
    return replace(stored, addresses=tuple(each for each in stored.addresses if each[0] == _ID))


def _unwatched(orders: StandingOrders) -> StandingOrders:
    watches = replace(orders.watches, standing=())
    return replace(orders, watches=watches).with_restart_drains(set(orders.drained_by_restart))


def _opened(orders: StandingOrders) -> tuple[StandingOrders, tuple[int, int] | None]:
    annex = json.decode(next((text for name, text, _ in orders.addresses if name == _ID), "{}"), type=_Annex)
    opened = replace(
        orders,
        addresses=tuple(each for each in orders.addresses if each[0] != _ID),
        last_orders=annex.last_orders,
        drained_by_restart=annex.drained_by_restart,
        watches=annex.watches,
    )
    return opened, annex.writer


def _closed(orders: StandingOrders, writer: Request) -> StandingOrders:
    annex = _Annex(
        (writer.sender, writer.follows), orders.last_orders, orders.drained_by_restart, orders.watches
    )
    addresses = (*orders.addresses, (_ID, json.encode(annex, order="deterministic").decode(), 0))
    return replace(orders, addresses=addresses, last_orders=(), drained_by_restart=(), watches=NO_WATCHES)
