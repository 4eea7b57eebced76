"""No reachable access point is without the base layer for more than 3 s, unless it is excused."""

from collections.abc import Callable

from lanterncast.audit.history import History
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.spans import Span, Steps, at_least, intersect, lasting, subtract, union
from lanterncast.model.plan import Plan
from lanterncast.model.score import heard_layers

MAX_OUTAGE_S = 3.0
LAUNCH_S = 10.0


def find_outages(history: History, service: list[Steps], end_frame: int) -> dict[int, list[Span]]:
    """For each relay with an access point, when it was reachable and had no base layer, from launch on."""
    return {
        relay: subtract(subtract([(0, end_frame)], history.unreachable[relay]), at_least(service[relay], 1))
        for relay, points in enumerate(history.mesh.access_points_at)
        if points
    }


def check_outages(
    outages: dict[int, list[Span]],
    first_frame: int,
    history: History,
    running: Steps,
    plan_of: Callable[[int], Plan | None],
    findings: Findings,
) -> None:
    radio = history.mesh.radio
    limit, launch = radio.frames(MAX_OUTAGE_S), radio.frames(LAUNCH_S)

    def too_long(spans: list[Span]) -> list[Span]:
        """Only an outage that began before the run counted has the allowance for launch."""
        return [(a, b) for a, b in spans if b - a > limit and (a >= first_frame or b > launch)]

    long = {relay: spans for relay, found in outages.items() if (spans := too_long(found))}
    if not long:
        return
    for_all, by_relay = _head_end_excuses(history, limit), _plan_excuses(history, running, plan_of)
    unexcused = [
        (start, end, relay)
        for relay, spans in long.items()
        for start, end in too_long(subtract(spans, union(for_all + by_relay[relay])))
    ]
    for start, end, relay in sorted(unexcused):
        what = f"was reachable without the base layer for {(end - start) * radio.frame_ms / 1000:.2f} s"
        findings.add(Clause.OUTAGE, start, relay, what)


def _without_majority(history: History) -> list[Span]:
    return union(
        (start, end) for start, end, situation in lasting(history.situations) if not situation.majority
    )


def _head_end_excuses(history: History, limit: int) -> list[Span]:
    """A restarted head-end may wait for the majority, unless it has already had its 3 s with one."""
    restarts = [frame for frame, action in history.faults if action.do == "restart" and action.head_end]
    return [
        (max(start, restart), end)
        for start, end in _without_majority(history)
        for restart in restarts
        if start - limit <= restart < end
    ]


def _plan_excuses(
    history: History, running: Steps, plan_of: Callable[[int], Plan | None]
) -> list[list[Span]]:
    """For each relay, when there was no majority and the running plan could not bring it the base layer."""
    mesh = history.mesh
    excuses: list[list[Span]] = [[] for _ in mesh.relays]
    for start, end, situation in lasting(history.situations):
        for epoch_start, epoch_end, epoch in () if situation.majority else lasting([(0, 0), *running]):
            for span in intersect([(start, end)], [(epoch_start, epoch_end)]):
                plan = plan_of(epoch)
                heard = heard_layers(mesh, plan, situation.down_links(mesh)) if plan else [0] * len(excuses)
                for relay, layers in enumerate(heard):
                    if not layers:
                        excuses[relay].append(span)
    return excuses
