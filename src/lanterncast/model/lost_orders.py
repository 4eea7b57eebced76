"""Orders that a store has gone on without, as a copy from before its loss or restore shows them. No I/O.

Such a store leaps its serial with whichever copy it is given first, so serials cannot tell a later copy from
a stale one. Receipts and last orders can, since a leap leaves those as they were. All orders here
are unpacked (`annex`).

Invariant: a copy that the stored orders descend from brings nothing back, and no copy undoes an order that
was stored after it.
"""

from collections.abc import Callable, Container, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from lanterncast.model.lineage import descends_from
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import MAX_NOTICES, Notice, Notices, in_force, most_bytes, size_on_air
from lanterncast.model.standing_orders import StandingOrders
from lanterncast.model.subjects import LastOrder, Subject
from lanterncast.model.watches import WATCH_OF, Watch

FORMAT, APPLY = Subject("format"), Subject("apply")


class Claim(NamedTuple):
    """One request for a copy's orders."""

    without: frozenset[Subject] = frozenset()
    """On these the stored orders stand."""
    is_final: bool = True
    """Once it is granted, nothing more is asked for."""
    is_judged: bool = True


def claims(copy: StandingOrders, stored: StandingOrders, mesh: Mesh) -> list[Claim]:
    """Returns what to ask for in turn: all at once, each order that a leader may refuse, and the rest."""
    wanted = merged(copy, stored, mesh, 0)
    risky = [FORMAT] * (wanted.format != stored.format) + [APPLY] * (
        wanted.alteration != stored.intent.alteration
    )
    risky += [Subject("drain", name) for name in wanted.drained if name not in stored.drained]
    whole = [Claim(), *[Claim(frozenset({FORMAT}))] * (FORMAT in risky)]
    singly = [Claim(frozenset(risky) - {each}, is_final=False) for each in risky if len(risky) > 1]
    return [*whole, *singly, Claim(frozenset(risky), is_judged=False)]


def is_lost(copy: StandingOrders, stored: StandingOrders) -> bool:
    return copy.last_followed > stored.last_followed or bool(missed(copy, stored))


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


def accepted_dark(copy: StandingOrders, stored: StandingOrders, mesh: Mesh) -> tuple[str, ...]:
    """Returns the access points that either leaves without a path by itself, as an operator has allowed."""
    dark = set[str]()
    for orders in (copy, stored):
        goal = orders.goal_in(mesh)
        joined = goal.hops(goal.retired_links, goal.retired, drained=orders.drained_in(goal))
        dark.update(point.id for point in goal.access_points if point.relay not in joined)
    return tuple(sorted(dark))


def merged(
    copy: StandingOrders, stored: StandingOrders, mesh: Mesh, now_s: float, without: Container[Subject] = ()
) -> StandingOrders:
    """Returns the intent that has, for each thing, the later order of the two."""
    copied, own, serial = copy.last_orders, stored.last_orders, copy.serial
    copy, in_force_now, stored = copy.intent, stored.mesh_in(mesh), stored.intent

    def source(
        kind: str, name: str = "", *, or_kind: str = "", if_tied: StandingOrders = stored
    ) -> StandingOrders:
        subjects = Subject(kind, name), Subject(or_kind or kind, name)
        if subjects[0] in without:
            return stored
        theirs, ours = (
            max((last.serial for last in listed if any(map(last.subject.overlaps, subjects))), default=-1)
            for listed in (copied, own)
        )
        theirs = theirs if copied else serial
        return if_tied if theirs == ours else copy if theirs > ours else stored

    def drains(names_in: Callable[[StandingOrders], Iterable[str]]) -> frozenset[str]:
        return frozenset(
            name for it in (copy, stored) for name in names_in(it) if source("drain", name) is it
        )

    def by_point(field: str) -> tuple[tuple[str, float], ...]:
        """Where the last order on a guarantee is the same, only an `apply` can have ended it."""
        return tuple(
            e
            for it in (copy, stored)
            for e in getattr(it, field)
            if source("guarantee", e[0], if_tied=applied) is it
        )

    def watches_of(orders: StandingOrders) -> Iterable[Watch]:
        for watch in orders.watches.standing:
            if all(source(kind, name, or_kind=WATCH_OF + kind) is orders for kind, name in watch.subjects):
                yield watch

    fits = descends_from(copy.goal_in(mesh), in_force_now) and not copy.is_for_another(mesh)
    applied = source("apply") if fits else stored
    wanted = replace(
        stored,
        drained=tuple(drains(lambda orders: orders.drained)),
        least_mbps=by_point("least_mbps"),
        withdrawn_mbps=by_point("withdrawn_mbps"),
        notices=_notices(stored, copy, source, mesh, now_s),
        alteration=applied.alteration,
        addresses=applied.addresses,
        choice=max(filter(None, (copy.choice, stored.choice)), key=lambda choice: choice[1], default=None),
        format=source("format").format,
        watches=replace(stored.watches, standing=(*watches_of(copy), *watches_of(stored))),
    )
    return wanted.with_restart_drains(drains(lambda orders: orders.drained_by_restart)).intent


def _notices(
    stored: StandingOrders,
    copy: StandingOrders,
    source: Callable[..., StandingOrders],
    mesh: Mesh,
    now_s: float,
) -> Notices:
    """Each access point has those of its `source`. Where they no longer all fit, the stored ones stand."""
    places: dict[Notice, set[str]] = {}
    for orders in (stored, copy):
        for notice in in_force(orders.notices, now_s):
            if own := {ap for ap in notice.aps or () if source("notice", ap) is orders}:
                places.setdefault(replace(notice, aps=()), set()).update(own)
            elif not notice.aps and source("notice everywhere") is orders:
                places[notice] = set()
    kept: list[Notice] = []
    for notice, aps in places.items():
        more = [*kept, replace(notice, aps=tuple(sorted(aps)) or None)]
        kept = more if len(more) <= MAX_NOTICES and size_on_air(more) <= most_bytes(mesh) else kept
    last_s = max((notice.ends_s for notice in copy.notices + stored.notices), default=0)
    is_outlived = last_s > max([now_s, *(notice.ends_s for notice in kept)])
    return (*kept, *[Notice((), ends_s=last_s)] * is_outlived)
