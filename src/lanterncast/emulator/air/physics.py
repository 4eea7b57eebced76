"""One frame of the shared channel in one district, played in true time.

The air never consults a plan and never prevents a collision. Two interfering relays whose transmissions
overlap are both lost to all their neighbours; whatever else is sent reaches each live neighbour over an
uncut link, unless the link's loss takes it. Chance is a hash of the seed and the reception, so that every
replica agrees.

A radio is handed a packet a whole slot after its end, so it can forward it no sooner. The last packets of a
frame therefore stay on the air into the next, where they can still collide with its first. Who hears them
is decided by the state of links and radios in their own frame. So it is for a packet from another district,
which is handed over as the next frame begins, with its true time of arrival.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lanterncast.emulator.air.channel import Channel
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.mac.fields import Octets, wide
from lanterncast.protocol.mac.hearing import RECEPTION, hear
from lanterncast.protocol.mac.inboxes import Inboxes
from lanterncast.protocol.mac.sending import fill_packet
from lanterncast.protocol.mac.state import PACKET, Radios
from lanterncast.record.tables import COVER_LAYERS, MAX_COVERS
from lanterncast.system.native import native_unsigned
from lanterncast.system.prefetching import prefetch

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
HEARER = np.dtype([(name, np.int32) for name in ("place", "number", "relay", "link")])
"""An edge that ends in the district: its place in the channel, and its receiver's number, row and link."""
_RELAY_BITS, _PLACE_BITS = 16, 13
TIME_SHIFT = _RELAY_BITS + _PLACE_BITS
"""A *key* stands for a slot in which a relay may send: its true time, the relay, and the slot's place."""
_TURN, _RELAY_MASK = (1 << _PLACE_BITS) - 1, (1 << _RELAY_BITS) - 1
_LINE_BYTES, _AHEAD = 64, 2
"""A cache line, and by how many slots a sender's state is fetched before its turn."""
_PACKET_BYTES, _PACKET_LINES = PACKET.itemsize, dict(PACKET.fields or ())["notes"][1] // _LINE_BYTES + 2


class Vicinity(NamedTuple):
    numbers: NDArray[np.int64]
    """Of a district's relays, and then of their *rivals*: those elsewhere that interfere with any."""
    interferes: Octets
    """For each of its relays, a bit for each of those, itself included."""
    deferred_frame: NDArray[np.int64]
    """By relay. Its packets are heard in order, so once one has to wait for the next frame, all do."""
    first_hearer: NDArray[np.int32]
    hearers: NDArray[np.void]
    """From `first_hearer[number]` on, for any sender of the city."""
    receptions: NDArray[np.void]
    """Scratch."""


def new_vicinity(mesh: Mesh, channel: Channel, radios: Radios) -> Vicinity:
    relays = radios.numbers[: len(radios.numbers) - radios.outlet_count]
    pairs = mesh.interference[relays]
    numbers = np.append(relays, np.setdiff1d(pairs.indices, relays))
    interferes = pairs[:, numbers].toarray() | np.eye(len(relays), len(numbers), dtype=np.bool_)
    places = np.flatnonzero(radios.rows[channel.edges["receiver"][0]] >= 0)
    hearers, edges = np.empty(len(places), HEARER), channel.edges[0, places]
    hearers["place"], hearers["number"] = places, edges["receiver"]
    hearers["relay"] = radios.rows[edges["receiver"]]
    ports = edges["back"] - channel.first_edge[edges["receiver"]]
    hearers["link"] = radios.first_link[hearers["relay"]] + ports
    return Vicinity(
        numbers,
        np.packbits(interferes, axis=1, bitorder="little"),
        np.full(len(relays), -1, np.int64),
        np.searchsorted(places, channel.first_edge).astype(np.int32),
        hearers,
        np.zeros(np.diff(mesh.adjacency.indptr).max(), RECEPTION),
    )


def renumbered(keys: NDArray[np.int64], old: Vicinity, new: Vicinity) -> NDArray[np.int64]:
    """The same slots' keys in a larger vicinity."""
    relays, order = keys >> _PLACE_BITS & _RELAY_MASK, np.argsort(new.numbers)
    moved = order[np.searchsorted(new.numbers, old.numbers[relays], sorter=order)]
    return np.asarray(keys + (moved - relays << _PLACE_BITS))


