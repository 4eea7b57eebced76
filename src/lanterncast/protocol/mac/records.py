"""Between a packet as compiled code has it, a `state.PACKET` that points into `Radios`, and the codec's."""

import numpy as np

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.codec import Note, Packet, Stamped
from lanterncast.protocol.mac.layout import OSCILLATOR_BITS
from lanterncast.protocol.mac.radio import ALERT, FACT, ITEM, NOBODY, PROMISE, item
from lanterncast.protocol.mac.state import PACKET, Radios, store_item
from lanterncast.protocol.mac.xors import mix, video_at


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


def record_of(radios: Radios, packet: Packet, radio: Radio) -> np.void:
    """All but the video. The notes go into the store."""
    record: np.void = np.zeros(1, PACKET)[0]
    record["relay"], record["boot"], record["count"] = packet.sender, packet.boot, packet.number
    record["frame"], record["slot"], record["clock_ns"] = packet.frame, packet.slot, packet.oscillator
    record["nominal_ns"], order = packet.slot * radio.frame_ns // radio.slots, record["order"]
    order["epoch"], order["lease"], order["bound"] = packet.epoch, packet.lease, packet.bound
    order["flags"], order["next_hop"] = PROMISE * packet.promise, NOBODY
    if packet.stamped:
        record["stamped"] = True
        record["stamp"], record["stamp_rest"], order["rate"], order["rate_bound"] = packet.stamped
    record["next_serial"], record["next_position"] = packet.next_piece or (-1, 0)
    record["note_count"] = len(packet.notes)
    for place, (route, kind, addressee, body) in enumerate(packet.notes):
        if is_fact := route in (ALERT, FACT):
            order["next_hop"] = addressee
        note = item(route, kind, 0 if is_fact else addressee, body)
        record["notes"][place] = store_item(radios, np.frombuffer(note, np.uint8))
    return record


def _note_at(radios: Radios, address: int, next_hop: int) -> Note:
    at = address % len(radios.store)
    route, kind, target, size = ITEM.unpack_from(radios.store.data, at)
    body = radios.store[at + ITEM.size :][:size].tobytes()
    return Note(route, kind, next_hop if route in (ALERT, FACT) else target, body)
