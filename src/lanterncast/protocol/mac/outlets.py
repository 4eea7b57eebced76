"""A relay's backhaul links. Its end of each is an *outlet*: a further row of `Radios`, with one neighbour.

So an outlet queues, sends, asks and mends by the very code that the air uses, as the ports of a bridge each
have their own MAC. A relay's rows share what any of them hears, and each derives its order from the relay's.

An outlet has no slots. In each frame it sends what it has, from a bucket of bytes, and at least a header.

It cannot collide, so all that a lease must guard there is that a relay which has been away obeys no old plan,
as by sending though it is drained. So video goes on while new stamps of its epoch keep coming, however late.

Invariant: all the rows of a relay hold the same video and the same stamp.
"""

import numpy as np

from lanterncast.model.backhaul import ACROSS
from lanterncast.protocol.mac.buffer import (
    has_place,
    holds,
    mark_unsent,
    place_of,
    take_in_all,
    waiting_packets,
)
from lanterncast.protocol.mac.fields import ITEM_BYTES, nearest, wide
from lanterncast.protocol.mac.filters import is_new_flood, keeps_outlet_open, renews, take_stamp
from lanterncast.protocol.mac.floods import push_flood
from lanterncast.protocol.mac.radio import EVERYONE, FILL, NO_TURN, NOBODY, PROMISE
from lanterncast.protocol.mac.sending import fill_packet
from lanterncast.protocol.mac.state import Radios, has_links, item_at, next_row, push
from lanterncast.protocol.mac.transit import renew_echo
from lanterncast.system.native import native_unsigned

COPIED_FRAMES = 8
"""Padding repeats so much of the base layer."""


@native_unsigned
def share_packet(radios: Radios, relay: int, packet: np.void) -> None:
    """Gives a relay's other rows what this one has made of a packet, except for its notes."""
    radio, row = radios.each[relay], next_row(radios, relay)
    while row != relay:
        other = radios.each[row]
        other["heard_frame"] = packet["frame"]
        if take_stamp(other, radio["stamp"], radio["stamp_rest"]):
            other["stamp_frame"] = packet["frame"]
        for layer in range(1, 1 + radios.layer_count * (packet["note_count"] > 0)):
            track = radios.tracks[row, layer]  # A neighbour may want more, which another row must ask for.
            track["wanted"] = min(track["wanted"], radios.tracks[relay, layer]["wanted"])
        row = next_row(radios, row)
    for place in packet["covers"][: packet["cover_count"]]:
        if has_place(radios, relay, place):
            take_in_all(radios, relay, place)


@native_unsigned
def pass_flood_on(radios: Radios, relay: int, address: int) -> None:
    """Queues a piece that is new to this row in all of the relay's, except an outlet that it came by."""
    if not radios.each[relay]["far"] and _can_send(radios, relay):
        push_flood(radios, radios.each[relay], relay, address)
    row = next_row(radios, relay)
    while row != relay:
        radio, at = radios.each[row], address % len(radios.store) + ITEM_BYTES
        if is_new_flood(radio, radios.store, at) and _can_send(radios, row):
            push_flood(radios, radio, row, address)
        row = next_row(radios, row)


@native_unsigned
def push_note(radios: Radios, relay: int, route: int, address: int) -> None:
    """Queues a relay's note in the row that leads to its addressee, or in all if it is for everyone."""
    item, row = item_at(radios.store, address), relay
    is_for_all, far = item["target"] == EVERYONE, _far(wide(item["target"]))
    item["target"] -= ACROSS * (far > 0)
    while True:
        if (is_for_all or radios.each[row]["far"] == far) and _can_send(radios, row):
            push(radios.queues, radios.each[row], row, route, address, 1)
        row = next_row(radios, row)
        if row == relay:
            return


