"""Orders that a store has gone on without, as a copy from before its loss or restore shows them. No I/O.

Such a store leaps its serial with whichever copy it is given first, so serials cannot tell a later copy from
a stale one. Receipts and last orders can, since a leap leaves those as they were.

Invariant: a copy that the stored orders descend from brings nothing back, and no copy undoes an order that
was stored after it.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress

from msgspec.structs import replace

from lanterncast.model.errors import UserError
from lanterncast.model.lineage import descends_from
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notice, Notices, in_force, with_notice
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.subjects import LastOrder, Subject

MOST_REFUSALS = 3
"""After these, `merged` asks for nothing that a leader could refuse."""


def is_lost(copy: StandingOrders, stored: StandingOrders) -> bool:
    """Format 1 lists no last orders, so there any request that has been answered since hides the loss."""
    return copy.last_followed > stored.last_followed or bool(stored.last_orders and missed(copy, stored))


def missed(copy: StandingOrders, stored: StandingOrders) -> list[LastOrder]:
    """Returns the copy's last orders that the stored orders know nothing of."""
    return [
        last
        for last in copy.last_orders
        if not any(
            own.serial >= last.serial and own.subject.covers(last.subject) for own in stored.last_orders
        )
    ]


def is_untried(wanted: StandingOrders, copy: StandingOrders, stored: StandingOrders) -> bool:
    """Whether it takes away paths of both, which no operator has been warned of."""
    paths = [(set(each.drained), each.intent.alteration) for each in (wanted, copy, stored)]
    return paths[0] not in paths[1:]


def merged(
    copy: StandingOrders, stored: StandingOrders, mesh: Mesh, now_s: float, *, refusals: int = 0
) -> StandingOrders:
    """Returns the intent that has, for each thing, the later order of the two.

    After a refusal it leaves out the copy's mesh and format, then its new drains instead, and then all three.
    """
    is_modest, adds_drains = refusals % 2 == 1, refusals < 2
    copied, own, serial = copy.last_orders, stored.last_orders, copy.serial
    copy, in_force_now, stored = copy.intent, stored.mesh_in(mesh), stored.intent

    def source(kind: str, name: str = "") -> StandingOrders:
        theirs, ours = (
            max((last.serial for last in listed if last.subject.overlaps(Subject(kind, name))), default=-1)
            for listed in (copied, own)
        )
        return copy if (theirs if copied else serial) > ours else stored

    def drains(names_in: Callable[[StandingOrders], Iterable[str]]) -> frozenset[str]:
        return frozenset(
            name for it in (copy, stored) for name in names_in(it) if source("drain", name) is it
        )

    def by_point(field: str) -> tuple[tuple[str, float], ...]:
        return tuple(
            e for it in (copy, stored) for e in getattr(it, field) if source("guarantee", e[0]) is it
        )

    def notices_of(orders: StandingOrders) -> list[Notice]:
        standing = in_force(orders.notices, now_s)
        narrowed = (
            replace(each, aps=tuple(ap for ap in each.aps or () if source("notice", ap) is orders))
            for each in standing
        )
        everywhere = (each for each in standing if not each.aps and source("notice everywhere") is orders)
        return [*everywhere, *(each for each in narrowed if each.aps)]

    notices: Notices = (Notice((), ends_s=max((n.ends_s for n in copy.notices + stored.notices), default=0)),)
    for notice in (Notice(()), *notices_of(stored), *notices_of(copy)):
        with suppress(UserError):  # Where they no longer all fit, the later stand.
            notices = with_notice(notices, notice, now_s, mesh)
    fits = descends_from(copy.goal_in(mesh), in_force_now) and not copy.is_for_another(mesh)
    applied = source("apply") if fits and not is_modest else stored
    wanted = replace(
        stored,
        drained=tuple(n for n in drains(lambda orders: orders.drained) if adds_drains or n in stored.drained),
        least_mbps=by_point("least_mbps"),
        withdrawn_mbps=by_point("withdrawn_mbps"),
        notices=notices,
        alteration=applied.alteration,
        addresses=applied.addresses,
        choice=max(filter(None, (copy.choice, stored.choice)), key=lambda choice: choice[1], default=None),
    ).with_restart_drains(drains(lambda orders: orders.restart_drains))
    return wanted.in_format(stored.format if is_modest else source("format").format).intent
