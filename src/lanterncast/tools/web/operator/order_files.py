"""A page's waiting orders on its disk, since with no majority nothing else can keep them.

Invariant: a file is written whole before its order is told to wait. A stale or copied file does no harm, and
nor do two pages that read the same one (`model.outbox`).
"""

import logging
from pathlib import Path

import msgspec
from msgspec import Struct

from lanterncast.model.outbox import Pending
from lanterncast.model.waiting_orders import Outcome
from lanterncast.system.durable import make_folder, write_durably

FOLDER = "waiting-orders"

log = logging.getLogger(__name__)


class OrderFile(Struct, frozen=True):
    sender: int
    place: int
    """In the line."""
    outcome: Outcome
    pending: Pending | None
    """Until it has ended."""


class OrderFiles:
    def __init__(self, network: Path) -> None:
        self._folder = network / FOLDER

    def read(self) -> list[OrderFile]:
        """Returns the oldest first."""
        found = []
        for path in self._folder.glob("*.json"):
            try:
                found.append(msgspec.json.decode(path.read_bytes(), type=OrderFile))
            except (OSError, ValueError, msgspec.DecodeError) as error:
                log.warning("the order in %s cannot be read, and is not carried out: %s", path, error)
        return sorted(found, key=lambda file: file.place)

    def write(self, file: OrderFile) -> None:
        make_folder(self._folder)
        write_durably(self._folder / f"{file.sender}.json", msgspec.json.encode(file))

    def remove(self, sender: int) -> None:
        (self._folder / f"{sender}.json").unlink(missing_ok=True)
