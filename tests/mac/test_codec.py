from contextlib import suppress
from functools import cache

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanterncast.model.mesh import DEFAULT_LAYERS, HEADER_BYTES, MAX_LAYERS, MAX_RELAYS, Radio
from lanterncast.protocol.mac import alone, layout
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.mac.state import radios_for
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.stamps import pack_stamp
from lanterncast.system.linked import Linked
from lanterncast.video.stream.packets import PREFIX_BYTES
from tests.mac.reference_codec import BadPacketError, Note, Packet, Stamped, Video, decode, encode

WIDEST = Radio(slots=4096, slot_bytes=9000)
BARE = Packet(
    sender=3, boot=1, number=2, frame=5000, slot=7, epoch=301, lease=9, promise=True, bound=4, oscillator=6
)
STAMPED = Stamped(301 << 32 | 5060, 4990 << layout.PULSE_SHIFT | 77, -5, 900)


def bits(count):
    return st.integers(0, (1 << count) - 1)


@st.composite
def notes(draw, relays):
    route = draw(st.integers(0, mac.VIDEO - 1))
    least, most = mac.NOTE_SIZES[route]
    body = draw(st.binary(min_size=least, max_size=min(most, 60)))
    return Note(route, draw(bits(3)) * (route != mac.LACKS), draw(relays | st.just(mac.EVERYONE)), body)


@st.composite
def videos(draw, layers):
    names = st.tuples(st.integers(1, layers), bits(3) | bits(layout.SEQ_BITS))
    covers = draw(st.lists(names, min_size=1, max_size=layout.MOST_COVERED, unique=True))
    payload = draw(st.binary(min_size=PREFIX_BYTES, max_size=60))
    return Video(tuple(covers), draw(bits(4) | bits(14)) if covers[1:] else len(payload), payload)


@st.composite
def packets(draw, relays=MAX_RELAYS, slots=WIDEST.slots, layers=MAX_LAYERS):
    """Stamps are drawn from anywhere, and from either side of the edge of the short form."""
    frame, epoch, relays = draw(bits(32)), draw(bits(31)), st.integers(0, relays - 1)
    edge = st.sampled_from([-1, 0, 40, 2047, 2048])
    pulse, ahead = (frame - draw(edge)) % (1 << 32), (epoch + draw(st.integers(-1, 16))) % (1 << 31)
    near = ahead << 32 | (pulse + draw(edge)) % (1 << 32), pulse << 31 | draw(bits(31))
    stamp = draw(st.sampled_from([near, (0, 0)]) | st.tuples(bits(63), bits(63)))
    return Packet(
        *draw(st.tuples(relays, bits(4), bits(8), st.just(frame), st.integers(0, slots - 1))),
        *draw(st.tuples(st.just(epoch), bits(7), st.booleans(), bits(8), bits(24))),
        draw(st.sampled_from([Stamped(*stamp, draw(bits(16)) - 0x8000, draw(bits(12))), None])),
        tuple(draw(st.lists(notes(relays), max_size=4))),
        draw(st.none() | st.tuples(bits(32), st.integers(0, mac.FLOOD_POSITIONS))),
        draw(st.none() | videos(layers)),
    )


@cache
def compiled(radio, layers):
    ladder = [DEFAULT_LAYERS[0]] * layers
    kit = alone.new_kit(radios_for(radio, ladder, 0, np.array([0]), [1], 1), radio)
    return kit, Linked(alone, kit)


def read(data, radio=WIDEST, layers=MAX_LAYERS, near=(BARE.frame, BARE.epoch)):
    """By the reference, once the real codec has been seen to make the same of these bytes."""
    kit, code = compiled(radio, layers)
    kit.radios.each["heard_frame"], kit.radios.each["heard_epoch"] = near
    is_sound = code.read(data, 0) >= 0
    try:
        packet = decode(data, radio, layers, *near)
    except BadPacketError:
        assert not is_sound
        raise
    got, order, found = kit.packets[0], kit.packets[0]["order"], kit.payloads[0]
    video = tuple(divmod(name, 1 << layout.SEQ_BITS) for name in found["names"][: found["count"]])
    assert is_sound and len(packet.notes) == got["note_count"]
    assert packet._replace(notes=()) == (
        *(got["relay"], got["boot"], got["count"], got["frame"], got["slot"], order["epoch"], order["lease"]),
        *(order["flags"] == mac.PROMISE, order["bound"], got["clock_ns"]),
        (got["stamp"], got["stamp_rest"], order["rate"], order["rate_bound"]) if got["stamped"] else None,
        (),
        (got["next_serial"], got["next_position"]) if got["next_serial"] >= 0 else None,
        (video, found["lengths"], data[found["at"] :]) if video else None,
    )
    return packet


