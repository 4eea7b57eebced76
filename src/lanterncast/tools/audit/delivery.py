"""The compiled loop that delivers each transmission, coded ones included.

An XOR gives a listener the one packet of it that the listener lacks, at once. It gives nothing to one that
lacks more, then or later, since a radio does not keep it.

A code over a block is one equation in the packets of that block. A listener is credited with a packet as
soon as the best possible code could give it: when some of the equations that it has heard involve only as
many of its holes as there are of them. No real code does better, so an honest relay is never accused, and no
equation is counted for two holes.

Each listener's equations are kept as elimination would leave them: at most one begins at each hole, and
only its length matters. A hole is solved when its equation reaches no other hole.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.record.tables import COVER_LAYERS
from lanterncast.system.native import native, native_borrowing
from lanterncast.tools.audit.pictures import SEQ_BITS
from lanterncast.tools.audit.spans import FOREVER
from lanterncast.tools.audit.tables import Ints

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

    def moved(self, lines: Ints, to: Ints, packets: int) -> "Holdings":
        """For so many packets, with these lines in their new places. Nobody has heard the others.

        It uses these tables up, since fresh memory costs more than the moving. The lines keep their order.
        So if those that move back go first to last, and the rest last to first, none is overwritten.
        """
        unheard, tables = np.setdiff1d(np.arange(packets), to), []
        cuts = (np.flatnonzero((np.diff(lines) != 1) | (np.diff(to) != 1)) + 1).tolist()
        runs = [(lines[a], to[a], b - a) for a, b in pairwise([0, *cuts, len(lines)] if len(lines) else [])]
        runs = [run for run in runs if run[1] <= run[0]] + [run for run in runs[::-1] if run[1] > run[0]]
        for old, nothing in ((self.heard, FOREVER), (self.wait, 0), (self.equation, 0)):
            width, room = old.shape[1], (old if old.base is None else old.base).reshape(-1)
            if len(room) < packets * width:
                room = np.empty(2 * packets * width, old.dtype)
            for line, place, count in runs:  # A memoryview moves overlapping bytes faster than numpy.
                room.data[place * width :][: count * width] = old[line : line + count].reshape(-1).data
            tables.append(new := room[: packets * width].reshape(packets, width))
            new[unheard] = nothing
        return Holdings._make(tables)


HAD, UNHEARD, TOO_SOON = range(3)


@native
def deliver(
    sent: tuple[Ints, Ints, Ints, Ints, Ints, Ints, Ints, Ints],
    xors: Ints,
    losses: tuple[Ints, Ints],
    arrivals: Ints,
    links: tuple[Ints, NDArray[np.uint32]],
    holdings: Tables,
    keys: Ints,
    open_until: Ints,
    slots: int,
) -> NDArray[np.int8]:
    """Returns, for each transmission, whether its sender had all that it covers, and for long enough.

    `last` is a packet's line, or -1 without video. `first` is -1 for a plain packet, and otherwise the first
    of the block that ends with `last`. A line of `xors` has the packets of an XOR, and then -1.
    `links` lists who can hear each relay on the air. What backhaul brings is in `arrivals`, in order, as a
    frame, a hearer and a packet. `open_until` has, by layer and relay, the newest key that an equation has
    reached.
    """
    frame, slot, relay, to, first, last, covers, first_loss = sent
    (hearer, following), (starts, listeners), (heard, wait, equation) = losses, links, holdings
    verdicts, deaf_to = np.full(len(frame), HAD, np.int8), np.full(heard.shape[1], -1)
    newest_open, arrived = open_until.max(), 0
    for row in range(len(frame) + 1):
        while arrived < len(arrivals) and (row == len(frame) or arrivals[arrived, 0] <= frame[row]):
            now, listener, packet = arrivals[arrived, 0], arrivals[arrived, 1], arrivals[arrived, 2]
            _take(holdings, keys, open_until, listener, packet, now, FORWARD_SLOTS - 1, slots)
            arrived += 1
        if row == len(frame) or last[row] < 0:
            continue
        sender, packet, now, ready, xor = (
            relay[row],
            last[row],
            frame[row],
            slot[row] + FORWARD_SLOTS,
            covers[row],
        )
        for at in range(xors.shape[1] if xor >= 0 else 1 if first[row] < 0 else packet + 1 - first[row]):
            held = xors[xor, at] if xor >= 0 else packet - at
            if held < 0:
                break
            if heard[held, sender] == FOREVER:
                verdicts[row] = UNHEARD
                break
            since = now - heard[held, sender]
            if since < THINK_FRAMES and since * slots + slot[row] < abs(wait[held, sender]):
                verdicts[row] = TOO_SOON
        if to[row] >= 0:
            continue
        loss = first_loss[row]
        while loss >= 0:
            deaf_to[hearer[loss]], loss = row, following[loss]
        if xor < 0 and first[row] < 0 and keys[packet] > newest_open:  # Nearly all are so.
            for entry in range(starts[sender], starts[sender + 1]):
                near = listeners[entry]
                if heard[packet, near] == FOREVER and deaf_to[near] != row:
                    heard[packet, near], wait[packet, near] = now, ready
            continue
        for entry in range(starts[sender], starts[sender + 1]):
            listener = int(listeners[entry])
            if deaf_to[listener] == row:
                continue
            if first[row] >= 0:
                changed, key = _add_equation(heard, equation, listener, first[row], packet), keys[packet]
                if changed >= 0:
                    open_until[key >> SEQ_BITS, listener] = max(open_until[key >> SEQ_BITS, listener], key)
                    newest_open = max(newest_open, key)
                    _solve(holdings, listener, first[row], changed, now, slots)
            elif (new := packet if xor < 0 else _only_hole(heard, listener, xors, xor)) >= 0:
                _take(holdings, keys, open_until, listener, new, now, ready, slots)
    return verdicts


@native
def false_xors(layer: Ints, seq: Ints, seq_from: Ints, covers: Ints) -> NDArray[np.bool_]:
    """Which of these XORs have `covers` that none could have, or that the rest of the row belies."""
    false = np.zeros(len(layer), np.bool_)
    for row in range(len(layer)):
        count, highest = 0, (0, 0)
        for at, packet in enumerate(covers[row]):
            if packet >= 0:
                count, own = count + 1, (packet % COVER_LAYERS, packet // COVER_LAYERS)
                highest = own if own > highest else highest
                for other in covers[row, :at]:
                    false[row] |= other == packet
                false[row] |= packet % COVER_LAYERS == 0
        false[row] |= count < 2 or seq_from[row] >= 0 or highest != (layer[row], seq[row])
    return false


@native_borrowing
def _take(
    holdings: Tables, keys: Ints, open_until: Ints, relay: int, packet: int, now: int, ready: int, slots: int
) -> None:
    """Gives a relay a whole packet, which may solve its equations."""
    heard, wait, equation = holdings
    is_open = keys[packet] <= open_until[keys[packet] >> SEQ_BITS, relay]
    if heard[packet, relay] == FOREVER:
        heard[packet, relay], wait[packet, relay] = now, ready
        if is_open:
            end = packet + int(equation[packet, relay]) - 1
            equation[packet, relay] = 0
            changed = _add_equation(heard, equation, relay, packet + 1, end)
            _solve(holdings, relay, packet, max(changed, packet), now, slots)
    elif is_open and wait[packet, relay] < 0:
        sooner = (now - heard[packet, relay]) * slots + ready
        wait[packet, relay] = max(wait[packet, relay], -sooner)


@native_borrowing
def _only_hole(heard: Frames, relay: int, covers: Ints, row: int) -> int:
    """-1 unless the relay lacks exactly one of the packets of this XOR."""
    hole = -1
    for at in range(covers.shape[1]):
        packet = covers[row, at]
        if packet >= 0 and heard[packet, relay] == FOREVER:
            if hole >= 0:
                return -1
            hole = packet
    return hole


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
