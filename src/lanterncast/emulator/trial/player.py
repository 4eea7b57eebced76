"""ffplay as a trial's viewer, and what it says of each picture."""

import asyncio
import os
import re
import time
from collections.abc import Sequence

_PICTURE = re.compile(rb"showinfo.* n: *\d+ .*pts_time")


class Player:
    def __init__(self) -> None:
        self.pictures = 0
        self.last_s = self.longest_past_s = 0.0

    @property
    def longest_pause_s(self) -> float:
        return max(self.longest_past_s, time.monotonic() - self.last_s) if self.pictures else 0

    async def play(self, prefix: Sequence[str], url: str, *, window: bool) -> None:
        """Until cancelled. `prefix` is the command that runs another where the viewer is."""
        unseen = {} if window else {"SDL_VIDEODRIVER": "dummy", "SDL_AUDIODRIVER": "dummy"}
        size = () if window else ("-x", "64", "-y", "36")
        command = *prefix, "ffplay", "-nostats", "-autoexit", *size, "-vf", "showinfo=checksum=0", url
        while True:
            player = await asyncio.create_subprocess_exec(
                *command,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.STDOUT,
                env=os.environ | unseen,
            )
            assert player.stdout
            async for line in player.stdout:
                if _PICTURE.search(line):
                    self.longest_past_s, self.last_s = self.longest_pause_s, time.monotonic()
                    self.pictures += 1
            await asyncio.sleep(1)
