"""The processes that viewers connect to, as their launcher watches them. Nothing else waits for them.

Invariant: a server is taken to work only while its event loop is seen to turn. So one that is dead, stopped,
frozen, stuck or starved is reported alike. Time is counted in the launcher's own looks, so a machine that is
paused as a whole counts against none of its servers.
"""

import asyncio
import mmap
import socket
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from lanterncast.emulator.machines.keeper_messages import BEAT_S, Trouble
from lanterncast.emulator.machines.stuck import is_busy
from lanterncast.nodes.relay.viewers.news import NEWS_EVERY_S
from lanterncast.protocol.net.processes import first_of

PULSE_S = NEWS_EVERY_S
"""A new server's first pulse comes once its relays have had time to find it."""
SILENT_S = 1
"""A third of promise 4, which leaves the rest for a new server to start and for viewers to come back."""
LONGEST_WAIT_S = 0.5
"""Before one that keeps dying is started again."""
FULL_S = 10
"""For which a server is called full after it last had no place for somebody."""

ServerMain = Callable[[Callable[[int], None]], Coroutine[Any, Any, None]]
"""It is given what to call, with a relay's position among its own, when a viewer finds no place there."""

_PULSES, _ANY_FULL_UNTIL, _FULL_UNTIL = range(3)


class Server:
    """Made before the fork. The process calls it, and the launcher uses the rest."""

    def __init__(
        self,
        main: ServerMain,
        relays: Sequence[int] = (),
        kept: Sequence[socket.socket] = (),
        end_show: Callable[[], None] = lambda: None,
    ) -> None:
        self.end_show = end_show
        """Tells the process that the show is over, before it is asked to end."""
        self.kept = kept
        """The launcher's sockets that stay open in the process."""
        self._main, self._relays = main, tuple(relays)
        self._words = memoryview(mmap.mmap(-1, 8 * (_FULL_UNTIL + len(relays)))).cast("Q")
        self._pulses = self._silent_looks = 0
        self._is_starting, self._stopped_looks = True, 0
        self._down_looks: int | None = None

    async def __call__(self) -> None:
        await first_of(self._main(self._note_full), self._pulse())

    async def _pulse(self) -> None:
        while True:
            await asyncio.sleep(PULSE_S)
            self._words[_PULSES] += 1

    def _note_full(self, position: int) -> None:
        until = self._words[_PULSES] + round(FULL_S / PULSE_S)
        self._words[_FULL_UNTIL + position] = self._words[_ANY_FULL_UNTIL] = until

    def has_ended(self) -> None:
        """One that has never served has nobody to lose. Its relays say that they find no server."""
        self._pulses, self._silent_looks, self._is_starting = self._words[_PULSES], 0, True
        self._stopped_looks = 0
        if self._pulses:
            self._down_looks = self._down_looks or 0

    def look(self, name: str, *, is_stopped: bool) -> Trouble | None:
        """Call every `BEAT_S`."""
        if self._words[_PULSES] != self._pulses:
            self._pulses, self._is_starting = self._words[_PULSES], False
            self._silent_looks, self._down_looks, self._stopped_looks = 0, None, 0
        elif is_stopped or not self._is_starting:
            self._silent_looks += 1
        self._stopped_looks += is_stopped
        # The processes of a machine that is paused stop and go on one by one, so a moment does not count.
        is_paused = self._stopped_looks * BEAT_S >= PULSE_S
        if self._down_looks is not None:
            self._down_looks += 1
        elif is_paused:
            self._down_looks = self._stopped_looks
        elif self._is_silent:
            self._down_looks = self._silent_looks - round(PULSE_S / BEAT_S)
        if self._down_looks is not None:
            return Trouble(name, "stopped", self._relays, self._down_looks * BEAT_S, is_paused)
        if self._pulses < self._words[_ANY_FULL_UNTIL]:
            untils = zip(self._relays, self._words[_FULL_UNTIL:], strict=True)
            return Trouble(name, "full", tuple(relay for relay, until in untils if self._pulses < until))
        return None

    def hangs(self, pid: int) -> bool:
        """A busy one is left to catch up, since its successor would have the same crowd and less time.

        Its pulse is read last, because it may have caught up just before it was found asleep.
        """
        return self._is_silent and not is_busy(pid) and self._words[_PULSES] == self._pulses

    @property
    def _is_silent(self) -> bool:
        return self._silent_looks * BEAT_S >= SILENT_S