@native_unsigned
def list_slots(
    channel: Channel, radios: Radios, vicinity: Vicinity, frame: int, keys: NDArray[np.int64]
) -> tuple[int, int, int, int]:
    """Fills `keys`, which sort by the true time that each relay's clock leads to.

    Returns where the district's own end and where the rivals' do, the most receptions that its own can have,
    and how early any relay's frame starts.
    """
    frame_ns, own, count, receptions, earliest_ns = channel.frame_ns, 0, 0, 0, 0
    for relay, number in enumerate(vicinity.numbers):
        is_own = relay < len(radios.each) - radios.outlet_count
        order = radios.each[relay]["order"] if is_own else channel.orders[number]
        slots = radios.slots[relay] if is_own else channel.slots[number]
        start_ns = float(order["start_ns"] - frame * frame_ns) - channel.offset_ns[number]
        in_time = abs(start_ns) < frame_ns / 2 and abs(order["length_ns"] - frame_ns) < frame_ns / 8
        if not (order["frames"] and in_time):
            continue
        earliest_ns = min(earliest_ns, round(start_ns))
        slot_ns, pace = order["length_ns"] / len(slots), 1 / (1 + channel.rate[number])
        for k in range(wide(order["slot_count"]) + wide(order["turn_wait"] == 0)):
            place = k if k < order["slot_count"] else _TURN
            slot = order["turn_slot"] if place == _TURN else slots[place]["slot"]
            true_ns = round((start_ns + slot * slot_ns) * pace)
            keys[count] = (true_ns << _RELAY_BITS | relay) << _PLACE_BITS | place
            count += 1
        if is_own:
            receptions += (count - own) * (radios.first_link[relay + 1] - radios.first_link[relay])
            own = count
    return own, count, receptions, earliest_ns


@native_unsigned
def play(
    channel: Channel,
    radios: Radios,
    inboxes: Inboxes,
    vicinity: Vicinity,
    frame: int,
    keys: NDArray[np.int64],
    rival_keys: NDArray[np.int64],
    earliest_ns: int,
    packets: NDArray[np.void],
    late: int,
    begun: int,
    sent: NDArray[np.void],
    lost: NDArray[np.void],
) -> tuple[int, int, int, int]:
    """`packets` opens with the `late` ones from the borders, and then up to `begun` with those held over.

    Returns how many were sent, lost and collided, and up to where `packets` have now ended.
    """
    ended, sends, losses, collisions, rival = 0, 0, 0, 0, 0
    _prefetch_hearers(channel, radios, inboxes)
    for packet in packets[late:begun]:
        rivals = rival_keys[np.searchsorted(rival_keys, _first_rival_key(channel, packet)) :]
        packet["contested"] |= _is_contested(channel, vicinity, rivals, radios.rows[packet["relay"]], packet)
    for position in range(len(keys) + 1):
        last = position == len(keys)
        now_ns = channel.frame_ns + earliest_ns if last else keys[position] >> TIME_SHIFT
        while ended < begun and (
            ended < late or packets[ended]["start_ns"] + channel.duration_ns + channel.slot_ns <= now_ns
        ):
            packet, relay = packets[ended], radios.rows[packets[ended]["relay"]]
            if ended < late or not _defer(vicinity, relay, packet, frame):
                collisions += packet["collided"] and relay >= 0
                losses = _deliver(channel, radios, inboxes, vicinity, packet, frame, lost, losses)
            ended += 1
        if last:
            break
        _prefetch_sender(radios, keys[min(position + _AHEAD, len(keys) - 1)] >> _PLACE_BITS & _RELAY_MASK)
        packet = packets[begun]
        _prefetch(packet, _AHEAD * _PACKET_BYTES, _PACKET_LINES)
        relay, place = keys[position] >> _PLACE_BITS & _RELAY_MASK, keys[position] & _TURN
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
        packet["relay"] = radios.numbers[relay]
        packet["nominal_ns"] = packet["slot"] * channel.frame_ns // radios.slots.shape[1]
        packet["clock_ns"] = clock_reading(channel, radios.numbers[relay], frame, now_ns)
        while rival < len(rival_keys) and rival_keys[rival] < _first_rival_key(channel, packet):
            rival += 1
        packet["contested"] = _is_contested(channel, vicinity, rival_keys[rival:], relay, packet)
        _prefetch_links(channel, inboxes, vicinity, packet["relay"])
        for other in packets[ended:begun]:
            overlaps = abs(now_ns - other["start_ns"]) < channel.duration_ns
            if overlaps and _interferes(vicinity, relay, radios.rows[other["relay"]]):
                packet["collided"] = other["collided"] = True
        _log(radios, packet, size, sent[sends])
        begun, sends = begun + 1, sends + 1
    for packet in packets[late:begun]:
        packet["start_ns"] -= channel.frame_ns
    return sends, losses, collisions, ended


@native_unsigned
def _prefetch(data: np.void | NDArray[Any], at: int, lines: int) -> None:
    for line in range(lines):
        prefetch(data, at + line * _LINE_BYTES)


