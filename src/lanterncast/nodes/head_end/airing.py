"""A head-end's memory that its network's set-up has been on the air, for controllers whose store is lost.

Invariant: a memory that is lost, or of another set-up, costs only time (`controller.turnover`).
"""

from pathlib import Path

from msgspec.structs import replace

from lanterncast.protocol.messages.cable import HeadEndStatus
from lanterncast.protocol.net.restart_memory import RestartMemory


class Airing:
    def __init__(self, path: Path, set_up: str) -> None:
        self._set_up, self._kept = set_up, RestartMemory[str](str, path)
        self._has_aired = self._kept.load() == set_up

    def noted_in(self, status: HeadEndStatus) -> HeadEndStatus:
        if status.epoch and not self._has_aired:
            self._has_aired = True
            self._kept.save(self._set_up)
        return replace(status, has_aired=self._has_aired)
