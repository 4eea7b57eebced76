"""What the radios remember. One set of arrays stands for a district's radios, so that loops stay short.

In this package a `relay` is a row of those arrays. Orders, packets and notes name a relay by its *number*,
which is the same all over the city. After the relays' rows comes one for each end of a backhaul link
(`outlets`).

Invariant: the bytes of a packet or a note are stored once, where they were first sent, and radios pass on
only a packet's *place* (`buffer`) or a note's *address*. So a relay hears the very bytes that its neighbour
sent. An address is good for `KEPT_S`, after which no note is worth sending.
"""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import ACROSS, Backhaul
from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.model.plan import FORWARD_SLOTS
from lanterncast.protocol.mac.fields import ITEM, ITEM_BYTES, ORDER, SLOT, Octets, copy, record_at, wide
from lanterncast.protocol.mac.layout import MOST_COVERED, SEQ_BITS
from lanterncast.protocol.mac.radio import (
    FLOOD_POSITIONS,
    FLOODS,
    MAX_FACT_BYTES,
    MOST_NOTES,
    NOBODY,
    TIMED,
    UNTIMED,
    VIDEO,
)
from lanterncast.system.native import native_unsigned
from lanterncast.video.stream.picture import DELAY_S, PICTURES_PER_S

KEPT_S = 1.0
STORE_BYTES_PER_RELAY, LEAST_STORE_BYTES = 16 << 10, 4 << 20
MOST_FACTS, RECENT_FACTS = 1024, 251
"""With less room for facts, a crowd's old words queue apart from the later ones that would replace them."""
COPY_BITS = 3
"""A queue's entry is an address above this many bits, which count the copies to send after the next."""
MOST_COPIES = 1 << COPY_BITS
BOOTS, FEW_NOTES, KEPT_FLOODS, QUEUE_PLACES = 16, 8, 32, 256
WORD, MOST_CHILDREN, MOST_REPAIRS = 64, 62, 96
"""The last two are for one frame."""
MOST_SHUNNED = 8
TOP, OLDEST = range(2)

