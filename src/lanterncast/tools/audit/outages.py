"""No reachable access point is without the base layer for more than 3 s, unless it is excused."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, pairwise

from msgspec import structs

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.model.score import heard_layers
from lanterncast.record.history_cap import MAX_OUTAGE_S as MAX_OUTAGE_S
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.head_end_waits import HeadEndWaits, without_majority
from lanterncast.tools.audit.history import History, Situation
from lanterncast.tools.audit.report import Clause, Excuse, Findings
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    at_least,
    intersect,
    lasting,
    only_changes,
    subtract,
    union,
)
from lanterncast.tools.audit.spool import Service

LAUNCH_S = 10.0

AT_LAUNCH = f"launch is allowed {LAUNCH_S:g} s"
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
    waits: HeadEndWaits,
    service: Service,
    first_frame: int,
    extent: Extent,
    history: History,
    running: Running,
    commits: Commits,
    findings: Findings,
) -> tuple[list[Excuse], int]:
    """Checks starvations too. Returns why others over the limit are no breach, and the longest that is left
    of any in the counted span after what is allowed for.
    """
    mesh, frame_s = history.mesh, history.mesh.radio.frame_ms / 1000
    limit, launch = mesh.radio.frames(MAX_OUTAGE_S), mesh.radio.frames(LAUNCH_S)

    def at_launch(relay: int, start: int, end: int) -> bool:
        """A break can be dated just before the count began, so it is launch only if it is over by then."""
        has_served = intersect(at_least(service[relay], 1), [(0, start)])
        return start < first_frame and end <= (min(launch, first_frame) if has_served else launch)

    def unexcused(relay: int, outage: Span, excuses: list[Span], over: int = limit) -> list[Span]:
        left = subtract([outage], union(excuses + waits.allowed(outage)))
        return [(a, b) for a, b in left if b - a > over and not at_launch(relay, a, b)]

    long = sorted((a, b, relay) for relay, spans in outages.items() for a, b in spans if b - a > limit)
    if not any(outages.values()):
        return [], 0
    by_relay = _plan_excuses(mesh, lasting(history.situations), running, commits)
    if crashed := history.by_own_fault():
        by_relay = [subtract(union(own), crashed) for own in by_relay]
    unknown = _unknown_plans(extent, running, commits)
    perhaps = intersect(without_majority(history), unknown) + extent.lacking("events.jsonl")
    blocked = _unknown_blocks(extent, history, running, commits)
    excused: dict[str, dict[int, int]] = defaultdict(dict)
    for start, end, relay in long:
        breaches = unexcused(relay, (start, end), by_relay[relay] + perhaps + blocked[relay])
        for a, b in breaches:
            what = f"was reachable {_LACKED[clause]} for {(b - a) * frame_s:.2f} s"
            findings.add(clause, a, relay, what)
        if not breaches and unexcused(relay, (start, end), subtract(by_relay[relay], unknown)):
            findings.doubt([4], f"the record lacks what might excuse frame {start}'s {clause.value[1]}")
        elif not breaches:
            why = next(iter(waits.during((start, end))), PLAN_WAITS)
            longest = excused[AT_LAUNCH if at_launch(relay, start, end) else why]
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
        for a, b in unexcused(relay, span, by_relay[relay] + perhaps + blocked[relay], 0)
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
                down, unfed = situation.down_links(mesh), situation.unfed if situation.head_ends else ()
                heard = [heard_layers(mesh, _without(plan, drained), down, unfed=unfed) for plan in plans]
                for relay, own in enumerate(excuses):
                    if not any(layers[relay] for layers in heard):
                        own.append(span)
    return excuses
