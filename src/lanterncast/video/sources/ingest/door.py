"""Where senders come in. A protocol checks their key; the door says which of them is heard.

Invariant: one sender is heard at a time. A newcomer takes its place only if it has gone or fallen silent,
so a second encoder cannot cut into a show, and a hung one cannot keep its successor out.
"""

import contextlib
import logging
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator

SILENT_S = 1.0
WARN_EVERY_S = 5

log = logging.getLogger(__name__)


class Sender(ABC):
    """A container's bytes, as a file for FFmpeg to read."""

    format: str | None
    """None if FFmpeg is to find out."""
    lag_s = 0.0
    """How long its first bytes are held before they can be read."""

    def __init__(self) -> None:
        self.heard_s = time.monotonic()
        self._unread = memoryview(b"")

    def read(self, size: int) -> bytes:
        if not self._unread:
            with contextlib.suppress(OSError):
                self._unread = memoryview(self._receive())
            self.heard_s = time.monotonic()
        data, self._unread = self._unread[:size], self._unread[size:]
        return bytes(data)

    @abstractmethod
    def _receive(self) -> bytes:
        """Waits for more. It is empty at the end."""

    @abstractmethod
    def hang_up(self) -> None:
        """Also ends a `read` in another thread. It may be called twice."""


class Door:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._sender: Sender | None = None
        self._is_new = self._closed = False
        self._warned_s: dict[str, float] = {}

    def warn(self, what: str, why: str) -> None:
        """Each cause is logged once in a while, since a sender that is refused calls again at once."""
        if (now_s := time.monotonic()) >= self._warned_s.get(why, -WARN_EVERY_S) + WARN_EVERY_S:
            self._warned_s[why] = now_s
            log.warning("%s: %s", what, why)

    def admit(self, sender: Sender) -> bool:
        """For a sender that has shown the key. It may wait `SILENT_S`, to see if the present one lives."""
        with self._changed:
            present = self._sender
            if present and time.monotonic() - present.heard_s < SILENT_S:
                self._changed.wait_for(lambda: self._sender is not present, SILENT_S)
            present = self._sender
            if self._closed or (present and time.monotonic() - present.heard_s < SILENT_S):
                return False
            self.let_in(sender)
            return True

    def let_in(self, sender: Sender) -> None:
        with self._changed:
            if self._sender:
                self._sender.hang_up()
            sender.heard_s = time.monotonic() + sender.lag_s
            self._sender, self._is_new = sender, True
            self._changed.notify_all()

    @contextlib.contextmanager
    def next_sender(self) -> Iterator[Sender]:
        with self._changed:
            self._changed.wait_for(lambda: self._is_new or self._closed)
            if self._closed or (sender := self._sender) is None:
                raise ConnectionAbortedError("closed")
            self._is_new = False
        try:
            yield sender
        finally:
            sender.hang_up()
            with self._changed:
                if self._sender is sender:
                    self._sender = None
                    self._changed.notify_all()

    def close(self) -> None:
        with self._changed:
            self._closed = True
            if self._sender:
                self._sender.hang_up()
            self._changed.notify_all()
