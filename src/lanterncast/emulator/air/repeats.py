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
def drop_repeats(stock: Radios, cuts: bool, batch: Octets, out: Octets, runs: NDArray[np.void]) -> int:
    """Fills `out`, and returns its length. `runs` is scratch."""
    at = size = 0
    for run in runs:
        run["size"] = 0
    while at < len(batch):
        envelope, begin = record_at(batch, at, ENVELOPE), size
        end, items = at + ENVELOPE_BYTES + envelope["size"], _items_at(batch, at)
        size, at = _append(out, size, batch, at, items - at), items
        run_at = size
        while at < end:
            item = record_at(batch, at, ITEM)
            is_video, whole = item["route"] == VIDEO, wide(item["size"])
            is_cut = cuts and is_video and _is_stocked(stock, wide(item["kind"]), wide(item["target"]))
            kept = PREFIX_BYTES if is_cut else whole
            item_at, size = size, _append(out, size, batch, at, ITEM_BYTES + kept)
            record_at(out, item_at, ITEM)["size"] = kept
            at += ITEM_BYTES + whole
            if at == end or not is_video or record_at(batch, at, ITEM)["route"] != VIDEO:
                size = run_at = _end_run(out, run_at, size, wide(envelope["relay"]), runs)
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
def _is_stocked(radios: Radios, layer: int, true_seq: int) -> bool:
    splice = radios.splices[layer]
    if not splice["first"] <= true_seq < splice["top"]:
        return False
    packet = radios.video[place_of(radios, layer, true_seq - wide(splice["shift"]))]
    return bool(packet["seq"] == true_seq - splice["shift"] and packet["true_seq"] == true_seq)


@native_borrowing
def _end_run(out: Octets, at: int, end: int, relay: int, runs: NDArray[np.void]) -> int:
    """Notes the run that has just been written, or puts a reference in its place. Returns its new end."""
    length = end - at
    if length < LEAST_RUN_BYTES:
        return end
    run = runs[_place(out, at, length)]
    if run["size"] == length and _starts_with(out[run["at"] :], out[at:end]):
        return at + _refer(out, at, run)
    run["at"], run["size"], run["relay"] = at, length, relay
    return end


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

    def drop(self, batch: Octets, stock: Radios, *, cuts_stocked: bool) -> Octets:
        """Any district's radios will do as the `stock`."""
        self._make_room(len(batch))
        return self._room[: drop_repeats(stock, cuts_stocked, batch, self._room, self._runs)]

    def restore(self, batch: Octets, is_played: NDArray[np.bool_], live: NDArray[np.bool_]) -> Octets:
        """Both arrays are by relay."""
        while (size := restore_repeats(batch, is_played, live, self._room)) > len(self._room):
            self._make_room(size)
        return self._room[:size]

    def _make_room(self, size: int) -> None:
        if size > len(self._room):
            self._room = np.empty(2 * size, np.uint8)
