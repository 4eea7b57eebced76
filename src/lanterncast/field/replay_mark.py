"""The one thing that a relay keeps on disk: how far the air had got, and how its clock then stood.

With it, a relay that restarts passes over recordings, and may need no `challenge`.

Invariant: a mark that is lost, old or wrong costs only time.
"""

import asyncio
import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from lanterncast.field.gate import shift_ns
from lanterncast.field.network import SiteFile
from lanterncast.system.durable import write_durably

EVERY_S = 0.5
LASTS_NS = 10 * 10**9
"""For so long, a clock's last reading of the air is taken to hold."""

log = logging.getLogger(__name__)


class Mark(NamedTuple):
    frame: int = 0
    """All that the radio had heard or sent was older."""
    sure_ns: int = 0
    """When the relay was last sure of the time, by `steady_ns`. 0 if not since its machine booted."""
    ahead_ns: int = 0
    """How far that clock was then ahead of the air's."""

    def vouches(self, now_ns: int, ahead_ns: int, within_ns: float) -> bool:
        """Whether the air still keeps the time that the relay was sure of a moment ago."""
        is_recent = self.sure_ns > 0 and 0 <= now_ns - self.sure_ns < LASTS_NS
        return is_recent and abs(ahead_ns - self.ahead_ns) <= within_ns


class ReplayMark:
    def __init__(self, path: Path, site: SiteFile) -> None:
        self.path = path
        self._count = [site.began_s, site.config.radio.frame_ns]
        """How frames are counted. Another network's mark means nothing."""
        self._clock = crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes() + b"%d" % shift_ns())
        self._newest_key_frame, self._warned = max(site.keys), False
        self._writing = threading.Lock()

    def read(self) -> Mark:
        """A thief may have put the time far ahead. That does not outlast the key that they hold."""
        try:
            *summed, began_s, frame_ns, key_frame, frame = numbers = [
                *map(int, self.path.read_text().split())
            ]
            checksum, clock, sure_ns, ahead_ns = summed or (0, 0, 0, 0)  # Before 0.4.0 it had none of these.
            if summed and checksum != crc32(_line(numbers[1:])):
                raise ValueError
        except FileNotFoundError:
            return Mark()
        except (OSError, ValueError):
            log.warning("%s is damaged or cannot be read, so the relay starts without it", self.path)
            return Mark()
        if [began_s, frame_ns] != self._count:
            return Mark()
        frame = frame if key_frame == self._newest_key_frame else min(frame, self._newest_key_frame)
        return Mark(frame, sure_ns * (clock == self._clock), ahead_ns)

    async def keep(self, now: Callable[[], Mark]) -> None:
        """Until cancelled, and then once more."""
        frame = now().frame
        try:
            while True:
                await asyncio.sleep(EVERY_S)
                if frame != (frame := now().frame):
                    await asyncio.to_thread(self.write, now())
        finally:
            self.write(now())

    def write(self, mark: Mark) -> None:
        numbers = [self._clock, mark.sure_ns, mark.ahead_ns, *self._count, self._newest_key_frame, mark.frame]
        try:
            with self._writing:
                write_durably(self.path, _line([crc32(_line(numbers)), *numbers]))
        except OSError as error:
            if not self._warned:
                log.warning("cannot write %s: %s", self.path, error.strerror)
            self._warned = True


def _line(numbers: list[int]) -> bytes:
    return f"{' '.join(map(str, numbers))}\n".encode()
