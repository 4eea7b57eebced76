"""How facts climb to a gateway. Each radio holds a fact until its next hop has acknowledged it.

A radio holds only the latest fact on each subject, and one that is full acknowledges no more. So a crowd of
facts waits where it arose, and never outgrows the number of subjects.

While the next hop does not answer, facts are for *everyone*: any neighbour with another way up takes them. So
word from a relay that is starving behind a bad link gets out by whichever link works.

A crowd can take seconds to pass, so facts have three ranks. A higher is sent first, and has room of its own.

Invariant: a fact leaves a radio only when a neighbour has it, or a later one on its subject, at no lower a
rank. Only a radio's death, a loop of just `PASSES` hops or a wait so long that its date could be misread
loses one, and its relay says it again by and by.
"""

import numpy as np

from lanterncast.protocol.mac.fields import (
    FACT_HEAD,
    FACT_HEAD_BYTES,
    ITEM,
    ITEM_BYTES,
    Octets,
    copy,
    nearest,
    record_at,
    wide,
)
from lanterncast.protocol.mac.radio import (
    ACK,
    ACK_BYTES,
    ALERT,
    EVERYONE,
    FOREMOST,
    MOST_NOTES,
    NOBODY,
    NOTE_HEADER_BYTES,
    PASSES,
    SUBJECT_SHIFT,
)
from lanterncast.protocol.mac.shunning import is_unanswered, note_answered, note_asked
from lanterncast.protocol.mac.state import (
    FEW_NOTES,
    MOST_FACTS,
    RECENT_FACTS,
    Radios,
    new_item,
    next_row,
    pop,
    push,
    store_item,
)
from lanterncast.protocol.mac.transit import trip_frames
from lanterncast.system.native import native_unsigned

ORDINARY, URGENT, FIRST = range(3)
ROOM_PER_RANK = MOST_FACTS // 4
"""A radio takes a neighbour's fact while it holds fewer than this for that rank and each below it. The rest
is for its own relay's."""
FIRST_WAIT_FRAMES, MOST_DOUBLINGS = 3, 2
"""For an acknowledgement. The wait doubles with each try."""
MOST_ACKS = MOST_NOTES // 2
"""Only the newest so many wait. More would leave a packet no room for the facts that they acknowledge, and
the oldest would come after their facts had been sent again, too late to count."""
OLDEST_FRAMES, AHEAD_FRAMES = 0x7000, 0x400
"""How far a fact's date may lie before and after the last frame that a radio has heard."""


@native_unsigned
def hold_fact(radios: Radios, relay: int, data: Octets, hops: int) -> bool:
    """`data` is an item that has come 1 hop, or 0. Says whether the radio now has it, or a later one."""
    radio, held, head = radios.each[relay], radios.facts[relay], record_at(data, ITEM_BYTES, FACT_HEAD)
    now = wide(radio["heard_frame"])
    frame = nearest(wide(head["frame"]), now)
    _drop_stale(radios, relay, now)
    if frame > now + AHEAD_FRAMES:
        return True
    tag, is_alert = wide(head["tag"]), record_at(data, 0, ITEM)["route"] == ALERT
    rank = FIRST if tag & FOREMOST else URGENT if is_alert else ORDINARY
    subject, place = wide(head["origin"]) << 16 | tag >> SUBJECT_SHIFT, 0
    while place < radio["facts"] and held[place]["subject"] != subject:
        place += 1
    is_new = place == radio["facts"]
    if is_new and place >= ((rank + 1) * ROOM_PER_RANK if hops else MOST_FACTS):
        return False
    radio["facts"] += is_new
    fact = held[place]
    kept = record_at(fact["item"], ITEM_BYTES, FACT_HEAD)
    if is_new or frame >= fact["frame"]:
        fact["subject"], fact["frame"] = subject, frame
        fact["size"], fact["tries"], fact["due_frame"] = len(data), 0, 0
        copy(fact["item"], 0, data, 0, len(data))
        kept["tag"] = tag - tag % FOREMOST + (tag % FOREMOST + hops) % PASSES
    fact["rank"] = rank if is_new else max(rank, wide(fact["rank"]))
    kept["tag"] |= FOREMOST * (fact["rank"] == FIRST)
    radio["fact_rank"], radio["fact_frame"] = max(radio["fact_rank"], rank), min(radio["fact_frame"], frame)
    return True


