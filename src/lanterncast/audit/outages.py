"""No reachable access point is without the base layer for more than 3 s, unless it is excused."""

from collections import defaultdict
from collections.abc import Iterable
from functools import reduce
from itertools import chain, pairwise

from msgspec import structs

from lanterncast.audit.commits import Commits
from lanterncast.audit.extent import Extent
from lanterncast.audit.history import History, Situation
from lanterncast.audit.pictures import GAP_S, LATE_S
from lanterncast.audit.report import Clause, Excuse, Findings
from lanterncast.audit.shelf import Running
from lanterncast.audit.spans import FOREVER, Span, at_least, intersect, lasting, only_changes, subtract, union
from lanterncast.audit.spool import Service
from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan, Row
from lanterncast.model.score import heard_layers
from lanterncast.record.history_cap import MAX_OUTAGE_S as MAX_OUTAGE_S

LAUNCH_S = 10.0

AT_LAUNCH = f"launch is allowed {LAUNCH_S:g} s"
HEAD_END_WAITS = "the restarted head-end had to wait for a controller majority"
PLAN_WAITS = "it took a new plan, and there was no controller majority"
_LACKED = {Clause.OUTAGE: "without the base layer", Clause.STARVATION: "without a second of base pictures"}


def find_outages(history: History, service: Service, end_frame: int) -> dict[int, list[Span]]:
    """For each relay with an access point, when it was reachable and had no base layer, from launch on."""
    return {
        relay: subtract(
            subtract([(0, end_frame)], union(history.unreachable[relay] + vacant)),
            at_least(service[relay], 1),
        )
        for relay, vacant in history.housing.vacant.items()
    }


def check_outages(
    clause: Clause,
    outages: dict[int, list[Span]],
    for_all: list[Span],
    service: Service,
    first_frame: int,
    extent: Extent,
    history: History,
    running: Running,
    commits: Commits,
    findings: Findings,
) -> tuple[list[Excuse], int]:
    """Checks starvations too. Returns why others over the limit are no breach, and the longest that is left
    of any in the counted span after what is allowed for. `for_all` is when everybody is excused.
    """
    mesh, frame_s = history.mesh, history.mesh.radio.frame_ms / 1000
    limit, launch = mesh.radio.frames(MAX_OUTAGE_S), mesh.radio.frames(LAUNCH_S)

    def at_launch(relay: int, start: int, end: int) -> bool:
        """A break can be dated just before the count began, so it is launch only if it is over by then."""
        has_served = intersect(at_least(service[relay], 1), [(0, start)])
        return start < first_frame and end <= (min(launch, first_frame) if has_served else launch)

    def unexcused(relay: int, outage: Span, excuses: list[Span], over: int = limit) -> list[Span]:
        left = subtract([outage], union(excuses))
        return [(a, b) for a, b in left if b - a > over and not at_launch(relay, a, b)]

    long = sorted((a, b, relay) for relay, spans in outages.items() for a, b in spans if b - a > limit)
    if not any(outages.values()):
        return [], 0
    by_relay = _plan_excuses(mesh, lasting(history.situations), running, commits)
    unknown = _unknown_plans(extent, running, commits)
    perhaps = intersect(_without_majority(history), unknown) + extent.lacking("events.jsonl")
    blocked = _unknown_blocks(extent, history, running, commits)
    excused: dict[str, dict[int, int]] = defaultdict(dict)
    for start, end, relay in long:
        breaches = unexcused(relay, (start, end), for_all + by_relay[relay] + perhaps + blocked[relay])
        for a, b in breaches:
            what = f"was reachable {_LACKED[clause]} for {(b - a) * frame_s:.2f} s"
            findings.add(clause, a, relay, what)
        if not breaches and unexcused(relay, (start, end), for_all + subtract(by_relay[relay], unknown)):
            findings.doubt([4], f"the record lacks what might excuse frame {start}'s {clause.value[1]}")
        elif not breaches:
            waits = HEAD_END_WAITS if intersect([(start, end)], union(for_all)) else PLAN_WAITS
            longest = excused[AT_LAUNCH if at_launch(relay, start, end) else waits]
            longest[relay] = max(longest.get(relay, 0), end - start)
    excuses = [
        Excuse(
            why,
            access_points=sum(len(mesh.access_points_at[relay]) for relay in longest),
            longest_s=round(max(longest.values()) * frame_s, 3),
            what=clause.value[1],
        )
        for why, longest in excused.items()
    ]
    rest = (
        b - a
        for relay, spans in outages.items()
        for span in spans
        if span[1] > first_frame
        for a, b in unexcused(relay, span, for_all + by_relay[relay] + perhaps + blocked[relay], 0)
    )
    return excuses, max(rest, default=0)


def _unknown_plans(extent: Extent, running: Running, commits: Commits) -> list[Span]:
    """When a size cap has removed the running plan, or the commits that say which that was."""
    steps = (
        (start, commits.is_trimmed(epoch) or (start < extent.start and following > epoch + 2))
        for (start, epoch), (_, following) in pairwise(chain([(0, 0)], running, [(FOREVER, 0)]))
    )
    return at_least(only_changes(steps), True)


