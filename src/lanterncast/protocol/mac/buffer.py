"""The video that radios hold, for as long as it can still be played.

A packet's *place* follows from its layer and seq, and each radio has a bit for each place. Its *age* is the
time since its picture left the encoder. A *hole* is a packet that a radio lacks, below the newest that it
has.

A new head-end's seqs jump ahead, and would land on the places of video that is still to be played. So a jump
is *spliced* out of the seqs by which packets are stored. That is each store's own affair: the air, relays and
the record have the true seqs. A radio that sees a jump asks for the new seqs from a multiple of `SEQ_GRAIN`,
where head-ends begin, and for no more of the old ones, since it cannot know where they ended.

Invariant: a radio's bit is set only for the very packet that the place now stands for, and only once the
radio has heard or decoded that packet, or been handed it by a gateway's cable.
"""

import numpy as np

from lanterncast.protocol.mac.fields import (
    ITEM,
    ITEM_BYTES,
    PREFIX,
    Octets,
    copy,
    lowest_bit,
    record_at,
    wide,
)
from lanterncast.protocol.mac.state import WORD, Radios, next_row
from lanterncast.system.native import native_unsigned
from lanterncast.video.stream.packets import BEGINS_KEYFRAME, SEQ_GRAIN

BRIDGED_SHARE = 0.75
"""Of the delay. A longer break could not be made good in time, and fetching it would hold up what follows."""
TIGHT_BRIDGED_SHARE = 0.5
"""The same in a rescue, for a sender that would take longer to catch up than the break lasted. A relay a hop
further on, for which the break is just too long, waits it out a second time while the backlog passes."""
LATE_SHARE, LONG_SHARE = 0.85, 0.12
"""Of the delay. A queue that is so old, and would take so long to send, is skipped up to a keyframe."""
STANDING_SHARE, LOSSY_COPIES = 0.35, 3
"""The same at this age, if no slot is spare and links lose so much that floods are sent so often."""
SHORT_SHARE = 0.04
"""So short a break is always made good."""


@native_unsigned
def place_of(radios: Radios, layer: int, seq: int) -> int:
    first = radios.first_place[layer]
    return wide(first + (seq & radios.first_place[layer + 1] - first - 1))


@native_unsigned
def reach(radios: Radios, layer: int) -> int:
    """How many of a layer's packets a radio can tell apart."""
    return wide(radios.first_place[layer + 1] - radios.first_place[layer] - WORD)


@native_unsigned
def oldest_seq(radios: Radios, relay: int, layer: int) -> int:
    """That a radio can still speak of."""
    return wide(radios.tracks[relay, layer]["top"] - reach(radios, layer))


