"""The packet format again, in plain Python. Tests forge packets with it, and hold the real codec to it."""

from functools import lru_cache
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.protocol.mac import layout
from lanterncast.protocol.mac.authentication import BadPacketError
from lanterncast.protocol.mac.layout import (
    EPOCH_BITS,
    FRAME_BITS,
    NO_STAMP,
    PULSE_SHIFT,
    RELAY_BITS,
    SEQ_BITS,
    Bits,
)
from lanterncast.protocol.mac.radio import EVERYONE, LACKS, MOST_NOTES, NOBODY, NOTE_SIZES, nearest
from lanterncast.video.stream.packets import PREFIX_BYTES

_NEXT_PIECE_USE = {"route": LACKS, "kind": 1}
_ADDRESSEES = {each % (1 << RELAY_BITS): each for each in (EVERYONE, NOBODY)}


class Stamped(NamedTuple):
    """A stamp, or zeros, and what the sender knows of its oscillator's rate."""

    stamp: int
    rest: int
    rate: int
    rate_bound: int


class Note(NamedTuple):
    route: int
    kind: int
    addressee: int
    body: bytes


class Video(NamedTuple):
    covers: tuple[tuple[int, int], ...]
    """The layer and the low bits of the seq of each packet that it covers."""
    lengths: int
    payload: bytes
    """Both are XORs over those."""


class Packet(NamedTuple):
    sender: int
    boot: int
    number: int
    """The low bits of a count of its sender's packets."""
    frame: int
    slot: int
    epoch: int
    lease: int
    promise: bool
    bound: int
    oscillator: int
    stamped: Stamped | None = None
    notes: tuple[Note, ...] = ()
    next_piece: tuple[int, int] | None = None
    """The serial and position of the first piece of a flood that its sender lacks."""
    video: Video | None = None


def encode(packet: Packet) -> bytes:
    video, stamped, notes, piece = packet.video, packet.stamped, packet.notes, packet.next_piece
    (layer, seq), *further = video.covers if video else [(0, 0)]
    data = layout.HEADER.pack(
        sender=packet.sender,
        boot=packet.boot,
        number=packet.number,
        frame=packet.frame % (1 << FRAME_BITS),
        slot=packet.slot,
        epoch=packet.epoch % (1 << EPOCH_BITS),
        lease=packet.lease,
        promise=packet.promise,
        bound=packet.bound,
        oscillator=packet.oscillator,
        layer=layer,
        seq=seq,
        has_stamp=bool(stamped),
        has_notes=bool(notes or piece),
        is_xor=bool(further),
    )
    if stamped:
        data += _encode_stamp(stamped, packet.epoch, packet.frame)
    for count, (route, kind, addressee, body) in enumerate(notes, 1):
        more, addressee = count < len(notes) or bool(piece), addressee % (1 << RELAY_BITS)
        data += (
            layout.NOTE.pack(more=more, route=route, kind=kind, addressee=addressee, size=len(body)) + body
        )
    if piece:
        data += layout.NEXT_PIECE.pack(more=0, **_NEXT_PIECE_USE, serial=piece[0], position=piece[1])
    if video and further:
        names = {f"name{k}": layer << SEQ_BITS | seq for k, (layer, seq) in enumerate(further)}
        data += layout.XORS[len(further)].pack(further=len(further), lengths=video.lengths, **names)
    return data + video.payload if video else data


def decode(data: bytes, radio: Radio, layer_count: int, near_frame: int, near_epoch: int) -> Packet:
    """The last two are those of the last packet that the hearer read."""
    _require(len(data) + layout.TAG_BYTES <= radio.slot_bytes)
    reader = _Reader(data)
    head, stamped = reader.fields(layout.HEADER), None
    if head["has_stamp"]:
        high = reader.fields(layout.STAMP)
        frame = high["frame"] << FRAME_BITS | head["frame"]
        epoch = high["epoch"] << EPOCH_BITS | head["epoch"]
        stamped = _decode_stamp(reader, high, epoch, frame)
    else:
        frame = nearest(head["frame"], near_frame, FRAME_BITS)
        epoch = nearest(head["epoch"], near_epoch, EPOCH_BITS)
    notes, piece = _decode_notes(reader) if head["has_notes"] else ((), None)
    video = _decode_video(reader, head, radio, layer_count) if head["layer"] else None
    _require(not reader.rest() and head["slot"] < radio.slots and frame >= 0 and 0 <= epoch < 1 << 31)
    opening = head["sender"], head["boot"], head["number"], frame, head["slot"], epoch, head["lease"]
    return Packet(
        *opening, bool(head["promise"]), head["bound"], head["oscillator"], stamped, notes, piece, video
    )


