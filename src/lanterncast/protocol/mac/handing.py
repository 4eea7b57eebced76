"""The video that a radio hands its relay: each layer in order, shortly before it is played.

The radio's buffer is the only one, so it waits at a hole until the order's patience is over, and then goes
on after it. A relay that is dark cannot wait so long, and has the radio *seek* a whole keyframe beyond the
hole.

While notices stand, what waits behind a hole in the base layer is also handed over early, as layer 0.

Invariant: a layer's packets are handed over in order, and each once. Nothing here changes a radio
(`inboxes`).
"""

import numpy as np

from lanterncast.protocol.mac import fields
from lanterncast.protocol.mac.buffer import (
    born_of,
    first_hole,
    first_unsent,
    has_place,
    holds,
    next_held,
    oldest_seq,
    place_of,
    reach,
)
from lanterncast.protocol.mac.fields import RUN_BYTES, Octets, copy, record_at, wide
from lanterncast.protocol.mac.radio import MAX_ORDER_FRAMES, PROMPT, SEEK, VIDEO
from lanterncast.protocol.mac.state import Radios
from lanterncast.system.native import native_unsigned

_OLDEST_AGE = 0x7FFF
_LOOK_PAST_PICTURES = 15
"""For so long a hole may hold up the notices behind it. Most are mended sooner."""


@native_unsigned
def pass_over_stale(radios: Radios, inbox: np.void, frame: int) -> None:
    """A radio that was deaf or has been restored holds much that is too old to be played."""
    relay, oldest_born = wide(inbox["relay"]), frame - radios.delay_frames - MAX_ORDER_FRAMES
    for layer in range(1, radios.layer_count + 1):
        seq = next_held(radios, relay, layer, wide(inbox["next_seq"][layer]))
        while seq < radios.tracks[relay, layer]["top"] and born_of(radios, layer, seq) < oldest_born:
            inbox["next_seq"][layer] = seq + 1
            seq = next_held(radios, relay, layer, seq + 1)


@native_unsigned
def most_to_hand(radios: Radios, inbox: np.void) -> int:
    """A bound on the packets in the next inbox."""
    count = 0
    for layer in range(1, radios.layer_count + 1):
        top = radios.tracks[inbox["relay"], layer]["top"]
        waiting = min(max(0, top - inbox["next_seq"][layer]), 2 * reach(radios, layer))
        count += waiting * (2 if layer == 1 and radios.each[inbox["relay"]]["order"]["flags"] & PROMPT else 1)
    return count


@native_unsigned
def describe(radios: Radios, relay: int, layer: int, frame: int, flow: np.void) -> None:
    """Fills in a `FLOW`."""
    track, hole = radios.tracks[relay, layer], first_hole(radios, relay, layer, frame)
    whole_born = wide(track["top_born"])
    if hole < track["top"]:
        last = wide(track["top_before"] if hole == track["start"] else hole) - 1
        whole_born = born_of(radios, layer, last) if holds(radios, relay, layer, last) else 0
        if layer == 1:
            whole_born = max(whole_born, _last_decodable(radios, relay, hole))
    flow["waiting"], flow["waiting_age"] = track["waiting"], 0
    if track["waiting"]:
        flow["waiting_age"] = _age(frame, born_of(radios, layer, first_unsent(radios, relay, layer)))
    flow["newest"], flow["whole_age"] = track["top"], _age(frame, whole_born)
    flow["whole"], flow["lacking"] = whole_born, 0
    if hole < track["top"]:
        span = _age(wide(track["top_born"]), max(whole_born, frame - radios.delay_frames))
        flow["lacking"] = _count_holes(radios, relay, layer, hole) * span // (track["top"] - hole)