RADIO = np.dtype(
    [
        ("stamp", np.int64),
        ("stamp_rest", np.int64),
        ("heard_frame", np.int64),  # of the last packet that it read
        ("heard_epoch", np.int64),
        ("shunned_count", np.int64),
        ("stamp_frame", np.int64),  # of the last new stamp, or the last shunning
        ("newest_flood", np.int64),  # its address plus 1
        ("live", np.bool_),
        ("stamp_unsent", np.bool_),
        ("stamp_just_sent", np.bool_),
        ("layers", np.uint8),  # that it passes on
        ("packets", np.uint8),  # sent, modulo 256
        ("boot", np.uint8),
        ("time_event", np.uint16),  # `TIMED`, `UNTIMED` or 0
        ("notes", np.int32),  # waiting, in all queues
        ("yielded", np.int32),  # slots that notes have taken from the video which still waits
        ("yielded_frame", np.int64),  # in which they last took one
        ("base_run", np.int64),  # stream slots in a row that the base layer has wanted
        ("facts", np.int32),  # held
        ("fact_rank", np.int32),  # none of those has a higher
        ("fact_frame", np.int64),  # or an earlier
        ("sibling", np.int32),  # how far on the relay's next row is, in a ring
        ("sent_frame", np.int64),
        ("order", ORDER),  # moved on at each frame
        ("queues", np.int16, (VIDEO, 2)),  # the head's place, and the length
        ("looked_frame", np.int64),  # in which it last looked for holes
        ("lacking_frame", np.int64),  # and last had one
        ("listed_frame", np.int64),  # for which `Radios.repairs` holds
        ("owes", np.bool_),
        ("repair_count", np.int16),
        ("next_repair", np.int16),
        ("last_slots", np.int64, FORWARD_SLOTS),  # of its last packets with video, and what they covered
        ("last_places", np.int32, (FORWARD_SLOTS, MOST_COVERED)),
        ("piece_frame", np.int64),  # in which it last named the next piece of a flood
        ("child_links", np.int32, MOST_CHILDREN),  # by their bits in `Radios.repairs`
        ("flood_serials", np.int64, FLOODS),
        ("flooded", np.uint8, (FLOODS, FLOOD_POSITIONS // 8)),
        ("floods_kept", np.int64, KEPT_FLOODS),  # a ring of their addresses, each plus 1
        ("flood_place", np.int32),  # of the oldest in that
        ("flood_slot", np.int64),  # in which it last sent one
        ("recent_facts", np.uint32, RECENT_FACTS),  # hashes
        ("asked_hop", np.int64),  # which has acknowledged none of so many packets since that frame
        ("asked_packets", np.int64),
        ("asked_frame", np.int64),
        ("shunned", np.uint16, MOST_SHUNNED),
        ("far", np.int32),  # an outlet's neighbour, plus `ACROSS`, or 0 on the air
        ("delay_frames", np.int32),  # that its link is said to take
        ("link_bytes", np.int64),  # that its link is said to carry in a frame
        ("frame_bytes", np.int64),  # that its order allows of those
        ("credit_bytes", np.int64),
        ("is_padded", np.bool_),
        ("copied_seq", np.int64),  # of the base layer, as padding
        ("has_trip", np.bool_),  # What follows is an outlet's measure of its link (`transit`).
        ("far_boot", np.uint8),  # of the newest packet that it has heard
        ("far_slot", np.int64),
        ("arrival_ticks", np.int64),
        ("late_ticks", np.int64),  # by the two ends' clocks
        ("unqueued_ticks", np.int64),  # the same, had there been no queue
        ("hold_ticks", np.int32),  # since that packet came
        ("echo", np.int32),
        ("trip_ticks", np.int32),
        ("least_trip_ticks", np.int32),
        ("unqueued_trip_ticks", np.int32),
        ("echo_ticks", np.int64),  # when it last heard one
        ("heard_bytes", np.uint32),
    ],
    align=True,
)
"""What every reception needs comes first, so that it shares a few cache lines."""
_FITTED = ["time_event", "sibling", "far", "delay_frames", "link_bytes"]
"""These follow from the mesh, and outlast a reboot."""

VIDEO_PACKET = np.dtype(
    [
        ("seq", np.int64),
        ("true_seq", np.int64),  # before any splice
        ("born", np.int64),
        ("size", np.int32),
        ("layer", np.int16),
        ("keyframe", np.bool_),
    ],
    align=True,
)

SPLICE = np.dtype(
    [
        ("top", np.int64),  # the true seq after the newest, or 0
        ("first", np.int64),  # the true seq after the latest jump
        ("shift", np.int64),  # by which true seqs are greater from there on
        ("shift_before", np.int64),
        ("born", np.int64),  # the newest date that a lone radio has read, though that be in its future
    ]
)

TRACK = np.dtype(
    [
        ("top", np.int64),  # the seq after the newest, or 0
        ("top_born", np.int64),
        ("top_sent_frame", np.int64),
        ("wanted", np.int64),  # no hole lies below
        ("next", np.int64),  # nothing below waits to be passed on
        ("waiting", np.int64),
        ("shift", np.int64),  # by which its newest's true seq is greater
        ("top_before", np.int64),  # that last changed
        ("start", np.int64),  # where it last began afresh
        ("skipped", np.int64),  # nothing below is passed on or resent
        ("said_frame", np.int64),  # in which it last began to say what it lacks
        ("said_to", np.int64),  # or 0 if it got to the end
    ]
)

CHILD = np.dtype(
    [
        ("first", np.int64),
        ("end", np.int64),
        ("frame", np.int64),
        ("need", np.uint8),
        ("owed", np.bool_),
        ("retries", np.uint8),
    ],
    align=True,
)

REPAIR = np.dtype([("rank", np.int64), ("lacked_by", np.int64), ("place", np.int64)])

HELD_FACT = np.dtype(
    [
        ("due_frame", np.int64),
        ("frame", np.int64),  # of which the fact itself has only the low bits
        ("subject", np.uint32),
        ("hop", np.uint16),  # to which it was last sent, in this packet and at this place among its notes
        ("packet", np.uint8),
        ("place", np.uint8),
        ("tries", np.uint8),
        ("rank", np.uint8),
        ("size", np.uint8),
        ("item", np.uint8, ITEM_BYTES + MAX_FACT_BYTES),
    ],
    align=True,
)

PACKET = np.dtype(
    [
        ("start_ns", np.int64),  # true, from the start of the frame being played
        ("frame", np.int64),  # true
        ("collided", np.bool_),
        ("contested", np.bool_),  # from another district
        ("deferred", np.bool_),  # even for its own district's hearers
        ("overtaken", np.bool_),  # on backhaul, by a later one
        ("size", np.int32),  # on backhaul
        ("relay", np.int32),
        ("slot", np.int32),
        ("layer", np.int32),
        ("backhaul", np.int32),  # 0 on the air; the emulator numbers the other ways from 1
        ("nominal_ns", np.int64),
        ("clock_ns", np.int64),  # the sender's bare oscillator, or on backhaul its echo
        ("order", ORDER),  # as it stood; the header's fields come from here
        ("count", np.uint8),
        ("boot", np.uint8),
        ("stamped", np.bool_),
        ("stamp", np.int64),  # 0 for none
        ("stamp_rest", np.int64),
        ("cover_count", np.int32),  # 0 without video, and over 1 in an XOR
        ("covers", np.int64, MOST_COVERED),  # places
        ("seqs", np.int64, MOST_COVERED),
        ("next_serial", np.int64),  # of the first piece of a flood that it lacks, or -1 if it does not say
        ("next_position", np.int64),
        ("note_count", np.int32),
        ("notes", np.int64, MOST_NOTES),  # What follows is for the sender alone, and crosses no border.
        ("repair_count", np.int32),  # which repairs these are, and for which children
        ("repairs", np.int64, MOST_COVERED),
        ("served", np.int64, MOST_COVERED),
    ],
    align=True,
)


class Radios(NamedTuple):
    slot_bytes: int
    payload_bytes: int
    layer_count: int
    base_slots: int
    delay_frames: int
    patient_frames: int
    """The delay, or the usual one if that is longer."""
    picture_frames: int
    outlet_count: int
    numbers: NDArray[np.int64]
    """By relay."""
    rows: NDArray[np.int64]
    """By number, with -1 for one that is elsewhere."""
    each: NDArray[np.void]
    slots: NDArray[np.void]
    """By relay: its order's stream slots."""
    facts: NDArray[np.void]
    """By relay: those that it holds, oldest first."""
    queues: NDArray[np.int64]
    """By place, route and relay."""
    store: Octets
    span: NDArray[np.int64]
    """The next address, and the oldest that is good."""
    first_place: NDArray[np.int64]
    """By layer. Each has a power of two."""
    splices: NDArray[np.void]
    """By layer."""
    video: NDArray[np.void]
    payloads: Octets
    """Both by place."""
    has: NDArray[np.int64]
    unsent: NDArray[np.int64]
    """By word and relay, a bit for each place: what it holds, and has still to pass on."""
    tracks: NDArray[np.void]
    """By relay and layer."""
    first_link: NDArray[np.int64]
    children: NDArray[np.void]
    """By link and layer: the seqs of which a neighbour has spoken."""
    lacked: NDArray[np.int64]
    owed: NDArray[np.int64]
    """By link and word, a bit for each of those: what it lacked, and what of that has not been resent."""
    repairs: NDArray[np.void]
    """By relay. Scratch for one frame."""


_WHOLE = "each", "span", "splices", "video", "payloads", "has", "unsent", "tracks"
_BY_LINK = "children", "lacked", "owed"


def new_radios(mesh: Mesh, delay_s: float, numbers: NDArray[np.int64] | None = None) -> Radios:
    """Of all the mesh's relays, or of those with these numbers. Their links to the rest are kept too."""
    numbers = np.arange(len(mesh.relays)) if numbers is None else numbers
    degrees = np.diff(mesh.adjacency.indptr)[numbers]
    outlets = [(n, each) for n in numbers.tolist() for each in mesh.backhaul_at.get(n, {}).values()]
    return radios_for(mesh.radio, mesh.layers, delay_s, numbers, degrees, len(mesh.relays), outlets)


def radios_for(
    radio: Radio,
    ladder: Sequence[Layer],
    delay_s: float,
    numbers: NDArray[np.int64],
    degrees: Any,
    city: int,
    outlets: Sequence[tuple[int, Backhaul]] = (),
) -> Radios:
    """Each has so many links on the air, in a `city` of so many relays. An outlet is a number and a link."""
    rows, store_bytes = np.full(city, -1, np.int64), LEAST_STORE_BYTES + len(numbers) * STORE_BYTES_PER_RELAY
    rows[numbers] = np.arange(len(numbers))
    numbers = np.append(numbers, np.array([number for number, _ in outlets], np.int64))
    first_link = np.cumsum([0, *degrees, *[1] * len(outlets)], dtype=np.int64)
    relays, layers, links, each = len(numbers), len(ladder), first_link[-1], np.zeros(len(numbers), RADIO)
    for row, (number, link) in enumerate(outlets, relays - len(outlets)):
        own = rows[number]
        each["far"][row], each["link_bytes"][row] = (
            sum(link.ends) - number + ACROSS,
            radio.frame_bytes(link.mbps),
        )
        each["delay_frames"][row] = link.delay_frames(radio.frame_ms)
        each["sibling"][[row, own]] = own + each["sibling"][own] - row, row - own
        each["time_event"][own] = TIMED if degrees[own] else UNTIMED
    kept = (radio.frames(delay_s + KEPT_S) * layer.slots + WORD for layer in ladder)
    first_place = np.cumsum([0, 0, *(1 << min(count.bit_length(), SEQ_BITS - 1) for count in kept)])
    places = int(first_place[-1])
    video = np.zeros(places, VIDEO_PACKET)
    video["seq"] = -1
    return Radios(
        radio.slot_bytes,
        radio.payload_bytes,
        layers,
        ladder[0].slots,
        radio.frames(delay_s),
        radio.frames(max(delay_s, DELAY_S)),
        radio.frames(1 / PICTURES_PER_S) // 2,
        len(outlets),
        numbers,
        rows,
        each,
        np.zeros((relays, radio.slots), SLOT),
        np.zeros((relays, MOST_FACTS), HELD_FACT),
        np.zeros((QUEUE_PLACES, VIDEO, relays), np.int64),
        np.zeros(store_bytes, np.uint8),
        np.zeros(2, np.int64),
        first_place,
        np.zeros(layers + 1, SPLICE),
        video,
        np.zeros(places * radio.payload_bytes, np.uint8),
        np.zeros((places // WORD, relays), np.int64),
        np.zeros((places // WORD, relays), np.int64),
        np.zeros((relays, layers + 1), TRACK),
        first_link,
        np.zeros((links, layers + 1), CHILD),
        np.zeros((links, places // WORD), np.int64),
        np.zeros((links, places // WORD), np.int64),
        np.zeros((relays, MOST_REPAIRS), REPAIR),
    )


def rows_of(radios: Radios, relay: int) -> list[int]:
    """Returns a relay's own row, and then those of its outlets."""
    rows = [relay]
    while (row := rows[-1] + int(radios.each["sibling"][rows[-1]])) != relay:
        rows.append(row)
    return rows


def refit(radios: Radios, fitted: NDArray[np.void]) -> None:
    """Gives the radios back what follows from their mesh, from a copy of `each` as it was made."""
    radios.each[_FITTED] = fitted[_FITTED]


def join_outlet(radios: Radios, row: int) -> None:
    """A running relay has gained this outlet, which begins with the video that the relay holds."""
    own = radios.rows[radios.numbers[row]]
    _clear(radios, row)
    radios.has[:, row], radios.tracks[row] = radios.has[:, own], radios.tracks[own]
    radios.tracks["waiting"][row] = 0
    for name in ("boot", "stamp", "stamp_rest", "heard_frame"):
        radios.each[name][row] = radios.each[name][own]
    radios.each["order"]["next_hop"][row] = NOBODY


def power_on(radios: Radios, relay: int) -> None:
    for row in rows_of(radios, relay):
        _clear(radios, row)


def _clear(radios: Radios, relay: int) -> None:
    boot, fitted = (int(radios.each["boot"][relay]) + 1) % BOOTS, radios.each[_FITTED][relay].item()
    radios.each[relay] = np.zeros((), RADIO)
    radios.each["boot"][relay], radios.each[_FITTED][relay] = boot, fitted
    for never in ("sent_frame", "looked_frame", "lacking_frame", "listed_frame"):
        radios.each[never][relay] = -1
    radios.has[:, relay] = radios.unsent[:, relay] = 0
    radios.tracks[relay] = np.zeros((), TRACK)
    radios.children[radios.first_link[relay] : radios.first_link[relay + 1]] = np.zeros((), CHILD)


def expire_notes(radios: Radios, addresses: NDArray[np.int64], frame: int) -> None:
    """Call at the start of every frame. `addresses` is a ring of the first of each in the last `KEPT_S`."""
    span, place = radios.span, frame % len(addresses)
    span[OLDEST] = max(span[OLDEST], addresses[place])
    addresses[place] = span[TOP]


def state_of(radios: Radios) -> dict[str, NDArray[Any]]:
    """All that matters of the radios, without the parts that are empty or stale."""
    span, asking = radios.span, np.flatnonzero(radios.children["end"].any(axis=1))
    return {
        **{name: getattr(radios, name) for name in _WHOLE},
        **{name: getattr(radios, name)[asking] for name in _BY_LINK},
        "asking": asking,
        "slots": radios.slots[:, : radios.each["order"]["slot_count"].max()],
        "facts": radios.facts[_held(radios)],
        "queued": radios.queues[_queued(radios)],
        "store": np.roll(radios.store, -(span[OLDEST] % len(radios.store)))[: span[TOP] - span[OLDEST]],
    }


def restore(radios: Radios, state: Mapping[str, NDArray[Any]]) -> None:
    slots, store = state["slots"], state["store"]
    for name in _WHOLE:
        getattr(radios, name)[:] = state[name]
    radios.children[:] = np.zeros((), CHILD)
    for name in _BY_LINK:
        getattr(radios, name)[state["asking"]] = state[name]
    radios.slots[:, : slots.shape[1]], radios.queues[_queued(radios)] = slots, state["queued"]
    radios.facts[_held(radios)], radios.store[: len(store)] = state["facts"], store
    radios.store[:] = np.roll(radios.store, radios.span[OLDEST] % len(radios.store))


def _held(radios: Radios) -> NDArray[np.bool_]:
    return np.arange(MOST_FACTS) < radios.each["facts"][:, None]


def _queued(radios: Radios) -> tuple[NDArray[np.int64], ...]:
    """An index into `queues` of every entry that waits."""
    heads, lengths = np.moveaxis(radios.each["queues"].astype(np.int64), 2, 0)
    owners = np.repeat(np.arange(lengths.size), lengths.ravel())
    behind = np.arange(len(owners)) - np.searchsorted(owners, owners)
    relays, queues = np.divmod(owners, lengths.shape[1])
    return (heads[relays, queues] + behind) % len(radios.queues), queues, relays


@native_unsigned
def next_row(radios: Radios, row: int) -> int:
    """Returns the same relay's next row. They form a ring, which has only one if it has no backhaul."""
    return wide(row + radios.each[row]["sibling"])


@native_unsigned
def has_links(radios: Radios, row: int) -> bool:
    return bool(radios.first_link[row + 1] > radios.first_link[row])


@native_unsigned
def store_item(radios: Radios, data: Octets) -> int:
    """Returns its address."""
    address = _reserve(radios, len(data))
    copy(radios.store, address % len(radios.store), data, 0, len(data))
    return address


@native_unsigned
def new_item(radios: Radios, route: int, kind: int, target: int, size: int) -> int:
    """Returns the address of a note of the radio's own, whose body is still to be written."""
    address = _reserve(radios, ITEM_BYTES + size)
    item = item_at(radios.store, address)
    item["route"], item["kind"], item["target"], item["size"] = route, kind, target, size
    return address


@native_unsigned
def _reserve(radios: Radios, size: int) -> int:
    span, room = radios.span, len(radios.store)
    if span[TOP] % room + size > room:
        span[TOP] += room - span[TOP] % room
    address = span[TOP]
    span[TOP] += size
    span[OLDEST] = max(span[OLDEST], span[TOP] - room)
    return int(address)


@native_unsigned
def item_at(store: Octets, address: int) -> np.void:
    return record_at(store, address % len(store), ITEM)


@native_unsigned
def slot_number(radios: Radios, packet: np.void) -> int:
    """Counted from frame 0."""
    return wide(packet["frame"] * radios.slots.shape[1] + packet["slot"])


@native_unsigned
def push(
    queues: NDArray[np.int64], radio: np.void, relay: int, queue: int, address: int, copies: int
) -> None:
    """A queue that is full loses its oldest, and one that is long makes no copies."""
    copies = copies if radio["queues"][queue, 1] < FEW_NOTES else 1
    if radio["queues"][queue, 1] == len(queues):
        pop(queues, radio, queue)
    place = (radio["queues"][queue, 0] + radio["queues"][queue, 1]) & (len(queues) - 1)
    queues[place, queue, relay] = address << COPY_BITS | min(max(copies, 1), MOST_COPIES) - 1
    radio["queues"][queue, 1] += 1
    radio["notes"] += 1


@native_unsigned
def pop(queues: NDArray[np.int64], radio: np.void, queue: int) -> None:
    state = radio["queues"]
    state[queue, 1] -= 1
    state[queue, 0] = (state[queue, 0] + 1) & (len(queues) - 1) if state[queue, 1] else 0
    radio["notes"] -= 1


@native_unsigned
def peek(queues: NDArray[np.int64], radio: np.void, relay: int, queue: int, oldest: int) -> int:
    """The first entry whose address is still good, or -1. Those before it are dropped."""
    while radio["queues"][queue, 1]:
        entry = queues[radio["queues"][queue, 0], queue, relay]
        if entry >> COPY_BITS >= oldest:
            return int(entry)
        pop(queues, radio, queue)
    return -1
