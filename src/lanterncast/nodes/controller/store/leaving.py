"""When a member that has no leader should stop. No I/O.

Stopping a member is always safe, so this decides only how soon the store works again.
"""

from lanterncast.nodes.controller.store.statuses import (
    Running,
    Statuses,
    led_members,
    majority,
    stuck_members,
    troubles_of,
)

STRAGGLER_S = 0.4
STUCK_S = 1
START_S = 2
LEADERLESS_S = 5
LEFT_OUT_S = 20


def reason_to_stop(
    own: Running,
    statuses: Statuses,
    member_count: int,
    stragglers: int = 0,
    slow_starts: int = 0,
    witnesses_there: int = 1,
    *,
    silent: bool = False,
) -> tuple[str, float] | None:
    """For a member without a leader: why it should stop, and for how many seconds that must stay true.

    `stragglers` have neither answered nor refused, so they may be members that are only slow.
    `slow_starts`: so many of this controller's members in a row have ended before they could serve.
    `silent`: its etcd has left the last probe unanswered.
    """
    running = [status for status in statuses.values() if isinstance(status, Running)]
    for status in led_members(statuses, member_count).values():
        if status.founding != own.founding:
            return "the others have formed another cluster", 0
        if own.starting:  # If its first proposal is lost, etcd serves nobody for over 5 s.
            return "this member is slow to start", min(START_S << min(slow_starts, 4), LEFT_OUT_S)
        return "the others have a leader that does not reach this member", LEFT_OUT_S
    if len(statuses) < majority(member_count):
        return None
    fellows = sum(
        status.founding == own.founding
        if isinstance(status, Running)
        else status.wait in own.founding.waits and not status.trouble
        for status in statuses.values()
    )
    if fellows < majority(member_count):
        return "most members are gone", STRAGGLER_S if fellows + stragglers >= majority(member_count) else 0
    if fellows - len(stuck_members(statuses, member_count)) < majority(member_count):
        return "the members that are left name a leader that is gone", STUCK_S
    if (
        own.starting
        and not witnesses_there
        and fellows < len(statuses) - len(troubles_of(statuses)) == member_count
    ):
        return "with no witness this cluster cannot begin, but one of every controller can", STRAGGLER_S
    if len(running) < member_count and silent:
        return "etcd does not answer, and the others cannot elect a leader without it", 0
    if len(running) < member_count:
        return "the members that are left cannot elect a leader", LEADERLESS_S
    return None
