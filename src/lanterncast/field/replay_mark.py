"""The one thing that a relay keeps on disk: a frame that is later than all that it has heard.

With it, a relay that has just booted takes no recording for the air. Losing it costs only that.
"""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path

from lanterncast.field.network import SiteFile
from lanterncast.mac.one_radio import OneRadio
from lanterncast.system.durable import write_durably

AHEAD_S = 1

log = logging.getLogger(__name__)


class ReplayMark:
    def __init__(self, path: Path, site: SiteFile) -> None:
        self._path, self._radio = path, site.config.radio
        self._count = f"{site.began_s} {self._radio.frame_ns} "
        """How frames are counted. Another network's mark means nothing."""
        self._newest_key_frame, self._warned = max(site.keys), False

    def read(self) -> int:
        """A thief may have put the time far ahead. That does not outlast the key that they hold."""
        with suppress(OSError, ValueError):
            key_frame, frame = map(int, self._path.read_text().partition(self._count)[2].split())
            return frame if key_frame == self._newest_key_frame else min(frame, self._newest_key_frame)
        return 0

    async def keep_ahead_of(self, radio: OneRadio) -> None:
        """Until cancelled. It then leaves just the frame that the radio had reached."""
        frame = radio.not_before_frame
        try:
            while True:
                await asyncio.sleep(AHEAD_S / 2)
                if frame < (frame := radio.not_before_frame):
                    await asyncio.to_thread(self._write, frame + self._radio.frames(AHEAD_S))
        finally:
            self._write(radio.not_before_frame)

    def _write(self, frame: int) -> None:
        try:
            write_durably(self._path, f"{self._count}{self._newest_key_frame} {frame}\n".encode())
        except OSError as error:
            if not self._warned:
                log.warning("cannot write %s: %s", self._path, error.strerror)
            self._warned = True