@native_unsigned
def uplink_of(radios: Radios, relay: int) -> int:
    """Returns the one of a relay's rows that leads to its next hop, and so holds its facts. Or else this."""
    row = next_row(radios, relay)
    while row != relay and radios.each[row]["order"]["next_hop"] == NOBODY:
        row = next_row(radios, row)
    return row


@native_unsigned
def gather_facts(radios: Radios, uplink: int) -> None:
    """Moves to this row the facts that the relay's others hold."""
    row = next_row(radios, uplink)
    while row != uplink:
        for fact in radios.facts[row, : radios.each[row]["facts"]]:
            hold_fact(radios, uplink, fact["item"][: fact["size"]], 0)
        radios.each[row]["facts"] = 0
        row = next_row(radios, row)


@native_unsigned
def count_due(radios: Radios, relay: int, route: int, frame: int) -> int:
    """How many wait to be sent, or sent again, until they make a crowd.

    One of the first rank is a crowd, and so is worth a slot.
    """
    radio, count = radios.each[relay], 0
    if route == ALERT and radio["fact_rank"] == ORDINARY:
        return 0
    for fact in radios.facts[relay, : _sendable(radio)]:
        if (fact["rank"] > ORDINARY) == (route == ALERT) and _is_due(radio, fact, frame):
            count += 1 + FEW_NOTES * (fact["rank"] == FIRST)
            if count > FEW_NOTES:
                break
    return count


@native_unsigned
def add_facts(radios: Radios, packet: np.void, route: int, room: int) -> int:
    """Returns the bytes that they take."""
    radio, used = radios.each[packet["relay"]], 0
    _drop_stale(radios, wide(packet["relay"]), wide(packet["frame"]))
    highest, lowest = (FIRST, URGENT) if route == ALERT else (ORDINARY, ORDINARY)
    for rank in range(min(highest, radio["fact_rank"]), lowest - 1, -1):
        for fact in radios.facts[packet["relay"], : _sendable(radio)]:
            if fact["rank"] != rank or not _is_due(radio, fact, packet["frame"]):
                continue
            size = NOTE_HEADER_BYTES + fact["size"] - ITEM_BYTES
            if used + size > room or packet["note_count"] == MOST_NOTES:
                return used
            record_at(fact["item"], 0, ITEM)["route"] = route
            packet["notes"][packet["note_count"]] = store_item(radios, fact["item"][: fact["size"]])
            fact["packet"], fact["place"] = radio["packets"] + 1, packet["note_count"]
            fact["hop"] = radio["order"]["next_hop"]
            fact["due_frame"] = packet["frame"] + _wait_frames(fact) + trip_frames(radio)
            fact["tries"] = min(fact["tries"] + 1, MOST_DOUBLINGS)
            packet["note_count"] += 1
            if not used:
                note_asked(radio, wide(packet["frame"]))
            used += size
    return used


@native_unsigned
def is_addressed(radios: Radios, relay: int, packet: np.void) -> bool:
    """Whether a packet's facts are for this radio. Those for everyone are not if it would pass them back."""
    if packet["order"]["next_hop"] != EVERYONE:
        return bool(packet["order"]["next_hop"] == radios.numbers[relay])
    onward = radios.each[uplink_of(radios, relay)]["order"]["next_hop"]
    return bool(onward != NOBODY and onward != packet["relay"])


