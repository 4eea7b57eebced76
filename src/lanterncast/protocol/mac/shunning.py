"""A neighbour that is heard but does not hear: its link counts as cut both ways.

Facts climb against the stamps, so stamps must come only over links that also lead back. A radio therefore
takes none from a next hop that has long acknowledged nothing, and the routes then mend as after a cut.

Invariant: that never holds back news of an epoch, a sender's stamps from its feeder, or any stamp for over
`ALONE_FRAMES`.
"""

import numpy as np

from lanterncast.protocol.mac.fields import wide
from lanterncast.protocol.mac.filters import take_stamp
from lanterncast.protocol.mac.state import MOST_SHUNNED
from lanterncast.protocol.mac.transit import trip_frames
from lanterncast.system.native import native_unsigned

DEAF_PACKETS, DEAF_FRAMES = 6, 64
"""Both must pass unanswered, so that neither a usable link's loss nor a burst explains it."""
ALONE_FRAMES = 12
"""If nobody else brings a stamp for so long, all are forgiven."""


@native_unsigned
def note_asked(radio: np.void, frame: int) -> None:
    """Call as facts go to the next hop."""
    hop = radio["order"]["next_hop"]
    if hop != radio["asked_hop"] or not radio["asked_packets"]:
        radio["asked_hop"], radio["asked_packets"], radio["asked_frame"] = hop, 0, frame
    radio["asked_packets"] += 1
    waited_frames = frame - radio["asked_frame"] - trip_frames(radio)
    if radio["asked_packets"] > DEAF_PACKETS and waited_frames >= DEAF_FRAMES:
        radio["shunned"][radio["shunned_count"] % MOST_SHUNNED] = hop
        radio["shunned_count"] += 1
        radio["asked_packets"], radio["stamp_frame"] = 0, frame


@native_unsigned
def is_unanswered(radio: np.void) -> bool:
    """Whether its next hop on the air is halfway to being shunned."""
    is_long = radio["heard_frame"] - radio["asked_frame"] >= DEAF_FRAMES // 2
    is_same = radio["asked_hop"] == radio["order"]["next_hop"] and not radio["far"]
    return bool(radio["asked_packets"] > DEAF_PACKETS // 2 and is_long and is_same)


@native_unsigned
def note_answered(radio: np.void, sender: int) -> None:
    if sender == radio["asked_hop"]:
        radio["asked_packets"] = 0
    if is_shunned(radio, sender):
        radio["shunned_count"] = 0


@native_unsigned
def hear_stamp(radio: np.void, packet: np.void) -> bool:
    """Says whether the packet has brought a new one."""
    if is_shunned(radio, wide(packet["relay"])) and packet["stamp"] >> 32 == radio["stamp"] >> 32:
        if packet["frame"] - radio["stamp_frame"] >= ALONE_FRAMES:
            radio["shunned_count"] = 0
        elif not (radio["layers"] and radio["order"]["feeders"][0] == packet["relay"]):
            return False
    is_new = take_stamp(radio, packet["stamp"], packet["stamp_rest"])
    if is_new:
        radio["stamp_frame"] = packet["frame"]
    return is_new


@native_unsigned
def is_shunned(radio: np.void, sender: int) -> bool:
    found = False
    for place in range(min(radio["shunned_count"], MOST_SHUNNED)):
        found |= radio["shunned"][place] == sender
    return found
