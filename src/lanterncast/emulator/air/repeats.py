"""Video that several gateways hand their radios at once goes in a batch only once.

Every replica gets every batch, and a gateway's order holds all that its cable has brought. So a *run* of
video items that an earlier order of the batch has too is replaced by a reference. A replica puts it back for
the radios that it plays. Of any other radio's video it needs only the first copy (`buffer.stock`).

Invariant: a replica plays the same with such a batch as with the whole one, if orders were in relays' order.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac.fields import (
    ENVELOPE,
    ENVELOPE_BYTES,
    ITEM,
    ITEM_BYTES,
    ORDER,
    ORDER_BYTES,
    SLOT_BYTES,
    Octets,
    copy,
    record_at,
    wide,
)
from lanterncast.protocol.mac.radio import VIDEO
from lanterncast.system.native import native_borrowing

REPEAT = 0xFF
"""The route of a reference, which no sound order has."""
REFERENCE = np.dtype([("back", "<u4"), ("size", "<u4"), ("relay", "<u4")])
"""Its body: how many bytes before it the run begins, the run's length, and whose order that is in."""
REFERENCE_BYTES = REFERENCE.itemsize
RUN = np.dtype([("at", np.int64), ("size", np.int64), ("relay", np.int64)])
KEPT_RUNS = 8
"""Gateways that are fed at different times have different runs."""


@native_borrowing
def drop_repeats(batch: Octets, out: Octets, runs: NDArray[np.void]) -> int:
    """Fills `out`, and returns its length. `runs` is scratch."""
    at = size = found = 0
    while at < len(batch):
        envelope, begin = record_at(batch, at, ENVELOPE), size
        end, items = at + ENVELOPE_BYTES + envelope["size"], _items_at(batch, at)
        copy(out, size, batch, at, items - at)
        size, at = size + items - at, items
        while at < end:
            is_video = record_at(batch, at, ITEM)["route"] == VIDEO
            length = _run_end(batch, at, end, is_video) - at
            is_long = is_video and length > ITEM_BYTES + REFERENCE_BYTES
            same = _find(runs[: min(found, len(runs)) * is_long], out, batch[at : at + length])
            if same >= 0:
                size += _refer(out, size, runs[same])
            else:
                if is_long:
                    run = runs[found % len(runs)]
                    run["at"], run["size"], run["relay"], found = size, length, envelope["relay"], found + 1
                copy(out, size, batch, at, length)
                size += length
            at += length
        record_at(out, begin, ENVELOPE)["size"] = size - begin - ENVELOPE_BYTES
    return size


@native_borrowing
def restore_repeats(batch: Octets, is_played: NDArray[np.bool_], live: NDArray[np.bool_], out: Octets) -> int:
    """Returns the length of the batch that is to be played. It is in `out`, if that is so long."""
    at = size = 0
    while at < len(batch):
        envelope, begin = record_at(batch, at, ENVELOPE), size
        end, items = at + ENVELOPE_BYTES + envelope["size"], _items_at(batch, at)
        size, at = _append(out, size, batch, at, items - at), items
        while at < end:
            item = record_at(batch, at, ITEM)
            if item["route"] != REPEAT:
                size = _append(out, size, batch, at, ITEM_BYTES + wide(item["size"]))
            else:
                run = record_at(batch, at + ITEM_BYTES, REFERENCE)
                if is_played[envelope["relay"]] or not live[run["relay"]]:
                    size = _append(out, size, batch, at - wide(run["back"]), wide(run["size"]))
            at += ITEM_BYTES + item["size"]
        if size <= len(out):
            record_at(out, begin, ENVELOPE)["size"] = size - begin - ENVELOPE_BYTES
    return size


@native_borrowing
def _items_at(batch: Octets, at: int) -> int:
    slot_count = wide(record_at(batch, at + ENVELOPE_BYTES, ORDER)["slot_count"])
    return at + ENVELOPE_BYTES + ORDER_BYTES + slot_count * SLOT_BYTES


@native_borrowing
def _run_end(batch: Octets, at: int, end: int, is_video: bool) -> int:
    while at < end and (record_at(batch, at, ITEM)["route"] == VIDEO) == is_video:
        at += ITEM_BYTES + wide(record_at(batch, at, ITEM)["size"])
    return at


@native_borrowing
def _find(runs: NDArray[np.void], out: Octets, data: Octets) -> int:
    for place in range(len(runs)):
        if runs[place]["size"] == len(data):
            kept, differences = out[runs[place]["at"] :], np.uint8(0)
            for k in range(len(data)):  # With no early end, it compares many bytes at a time.
                differences = np.uint8(differences | kept[k] ^ data[k])
            if not differences:
                return place
    return -1


@native_borrowing
def _refer(out: Octets, at: int, run: np.void) -> int:
    item, body = record_at(out, at, ITEM), record_at(out, at + ITEM_BYTES, REFERENCE)
    item["route"], item["kind"], item["target"], item["size"] = REPEAT, 0, 0, REFERENCE_BYTES
    body["back"], body["size"], body["relay"] = at - run["at"], run["size"], run["relay"]
    return ITEM_BYTES + REFERENCE_BYTES


@native_borrowing
def _append(out: Octets, size: int, batch: Octets, at: int, length: int) -> int:
    if size + length <= len(out):
        copy(out, size, batch, at, length)
    return size + length


class Repeats:
    """Each result lasts until the next call."""

    def __init__(self) -> None:
        self._runs, self._room = np.zeros(KEPT_RUNS, RUN), np.empty(0, np.uint8)

    def drop(self, batch: Octets) -> Octets:
        self._make_room(len(batch))
        return self._room[: drop_repeats(batch, self._room, self._runs)]

    def restore(self, batch: Octets, is_played: NDArray[np.bool_], live: NDArray[np.bool_]) -> Octets:
        """Both arrays are by relay."""
        while (size := restore_repeats(batch, is_played, live, self._room)) > len(self._room):
            self._make_room(size)
        return self._room[:size]

    def _make_room(self, size: int) -> None:
        if size > len(self._room):
            self._room = np.empty(2 * size, np.uint8)
