"""The records of `radio` as numpy types, and the copying that compiled code needs for them."""

import re
from collections.abc import Callable
from struct import Struct
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from lanterncast.protocol.mac import radio
from lanterncast.system.native import has_compiler, native_borrowing
from lanterncast.video.stream import packets


def _intrinsic(name: str) -> object:
    if not has_compiler():
        return None
    from lanterncast.protocol.mac import intrinsics

    return getattr(intrinsics, name)


Octets = NDArray[np.uint8]
wide = cast(Callable[[Any], int], np.int64)
"""A narrow field as a plain number. numba would compile a function again for each width."""
lowest_bit = cast(Callable[[int], int], _intrinsic("lowest_bit"))
"""In compiled code: the position of the lowest bit that is set."""
nearest = native_borrowing(radio.nearest)


def _record(layout: Struct, names: str) -> np.dtype[np.void]:
    """A string of bytes is taken for 16-bit numbers."""
    fields = zip(names.split(), re.findall(r"(\d*)([A-Za-z])", layout.format), strict=True)
    return np.dtype([(name, f"<{int(size) // 2}u2" if size else "<" + code) for name, (size, code) in fields])


ITEM = _record(radio.ITEM, "route kind target size")
SLOT = _record(radio.SLOT, "slot layer")
FLOOD_HEAD = _record(radio.FLOOD_HEAD, "serial position wards")
FACT_HEAD = _record(radio.FACT_HEAD, "origin frame tag")
ORDER = _record(radio.ORDER, " ".join(radio.Order._fields))
INBOX = _record(
    radio.INBOX, "clock_ns heard stamp stamp_rest epoch frame lease thinking events overtaken overtaken_rest"
)
READING = _record(
    radio.READING,
    "sender boot packets bound rate rate_bound frame nominal_ns arrival_ns apart_ns spread lean",
)
BACKLOG = _record(radio.BACKLOG, "first second")
FLOW = _record(radio.FLOW, "waiting waiting_age newest whole_age whole lacking")
PREFIX = _record(packets.PREFIX, "born offset")
HEARD = _record(radio.HEARD, "sender packets missed frame promised firsts runs run_frames")
RUN = _record(radio.RUN, "route kind target size")
COUNT = _record(radio.COUNT, "count")
OUTLET_STATE = _record(radio.OUTLET_STATE, "waiting link_bytes heard_bytes trip queue_in queue_out")
ENVELOPE = _record(radio.ENVELOPE, "relay size")

ITEM_BYTES, SLOT_BYTES, ORDER_BYTES, RUN_BYTES = ITEM.itemsize, SLOT.itemsize, ORDER.itemsize, RUN.itemsize
INBOX_BYTES, READING_BYTES, HEARD_BYTES = INBOX.itemsize, READING.itemsize, HEARD.itemsize
FACT_HEAD_BYTES, FLOW_BYTES, PREFIX_BYTES = FACT_HEAD.itemsize, FLOW.itemsize, PREFIX.itemsize
COUNT_BYTES, OUTLET_STATE_BYTES = COUNT.itemsize, OUTLET_STATE.itemsize
BACKLOG_BYTES, ENVELOPE_BYTES, FLOOD_HEAD_BYTES = BACKLOG.itemsize, ENVELOPE.itemsize, FLOOD_HEAD.itemsize


record_at = cast(Callable[[Octets, int, np.dtype[np.void]], np.void], _intrinsic("record_at"))
"""In compiled code: the record that lies at an offset of a byte array, unchecked and not copied."""


copy = cast(Callable[[Octets, int, Octets, int, int], None], _intrinsic("copy"))
"""In compiled code, unchecked: to an offset of one byte array, from an offset of another, so many bytes."""
