"""The newest base packets, as both of two head-ends hold them, so that a takeover is no break.

The active one sends the other a `Copy` of each picture's base as it leaves the encoder, and lets no part of
the picture leave until a quorum has its `Mark` (`Tenure.approved_picture`). So a successor knows whether its
copy has all that can have left. If so it sends those very packets again, and numbers on from them.

Invariant: what is held is an unbroken run of one tenure's packets, which ends with a whole picture.
"""

from collections import deque

from msgspec.structs import replace

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Ladder
from lanterncast.protocol.messages.copies import NO_PICTURE, Copy, Mark
from lanterncast.protocol.messages.tenure import term_frames
from lanterncast.video.stream.packets import Packetizer

FRESH_S = 1.5
"""An older picture is not worth going on from."""


class Copies:
    def __init__(self, radio: Radio) -> None:
        self._fresh_frames = radio.frames(FRESH_S)
        self._held: Copy | None = None
        self._tenure_frame = -1
        """When its own last tenure began."""
        self._next_seqs = deque([0], maxlen=term_frames(radio))
        """Of the base layer, in each of that tenure's last frames."""
        self._unsent: list[Copy] = []

    @property
    def mark(self) -> Mark:
        """Of the newest picture that it holds, if that is of its own last tenure."""
        held = self._held
        return held.mark if held and held.tenure_frame == self._tenure_frame else NO_PICTURE

    def fresh(self, frame: int) -> Copy | None:
        held = self._held
        return held if held and frame - held.rows[-1].frame <= self._fresh_frames else None

    def hear(self, new: Copy) -> None:
        """After a gap it holds only the new one, which is as safe to go on from."""
        held, first = self._held, new.rows[0]
        if held and new.mark < held.mark:
            return
        if held and held.tenure_frame == new.tenure_frame:
            rows = tuple(row for row in held.rows if row.picture < first.picture)
            if rows and rows[-1].picture + 1 == first.picture:
                # A packet that two pictures share is whole only in the later copy.
                payloads = held.payloads[: first.first_seq - rows[0].first_seq] + new.payloads
                new = replace(new, rows=rows + new.rows, payloads=payloads)
        oldest_frame = new.rows[-1].frame - self._fresh_frames
        rows = tuple(row for row in new.rows if row.last_seq >= new.wanted_seq and row.frame >= oldest_frame)
        rows = rows or new.rows[-1:]
        self._held = replace(
            new, rows=rows, payloads=new.payloads[rows[0].first_seq - new.rows[0].first_seq :]
        )

    def begin_tenure(self, frame: int, inherited: Mark | None) -> Copy | None:
        """Returns what to go on from, if no other picture can have left since. That is now this tenure's."""
        held = self.fresh(frame)
        is_whole = (
            held and inherited and held.tenure_frame == inherited.tenure_frame and held.mark >= inherited
        )
        self._held = replace(held, tenure_frame=frame) if held and is_whole else None
        self._tenure_frame = frame
        self._next_seqs.clear()
        self._next_seqs.append(0)
        self.send_again()
        return self._held

    def note_frame(self, packetizer: Packetizer) -> None:
        """Call in every active frame."""
        self._next_seqs.append(packetizer.next_seqs[0])

    def note_picture(self, packetizer: Packetizer, ladder: Ladder, unsigned: bytes) -> None:
        """Call once the packetizer has taken one."""
        row, payloads = packetizer.newest_base()
        self._unsent.append(Copy(self._tenure_frame, (row,), payloads, self._next_seqs[0], ladder, unsigned))
        self.hear(self._unsent[-1])

    def send_again(self) -> None:
        """The other may have missed some."""
        self._unsent = [self._held] if self._held else []

    def take_unsent(self) -> list[Copy]:
        unsent, self._unsent = self._unsent, []
        return unsent
