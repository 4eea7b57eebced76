"""How long packets take on a backhaul link, as its outlet measures it. The mesh file's delay is only a hint.

Each packet *echoes* the frame of the newest one that its sender has heard, and says how long ago that came,
as in RTCP. That gives the *round trip*, by one clock. The echo takes the header's field for the
oscillator, which only the air reads, so it costs no byte. With no echo that field is 0.

A *queue* is what has made both the round trip and this direction slowly longer. The round trip alone would
count the other direction's queue, and the one direction alone a clock that is being eased back. A sudden
step is a new route or somebody else's burst, which backing off would not cure.

Invariant: a packet is dated by its arrival, and its lease then says nothing that its sender's did not. So no
delay or clock, however wrong, makes a link seem silent or misleads anybody about an epoch.
"""

import numpy as np

from lanterncast.protocol.mac.fields import nearest, wide
from lanterncast.protocol.mac.radio import UNKNOWN_TRIP
from lanterncast.protocol.mac.state import Radios, slot_number
from lanterncast.system.native import native_unsigned

TICKS = 8
"""In a frame. All of an outlet's measurements are in these."""
LONGEST_HOLD_TICKS, HOLD_BITS = 8 * TICKS, 8
"""An older frame is not echoed. It may be from before a reboot, and so by another clock."""
STEP_TICKS = 5 * TICKS
"""No queue leaves so long a gap between two packets, unless its link is too thin for anything."""


@native_unsigned
def renew_echo(radios: Radios, radio: np.void) -> None:
    """Call once in a frame, before an outlet sends."""
    hold, far_frame = max(0, wide(radio["hold_ticks"])), radio["far_slot"] // radios.slots.shape[1]
    is_recent = radio["far_slot"] > 0 and hold < LONGEST_HOLD_TICKS
    radio["echo"] = ((far_frame & 0xFFFF) << HOLD_BITS | hold + 1) * is_recent
    radio["hold_ticks"] = min(radio["hold_ticks"] + TICKS, LONGEST_HOLD_TICKS)


@native_unsigned
def note_arrival(radios: Radios, row: int, packet: np.void, frame: int, early_ticks: int) -> None:
    """Measures a packet that came so long before `frame`, and makes it read as if sent as that began."""
    radio, order, sent_frame = radios.each[row], packet["order"], wide(packet["frame"])
    is_same_run = radio["far_slot"] > 0 and radio["far_boot"] == packet["boot"]
    packet["overtaken"] = is_same_run and slot_number(radios, packet) <= radio["far_slot"]
    radio["heard_bytes"] += packet["size"]
    if not packet["overtaken"]:
        at_ticks = frame * TICKS - early_ticks
        radio["hold_ticks"] = early_ticks
        _hear_echo(radio, wide(packet["clock_ns"]), at_ticks)
        _note_lateness(radio, at_ticks, at_ticks - sent_frame * TICKS, is_same_run)
        radio["far_slot"], radio["far_boot"] = slot_number(radios, packet), packet["boot"]
    order["lease"] = max(0, sent_frame + wide(order["lease"]) - frame) * (sent_frame <= frame)
    order["bound"] = min(trip_frames(radio) + 2, UNKNOWN_TRIP) if radio["has_trip"] else UNKNOWN_TRIP
    packet["frame"] = frame
    packet["slot"] = packet["nominal_ns"] = packet["clock_ns"] = 0


@native_unsigned
def trip_frames(radio: np.void) -> int:
    """Returns the latest round trip, or the mesh file's until there is one. It is 0 on the air."""
    if radio["has_trip"]:
        return wide((radio["trip_ticks"] + TICKS // 2) // TICKS)
    return 2 * wide(radio["delay_frames"])


@native_unsigned
def proven_delay_ticks(radio: np.void) -> int:
    """Returns the mesh file's delay, as far as the quickest round trip bears it out."""
    return min(wide(radio["delay_frames"]) * TICKS, wide(radio["least_trip_ticks"]) // 2)


@native_unsigned
def describe_transit(radio: np.void, state: np.void) -> None:
    """Fills in an `OUTLET_STATE`, but for what waits."""
    both_ticks = radio["trip_ticks"] - radio["unqueued_trip_ticks"]
    in_ticks = min(radio["late_ticks"] - radio["unqueued_ticks"], both_ticks)
    state["link_bytes"] = min(radio["link_bytes"], 0xFFFFFFFF)
    state["heard_bytes"], state["trip"] = radio["heard_bytes"], trip_frames(radio)
    state["queue_in"], state["queue_out"] = in_ticks // TICKS, (both_ticks - in_ticks) // TICKS


@native_unsigned
def _hear_echo(radio: np.void, echo: int, at_ticks: int) -> None:
    if not echo:
        return
    sent_frame, hold_ticks = nearest(echo >> HOLD_BITS, at_ticks // TICKS), echo % (1 << HOLD_BITS) - 1
    trip_ticks = max(0, at_ticks - sent_frame * TICKS - hold_ticks)
    least_ticks = unqueued_ticks = trip_ticks
    if radio["has_trip"]:
        step_ticks = max(0, trip_ticks - radio["trip_ticks"]) * (at_ticks - radio["echo_ticks"] > STEP_TICKS)
        least_ticks = min(trip_ticks, radio["least_trip_ticks"])
        unqueued_ticks = min(trip_ticks, radio["unqueued_trip_ticks"] + step_ticks)
    radio["least_trip_ticks"], radio["unqueued_trip_ticks"] = least_ticks, unqueued_ticks
    radio["trip_ticks"], radio["echo_ticks"], radio["has_trip"] = trip_ticks, at_ticks, True


@native_unsigned
def _note_lateness(radio: np.void, at_ticks: int, late_ticks: int, is_same_run: bool) -> None:
    if at_ticks - radio["arrival_ticks"] > STEP_TICKS:
        radio["unqueued_ticks"] += max(0, late_ticks - radio["late_ticks"])
    radio["unqueued_ticks"] = min(radio["unqueued_ticks"], late_ticks) if is_same_run else late_ticks
    radio["arrival_ticks"], radio["late_ticks"] = at_ticks, late_ticks
