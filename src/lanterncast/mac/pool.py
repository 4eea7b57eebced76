"""Which packet a stream slot carries. A radio pools its slots, so each may carry any layer that it sends.

A packet's *lag* is how far it is behind the newest that the radio has had in its layer, in frames. It counts
both a wait in this radio's queue and a wait for repair further up. A slot goes to the first of these:

1. The base layer with its repeats, and then the layer whose next packet lags most. A lag counts for more in a
   lower layer, so when slots are too few it is the top layer that falls behind.
2. An upper layer's packet whose echo has not been heard (`repeats`).
3. A repair that is not hurried.
4. On a lossy link, the packet just sent that lags most, once more.

Invariant: repairs go ahead of a layer's video only while little of that is waiting, so however many there
are, they cannot stop it.
"""

import numpy as np

from lanterncast.mac.fields import wide
from lanterncast.mac.radio import SPARE_BITS, YIELD_FRAMES
from lanterncast.mac.state import COPY_BITS, OLDEST, Radios, item_at, peek, pop, video_queue
from lanterncast.system.native import native_borrowing


@native_borrowing
def next_queue(radios: Radios, radio: np.void, relay: int) -> tuple[int, bool]:
    """The queue whose turn it is, or -1, and whether the slot would otherwise be idle."""
    best, idle, most = -1, -1, 0.0
    for layer in range(1, radio["layers"] + 1):
        queue = video_queue(layer)
        if not (radio["layer_slots"][layer] and radio["queues"][queue, 1] + radio["queues"][queue + 1, 1]):
            continue
        entry, waiting = _next_video(radios, radio, relay, layer), wide(radio["queues"][queue, 1])
        repair = peek(radios.queues, radio, relay, queue + 1, radios.span[OLDEST])
        if repair >= 0 and radio["order"]["hurried"] >> layer & 1:
            if waiting <= YIELD_FRAMES * radio["layer_slots"][layer]:
                entry, queue, waiting = repair, queue + 1, waiting + radio["queues"][queue + 1, 1]
        elif repair >= 0 and idle < 0:
            idle = queue + 1
        if entry < 0:
            continue
        if layer == 1:
            return queue, False
        urgency = max(lag_frames(radios, radio, entry >> COPY_BITS), waiting / pace(radio, layer)) / layer
        if urgency > most:
            best, most = queue, urgency
    return (best, False) if best >= 0 else (idle, True)


@native_borrowing
def waiting_frames(radio: np.void) -> float:
    """How long the video that waits would take in all the slots."""
    waiting = 0
    for layer in range(1, radio["layers"] + 1):
        waiting += radio["queues"][video_queue(layer), 1]
    return waiting / max(1, wide(radio["order"]["slot_count"]))


@native_borrowing
def _next_video(radios: Radios, radio: np.void, relay: int, layer: int) -> int:
    """Drops what is too old to send first."""
    queues, queue = radios.queues, video_queue(layer)
    while radio["queues"][queue, 1] > radios.longest_queue_frames * radio["order"]["slot_count"]:
        pop(queues, radio, queue)
    entry = peek(queues, radio, relay, queue, radios.span[OLDEST])
    first_seq = wide(radio["order"]["base_from"]) * (layer == 1)
    while entry >= 0 and item_at(radios.store, entry >> COPY_BITS)["target"] < first_seq:
        pop(queues, radio, queue)
        entry = peek(queues, radio, relay, queue, radios.span[OLDEST])
    return entry


@native_borrowing
def lag_frames(radios: Radios, radio: np.void, address: int) -> float:
    item = item_at(radios.store, address)
    layer = wide(item["kind"])
    return float(max(1, radio["newest"][layer] - item["target"] + 1) / pace(radio, layer))


@native_borrowing
def pace(radio: np.void, layer: int) -> int:
    """The layer's slots in the ladder, which is about how many packets it has in a frame."""
    spare = radio["order"]["spare"] >> SPARE_BITS * (layer - 1) & (1 << SPARE_BITS) - 1
    return max(1, wide(radio["layer_slots"][layer] - spare))
