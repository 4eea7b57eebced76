"""How far the store is known to have got, kept where no restored disk can take it back.

Each controller has a watermark, and so has the head-end. It lives in the memory of the keeper, which forks
each of that node's processes. So it outlives a crash. It can be lost, with the machine, but it cannot be
old, and a new one knows that it is new.

A head-end's keeper that ends in good order leaves its watermark in the machine's memory, for its successor
alone. It would be old if the role ran on another machine meanwhile, so the gap may only be that of a restart.
"""

import contextlib
import hmac
import mmap
import os
import secrets
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from lanterncast.model.errors import UserError
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net.config import Cluster

MEMORY = Path("/dev/shm")
RESTART_S = 600

_PREFIX = "lanterncast-watermark-"
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_TRUSTED, _REVISION, _GENERATION, _NAME = range(4)


class Watermark:
    def __init__(self) -> None:
        self._words = memoryview(mmap.mmap(-1, mmap.PAGESIZE)).cast("Q")
        self.forget()

    @property
    def name(self) -> int:
        """It has missed no rise since it was given this name. Never 0."""
        return self._words[_NAME]

    def forget(self) -> None:
        """Always safe, as a reboot is. In this order, since the process may be killed at any point."""
        self._words[_TRUSTED] = 0
        self._words[_NAME] = secrets.randbits(62) + 1
        self._words[_REVISION] = self._words[_GENERATION] = 0

    @property
    def level(self) -> Level | None:
        """None while a lost one, which the others may have counted on, could have been higher."""
        return self._reached if self._words[_TRUSTED] else None

    @property
    def _reached(self) -> Level:
        return Level(self._words[_REVISION], self._words[_GENERATION])

    def rise(self, level: Level) -> None:
        risen = self._reached.joined(level)
        self._words[_REVISION], self._words[_GENERATION] = risen.revision, risen.generation

    def trust(self) -> None:
        """Call once it has risen to what a working cluster held at some moment since it was named."""
        self._words[_TRUSTED] = 1


class _SavedWatermark(msgspec.Struct):
    level: Level
    counts: tuple[int, int]
    """Of controllers and of head-ends. One of two witnesses holds only half of a proof."""
    boot: str
    left_s: float


@contextlib.contextmanager
def handed_on(watermark: Watermark, cluster: Cluster, role: str, *, leave: bool) -> Iterator[None]:
    """Takes over what the role's last keeper left. If `leave`, no process may use `watermark` afterwards.

    The caller must hold the role on this machine throughout, or a forerunner could leave one behind its back.
    A keeper that the run refuses leaves nothing, since another may be the witness.
    """
    path = MEMORY / (_PREFIX + hmac.new(cluster.secret.encode(), role.encode(), "sha256").hexdigest()[:32])
    counts = len(cluster.controllers), len(cluster.head_ends)
    with contextlib.suppress(OSError, msgspec.DecodeError):
        left = _take(path)
        is_recent = left.boot == _BOOT_ID.read_text() and 0 <= _uptime_s() - left.left_s <= RESTART_S
        if is_recent and left.counts == counts:
            watermark.rise(left.level)
            watermark.trust()
    for other in MEMORY.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError):
            if time.time() - other.lstat().st_mtime > RESTART_S:
                other.unlink()
    try:
        yield
    except UserError:
        leave = False
        raise
    finally:
        if leave and (level := watermark.level):
            with contextlib.suppress(OSError), open(path, "xb", opener=_open_privately) as file:
                bequest = _SavedWatermark(level, counts, _BOOT_ID.read_text(), _uptime_s())
                file.write(msgspec.msgpack.encode(bequest))


def _take(path: Path) -> _SavedWatermark:
    """It is gone before it is used, so that a keeper which is killed leaves nothing old behind."""
    with open(path, "rb", opener=_open_privately) as file:
        path.unlink()
        if os.fstat(file.fileno()).st_uid != os.geteuid():
            raise PermissionError(path)
        return msgspec.msgpack.decode(file.read(), type=_SavedWatermark)


def _open_privately(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)


def _uptime_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
