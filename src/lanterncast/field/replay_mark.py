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

EVERY_S = 1

log = logging.getLogger(__name__)


class ReplayMark:
    def __init__(self, path: Path, site: SiteFile) -> None:
        self._path, self._radio = path, site.config.radio
        self._count = f"{site.began_s} {self._radio.frame_ns} "
        """How frames are counted. Another network's mark means nothing."""

    def read(self) -> int:
        with suppress(OSError, ValueError):
            return int(self._path.read_text().partition(self._count)[2])
        return 0

    async def keep_ahead_of(self, radio: OneRadio) -> None:
        """Until cancelled."""
        frame, warned = radio.not_before_frame, False
        while True:
            await asyncio.sleep(EVERY_S)
            if frame < (frame := radio.not_before_frame):
                text = f"{self._count}{frame + self._radio.frames(EVERY_S)}\n"
                try:
                    await asyncio.to_thread(write_durably, self._path, text.encode())
                except OSError as error:
                    if not warned:
                        log.warning("cannot write %s: %s", self._path, error.strerror)
                    warned = True
