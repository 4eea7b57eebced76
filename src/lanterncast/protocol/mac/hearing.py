"""What radios do with a packet that they have heard: filter it, queue it, and keep it for their relays."""

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac.buffer import has_place, take
from lanterncast.protocol.mac.facts import acknowledge, hear_ack, is_addressed, take_fact
from lanterncast.protocol.mac.fields import ITEM_BYTES, nearest, wide
from lanterncast.protocol.mac.filters import is_new_flood
from lanterncast.protocol.mac.floods import hear_next_piece, is_for
from lanterncast.protocol.mac.inboxes import Inboxes, keep, keep_news, tally, tally_stamp
from lanterncast.protocol.mac.lacks import hear_lacks
from lanterncast.protocol.mac.layout import EPOCH_BITS, FRAME_BITS, PULSE_SHIFT
from lanterncast.protocol.mac.outlets import pass_flood_on, share_packet
from lanterncast.protocol.mac.radio import (
    ACK,
    ALERT,
    CALL,
    EVERYONE,
    FACT,
    FLOOD,
    LACKS,
    LONG_NAPS,
    ON_CALL,
    ON_STAMP,
    ON_TABLE,
    ON_TROUBLE,
)
from lanterncast.protocol.mac.shunning import hear_stamp
from lanterncast.protocol.mac.state import OLDEST, Radios, item_at, store_item
from lanterncast.system.native import native_unsigned

RECEPTION = np.dtype([("relay", np.int64), ("link", np.int64), ("arrival_ns", np.int64)])
"""Who heard a packet, the sender's place among all radios' links, and the reading of the hearer's clock."""


@native_unsigned
def hear(radios: Radios, inboxes: Inboxes, packet: np.void, receptions: NDArray[np.void]) -> None:
    receptions = receptions[: _keep_readers(radios, packet, receptions)]
    for reception in receptions:
        radio, row = radios.each[reception["relay"]], inboxes.row[reception["relay"]]
        before, before_rest = radio["stamp"], radio["stamp_rest"]
        first = hear_stamp(radio, packet)
        if row >= 0:
            inbox = inboxes.each[row]
            inbox["events"] |= ON_STAMP * first
            if first:
                inbox["stamp_frame"] = packet["frame"]
            if radio["stamp"] >> 32 != before >> 32:
                keep_news(inbox, before, before_rest)
            link = inboxes.links[reception["link"]]
            tally(inbox, link, packet, reception["arrival_ns"], first, inboxes.frame_ns)
            if packet["stamped"]:
                tally_stamp(link, packet["stamp_rest"] >> PULSE_SHIFT, radio["stamp_rest"] >> PULSE_SHIFT)
    if packet["cover_count"]:
        _hear_video(radios, packet, receptions)
    if packet["next_serial"] >= 0:
        for reception in receptions:
            hear_next_piece(radios, reception["relay"], packet)
    for place in range(packet["note_count"]):
        if packet["notes"][place] >= radios.span[OLDEST]:
            _hear_note(radios, inboxes, packet, packet["notes"][place], receptions)
    for reception in receptions[: len(receptions) * (packet["note_count"] > 0)]:
        if is_addressed(radios, reception["relay"], packet):
            _hear_facts(radios, inboxes, packet, reception["relay"])
    for reception in receptions[: len(receptions) * (radios.outlet_count > 0)]:
        if radios.each[reception["relay"]]["sibling"]:
            share_packet(radios, reception["relay"], packet)


@native_unsigned
def _keep_readers(radios: Radios, packet: np.void, receptions: NDArray[np.void]) -> int:
    """Moves those who know its whole frame and epoch to the front. The others find its tag wrong."""
    frame, epoch, count = wide(packet["frame"]), wide(packet["order"]["epoch"]), 0
    for reception in receptions:
        radio = radios.each[reception["relay"]]
        if packet["stamped"] or (
            nearest(frame, radio["heard_frame"], FRAME_BITS) == frame
            and nearest(epoch, radio["heard_epoch"], EPOCH_BITS) == epoch
        ):
            radio["heard_frame"], radio["heard_epoch"], receptions[count] = frame, epoch, reception
            count += 1
    return count


@native_unsigned
def _hear_video(radios: Radios, packet: np.void, receptions: NDArray[np.void]) -> None:
    """An XOR is of use to a radio that lacks just one of the packets that it covers."""
    covers = packet["covers"][: packet["cover_count"]]
    for k, place in enumerate(covers):
        if radios.video[place]["seq"] != packet["seqs"][k]:
            return
    for reception in receptions:
        lacked, count = 0, 0
        for place in covers:
            if not has_place(radios, reception["relay"], place):
                lacked, count = place, count + 1
        if count == 1:
            take(radios, reception["relay"], lacked)


@native_unsigned
def _hear_facts(radios: Radios, inboxes: Inboxes, packet: np.void, relay: int) -> None:
    taken, took = 0, True
    for place in range(packet["note_count"]):
        address = packet["notes"][place]
        item, at = item_at(radios.store, address), address % len(radios.store)
        if address >= radios.span[OLDEST] and item["route"] in (ALERT, FACT):
            data = radios.store[at : at + ITEM_BYTES + item["size"]]
            took, arrived = take_fact(radios, relay, wide(packet["relay"]), data)
            if arrived:
                keep(inboxes, relay, address, ON_TROUBLE)
            if not took:
                break
            taken = place + 1
    if taken or not took:  # One that is full still shows that it hears.
        acknowledge(radios, relay, packet, taken)


@native_unsigned
def _hear_note(
    radios: Radios, inboxes: Inboxes, packet: np.void, address: int, receptions: NDArray[np.void]
) -> None:
    item, at = item_at(radios.store, address), address % len(radios.store) + ITEM_BYTES
    route, body = wide(item["route"]), radios.store[at : at + item["size"]]
    if route in (ALERT, FACT):
        return
    fresh = -1
    for reception in receptions:
        relay = reception["relay"]
        is_own = item["target"] == radios.numbers[relay] or item["target"] == EVERYONE
        if route == LACKS:
            hear_lacks(radios, relay, reception["link"], packet, body, not is_own)
        if route == LACKS or not is_own:
            continue
        radio, row = radios.each[relay], inboxes.row[relay]
        if route == ACK:
            hear_ack(radios, relay, wide(packet["relay"]), body)
        elif route == FLOOD:
            if is_new_flood(radio, radios.store, at) and is_for(radio, body):
                if fresh < 0:  # A hearer cannot know for how long the piece has been on its way.
                    fresh = store_item(radios, radios.store[at - ITEM_BYTES : at + len(body)])
                pass_flood_on(radios, relay, fresh)
                keep(inboxes, relay, fresh, ON_TABLE | ON_TROUBLE * (not radio["order"]["flags"] & LONG_NAPS))
        elif route == CALL:
            keep(inboxes, relay, address, ON_CALL)
        elif row >= 0 and inboxes.each[row]["wake_on"] & ON_TABLE:
            keep(inboxes, relay, address, ON_TABLE)
