"""Between a packet as compiled code has it, a `state.PACKET` that points into `Radios`, and the codec's."""

from typing import Any

import numpy as np

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac.codec import Note, Packet, Stamped
from lanterncast.protocol.mac.layout import OSCILLATOR_BITS
from lanterncast.protocol.mac.radio import ALERT, FACT, ITEM, NOBODY, PROMISE, item
from lanterncast.protocol.mac.state import PACKET, Radios, store_item
from lanterncast.protocol.mac.xors import mix, video_at


def _scalars(names: str) -> np.dtype[np.void]:
    """Returns a view of these fields of a record. One call reads or writes them all, where each took one."""
    fields: dict[str, Any] = dict(PACKET.fields or {})
    order, order_at = fields["order"]
    fields |= {f"order.{name}": (kind, order_at + at) for name, (kind, at) in order.fields.items()}
    formats, offsets = zip(*(fields[name] for name in names.split()), strict=True)
    return np.dtype(
        {"names": names.split(), "formats": formats, "offsets": offsets, "itemsize": PACKET.itemsize}
    )


_SHARED = (
    "boot count frame slot order.epoch order.lease order.flags order.bound clock_ns stamped stamp stamp_rest "
    "order.rate order.rate_bound next_serial next_position note_count order.next_hop"
)
_SENT, _HEARD = _scalars(f"{_SHARED} cover_count"), _scalars(f"{_SHARED} relay nominal_ns")


def packet_of(radios: Radios, record: np.void, sender: int) -> Packet:
    fields: Any = np.frombuffer(record.tobytes(), _SENT).item()
    boot, number, frame, slot, epoch, lease, flags, bound, clock_ns, is_stamped = fields[:10]
    next_serial, next_position, note_count, next_hop, cover_count = fields[14:]
    addresses = record["notes"][:note_count].tolist() if note_count else ()
    places = record["covers"].tolist()[:cover_count]
    return Packet(
        *(sender, boot, number, frame, slot, epoch, lease, bool(flags & PROMISE), bound),
        oscillator=clock_ns % (1 << OSCILLATOR_BITS),
        stamped=Stamped(*fields[10:14]) if is_stamped else None,
        notes=tuple([_note_at(radios, address, next_hop) for address in addresses]),
        next_piece=(next_serial, next_position) if next_serial >= 0 else None,
        video=mix([video_at(radios, place) for place in places]) if places else None,
    )


def record_of(radios: Radios, packet: Packet, radio: Radio) -> np.void:
    """All but the video. The notes go into the store."""
    records, next_hop = np.zeros(1, PACKET), NOBODY
    for place, (route, kind, addressee, body) in enumerate(packet.notes):
        if is_fact := route in (ALERT, FACT):
            next_hop = addressee
        note = item(route, kind, 0 if is_fact else addressee, body)
        records["notes"][0, place] = store_item(radios, np.frombuffer(note, np.uint8))
    np.frombuffer(records, _HEARD)[0] = (
        *(packet.boot, packet.number, packet.frame, packet.slot, packet.epoch, packet.lease),
        *(PROMISE * packet.promise, packet.bound, packet.oscillator, bool(packet.stamped)),
        *(packet.stamped or (0, 0, 0, 0)),
        *(packet.next_piece or (-1, 0)),
        *(len(packet.notes), next_hop, packet.sender, packet.slot * radio.frame_ns // radio.slots),
    )
    record: np.void = records[0]
    return record


def _note_at(radios: Radios, address: int, next_hop: int) -> Note:
    at = address % len(radios.store)
    route, kind, target, size = ITEM.unpack_from(radios.store.data, at)
    body = radios.store[at + ITEM.size :][:size].tobytes()
    return Note(route, kind, next_hop if route in (ALERT, FACT) else target, body)