def _require(sound: bool) -> None:
    if not sound:
        raise BadPacketError("malformed")


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    def take(self, size: int) -> bytes:
        self._at += size
        _require(self._at <= len(self._data))
        return self._data[self._at - size : self._at]

    def fields(self, bits: Bits) -> dict[str, int]:
        return bits.unpack(self.take(bits.size))

    def peek(self, bits: Bits) -> dict[str, int]:
        return bits.unpack(self._data[self._at : self._at + bits.size])

    def rest(self) -> bytes:
        return self.take(len(self._data) - self._at)


@lru_cache(maxsize=1)  # A frame's packets mostly have the same.
def _encode_stamp(stamped: Stamped, epoch: int, frame: int) -> bytes:
    stamp, rest, long = stamped.stamp, stamped.rest, b""
    pulse, terms = divmod(rest, 1 << PULSE_SHIFT)
    ahead, age, lead = NO_STAMP, 0, 0
    if layout.stamp_bytes(stamp, rest, epoch, frame) > layout.STAMP.size:
        ahead, long = layout.IS_LONG, layout.LONG_STAMP.pack(first=stamp, pulse=pulse)
    elif stamp or rest:
        ahead, age, lead = (stamp >> 32) - epoch, frame - pulse, (stamp & 0xFFFFFFFF) - pulse
    high = {"frame": frame >> FRAME_BITS, "epoch": epoch >> EPOCH_BITS}
    rate = {"rate": stamped.rate & 0xFFFF, "rate_bound": stamped.rate_bound}
    return layout.STAMP.pack(**high, **rate, ahead=ahead, age=age, lead=lead, terms=terms) + long


def _decode_stamp(reader: _Reader, fields: dict[str, int], epoch: int, frame: int) -> Stamped:
    stamp = pulse = 0
    if fields["ahead"] == layout.IS_LONG:
        stamp, pulse = reader.fields(layout.LONG_STAMP).values()
    elif fields["ahead"] != NO_STAMP:
        pulse = frame - fields["age"]
        stamp = (epoch + fields["ahead"] << 32) + pulse + fields["lead"]
        _require(pulse >= 0 and stamp < 1 << 63)
    rest = pulse << PULSE_SHIFT | fields["terms"]
    return Stamped(stamp, rest, nearest(fields["rate"], 0), fields["rate_bound"])


def _decode_notes(reader: _Reader) -> tuple[tuple[Note, ...], tuple[int, int] | None]:
    notes: list[Note] = []
    while not reader.peek(layout.USE).items() >= _NEXT_PIECE_USE.items():
        more, route, kind, addressee, size = reader.fields(layout.NOTE).values()
        _require(NOTE_SIZES[route][0] <= size <= NOTE_SIZES[route][1] and len(notes) < MOST_NOTES)
        notes.append(Note(route, kind, _ADDRESSEES.get(addressee, addressee), reader.take(size)))
        if not more:
            return tuple(notes), None
    piece = reader.fields(layout.NEXT_PIECE)
    return tuple(notes), (piece["serial"], piece["position"])


def _decode_video(reader: _Reader, head: dict[str, int], radio: Radio, layer_count: int) -> Video:
    covers, lengths = [(head["layer"], head["seq"])], 0
    if head["is_xor"]:
        _, lengths, *names = reader.fields(layout.XORS[reader.peek(layout.XORS[0])["further"]]).values()
        _require(bool(names))
        covers += [divmod(name, 1 << SEQ_BITS) for name in names]
    payload = reader.rest()
    _require(PREFIX_BYTES <= len(payload) <= radio.payload_bytes and len(set(covers)) == len(covers))
    _require(all(1 <= layer <= layer_count for layer, _ in covers))
    return Video(tuple(covers), lengths if covers[1:] else len(payload), payload)
