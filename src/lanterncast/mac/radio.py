"""The seam between a relay and its radio, where real hardware would replace the air.

The radio hands the relay an *inbox*, and the relay answers with an *order* for the next frame. All times
are readings of the relay's own clock. An order names one frame, or a few, and then lapses, so a relay that
stops is silent. The radio does only what a TDMA MAC does: it keeps slot times, drops duplicates and notes
addressed to others, and can forward a payload that it has heard since the order began.

On the air every packet has a link header; the first of an order also has the beacon. Notes and the video
payload share the rest of `slot_bytes`.
"""

from struct import Struct

LINK_HEADER_BYTES = 13
"""Sender 2, epoch 4, slot 2, layer and repeat 1, seq 4."""

_BEACON_FIELDS = "HBHBIhhB"
BEACON = Struct("<" + _BEACON_FIELDS)
"""Frame (low bits), clock bound, pulse age and depth, lease left, and the newest stamp: epoch, start and
horizon (both from this frame), and how far below its epoch its previous one is."""

ORDER = Struct(f"<qiIBBH{BEACON.size}s")
"""Start and length of the frame (ns), epoch, frames to sleep, one of the modes below, the number of entries
that follow, and the beacon."""

SLEEP = 0
"""Wake early on an urgent note."""
LISTEN = 1
"""Wake early on hearing any beacon."""
STAND = 2
"""As `SLEEP`, and meanwhile `FORWARD` in the same stream slots with the same beacon."""
MAX_STANDING_FRAMES = 4
DOZE = 3
"""Take the inbox a frame before the next order is due, and have that frame in which to answer."""

ENTRY = Struct("<HBBIHH")
"""Slot, layer (0 in a turn), action, seq, and the lengths of the notes and the payload that follow."""

SEND = 0
"""Send the notes, and the payload if there is one."""
FORWARD = 1
"""Send the notes with the oldest new payload of this layer heard since the order began. With
neither a payload, notes nor the beacon to send, stay silent."""

NOTE = Struct("<HH")
"""Addressee, then the kind above `NOTE_LENGTH_BITS` bits of length."""
NOTE_LENGTH_BITS = 13
WAKING_KINDS = 4
"""A note of a lower kind is urgent. The others wait for the next wake."""
ECHO_BYTES = 8
"""So does a note to everyone that opens with as many of the same bytes as a recent one."""
EVERYONE = 0xFFFF

INBOX = Struct("<qHHB")
"""A coarse reading of the clock, how many `HEARD` records and `RUN`s follow, and the *lead*: how many frames
will pass before the one that the order is for. Notes fill the rest."""

HEARD = Struct("<HBBqiIB" + _BEACON_FIELDS)
"""A neighbour, how many of its beacons were heard, and of the last frame with one: how many packets, their
mean arrival time, their mean nominal offset into the frame (ns), their epoch, how many frames their order
had already stood, and the beacon."""

RUN = Struct("<BBHII")
"""New payloads with consecutive seqs, all but the last of full size, which follow end to end: layer, whether
the radio has already forwarded them, the first one's sender and seq, and their bytes in all."""