@native_unsigned
def has_place(radios: Radios, relay: int, place: int) -> bool:
    return bool(radios.has[place // WORD, relay] >> place % WORD & 1)


@native_unsigned
def holds(radios: Radios, relay: int, layer: int, seq: int) -> bool:
    place = place_of(radios, layer, seq)
    return has_place(radios, relay, place) and radios.video[place]["seq"] == seq


@native_unsigned
def born_of(radios: Radios, layer: int, seq: int) -> int:
    """The frame in which a packet's picture left the encoder."""
    return wide(radios.video[place_of(radios, layer, seq)]["born"])


@native_unsigned
def next_held(radios: Radios, relay: int, layer: int, seq: int) -> int:
    """The first from `seq` on that the radio holds, or its top."""
    return _next_unlike(radios, relay, layer, seq, wide(0))


@native_unsigned
def _next_lacked(radios: Radios, relay: int, layer: int, seq: int) -> int:
    return _next_unlike(radios, relay, layer, seq, wide(-1))


@native_unsigned
def _next_unlike(radios: Radios, relay: int, layer: int, seq: int, word: int) -> int:
    top, seq = wide(radios.tracks[relay, layer]["top"]), max(seq, oldest_seq(radios, relay, layer))
    while seq < top:
        place = place_of(radios, layer, seq)
        bits = (radios.has[place // WORD, relay] ^ word) >> place % WORD
        if bits:
            return min(seq + lowest_bit(bits), top)
        seq += WORD - place % WORD
    return top


@native_unsigned
def inject(radios: Radios, relay: int, data: Octets, frame: int) -> None:
    """A packet that a gateway has from its cable, as an item."""
    place = stock(radios, data, frame)
    if place >= 0:
        take_in_all(radios, relay, place)


@native_unsigned
def take_in_all(radios: Radios, relay: int, place: int) -> None:
    """Each of a relay's rows takes a packet that this one has heard. An outlet does not send it back."""
    row = relay
    while True:
        if not has_place(radios, row, place):
            take(radios, row, place)
        row = next_row(radios, row)
        if row == relay:
            break
    if radios.each[relay]["far"]:
        mark_sent(radios, relay, place)


@native_unsigned
def stock(radios: Radios, data: Octets, frame: int) -> int:
    """Gives a packet its place, or -1. Radios that are shown the same packets in turn agree on all places."""
    item, prefix = record_at(data, 0, ITEM), record_at(data, ITEM_BYTES, PREFIX)
    layer = wide(item["kind"])
    splice, ring = radios.splices[layer], reach(radios, layer) + WORD
    top = wide(splice["top"] - splice["shift"])
    seq = _spliced(splice, wide(item["target"]), reach(radios, layer))
    place = place_of(radios, layer, seq)
    packet = radios.video[place]
    if seq < max(0, top - ring):
        return -1
    for passed in range(max(top, seq + 1 - ring), seq + 1):
        _vacate(radios, place_of(radios, layer, passed))
    if packet["seq"] < seq:
        packet["true_seq"] = item["target"]
        # One that waited out a long pause must not seem to come from the future, and hold up the rest.
        age = max(0, (frame - prefix["born"] + radios.delay_frames) % BEGINS_KEYFRAME - radios.delay_frames)
        packet["seq"], packet["layer"], packet["size"], packet["born"] = seq, layer, item["size"], frame - age
        packet["keyframe"] = prefix["born"] >= BEGINS_KEYFRAME
        copy(radios.payloads, place * radios.payload_bytes, data, ITEM_BYTES, wide(item["size"]))
    return place if packet["true_seq"] == item["target"] else -1


@native_unsigned
def _spliced(splice: np.void, true_seq: int, least_jump: int) -> int:
    """It is negative for a packet that comes only after its seq has been spliced out."""
    first = true_seq - true_seq % SEQ_GRAIN
    if 0 < splice["top"] < first and true_seq - splice["top"] >= least_jump:
        splice["first"], splice["shift_before"] = first, splice["shift"]
        splice["shift"] += first - splice["top"] - 1  # A hole stays, as for a radio that missed the last.
    splice["top"] = max(splice["top"], true_seq + 1)
    if true_seq >= splice["first"]:
        return wide(true_seq - splice["shift"])
    seq = wide(true_seq - splice["shift_before"])
    return seq if seq < splice["first"] - splice["shift"] - 1 else -1


@native_unsigned
def take(radios: Radios, relay: int, place: int) -> None:
    """A packet that the radio did not have. It is to be passed on if the radio sends its layer.

    An old one that it had given up is not, or a sender would become as late as the latest that it overhears.
    """
    packet = radios.video[place]
    layer, seq = wide(packet["layer"]), wide(packet["seq"])
    track = radios.tracks[relay, layer]
    if seq >= track["top"]:
        born = wide(packet["born"])
        broken_off = born - track["top_born"] > _bridged_frames(radios, relay, layer, born)
        shift = packet["true_seq"] - seq
        if (
            not track["top"]
            or seq - track["top"] >= reach(radios, layer)
            or (broken_off and seq + shift > track["top"] + track["shift"])
        ):
            drop_unsent(radios, relay, layer)
            track["start"] = track["wanted"] = seq
        elif shift != track["shift"]:
            track["start"] = track["wanted"] = seq - packet["true_seq"] % SEQ_GRAIN
        if shift != track["shift"]:
            track["shift"], track["top_before"] = shift, track["top"]
        track["top"], track["top_born"] = seq + 1, packet["born"]
    elif seq <= oldest_seq(radios, relay, layer) or (
        packet["true_seq"] - seq != track["shift"] and seq >= track["top_before"]
    ):
        return
    radios.has[place // WORD, relay] |= 1 << place % WORD
    is_fresh = track["top_born"] - packet["born"] <= SHORT_SHARE * radios.delay_frames
    is_awaited = is_fresh or seq >= track["wanted"] or seq < track["top_before"]
    track["wanted"] += track["wanted"] == seq
    if is_awaited and layer <= radios.each[relay]["layers"] and seq >= track["skipped"]:
        mark_unsent(radios, relay, place)


@native_unsigned
def _bridged_frames(radios: Radios, relay: int, layer: int, born: int) -> float:
    """A relay that plays sooner than the delay, as after a restart, bridges less of an upper layer.

    The packet that ends a break may itself be late. Base packets from before it would then come at their last
    moment, and keep newer ones waiting until theirs. A rescue, with its few slots, allows for less.
    A short delay keeps so little that all of its base layer is worth fetching, or any burst would lose some.
    """
    delay = radios.delay_frames if layer > 1 else radios.patient_frames
    ripeness = radios.each[relay]["order"]["ripeness"] * (layer > 1)
    epoch, age = radios.each[relay]["order"]["epoch"], radios.each[relay]["heard_frame"] - born
    longest = BRIDGED_SHARE * delay
    if epoch and epoch % 2 == 0:
        is_tight = 0 < radios.each[relay]["order"]["slot_count"] < 2 * radios.base_slots
        longest = (TIGHT_BRIDGED_SHARE * delay if is_tight else longest) - age
    elif layer == 1:
        longest = min(longest, LATE_SHARE * delay - age)
    longest = max(longest, LONG_SHARE * delay)
    return float(min(longest, max(ripeness, SHORT_SHARE * delay) if ripeness else delay))


@native_unsigned
def first_hole(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """The first that could still be played, or the top if there is none."""
    track = radios.tracks[relay, layer]
    seq = _next_lacked(radios, relay, layer, wide(track["wanted"]))
    while seq < track["top"]:
        after = next_held(radios, relay, layer, seq)
        if after < track["top"] and frame - born_of(radios, layer, after) <= radios.delay_frames:
            break
        seq = _next_lacked(radios, relay, layer, after)
    return seq


@native_unsigned
def give_up_holes(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """Wants none below the `first_hole` any longer, and returns that."""
    hole = radios.tracks[relay, layer]["wanted"] = first_hole(radios, relay, layer, frame)
    return hole


@native_unsigned
def first_unsent(radios: Radios, relay: int, layer: int) -> int:
    """The seq of the oldest packet that waits to be passed on. Some packet must be waiting."""
    seq = wide(radios.tracks[relay, layer]["next"])
    while True:
        place = place_of(radios, layer, seq)
        bits = radios.unsent[place // WORD, relay] >> place % WORD
        if bits:
            return seq + lowest_bit(bits)
        seq += WORD - place % WORD


@native_unsigned
def give_up_late(radios: Radios, relay: int, layer: int, frame: int) -> int:
    """Drops the packets that are too late to be passed on. Returns the place of the oldest left, or -1."""
    track = radios.tracks[relay, layer]
    while track["waiting"]:
        track["next"] = first_unsent(radios, relay, layer)
        place = place_of(radios, layer, track["next"])
        if not _is_too_late(radios, relay, radios.video[place], frame):
            return place
        mark_sent(radios, relay, place)
    return -1


@native_unsigned
def _is_too_late(radios: Radios, relay: int, packet: np.void, frame: int) -> bool:
    """A sender with no slot to spare would stay as late for good, and nothing beyond it would be in time.

    One that has lately restarted skips upper layers that it could not play, as its district could not either.
    Where repairs take what the base layer leaves, a queue never drains, and later hops need that time too.
    """
    layer, age = wide(packet["layer"]), frame - packet["born"]
    track, slots = radios.tracks[relay, layer], radios.each[relay]["order"]["slot_count"]
    is_long = track["waiting"] > LONG_SHARE * radios.delay_frames * slots > 0
    ripeness = radios.each[relay]["order"]["ripeness"] * (layer > 1) or radios.delay_frames
    stands = slots <= radios.base_slots and radios.each[relay]["order"]["flood_copies"] >= LOSSY_COPIES
    late_frames = LATE_SHARE * radios.delay_frames
    if stands:
        late_frames = min(late_frames, STANDING_SHARE * radios.patient_frames)
    if is_long and age > min(late_frames, ripeness) and packet["seq"] >= track["skipped"]:
        for seq in range(packet["seq"] + 1, track["top"]):
            if holds(radios, relay, layer, seq) and radios.video[place_of(radios, layer, seq)]["keyframe"]:
                track["skipped"] = seq
    return bool(age > radios.delay_frames or packet["seq"] < track["skipped"])


@native_unsigned
def mark_unsent(radios: Radios, relay: int, place: int) -> None:
    """It must not be waiting already."""
    seq, track = radios.video[place]["seq"], radios.tracks[relay, radios.video[place]["layer"]]
    radios.unsent[place // WORD, relay] |= 1 << place % WORD
    track["next"] = min(track["next"], seq) if track["waiting"] else seq
    track["waiting"] += 1


@native_unsigned
def mark_sent(radios: Radios, relay: int, place: int) -> None:
    if radios.unsent[place // WORD, relay] >> place % WORD & 1:
        radios.unsent[place // WORD, relay] &= ~(1 << place % WORD)
        radios.tracks[relay, radios.video[place]["layer"]]["waiting"] -= 1


@native_unsigned
def drop_unsent(radios: Radios, relay: int, layer: int) -> None:
    if radios.tracks[relay, layer]["waiting"]:
        radios.tracks[relay, layer]["waiting"] = 0
        for word in range(radios.first_place[layer] // WORD, radios.first_place[layer + 1] // WORD):
            radios.unsent[word, relay] = 0


@native_unsigned
def waiting_packets(radios: Radios, relay: int) -> int:
    """To be passed on."""
    waiting = 0
    for layer in range(1, radios.each[relay]["layers"] + 1):
        waiting += radios.tracks[relay, layer]["waiting"]
    return waiting


@native_unsigned
def _vacate(radios: Radios, place: int) -> None:
    has, unsent, bit = radios.has[place // WORD], radios.unsent[place // WORD], 1 << place % WORD
    for relay in range(len(has)):
        has[relay] &= ~bit
        if unsent[relay] & bit:
            mark_sent(radios, relay, place)
