"""From relays' orders to one frame's list of attempts to transmit.

A *batch* is a run of (relay, order), checked, and with every payload that all replicas already hold
replaced by a reference to it. The byte offsets here are those of `protocol.radio`.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.air.octets import Octets, copy, read
from lanterncast.air.payloads import Payloads, holds, store
from lanterncast.model.native import native_borrowing
from lanterncast.protocol import radio
from lanterncast.protocol.radio import FORWARD, LINK_HEADER_BYTES, NOTE_LENGTH_BITS, SEND

ORDER_BYTES, ENTRY_BYTES, NOTE_BYTES = radio.ORDER.size, radio.ENTRY.size, radio.NOTE.size
BEACON_BYTES = radio.BEACON.size
SEND_HELD = 2
NO_ORDER = -1
NOTE_LENGTH_MASK = (1 << NOTE_LENGTH_BITS) - 1

ATTEMPT = np.dtype(
    [
        ("start_ns", np.int64),  # true, from the start of the frame
        ("nominal_ns", np.int64),
        ("seq", np.int64),  # -1 without video
        ("epoch", np.int64),
        ("relay", np.int32),
        ("slot", np.int32),
        ("layer", np.int32),
        ("beacon_at", np.int32),  # in the batch; 0 without a beacon
        ("notes_at", np.int32),
        ("notes_bytes", np.int32),
        ("forwards", np.bool_),
        ("collided", np.bool_),
    ],
    align=True,
)


@native_borrowing
def compact_orders(
    data: Octets,
    relays: NDArray[np.int64],
    ends: NDArray[np.int64],
    limits: tuple[int, int, int],
    payloads: Payloads,
    batch: Octets,
    naps: NDArray[np.int64],
) -> int:
    """Fills `batch` and returns its length. `naps` gets each sound order's sleep and mode."""
    size = begin = 0
    for k in range(len(relays)):
        order = data[begin : ends[k]]
        begin = ends[k]
        if not _sound(order, limits, payloads.data.shape[1]):
            continue
        naps[k, 0], naps[k, 1] = order[16], order[17]
        entries = read(order, 18, 2)
        if entries == 0:
            continue
        batch[size], batch[size + 1] = relays[k] & 0xFF, relays[k] >> 8
        copy(batch, size + 2, order, 0, ORDER_BYTES)
        size += 2 + ORDER_BYTES
        at = ORDER_BYTES
        for _ in range(entries):
            head, video = ENTRY_BYTES + read(order, at + 8, 2), read(order, at + 10, 2)
            payload = order[at + head : at + head + video]
            held = video > 0 and holds(payloads, int(order[at + 2]), read(order, at + 4, 4), payload)
            kept = head if held else head + video
            copy(batch, size, order, at, kept)
            if held:
                batch[size + 3], batch[size + 10], batch[size + 11] = SEND_HELD, 0, 0
            size += kept
            at += head + video
    return size


@native_borrowing
def _sound(order: Octets, limits: tuple[int, int, int], payload_bytes: int) -> bool:
    slots, layers, slot_bytes = limits
    if len(order) < ORDER_BYTES or read(order, 18, 2) > slots:
        return False
    at = ORDER_BYTES
    for entry in range(read(order, 18, 2)):
        if at + ENTRY_BYTES > len(order):
            return False
        slot, layer, action = read(order, at, 2), order[at + 2], order[at + 3]
        notes, video = read(order, at + 8, 2), read(order, at + 10, 2)
        carried = payload_bytes if action == FORWARD else video
        on_air = LINK_HEADER_BYTES + (BEACON_BYTES if entry == 0 else 0) + notes + carried
        if slot >= slots or layer > layers or on_air > slot_bytes or (carried > 0 and layer == 0):
            return False
        if not ((action == SEND and video <= payload_bytes) or (action == FORWARD and video == 0)):
            return False
        at += ENTRY_BYTES
        end = at + notes
        if end + video > len(order):
            return False
        while at + NOTE_BYTES <= end:
            at += NOTE_BYTES + (read(order, at + 2, 2) & NOTE_LENGTH_MASK)
        if at != end:
            return False
        at += video
    return at == len(order)


@native_borrowing
def list_attempts(
    batch: Octets,
    frame: int,
    frame_ns: int,
    slots: int,
    live: NDArray[np.bool_],
    offset_ns: NDArray[np.float64],
    rate: NDArray[np.float64],
    payloads: Payloads,
    attempts: NDArray[np.void],
    order_age: NDArray[np.int8],
) -> int:
    """Fills `attempts`, each at the true time that its relay's clock leads to, and returns how many."""
    order_age.fill(NO_ORDER)
    count = at = 0
    while at < len(batch):
        relay, order = read(batch, at, 2), at + 2
        start_ns = float(read(batch, order, 8) - frame * frame_ns) - offset_ns[relay]
        length_ns = read(batch, order + 8, 4)
        in_force = live[relay] and abs(start_ns) < frame_ns / 2 and abs(length_ns - frame_ns) < frame_ns / 8
        order_age[relay] = batch[order + 16]
        at = order + ORDER_BYTES
        for entry in range(read(batch, order + 18, 2)):
            slot, layer, action = read(batch, at, 2), int(batch[at + 2]), batch[at + 3]
            seq, notes, video = read(batch, at + 4, 4), read(batch, at + 8, 2), read(batch, at + 10, 2)
            notes_at = at + ENTRY_BYTES
            at = notes_at + notes + video
            if not in_force:
                continue
            if video > 0:
                store(payloads, layer, seq, batch[at - video : at])
            attempt = attempts[count]
            attempt["start_ns"] = round((start_ns + slot * length_ns / slots) / (1 + rate[relay]))
            attempt["nominal_ns"] = slot * frame_ns // slots
            attempt["seq"] = seq if video > 0 or action == SEND_HELD else -1
            attempt["epoch"] = read(batch, order + 12, 4)
            attempt["relay"], attempt["slot"], attempt["layer"] = relay, slot, layer
            attempt["beacon_at"] = order + ORDER_BYTES - BEACON_BYTES if entry == 0 else 0
            attempt["notes_at"], attempt["notes_bytes"] = notes_at, notes
            attempt["forwards"], attempt["collided"] = action == FORWARD, False
            count += 1
    return count
