"""What a keeper has been told about its run, so that its successor knows it too."""

from pathlib import Path

from lanterncast.emulator.machines.keeper_messages import ToKeeper
from lanterncast.protocol.net.restart_memory import RestartMemory


class Briefing(RestartMemory[list[ToKeeper]]):
    def __init__(self, file: Path | None = None) -> None:
        super().__init__(list[ToKeeper], file)