@native_unsigned
def take_fact(radios: Radios, relay: int, sender: int, data: Octets) -> tuple[bool, bool]:
    """Says whether the next hop may acknowledge it, and whether that is a gateway to which it is news.

    A fact that comes from a neighbour just as it last did is one whose acknowledgement was lost. One that has
    been round a loop has another count of passes. Next hops form loops for a moment after any cut.
    """
    radio, head = radios.each[relay], record_at(data, ITEM_BYTES, FACT_HEAD)
    digest = _mix(_mix(0x811C9DC5, sender), wide(head["origin"]))
    digest = _mix(_mix(digest, wide(head["frame"])), wide(head["tag"]) // FOREMOST)
    for byte in data[ITEM_BYTES + FACT_HEAD_BYTES :]:
        digest = _mix(digest, wide(byte))
    place, digest = digest % RECENT_FACTS, _mix(digest, wide(head["tag"]))
    if radio["recent_facts"][place] == digest:
        return True, False
    arrived = radio["order"]["next_hop"] == radios.numbers[relay]
    if not (arrived or hold_fact(radios, uplink_of(radios, relay), data, 1)):
        return False, False
    radio["recent_facts"][place] = digest
    return True, bool(arrived)


@native_unsigned
def acknowledge(radios: Radios, relay: int, packet: np.void, notes: int) -> None:
    """The facts among so many of the packet's first notes."""
    address = new_item(radios, ACK, 0, wide(packet["relay"]), ACK_BYTES)
    at = address % len(radios.store) + ITEM_BYTES
    radios.store[at], radios.store[at + 1] = packet["count"], notes
    if radios.each[relay]["queues"][ACK, 1] >= MOST_ACKS:
        pop(radios.queues, radios.each[relay], ACK)
    push(radios.queues, radios.each[relay], relay, ACK, address, 1)


@native_unsigned
def hear_ack(radios: Radios, relay: int, sender: int, body: Octets) -> None:
    radio, held, kept = radios.each[relay], radios.facts[relay], 0
    note_answered(radio, sender)
    asks_everyone, rank = is_unanswered(radio), ORDINARY
    for place in range(radio["facts"]):
        fact = held[place]
        was_offered = fact["tries"] and (fact["hop"] == sender or asks_everyone)
        if not (was_offered and fact["packet"] == body[0] and fact["place"] < body[1]):
            rank = max(rank, wide(fact["rank"]))
            if kept < place:
                held[kept] = fact
            kept += 1
    radio["facts"], radio["fact_rank"] = kept, rank


@native_unsigned
def _drop_stale(radios: Radios, relay: int, frame: int) -> None:
    radio, held, kept = radios.each[relay], radios.facts[relay], 0
    if frame - radio["fact_frame"] <= OLDEST_FRAMES:
        return
    radio["fact_frame"] = frame
    for place in range(radio["facts"]):
        if frame - held[place]["frame"] <= OLDEST_FRAMES:
            radio["fact_frame"] = min(radio["fact_frame"], held[place]["frame"])
            if kept < place:
                held[kept] = held[place]
            kept += 1
    radio["facts"] = kept


@native_unsigned
def _sendable(radio: np.void) -> int:
    """How many a radio holds, or none while it has no next hop."""
    return wide(radio["facts"] * (radio["order"]["next_hop"] != NOBODY))


@native_unsigned
def _is_due(radio: np.void, fact: np.void, frame: int) -> bool:
    return bool(fact["due_frame"] <= frame or fact["hop"] != radio["order"]["next_hop"])


@native_unsigned
def _wait_frames(fact: np.void) -> int:
    return FIRST_WAIT_FRAMES << wide(fact["tries"])


@native_unsigned
def _mix(digest: int, number: int) -> int:
    """A step of FNV-1a. The sender needs its own, or it would cancel the origin of a fact about itself."""
    return (digest ^ number) * 0x01000193 & 0xFFFFFFFF
