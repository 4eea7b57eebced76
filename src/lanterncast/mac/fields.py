"""The records of `radio` as numpy types, and the copying that compiled code needs for them."""

import re
from collections.abc import Callable
from struct import Struct
from typing import Any, cast

import numba
import numpy as np
from numba.extending import intrinsic
from numpy.typing import NDArray

from lanterncast.mac import radio
from lanterncast.model.native import native_borrowing

Octets = NDArray[np.uint8]
wide = cast(Callable[[Any], int], np.int64)
"""A narrow field as a plain number. numba would compile a function again for each width."""


def _record(layout: Struct, names: str) -> np.dtype[np.void]:
    codes = re.findall(r"[A-Za-z]", layout.format)
    return np.dtype([(name, "<" + code) for name, code in zip(names.split(), codes, strict=True)])


ITEM = _record(radio.ITEM, "route kind covers target size")
SLOT = _record(radio.SLOT, "slot layer")
FLOOD_HEAD = _record(radio.FLOOD_HEAD, "serial position")
ORDER = _record(radio.ORDER, " ".join(radio.Order._fields))
INBOX = _record(radio.INBOX, "clock_ns heard stamp stamp_rest epoch frame lease thinking")
READING = _record(
    radio.READING,
    "place boot packets bound rate rate_bound frame nominal_ns arrival_ns apart_ns spread lean",
)
BACKLOG = _record(radio.BACKLOG, "first second")
HEARD = _record(radio.HEARD, "place packets missed frame promised firsts")
RUN = _record(radio.RUN, "route kind covers sender target size")
ENVELOPE = np.dtype([("relay", "<H"), ("size", "<I")])
"""Before each order in a batch."""

ITEM_BYTES, SLOT_BYTES, ORDER_BYTES, RUN_BYTES = ITEM.itemsize, SLOT.itemsize, ORDER.itemsize, RUN.itemsize
INBOX_BYTES, READING_BYTES, HEARD_BYTES = INBOX.itemsize, READING.itemsize, HEARD.itemsize
BACKLOG_BYTES, ENVELOPE_BYTES, FLOOD_HEAD_BYTES = BACKLOG.itemsize, ENVELOPE.itemsize, FLOOD_HEAD.itemsize


@intrinsic
def _record_at(context: Any, data: Any, at: Any, kind: Any) -> Any:
    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        start = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        place = builder.gep(start, [arguments[1]])
        return builder.bitcast(place, context.get_value_type(signature.return_type))

    return kind.dtype(data, numba.int64, kind), build


record_at = cast(Callable[[Octets, int, np.dtype[np.void]], np.void], _record_at)
"""In compiled code: the record that lies at an offset of a byte array, unchecked and not copied."""


@native_borrowing
def copy(target: Octets, to: int, source: Octets, at: int, size: int) -> None:
    into, out_of = target[to : to + size], source[at : at + size]
    for k in range(size):
        into[k] = out_of[k]
