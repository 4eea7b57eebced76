"""The seam between a relay and its radio, where real hardware would take over.

The radio hands the relay an *inbox* of what it heard up to frame f. The relay has frame f + 1 to think, and
answers with an *order* that starts in frame f + 2. An order stands for a few frames and then lapses, so a
relay that stops is soon silent. All times are readings of the relay's own clock.

Meanwhile the radio does what TDMA firmware does. It keeps slot times, and forwards what it finished hearing a
whole slot earlier: video in its stream slots (`pool`), the greatest stamp in every packet with room, and
notes by their *route*. It holds the video (`buffer`), asks for what it lacks (`lacks`) and hands it to the
relay in order (`handing`). It reads headers and hashes notes, but no plan or picture.

It does the same on each of the relay's backhaul links (`outlets`). Orders and inboxes name the neighbour at
the far end of one by its number plus `ACROSS`.
"""

from struct import Struct
from typing import NamedTuple

from lanterncast.model.mesh import MAX_LAYERS
from lanterncast.protocol.mac import layout

HEADER_BYTES = layout.HEADER.size + layout.TAG_BYTES
"""What every packet has."""
STAMP_BYTES, NOTE_HEADER_BYTES = layout.STAMP.size, layout.NOTE.size
MAX_NOTE_BYTES, MOST_NOTES = (1 << layout.NOTE.widths["size"]) - 1, 32
LACKS_HEAD_BYTES = 4
"""Before the bits of a LACKS note: the low bits of the first one's seq, how many at the end are padding (3),
whether it opens with the first hole (1), the need (2) and the layer (4)."""
ACK_BYTES = 2
"""The count of a packet, and how many of its first notes are acknowledged."""
NEXT_PIECE_BYTES = layout.NEXT_PIECE.size
"""The note in which a radio names a piece that it lacks of the newest flood (`floods`)."""
FASTEST_DRIFT = 1e-3
"""Of an oscillator. Only the count of frames and the refusal of late packets rest on this."""
UNKNOWN_RATE = (1 << layout.STAMP.widths["rate_bound"]) - 1
"""The widest bound on an oscillator's rate."""

FLOOD, ACK, ALERT, CALL, LACKS, TABLE, FACT, OFFER, VIDEO = range(9)
"""The routes, with notes in the order in which they are sent. A flood is short, and alerts may never end.

ALERT and FACT go hop by hop to a gateway, and radios answer them with an ACK (`facts`). FLOOD goes to the
wards that its opening `FLOOD_HEAD` names: each radio in them repeats it once. The other notes go one hop.
Only radios send and hear an ACK or LACKS. A CALL wakes the relay that hears it. FLOOD, TABLE and OFFER wake
one that is waiting for them, and the last two reach no other. An OFFER uses only the room that video
leaves, and the others may take a slot from it (`sending`).

VIDEO in an order is a packet from a gateway's cable.
"""
OUTLET = VIDEO + 1
"""An item about the backhaul link to its addressee. An order sends only on the links that it names so. The
kind is then the layers to send, and the body is a `COUNT` of the most bytes in a frame. In an inbox the body
is an `OUTLET_STATE`."""
COUNT = Struct("<I")
OUTLET_STATE = Struct("<IIIHHH")
"""The packets that wait for the link, its rated bytes in a frame, and the low bits of a count of those that
have come by it. Then, in frames: its round trip, and its queues in and out (`transit`)."""
PADDED = 0x80
"""Added to those layers, it has the outlet fill all those bytes, with copies of the latest base packets."""
FLOOD_HEAD = Struct("<IHq")
"""A serial number that only rises, a position within it, and a bit for each ward that is to pass it on."""
WARD_BITS, EVERY_WARD, ANY_WARD = 63, -1, 0xFF
FLOODS, FLOOD_POSITIONS = 4, 1024
"""A radio remembers so many floods, by their serials' remainders, and so many pieces of each."""
FACT_HEAD = Struct("<HHH")
"""The origin; the low bits of the frame; and a tag, whose high bits tell one origin's subjects apart."""
SUBJECT_SHIFT, FOREMOST, PASSES = 7, 8, 7
"""An ALERT whose tag has the second overtakes the others. Below that bit the tag counts, modulo the third,
how often the fact has been said and passed on."""
MAX_FACT_BYTES = STAMP_BYTES - NOTE_HEADER_BYTES
"""So that one fits beside a full video payload."""
EVERYONE, NOBODY = 0xFFFF, 0xFFFE
NOTE_SIZES = tuple(
    {
        FLOOD: (FLOOD_HEAD.size, MAX_NOTE_BYTES),
        ACK: (ACK_BYTES, ACK_BYTES),
        ALERT: (FACT_HEAD.size, MAX_FACT_BYTES),
        FACT: (FACT_HEAD.size, MAX_FACT_BYTES),
        LACKS: (LACKS_HEAD_BYTES, MAX_NOTE_BYTES),
    }.get(route, (0, MAX_NOTE_BYTES))
    for route in range(VIDEO)
)
"""By route, the least and the most."""

