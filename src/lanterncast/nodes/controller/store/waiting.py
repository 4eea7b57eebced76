"""One wait of a controller that has no member: it lasts until there is a way into a cluster.

Invariant: during a wait the disk gains nothing and loses nothing. `rules` says when each way is safe.
"""

import asyncio
import secrets
import time
from functools import partial
from typing import NamedTuple

from msgspec import structs

from lanterncast.model.errors import UserError
from lanterncast.nodes.controller.store import files, rules
from lanterncast.nodes.controller.store.binary import Binary
from lanterncast.nodes.controller.store.disk import Disk
from lanterncast.nodes.controller.store.keys import Contents, revision_of
from lanterncast.nodes.controller.store.member import ADMISSION_S
from lanterncast.nodes.controller.store.peers import Admission, AskAdmission, AskSalvage
from lanterncast.nodes.controller.store.roll import POLL_S, Roll
from lanterncast.nodes.controller.store.salvage import salvage, stray_folder
from lanterncast.nodes.controller.store.statuses import Founding, Salvaged, Statuses, Waiting
from lanterncast.nodes.controller.store.witness import Witnesses
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net.watermark import Watermark

EAGER_POLL_S = 0.005
RETRY_S = 1
TRANSFER_S = 10


class Place(NamedTuple):
    """What a controller has in every wait."""

    member_index: int
    member_count: int
    binary: Binary
    disk: Disk
    watermark: Watermark
    witnesses: Witnesses
    roll: Roll


class WayIn(NamedTuple):
    admission: Admission
    seed: Contents | None = None
    """None for a cluster that already works."""


class Wait:
    def __init__(self, place: Place) -> None:
        self._trouble, self._retry_s = "", 0.0
        """Why this controller's last try at running a member has failed, and when it may try again."""
        self._copies: list[Contents] = []
        self._objection = ""
        self._place = place
        self._name = secrets.token_hex(8)
        self._salvaged: Salvaged | None = None
        self._may_read = True
        """An earlier release's data cannot be read without room, so that too is tried only now and then."""
        self._possible_since_s: float | None = None

    @property
    def status(self) -> Waiting:
        return Waiting(self._name, self._salvaged, self._place.disk.stall or self._trouble, self._objection)

    def stand_aside(self, trouble: str) -> None:
        """For a while it only says what its disk holds, so that the others can go on without it."""
        self._trouble, self._retry_s = trouble, time.monotonic() + RETRY_S

    async def hand_over(self, question: AskSalvage) -> Contents | None:
        own, member_index = self._place.disk.folder, self._place.member_index
        if question.highest:
            stray = await asyncio.to_thread(stray_folder, own, member_index, question.highest)
            self._objection = (
                ""
                if stray is None
                else (
                    f"{stray} is newer than every controller's own folder, as if they had been renumbered; "
                    f"put it in the place of {own.name}, or move it away to give up its epochs"
                )
            )
            if stray:
                return None
        wanted = [copy for copy in self._copies if revision_of(copy) == question.revision]
        return files.newest_of(wanted or [{}])

    async def way_in(self) -> WayIn:
        """Raises `Unwritable` or `NoEtcd`, and may then be called again; or another `UserError`."""
        place, known, changed_s = self._place, None, 0.0
        place.roll.forget()
        await place.disk.flush()
        while True:
            if self._trouble and time.monotonic() >= self._retry_s:
                self._may_read = True
                await self._get_ready()
                self._trouble = ""
            statuses = await place.roll.call() | {place.member_index: self.status}
            if statuses != known:
                known, changed_s = statuses, time.monotonic()
            if way_in := await self._look(statuses):
                return way_in
            # One change is soon followed by the next, and a long wait should cost little.
            await asyncio.sleep(min(max((time.monotonic() - changed_s) / 4, EAGER_POLL_S), POLL_S))

    async def _look(self, statuses: Statuses) -> WayIn | None:
        place = self._place
        possible_since_s, self._possible_since_s = self._possible_since_s, None
        if not self._trouble and (offer := rules.offered_founding(self.status, statuses)):
            await self._get_ready()
            seed = await self._fetch(offer[0], AskSalvage(self._name))
            return None if seed is None else WayIn(Admission(offer[1]), seed)
        if not self._trouble and (sponsors := rules.sponsors(statuses, place.member_count)):
            await self._get_ready()
            sponsor, question = secrets.choice(sponsors), AskAdmission(place.member_index)
            admission = await place.roll.ask_while_there(sponsor, question, Admission, ADMISSION_S + 1)
            return WayIn(admission) if admission else None
        if not self._salvaged and self._may_read and rules.should_salvage(statuses, place.member_count):
            self._may_read = False
            salvaged, self._copies = await salvage(
                place.binary, place.disk, place.member_index, place.member_count
            )
            self._salvaged = structs.replace(salvaged, watermark=place.watermark.level)
        elif (turn_s := rules.founders_turn_s(place.member_index, statuses, place.member_count)) is not None:
            refusal, founding = rules.refusal(statuses, place.member_count), await self._founding(statuses)
            if refusal or founding:
                self._possible_since_s = possible_since_s or time.monotonic()
                if time.monotonic() >= self._possible_since_s + turn_s * place.roll.stretch:
                    if not founding:
                        raise UserError(f"{place.disk.folder.parent}: {refusal}")
                    return await self._found(founding, statuses)
        return None

    async def _get_ready(self) -> None:
        await self._place.disk.make_room()
        await self._place.binary.program()

    async def _founding(self, statuses: Statuses) -> Founding | None:
        """A witness may know of a revision that was never shown, so it is also tried without."""
        witnesses = self._place.witnesses
        found = partial(rules.founding, secrets.token_hex(4), statuses, self._place.member_count)
        return found(await witnesses.level(), witnesses.count) or found(None, witnesses.count)

    async def _found(self, founding: Founding, statuses: Statuses) -> WayIn | None:
        await self._get_ready()
        revision, seed_revision = rules.highest_revision(statuses), rules.seed_revision(statuses)
        highest = Level(revision, founding.generation - 1) if all(founding.waits) else None
        # Each answer also proves that its wait has lasted until all the others had begun.
        asking = (
            self._fetch(member_index, AskSalvage(wait, highest, seed_revision))
            for member_index, wait in enumerate(founding.waits)
            if wait
        )
        answers = await asyncio.gather(*asking)
        copies = [copy for copy in answers if copy is not None and revision_of(copy) == seed_revision]
        return WayIn(Admission(founding), files.newest_of(copies)) if copies and None not in answers else None

    async def _fetch(self, member_index: int, question: AskSalvage) -> Contents | None:
        if member_index == self._place.member_index:
            return await self.hand_over(question)
        contents: Contents | None = await self._place.roll.ask_while_there(
            member_index, question, Contents, TRANSFER_S
        )
        return contents
