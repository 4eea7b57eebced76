"""Notes: the control messages that ride in a packet beside the video, or in its place."""

from collections.abc import Iterator

from lanterncast.mac.radio import NOTE, NOTE_LENGTH_BITS, WAKING_KINDS

WANT, CHUNK, ALERTS, ROSTER = range(WAKING_KINDS)
"""A want is for a slot table or, with the body of a `RESEND`, for packets that cannot wait."""
RESEND, ALL_GOOD, ASKS, WELCOME = range(WAKING_KINDS, WAKING_KINDS + 4)
"""A welcome is for a neighbour that has just booted: a page of `seats`, or the sender's `tempo`."""
MAX_BODY_BYTES = (1 << NOTE_LENGTH_BITS) - 1


def note(kind: int, addressee: int, body: bytes) -> bytes:
    return NOTE.pack(addressee, kind << NOTE_LENGTH_BITS | len(body)) + body


def split_notes(notes: bytes) -> Iterator[tuple[int, bytes]]:
    """Each note's kind and body."""
    at = 0
    while at + NOTE.size <= len(notes):
        _, tag = NOTE.unpack_from(notes, at)
        start, at = at + NOTE.size, at + NOTE.size + (tag & MAX_BODY_BYTES)
        yield tag >> NOTE_LENGTH_BITS, notes[start:at]


def nearest(low_bits: int, near: int) -> int:
    """The number closest to `near` that ends in these 16 bits."""
    return near + ((low_bits - near + 0x8000) & 0xFFFF) - 0x8000