ITEM = Struct("<BBqH")
"""Route; a note's kind or a packet's layer; a note's addressee or a packet's seq; and the length of the bytes
that follow.

A header has only the low bits of a seq. As in RTP, whoever hears it counts the wraps: nothing but
differences between seqs matters, so the model spares itself the counting and keeps the whole number."""

NO_TURN, LONGEST_LEASE = 0xFF, 0x7F
MAX_ORDER_FRAMES = 16
"""An order may stand for twice as long if the radio is to check halfway that all is calm."""
BOUND_PARTS = 256
PASSED_ON, WATCHED, SPARE, STRAINED = range(4)
"""How much a relay needs a layer: others wait for it, only its own viewers do, or nobody is owed it. The last
is over a bad link: only the base is owed, after everybody else's, and repairs are sent again unasked."""
NEED_BITS = 2
FEEDERS = Struct(f"<{MAX_LAYERS}H")


class Order(NamedTuple):
    """The head of an order. `slot_count` `SLOT`s follow it, and `ITEM`s fill the rest."""

    frames: int
    """For which it stands."""
    wake_on: int
    """What wakes the relay sooner."""
    layers: int
    """How many the radio is to pass on."""
    next_hop: int
    """Toward a gateway. At one it is the relay itself."""
    start_ns: int = 0
    length_ns: int = 0
    frame: int = 0
    """The first frame's start and length, and the low bits of its number."""
    epoch: int = 0
    lease: int = 0
    flags: int = 0
    bound: int = 0
    rate: int = 0
    rate_bound: int = 0
    turn_slot: int = 0
    turn_wait: int = NO_TURN
    cycle: int = 0
    slot_count: int = 0
    flood_copies: int = 1
    ward: int = ANY_WARD
    """Which bit of a `FLOOD_HEAD` is its own."""
    feeders: bytes = FEEDERS.pack(*[NOBODY] * MAX_LAYERS)
    """For each layer, the neighbour to ask for what is lacking."""
    needs: int = 0
    """`NEED_BITS` for each layer, from the base up."""
    ripeness: int = 0
    patience: int = 0
    """The age in frames at which a packet is handed to the relay, and at which a hole before it is given
    up."""
    silence: int = 4
    """For how many frames a neighbour may break its promise before that is trouble."""
    stamp: int = 0
    stamp_rest: int = 0
    lapsed: int = 0
    """If not 0, the stream slots wait for a stamp that `renews` this. It rises by one in each frame."""
    bound_parts: int = 0
    bound_growth: int = 0
    """In `BOUND_PARTS`: the fraction that goes with `bound`, and what each frame adds to it."""
    check_frames: int = 0
    """If not 0, the relay is woken after so many frames, unless its epoch is confirmed, the base layer is
    coming, and there has been no news or trouble."""
    next_epoch: int = 0
    next_lease: int = 0
    """If not 0, these follow in the frame in which `lease` runs out, with the same slots."""


