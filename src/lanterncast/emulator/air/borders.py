"""What districts tell each other after each frame: the packets that cross, and those that were contested.

A packet is *contested* if an interferer in another district has an order to send while it is on the air. Only
that district knows whether it did. So nobody hears a contested packet until the next frame.

Invariant: a packet is lost to a collision exactly if an interferer really sent at the same time, wherever.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air.channel import Channel, interfere
from lanterncast.protocol.mac.fields import ITEM, ITEM_BYTES, Octets, copy, record_at, wide
from lanterncast.protocol.mac.radio import MOST_NOTES, VIDEO
from lanterncast.protocol.mac.state import OLDEST, PACKET, Radios, item_at, slot_number, store_item
from lanterncast.system.native import native_unsigned

PACKET_BYTES, HEAD_BYTES = PACKET.itemsize, dict(PACKET.fields or ())["notes"][1]
"""A packet crosses as its record up to the notes, and then those as items. Every district has the video."""
CONTEST = np.dtype([("relay", np.int64), ("start_ns", np.int64)])
CONTEST_BYTES = CONTEST.itemsize
AIRED = np.dtype([("place", np.int32), ("relay", np.int32), ("slot", np.int64)])
_TOO_OLD = VIDEO
"""The route of an empty item that keeps the place of a note whose address is no longer good."""


def most_bytes(radios: Radios, packets: int) -> int:
    return int(packets * (CONTEST_BYTES + HEAD_BYTES + MOST_NOTES * ITEM_BYTES + radios.slot_bytes))


@native_unsigned
def take_in(
    channel: Channel,
    radios: Radios,
    data: Octets,
    held: Octets,
    contests: NDArray[np.void],
    aired: NDArray[np.void],
    records: Octets,
    packets: NDArray[np.void],
    scratch: NDArray[np.void],
) -> int:
    """Fills `packets`, whose bytes are `records`, with those that have crossed by air and then the `held`.

    `aired` is the video that was handed over in the last frame. Returns how many have crossed.
    """
    at = late = 0
    while at < len(data):
        if record_at(data, at, PACKET)["backhaul"]:
            at = packet_end(data, at)
        else:
            at, late = read_packet(radios, data, at, records[late * PACKET_BYTES :]), late + 1
    copy(records, late * PACKET_BYTES, held, 0, len(held))
    _settle(channel, packets[: late + len(held) // PACKET_BYTES], contests)
    for k in range(len(aired)):
        scratch[k] = aired[k]
    _spoil_hindsight(channel, radios, packets[:late], scratch, len(aired))
    return late


@native_unsigned
def give_out(
    radios: Radios,
    records: Octets,
    packets: NDArray[np.void],
    late: int,
    ended: int,
    heard_in: NDArray[np.bool_],
    out: Octets,
    ends: NDArray[np.int64],
    aired: NDArray[np.void],
) -> int:
    """Writes what each district of `heard_in` hears, then the deferred packets, and then the contests.

    It notes where each of those `ends`. It also fills `aired`, and returns its length.
    """
    at = wide(0)
    for to in range(len(heard_in) + 1):
        for k in range(late, ended):
            if heard_in[to, packets[k]["relay"]] if to < len(heard_in) else packets[k]["deferred"]:
                at = _write_packet(radios, records, k, out, at)
        ends[to] = at
    for packet in packets[late:]:
        if packet["contested"]:
            contest = record_at(out, at, CONTEST)
            contest["relay"], contest["start_ns"] = packet["relay"], packet["start_ns"]
            at += CONTEST_BYTES
    ends[len(heard_in) + 1] = at
    return _list_video(radios, packets[:ended], aired, wide(0))


@native_unsigned
def write_packets(radios: Radios, records: Octets, chosen: NDArray[np.bool_], out: Octets) -> int:
    """Returns the length."""
    at = wide(0)
    for k in range(len(chosen)):
        if chosen[k]:
            at = _write_packet(radios, records, k, out, at)
    return at


@native_unsigned
def _write_packet(radios: Radios, records: Octets, k: int, out: Octets, at: int) -> int:
    """Returns where it ends."""
    packet = record_at(records, k * PACKET_BYTES, PACKET)
    copy(out, at, records, k * PACKET_BYTES, HEAD_BYTES)
    at += HEAD_BYTES
    for address in packet["notes"][: packet["note_count"]]:
        item = record_at(out, at, ITEM)
        if address >= radios.span[OLDEST]:
            size = ITEM_BYTES + item_at(radios.store, address)["size"]
            copy(out, at, radios.store, address % len(radios.store), size)
        else:
            item["route"], item["kind"], item["target"], item["size"] = _TOO_OLD, 0, 0, 0
        at += ITEM_BYTES + item["size"]
    return at


@native_unsigned
def read_packet(radios: Radios, data: Octets, at: int, into: Octets) -> int:
    """Returns where it ends."""
    copy(into, 0, data, at, HEAD_BYTES)
    packet, at = record_at(into, 0, PACKET), at + HEAD_BYTES
    for place in range(packet["note_count"]):
        item = record_at(data, at, ITEM)
        end = at + ITEM_BYTES + item["size"]
        packet["notes"][place] = -1 if item["route"] == _TOO_OLD else store_item(radios, data[at:end])
        at = end
    return at


@native_unsigned
def packet_end(data: Octets, at: int) -> int:
    notes, at = record_at(data, at, PACKET)["note_count"], at + HEAD_BYTES
    for _ in range(notes):
        at += ITEM_BYTES + record_at(data, at, ITEM)["size"]
    return at


@native_unsigned
def _settle(channel: Channel, packets: NDArray[np.void], contests: NDArray[np.void]) -> None:
    """Marks those that collided with any of the contested packets that all districts have sent."""
    for packet in packets:
        for other in contests[: len(contests) * packet["contested"]]:
            if abs(packet["start_ns"] - other["start_ns"]) < channel.duration_ns and not packet["collided"]:
                packet["collided"] = interfere(channel, wide(packet["relay"]), other["relay"])


@native_unsigned
def _list_video(radios: Radios, packets: NDArray[np.void], aired: NDArray[np.void], count: int) -> int:
    """Adds what these cover to the first `count` of `aired`, and returns how many there are then."""
    for packet in packets:
        for place in packet["covers"][: packet["cover_count"]]:
            video = aired[count]
            video["place"], video["relay"], video["slot"] = (
                place,
                packet["relay"],
                slot_number(radios, packet),
            )
            count += 1
    return count


@native_unsigned
def _spoil_hindsight(
    channel: Channel, radios: Radios, late: NDArray[np.void], aired: NDArray[np.void], count: int
) -> None:
    """A radio keeps no XOR. So a late one is of no use if a hearer may since have had part of it.

    `aired` opens with the video that was handed over in the last frame.
    """
    for k, packet in enumerate(late):
        for video in aired[: count * (packet["cover_count"] > 1)]:
            for place in packet["covers"][: packet["cover_count"]]:
                is_since = video["place"] == place and video["slot"] > slot_number(radios, packet)
                if is_since and _share_a_hearer(channel, radios, wide(packet["relay"]), wide(video["relay"])):
                    packet["cover_count"] = 0
        count = _list_video(radios, late[k : k + 1], aired, count)


@native_unsigned
def _share_a_hearer(channel: Channel, radios: Radios, relay: int, other: int) -> bool:
    first, edges = channel.first_edge, channel.edges[0]
    for edge in edges[first[relay] : first[relay + 1]]:
        for others in edges[first[other] : first[other + 1]]:
            if edge["receiver"] == others["receiver"] and radios.rows[edge["receiver"]] >= 0:
                return True
    return False
