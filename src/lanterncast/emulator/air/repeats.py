"""What several gateways hand their radios at once goes in a batch only once.

Every replica gets every batch, and a gateway's order holds all that its cable has brought. A *run* is a row
of video items, or one long note. One that an earlier order of the batch has too is replaced by a reference.
A replica puts it back for the radios that it plays. Of any other radio's order it needs no note, and only the
first copy of any video (`buffer.stock`).

A gateway that has napped hands over packets that others have brought frames ago. Every replica has those in
stock and would not look at them again, so only their prefixes go.

Invariant: a replica plays the same with such a batch as with the whole one, if orders were in relays' order.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac.buffer import place_of
from lanterncast.protocol.mac.fields import (
    ENVELOPE,
    ENVELOPE_BYTES,
    ITEM,
    ITEM_BYTES,
    ORDER,
    ORDER_BYTES,
    PREFIX_BYTES,
    SLOT_BYTES,
    Octets,
    copy,
    record_at,
    wide,
)
from lanterncast.protocol.mac.radio import VIDEO
from lanterncast.protocol.mac.state import Radios
from lanterncast.system.native import native_borrowing

REPEAT = 0xFF
"""The route of a reference, which no sound order has."""
REFERENCE = np.dtype([("back", "<u4"), ("size", "<u4"), ("relay", "<u4")])
"""Its body: how many bytes before it the run begins, the run's length, and whose order that is in."""
REFERENCE_BYTES = REFERENCE.itemsize
RUN = np.dtype([("at", np.int64), ("size", np.int64), ("relay", np.int64)])
KEPT_RUNS, LEAST_RUN_BYTES = 1021, 64
"""Runs are kept by a hash of their lengths and first bytes."""
_OPENING = np.dtype([("bytes", "<u8")])


@native_borrowing
def cut_stocked(radios: Radios, batch: Octets, out: Octets) -> int:
    """Fills `out`, and returns its length."""
    at = size = 0
    while at < len(batch):
        envelope, begin = record_at(batch, at, ENVELOPE), size
        end, items = at + ENVELOPE_BYTES + envelope["size"], _items_at(batch, at)
        size, at = _append(out, size, batch, at, items - at), items
        while at < end:
            item = record_at(batch, at, ITEM)
            is_cut = item["route"] == VIDEO and _is_stocked(radios, wide(item["kind"]), wide(item["target"]))
            kept = PREFIX_BYTES if is_cut else wide(item["size"])
            copy(out, size, batch, at, ITEM_BYTES + kept)
            record_at(out, size, ITEM)["size"] = kept
            size, at = size + ITEM_BYTES + kept, at + ITEM_BYTES + item["size"]
        record_at(out, begin, ENVELOPE)["size"] = size - begin - ENVELOPE_BYTES
    return size


@native_borrowing
def _is_stocked(radios: Radios, layer: int, true_seq: int) -> bool:
    splice = radios.splices[layer]
    if not splice["first"] <= true_seq < splice["top"]:
        return False
    packet = radios.video[place_of(radios, layer, true_seq - wide(splice["shift"]))]
    return bool(packet["seq"] == true_seq - splice["shift"] and packet["true_seq"] == true_seq)


@native_borrowing
def drop_repeats(batch: Octets, out: Octets, runs: NDArray[np.void]) -> int:
    """Fills `out`, and returns its length. `runs` is scratch."""
    at = size = 0
    for run in runs:
        run["size"] = 0
    while at < len(batch):
        envelope, begin = record_at(batch, at, ENVELOPE), size
        end, items = at + ENVELOPE_BYTES + envelope["size"], _items_at(batch, at)
        copy(out, size, batch, at, items - at)
        size, at = size + items - at, items
        while at < end:
            length = _run_end(batch, at, end) - at
            is_long = length >= LEAST_RUN_BYTES
            run = runs[_place(batch, at, length) if is_long else 0]
            if is_long and run["size"] == length and _starts_with(out[run["at"] :], batch[at : at + length]):
                size += _refer(out, size, run)
            else:
                if is_long:
                    run["at"], run["size"], run["relay"] = size, length, envelope["relay"]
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
def _run_end(batch: Octets, at: int, end: int) -> int:
    while True:
        item = record_at(batch, at, ITEM)
        at += ITEM_BYTES + wide(item["size"])
        if at == end or item["route"] != VIDEO or record_at(batch, at, ITEM)["route"] != VIDEO:
            return at


@native_borrowing
def _place(batch: Octets, at: int, length: int) -> int:
    return (wide(record_at(batch, at + ITEM_BYTES, _OPENING)["bytes"]) % KEPT_RUNS + length) % KEPT_RUNS


@native_borrowing
def _starts_with(kept: Octets, data: Octets) -> bool:
    differences = np.uint8(0)
    for k in range(len(data)):  # With no early end, it compares many bytes at a time.
        differences = np.uint8(differences | kept[k] ^ data[k])
    return not differences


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

    def drop(self, batch: Octets, stock: Radios | None = None) -> Octets:
        """Given any radios, it also cuts the packets that they have in `stock`."""
        self._make_room(2 * len(batch))
        if stock is not None:
            cut = self._room[len(batch) :]
            batch = cut[: cut_stocked(stock, batch, cut)]
        return self._room[: drop_repeats(batch, self._room, self._runs)]

    def restore(self, batch: Octets, is_played: NDArray[np.bool_], live: NDArray[np.bool_]) -> Octets:
        """Both arrays are by relay."""
        while (size := restore_repeats(batch, is_played, live, self._room)) > len(self._room):
            self._make_room(size)
        return self._room[:size]

    def _make_room(self, size: int) -> None:
        if size > len(self._room):
            self._room = np.empty(2 * size, np.uint8)
