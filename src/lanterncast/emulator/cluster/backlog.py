"""Auditing the records of earlier runs beside this one, with CPU that nothing else wants."""

import asyncio
import logging
import os
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from lanterncast.emulator.cluster.folders import AUDITED, earlier_records, is_audited
from lanterncast.model.errors import UNJUDGEABLE
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.record.breach_mark import breach_seen_in

RETRY_S = 150
"""By then a killed run's record is read where it is, and needs no room for a copy."""
_VERDICTS = {
    0: "no promise was broken",
    1: "A PROMISE WAS BROKEN",
    3: "no promise was broken, but one is not shown",
}

log = logging.getLogger(__name__)


def unaudited(out: Path) -> list[Path]:
    """Those that have made way for the record at `out`, newest first."""
    return [path for path in earlier_records(out) if not is_audited(path)]


async def audit_in_turn(records: Sequence[Path]) -> None:
    """Never returns, since a part of the run that ends is started again."""
    os.nice(19)
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    wait_s = RETRY_S
    while records := [record for record in records if record.is_dir() and not await _audit(record)]:
        await asyncio.sleep(wait_s)
        wait_s *= 2
    await asyncio.Event().wait()


async def _audit(record: Path) -> bool:
    """Whether another try would end alike. One that lacked room or memory, or was killed, may not."""
    audit = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "lanterncast", "audit", record),
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        preexec_fn=die_with_parent,
    )
    last_words = (await audit.communicate())[1].decode(errors="replace").strip().rpartition("\n")[2]
    verdict = _VERDICTS.get(code := await audit.wait(), last_words or "it was cut short")
    if breach := code != 1 and breach_seen_in(record):
        verdict = f"A PROMISE WAS BROKEN by {breach}, which the record lacks"
    log.log(logging.WARNING if code or breach else logging.INFO, "audit of %s: %s", record, verdict)
    if judged := code in _VERDICTS or UNJUDGEABLE in last_words:
        with suppress(OSError):
            (record / AUDITED).touch()
    return judged
