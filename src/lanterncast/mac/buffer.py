"""The video that radios hold, for as long as it can still be played.

A packet's *place* follows from its layer and seq, and each radio has a bit for each place. Its *age* is the
time since its picture left the encoder. A *hole* is a packet that a radio lacks, below the newest that it
has.

A new head-end's seqs jump ahead, and would land on the places of video that is still to be played. So a long
jump is *spliced* out, and radios count straight across it. Relays and the record get the true seqs.
A jump that a break in a cable explains is left as a hole, for the head-end to fill.

Invariant: a radio's bit is set only for the very packet that the place now stands for, and only once the
radio has heard or decoded that packet, or been handed it by a gateway's cable.
"""

import numpy as np

from lanterncast.mac.fields import ITEM, ITEM_BYTES, PREFIX, Octets, copy, lowest_bit, record_at, wide
from lanterncast.mac.state import WORD, Radios
from lanterncast.stream.packets import BEGINS_KEYFRAME
from lanterncast.system.native import native_borrowing

BRIDGED_SHARE = 0.75
"""Of the delay. A longer break could not be made good in time, and fetching it would hold up what follows."""


@native_borrowing
def place_of(radios: Radios, layer: int, seq: int) -> int:
    first = radios.first_place[layer]
    return wide(first + (seq & radios.first_place[layer + 1] - first - 1))


@native_borrowing
def reach(radios: Radios, layer: int) -> int:
    """How many of a layer's packets a radio can tell apart."""
    return wide(radios.first_place[layer + 1] - radios.first_place[layer] - WORD)


