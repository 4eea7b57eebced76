"""Saying for whom the store waits, in the log and to whoever shows it to the operator."""

import asyncio
import logging
import time
from collections.abc import Callable, Container

from lanterncast.nodes.controller.store.roll import Roll
from lanterncast.nodes.controller.store.rules import offered_founding, refusal
from lanterncast.nodes.controller.store.statuses import (
    Running,
    Status,
    Statuses,
    Waiting,
    majority,
    salvages_of,
    stuck_members,
    troubles_of,
)
from lanterncast.nodes.controller.store.witness import Witnesses
from lanterncast.protocol.messages.store import NO_MAJORITY, Awaited

LOOK_S = 0.2
NEWSWORTHY_S = 1.0
"""Restarts that are ordered together end within this, and are not worth a warning."""

log = logging.getLogger(__name__)


def awaited(
    statuses: Statuses, member_count: int, witnesses_there: int, witnesses: int = 1
) -> Awaited | None:
    """Whom the store waits for, if this lasts."""

    def all_but(present: Container[int]) -> tuple[int, ...]:
        return tuple(member_index for member_index in range(member_count) if member_index not in present)

    answering = statuses.keys() - stuck_members(statuses, member_count)
    salvages, troubles = salvages_of(statuses), troubles_of(statuses)
    if reason := refusal(statuses, member_count):
        damaged = tuple(member_index for member_index, disk in sorted(salvages.items()) if disk.damage)
        return Awaited(damaged or all_but(()), False, reason)
    for member_index, status in sorted(statuses.items()):
        if isinstance(status, Waiting) and status.objection and len(salvages) == member_count:
            return Awaited((member_index,), False, status.objection)
    if len(answering) < majority(member_count):
        return Awaited(all_but(answering), False, NO_MAJORITY)
    if len(able := answering - troubles.keys()) < majority(member_count):
        return Awaited(all_but(able), False, troubles[min(troubles)])
    is_offered = any(
        isinstance(own, Waiting) and offered_founding(own, statuses) for own in statuses.values()
    )
    if majority(member_count) <= len(salvages) < member_count and not is_offered:
        why = "nothing proves that the others hold the newest epoch"
        return Awaited(all_but(salvages), witnesses_there < witnesses, why)
    if len(able) < member_count and not witnesses_there:
        return Awaited(
            all_but(able), True, "a commit needs the head-end as its witness, or else every controller"
        )
    return None


async def report_waits(
    member_index: int,
    member_count: int,
    own: Callable[[], Status],
    roll: Roll,
    witnesses: Witnesses,
    tell: Callable[[Awaited | None], None],
) -> None:
    """Until cancelled. Tells of each change, and with None that the wait is over."""
    told: Awaited | None = None
    tell(told)  # What an earlier process of this controller said no longer holds.
    last_well_s = time.monotonic()
    while True:
        await asyncio.sleep(LOOK_S)
        await witnesses.level()
        status, whom = own(), None
        if not (isinstance(status, Running) and status.has_leader and witnesses.present):
            whom = awaited(
                await roll.call() | {member_index: status}, member_count, witnesses.present, witnesses.count
            )
        if whom is None:
            last_well_s = time.monotonic()
        if whom != told and (whom is None or time.monotonic() - last_well_s >= NEWSWORTHY_S):
            told = whom
            log.warning("controller %d: %s", member_index, whom or "the store waits for nobody any more")
            tell(whom)
