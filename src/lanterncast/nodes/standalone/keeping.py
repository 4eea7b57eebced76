"""Keeping a node's processes running, where there is no conductor to order it."""

import asyncio
import logging
import signal
import socket
from collections.abc import Callable, Container, Coroutine, Mapping, Sequence
from contextlib import suppress
from typing import Any

import msgspec

from lanterncast.model.errors import Unavailable, UserError
from lanterncast.nodes.hosting.restarts import BackOff
from lanterncast.nodes.hosting.watchdog import WATCHDOG, run_watchdog
from lanterncast.protocol.net.processes import (
    end_groups,
    first_of,
    fork,
    run_loop,
    signal_group,
    state_of,
    until_stopped,
)
from lanterncast.protocol.net.reporting import Failed, HeadEndWaits, Note, read_notes
from lanterncast.system import crowding

HUNG_S, STOPPED_S, LOOK_S = 6, 1, 0.1
LONGEST_WAIT_S = 0.5
"""Before a process that keeps ending is started again."""
SPARE_WAIT_S = 1
"""The same for a spare one that cannot run yet."""

_decode = msgspec.msgpack.Decoder(Note).decode
log = logging.getLogger(__name__)


def keep(
    mains: Mapping[str, Callable[[], object]],
    kept: Sequence[socket.socket] = (),
    retiring_s: float = 0,
    spare: Container[str] = (),
    checks: Mapping[str, Callable[[], object]] | None = None,
) -> None:
    """Runs each under its name, until SIGINT or SIGTERM, or a failure that will not pass.

    The others go on without one that is `spare`, however it fails. One that has a check begins only once
    that has passed.
    """

    async def keep_once_checked(name: str) -> None:
        if checks and name in checks:
            await _until_passed(name, checks[name], is_alone=len(mains) == 1)
        await _keep(name, mains[name], kept, retiring_s, name in spare)

    run_loop(
        first_of(
            until_stopped(),
            _keep(f"lc {WATCHDOG}", lambda: run_loop(run_watchdog()), (), 0, is_spare=True),
            *map(keep_once_checked, mains),
        )
    )


def run_watched(main: Coroutine[Any, Any, object], *, gives_way: bool = False) -> None:
    """For a kept process, which dies if its event loop stops turning.

    One that `gives_way` is spared while it only waits for a core, where a successor would fare no better.
    """
    waited_s = 0.0

    def die_unless_starved(*_: object) -> None:
        nonlocal waited_s
        before_s, waited_s = waited_s, crowding.waited_s()
        if waited_s - before_s < HUNG_S / 2:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGALRM)
        signal.alarm(HUNG_S)

    async def show_life() -> None:
        nonlocal waited_s
        while True:
            waited_s = crowding.waited_s() if gives_way else 0
            signal.alarm(HUNG_S)
            await asyncio.sleep(1)

    if gives_way:
        signal.signal(signal.SIGALRM, die_unless_starved)
    run_loop(first_of(main, show_life()))


async def _until_passed(name: str, check: Callable[[], object], *, is_alone: bool) -> None:
    """What is `Unavailable` may be a mistake of the operator's, but is not worth ending others for."""
    told = ""
    while True:
        try:
            await asyncio.to_thread(check)
            return
        except (OSError, Unavailable) as error:
            if is_alone and isinstance(error, Unavailable):
                raise
            if told != (told := str(error)):
                log.warning("%s waits: %s", name, told)
        await asyncio.sleep(SPARE_WAIT_S)


async def _keep(
    name: str, main: Callable[[], object], kept: Sequence[socket.socket], retiring_s: float, is_spare: bool
) -> None:
    back_off, told = BackOff(LONGEST_WAIT_S), ""
    while True:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with ours:
            with theirs:
                child = fork(name, main, theirs, kept)
            try:
                failed = await _last_words(child, ours)
            finally:
                signal_group(child, signal.SIGTERM)
                with suppress(TimeoutError):
                    await asyncio.wait_for(_last_words(child, ours), retiring_s)
                end_groups([child])
        if failed and not failed.may_pass:
            if not is_spare:
                raise UserError(failed.reason)
            if told != (told := failed.reason):
                log.warning("%s waits, and the rest go on: %s", name, told)
            await asyncio.sleep(SPARE_WAIT_S)
            continue
        log.warning("%s starts again: %s", name, failed.reason if failed else "it died or was stopped")
        await asyncio.sleep(back_off.next_wait_s())


async def _last_words(child: int, line: socket.socket) -> Failed | None:
    """Returns once it has ended, or has stayed stopped. Its own children may still hold the line."""
    failed, stopped_s = None, 0.0
    while True:
        state, _ = state_of(child)
        for note in map(_decode, read_notes(line)[0]):
            if isinstance(note, Failed):
                failed = note
            elif isinstance(note, HeadEndWaits) and note.why:
                log.warning("the head-end waits: %s", note.why)
        stopped_s = stopped_s + LOOK_S if state == "T" else 0
        if state == "Z" or stopped_s > STOPPED_S:
            return failed
        await asyncio.sleep(LOOK_S)