@native_unsigned
def hand_over(radios: Radios, inbox: np.void, layer: int, frame: int, out: Octets, at: int) -> int:
    """Writes `RUN`s from `at` on, and returns where they end."""
    relay, seq = wide(inbox["relay"]), wide(inbox["next_seq"][layer])
    order = radios.each[relay]["order"]
    is_prompt, patience = layer == 1 and order["flags"] & PROMPT != 0, wide(order["patience"])
    if order["flags"] & SEEK:
        keyframe = _keyframe_past_hole(radios, relay, layer, max(seq, oldest_seq(radios, relay, layer)))
        inbox["next_seq"][layer] = max(seq, keyframe)
    ripeness = 0 if is_prompt else wide(order["ripeness"])
    at = _write_runs(radios, inbox, layer, frame - ripeness, frame - patience, out, at)
    if is_prompt:
        inbox["next_seq"][0] = max(inbox["next_seq"][0], inbox["next_seq"][1])
        at = _write_runs(
            radios, inbox, 0, frame, frame - _LOOK_PAST_PICTURES * radios.picture_frames, out, at
        )
    return at


@native_unsigned
def _write_runs(
    radios: Radios, inbox: np.void, kind: int, ripe_born: int, overdue_born: int, out: Octets, at: int
) -> int:
    """Hands over what is ripe, up to a hole behind which nothing is overdue. Kind 0 is of the base layer."""
    relay, layer, seq = wide(inbox["relay"]), max(kind, 1), wide(inbox["next_seq"][kind])
    track, run_at, follower = radios.tracks[relay, layer], -1, 0
    while seq < track["top"]:
        if not holds(radios, relay, layer, seq):
            after = next_held(radios, relay, layer, seq)
            awaited = track["start"] < after < track["top"] or after < track["top_before"]
            if awaited and born_of(radios, layer, after) > overdue_born:
                break
            seq, run_at = after, -1
            continue
        place = place_of(radios, layer, seq)
        # A packet is dated by its newest picture, and its oldest may be that of the packet before.
        if holds(radios, relay, layer, seq - 1) and born_of(radios, layer, seq - 1) > ripe_born:
            break
        true_seq = wide(radios.video[place]["true_seq"])
        if run_at < 0 or true_seq != follower:
            run_at, at = at, at + RUN_BYTES
            run = record_at(out, run_at, fields.RUN)
            run["route"], run["kind"], run["target"] = VIDEO, kind, true_seq
        size = wide(radios.video[place]["size"])
        copy(out, at, radios.payloads, place * radios.payload_bytes, size)
        at, seq, follower = at + size, seq + 1, true_seq + 1
        record_at(out, run_at, fields.RUN)["size"] = at - run_at - RUN_BYTES
        run_at = run_at if size == radios.payload_bytes else -1
    inbox["next_seq"][kind] = seq
    return at


@native_unsigned
def _count_holes(radios: Radios, relay: int, layer: int, first: int) -> int:
    count = 0
    for seq in range(first, radios.tracks[relay, layer]["top"]):
        count += not has_place(radios, relay, place_of(radios, layer, seq))
    return count


@native_unsigned
def _age(frame: int, born: int) -> int:
    return min(max(frame - born, 0), _OLDEST_AGE)


@native_unsigned
def _last_decodable(radios: Radios, relay: int, hole: int) -> int:
    """When the newest base packet was born that follows a keyframe's first without a hole, past this one."""
    born, follows = 0, False
    for seq in range(hole, radios.tracks[relay, 1]["top"]):
        packet = radios.video[place_of(radios, 1, seq)]
        follows = holds(radios, relay, 1, seq) and (follows or packet["keyframe"])
        born = packet["born"] if follows else born
    return born


@native_unsigned
def _keyframe_past_hole(radios: Radios, relay: int, layer: int, first: int) -> int:
    """The first packet of the first whole keyframe, if a hole lies before that. Otherwise -1."""
    keyframe, holed = -1, False
    for seq in range(first, radios.tracks[relay, layer]["top"]):
        packet = radios.video[place_of(radios, layer, seq)]
        if not holds(radios, relay, layer, seq):
            keyframe, holed = -1, True
        elif keyframe >= 0 and packet["born"] > born_of(radios, layer, keyframe) + radios.picture_frames:
            return keyframe if holed else -1
        elif keyframe < 0 and packet["keyframe"]:
            keyframe = seq
    return -1
