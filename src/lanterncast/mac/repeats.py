"""Which packet a radio on lossy links sends again, unasked.

A *follower* is a neighbour that passes this radio's video on, and hearing it do so is an *echo*. Links are
symmetric, so a packet with no echo after a frame has been lost, or its echo has. Repeating it mends the loss
in about one frame, where a request takes seven, and such waits add up along a path.

Invariant: only a base packet's repeat takes a slot from new video, and only from an upper layer. A follower
counts only while it echoes over half of a layer, so one that has died or turned away wastes no slots.
"""

import numpy as np

from lanterncast.mac.fields import wide
from lanterncast.mac.pool import lag_frames
from lanterncast.mac.radio import FOLLOWER_BITS, MOST_FOLLOWERS
from lanterncast.mac.state import OLDEST, RECENT_PACKETS, Radios, item_at, slot_number
from lanterncast.model.plan import FORWARD_SLOTS
from lanterncast.system.native import native_borrowing

REPEAT_FRAMES = 5
"""A listener that missed a packet longer ago than this has asked for it."""
LEAST_CREDIT, MOST_CREDIT = 3, 15
"""A packet takes one from its follower's credit, and an echo gives two."""


@native_borrowing
def note_sent(radios: Radios, radio: np.void, packet: np.void, address: int) -> None:
    order, item = radio["order"], item_at(radios.store, address)
    if order["flood_copies"] <= 1 or item["covers"]:
        return
    radio["sent_place"] = (radio["sent_place"] + 1) % RECENT_PACKETS
    sent = radios.recent[packet["relay"], radio["sent_place"]]
    sent["address"], sent["layer"], sent["seq"] = address, item["kind"], item["target"]
    sent["first_sent"] = sent["last_sent"] = slot_number(radios, packet)
    sent["lag"], sent["copies"], sent["awaited"] = lag_frames(radios, radio, address), 1, 0
    for follower in range(MOST_FOLLOWERS):
        if order["followed"] >> FOLLOWER_BITS * follower + item["kind"] & 1:
            sent["awaited"] |= 1 << follower
            radio["credit"][item["kind"], follower] = max(radio["credit"][item["kind"], follower] - 1, 0)


@native_borrowing
def hear_echo(radios: Radios, relay: int, sender: int, layer: int, seq: int) -> None:
    """Call for a packet that the radio has had before."""
    order, credit = radios.each[relay]["order"], radios.each[relay]["credit"]
    for follower in range(MOST_FOLLOWERS if order["followed"] else 0):
        if order["followers"] >> FOLLOWER_BITS * follower & (1 << FOLLOWER_BITS) - 1 == sender:
            for sent in radios.recent[relay]:
                if sent["seq"] == seq and sent["layer"] == layer and sent["awaited"] >> follower & 1:
                    sent["awaited"] &= ~(1 << follower)
                    credit[layer, follower] = min(credit[layer, follower] + 2, MOST_CREDIT)


@native_borrowing
def repeat(radios: Radios, radio: np.void, packet: np.void, others_wait: bool, top: int) -> int:
    """The address of the packet that is most worth another copy, in the layers up to `top`, or -1.

    Those with no echo come first, and then those that lag most. If a second copy has no echo either, it is
    likely that only the first one's echo was lost, so a third does not go ahead of others.
    """
    best, most, most_copies = -1, (0.0, 0.0), radio["order"]["flood_copies"]
    recent, now, frame_slots = (
        radios.recent[packet["relay"]],
        slot_number(radios, packet),
        radios.slots.shape[1],
    )
    for back in range(RECENT_PACKETS if most_copies > 1 else 0):
        place = (radio["sent_place"] - back) % RECENT_PACKETS
        sent, copies = recent[place], wide(recent[place]["copies"])
        if not copies or now - sent["first_sent"] > REPEAT_FRAMES * frame_slots:
            break
        if sent["layer"] > top:
            continue
        unechoed = now - sent["last_sent"] >= frame_slots + FORWARD_SLOTS and _is_awaited(radio, sent)
        if copies >= (1 + unechoed if others_wait else most_copies + unechoed):
            continue
        worth = unechoed / copies, float(sent["lag"]) / copies**2
        if worth > most and radio["layer_slots"][sent["layer"]] and sent["address"] >= radios.span[OLDEST]:
            best, most = place, worth
    if best < 0:
        return -1
    recent[best]["copies"] += 1
    recent[best]["last_sent"] = now
    return wide(recent[best]["address"])


@native_borrowing
def _is_awaited(radio: np.void, sent: np.void) -> bool:
    for follower in range(MOST_FOLLOWERS if sent["awaited"] else 0):
        if sent["awaited"] >> follower & 1 and radio["credit"][sent["layer"], follower] >= LEAST_CREDIT:
            return True
    return False
