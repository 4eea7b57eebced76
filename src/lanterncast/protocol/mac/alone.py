"""The compiled side of `one_radio`: one call for each thing that it does with a frame or a packet.

These are `linked` entries, so a relay on a roof runs them without loading a compiler.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import ACROSS
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.protocol.mac import codec, orders
from lanterncast.protocol.mac.fields import ITEM, ITEM_BYTES, Octets, nearest, record_at, wide
from lanterncast.protocol.mac.hearing import RECEPTION, hear
from lanterncast.protocol.mac.inboxes import Inboxes, list_wakes, new_inboxes, note_naps, write_inboxes
from lanterncast.protocol.mac.layout import SEQ_BITS, TAG_BYTES
from lanterncast.protocol.mac.outlets import fill_outlet
from lanterncast.protocol.mac.sending import fill_packet
from lanterncast.protocol.mac.state import PACKET, Radios, radios_for
from lanterncast.protocol.mac.transit import TICKS, note_arrival, proven_delay_ticks
from lanterncast.protocol.mac.xors import take_video
from lanterncast.system.native import native_borrowing

FRAME, AHEAD_NS, IS_TIMED = range(3)
"""The places in `Kit.time`: the present frame; how far the local clock is ahead of true time; and whether it
has the time."""


class Kit(NamedTuple):
    radios: Radios
    inboxes: Inboxes
    time: NDArray[np.int64]
    heading: NDArray[np.int64]
    """The `Heading` of the packet that was last written or read."""
    out: Octets
    """The bytes of the packet that was last written. What follows is scratch."""
    packets: NDArray[np.void]
    """The one in hand, and a blank one."""
    payloads: NDArray[np.void]
    receptions: NDArray[np.void]
    room: Octets
    numbers: NDArray[np.int64]


def new_kit(radios: Radios, radio: Radio) -> Kit:
    return Kit(
        radios,
        new_inboxes(radios, radio.frame_ns, np.array([0])),
        np.zeros(IS_TIMED + 1, np.int64),
        np.zeros(4, np.int64),
        np.zeros(radio.slot_bytes, np.uint8),
        np.zeros(2, PACKET),
        np.zeros(1, codec.PAYLOAD),
        np.zeros(1, RECEPTION),
        np.zeros(ITEM_BYTES + radio.payload_bytes, np.uint8),
        np.zeros(3, np.int64),
    )


def example() -> Kit:
    return new_kit(radios_for(Radio(), DEFAULT_LAYERS, 0, np.array([0]), [1], 1), Radio())


@native_borrowing
def is_sound(kit: Kit, data: Octets) -> bool:
    """Whether an order is."""
    return orders.is_sound(kit.radios, data)


@native_borrowing
def take_naps(kit: Kit, data: Octets, frame: int) -> None:
    note_naps(kit.radios, kit.inboxes, data, frame)


@native_borrowing
def take_batch(kit: Kit, data: Octets) -> None:
    orders.take_batch(kit.radios, data, kit.time[FRAME])


@native_borrowing
def take_from_cable(kit: Kit, data: Octets) -> None:
    """Takes an item of video, from an order that is sound."""
    item, names = record_at(data, 0, ITEM), kit.numbers[:1]
    names[0] = wide(item["kind"]) << SEQ_BITS | item["target"] % (1 << SEQ_BITS)
    take_video(kit.radios, wide(0), names, wide(item["size"]), data[ITEM_BYTES:], kit.time[FRAME], kit.room)


@native_borrowing
def inbox_room(kit: Kit) -> int:
    """Returns the most bytes that this frame's inbox can take, or 0 if the relay sleeps on."""
    return list_wakes(kit.radios, kit.inboxes, kit.time[FRAME], kit.time[FRAME] + 1, kit.numbers[:1])[1]


@native_borrowing
def write_inbox(kit: Kit, data: Octets, local_ns: int) -> int:
    """Returns its size."""
    woken, clocks, ends = kit.numbers[:1], kit.numbers[1:2], kit.numbers[2:]
    woken[0], clocks[0] = 0, local_ns
    write_inboxes(kit.radios, kit.inboxes, woken, clocks, kit.time[FRAME], wide(1), data, ends)
    return wide(ends[0])


