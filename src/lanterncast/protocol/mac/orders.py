"""Checking relays' orders, and putting them in force. A *batch* is a run of orders, each in an envelope."""

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac.buffer import drop_unsent, give_up_holes, give_up_late, inject, stock
from lanterncast.protocol.mac.facts import gather_facts, hold_fact, uplink_of
from lanterncast.protocol.mac.fields import (
    COUNT,
    COUNT_BYTES,
    ENVELOPE,
    ENVELOPE_BYTES,
    FACT_HEAD_BYTES,
    FLOOD_HEAD_BYTES,
    ITEM,
    ITEM_BYTES,
    ORDER,
    ORDER_BYTES,
    PREFIX_BYTES,
    SLOT,
    SLOT_BYTES,
    Octets,
    copy,
    record_at,
    wide,
)
from lanterncast.protocol.mac.filters import is_new_flood, take_stamp
from lanterncast.protocol.mac.outlets import narrow_order, open_outlet, pass_flood_on, push_note
from lanterncast.protocol.mac.radio import (
    ALERT,
    BOUND_PARTS,
    CALL,
    FACT,
    FLOOD,
    HEADER_BYTES,
    MAX_FACT_BYTES,
    MAX_NOTE_BYTES,
    MAX_ORDER_FRAMES,
    NO_TURN,
    NOTE_HEADER_BYTES,
    OFFER,
    OUTLET,
    PADDED,
    STAMP_BYTES,
    TABLE,
    VIDEO,
)
from lanterncast.protocol.mac.state import Radios, next_row, store_item
from lanterncast.system.native import native_unsigned


@native_unsigned
def make_batch(
    radios: Radios, data: Octets, relays: NDArray[np.int64], ends: NDArray[np.int64], batch: Octets
) -> int:
    """Fills `batch` with the sound ones of the orders that end at `ends`, and returns its length."""
    size = begin = 0
    for k in range(len(relays)):
        if is_sound(radios, data[begin : ends[k]]):
            envelope = record_at(batch, size, ENVELOPE)
            envelope["relay"], envelope["size"] = relays[k], ends[k] - begin
            copy(batch, size + ENVELOPE_BYTES, data, begin, ends[k] - begin)
            size += ENVELOPE_BYTES + ends[k] - begin
        begin = ends[k]
    return size


@native_unsigned
def take_batch(radios: Radios, batch: Octets, frame: int) -> None:
    """Call at the start of every frame: standing orders move on, and the batch's replace them.

    Of the order of a relay that is elsewhere, only the video is noted.
    """
    for radio in radios.each:
        move_on(radio["order"])
    at = 0
    while at < len(batch):
        envelope = record_at(batch, at, ENVELOPE)
        at += ENVELOPE_BYTES + envelope["size"]
        relay, data = radios.rows[envelope["relay"]], batch[at - envelope["size"] : at]
        if relay < 0:
            _stock_video(radios, data, frame)
        elif radios.each[relay]["live"]:
            _take_order(radios, relay, data, frame)