def _unknown_blocks(extent: Extent, history: History, running: Running, commits: Commits) -> list[list[Span]]:
    """For each relay, when long bursts may have cut it off, or off its plans, and `lost` is not there."""
    mesh = history.mesh
    at_worst = [
        (*span, worst)
        for start, end, situation in lasting(history.situations)
        if (worst := situation.with_bursts_blocking()) is not situation
        for span in intersect([(start, end)], extent.without_losses)
    ]
    spans = _plan_excuses(mesh, at_worst, running, commits)
    for start, end, worst in at_worst:
        joined = mesh.hops(worst.amiss.links, worst.amiss.relays, worst.unfed, worst.drained)
        for own in (own for relay, own in enumerate(spans) if relay not in joined):
            own.append((start, end))
    return spans


def _without_majority(history: History) -> list[Span]:
    return union(
        (start, end) for start, end, situation in lasting(history.situations) if not situation.majority
    )


def head_end_excuses(extent: Extent, history: History, service: Service, fresh: list[Span]) -> list[Span]:
    """A restarted head-end may wait for the majority, unless it has already had its 3 s with one.

    Of two, each that works must be waiting. None is once a relay serves what can only be its video,
    or once pictures leave it that some relay completes, which they do in `fresh`.
    Since 0.3.0 a lone one needs no controller while all the gateways can tell it their newest stamp.
    """
    waits: dict[int, list[Span]] = defaultdict(list)
    limit, in_flight = map(history.mesh.radio.frames, (MAX_OUTAGE_S, LATE_S + GAP_S))
    for start, end in _without_majority(history):
        for restart, action in history.faults:
            for seat in action.head_ends if action.do == "restart" and start - limit <= restart < end else ():
                waits[seat].append((max(start, restart), end))
    served: list[Span] = []
    for steps in service if waits else ():
        served = union(served + at_least(steps, 1))
    served = subtract(served, extent.lacking("served"))
    changes = [frame for frame, action in history.faults if action.head_ends]
    stale = history.mesh.radio.frames((extent.info.delay_s or LATE_S) + GAP_S)
    excuses: list[Span] = []
    for start, end, situation in lasting(history.situations) if waits else ():
        seats = situation.head_ends or waits
        since = max((frame for frame in changes if frame <= start), default=0)
        signs = intersect(served, [(since + stale, end)]) + intersect(fresh, [(since + in_flight, end)])
        aired = min([end, *(first for first, _ in signs)])
        excuses += reduce(intersect, (union(waits[seat]) for seat in seats), [(start, aired)])
    if excuses and history.head_ends == 1 and extent.info.version >= 3:
        return intersect(union(excuses), _without_vouchers(extent, history, service))
    return excuses


def _without_vouchers(extent: Extent, history: History, service: Service) -> list[Span]:
    """When some gateway was down or uncabled, or had not been seen to take a feed since it started."""
    gap, spans = history.mesh.radio.frames(GAP_S), []
    for gateway in history.mesh.gateways:
        unfed = union((a, b) for a, b, situation in lasting(history.situations) if gateway in situation.unfed)
        fed = subtract(at_least(service[gateway], 1), union(unfed + extent.lacking("served")))
        starts = (f for f, action in history.faults if action.do == "restart" and gateway in action.relays)
        born = history.growth.birth_frame(gateway)
        for start in (born, *starts):
            since = (a + gap for a, b in intersect(fed, [(start, FOREVER)]) if b - a > gap)
            spans.append((start, next(since, FOREVER)))
        spans += intersect(union(unfed + history.down[gateway]), [(born, FOREVER)])
    return union(spans)


def _without(plan: Plan, drained: frozenset[int]) -> Plan:
    """A rescue's plan gives drained relays slots, which they leave unused."""
    rows = (Row() if relay in drained else row for relay, row in enumerate(plan.rows))
    return structs.replace(plan, rows=tuple(rows)) if drained else plan


def _plan_excuses(
    mesh: Mesh, situations: Iterable[tuple[int, int, Situation]], running: Running, commits: Commits
) -> list[list[Span]]:
    """For each relay, when there was no majority, and no plan that needs none could bring it the base layer.

    Those are the running plan, and its rescue, which the head-end can call by itself.
    """
    excuses: list[list[Span]] = [[] for _ in mesh.relays]
    for start, end, situation in situations:
        for epoch_start, epoch_end, epoch in () if situation.majority else lasting(chain([(0, 0)], running)):
            for span in intersect([(start, end)], [(epoch_start, epoch_end)]):
                rescue = [epoch + 1] if commits.is_rescue(epoch + 1) else []
                plans = filter(None, map(commits.plan, (epoch, *rescue)))
                ordinary = commits.plan(epoch - commits.is_rescue(epoch))
                drained = ordinary.drained if ordinary else frozenset()
                heard = [
                    heard_layers(mesh, _without(plan, drained), situation.down_links(mesh)) for plan in plans
                ]
                for relay, own in enumerate(excuses):
                    if not any(layers[relay] for layers in heard):
                        own.append(span)
    return excuses