ORDER = Struct(f"<BBBHqiHIBBBhHHBBHBB{FEEDERS.size}sIHHBqqqBHBIB")
SPAN_SHIFT, LONGEST_SPAN = 21, (1 << 10) - 1
"""Where a stamp's second number says how many frames the stamp covers."""
SLOT = Struct("<HB")
"""A stream slot and its layer."""
ENVELOPE = Struct("<HI")
"""Before each order in a batch: its relay and its length."""

FILL = 1
"""Send in every stream slot, if only a header, to give neighbours more readings of the clock."""
PROMISE = 2
"""Tell neighbours to expect a packet in every frame of the lease."""
PROMPT = 4
"""Hand the base layer over as it comes, whatever the `ripeness`."""
SEEK = 8
"""The relay is dark, and wants the first whole keyframe (`handing`)."""
LONG_NAPS = 16
"""A piece of a flood is no trouble, and a `READING` has the mean of its bounds in place of the greatest."""
ON_CALL, ON_PACKET, ON_STAMP, ON_TABLE, ON_NEWS = 1, 2, 4, 8, 16
"""News is a stamp whose first number has new high bits. News that overtakes unread news counts as a CALL."""
ON_TROUBLE, TROUBLE_FRAMES = 32, 4
"""Trouble is a note, or a `silence` in which a neighbour broke its promise or no new stamp came. It
cuts no order shorter than so many frames."""
DEAF = 64
"""Among an inbox's events: the radio has been off since the last."""
RECABLED = 128
"""Among them for as long as it has a cable though it was installed with none, or the other way round."""
TIMED, UNTIMED = 256, 512
"""One of these is always among them if it has backhaul. The first says that it is on the air too, and so has
true time, as by GPS. The second says that it has only backhaul, so its `READING` gives only a frame. The
bound in that is the most frames by which it can be late, or else the next."""
UNKNOWN_TRIP = 0xFF

INBOX = Struct("<qHqqIHBBHqq")
"""A coarse reading of the clock, and the number of `HEARD` records. The greatest stamp. The epoch, frame (low
bits) and lease of the packet whose lease reaches furthest. How many frames the relay has to think, which is
at least one. The events since the last inbox. The stamp that was overtaken, or zeros. Then come a `READING`,
a `BACKLOG`, a `FLOW` for each layer, the `HEARD` records, and `RUN`s to the end."""
READING = Struct("<HBHdhHHddddd")
"""The neighbour with the best time: its number, its boot, how many packets, and its clock
bound, rate and rate bound. The low bits of a frame and, from its start, the packets' mean nominal time. Their
mean arrival time. The mean of this oscillator less the sender's. The sums of squares, about their means, of
nominal time, and of nominal time by that difference."""
BACKLOG = Struct("<HH")
"""The notes that wait on FLOOD or TABLE, and on OFFER."""
FLOW = Struct("<HHHHHH")
"""How many of a layer's packets wait to be passed on, and the age of the oldest. The low bits of the seq
after the newest. The age, and the low bits of the frame, of the newest picture up to which nothing is
lacking. How many frames of the stream its holes add up to."""
HEARD = Struct("<HHHHBBHH")
"""A neighbour's number, its packets heard and missed, the low bits of the last one's frame, for how many
frames from there it promised packets, and how often it was the first to bring a greater stamp. Then in
how many runs the packets were missed, and the frames that the longest took."""
FIRSTS = 5
"""The place in that record of how often the neighbour was first."""
STALE, SHUNNED = 1 << 14, 1 << 15
"""Added to its last field: the first if the neighbour has only repeated a stamp that is not this radio's, and
the second if it acknowledges none of this radio's facts."""
RUN = Struct("<BBqI")
"""As an `ITEM`. Packets with consecutive seqs, all but the last of full size, follow end to end."""


def item(route: int, kind: int, target: int, body: bytes) -> bytes:
    return ITEM.pack(route, kind, target, len(body)) + body


def nearest(low_bits: int, near: int, bits: int = 16) -> int:
    """The number closest to `near` that ends in these bits."""
    half = 1 << bits - 1
    return near + (low_bits - near + half & 2 * half - 1) - half
