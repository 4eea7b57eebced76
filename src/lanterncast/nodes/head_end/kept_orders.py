"""A real head-end's copy of the standing orders and of the chosen source, which outlasts its reboot.

With it, a head-end that starts airs the chosen source from its first picture, and gives the orders back to a
store that has lost them meanwhile. The active one sends them with its status. If the store has already gone
on without them, either head-end asks for them as a page would (`model.lost_orders`).

A leader of release 0.5.0 is given nothing from the disk. It numbers a lost store's orders from 0 again, so it
would take an old file for the later one.

Invariant: it holds only orders that have been committed, and never exchanges them for earlier ones.
"""

import logging
import secrets
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from lanterncast.model import annex, lost_orders
from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.protocol.messages.cable import CONTROLLER, Commit, HeadEndStatus, Heartbeat
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.net.releases import Release
from lanterncast.protocol.net.restart_memory import RestartMemory

log = logging.getLogger(__name__)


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
        self._is_owed = self._may_give = self._is_leader_old = False
        self._has_begun = False
        """One of its requests has been answered, and others are to follow."""
        self._is_old: dict[str, bool] = {}
        """For each controller that it has had a line to, whether that then ran release 0.5.0."""
        self._heard: Commit | None = None
        self._lacking: StandingOrders | None = None
        """The stored orders, while they lack some that it holds."""
        self._request: Request | None = None
        self._claims: list[lost_orders.Claim] = []
        """Those that have yet to be answered, once it has begun to ask."""
        self._sender = self._number = 0

    @property
    def choice(self) -> tuple[int | None, int] | None:
        return self._kept.choice

    def load(self) -> "KeptOrders":
        if (kept := self._memory.load()) and kept.network == self._kept.network:
            self._kept = kept
        return self

    def hear_commit(self, commit: Commit) -> None:
        if commit is self._heard:
            return
        self._heard, stored, own = commit, commit.orders, self._kept.orders
        unpacked = annex.unpacked(stored)
        if self._request and (receipt := stored.receipt_for(self._request)):
            if receipt.refusal:
                log.warning("some orders that the store has lost cannot be given back: %s", receipt.refusal)
            is_done = self._claims[0].is_final and not receipt.refusal
            self._request, self._claims = None, [] if is_done else self._claims[1:]
            is_lost = self._has_begun = bool(self._claims)
        else:
            is_lost = lost_orders.is_lost(annex.unpacked(own), unpacked) or self._has_begun
        self._lacking = unpacked if is_lost else None
        if not is_lost and stored.serial > own.serial:
            self._request, self._claims = None, []
            self._save(replace(self._kept, orders=stored, epoch=commit.plan.epoch))

    def request(self, mesh: Mesh, now_s: float) -> Request | None:
        """Returns what gives back those that the store has gone on without, if any."""
        if not ((stored := self._lacking) and self._may_give):
            return None
        if not self._request or self._request.follows != stored.serial:
            own, self._sender = annex.unpacked(self._kept.orders), self._sender or secrets.randbits(62)
            claim, *_ = self._claims = self._claims or lost_orders.claims(own, stored, mesh)
            wanted = lost_orders.merged(own, stored, mesh, now_s, claim.without)
            is_judged = claim.is_judged and lost_orders.is_untried(wanted, own, stored)
            self._number += 1
            request = Request(
                self._sender,
                self._number,
                stored.serial,
                wanted,
                lost_orders.accepted_dark(own, stored, mesh) if is_judged else None,
                about=tuple(last.subject for last in lost_orders.missed(own, stored) if claim.is_final),
                given_frame=max((last.frame for last in own.last_orders), default=0),
            )
            self._request = annex.to_send(request, stored, 0)
        return self._request

    def hear_choice(self, source: int | None, at_ns: int) -> None:
        if not self._kept.choice or at_ns > self._kept.choice[1]:
            self._save(replace(self._kept, choice=(source, at_ns)))

    def hear_greeting(self, name: str, release: Release) -> None:
        if name.startswith(CONTROLLER):
            self._is_old[name] = not release.speaks(SECOND)

    def hear_leader(self, heartbeat: Heartbeat) -> None:
        """One that is heard only through others is taken to be old if any is."""
        name = f"{CONTROLLER} {heartbeat.controller}"
        self._is_leader_old = self._is_old.get(name, any(self._is_old.values()))
        self._may_give = not self._is_leader_old
        self._is_owed = self._may_give and heartbeat.serial < self._kept.orders.serial

    def noted_in(self, status: HeadEndStatus) -> HeadEndStatus:
        orders, is_owed, self._is_owed = self._kept.orders, self._is_owed, False
        if orders.serial <= status.serial or self._is_leader_old:
            return status
        return replace(
            status, serial=orders.serial, orders=orders if is_owed else None, kept_epoch=self._kept.epoch
        )

    def _save(self, kept: _Kept) -> None:
        self._kept = kept
        self._memory.save(kept)
