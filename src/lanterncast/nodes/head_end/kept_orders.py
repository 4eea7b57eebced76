"""A real head-end's copy of the standing orders and of the chosen source, which outlasts its reboot.

With it, a head-end that starts airs the chosen source from its first picture, and gives the orders back to a
store that has lost them meanwhile.

Invariant: it holds only orders that have been committed, and never exchanges them for earlier ones.
"""

from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from lanterncast.model.standing_orders import StandingOrders
from lanterncast.protocol.messages.cable import Commit, HeadEndStatus, Heartbeat
from lanterncast.protocol.net.restart_memory import RestartMemory


class _Kept(Struct, frozen=True):
    network: int
    orders: StandingOrders = StandingOrders()
    epoch: int = 0
    """The first that it was told of with those orders."""
    choice: tuple[int | None, int] | None = None
    """It may be later than theirs."""


class KeptOrders:
    def __init__(self, path: Path, network: int) -> None:
        """Make it before the fork. `network` tells this one from any other that has used the folder."""
        self._memory, self._kept = RestartMemory[_Kept](_Kept, path), _Kept(network)
        self._is_owed = False

    @property
    def choice(self) -> tuple[int | None, int] | None:
        return self._kept.choice

    def load(self) -> "KeptOrders":
        if (kept := self._memory.load()) and kept.network == self._kept.network:
            self._kept = kept
        return self

    def hear_commit(self, commit: Commit) -> None:
        if commit.orders.serial > self._kept.orders.serial:
            self._save(replace(self._kept, orders=commit.orders, epoch=commit.plan.epoch))

    def hear_choice(self, source: int | None, at_ns: int) -> None:
        if not self._kept.choice or at_ns > self._kept.choice[1]:
            self._save(replace(self._kept, choice=(source, at_ns)))

    def hear_leader(self, heartbeat: Heartbeat) -> None:
        self._is_owed = heartbeat.serial < self._kept.orders.serial

    def noted_in(self, status: HeadEndStatus) -> HeadEndStatus:
        orders, is_owed, self._is_owed = self._kept.orders, self._is_owed, False
        if orders.serial <= status.serial:
            return status
        return replace(
            status, serial=orders.serial, orders=orders if is_owed else None, kept_epoch=self._kept.epoch
        )

    def _save(self, kept: _Kept) -> None:
        self._kept = kept
        self._memory.save(kept)
