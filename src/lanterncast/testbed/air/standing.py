"""Standing orders, which a radio repeats for a few frames while its relay sleeps.

Only the replica that owns a relay knows of them: it adds the repeats to its batch like any other order.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.mac.radio import FORWARD, MAX_STANDING_FRAMES, STAND
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.layout import (
    BATCH_RELAY,
    ENTRY_ACTION,
    ENTRY_BYTES,
    ENTRY_LAYER,
    ENTRY_NOTES,
    ENTRY_SLOT,
    ENTRY_VIDEO,
    ORDER_BYTES,
    ORDER_ENTRIES,
    ORDER_LENGTH,
    ORDER_MODE,
    ORDER_REPEAT,
    ORDER_SLEEP,
    ORDER_START,
    RELAY_BYTES,
)
from lanterncast.testbed.air.octets import Octets, copy, read, write


class Standing(NamedTuple):
    """A row for each owned relay."""

    frames_left: NDArray[np.int64]
    repeat: Octets
    """The next repeat, as it goes into a batch."""


def new_standing(owned: int, slots: int) -> Standing:
    return Standing(
        np.zeros(owned, np.int64),
        np.zeros((owned, RELAY_BYTES + ORDER_BYTES + slots * ENTRY_BYTES), np.uint8),
    )


@native_borrowing
def repeat_orders(standing: Standing, rows: NDArray[np.int32], batch: Octets, size: int) -> int:
    """Adds this frame's repeats to a batch of `size` bytes and notes its new orders. Returns its size."""
    fresh = size
    for row in range(len(standing.frames_left)):
        if standing.frames_left[row] > 0:
            standing.frames_left[row] -= 1
            order = standing.repeat[row, RELAY_BYTES:]
            write(order, 0, ORDER_START, read(order, 0, ORDER_START) + read(order, 0, ORDER_LENGTH))
            write(order, 0, ORDER_REPEAT, read(order, 0, ORDER_REPEAT) + 1)
            length = RELAY_BYTES + ORDER_BYTES + read(order, 0, ORDER_ENTRIES) * ENTRY_BYTES
            copy(batch, size, standing.repeat[row], 0, length)
            size += length
    at = 0
    while at < fresh:
        row, head = rows[read(batch, at, BATCH_RELAY)], at + RELAY_BYTES
        stands, repeat, kept = read(batch, head, ORDER_MODE) == STAND, standing.repeat[row], 0
        if stands:
            standing.frames_left[row] = min(read(batch, head, ORDER_SLEEP), MAX_STANDING_FRAMES) - 1
        write(batch, head, ORDER_REPEAT, 0)
        copy(repeat, 0, batch, at, RELAY_BYTES + ORDER_BYTES)
        at = head + ORDER_BYTES
        for _ in range(read(batch, head, ORDER_ENTRIES)):
            layer = read(batch, at, ENTRY_LAYER)
            if stands and layer > 0:
                entry = RELAY_BYTES + ORDER_BYTES + kept * ENTRY_BYTES
                write(repeat, entry, ENTRY_SLOT, read(batch, at, ENTRY_SLOT))
                write(repeat, entry, ENTRY_LAYER, layer)
                write(repeat, entry, ENTRY_ACTION, FORWARD)
                kept += 1
            at += ENTRY_BYTES + read(batch, at, ENTRY_NOTES) + read(batch, at, ENTRY_VIDEO)
        write(repeat, RELAY_BYTES, ORDER_ENTRIES, kept)
    return size
