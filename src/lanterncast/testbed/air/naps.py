"""When each relay's radio next hands it an inbox."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.mac.radio import DOZE, LISTEN
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.inboxes import HEARD, Inboxes, half_full


class Naps(NamedTuple):
    """A row for each owned relay."""

    relay: NDArray[np.int64]
    due_frame: NDArray[np.int64]
    """The frame that its next order is for."""
    mode: NDArray[np.int64]


def new_naps(owned: NDArray[np.int64]) -> Naps:
    return Naps(owned, np.zeros_like(owned), np.zeros_like(owned))


@native_borrowing
def end_naps(
    naps: Naps, inboxes: Inboxes, live: NDArray[np.bool_], frame: int, lead: int, rows: NDArray[np.int64]
) -> int:
    """Fills `rows` with those to wake for an order `lead` frames after `frame`, and returns how many."""
    count = 0
    for row in range(len(naps.relay)):
        mode, due = naps.mode[row], naps.due_frame[row] <= frame + lead
        if lead:
            due &= mode == DOZE
        elif not due:
            roused = inboxes.used[row, HEARD] > 0 if mode == LISTEN else mode != DOZE and inboxes.urgent[row]
            due = roused or half_full(inboxes, row)
        if due and live[naps.relay[row]]:
            naps.due_frame[row] = frame + lead + 1  # unless it answers
            rows[count] = row
            count += 1
    return count
