"""How fast connections may come to a front port from other machines.

Invariant: past that rate, a try to connect costs the machine's link one packet, where an answer costs eight.
The air's traffic shares that link, and players who froze together all come back together. The kernel drops
the opening packet, and the peer's own kernel sends it again a second later.
"""

import asyncio
import ctypes
import socket
import struct
from contextlib import suppress

CONNECTIONS_PER_S = 8000
BURST = 2000
LEAST_SHUT_S = 0.02
LOOPBACK = 772
"""The kind of network device that is always let in."""

_ATTACH_FILTER, _DETACH_FILTER = 26, 27
_LOAD_BYTE, _LOAD_WORD, _IF_BITS, _IF_EQUAL, _KEEP_BYTES = 0x30, 0x20, 0x45, 0x15, 0x06
"""Classic BPF. A condition skips so many steps if it holds, and so many if it does not."""
_TCP_FLAGS, _SYN, _KIND_OF_DEVICE, _ALL = 13, 2, 0xFFFFF01C, 0xFFFFFFFF


class ConnectionLimiter:
    def __init__(self, listener: socket.socket) -> None:
        self._listener, self._loop = listener, asyncio.get_running_loop()
        self._spent_until_s = 0.0
        self._opening: asyncio.TimerHandle | None = None

    def count(self) -> None:
        """Call for each connection. Those that were on their way when it shut keep it shut for longer."""
        now_s = self._loop.time()
        earliest_s = now_s - BURST / CONNECTIONS_PER_S
        self._spent_until_s = max(self._spent_until_s, earliest_s) + 1 / CONNECTIONS_PER_S
        if self._spent_until_s > now_s and not self._opening:
            _drop_openings(self._listener)
            self._opening = self._loop.call_later(LEAST_SHUT_S, self._open_when_due)

    def close(self) -> None:
        if self._opening:
            self._opening.cancel()

    def _open_when_due(self) -> None:
        if self._spent_until_s > self._loop.time():
            self._opening = self._loop.call_at(self._spent_until_s, self._open_when_due)
            return
        self._opening = None
        with suppress(OSError):
            self._listener.setsockopt(socket.SOL_SOCKET, _DETACH_FILTER, 0)


def _drop_openings(listener: socket.socket) -> None:
    """Accepted sockets inherit the filter, so it passes all else. A kernel without filters lets all in."""
    steps = [
        (_LOAD_BYTE, 0, 0, _TCP_FLAGS),
        (_IF_BITS, 0, 3, _SYN),
        (_LOAD_WORD, 0, 0, _KIND_OF_DEVICE),
        (_IF_EQUAL, 1, 0, LOOPBACK),
        (_KEEP_BYTES, 0, 0, 0),
        (_KEEP_BYTES, 0, 0, _ALL),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    with suppress(OSError):
        listener.setsockopt(
            socket.SOL_SOCKET, _ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program))
        )