@native_borrowing
def has_place(radios: Radios, relay: int, place: int) -> bool:
    return bool(radios.has[place // WORD, relay] >> place % WORD & 1)


@native_borrowing
def holds(radios: Radios, relay: int, layer: int, seq: int) -> bool:
    place = place_of(radios, layer, seq)
    return has_place(radios, relay, place) and radios.video[place]["seq"] == seq


@native_borrowing
def born_of(radios: Radios, layer: int, seq: int) -> int:
    """The frame in which a packet's picture left the encoder."""
    return wide(radios.video[place_of(radios, layer, seq)]["born"])


@native_borrowing
def next_held(radios: Radios, relay: int, layer: int, seq: int) -> int:
    """The first from `seq` on that the radio holds, or its top."""
    top = wide(radios.tracks[relay, layer]["top"])
    while seq < top and not holds(radios, relay, layer, seq):
        seq += 1
    return seq


@native_borrowing
def inject(radios: Radios, relay: int, data: Octets, frame: int) -> None:
    """A packet that a gateway has from its cable, as an item."""
    place = stock(radios, data, frame)
    if place >= 0 and not has_place(radios, relay, place):
        take(radios, relay, place)


@native_borrowing
def stock(radios: Radios, data: Octets, frame: int) -> int:
    """Gives a packet its place, or -1. Radios that are shown the same packets in turn agree on all places."""
    item, prefix = record_at(data, 0, ITEM), record_at(data, ITEM_BYTES, PREFIX)
    layer = wide(item["kind"])
    splice = radios.splices[layer]
    idle_frames = min(
        frame - born_of(radios, layer, splice["top"] - splice["shift"] - 1), radios.delay_frames
    )
    seq = _spliced(splice, wide(item["target"]), idle_frames)
    place = place_of(radios, layer, seq)
    packet = radios.video[place]
    if seq < 0:
        return -1
    if packet["seq"] < seq:
        _vacate(radios, layer, place)
        packet["true_seq"] = item["target"]
        # One that waited out a long pause must not seem to come from the future, and hold up the rest.
        age = max(0, (frame - prefix["born"] + radios.delay_frames) % BEGINS_KEYFRAME - radios.delay_frames)
        packet["seq"], packet["layer"], packet["size"], packet["born"] = seq, layer, item["size"], frame - age
        packet["keyframe"] = prefix["born"] >= BEGINS_KEYFRAME
        copy(radios.payloads, place * radios.payload_bytes, data, ITEM_BYTES, wide(item["size"]))
    return place if packet["true_seq"] == item["target"] else -1


@native_borrowing
def _spliced(splice: np.void, true_seq: int, idle_frames: int) -> int:
    """It is negative for a packet that comes only after its seq has been spliced out."""
    if splice["top"] and true_seq - splice["top"] > max(splice["least_jump"], idle_frames * splice["slots"]):
        splice["first"], splice["shift_before"] = true_seq, splice["shift"]
        splice["shift"] += true_seq - splice["top"]
    splice["top"] = max(splice["top"], true_seq + 1)
    if true_seq >= splice["first"]:
        return wide(true_seq - splice["shift"])
    seq = wide(true_seq - splice["shift_before"])
    return seq if seq < splice["first"] - splice["shift"] else -1


@native_borrowing
def take(radios: Radios, relay: int, place: int) -> None:
    """A packet that the radio did not have. It is to be passed on if the radio sends its layer."""
    packet = radios.video[place]
    layer, seq = wide(packet["layer"]), wide(packet["seq"])
    track = radios.tracks[relay, layer]
    if seq >= track["top"]:
        broken_off = packet["born"] - track["top_born"] > BRIDGED_SHARE * radios.delay_frames
        if (
            not track["top"]
            or seq - track["top"] >= reach(radios, layer)
            or (broken_off and seq > track["top"])
        ):
            drop_unsent(radios, relay, layer)
            track["start"] = track["wanted"] = seq
        track["top"], track["top_born"] = seq + 1, packet["born"]
    elif track["top"] - seq >= reach(radios, layer):
        return
    radios.has[place // WORD, relay] |= 1 << place % WORD
    track["wanted"] += track["wanted"] == seq
    if layer <= radios.each[relay]["layers"]:
        radios.unsent[place // WORD, relay] |= 1 << place % WORD
        track["next"] = min(track["next"], seq) if track["waiting"] else seq
        track["waiting"] += 1


@native_borrowing
def first_hole(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """The first that could still be played, or the top if there is none."""
    track = radios.tracks[relay, layer]
    seq = max(wide(track["wanted"]), track["top"] - reach(radios, layer))
    while seq < track["top"]:
        after = next_held(radios, relay, layer, seq)
        if seq < after < track["top"] and frame - born_of(radios, layer, after) <= radios.delay_frames:
            break
        seq = min(after + 1, track["top"])
    track["wanted"] = seq
    return seq


@native_borrowing
def next_unsent(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """The place of the oldest packet that waits to be passed on, or -1. It drops those that are late."""
    track = radios.tracks[relay, layer]
    while track["waiting"]:
        place = place_of(radios, layer, track["next"])
        bits = radios.unsent[place // WORD, relay] >> place % WORD
        if not bits & 1:
            track["next"] += lowest_bit(bits) if bits else WORD - place % WORD
        elif frame - radios.video[place]["born"] > radios.delay_frames:
            mark_sent(radios, relay, place)
        else:
            return place
    return -1


@native_borrowing
def mark_sent(radios: Radios, relay: int, place: int) -> None:
    if radios.unsent[place // WORD, relay] >> place % WORD & 1:
        radios.unsent[place // WORD, relay] &= ~(1 << place % WORD)
        radios.tracks[relay, radios.video[place]["layer"]]["waiting"] -= 1


@native_borrowing
def drop_unsent(radios: Radios, relay: int, layer: int) -> None:
    if radios.tracks[relay, layer]["waiting"]:
        radios.tracks[relay, layer]["waiting"] = 0
        for word in range(radios.first_place[layer] // WORD, radios.first_place[layer + 1] // WORD):
            radios.unsent[word, relay] = 0


@native_borrowing
def waiting_packets(radios: Radios, relay: int) -> int:
    """To be passed on."""
    waiting = 0
    for layer in range(1, radios.each[relay]["layers"] + 1):
        waiting += radios.tracks[relay, layer]["waiting"]
    return waiting


@native_borrowing
def _vacate(radios: Radios, layer: int, place: int) -> None:
    has, unsent, bit = radios.has[place // WORD], radios.unsent[place // WORD], 1 << place % WORD
    for relay in range(len(has)):
        has[relay] &= ~bit
        if unsent[relay] & bit:
            mark_sent(radios, relay, place)
