"""Saying for whom the store waits, in the log and to whoever shows it to the operator."""

import asyncio
import logging
import time
from collections.abc import Callable

from lanterncast.controller.store import rules
from lanterncast.controller.store.roll import Roll
from lanterncast.controller.store.rules import Running, Status
from lanterncast.controller.store.witness import Witnesses
from lanterncast.wire.store import Awaited

LOOK_S = 0.2
NEWSWORTHY_S = 1.0
"""Restarts that are ordered together end within this, and are not worth a warning."""

log = logging.getLogger(__name__)


async def report_waits(
    seat: int,
    seats: int,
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
        status, awaited = own(), None
        if not (isinstance(status, Running) and status.has_leader and witnesses.present):
            awaited = rules.awaited(
                await roll.call() | {seat: status}, seats, witnesses.present, witnesses.count
            )
        if awaited is None:
            last_well_s = time.monotonic()
        if awaited != told and (awaited is None or time.monotonic() - last_well_s >= NEWSWORTHY_S):
            told = awaited
            log.warning("controller %d: %s", seat, awaited or "the store waits for nobody any more")
            tell(awaited)
