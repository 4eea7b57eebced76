"""Bug W17: all that a hearer is told of a packet can be put into the bytes that the air charges for it.

The air passes packets on as records. Here they are packed, with each field as wide as the limits of a mesh
file need, and unpacked again by their bytes alone.
"""

from dataclasses import replace
from functools import reduce
from operator import xor

import pytest

from lanterncast.mac import radio as mac
from lanterncast.mac.fields import ITEM_BYTES
from lanterncast.mac.state import FLOOD_POSITIONS
from lanterncast.model.mesh import MAX_LAYERS, MAX_RELAYS, Layer, Radio
from lanterncast.wire.notes import ASKS, CHUNK, LINKS, WANT_ROWS
from tests.simulation.stories import running, sketch

HEADER = {
    "sender": (MAX_RELAYS - 1).bit_length(),
    "epoch": 31,
    "frame": 16,
    "slot": 12,
    "layer": MAX_LAYERS.bit_length(),
    "coded": 1,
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
    *((route, kind) for route in (mac.ALERT, mac.FACT) for kind in (LINKS, ASKS)),
    (mac.CALL, WANT_ROWS),
    (mac.ACK, 0),
    (mac.LACKS, 0),
    "next piece",
]
NEXT_PIECE = {"serial": 13, "position": FLOOD_POSITIONS.bit_length()}
XOR = {"further": (mac.MOST_COVERED - 1).bit_length(), "lengths": (9000).bit_length()}
COVER = {"layer": HEADER["layer"], "seq": 20}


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


def pack(header, stamp, notes, code, payload):
    data = pack_bits(HEADER, header) + (pack_bits(STAMP, stamp) if stamp else b"")
    for note, body in notes:
        data += pack_bits(NOTE, note) + body
    for place, fields in enumerate(code):
        data += pack_bits(COVER if place else XOR, fields)
    return data + payload


def unpack(data):
    """The payload is what remains."""
    data, notes, code = bytearray(data), [], []
    header = take_bits(HEADER, data)
    stamp = take_bits(STAMP, data) if header["has_stamp"] else None
    while notes[-1][0]["more"] if notes else header["has_notes"]:
        notes.append((note := take_bits(NOTE, data), take(data, note["size"])))
    if header["coded"]:
        code = [head := take_bits(XOR, data), *(take_bits(COVER, data) for _ in range(head["further"]))]
    return header, stamp, notes, code, bytes(data)


def video_of(packet, radios):
    """The seq for the header, the fields that name an XOR's other packets, and the payload."""
    places = packet["covers"][: packet["cover_count"]].tolist()
    covered = sorted(
        (int(each["layer"]), int(each["seq"]), radios.payloads[at : at + each["size"]].tobytes())
        for each, at in ((radios.video[place], place * radios.payload_bytes) for place in places)
    )
    if len(covered) < 2:
        return (covered[0][1], [], covered[0][2]) if covered else (0, [], b"")
    assert covered[-1][0] == packet["layer"]
    sizes = [len(payload) for *_, payload in covered]
    code = [{"further": len(covered) - 1, "lengths": reduce(xor, sizes)}]
    code += [{"layer": layer, "seq": seq % (1 << COVER["seq"])} for layer, seq, _ in covered[:-1]]
    mixed = reduce(xor, (int.from_bytes(payload, "little") for *_, payload in covered))
    return covered[-1][1], code, mixed.to_bytes(max(sizes), "little")


def told(packet, radios):
    """What `mac.hearing` and `mac.inboxes` read of it."""
    store = radios.store

    def stored(address):
        at = address % len(store)
        *head, size = mac.ITEM.unpack_from(store, at)
        return *head, store[at + ITEM_BYTES : at + ITEM_BYTES + size].tobytes()

    order, notes = packet["order"], []
    for address in packet["notes"][: packet["note_count"]].tolist():
        route, kind, target, body = stored(address)
        addressee = int(order["next_hop"]) if route in (mac.ALERT, mac.FACT) else target
        notes.append((addressee, USES.index((route, kind)), body))
    if packet["next_serial"] >= 0:
        piece = {"serial": int(packet["next_serial"]) % (1 << 13), "position": int(packet["next_position"])}
        notes.append((mac.EVERYONE, USES.index("next piece"), pack_bits(NEXT_PIECE, piece)))
    notes = [
        ({"addressee": addressee, "use": use, "size": len(body), "more": int(number < len(notes))}, body)
        for number, (addressee, use, body) in enumerate(notes, 1)
    ]
    seq, code, payload = video_of(packet, radios)
    header = {name: packet[name] for name in ("slot", "layer", "count", "boot")}
    header |= {name: order[name] for name in ("epoch", "lease", "bound", "rate_bound")}
    header |= {
        "sender": packet["relay"],
        "frame": packet["frame"] % (1 << 16),
        "coded": bool(code),
        "seq": seq % (1 << 32),
        "promise": order["flags"] & mac.PROMISE > 0,
        "oscillator": packet["clock_ns"] % (1 << 24),
        "rate": int(order["rate"]) + 0x8000,
        "has_stamp": packet["stamp"] > 0,
        "has_notes": bool(notes),
    }
    stamp = {"first": int(packet["stamp"]), "rest": int(packet["stamp_rest"])} if packet["stamp"] else None
    return {name: int(value) for name, value in header.items()}, stamp, notes, code, payload


@pytest.mark.parametrize("slot_bytes", [128, 540])
def test_each_packet_fits_the_bytes_on_record_and_can_be_read_back_from_them(slot_bytes, tmp_path):
    radio, seen, uses = Radio(slot_bytes=slot_bytes), set(), set()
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
                        parts = _, stamp, notes, code, payload = told(packet, air._radios)
                        data = pack(*parts)
                        assert len(data) == charged[packet["relay"], packet["slot"]] <= slot_bytes
                        assert unpack(data) == parts
                        seen.add((bool(stamp), bool(notes), "coded" if code else bool(payload)))
                        uses |= {USES[note["use"]] for note, _ in notes}
    assert seen >= {(True, True, False), (True, False, True), (False, True, True), (False, False, "coded")}
    assert uses >= {(mac.LACKS, 0), (mac.ACK, 0), "next piece"}