@native_borrowing
def write_for_slot(kit: Kit, start_ns: int, slot: int, layer: int) -> int:
    """Returns the size of the packet in `out`, or 0 if the radio stays silent."""
    packet = _blank(kit)
    packet["frame"] = nearest(wide(kit.radios.each[0]["order"]["frame"]), kit.time[FRAME])
    packet["clock_ns"], packet["slot"], packet["layer"] = start_ns, slot, layer
    return _write(kit, packet) if fill_packet(kit.radios, packet) else 0


@native_borrowing
def write_for_outlet(kit: Kit, row: int, nth: int, overhead_bytes: int) -> int:
    """The same for an outlet's next packet of this frame."""
    packet = _blank(kit)
    if not fill_outlet(kit.radios, row, kit.time[FRAME], nth, packet):
        return 0
    kit.radios.each[row]["credit_bytes"] -= overhead_bytes
    return _write(kit, packet)


@native_borrowing
def read(kit: Kit, data: Octets, is_across: int) -> int:
    """Returns the outlet that leads to the sender, or else 0, or -1 if the bytes are unsound."""
    packet, row, far = _blank(kit), 0, codec.sender_of(data) + ACROSS
    for outlet in range(len(kit.radios.each) * is_across):
        row = outlet if kit.radios.each[outlet]["far"] == far else row
    if not codec.decode(kit.radios, row, data, packet, kit.payloads[0]):
        return -1
    _note_heading(kit, packet, wide(packet["relay"]))
    return row


@native_borrowing
def hear_on_air(kit: Kit, data: Octets, link: int, arrival_ns: int) -> None:
    """Takes the packet that was just read."""
    packet, frame_ns = kit.packets[0], kit.inboxes.frame_ns
    packet["nominal_ns"] = packet["slot"] * frame_ns // kit.radios.slots.shape[1]
    kit.time[AHEAD_NS] = arrival_ns - packet["frame"] * frame_ns - packet["nominal_ns"]
    _hear(kit, data, wide(0), link, arrival_ns)


@native_borrowing
def hear_across(kit: Kit, data: Octets, row: int, arrival_ns: int) -> None:
    """The same for one from backhaul. It counts as heard as this frame began.

    As a reading of the clock it says that its frame began the link's proven delay before it came. That is
    late if anything, so time gains nothing by going to and fro.
    """
    radios, packet, time, frame_ns = kit.radios, kit.packets[0], kit.time, kit.inboxes.frame_ns
    sent_frame = wide(packet["frame"])
    if not time[IS_TIMED]:
        time[FRAME], time[AHEAD_NS], time[IS_TIMED] = sent_frame, arrival_ns - sent_frame * frame_ns, 1
    early_ns = time[FRAME] * frame_ns + time[AHEAD_NS] - arrival_ns
    packet["backhaul"], packet["size"] = 1, len(data) + TAG_BYTES
    note_arrival(radios, row, packet, time[FRAME], (early_ns * TICKS + frame_ns // 2) // frame_ns)
    sent_ns = arrival_ns - proven_delay_ticks(radios.each[row]) * frame_ns // TICKS
    _hear(kit, data, row, radios.first_link[row], sent_ns + (time[FRAME] - sent_frame) * frame_ns)


@native_borrowing
def _hear(kit: Kit, data: Octets, row: int, link: int, arrival_ns: int) -> None:
    packet, reception = kit.packets[0], kit.receptions[0]
    codec.keep_notes(kit.radios, data, packet)
    codec.keep_video(kit.radios, row, data, kit.payloads[0], packet["frame"], kit.room)
    reception["relay"], reception["link"], reception["arrival_ns"] = row, link, arrival_ns
    hear(kit.radios, kit.inboxes, packet, kit.receptions)


@native_borrowing
def _blank(kit: Kit) -> np.void:
    kit.packets[0] = kit.packets[1]
    packet: np.void = kit.packets[0]
    return packet


@native_borrowing
def _write(kit: Kit, packet: np.void) -> int:
    _note_heading(kit, packet, kit.radios.numbers[0])
    return codec.encode(kit.radios, packet, kit.radios.numbers[0], kit.out)


@native_borrowing
def _note_heading(kit: Kit, packet: np.void, sender: int) -> None:
    heading = kit.heading
    heading[0], heading[1], heading[2], heading[3] = (
        sender,
        packet["frame"],
        packet["slot"],
        packet["order"]["epoch"],
    )


ENTRIES = (
    *(is_sound, take_naps, take_batch, take_from_cable, inbox_room, write_inbox),
    *(write_for_slot, write_for_outlet, read, hear_on_air, hear_across),
)