@settings(max_examples=300)
@given(packets(), st.integers(-2047, 2047), st.integers(-127, 127))
def test_every_packet_survives_the_round_trip(packet, frames_off, epochs_off):
    assert read(encode(packet), near=(packet.frame + frames_off, packet.epoch + epochs_off)) == packet
    assert not packet.stamped or read(encode(packet), near=(0, 0)) == packet


@settings(max_examples=150)
@given(packets(), st.randoms(use_true_random=True))
def test_damaged_bytes_are_refused_or_read_as_a_sound_packet(packet, chance):
    for _ in range(30):
        data, at = bytearray(encode(packet)), chance.randrange(len(encode(packet)))
        data[at : at + chance.choice([1, 1, 2, 999])] = chance.randbytes(chance.choice([0, 1, 1, 2, 40]))
        with suppress(BadPacketError):
            got = read(bytes(data))
            try:
                assert read(encode(got)) == got
            except BadPacketError:
                pytest.fail(f"{got} was let through")


def test_the_format_is_as_documented():
    packet = BARE._replace(
        stamped=STAMPED,
        notes=(Note(mac.ACK, 0, 9, b"\x02\x01"),),
        next_piece=(301, 2),
        video=Video(((2, 1000), (1, 500)), 1, b"video"),
    )
    assert encode(packet).hex(" ", -16).split() == [
        "038010409c0368492430000010f401e0",
        "0100100000d8ff271c5080119a000000",
        "830480000201989600000001000500f4",
        "014000766964656f",
    ]


def test_a_full_payload_leaves_room_for_the_tag_and_for_a_stamp_a_fact_or_the_names_in_an_xor():
    radio, frame, epoch = Radio(), (1 << 32) - 3000, (1 << 31) - 9
    plain = Video(((5, 1),), radio.payload_bytes, bytes(radio.payload_bytes))
    full = BARE._replace(frame=frame, epoch=epoch, video=plain)
    stamp = pack_stamp(Stamp(epoch + 2, frame + 900, frame + 1000, epoch), frame - 1000, 12345)
    stamped = full._replace(stamped=Stamped(*stamp, 0, 0))
    with_fact = full._replace(notes=(Note(mac.FACT, 2, 1, bytes(mac.MAX_FACT_BYTES)),))
    mixed = full._replace(video=plain._replace(covers=((5, 1), (4, 2), (3, 3), (1, 4))))
    sizes = [len(encode(packet)) + layout.TAG_BYTES for packet in (stamped, with_fact, mixed)]
    assert sizes == [540, 540, 536] and mac.HEADER_BYTES + mac.STAMP_BYTES == HEADER_BYTES


@pytest.mark.parametrize(
    "fields",
    [
        {"slot": 120},
        {"notes": (Note(mac.ACK, 0, 1, b"x"),)},
        {"notes": (Note(mac.LACKS, 0, 1, b"xyz"),)},
        {"notes": (Note(mac.FLOOD, 0, 1, bytes(mac.FLOOD_HEAD.size - 1)),)},
        {"notes": (Note(mac.ALERT, 0, 1, bytes(mac.FACT_HEAD.size - 1)),)},
        {"notes": (Note(mac.FACT, 0, 1, bytes(mac.MAX_FACT_BYTES + 1)),)},
        {"notes": (Note(mac.CALL, 0, 1, b""),) * (mac.MOST_NOTES + 1)},
        {"notes": (Note(mac.CALL, 0, 1, bytes(513)),)},
        {"video": Video(((6, 1),), 5, b"video")},
        {"video": Video(((1, 1), (0, 1)), 5, b"video")},
        {"video": Video(((1, 1), (1, 1)), 5, b"video")},
        {"video": Video(((1, 1),), 3, b"vid")},
        {"video": Video(((1, 1),), 501, bytes(501))},
    ],
)
def test_what_a_radio_could_not_safely_hear_is_refused(fields):
    with pytest.raises(BadPacketError, match="malformed"):
        read(encode(BARE._replace(**fields)), Radio(), 5)
