"""Bug W17: all that a hearer is told of a packet can be put into the bytes that the air charges for it.

The air passes packets on as records. Here they are packed, with each field as wide as the limits of a mesh
file need, and unpacked again by their bytes alone.
"""

from dataclasses import replace

import pytest

from lanterncast.mac import radio as mac
from lanterncast.mac.fields import ITEM_BYTES
from lanterncast.mac.state import FLOOD_POSITIONS
from lanterncast.model.mesh import MAX_LAYERS, MAX_RELAYS, Layer, Radio
from lanterncast.wire.notes import ASKS, CHUNK, LINKS, WANT_PACKETS, WANT_ROWS
from tests.simulation.stories import running, sketch

HEADER = {
    "sender": (MAX_RELAYS - 1).bit_length(),
    "epoch": 31,
    "frame": 16,
    "slot": 12,
    "layer": MAX_LAYERS.bit_length(),
    "seq": 32,
    "count": 8,
    "lease": 7,
    "promise": 1,
    "bound": 8,
    "oscillator": 24,
    "rate": 16,
    "rate_bound": 12,
    "boot": 4,
    "has_stamp": 1,
    "has_notes": 1,
}
STAMP = {"first": 64, "rest": 64}
NOTE = {"addressee": 16, "use": 5, "size": mac.MAX_NOTE_BYTES.bit_length(), "more": 1}
USES = [
    *((route, CHUNK) for route in (mac.FLOOD, mac.TABLE, mac.OFFER, mac.CALL)),
    *((route, WANT_PACKETS) for route in (mac.REQUEST, mac.CALL, mac.FETCH)),
    *((route, kind) for route in (mac.ALERT, mac.FACT) for kind in (LINKS, ASKS)),
    (mac.CALL, WANT_ROWS),
    (mac.ACK, 0),
    "lacks",
]
LACKS = {"from": 16, "bits": mac.LACKS_BITS, "serial": 13, "position": FLOOD_POSITIONS.bit_length()}


def pack_bits(widths, values):
    number = 0
    for name, width in widths.items():
        assert 0 <= values[name] < 1 << width, name
        number = number << width | values[name]
    return number.to_bytes(sum(widths.values()) // 8)


def take_bits(widths, data):
    left = sum(widths.values())
    number, values = int.from_bytes(take(data, left // 8)), {}
    for name, width in widths.items():
        left -= width
        values[name] = number >> left & (1 << width) - 1
    return values


def take(data, count):
    taken, data[:count] = bytes(data[:count]), b""
    return taken


def pack(header, stamp, notes, covers, payload):
    data = pack_bits(HEADER, header) + (pack_bits(STAMP, stamp) if stamp else b"")
    for note, body in notes:
        data += pack_bits(NOTE, note) + body
    return data + bytes([covers] if covers else []) + payload


def unpack(data, payload_bytes):
    """The payload is what remains, and only a coded one is longer than a full one."""
    data, notes = bytearray(data), []
    header = take_bits(HEADER, data)
    stamp = take_bits(STAMP, data) if header["has_stamp"] else None
    while notes[-1][0]["more"] if notes else header["has_notes"]:
        notes.append((note := take_bits(NOTE, data), take(data, note["size"])))
    covers = data.pop(0) if len(data) > payload_bytes else 0
    return header, stamp, notes, covers, bytes(data)


def told(packet, store):
    """What `mac.hearing` and `mac.inboxes` read of it."""

    def stored(address):
        at = address % len(store)
        *head, size = mac.ITEM.unpack_from(store, at)
        return *head, store[at + ITEM_BYTES : at + ITEM_BYTES + size].tobytes()

    order, notes = packet["order"], []
    hops = {mac.ALERT: order["next_hop"], mac.FACT: order["next_hop"], mac.FETCH: order["fetch_hop"]}
    for number, address in enumerate(packet["notes"][: packet["note_count"]].tolist(), 1):
        route, kind, _, target, body = stored(address)
        note = {"addressee": int(hops.get(route, target)), "use": USES.index((route, kind))}
        notes.append(
            (
                note | {"size": len(body), "more": int(number < packet["note_count"] or packet["lacks"] > 0)},
                body,
            )
        )
    if packet["lacks"]:
        lacks = {"from": packet["lacks_from"] % (1 << 16), "serial": packet["lacks_serial"] % (1 << 13)}
        lacks |= {"bits": packet["lacks"], "position": packet["lacks_position"]}
        body = pack_bits(LACKS, {name: int(value) for name, value in lacks.items()})
        notes.append(
            ({"addressee": mac.EVERYONE, "use": USES.index("lacks"), "size": len(body), "more": 0}, body)
        )
    *_, covers, seq, payload = stored(int(packet["payload"])) if packet["payload"] >= 0 else (0, 0, b"")
    header = {name: packet[name] for name in ("slot", "layer", "count", "boot")}
    header |= {name: order[name] for name in ("epoch", "lease", "bound", "rate_bound")}
    header |= {
        "sender": packet["relay"],
        "frame": packet["frame"] % (1 << 16),
        "seq": seq % (1 << 32),
        "promise": order["flags"] & mac.PROMISE > 0,
        "oscillator": packet["clock_ns"] % (1 << 24),
        "rate": int(order["rate"]) + 0x8000,
        "has_stamp": packet["stamp"] > 0,
        "has_notes": bool(notes),
    }
    stamp = {"first": int(packet["stamp"]), "rest": int(packet["stamp_rest"])} if packet["stamp"] else None
    return {name: int(value) for name, value in header.items()}, stamp, notes, covers, payload


@pytest.mark.parametrize("slot_bytes", [128, 540])
def test_each_packet_fits_the_bytes_on_record_and_can_be_read_back_from_them(slot_bytes, tmp_path):
    radio, seen = Radio(slot_bytes=slot_bytes), set()
    layers = tuple(Layer(layer * radio.payload_bytes * 16e-4, 2) for layer in (1, 2))
    mesh = replace(sketch("gabc", "gxb", "ad", "ae", "af", asks=2, radio=radio), layers=layers)
    with running(mesh, tmp_path) as city:
        city.do("loss", rate=0.1)
        for verb in ("kill", "restart"):
            city.do(verb, relays=["x"])
            for _ in range(100):
                city.step()
                air = city._air
                charged = {(row["relay"], row["slot"]): row["bytes"] for row in air.sent()}
                for packet in air._packets[: len(charged)]:
                    if packet["frame"] == air.frame - 1:
                        parts = _, stamp, notes, covers, payload = told(packet, air._radios.store)
                        data = pack(*parts)
                        assert len(data) == charged[packet["relay"], packet["slot"]] <= slot_bytes
                        assert unpack(data, radio.payload_bytes) == parts
                        seen.add((bool(stamp), bool(notes), "coded" if covers else bool(payload)))
    assert seen >= {(True, True, False), (True, False, True), (False, True, True), (False, False, "coded")}
