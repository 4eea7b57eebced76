"""How facts climb to a gateway. Each radio holds a fact until its next hop has acknowledged it.

A radio holds only the latest fact on each subject, and one that is full acknowledges no more. So a crowd of
facts waits where it arose, and never outgrows the number of subjects.

Invariant: a fact leaves a radio only when the next hop has it, or a later one on its subject. Only a radio's
death or a passing loop loses one, and its relay says it again by and by.
"""

import numpy as np

from lanterncast.mac.fields import FACT_HEAD, ITEM, ITEM_BYTES, Octets, copy, record_at, wide
from lanterncast.mac.radio import ACK, ACK_BYTES, ALERT, MOST_NOTES, NOBODY, NOTE_HEADER_BYTES, SUBJECT_SHIFT
from lanterncast.mac.state import MOST_FACTS, RECENT_FACTS, Radios, new_item, push, store_item
from lanterncast.system.native import native_borrowing

ROOM_FOR_FACTS, ROOM_FOR_ALERTS = MOST_FACTS // 4, 3 * MOST_FACTS // 4
"""A radio that holds so many takes no more from a neighbour. The rest is for its own relay's."""
FIRST_WAIT_FRAMES, MOST_DOUBLINGS = 3, 2
"""For an acknowledgement. The wait doubles with each try."""


@native_borrowing
def hold_fact(radios: Radios, relay: int, data: Octets, room: int) -> bool:
    """`data` is an item. Says whether the radio now has it, or a later one."""
    radio, held = radios.each[relay], radios.facts[relay]
    head, urgent = record_at(data, ITEM_BYTES, FACT_HEAD), record_at(data, 0, ITEM)["route"] == ALERT
    subject, place = wide(head["origin"]) << 16 | head["tag"] >> SUBJECT_SHIFT, 0
    while place < radio["facts"] and held[place]["subject"] != subject:
        place += 1
    if place == radio["facts"]:
        if place >= room:
            return False
        radio["facts"] += 1
    elif (wide(head["frame"]) - held[place]["frame"]) & 0x8000:
        return True
    else:
        urgent |= held[place]["urgent"]
    fact = held[place]
    fact["subject"], fact["frame"], fact["urgent"] = subject, head["frame"], urgent
    fact["size"], fact["tries"], fact["due_frame"] = len(data), 0, 0
    copy(fact["item"], 0, data, 0, len(data))
    return True


@native_borrowing
def count_due(radios: Radios, relay: int, route: int, frame: int) -> int:
    """How many wait to be sent, or sent again."""
    radio, count = radios.each[relay], 0
    for fact in radios.facts[relay, : _sendable(radio)]:
        count += _is_due(radio, fact, route, frame)
    return count


@native_borrowing
def add_facts(radios: Radios, packet: np.void, route: int, room: int) -> int:
    """Returns the bytes that they take."""
    radio, used = radios.each[packet["relay"]], 0
    for fact in radios.facts[packet["relay"], : _sendable(radio)]:
        if not _is_due(radio, fact, route, packet["frame"]):
            continue
        size = NOTE_HEADER_BYTES + fact["size"] - ITEM_BYTES
        if used + size > room or packet["note_count"] == MOST_NOTES:
            break
        record_at(fact["item"], 0, ITEM)["route"] = route
        packet["notes"][packet["note_count"]] = store_item(radios, fact["item"][: fact["size"]])
        fact["packet"], fact["place"] = radio["packets"] + 1, packet["note_count"]
        fact["hop"], fact["due_frame"] = radio["order"]["next_hop"], packet["frame"] + _wait_frames(fact)
        fact["tries"] = min(fact["tries"] + 1, MOST_DOUBLINGS)
        packet["note_count"] += 1
        used += size
    return used


@native_borrowing
def take_fact(radios: Radios, relay: int, sender: int, data: Octets) -> tuple[bool, bool]:
    """Says whether the next hop may acknowledge it, and whether that is a gateway to which it is news.

    A fact that comes again from the same neighbour is one whose acknowledgement was lost.
    """
    radio, digest = radios.each[relay], _mix(0x811C9DC5, sender)
    for byte in data[ITEM_BYTES:]:
        digest = _mix(digest, wide(byte))
    if radio["recent_facts"][digest % RECENT_FACTS] == digest:
        return True, False
    arrived = radio["order"]["next_hop"] == radios.numbers[relay]
    room = ROOM_FOR_ALERTS if record_at(data, 0, ITEM)["route"] == ALERT else ROOM_FOR_FACTS
    if not (arrived or hold_fact(radios, relay, data, room)):
        return False, False
    radio["recent_facts"][digest % RECENT_FACTS] = digest
    return True, bool(arrived)


@native_borrowing
def acknowledge(radios: Radios, relay: int, packet: np.void, notes: int) -> None:
    """The facts among so many of the packet's first notes."""
    address = new_item(radios, ACK, 0, wide(packet["relay"]), ACK_BYTES)
    at = address % len(radios.store) + ITEM_BYTES
    radios.store[at], radios.store[at + 1] = packet["count"], notes
    push(radios.queues, radios.each[relay], relay, ACK, address, 1)


@native_borrowing
def hear_ack(radios: Radios, relay: int, sender: int, body: Octets) -> None:
    radio, held, kept = radios.each[relay], radios.facts[relay], 0
    for place in range(radio["facts"]):
        fact = held[place]
        if not (
            fact["tries"] and fact["hop"] == sender and fact["packet"] == body[0] and fact["place"] < body[1]
        ):
            held[kept] = fact
            kept += 1
    radio["facts"] = kept


@native_borrowing
def _sendable(radio: np.void) -> int:
    """How many a radio holds, or none while it has no next hop."""
    return wide(radio["facts"] * (radio["order"]["next_hop"] != NOBODY))


@native_borrowing
def _is_due(radio: np.void, fact: np.void, route: int, frame: int) -> bool:
    waited = fact["due_frame"] <= frame or fact["hop"] != radio["order"]["next_hop"]
    return bool(waited and fact["urgent"] == (route == ALERT))


@native_borrowing
def _wait_frames(fact: np.void) -> int:
    return FIRST_WAIT_FRAMES << wide(fact["tries"])


@native_borrowing
def _mix(digest: int, number: int) -> int:
    """A step of FNV-1a. The sender needs its own, or it would cancel the origin of a fact about itself."""
    return (digest ^ number) * 0x01000193 & 0xFFFFFFFF
