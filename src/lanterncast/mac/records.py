"""Between a packet as compiled code has it, a `state.PACKET` that points into `Radios`, and the codec's."""

from functools import reduce
from operator import xor

import numpy as np

from lanterncast.mac.codec import Note, Packet, Stamped, Video
from lanterncast.mac.layout import OSCILLATOR_BITS, SEQ_BITS
from lanterncast.mac.radio import ALERT, FACT, ITEM, PROMISE
from lanterncast.mac.state import Radios


def packet_of(radios: Radios, record: np.void, sender: int) -> Packet:
    order = record["order"]
    stamped = Stamped(*map(int, (record["stamp"], record["stamp_rest"], order["rate"], order["rate_bound"])))
    addresses, places = record["notes"][: record["note_count"]], record["covers"][: record["cover_count"]]
    next_piece = int(record["next_serial"]), int(record["next_position"])
    return Packet(
        sender=sender,
        boot=int(record["boot"]),
        number=int(record["count"]),
        frame=int(record["frame"]),
        slot=int(record["slot"]),
        epoch=int(order["epoch"]),
        lease=int(order["lease"]),
        promise=bool(order["flags"] & PROMISE),
        bound=int(order["bound"]),
        oscillator=int(record["clock_ns"]) % (1 << OSCILLATOR_BITS),
        stamped=stamped if record["stamped"] else None,
        notes=tuple(_note_at(radios, address, int(order["next_hop"])) for address in addresses.tolist()),
        next_piece=next_piece if next_piece[0] >= 0 else None,
        video=mix([video_at(radios, place) for place in places.tolist()]) if len(places) else None,
    )


def video_at(radios: Radios, place: int) -> Video:
    packet, at = radios.video[place], place * radios.payload_bytes
    name, size = (int(packet["layer"]), int(packet["seq"]) % (1 << SEQ_BITS)), int(packet["size"])
    return Video((name,), size, radios.payloads[at : at + size].tobytes())


def mix(parts: list[Video]) -> Video:
    """Their XOR. A packet that two of them cover drops out."""
    names = [name for part in parts for name in part.covers]
    payload = reduce(xor, (int.from_bytes(part.payload, "little") for part in parts))
    return Video(
        tuple(name for name in names if names.count(name) % 2),
        reduce(xor, (part.lengths for part in parts)),
        payload.to_bytes(max(len(part.payload) for part in parts), "little"),
    )


def _note_at(radios: Radios, address: int, next_hop: int) -> Note:
    at = address % len(radios.store)
    route, kind, target, size = ITEM.unpack_from(radios.store.data, at)
    body = radios.store[at + ITEM.size :][:size].tobytes()
    return Note(route, kind, next_hop if route in (ALERT, FACT) else target, body)
