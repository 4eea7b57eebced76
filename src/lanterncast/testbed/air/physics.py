"""One frame of the shared channel, played in true time.

The air never consults a plan and never prevents a collision. Two interfering relays whose transmissions
overlap are both lost to all their neighbours; whatever else is sent reaches each live neighbour over an
uncut link, unless the link's loss takes it. Chance is a hash of the seed, the frame and the reception, so
that every replica agrees.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.mac.radio import EVERYONE, LINK_HEADER_BYTES
from lanterncast.model.mesh import Mesh
from lanterncast.model.native import native_borrowing
from lanterncast.testbed.air.clocks import Clocks
from lanterncast.testbed.air.inboxes import HEARD, VIDEO, Inboxes, put_note
from lanterncast.testbed.air.layout import (
    BEACON_BYTES,
    HEARD_ARRIVAL,
    HEARD_BEACONS,
    HEARD_BYTES,
    HEARD_EPOCH,
    HEARD_NOMINAL,
    HEARD_PACKETS,
    HEARD_REPEAT,
    HEARD_SENDER,
    NOTE_ADDRESSEE,
    NOTE_BYTES,
    NOTE_LENGTH_MASK,
    NOTE_TAG,
    ORDER_BYTES,
    ORDER_EPOCH,
    ORDER_REPEAT,
)
from lanterncast.testbed.air.octets import Octets, copy, read, write
from lanterncast.testbed.air.orders import NO_ORDER
from lanterncast.testbed.air.payloads import Payloads, cell_of

SENT = np.dtype(
    [
        ("frame", np.int64),
        ("slot", np.int16),
        ("relay", np.int32),
        ("epoch", np.int64),
        ("layer", np.int8),
        ("seq", np.int64),
        ("seq_from", np.int64),
        ("bytes", np.int16),
        ("error_ns", np.int32),
    ]
)
LOST = np.dtype([("frame", np.int64), ("slot", np.int16), ("relay", np.int32), ("sender", np.int32)])
_NOT_IN_INBOX = 0xFFFFFFFF


class Channel(NamedTuple):
    """An *edge* is a link in one direction: a position in `receiver`."""

    frame_ns: int
    duration_ns: int
    live: NDArray[np.bool_]
    first_edge: NDArray[np.uint32]
    receiver: NDArray[np.uint32]
    cut: NDArray[np.bool_]
    loss: NDArray[np.float64]
    interferes: Octets
    """A bit for each pair of relays, a relay with itself included."""
    offset_ns: NDArray[np.float64]
    rate: NDArray[np.float64]
    noise_ns: NDArray[np.int16]
    busy_until_ns: NDArray[np.int64]
    """By relay: how far a transmission of the frame before reaches into this one."""
    order_age: NDArray[np.int8]
    """By relay: for how many frames its order has stood, or `NO_ORDER`."""
    fresh: NDArray[np.uint32]
    """By relay and layer: a ring of the seq and inbox position of new payloads heard under its order."""
    fresh_span: NDArray[np.int32]
    """By relay and layer: how many of those have been forwarded, and how many there are."""
    tally: NDArray[np.int64]
    """By edge, in this frame: packets heard, sums of arrival and nominal times, and its order's place."""
    tallied: NDArray[np.int32]
    """Each edge that leads to an owned relay, and its sender."""


