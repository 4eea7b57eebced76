"""Making MPEG-TS's continuity counters run on from any segment to any that has the next number.

Each stream counts its packets modulo 16, and players drop data at a jump. So the picture and the sound are
each stretched to a multiple of 16 packets, and the tables, which come once, count by the segment's number.
"""

from collections import defaultdict

PACKET_BYTES, HEAD_BYTES, COUNTS = 188, 4, 16
_STARTS, _HAS_FIELD, _HAS_PAYLOAD = 0x40, 0x20, 0x10
_PES = b"\0\0\1"


def with_whole_counts(segment: bytes, number: int) -> bytes:
    packets = [segment[at : at + PACKET_BYTES] for at in range(0, len(segment), PACKET_BYTES)]
    streams, counted = defaultdict[int, list[int]](list), [[packet] for packet in packets]
    for at, packet in enumerate(packets):
        if packet[3] & _HAS_PAYLOAD:
            streams[int.from_bytes(packet[1:3]) & 0x1FFF].append(at)
    for places in streams.values():
        if _parts(packets[places[0]])[1].startswith(_PES):
            fullest, count = max(places, key=lambda at: len(_parts(packets[at])[1])), 0
            counted[fullest] = _split(packets[fullest], -len(places) % COUNTS)
        else:  # A table is the same each time.
            for at in places[1:]:
                counted[at] = []
            count = number
        for at in places:
            for n, packet in enumerate(counted[at]):
                counted[at][n] = packet[:3] + bytes([packet[3] & 0xF0 | count % COUNTS]) + packet[HEAD_BYTES:]
                count += 1
    return b"".join(packet for some in counted for packet in some)


def _parts(packet: bytes) -> tuple[bytes, bytes]:
    """Returns its adaptation field, without the length, and its payload."""
    end = HEAD_BYTES + (1 + packet[HEAD_BYTES] if packet[3] & _HAS_FIELD else 0)
    return packet[HEAD_BYTES + 1 : end], packet[end:]


def _split(packet: bytes, more: int) -> list[bytes]:
    """Each of its last bytes gets a packet of its own."""
    if not more:
        return [packet]
    (field, payload), later = _parts(packet), bytes([packet[0], packet[1] & ~_STARTS, packet[2]])
    rest = (_stuffed(later, b"", bytes([byte])) for byte in payload[-more:])
    return [_stuffed(packet[:3], field, payload[:-more]), *rest]


def _stuffed(head: bytes, field: bytes, payload: bytes) -> bytes:
    size = PACKET_BYTES - HEAD_BYTES - 1 - len(payload)
    return (
        head
        + bytes([_HAS_FIELD | _HAS_PAYLOAD, size])
        + (field or b"\0").ljust(size, b"\xff")[:size]
        + payload
    )
