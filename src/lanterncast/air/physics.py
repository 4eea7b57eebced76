"""One frame of the shared channel, played in true time.

The air never consults a plan and never prevents a collision. Two interfering relays whose transmissions
overlap are both lost to all their neighbours; whatever else is sent reaches each live neighbour over an
uncut link, unless the link's loss takes it. Chance is a hash of the seed and the reception, so that every
replica agrees.

A radio is handed a packet a whole slot after its end, so it can forward it no sooner. The last packets of a
frame therefore stay on the air into the next, where they can still collide with its first. Who hears them
is decided by the state of links and radios in their own frame.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.air.clocks import Clocks
from lanterncast.mac.fields import Octets, wide
from lanterncast.mac.hearing import RECEPTION, hear
from lanterncast.mac.inboxes import Inboxes
from lanterncast.mac.sending import fill_packet
from lanterncast.mac.state import Radios
from lanterncast.model.mesh import Mesh
from lanterncast.record.tables import COVER_LAYERS, MAX_COVERS
from lanterncast.system.native import native_borrowing

SENT = np.dtype(
    [
        ("frame", np.int64),
        ("slot", np.int16),
        ("relay", np.int32),
        ("epoch", np.int64),
        ("layer", np.int8),
        ("seq", np.int64),
        ("covers", np.int64, (MAX_COVERS,)),
        ("bytes", np.int16),
        ("error_ns", np.int32),
    ]
)
LOST = np.dtype([("frame", np.int64), ("slot", np.int16), ("relay", np.int32), ("sender", np.int32)])
EDGE = np.dtype(
    [
        ("receiver", np.int32),
        ("back", np.int32),
        ("cut", np.bool_),
        ("loss", np.float32),
        ("burst_ns", np.int64),
    ],
    align=True,
)
"""A link in one direction. `back` is the place of the other direction."""
_RELAY_BITS, _PLACE_BITS = 16, 13
_TURN = (1 << _PLACE_BITS) - 1


class Channel(NamedTuple):
    seed: int
    frame_ns: int
    slot_ns: int
    duration_ns: int
    first_edge: NDArray[np.int64]
    edges: NDArray[np.void]
    live: NDArray[np.bool_]
    """Both are as they are in this frame, and then as they were in the one before."""
    interferes: Octets
    """A bit for each pair of relays, a relay with itself included."""
    offset_ns: NDArray[np.float64]
    rate: NDArray[np.float64]
    noise_ns: NDArray[np.int16]
    receptions: NDArray[np.void]
    """Scratch."""


def new_channel(mesh: Mesh, seed: int, clocks: Clocks) -> Channel:
    relays, links, radio = len(mesh.relays), mesh.adjacency, mesh.radio
    edges = np.zeros((2, links.nnz), EDGE)
    edges["receiver"], edges["back"] = links.indices, np.argsort(links.indices, kind="stable")
    pairs = mesh.interference.tocoo()
    first, second = (np.concatenate([side, np.arange(relays)]) for side in (pairs.row, pairs.col))
    interferes = np.zeros((relays, relays // 8 + 1), np.uint8)
    np.bitwise_or.at(interferes, (first, second >> 3), (1 << (second & 7)).astype(np.uint8))
    return Channel(
        seed,
        radio.frame_ns,
        radio.frame_ns // radio.slots,
        round(radio.frame_ns / radio.slots - radio.guard_us * 1000),
        links.indptr.astype(np.int64),
        edges,
        np.zeros((2, relays), np.bool_),
        interferes,
        clocks.offset_ns,
        clocks.rate,
        clocks.noise_ns,
        np.zeros(max(map(len, mesh.neighbours)), RECEPTION),
    )


@native_borrowing
def _own_slots(order: np.void) -> int:
    return wide(order["slot_count"]) + wide(order["turn_wait"] == 0)


@native_borrowing
def count_slots(channel: Channel, radios: Radios) -> tuple[int, int]:
    """The most transmissions that this frame can have, and the most receptions."""
    sends = receptions = 0
    for relay in range(len(radios.each)):
        order = radios.each[relay]["order"]
        own = _own_slots(order) if order["frames"] else 0
        sends += own
        receptions += own * (channel.first_edge[relay + 1] - channel.first_edge[relay])
    return sends, receptions


@native_borrowing
def list_slots(channel: Channel, radios: Radios, frame: int, keys: NDArray[np.int64]) -> tuple[int, int]:
    """Fills `keys`, which sort by the true time that each relay's clock leads to.

    Returns how many, and how early any relay's frame starts.
    """
    frame_ns, count, earliest_ns = channel.frame_ns, 0, 0
    for relay in range(len(radios.each)):
        order = radios.each[relay]["order"]
        start_ns = float(order["start_ns"] - frame * frame_ns) - channel.offset_ns[relay]
        in_time = abs(start_ns) < frame_ns / 2 and abs(order["length_ns"] - frame_ns) < frame_ns / 8
        if not (order["frames"] and in_time):
            continue
        earliest_ns = min(earliest_ns, round(start_ns))
        slot_ns, pace = order["length_ns"] / radios.slots.shape[1], 1 / (1 + channel.rate[relay])
        for k in range(_own_slots(order)):
            place = k if k < order["slot_count"] else _TURN
            slot = order["turn_slot"] if place == _TURN else radios.slots[relay, place]["slot"]
            true_ns = round((start_ns + slot * slot_ns) * pace)
            keys[count] = (true_ns << _RELAY_BITS | relay) << _PLACE_BITS | place
            count += 1
    return count, earliest_ns


@native_borrowing
def play(
    channel: Channel,
    radios: Radios,
    inboxes: Inboxes,
    frame: int,
    keys: NDArray[np.int64],
    earliest_ns: int,
    packets: NDArray[np.void],
    held: int,
    sent: NDArray[np.void],
    lost: NDArray[np.void],
) -> tuple[int, int, int, int]:
    """`packets` opens with those `held` over from the frame before.

    Returns how many were sent, lost and collided, and how many are held over now, at the front again.
    """
    ended, begun, sends, losses, collisions = 0, held, 0, 0, 0
    for position in range(len(keys) + 1):
        last = position == len(keys)
        now_ns = channel.frame_ns + earliest_ns if last else keys[position] >> _RELAY_BITS + _PLACE_BITS
        while ended < begun and packets[ended]["start_ns"] + channel.duration_ns + channel.slot_ns <= now_ns:
            collisions += packets[ended]["collided"]
            losses = _deliver(channel, radios, inboxes, packets[ended], frame, lost, losses)
            ended += 1
        if last:
            break
        packet = packets[begun]
        relay, place = keys[position] >> _PLACE_BITS & (1 << _RELAY_BITS) - 1, keys[position] & _TURN
        if place == _TURN:
            packet["slot"], packet["layer"] = radios.each[relay]["order"]["turn_slot"], 0
        else:
            packet["slot"], packet["layer"] = (
                radios.slots[relay, place]["slot"],
                radios.slots[relay, place]["layer"],
            )
        packet["relay"], packet["frame"], packet["start_ns"], packet["collided"] = relay, frame, now_ns, False
        size = fill_packet(radios, packet)
        if not size:
            continue
        packet["nominal_ns"] = packet["slot"] * channel.frame_ns // radios.slots.shape[1]
        packet["clock_ns"] = _reading(channel, relay, frame, now_ns)
        interferes = channel.interferes[relay]
        for earlier in range(ended, begun):
            other = packets[earlier]
            overlaps = abs(now_ns - other["start_ns"]) < channel.duration_ns
            if overlaps and interferes[other["relay"] >> 3] >> (other["relay"] & 7) & 1:
                packet["collided"] = other["collided"] = True
        _log(radios, packet, size, sent[sends])
        begun, sends = begun + 1, sends + 1
    for k in range(begun - ended):
        packets[k] = packets[ended + k]
        packets[k]["start_ns"] -= channel.frame_ns
    return sends, losses, collisions, begun - ended


@native_borrowing
def _log(radios: Radios, packet: np.void, size: int, row: np.void) -> None:
    row["frame"], row["slot"], row["relay"] = packet["frame"], packet["slot"], packet["relay"]
    row["epoch"], row["layer"], row["seq"] = packet["order"]["epoch"], packet["layer"], -1
    row["bytes"], row["error_ns"] = size, packet["start_ns"] - packet["nominal_ns"]
    row["covers"].fill(-1)
    for k in range(packet["cover_count"]):
        video = radios.video[packet["covers"][k]]
        layer, seq = video["layer"], video["true_seq"]
        if layer == packet["layer"]:
            row["seq"] = max(row["seq"], seq)
        if packet["cover_count"] > 1:
            row["covers"][k] = seq * COVER_LAYERS + layer


@native_borrowing
def _deliver(
    channel: Channel,
    radios: Radios,
    inboxes: Inboxes,
    packet: np.void,
    frame: int,
    lost: NDArray[np.void],
    losses: int,
) -> int:
    sender, count = packet["relay"], 0
    nominal_ns = packet["frame"] * channel.frame_ns + packet["nominal_ns"]
    salt = _mix(channel.seed + nominal_ns) >> 1
    edges, live = channel.edges[frame - packet["frame"]], channel.live[frame - packet["frame"]]
    for place in range(channel.first_edge[sender], channel.first_edge[sender + 1]):
        edge = edges[place]
        relay = edge["receiver"]
        if edge["cut"] or not live[relay]:
            continue
        if packet["collided"] or (edge["loss"] and _is_lost(channel, edge, place, salt, nominal_ns)):
            loss = lost[losses]
            loss["frame"], loss["slot"], loss["relay"], loss["sender"] = (
                packet["frame"],
                packet["slot"],
                relay,
                sender,
            )
            losses += 1
            continue
        reception = channel.receptions[count]
        reception["relay"], reception["link"] = relay, edge["back"]
        count += 1
        if inboxes.row[relay] >= 0:
            noise_ns = channel.noise_ns[(_mix(salt + place) >> 24 & 0xFFFFFF) * len(channel.noise_ns) >> 24]
            reception["arrival_ns"] = _reading(channel, relay, frame, packet["start_ns"]) + noise_ns
    hear(radios, inboxes, packet, channel.receptions[:count])
    return losses


@native_borrowing
def _is_lost(channel: Channel, edge: np.void, place: int, salt: int, nominal_ns: int) -> bool:
    if edge["burst_ns"]:  # Time is cut into stretches, the same for both directions, and each has one draw.
        link = _mix(channel.seed + min(place, edge["back"])) >> 1
        return bool(
            _mix(link + (nominal_ns + link) // edge["burst_ns"]) & 0xFFFFFF < edge["loss"] * 0x1000000
        )
    return bool(_mix(salt + place) & 0xFFFFFF < edge["loss"] * 0x1000000)


@native_borrowing
def _reading(channel: Channel, relay: int, frame: int, true_ns: int) -> int:
    return int(
        frame * channel.frame_ns + round(true_ns * (1 + channel.rate[relay]) + channel.offset_ns[relay])
    )


@native_borrowing
def _mix(value: int) -> int:
    """The SplitMix64 finaliser, less its lowest bit."""
    mixed = np.uint64(value)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64((mixed ^ (mixed >> np.uint64(31))) >> np.uint64(1))  # type: ignore[return-value]