def new_channel(mesh: Mesh, clocks: Clocks, owned: NDArray[np.int64]) -> Channel:
    relays, edges = len(mesh.relays), mesh.adjacency.nnz
    senders = np.repeat(np.arange(relays), np.diff(mesh.adjacency.indptr))
    tallied = np.flatnonzero(np.isin(mesh.adjacency.indices, owned))
    pairs = mesh.interference.tocoo()
    first, second = (np.concatenate([side, np.arange(relays)]) for side in (pairs.row, pairs.col))
    interferes = np.zeros((relays, relays // 8 + 1), np.uint8)
    np.bitwise_or.at(interferes, (first, second >> 3), (1 << (second & 7)).astype(np.uint8))
    most_waiting = 1 << (2 * max(layer.slots for layer in mesh.layers) + 1).bit_length()
    return Channel(
        mesh.radio.frame_ns,
        round(mesh.radio.frame_ns / mesh.radio.slots - mesh.radio.guard_us * 1000),
        np.zeros(relays, np.bool_),
        mesh.adjacency.indptr.astype(np.uint32),
        mesh.adjacency.indices.astype(np.uint32),
        np.zeros(edges, np.bool_),
        np.zeros(edges),
        interferes,
        clocks.offset_ns,
        clocks.rate,
        clocks.noise_ns,
        np.zeros(relays, np.int64),
        np.full(relays, NO_ORDER, np.int8),
        np.zeros((relays, len(mesh.layers) + 1, most_waiting, 2), np.uint32),
        np.zeros((relays, len(mesh.layers) + 1, 2), np.int32),
        np.zeros((edges, 4), np.int64),
        np.column_stack([tallied, senders[tallied]]).astype(np.int32),
    )


@native_borrowing
def play(
    channel: Channel,
    payloads: Payloads,
    inboxes: Inboxes,
    batch: Octets,
    attempts: NDArray[np.void],
    by_start: NDArray[np.int64],
    frame: int,
    seed: int,
    sent: NDArray[np.void],
    lost: NDArray[np.void],
) -> tuple[int, int]:
    """Fills `sent`, `lost` and the inboxes, using up `by_start`. Returns how many were sent and lost."""
    fresh_span, on_air = channel.fresh_span, by_start  # those that do transmit overwrite the front of it
    for relay in range(len(channel.live)):
        if channel.order_age[relay] == 0:
            fresh_span[relay].fill(0)
    spill_ns = 0
    for until_ns in channel.busy_until_ns:
        spill_ns = max(spill_ns, until_ns)
    salt = _mix(seed + frame * 0x9E3779B1)
    ended = begun = losses = 0
    for position in range(len(by_start) + 1):
        now_ns = attempts[by_start[position]]["start_ns"] if position < len(by_start) else 1 << 62
        while ended < begun and attempts[on_air[ended]]["start_ns"] + channel.duration_ns <= now_ns:
            chance = salt + (on_air[ended] << 16)
            done = attempts[on_air[ended]]
            losses = _deliver(channel, payloads, inboxes, batch, done, chance, lost, losses)
            ended += 1
        if position == len(by_start):
            break
        attempt = attempts[by_start[position]]
        relay, layer = attempt["relay"], attempt["layer"]
        if attempt["forwards"] and fresh_span[relay, layer, 0] < fresh_span[relay, layer, 1]:
            oldest = fresh_span[relay, layer, 0] & channel.fresh.shape[2] - 1
            fresh_span[relay, layer, 0] += 1
            attempt["seq"] = channel.fresh[relay, layer, oldest, 0]
            if channel.fresh[relay, layer, oldest, 1] != _NOT_IN_INBOX:
                inboxes.video[inboxes.row[relay], channel.fresh[relay, layer, oldest, 1], 1] = 1
        size = attempt["notes_bytes"] + (BEACON_BYTES if attempt["order_at"] else 0)
        if attempt["seq"] >= 0:
            cell = cell_of(payloads.ring, layer, attempt["seq"])
            size += payloads.length[cell]
            payloads.seen[cell, relay] = True
        if size == 0:
            continue
        for earlier in range(ended, begun):
            other = attempts[on_air[earlier]]
            if channel.interferes[relay, other["relay"] >> 3] >> (other["relay"] & 7) & 1:
                attempt["collided"] = other["collided"] = True
        for other_relay in range(len(channel.live) if spill_ns > max(now_ns, 0) else 0):
            overlaps = channel.busy_until_ns[other_relay] > max(now_ns, 0)
            if overlaps and channel.interferes[relay, other_relay >> 3] >> (other_relay & 7) & 1:
                attempt["collided"] = True
        row = sent[begun]
        row["frame"], row["slot"], row["relay"] = frame, attempt["slot"], relay
        row["epoch"], row["layer"], row["seq"], row["seq_from"] = attempt["epoch"], layer, attempt["seq"], -1
        row["bytes"], row["error_ns"] = LINK_HEADER_BYTES + size, now_ns - attempt["nominal_ns"]
        on_air[begun] = by_start[position]
        begun += 1
    channel.busy_until_ns.fill(0)
    for position in range(begun):
        attempt = attempts[on_air[position]]
        channel.busy_until_ns[attempt["relay"]] = attempt["start_ns"] + channel.duration_ns - channel.frame_ns
    _list_beacons(channel, inboxes, batch, frame)
    return begun, losses


@native_borrowing
def _deliver(
    channel: Channel,
    payloads: Payloads,
    inboxes: Inboxes,
    batch: Octets,
    packet: np.void,
    chance: int,
    lost: NDArray[np.void],
    losses: int,
) -> int:
    sender, layer, seq, fresh_span = packet["relay"], packet["layer"], packet["seq"], channel.fresh_span
    cell = cell_of(payloads.ring, layer, seq) if seq >= 0 else -1
    seen = payloads.seen[cell]
    for edge in range(np.uint64(channel.first_edge[sender]), np.uint64(channel.first_edge[sender + 1])):
        relay = channel.receiver[edge]
        if not channel.live[relay] or channel.cut[edge]:
            continue
        if packet["collided"] or (
            channel.loss[edge] > 0 and (_mix(chance + relay) & 0xFFFFFF) < channel.loss[edge] * 0x1000000
        ):
            loss = lost[losses]
            loss["slot"], loss["relay"], loss["sender"] = packet["slot"], relay, sender
            losses += 1
            continue
        row = inboxes.row[relay]
        if cell >= 0 and not seen[relay]:
            seen[relay] = True
            place = _NOT_IN_INBOX
            if row >= 0 and inboxes.used[row, VIDEO] < inboxes.video.shape[1]:
                place = inboxes.used[row, VIDEO]
                inboxes.used[row, VIDEO] += 1
                inboxes.video[row, place, 0], inboxes.video[row, place, 1] = layer, 0
                inboxes.video[row, place, 2], inboxes.video[row, place, 3] = sender, seq
            room = channel.fresh.shape[2]
            if (
                channel.order_age[relay] != NO_ORDER
                and fresh_span[relay, layer, 1] - fresh_span[relay, layer, 0] < room
            ):
                newest = fresh_span[relay, layer, 1] & room - 1
                channel.fresh[relay, layer, newest, 0], channel.fresh[relay, layer, newest, 1] = seq, place
                fresh_span[relay, layer, 1] += 1
        if row < 0:
            continue
        noise_ns = channel.noise_ns[(_mix(chance + relay) >> 24 & 0xFFFFFF) * len(channel.noise_ns) >> 24]
        clock_ns = packet["start_ns"] * (1 + channel.rate[relay]) + channel.offset_ns[relay] + noise_ns
        channel.tally[edge, 0] += 1
        channel.tally[edge, 1] += round(clock_ns)
        channel.tally[edge, 2] += packet["nominal_ns"]
        channel.tally[edge, 3] += packet["order_at"]
        at = packet["notes_at"]
        while at < packet["notes_at"] + packet["notes_bytes"]:
            size = NOTE_BYTES + (read(batch, at, NOTE_TAG) & NOTE_LENGTH_MASK)
            if read(batch, at, NOTE_ADDRESSEE) in (np.int64(relay), EVERYONE):
                put_note(inboxes, row, batch[at : at + size])
            at += size
    return losses


@native_borrowing
def _list_beacons(channel: Channel, inboxes: Inboxes, batch: Octets, frame: int) -> None:
    for position in range(len(channel.tallied)):
        edge, sender = channel.tallied[position, 0], channel.tallied[position, 1]
        packets, order_at = channel.tally[edge, 0], channel.tally[edge, 3]
        if packets == 0:
            continue
        row = inboxes.row[channel.receiver[edge]]
        at, heard = 0, inboxes.heard[row]
        if order_at > 0:
            while at < inboxes.used[row, HEARD] and read(heard, at, HEARD_SENDER) != sender:
                at += HEARD_BYTES
            if at == inboxes.used[row, HEARD]:
                inboxes.used[row, HEARD] += HEARD_BYTES
                write(heard, at, HEARD_SENDER, sender)
                write(heard, at, HEARD_BEACONS, 0)
            write(heard, at, HEARD_BEACONS, min(read(heard, at, HEARD_BEACONS) + 1, 255))
            write(heard, at, HEARD_PACKETS, min(packets, 255))
            write(heard, at, HEARD_ARRIVAL, frame * channel.frame_ns + channel.tally[edge, 1] // packets)
            write(heard, at, HEARD_NOMINAL, channel.tally[edge, 2] // packets)
            write(heard, at, HEARD_EPOCH, read(batch, order_at, ORDER_EPOCH))
            write(heard, at, HEARD_REPEAT, read(batch, order_at, ORDER_REPEAT))
            copy(
                heard,
                at + HEARD_BYTES - BEACON_BYTES,
                batch,
                order_at + ORDER_BYTES - BEACON_BYTES,
                BEACON_BYTES,
            )
        for k in range(4):
            channel.tally[edge, k] = 0


@native_borrowing
def _mix(value: int) -> int:
    """The SplitMix64 finaliser, less its lowest bit."""
    mixed = np.uint64(value)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64((mixed ^ (mixed >> np.uint64(31))) >> np.uint64(1))  # type: ignore[return-value]
