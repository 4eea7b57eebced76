"""What promise 4 allows for when a head-end restarts, or one of two is lost.

It allows for nothing while a head-end, controller or gateway is down by its own fault.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import reduce
from itertools import pairwise

from lanterncast.record.history_cap import MAX_OUTAGE_S
from lanterncast.tools.audit.beyond_the_air import takeovers
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.history import LEAD_S, History
from lanterncast.tools.audit.pictures import GAP_S, LATE_S
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    Steps,
    at_least,
    intersect,
    lasting,
    subtract,
    touches,
    union,
    value_at,
)
from lanterncast.tools.audit.spool import Service

AFTER_TAKEOVER_S, AFTER_LOSS_S = 0.2, 1.2

HEAD_END_WAITS = "the restarted head-end had to wait for a controller majority"
STANDBY_WAITS = "the standby had to wait, with no controller majority and a gateway away"
SUCCESSOR_LOST = "the standby was lost just as it took over, so the 3 s began again"


class HeadEndWaits:
    """`fresh` is when pictures left a head-end that some relay completed."""

    def __init__(self, extent: Extent, history: History, service: Service, fresh: list[Span]) -> None:
        active, frames = takeovers(extent), history.mesh.radio.frames
        lost = sorted(_active_lost(history, active)) if history.head_ends > 1 else []
        served, stale = _served(extent, service) if lost else [], _stale_frames(extent, history)
        vacant = union(_until_replaced(span, active, fresh, served, stale) for span in lost)
        crashed = history.by_own_fault()
        self._for_all = {
            HEAD_END_WAITS: subtract(union(_after_restarts(extent, history, service, fresh)), crashed),
            STANDBY_WAITS: subtract(intersect(vacant, _unvouched(history)), crashed) if lost else [],
        }
        self._again = [
            (first - frames(LEAD_S), second)
            for (first, _), (second, _) in pairwise(lost)
            if second - first <= frames(AFTER_LOSS_S)
            and not touches(crashed, (first, second + 1))
            and any(max(first, second - frames(AFTER_TAKEOVER_S)) <= frame <= second for frame, _ in active)
        ]

    def during(self, outage: Span) -> dict[str, list[Span]]:
        """The parts of it that are allowed for, by their reason."""
        again = union((outage[0], end) for start, end in self._again if start <= outage[0] < end)
        reasons = (self._for_all | {SUCCESSOR_LOST: again}).items()
        return {why: parts for why, spans in reasons if (parts := intersect([outage], spans))}

    def allowed(self, outage: Span) -> list[Span]:
        return [part for parts in self.during(outage).values() for part in parts]


def _active_lost(history: History, active: Steps) -> Iterator[Span]:
    """Each time for which a head-end was dead, paused or isolated, if it was the active one until then."""
    for head_end_index in range(history.head_ends):
        away = union(
            (a, b) for a, b, now in lasting(history.situations) if head_end_index not in now.head_ends
        )
        yield from (span for span in away if value_at(active, span[0]) == head_end_index)


def _until_replaced(lost: Span, active: Steps, fresh: list[Span], served: list[Span], stale: int) -> Span:
    """The other is no standby once it has taken over and its pictures have reached a relay or a gateway."""
    start, end = lost
    took_over = next((frame for frame, _ in active if frame > start), FOREVER)
    signs = (
        max(a, since)
        for spans, since in ((fresh, took_over), (served, took_over + stale))
        for a, b in spans
        if b > since
    )
    return start, min([end, *signs])


def _served(extent: Extent, service: Service) -> list[Span]:
    """When some relay is known to have served video."""
    served: list[Span] = []
    for steps in service:
        served = union(served + at_least(steps, 1))
    return subtract(served, extent.lacking("served"))


def _stale_frames(extent: Extent, history: History) -> int:
    """For so long after a head-end has stopped, relays may still serve its pictures."""
    return history.mesh.radio.frames((extent.info.delay_s or LATE_S) + GAP_S)


def _unvouched(history: History) -> list[Span]:
    """When there was no majority, and a gateway of the mesh in force was down or had no working cable."""
    gateways, found = frozenset(history.mesh.gateways), []
    removed = [(0, frozenset[int]()), *((frame, mesh.retired) for frame, mesh in history.applied)]
    for start, end, now in lasting(history.situations):
        away = gateways & (now.down | now.unfed) - now.unstarted - history.growth.unplugged_in(start)
        for since, until, retired in () if now.majority else lasting(removed):
            found += intersect([(start, end)], [(since, until)]) if away - retired else []
    return union(found)


def without_majority(history: History) -> list[Span]:
    return union(
        (start, end) for start, end, situation in lasting(history.situations) if not situation.majority
    )


def _after_restarts(extent: Extent, history: History, service: Service, fresh: list[Span]) -> list[Span]:
    """A restarted head-end may wait for the majority, unless it has already had its 3 s with one.

    Of two, each that works must be waiting. None is once a relay serves what can only be its video,
    or once pictures leave it that some relay completes, which they do in `fresh`.
    Since 0.3.0 a lone one needs no controller while all the gateways can tell it their newest stamp.
    """
    waits: dict[int, list[Span]] = defaultdict(list)
    limit, in_flight = map(history.mesh.radio.frames, (MAX_OUTAGE_S, LATE_S + GAP_S))
    for start, end in without_majority(history):
        for restart, action in history.besides_loss.values():
            for head_end_index in (
                action.head_ends if action.do == "restart" and start - limit <= restart < end else ()
            ):
                waits[head_end_index].append((max(start, restart), end))
    served, stale = _served(extent, service) if waits else [], _stale_frames(extent, history)
    changes = [frame for frame, action in history.besides_loss.values() if action.head_ends]
    excuses: list[Span] = []
    for start, end, situation in lasting(history.situations) if waits else ():
        head_end_indices = situation.head_ends or waits
        since = max((frame for frame in changes if frame <= start), default=0)
        signs = intersect(served, [(since + stale, end)]) + intersect(fresh, [(since + in_flight, end)])
        aired = min([end, *(first for first, _ in signs)])
        excuses += reduce(
            intersect, (union(waits[head_end_index]) for head_end_index in head_end_indices), [(start, aired)]
        )
    if excuses and history.head_ends == 1 and extent.info.version >= 3:
        return intersect(union(excuses), _without_vouchers(extent, history, service))
    return excuses


def _without_vouchers(extent: Extent, history: History, service: Service) -> list[Span]:
    """When some gateway was down or uncabled, or had not been seen to take a feed since it started."""
    gap, spans = history.mesh.radio.frames(GAP_S), []
    recabled, second = history.growth.cabled_spans(), history.mesh.radio.frames(1)
    for gateway in history.mesh.gateways:
        unfed = union((a, b) for a, b, situation in lasting(history.situations) if gateway in situation.unfed)
        fed = subtract(at_least(service[gateway], 1), union(unfed + extent.lacking("served")))
        starts = (
            f
            for f, action in history.besides_loss.values()
            if action.do == "restart" and gateway in action.relays
        )
        born = history.growth.birth_frame(gateway)
        cabled, waits = recabled.get(gateway, [(0, FOREVER)]), []
        plugged = ((start, second) for start, _ in cabled if start)  # At first it has its video by radio.
        for start, wait in (*((start, gap) for start in (born, *starts)), *plugged):
            since = (a + wait for a, b in intersect(fed, [(start, FOREVER)]) if b - a > wait)
            waits.append((start, next(since, FOREVER)))
        waits += intersect(union(unfed + history.down[gateway]), [(born, FOREVER)])
        spans += intersect(union(waits), cabled)
    return union(spans)