@native_unsigned
def move_on(order: np.void) -> None:
    """By a frame."""
    if order["frames"]:
        order["frames"] -= 1
        order["start_ns"] += order["length_ns"]
        order["frame"] += 1
        order["lease"] -= order["lease"] > 0
        if order["next_lease"] and not order["lease"]:
            order["epoch"], order["lease"], order["next_lease"] = order["next_epoch"], order["next_lease"], 0
        order["lapsed"] += order["lapsed"] > 0
        parts = wide(order["bound_parts"]) + order["bound_growth"]
        order["bound"] = min(order["bound"] + parts // BOUND_PARTS, 0xFF)
        order["bound_parts"] = parts % BOUND_PARTS
        if order["turn_wait"] != NO_TURN:
            order["turn_wait"] = (order["turn_wait"] or order["cycle"]) - 1


@native_unsigned
def read_slots(data: Octets, slots: NDArray[np.void]) -> int:
    """Of an order. Returns where its items begin."""
    at = ORDER_BYTES
    for place in range(record_at(data, 0, ORDER)["slot_count"]):
        slots[place] = record_at(data, at, SLOT)
        at += SLOT_BYTES
    return at


@native_unsigned
def _stock_video(radios: Radios, data: Octets, frame: int) -> None:
    at = ORDER_BYTES + record_at(data, 0, ORDER)["slot_count"] * SLOT_BYTES
    while at < len(data):
        item = record_at(data, at, ITEM)
        if item["route"] == VIDEO:
            stock(radios, data[at : at + ITEM_BYTES + item["size"]], frame)
        at += ITEM_BYTES + item["size"]


@native_unsigned
def _take_order(radios: Radios, relay: int, data: Octets, frame: int) -> None:
    at, row = read_slots(data, radios.slots[relay]), relay
    while True:
        _renew(radios, row, data, at, frame)
        row = next_row(radios, row)
        if row == relay:
            break
    uplink = uplink_of(radios, relay)
    gather_facts(radios, uplink)
    while at < len(data):
        item = record_at(data, at, ITEM)
        route, size = wide(item["route"]), ITEM_BYTES + item["size"]
        if route == VIDEO:
            inject(radios, relay, data[at : at + size], frame)
        elif route in (ALERT, FACT):
            hold_fact(radios, uplink, data[at : at + size], 0)
        elif route not in (FLOOD, OUTLET):
            push_note(radios, relay, route, store_item(radios, data[at : at + size]))
        elif route == FLOOD and is_new_flood(radios.each[relay], data, at + ITEM_BYTES):
            pass_flood_on(radios, relay, store_item(radios, data[at : at + size]))
        at += size


@native_unsigned
def _renew(radios: Radios, row: int, data: Octets, at: int, frame: int) -> None:
    """Puts an order in force in one of its relay's rows. Its items begin `at` that place."""
    radio, order = radios.each[row], record_at(data, 0, ORDER)
    for layer in range(1, radios.layer_count + 1):  # One that is not sending has no other occasion.
        give_up_holes(radios, row, layer, frame)
        give_up_late(radios, row, layer, frame)
    radio["order"], radio["layers"] = order, order["layers"]
    if radio["sibling"]:
        narrow_order(radio, radios.numbers[row])
    if radio["far"]:
        layers, most_bytes = _allowance(data, at, wide(radio["far"]))
        radio["layers"], radio["is_padded"] = layers % PADDED, layers >= PADDED
        open_outlet(radios, radio, most_bytes)
    take_stamp(radio, order["stamp"], order["stamp_rest"])
    if order["next_hop"] == radios.numbers[row]:  # Its uplink is back, so nobody would acknowledge them.
        radio["facts"] = 0
    for layer in range(radio["layers"] + 1, radios.layer_count + 1):
        drop_unsent(radios, row, layer)


@native_unsigned
def _allowance(data: Octets, at: int, far: int) -> tuple[int, int]:
    """Returns the layers, and the bytes in a frame, that an order's items allow an outlet."""
    while at < len(data):
        item = record_at(data, at, ITEM)
        if item["route"] == OUTLET and item["target"] == far:
            return wide(item["kind"]), wide(record_at(data, at + ITEM_BYTES, COUNT)["count"])
        at += ITEM_BYTES + item["size"]
    return 0, 0


@native_unsigned
def is_sound(radios: Radios, data: Octets) -> bool:
    if len(data) < ORDER_BYTES:
        return False
    order, frame_slots = record_at(data, 0, ORDER), radios.slots.shape[1]
    at = ORDER_BYTES + order["slot_count"] * SLOT_BYTES
    if at > len(data) or order["slot_count"] > frame_slots or order["turn_slot"] >= frame_slots:
        return False
    if max(order["frames"] - wide(order["check_frames"]), wide(order["check_frames"])) > MAX_ORDER_FRAMES:
        return False
    if order["layers"] > radios.layer_count:
        return False
    for place in range(order["slot_count"]):
        slot = record_at(data, ORDER_BYTES + place * SLOT_BYTES, SLOT)
        if slot["slot"] >= frame_slots or not 1 <= slot["layer"] <= radios.layer_count:
            return False
    most_note = min(MAX_NOTE_BYTES, radios.slot_bytes - HEADER_BYTES - STAMP_BYTES - NOTE_HEADER_BYTES)
    while at + ITEM_BYTES <= len(data):
        item = record_at(data, at, ITEM)
        if item["route"] in (ALERT, FACT):
            sound = FACT_HEAD_BYTES <= item["size"] <= MAX_FACT_BYTES
        elif item["route"] == VIDEO:
            sound = 1 <= item["kind"] <= radios.layer_count and item["target"] >= 0
            sound &= PREFIX_BYTES <= item["size"] <= radios.payload_bytes
        elif item["route"] == OUTLET:
            sound = item["kind"] % PADDED <= radios.layer_count and item["size"] == COUNT_BYTES
        else:
            sound = item["route"] in (FLOOD, CALL, TABLE, OFFER)
            sound &= FLOOD_HEAD_BYTES * (item["route"] == FLOOD) <= item["size"] <= most_note
        if not sound:
            return False
        at += ITEM_BYTES + item["size"]
    return bool(at == len(data))
