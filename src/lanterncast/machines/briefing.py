"""What a keeper has been told about its run, so that its successor knows it too."""

from pathlib import Path

from lanterncast.machines.keeper_messages import ToKeeper
from lanterncast.net.keepsake import Keepsake


class Briefing(Keepsake[list[ToKeeper]]):
    def __init__(self, file: Path | None = None) -> None:
        super().__init__(list[ToKeeper], file)
