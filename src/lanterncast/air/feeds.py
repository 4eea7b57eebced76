"""What the hub sends one replica of the air: a snapshot of another's, and every frame from there on.

A busy air's snapshot is larger than a message may be, and than a line may hold. So it goes in pieces, as fast
as the line takes them, and the frames wait behind it.
"""

import asyncio
from collections import deque
from typing import Any

from lanterncast.air.air_messages import AskSnapshot, Snapshot
from lanterncast.net.transport import MAX_UNSENT_BYTES, Channel, packed

PIECE_BYTES = 1 << 20
_LOOK_S = 0.002


async def until_drained(channel: Channel[Any]) -> None:
    """Lets the loop turn, and waits until the line has room for another piece or has closed."""
    await asyncio.sleep(0)
    while channel.unsent_bytes > PIECE_BYTES:
        await asyncio.sleep(_LOOK_S)


class Feed:
    def __init__(self, channel: Channel[Any]) -> None:
        self.channel = channel
        self.wants_snapshot = False
        self.in_step = False
        """It has been sent all that there is."""
        self._donor: Feed | None = None
        self._takers: deque[Feed] = deque()
        self._pieces: deque[bytes] = deque()
        self._has_all_pieces = False
        self._missed: deque[bytes] = deque()
        self._missed_bytes = 0
        self._woken = asyncio.Event()

    @property
    def needs_donor(self) -> bool:
        is_served = self._has_all_pieces or (self._donor is not None and self._donor.channel.is_open)
        return self.wants_snapshot and self.channel.is_open and not is_served

    @property
    def takes_frames(self) -> bool:
        return self.channel.is_open and (self.in_step or self._donor is not None)

    @property
    def is_swamped(self) -> bool:
        """The air must wait for it, or too much would pile up."""
        return self.takes_frames and self._missed_bytes + self.channel.unsent_bytes > MAX_UNSENT_BYTES // 2

    @property
    def can_give(self) -> bool:
        return self.in_step and self.channel.is_open

    def take_from(self, donor: "Feed") -> None:
        self._donor, self._missed_bytes = donor, 0
        self._pieces.clear()
        self._missed.clear()
        donor._takers.append(self)
        donor.channel.send(AskSnapshot())

    def pass_on(self, piece: Snapshot) -> None:
        """Of this replica's own snapshot."""
        if self._takers:
            taker = self._takers.popleft() if piece.last else self._takers[0]
            taker._pieces.append(packed(piece))
            taker._has_all_pieces = piece.last
            taker._woken.set()

    def send_frame(self, advance: bytes) -> None:
        if self.in_step:
            self.channel.send_packed(advance)
        elif self._donor:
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
