"""The compiled loop that delivers each transmission, coded ones included.

A coded packet is one equation in the packets of its block. A listener is credited with a packet as soon as
the best possible code could give it: when some of the equations that it has heard involve only as many of
its holes as there are of them. No real code does better, so an honest relay is never accused, and no
equation is counted for two holes.

Each listener's equations are kept as elimination would leave them: at most one begins at each hole, and
only its length matters. A hole is solved when its equation reaches no other hole.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.audit.pictures import SEQ_BITS
from lanterncast.audit.spans import FOREVER
from lanterncast.audit.tables import Ints
from lanterncast.system.native import native, native_borrowing

MAX_BLOCK = 64
FORWARD_SLOTS = 2
"""What is heard in slot s may be sent from slot s + 2."""
THINK_FRAMES = 2

Frames = NDArray[np.int32]
Lengths = NDArray[np.int8]
Tables = tuple[Frames, NDArray[np.int16], Lengths]
"""`Holdings` as compiled code takes them."""


class Holdings(NamedTuple):
    """Tables with a line for each packet, in order, and a column for each relay."""

    heard: Frames
    """The frame in which it was first heard or could be decoded, or FOREVER."""
    wait: NDArray[np.int16]
    """Slots from the start of that frame until it may be sent on. Negative if decoding came first."""
    equation: Lengths
    """At a hole, the number of packets spanned by the equation that begins there, or 0."""

    @staticmethod
    def empty(packets: int, relays: int) -> "Holdings":
        shape = (packets, relays)
        return Holdings(
            np.full(shape, FOREVER, np.int32), np.zeros(shape, np.int16), np.zeros(shape, np.int8)
        )


HAD, UNHEARD, TOO_SOON = range(3)


@native
def deliver(
    sent: tuple[Ints, Ints, Ints, Ints, Ints, Ints, Ints],
    lost: tuple[Ints, Ints],
    links: tuple[Ints, Ints, NDArray[np.bool_]],
    holdings: Tables,
    keys: Ints,
    open_until: Ints,
    slots: int,
) -> NDArray[np.int8]:
    """Returns, for each transmission, whether its sender had all that it covers, and for long enough.

    `first` is -1 for a plain packet, and otherwise the first packet of the block that ends with `last`.
    `open_until` has, by layer and relay, the newest key that an equation has reached.
    """
    frame, slot, relay, first, last, sending, losses = sent
    lost_sending, lost_relay = lost
    starts, receivers, is_open = links
    heard, wait, equation = holdings
    verdicts = np.full(len(frame), HAD, np.int8)
    deaf_to = np.full(heard.shape[1], -1)
    for row in range(len(frame)):
        sender, packet, now = relay[row], last[row], frame[row]
        key, ready = keys[packet], slot[row] + FORWARD_SLOTS
        layer = key >> SEQ_BITS
        for held in range(packet if first[row] < 0 else first[row], packet + 1):
            if heard[held, sender] == FOREVER:
                verdicts[row] = UNHEARD
                break
            since = now - heard[held, sender]
            if since < THINK_FRAMES and since * slots + slot[row] < abs(wait[held, sender]):
                verdicts[row] = TOO_SOON
        loss = losses[row]
        while loss < len(lost_sending) and lost_sending[loss] == sending[row]:
            deaf_to[lost_relay[loss]] = row
            loss += 1
        for entry in range(starts[sender], starts[sender + 1]):
            listener = receivers[entry]
            if not is_open[entry] or deaf_to[listener] == row:
                continue
            if first[row] >= 0:
                changed = _add_equation(heard, equation, listener, first[row], packet)
                if changed >= 0:
                    open_until[layer, listener] = max(open_until[layer, listener], key)
                    _solve(holdings, listener, first[row], changed, now, slots)
            elif heard[packet, listener] == FOREVER:
                heard[packet, listener], wait[packet, listener] = now, ready
                if key <= open_until[layer, listener]:
                    end = packet + int(equation[packet, listener]) - 1
                    equation[packet, listener] = 0
                    changed = _add_equation(heard, equation, listener, packet + 1, end)
                    _solve(holdings, listener, packet, max(changed, packet), now, slots)
            elif key <= open_until[layer, listener] and wait[packet, listener] < 0:
                sooner = (now - heard[packet, listener]) * slots + ready
                wait[packet, listener] = max(wait[packet, listener], -sooner)
    return verdicts


@native_borrowing
def _add_equation(heard: Frames, equation: Lengths, relay: int, first: int, last: int) -> int:
    """Returns the last hole whose equation changed, or -1.

    Of two equations that begin at one hole, the shorter stays and the longer moves on to the next.
    """
    changed, packet = -1, first
    while packet <= last:
        if heard[packet, relay] == FOREVER:
            length, other = last - packet + 1, int(equation[packet, relay])
            if other == 0:
                equation[packet, relay] = length
                return packet
            if length < other:
                equation[packet, relay] = length
                last, changed = packet + other - 1, packet
        packet += 1
    return changed


@native_borrowing
def _solve(holdings: Tables, relay: int, lowest: int, highest: int, frame: int, slots: int) -> None:
    """Fills every hole that can be filled after changes between these packets. None later can be."""
    heard, wait, equation = holdings
    next_hole, packet = highest + 1, highest
    while next_hole < min(highest + MAX_BLOCK, len(heard)) and heard[next_hole, relay] < FOREVER:
        next_hole += 1
    while packet >= 0 and packet > lowest - MAX_BLOCK and next_hole >= lowest:
        if heard[packet, relay] == FOREVER:
            if 0 < equation[packet, relay] <= next_hole - packet:
                heard[packet, relay], wait[packet, relay] = frame, -THINK_FRAMES * slots
                equation[packet, relay], lowest = 0, min(lowest, packet)
            else:
                next_hole = packet
        packet -= 1
