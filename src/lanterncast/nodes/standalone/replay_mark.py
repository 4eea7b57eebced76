"""All that a relay keeps on disk: how far the air had got, how its clock then stood, and its totals.

With it, a relay that restarts passes over recordings, may need no `challenge`, and can tell that the clocks
have been set back.

Invariant: a mark that is lost, old or wrong costs only time. The relay's process never touches the disk. It
leaves its mark in its keeper's memory, and another process writes that down.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

from lanterncast.nodes.relay.account import Totals
from lanterncast.nodes.standalone.gate import shift_ns
from lanterncast.nodes.standalone.network import SiteFile
from lanterncast.protocol.mac.keyring import FIRST_LAP, Lap, key_frame
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.system.durable import write_durably

BOOTS_SUFFIX = ".boots"
"""Its count of boots has a file of its own, since 0.5.0 could not read it in the mark's."""
EVERY_S = 0.5
STALE_S = 4 * EVERY_S
"""A mark on a sound disk is no older than this when its process dies."""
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
    lap: Lap = FIRST_LAP
    """That of `frame`."""
    totals: Totals = Totals()
    boots: int = 0
    """Of its radio. By a change in this, neighbours tell a restart from a loss of packets."""

    def lap_for(self, frame: int) -> Lap:
        """The first in which that frame is new."""
        return self.lap.next() if frame < self.frame else self.lap

    def is_recent(self, now_ns: int) -> bool:
        return self.sure_ns > 0 and 0 <= now_ns - self.sure_ns < LASTS_NS

    def vouches(self, now_ns: int, ahead_ns: int, within_ns: float) -> bool:
        """Whether the air still keeps the time that the relay was sure of a moment ago."""
        return self.is_recent(now_ns) and abs(ahead_ns - self.ahead_ns) <= within_ns


class ReplayMark:
    def __init__(self, path: Path, site: SiteFile) -> None:
        """Make it before the fork."""
        self.path = path
        self._count = [site.began_s, site.config.radio.frame_ns]
        """How frames are counted. Another network's mark means nothing."""
        self._clock = crc32(Path("/proc/sys/kernel/random/boot_id").read_bytes() + b"%d" % shift_ns())
        self._keys, self._newest_key_frame, self._warned = site.keys, max(site.keys), False
        self._boots_path = path.with_name(path.name + BOOTS_SUFFIX)
        self._kept, self._written = RestartMemory[Mark](Mark), self.read()._replace(boots=self._read_boots())
        # The last process may have booted once more than it could write.
        self._kept.save(self._written._replace(boots=self._written.boots + 1))

    @property
    def newest(self) -> Mark:
        return self._kept.load() or Mark()

    def read(self) -> Mark:
        """A thief may have put the time far ahead. That does not outlast the key that they hold."""
        try:
            *summed, began_s, frame_ns, newest_key_frame, frame = numbers = [
                *map(int, self.path.read_text().split())
            ]
            checksum, clock, sure_ns, ahead_ns = summed[:4] or (0, 0, 0, 0)  # Older files lack these.
            lap_key, lap_number = summed[4:6] or FIRST_LAP
            totals = Totals._make(summed[6:] or Totals())
            if summed and checksum != crc32(_line(numbers[1:])):
                raise ValueError
        except FileNotFoundError:
            return Mark()
        except (OSError, ValueError, TypeError):
            log.warning("%s is damaged or cannot be read, so the relay starts without it", self.path)
            return Mark()
        if [began_s, frame_ns] != self._count:
            return Mark()
        lap = Lap(lap_key, lap_number)
        if newest_key_frame != self._newest_key_frame:
            frame, lap = min(frame, self._newest_key_frame), min(lap, Lap(self._newest_key_frame))
        in_force = key_frame(self._keys, frame)
        lap = lap if lap.key_frame == in_force else Lap(in_force)
        return Mark(frame, sure_ns * (clock == self._clock), ahead_ns, lap, totals)

    def _read_boots(self) -> int:
        try:
            return int(self._boots_path.read_text())
        except (OSError, ValueError):
            return secrets.randbits(8)

    async def keep(self, now: Callable[[], Mark]) -> None:
        """Until cancelled, and then once more."""
        try:
            while True:
                await asyncio.sleep(EVERY_S / 5)
                self._kept.save(now())
        finally:
            self._kept.save(now())

    def keep_writing(self) -> None:
        """Until killed."""
        while True:
            if (mark := self.newest) != self._written:
                self.write(mark)
            time.sleep(EVERY_S)

    def write(self, mark: Mark) -> None:
        numbers = [
            self._clock,
            mark.sure_ns,
            mark.ahead_ns,
            *mark.lap,
            *(mark.totals if mark.totals.frame else ()),
        ]
        numbers += [*self._count, self._newest_key_frame, mark.frame]
        try:
            if mark.boots != self._written.boots:
                write_durably(self._boots_path, _line([mark.boots]))
            if mark._replace(boots=0) != self._written._replace(boots=0):
                write_durably(self.path, _line([crc32(_line(numbers)), *numbers]))
            self._written = mark
        except OSError as error:
            if not self._warned:
                log.warning("cannot write %s: %s", self.path, error.strerror)
            self._warned = True


def _line(numbers: list[int]) -> bytes:
    return f"{' '.join(map(str, numbers))}\n".encode()
