"""No reachable access point is without the base layer for more than 3 s, unless it is excused."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, pairwise

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link
from lanterncast.model.plan import Plan
from lanterncast.record.history_cap import MAX_OUTAGE_S as MAX_OUTAGE_S
from lanterncast.tools.audit.commits import Commits
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.forest import Passes, unless_drained
from lanterncast.tools.audit.head_end_waits import HeadEndWaits, without_majority
from lanterncast.tools.audit.history import History, Situation
from lanterncast.tools.audit.report import Excuse
from lanterncast.tools.audit.shelf import Running, running_in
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
        if start >= first_frame:
            return False
        has_served = intersect(at_least(service[relay], 1), [(0, start)])
        return end <= (min(launch, first_frame) if has_served else launch)

    def unexcused(relay: int, outage: Span, excuses: list[Span], over: int = limit) -> list[Span]:
        left = subtract([outage], union(excuses + waits.allowed(outage)))
        return [(a, b) for a, b in left if b - a > over and not at_launch(relay, a, b)]

    long = sorted((a, b, relay) for relay, spans in outages.items() for a, b in spans if b - a > limit)
    if not any(outages.values()):
        return [], 0
    dark = union(span for spans in outages.values() for span in spans)
    by_relay = _plan_excuses(history, dark, running, commits)
    if crashed := history.by_own_fault():
        by_relay = [subtract(union(own), crashed) for own in by_relay]
    unknown = _unknown_plans(extent, running, commits)
    perhaps = intersect(without_majority(history), unknown) + extent.lacking("events.jsonl")
    blocked = _unknown_blocks(history, intersect(dark, extent.without_losses), running, commits)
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


def _unknown_blocks(
    history: History, spans: list[Span], running: Running, commits: Commits
) -> list[list[Span]]:
    """For each relay, when in these spans long bursts may have cut it off, or off its plans."""
    bursty = union((start, end) for start, end, now in lasting(history.situations) if now.has_long_bursts)
    spans = intersect(spans, bursty)
    found = _plan_excuses(history, spans, running, commits, bursts_block=True)
    for span, now in _situations_in(history, spans):
        ways = [unless_drained(now.drained)]
        for relay, own in history.without_path(span, ways, now.unfed, bursts_block=True).items():
            found[relay] += own
    return found


def _plan_excuses(
    history: History, spans: list[Span], running: Running, commits: Commits, *, bursts_block: bool = False
) -> list[list[Span]]:
    """For each relay, when there was no majority, and no plan that needs none could bring it the base layer.

    Those are the running plan, and its rescue, which the head-end can call by itself.
    """
    excuses: list[list[Span]] = [[] for _ in history.mesh.relays]
    for (start, end), now in _situations_in(history, intersect(spans, without_majority(history))):
        for since, until, epoch in lasting(running_in(running, (start, end))):
            rescue = [epoch + 1] if commits.is_rescue(epoch + 1) else []
            ordinary = commits.plan(epoch - commits.is_rescue(epoch))
            drained = ordinary.drained if ordinary else frozenset()
            ways = [_sends_base(plan, drained) for plan in map(commits.plan, (epoch, *rescue)) if plan]
            span, unfed = (since, min(until, end)), now.unfed if now.head_ends else ()
            for relay, own in history.without_path(span, ways, unfed, bursts_block=bursts_block).items():
                excuses[relay] += own
    return excuses


def _situations_in(history: History, spans: list[Span]) -> Iterator[tuple[Span, Situation]]:
    for start, end, now in lasting(history.situations) if spans else ():
        yield from ((span, now) for span in intersect([(start, end)], spans))


def _sends_base(plan: Plan, drained: frozenset[int]) -> Passes:
    """A rescue's plan gives drained relays slots, which they leave unused."""

    def passes(sender: int, hearer: int, ends: Link) -> bool:
        row = plan.rows[sender]
        return sender not in drained and bool(row.layers_to(hearer) if is_backhaul(ends) else row.slots)

    return passes
