"""What the hub sends one replica of the air: snapshots of others', and every frame from there on.

A busy air's snapshot is larger than a message may be, and than a line may hold. So it goes in pieces, as fast
as the line takes them, and the frames wait behind it.
"""

import asyncio
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any

from lanterncast.emulator.air.air_messages import AskSnapshot, Snapshot
from lanterncast.protocol.net.transport import MAX_UNSENT_BYTES, Channel, packed

PIECE_BYTES = 1 << 20
_LOOK_S = 0.002


async def until_drained(channel: Channel[Any]) -> None:
    """Lets the loop turn, and waits until the line has room for another piece or has closed."""
    await asyncio.sleep(0)
    while channel.unsent_bytes > PIECE_BYTES:
        await asyncio.sleep(_LOOK_S)


class Feed:
    def __init__(self, channel: Channel[Any], districts: Sequence[int]) -> None:
        self.channel, self.districts = channel, districts
        self.wants_snapshot = False
        self.in_step = False
        """It has been sent all that there is."""
        self._donors: dict[Feed, int] = {}
        """Those that have yet to finish, each with its number."""
        self._tries = self._piece_count = 0
        self._takers: deque[tuple[Feed, int]] = deque()
        """Each with the try for which it asked."""
        self._pieces: deque[bytes] = deque()
        self._has_all_pieces = False
        self._missed: deque[bytes] = deque()
        self._missed_bytes = 0
        self._woken = asyncio.Event()

    @property
    def needs_donor(self) -> bool:
        is_served = self._has_all_pieces or (self._tries and all(d.channel.is_open for d in self._donors))
        return self.wants_snapshot and self.channel.is_open and not is_served

    @property
    def takes_frames(self) -> bool:
        return self.channel.is_open and (self.in_step or self._tries > 0)

    @property
    def is_swamped(self) -> bool:
        """The air must wait for it, or too much would pile up."""
        return self.takes_frames and self._missed_bytes + self.channel.unsent_bytes > MAX_UNSENT_BYTES // 2

    @property
    def can_give(self) -> bool:
        return self.in_step and self.channel.is_open

    @property
    def has_air(self) -> bool:
        """Or all of it is on its way there."""
        return self.channel.is_open and (self.in_step or self._has_all_pieces)

    def do_without_snapshot(self) -> None:
        self.take_from([])
        self.in_step = self._has_all_pieces = True

    def take_from(self, donors: Iterable["Feed"]) -> set[int]:
        """Asks the first, and any other that has a district to add. Returns those that none has."""
        self._donors, self._tries, self._piece_count, self._missed_bytes = {}, self._tries + 1, 0, 0
        self._pieces.clear()
        self._missed.clear()
        wanted = set(self.districts)
        for donor in donors:
            if (districts := wanted.intersection(donor.districts)) or not self._donors:
                self._donors[donor] = len(self._donors)
                donor._takers.append((self, self._tries))
                donor.channel.send(AskSnapshot(sorted(districts), is_supplement=len(self._donors) > 1))
                wanted -= districts
        return wanted

    def pass_on(self, piece: Snapshot) -> None:
        """Of this replica's own snapshot."""
        if self._takers:
            taker, tries = self._takers.popleft() if piece.last else self._takers[0]
            if tries == taker._tries:
                taker._take_piece(self, piece)

    def _take_piece(self, donor: "Feed", piece: Snapshot) -> None:
        number = self._donors.pop(donor) if piece.last else self._donors[donor]
        self._piece_count, self._has_all_pieces = self._piece_count + 1, not self._donors
        self._pieces.append(packed(Snapshot(piece.packed, self._piece_count == 1, not self._donors, number)))
        self._woken.set()

    def send_frame(self, advance: bytes) -> None:
        if self.in_step:
            self.channel.send_packed(advance)
        elif self._tries:
            self._missed.append(advance)
            self._missed_bytes += len(advance)

    async def run(self) -> None:
        """Never returns."""
        while await self._woken.wait():
            self._woken.clear()
            while waiting := self._pieces or (self._missed if self._has_all_pieces else None):
                self._missed_bytes -= len(waiting[0]) if waiting is self._missed else 0
                self.channel.send_packed(waiting.popleft())
                if self._pieces or self._missed:  # Or its answer could come before it is known to be in step.
                    await until_drained(self.channel)
            self.in_step = self._has_all_pieces
