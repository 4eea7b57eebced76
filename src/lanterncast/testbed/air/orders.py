"""From relays' orders to one frame's list of attempts to transmit.

A *batch* is a run of (relay, order), checked, and with every payload that all replicas already hold
replaced by a reference to it.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.mac.radio import FORWARD, LINK_HEADER_BYTES, SEND
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.layout import (
    BATCH_RELAY,
    BEACON_BYTES,
    ENTRY_ACTION,
    ENTRY_BYTES,
    ENTRY_LAYER,
    ENTRY_NOTES,
    ENTRY_SEQ,
    ENTRY_SLOT,
    ENTRY_VIDEO,
    NOTE_BYTES,
    NOTE_LENGTH_MASK,
    NOTE_TAG,
    ORDER_BYTES,
    ORDER_ENTRIES,
    ORDER_EPOCH,
    ORDER_LENGTH,
    ORDER_MODE,
    ORDER_REPEAT,
    ORDER_SLEEP,
    ORDER_START,
    RELAY_BYTES,
)
from lanterncast.testbed.air.octets import Octets, copy, read, write
from lanterncast.testbed.air.payloads import Payloads, holds, store

SEND_HELD = 2
NO_ORDER = -1

ATTEMPT = np.dtype(
    [
        ("start_ns", np.int64),  # true, from the start of the frame
        ("nominal_ns", np.int64),
        ("seq", np.int64),  # -1 without video
        ("epoch", np.int64),
        ("relay", np.int32),
        ("slot", np.int32),
        ("layer", np.int32),
        ("order_at", np.int32),  # in the batch; 0 unless it carries the beacon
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
        naps[k, 0], naps[k, 1] = read(order, 0, ORDER_SLEEP), read(order, 0, ORDER_MODE)
        entries = read(order, 0, ORDER_ENTRIES)
        if entries == 0:
            continue
        write(batch, size, BATCH_RELAY, relays[k])
        copy(batch, size + RELAY_BYTES, order, 0, ORDER_BYTES)
        size += RELAY_BYTES + ORDER_BYTES
        at = ORDER_BYTES
        for _ in range(entries):
            head, video = ENTRY_BYTES + read(order, at, ENTRY_NOTES), read(order, at, ENTRY_VIDEO)
            payload = order[at + head : at + head + video]
            layer, seq = read(order, at, ENTRY_LAYER), read(order, at, ENTRY_SEQ)
            held = video > 0 and holds(payloads, layer, seq, payload)
            kept = head if held else head + video
            copy(batch, size, order, at, kept)
            if held:
                write(batch, size, ENTRY_ACTION, SEND_HELD)
                write(batch, size, ENTRY_VIDEO, 0)
            size += kept
            at += head + video
    return size


@native_borrowing
def _sound(order: Octets, limits: tuple[int, int, int], payload_bytes: int) -> bool:
    slots, layers, slot_bytes = limits
    if len(order) < ORDER_BYTES or read(order, 0, ORDER_ENTRIES) > slots:
        return False
    at = ORDER_BYTES
    for entry in range(read(order, 0, ORDER_ENTRIES)):
        if at + ENTRY_BYTES > len(order):
            return False
        slot, layer = read(order, at, ENTRY_SLOT), read(order, at, ENTRY_LAYER)
        action = read(order, at, ENTRY_ACTION)
        notes, video = read(order, at, ENTRY_NOTES), read(order, at, ENTRY_VIDEO)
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
            at += NOTE_BYTES + (read(order, at, NOTE_TAG) & NOTE_LENGTH_MASK)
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
        relay, order = read(batch, at, BATCH_RELAY), at + RELAY_BYTES
        start_ns = float(read(batch, order, ORDER_START) - frame * frame_ns) - offset_ns[relay]
        length_ns = read(batch, order, ORDER_LENGTH)
        in_force = live[relay] and abs(start_ns) < frame_ns / 2 and abs(length_ns - frame_ns) < frame_ns / 8
        order_age[relay] = read(batch, order, ORDER_REPEAT)
        at = order + ORDER_BYTES
        for entry in range(read(batch, order, ORDER_ENTRIES)):
            slot, layer = read(batch, at, ENTRY_SLOT), read(batch, at, ENTRY_LAYER)
            action, seq = read(batch, at, ENTRY_ACTION), read(batch, at, ENTRY_SEQ)
            notes, video = read(batch, at, ENTRY_NOTES), read(batch, at, ENTRY_VIDEO)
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
            attempt["epoch"] = read(batch, order, ORDER_EPOCH)
            attempt["relay"], attempt["slot"], attempt["layer"] = relay, slot, layer
            attempt["order_at"] = order if entry == 0 else 0
            attempt["notes_at"], attempt["notes_bytes"] = notes_at, notes
            attempt["forwards"], attempt["collided"] = action == FORWARD, False
            count += 1
    return count