@native_unsigned
def _prefetch_hearers(channel: Channel, radios: Radios, inboxes: Inboxes) -> None:
    """Between two frames the relays push a district out of the caches. Many lines load in one's time."""
    for radio in radios.each:
        _prefetch(radio, 0, 3)
    for inbox in inboxes.each:
        _prefetch(inbox, 0, 2)
    _prefetch(radios.tracks, 0, radios.tracks.nbytes // _LINE_BYTES)
    lines = channel.noise_ns.nbytes // _LINE_BYTES
    _prefetch(channel.noise_ns, 0, lines * (2 * len(inboxes.links) > lines))  # A small city reads few.


@native_unsigned
def _prefetch_sender(radios: Radios, relay: int) -> None:
    _prefetch(radios.each[relay], 3 * _LINE_BYTES, 6)
    _prefetch(radios.facts[relay, 0], 0, 1)
    _prefetch(radios.repairs[relay, 0], 0, 1)
    if radios.each[relay]["owes"]:
        for link in range(radios.first_link[relay], radios.first_link[relay + 1]):
            _prefetch(radios.children[link, 1], 0, 2)


@native_unsigned
def _prefetch_links(channel: Channel, inboxes: Inboxes, vicinity: Vicinity, sender: int) -> None:
    """Its packet is heard two slots later."""
    for hearer in vicinity.hearers[vicinity.first_hearer[sender] : vicinity.first_hearer[sender + 1]]:
        _prefetch(inboxes.links[hearer["link"]], 0, 3)
        _prefetch(channel.edges[0, hearer["place"]], 0, 1)


@native_unsigned
def _first_rival_key(channel: Channel, packet: np.void) -> int:
    """Returns the least key of a slot that ends after the packet starts."""
    return wide(packet["start_ns"] - channel.duration_ns + 1 << TIME_SHIFT)


@native_unsigned
def _interferes(vicinity: Vicinity, relay: int, other: int) -> bool:
    return bool(vicinity.interferes[relay, other >> 3] >> (other & 7) & 1)


@native_unsigned
def _is_contested(
    channel: Channel, vicinity: Vicinity, rival_keys: NDArray[np.int64], relay: int, packet: np.void
) -> bool:
    """`rival_keys` begin at `_first_rival_key`."""
    for key in rival_keys:
        if key >> TIME_SHIFT >= packet["start_ns"] + channel.duration_ns:
            break
        if _interferes(vicinity, relay, key >> _PLACE_BITS & _RELAY_MASK):
            return True
    return False


@native_unsigned
def _defer(vicinity: Vicinity, relay: int, packet: np.void, frame: int) -> bool:
    """Whether a packet that has ended must wait for word from the other districts (`borders`)."""
    if packet["contested"] and not packet["collided"]:
        vicinity.deferred_frame[relay] = frame
    packet["deferred"] = vicinity.deferred_frame[relay] == frame
    return bool(packet["deferred"])


@native_unsigned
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


@native_unsigned
def _deliver(
    channel: Channel,
    radios: Radios,
    inboxes: Inboxes,
    vicinity: Vicinity,
    packet: np.void,
    frame: int,
    lost: NDArray[np.void],
    losses: int,
) -> int:
    sender, receptions, count = packet["relay"], vicinity.receptions, 0
    nominal_ns = packet["frame"] * channel.frame_ns + packet["nominal_ns"]
    salt = mix(channel.seed + nominal_ns) >> 1
    edges, live = channel.edges[frame - packet["frame"]], channel.live[frame - packet["frame"]]
    for hearer in vicinity.hearers[vicinity.first_hearer[sender] : vicinity.first_hearer[sender + 1]]:
        place, number = wide(hearer["place"]), wide(hearer["number"])
        edge = edges[place]
        if edge["cut"] or not live[number]:
            continue
        # Both rows are written and one is kept, since no processor can predict which.
        loss, reception = lost[losses], receptions[count]
        loss["frame"], loss["slot"] = packet["frame"], packet["slot"]
        loss["relay"], loss["sender"] = number, sender
        reception["relay"], reception["link"] = hearer["relay"], hearer["link"]
        if inboxes.row[hearer["relay"]] >= 0:
            noise_ns = channel.noise_ns[(mix(salt + place) >> 24 & 0xFFFFFF) * len(channel.noise_ns) >> 24]
            reception["arrival_ns"] = clock_reading(channel, number, frame, packet["start_ns"]) + noise_ns
        is_gone = wide(packet["collided"] | is_lost(channel, edge, place, salt, nominal_ns))
        losses, count = losses + is_gone, count + 1 - is_gone
    hear(radios, inboxes, packet, receptions[:count])
    return losses


@native_unsigned
def is_lost(channel: Channel, edge: np.void, place: int, salt: int, nominal_ns: int) -> bool:
    if edge["burst_ns"]:  # Time is cut into stretches, the same for both directions, and each has one draw.
        link = mix(channel.seed + min(place, edge["back"])) >> 1
        return bool(mix(link + (nominal_ns + link) // edge["burst_ns"]) & 0xFFFFFF < edge["loss"] * 0x1000000)
    return bool(mix(salt + place) & 0xFFFFFF < edge["loss"] * 0x1000000)


@native_unsigned
def clock_reading(channel: Channel, relay: int, frame: int, true_ns: int) -> int:
    return int(
        frame * channel.frame_ns + round(true_ns * (1 + channel.rate[relay]) + channel.offset_ns[relay])
    )


@native_unsigned
def mix(value: int) -> int:
    """The SplitMix64 finaliser, less its lowest bit."""
    mixed = np.uint64(value)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64((mixed ^ (mixed >> np.uint64(31))) >> np.uint64(1))  # type: ignore[return-value]