@native_unsigned
def narrow_order(radio: np.void, number: int) -> None:
    """Leaves in a row's order only the neighbours that it leads to. `number` is the relay's own."""
    order = radio["order"]
    if order["next_hop"] != number:
        order["next_hop"] = _as_known_to(radio, wide(order["next_hop"]))
    for place in range(len(order["feeders"])):
        order["feeders"][place] = _as_known_to(radio, wide(order["feeders"][place]))


@native_unsigned
def open_outlet(radios: Radios, radio: np.void, most_bytes: int) -> None:
    """Makes an outlet's copy of the relay's order its own. It stays silent if it may send no bytes."""
    order = radio["order"]
    radio["frame_bytes"] = allowed = min(most_bytes, wide(radio["link_bytes"]))
    order["frames"] *= allowed > 0
    order["slot_count"] = min(max(1, allowed // radios.slot_bytes), radios.slots.shape[1])
    order["turn_wait"] = NO_TURN
    order["flags"] = order["flags"] & ~(FILL | PROMISE) | PROMISE * (allowed >= radios.slot_bytes)


@native_unsigned
def fill_outlet(radios: Radios, row: int, frame: int, nth: int, packet: np.void) -> int:
    """Fills a frame's next packet, counting from 0. Returns its size, or 0 once the frame has no more."""
    radio = radios.each[row]
    order = radio["order"]
    if not nth:
        radio["credit_bytes"] = min(radio["credit_bytes"], 0) + radio["frame_bytes"]
        renew_echo(radios, radio)
    if not order["frames"] or radio["credit_bytes"] <= 0 or nth == radios.slots.shape[1]:
        return 0
    packet["relay"], packet["frame"], packet["slot"] = row, nearest(wide(order["frame"]), frame), nth
    packet["layer"], packet["clock_ns"] = _may_stream(radio, frame), radio["echo"]
    if radio["is_padded"] and radio["layers"] and nth and _is_idle(radios, row):
        _queue_again(radios, row)
    packet["size"] = size = fill_packet(radios, packet)
    packet["layer"] *= packet["cover_count"] > 0
    packet["relay"] = radios.numbers[row]
    radio["credit_bytes"] -= size
    return size


@native_unsigned
def _may_stream(radio: np.void, frame: int) -> bool:
    stamp, lapsed = radio["stamp"], radio["order"]["lapsed"]
    is_leased = not lapsed or renews(stamp, radio["stamp_rest"], lapsed)
    return is_leased or keeps_outlet_open(stamp, frame - radio["stamp_frame"], lapsed)


@native_unsigned
def _is_idle(radios: Radios, row: int) -> bool:
    """Whether it has no video to pass on or to mend in this frame."""
    for repair in radios.repairs[row, : radios.each[row]["repair_count"]]:
        if repair["lacked_by"]:
            return False
    return not waiting_packets(radios, row)


@native_unsigned
def _queue_again(radios: Radios, row: int) -> None:
    """The latest packets of the base layer take turns, so that a burst of loss leaves a copy of each."""
    radio, top = radios.each[row], wide(radios.tracks[row, 1]["top"])
    first = max(0, top - COPIED_FRAMES * radios.base_slots)
    for _ in range(top - first):
        seq = radio["copied_seq"] = (
            radio["copied_seq"] + 1 if first <= radio["copied_seq"] + 1 < top else first
        )
        if holds(radios, row, 1, seq):
            mark_unsent(radios, row, place_of(radios, 1, seq))
            return


@native_unsigned
def _can_send(radios: Radios, row: int) -> bool:
    """A relay with only backhaul has nobody on the air, and would never empty that row's queues."""
    return has_links(radios, row) or not radios.each[row]["sibling"]


@native_unsigned
def _far(neighbour: int) -> int:
    """Returns the `far` of the row that leads to a neighbour."""
    return neighbour * (ACROSS <= neighbour < NOBODY)


@native_unsigned
def _as_known_to(radio: np.void, neighbour: int) -> int:
    return neighbour - ACROSS * (radio["far"] > 0) if _far(neighbour) == radio["far"] else NOBODY
